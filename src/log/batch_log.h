// A node's log in memory: the newest batches, in a ring of fixed size.
#pragma once

#include <atomic>
#include <optional>

#include "base/errors.h"
#include "base/memory.h"
#include "log/batch.h"

namespace ftnat::log {

// One thread, the link thread, appends. It may read every retained batch. Appending evicts the oldest
// batches, but none that is after get_evictable_batch(), so other threads may read those.
class BatchLog {
 public:
  explicit BatchLog(std::size_t capacity_bytes);
  // Only before the first batch is appended, and before another thread uses the log.
  void set_capacity_bytes(std::size_t capacity_bytes);
  void prefault() const;

  // Empties the log, so that it ends at `position`. No other thread may be reading a batch.
  void reset(LogPosition position);
  // Removes the batches after last_batch, which is retained or the last one evicted. No other thread may be
  // reading one of them.
  void truncate_after(BatchIndex last_batch);
  // Space for the next batch, or an empty span if unreleased batches leave too little.
  MutableBytes reserve(std::size_t size_bytes);
  // Appends the batch that was written into the last reservation. Its index follows the last batch's.
  void publish();
  // Copies and appends `batch`. Returns false if there is no space.
  bool append(BatchView batch);

  // Link thread only.
  [[nodiscard]] LogPosition get_position() const { return position_; }
  // Link thread only. That of the last appended batch, or 0 after reset().
  [[nodiscard]] std::uint64_t get_branch_id() const { return branch_id_; }
  // Link thread only. The oldest retained batch; get_last_batch() + 1 if there is none.
  [[nodiscard]] BatchIndex get_first_batch() const { return evicted_position_.batch + 1; }
  // Link thread only. Whether a log that ends at `position` is a prefix of this one, with every later batch
  // retained. Each epoch has one writer, so equal positions imply equal logs. LogReceiver offers no log that
  // may be of another history.
  [[nodiscard]] bool can_extend(LogPosition position) const;
  // Link thread only. The position of a batch that is retained; for an older one, of the last one evicted.
  [[nodiscard]] LogPosition find_position(BatchIndex index) const {
    return index < get_first_batch() ? evicted_position_ : get_batch(index).get_header().position;
  }
  // Link thread only. The last position whose epoch and index are both at most those of `end`. A log that
  // ends at `end` shares no later batch with this one. Empty if that position precedes the last one evicted.
  [[nodiscard]] std::optional<LogPosition> find_shared_limit(LogPosition end) const;

  // Acquire: makes the batch's bytes visible.
  [[nodiscard]] BatchIndex get_last_batch() const { return last_batch_.load(std::memory_order_acquire); }
  // The last batch with BatchHeader::kFollowsRecovery since reset(), or 0. Relaxed: get_last_batch() orders
  // it.
  [[nodiscard]] BatchIndex get_recovery_batch() const {
    return recovery_batch_.load(std::memory_order_relaxed);
  }
  // The batch must be retained.
  [[nodiscard]] BatchView get_batch(BatchIndex index) const {
    const BatchView batch(&bytes_[offsets_[index.get_value() % offsets_.size()] % bytes_.size()]);
    FTNAT_ASSERT(batch.get_header().position.batch == index);
    return batch;
  }
  // Allows the eviction of batches up to `index`. Release: orders the reads of them before their eviction.
  void release_batches(BatchIndex index) { evictable_batch_.store(index, std::memory_order_release); }
  [[nodiscard]] BatchIndex get_evictable_batch() const {
    return evictable_batch_.load(std::memory_order_acquire);
  }
  // The bytes of the unreleased batches after `index`.
  [[nodiscard]] std::uint64_t count_bytes_after(BatchIndex index) const;
  // Link thread only. Whether the retained batches after `index` take over half of the bytes or of the index.
  [[nodiscard]] bool is_half_full_after(BatchIndex index) const;
  // The share of the bytes or of the index, whichever is larger, that the unreleased batches after `index`
  // take.
  [[nodiscard]] double compute_fill_after(BatchIndex index) const;
  // Whether the last reserve() failed for unreleased batches. A large batch can fail in a half-empty log.
  // Relaxed: a hint.
  [[nodiscard]] bool is_full() const { return is_full_.load(std::memory_order_relaxed); }
  // The ring space used since construction. Relaxed: a statistic.
  [[nodiscard]] std::uint64_t get_appended_bytes() const {
    return end_offset_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] std::size_t get_capacity_bytes() const { return bytes_.size(); }

 private:
  LargeArray<std::uint8_t> bytes_;
  LargeArray<std::uint64_t> offsets_;  // By batch index. Offsets only grow; a batch never wraps.
  LogPosition position_;
  LogPosition evicted_position_;
  std::uint64_t branch_id_ = 0;
  std::uint64_t reserved_offset_ = 0;
  alignas(kCacheLineBytes) std::atomic<BatchIndex> last_batch_{0};
  std::atomic<std::uint64_t> end_offset_{0};
  std::atomic<BatchIndex> recovery_batch_{0};
  std::atomic<bool> is_full_{false};
  alignas(kCacheLineBytes) std::atomic<BatchIndex> evictable_batch_{0};
};

}  // namespace ftnat::log
