// Loads one download of a whole state, or of an increment that continues it, into invalid rows. The chunks
// arrive on several channels, each with a task of its own. See snapshot_request.h for the protocol.
#pragma once

#include <set>
#include <shared_mutex>

#include "recovery/snapshot_loader.h"
#include "transfer/fetched_snapshot.h"

namespace ftnat::transfer {

// Invalid input throws SnapshotError.
class ConcurrentLoader {
 public:
  explicit ConcurrentLoader(nat::NatState& rows) : loader_(rows) {}

  // For the SnapshotFetcher. The first needs exclusive access to the rows, and precedes every other call.
  void load_start(Bytes chunk, MonotonicNs now_ns);
  // `copy` has the start chunk, and gets all further ones. Only directly after load_start().
  void set_disk_copy(FetchedSnapshot& copy) { disk_copy_ = &copy; }
  [[nodiscard]] bool has_start() const { return start_checksum_.has_value(); }
  [[nodiscard]] std::uint64_t get_start_checksum() const { return start_checksum_.value_or(0); }
  [[nodiscard]] const recovery::SnapshotInfo& get_info() const { return loader_.get_info(); }
  void load_end(Bytes chunk);
  [[nodiscard]] bool has_end() const { return has_end_; }
  // After load_end(). Returns true once every chunk is loaded, and then has called close().
  bool try_finish();
  // Returns when no other thread writes the rows or the disk copy any more.
  void close();
  // Throws the error of a chunk on an extra stream.
  void check_streams();
  // Whether the download has brought over min_bytes for each 80 ms that have begun.
  [[nodiscard]] bool is_fast(std::size_t min_bytes, MonotonicNs now_ns);

  // For any task. Does nothing after close().
  void load_rows(Bytes chunk, MonotonicNs now_ns, bool has_yields = false);
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  // Whether the caller should read no chunk now, so that the disk copy is not cancelled. That holds only
  // while the disk is about as fast as one stream.
  bool should_wait_for_disk(bool is_extra_stream, MonotonicNs now_ns);

  // The extra streams that may still bring a chunk, and the bytes that they have received.
  void add_stream() { ++stream_count_; }
  void remove_stream(std::exception_ptr load_error = {});
  [[nodiscard]] std::size_t get_stream_count() const { return stream_count_; }
  void add_stream_bytes(std::uint64_t size_bytes) { stream_bytes_ += size_bytes; }
  std::uint64_t take_stream_bytes() { return stream_bytes_.exchange(0); }

 private:
  recovery::SnapshotLoader loader_;
  FetchedSnapshot* disk_copy_ = nullptr;
  std::optional<std::uint64_t> start_checksum_;
  MonotonicNs start_ns_ = 0;
  std::vector<std::uint8_t> end_chunk_;

  // The atomics are sequentially consistent. A stream's chunks are counted before the stream is removed.
  std::atomic<bool> has_end_{false};
  std::atomic<bool> is_closed_{false};
  std::atomic<std::size_t> stream_count_{0};
  std::atomic<std::uint64_t> stream_bytes_{0};
  std::shared_mutex load_mutex_;  // Shared during load_rows().
  std::mutex mutex_;
  std::uint64_t first_missing_index_ GUARDED_BY(mutex_) = 1;
  std::set<std::uint64_t> later_indexes_ GUARDED_BY(mutex_);  // Of the loaded chunks beyond that.
  std::uint64_t loaded_bytes_ GUARDED_BY(mutex_) = 0;
  MonotonicNs last_load_ns_ GUARDED_BY(mutex_) = 0;
  bool may_wait_for_disk_ GUARDED_BY(mutex_) = true;
  std::exception_ptr stream_error_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::transfer
