// Passes the chunks of a whole state from its download to the DiskWriter. The node then has a snapshot on
// disk about when it has rebuilt its indexes, instead of only starting to scan one (journal/catch-up.md).
//
// If the disk falls too far behind (see ConcurrentLoader::should_wait_for_disk()), or anything else
// intervenes, the copy is cancelled, and the DiskWriter scans the state as after any other gap.
//
// A fetch that outlasts the log continues in a new one, with increments. The copy is then only the base of
// the DiskWriter's own next increment. So it has no log ID until the fetch has ended.
//
// The queue holds the bytes in segments of huge pages. So it grows without a page fault for each 4 KiB, and
// the disk gets long, aligned writes.
#pragma once

#include <deque>
#include <mutex>
#include <shared_mutex>

#include "base/memory.h"
#include "recovery/snapshot_scanner.h"

namespace ftnat::transfer {

class FetchedSnapshot {
 public:
  static constexpr std::size_t kMinSegmentBytes = std::size_t{2} << 20;
  static constexpr std::size_t kMaxSegmentBytes = std::size_t{8} << 20;

  // Consecutive bytes of the snapshot. A chunk may continue in the next segment.
  struct Segment {
    explicit Segment(std::size_t capacity_bytes) : memory(capacity_bytes) {}

    MemoryRegion memory;
    std::size_t size_bytes = 0;
    bool is_last = false;
    std::size_t writer_count = 0;  // Of the add_chunk() calls that are still copying to it.

    [[nodiscard]] Bytes get_bytes() const { return {memory.data(), size_bytes}; }
  };

  explicit FetchedSnapshot(std::size_t max_queued_bytes);

  // For the SnapshotFetcher. Replaces any earlier copy. `info` replaces the SnapshotInfo of start_chunk.
  void start_copy(const recovery::SnapshotInfo& info, Bytes start_chunk);
  // The node has adopted the copied rows, or an increment on them, in the log with log_id.
  void confirm_copy(std::uint64_t log_id);
  // For any thread. Gives the valid `chunk` the next index. The end chunk follows all other calls. Does
  // nothing after a cancellation.
  void add_chunk(Bytes chunk, bool may_exceed_limit = false);
  // For any thread. At 1 the copy is cancelled.
  [[nodiscard]] double compute_fill();

  // For either side. Frees the memory.
  void cancel_copy() { cancel_copy_if(/*needs_claim=*/false); }

  // For the DiskWriter. Returns the SnapshotInfo of a copy, once.
  std::optional<recovery::SnapshotInfo> claim_copy();
  // That of confirm_copy(), or 0 until then. Throws SnapshotError if the claimed copy has been cancelled.
  std::uint64_t poll_log_id();
  // Exchanges `segment`, which may be null and is used again, for the next one. Returns false until that is
  // full or the last. Throws SnapshotError if the claimed copy has been cancelled.
  bool take_segment(std::unique_ptr<Segment>& segment);
  // Cancels the claimed copy, but not a later one.
  void release_claim() { cancel_copy_if(/*needs_claim=*/true); }

 private:
  enum class Phase : std::uint8_t { kCancelled, kOffered, kClaimed };

  struct Extent {
    Segment* segment = nullptr;
    MutableBytes bytes;
  };

  void cancel_copy_if(bool needs_claim);
  void append_chunk(Bytes chunk);
  // The caller holds mutex_.
  void check_claim() const;
  [[nodiscard]] std::size_t count_free_bytes() const;
  // Appends size_bytes to the queue, for the caller to fill. The caller holds mutex_.
  std::vector<Extent> reserve_extents(std::size_t size_bytes);

  const std::size_t max_queued_bytes_;
  const std::size_t segment_bytes_;
  std::shared_mutex write_mutex_;  // Shared while a thread has extents. Before mutex_.
  std::mutex mutex_;
  Phase phase_ GUARDED_BY(mutex_) = Phase::kCancelled;
  std::uint64_t log_id_ GUARDED_BY(mutex_) = 0;
  recovery::SnapshotInfo info_ GUARDED_BY(mutex_);
  std::deque<std::unique_ptr<Segment>> queued_segments_ GUARDED_BY(mutex_);
  std::size_t queued_bytes_ GUARDED_BY(mutex_) = 0;
  std::uint64_t chunk_count_ GUARDED_BY(mutex_) = 0;
  std::vector<std::unique_ptr<Segment>> spare_segments_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::transfer
