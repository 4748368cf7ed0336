// Writes a node's connection records to its own files, and removes the oldest ones.
//
// Every node derives the records from the committed batches, so the nodes copy no files: what one lacks after
// a crash, another has. Look-ups and the export merge them. A slow or full disk leaves a gap, and delays
// nothing.
#pragma once

#include <deque>

#include "audit/connection_file.h"
#include "base/background_loop.h"
#include "base/clock.h"
#include "base/threads.h"

namespace ftnat::audit {

struct ConnectionStoreOptions {
  std::filesystem::path directory;
  WallTimeMs retention_ms{INT64_MAX};
  std::uint64_t max_bytes = UINT64_MAX;                 // Of all files.
  std::size_t max_queued_count = std::size_t{1} << 22;  // Of the records that wait for the disk.
  const Clock* clock = &kSystemClock;
};

struct ConnectionStatistics {
  std::atomic<std::uint64_t> written_count;
  std::atomic<std::uint64_t> dropped_count;  // The queue was full, or their write failed.
  std::atomic<std::uint64_t> write_error_count;
  Counter size_bytes;
};

class ConnectionStore {
 public:
  struct RemovedFile {
    BatchRange batches;
    std::uint64_t record_count = 0;
  };

  // It does not touch the disk.
  explicit ConnectionStore(ConnectionStoreOptions options) : options_(std::move(options)) {}
  // Writes what is queued, if the thread was started.
  ~ConnectionStore();

  // The thread calls write_blocks() and remove_old_files().
  void start_thread();
  // These two throw std::system_error. The first reads the directory if it has not yet.
  void write_blocks(bool is_final = false);
  void remove_old_files();

  // One thread reports the batches in log order, also those without events while any class is logged. It may
  // repeat some. Without is_committed the batch is unconfirmed.
  void add_batch(const log::BatchHeader& header, std::span<const nat::ConnectionEvent> events,
                 bool is_committed = true);

  // For the other batches, whose time still ages the files.
  void skip_batch(const log::BatchHeader& header);

  // Any thread calls the rest. None waits for the disk.
  [[nodiscard]] const std::filesystem::path& get_directory() const { return options_.directory; }
  [[nodiscard]] const ConnectionStatistics& get_statistics() const { return statistics_; }
  [[nodiscard]] BatchSet list_written_batches() const;
  // Those and the ones that wait for the disk.
  [[nodiscard]] BatchSet list_accepted_batches() const;
  [[nodiscard]] std::optional<ConnectionFileName> find_file(LogPosition position) const;
  // Whether it records batches, and has written none after time_ms.
  [[nodiscard]] bool is_behind(WallTimeMs time_ms) const;
  // The newest of the files that it has removed. The caller has seen the first `count`, which this advances.
  [[nodiscard]] std::vector<RemovedFile> list_removed_files(std::uint64_t& count) const;

 private:
  struct StoredFile {
    ConnectionFileName name;
    std::uint64_t size_bytes = 0;
  };

  // What ConnectionBlockHeader::unlogged_start_ms is for a block that starts with `batch`.
  [[nodiscard]] WallTimeMs get_unlogged_start(BatchIndex batch) const;
  void list_files();
  // Cuts an open file after its last whole block, and gives it its final name. Empty if it has no block.
  std::optional<ConnectionFileName> repair_file(ConnectionFileName name) const;
  void write_block(ConnectionBlock& block);
  void close_file();
  [[nodiscard]] bool has_disk_space() const;
  void remove_oldest_file();

  const ConnectionStoreOptions options_;
  ConnectionStatistics statistics_{};
  Relaxed<WallTimeMs> group_time_ms_;     // Of the last batch.
  Relaxed<WallTimeMs> reported_time_ms_;  // Of the last add_batch().

  mutable std::mutex mutex_;
  std::deque<ConnectionBlock> queued_blocks_ GUARDED_BY(mutex_);  // The last one may grow.
  std::vector<std::vector<StoredConnection>> spare_buffers_ GUARDED_BY(mutex_);
  std::size_t queued_count_ GUARDED_BY(mutex_) = 0;
  BatchSet taken_batches_ GUARDED_BY(mutex_);  // Of the block that is being written.
  WallTimeMs written_time_ms_ GUARDED_BY(mutex_) = 0;
  // The writer changes these three under mutex_, and reads them without. The open file is the last.
  std::deque<StoredFile> files_;
  BatchSet written_batches_;
  std::deque<RemovedFile> removed_files_;
  std::uint64_t removed_file_count_ GUARDED_BY(mutex_) = 0;

  // Owned by the reporting thread: the last run of skipped batches.
  BatchIndex last_skipped_batch_ = 0;
  WallTimeMs unlogged_start_ms_{INT64_MIN};

  // Owned by the writer.
  FileDescriptor file_;
  std::vector<std::uint8_t> encoded_block_;
  MonotonicNs next_listing_ns_ = 0;
  MonotonicNs next_sync_ns_ = 0;
  bool has_unsynced_records_ = false;
  bool has_warned_of_space_ = false;
  std::jthread thread_;
};

}  // namespace ftnat::audit
