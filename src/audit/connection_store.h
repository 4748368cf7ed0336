// Writes a node's connection records to its own files, and removes the oldest ones.
//
// Every node derives the records from the committed batches, and what one lacks after a crash, another has.
// Look-ups and the export merge them, so a node copies files only from time to time (ConnectionBackfill). A
// slow or full disk leaves a gap, and delays nothing.
#pragma once

#include <deque>

#include "audit/audit_format.h"
#include "audit/connection_file.h"
#include "base/background_loop.h"
#include "base/clock.h"
#include "base/threads.h"

namespace ftnat::audit {

struct ConnectionStoreOptions {
  std::filesystem::path directory;
  // Only in a fleet. The first listing takes over the retired members' files (audit/retired_records.h).
  std::filesystem::path shard_directory;
  WallTimeMs retention_ms{INT64_MAX};
  std::uint64_t max_bytes = UINT64_MAX;                 // Of all files.
  std::size_t max_queued_count = std::size_t{1} << 22;  // Of the records that wait for the disk.
  const Clock* clock = &kSystemClock;
  std::function<std::filesystem::space_info(const std::filesystem::path&)> read_disk_space =
      [](const std::filesystem::path& path) { return std::filesystem::space(path); };
};

struct ConnectionStatistics {
  std::atomic<std::uint64_t> written_count;
  std::atomic<std::uint64_t> dropped_count;  // The queue was full, or their write failed.
  std::atomic<std::uint64_t> write_error_count;
  Counter size_bytes;
  std::atomic<std::uint64_t> removed_early_count;  // Records whose retention had not ended.
  std::atomic<std::uint64_t> read_error_count;     // A file was damaged or unreadable.
  Relaxed<WallTimeMs> start_time_ms;               // Of the oldest file, or 0.
};

class ConnectionStore {
 public:
  static constexpr MonotonicNs kStallTimeoutNs = 5 * kSecondNs;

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

  // The subscribers that the next batches do not log. There are none at first.
  void set_unlogged_ranges(UnloggedRanges ranges);
  // For the other batches, whose time still ages the files.
  void skip_batch(const log::BatchHeader& header);

  // Any thread calls the rest. None waits for the disk.
  [[nodiscard]] const std::filesystem::path& get_directory() const { return options_.directory; }
  [[nodiscard]] const ConnectionStatistics& get_statistics() const { return statistics_; }
  // Returns a ticket for is_synced(). The store syncs at most once a second.
  std::uint64_t request_sync() { return ++requested_sync_count_; }
  // Whether each batch that was added before request_sync() returned `ticket` is durable, or counted in
  // dropped_count or write_error_count.
  [[nodiscard]] bool is_synced(std::uint64_t ticket) const { return completed_sync_count_ >= ticket; }
  // The node lacks these batches until the next listing of its files, so a peer exports them.
  void report_unreadable_batches(const BatchRange& range);
  // Until then it knows none of the batches in its directory.
  [[nodiscard]] bool has_listed_files() const { return has_listed_files_; }
  // The next write_blocks() lists the directory again.
  void report_added_file(std::uint64_t size_bytes) { unlisted_bytes_ += size_bytes; }
  // Whether the limits would keep a further file, at the cost of only older ones. It alone waits for the
  // disk. With ignores_retired_records, the space of the machine's retired members' records counts as free.
  [[nodiscard]] bool has_space_for(std::uint64_t size_bytes, WallTimeMs start_ms,
                                   bool ignores_retired_records = false) const;
  // They were not added, for lack of that space.
  void report_omitted_records(std::uint64_t count) { statistics_.removed_early_count += count; }
  [[nodiscard]] BatchSet list_written_batches() const;
  // Those and the ones that wait for the disk.
  [[nodiscard]] BatchSet list_accepted_batches() const;
  // Whether a step of the writer has taken kStallTimeoutNs, so that the accepted batches may never be
  // written.
  [[nodiscard]] bool is_stalled() const;
  [[nodiscard]] std::optional<ConnectionFileName> find_file(LogPosition position) const;
  // Whether it records batches, and has written none after time_ms.
  [[nodiscard]] bool is_behind(WallTimeMs time_ms) const;
  // The newest of the files that it has removed. The caller has seen the first `count`, which this advances.
  [[nodiscard]] std::vector<RemovedFile> list_removed_files(std::uint64_t& count) const;

 private:
  struct StoredFile {
    ConnectionFileName name;
    std::uint64_t size_bytes = 0;
    std::optional<GroupTimeMs> group_time_ms;  // See BlockContext. Empty until it is needed.
  };

  // What BlockContext::unlogged_start_ms is for a block that starts with `batch`.
  [[nodiscard]] WallTimeMs get_unlogged_start(BatchIndex batch) const;
  // Takes the times of the next batch. Returns the size of a clock step before it, or kUnmeasured.
  ClockError advance_clocks(const log::BatchHeader& header);
  // For is_stalled(). The operation lasts as long as the result.
  [[nodiscard]] std::shared_ptr<void> start_timed_operation();
  void list_files();
  // Cuts an open file after its last whole block, and gives it its final name. Empty if it has no block.
  std::optional<ConnectionFileName> repair_file(ConnectionFileName name);
  void write_block(ConnectionBlock& block);
  void sync_file(MonotonicNs now_ns);
  void close_file();
  // The count of the first of files_ that are not being written.
  [[nodiscard]] std::size_t count_closed_files() const { return files_.size() - (file_.is_open() ? 1 : 0); }
  void update_space_limit();
  [[nodiscard]] bool has_expired_by_group_clock(StoredFile& file) const;
  // Returns the count of its records.
  std::uint64_t remove_file(std::size_t index);

  const ConnectionStoreOptions options_;
  ConnectionStatistics statistics_{};
  Relaxed<WallTimeMs> group_time_ms_;        // Of the last batch.
  Relaxed<GroupTimeMs> group_clock_ms_;      // Likewise.
  Relaxed<WallTimeMs> reported_time_ms_;     // Of the last add_batch().
  Relaxed<MonotonicNs> operation_start_ns_;  // 0 between the timed operations.
  std::atomic<std::uint64_t> requested_sync_count_{0};
  std::atomic<std::uint64_t> completed_sync_count_{0};
  std::atomic<bool> has_listed_files_ = false;
  std::atomic<std::uint64_t> unlisted_bytes_{0};

  mutable std::mutex mutex_;
  std::deque<ConnectionBlock> queued_blocks_ GUARDED_BY(mutex_);  // The last one may grow.
  std::vector<std::vector<StoredConnection>> spare_buffers_ GUARDED_BY(mutex_);
  std::size_t queued_count_ GUARDED_BY(mutex_) = 0;
  BatchSet taken_batches_ GUARDED_BY(mutex_);  // Of the block that is being written.
  BatchSet unreadable_batches_ GUARDED_BY(mutex_);
  WallTimeMs written_time_ms_ GUARDED_BY(mutex_) = 0;
  // The writer changes these three under mutex_, and reads them without. The open file is the last.
  std::deque<StoredFile> files_;
  BatchSet written_batches_;
  std::deque<RemovedFile> removed_files_;
  std::uint64_t removed_file_count_ GUARDED_BY(mutex_) = 0;

  // Owned by the reporting thread.
  std::shared_ptr<const UnloggedRanges> unlogged_ranges_;  // Null if there is none.
  AuditSpan last_span_;                                    // Of the last batch alone.
  Epoch last_epoch_ = 0;
  BatchIndex last_skipped_batch_ = 0;  // These two are of the last run of skipped batches.
  WallTimeMs unlogged_start_ms_{INT64_MIN};

  // Owned by the writer.
  FileDescriptor file_;
  std::vector<std::uint8_t> encoded_block_;
  std::shared_ptr<const UnloggedRanges> listed_ranges_;  // The last list in the open file.
  std::uint64_t space_limit_bytes_ = UINT64_MAX;         // For all files, by the disk's free space.
  MonotonicNs space_check_ns_ = 0;
  MonotonicNs next_listing_ns_ = 0;
  MonotonicNs next_sync_ns_ = 0;
  bool has_unsynced_records_ = false;
  bool is_disk_space_short_ = false;
  bool has_warned_of_space_ = false;
  std::jthread thread_;
};

}  // namespace ftnat::audit
