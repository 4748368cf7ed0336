// Passes the chunks of a whole state from its download to the DiskWriter. The node then has a snapshot on
// disk about when it has rebuilt its indexes, instead of only starting to scan one (journal/catch-up.md).
//
// The download never waits for the disk. If that falls too far behind, or anything else intervenes, the copy
// is cancelled, and the DiskWriter scans the state as after any other gap.
//
// The queue holds the bytes in segments of one huge page. So it grows without a page fault for each 4 KiB,
// and a disk that is behind gets long writes.
#pragma once

#include <deque>
#include <mutex>

#include "base/memory.h"
#include "recovery/snapshot_scanner.h"

namespace ftnat::transfer {

class FetchedSnapshot {
 public:
  static constexpr std::size_t kSegmentBytes = std::size_t{2} << 20;

  // Consecutive bytes of the snapshot. A chunk may continue in the next segment.
  struct Segment {
    MemoryRegion memory{kSegmentBytes};
    std::size_t size_bytes = 0;
    bool is_last = false;

    [[nodiscard]] Bytes get_bytes() const { return {memory.data(), size_bytes}; }
  };

  explicit FetchedSnapshot(std::size_t max_queued_bytes) : max_queued_bytes_(max_queued_bytes) {}

  // For the SnapshotFetcher. Starts the copy for the log with log_id, and replaces any earlier one. `info`
  // replaces the SnapshotInfo of start_chunk.
  void start_copy(std::uint64_t log_id, const recovery::SnapshotInfo& info, Bytes start_chunk);
  // Does nothing after a cancellation.
  void add_chunk(Bytes chunk);

  // For either side. Frees the memory.
  void cancel_copy() { cancel_copy_if(/*needs_claim=*/false); }

  // For the DiskWriter. Returns the SnapshotInfo of a copy for log_id, once.
  std::optional<recovery::SnapshotInfo> claim_copy(std::uint64_t log_id);
  // Exchanges `segment`, which may be null and is used again, for the next one. Returns false if no byte is
  // waiting. Throws SnapshotError if the claimed copy has been cancelled.
  bool take_segment(std::unique_ptr<Segment>& segment);
  // Cancels the claimed copy, but not a later one.
  void release_claim() { cancel_copy_if(/*needs_claim=*/true); }

 private:
  enum class Phase : std::uint8_t { kCancelled, kOffered, kClaimed };

  void cancel_copy_if(bool needs_claim);
  // The caller holds mutex_.
  void append_bytes(Bytes bytes);

  const std::size_t max_queued_bytes_;
  std::mutex mutex_;
  Phase phase_ GUARDED_BY(mutex_) = Phase::kCancelled;
  std::uint64_t log_id_ GUARDED_BY(mutex_) = 0;
  recovery::SnapshotInfo info_ GUARDED_BY(mutex_);
  std::deque<std::unique_ptr<Segment>> queued_segments_ GUARDED_BY(mutex_);
  std::size_t queued_bytes_ GUARDED_BY(mutex_) = 0;
  std::vector<std::unique_ptr<Segment>> spare_segments_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::transfer
