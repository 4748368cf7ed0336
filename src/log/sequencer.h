// Ordered logging. Each writer appends records to its own Stream while it holds the locks of the objects that
// it changes. The Sequencer seals all streams into numbered batches.
//
// One atomic word in each stream holds the open batch's index and the length written to it. An append is one
// fetch-and-add on that word, which also tells the writer the record's batch; sealing is one exchange. So the
// sequencer never waits for a writer, and ships the records of a stalled one.
//
// Example: the sequencer has sealed batch 7 in stream A but not yet in stream B. A's writer changes an object
// in batch 8. B's writer then locks that object, passes dependency = 8, and waits the few nanoseconds until
// its own stream is at batch 8 too. No record is ever in an earlier batch than one that it depends on.
#pragma once

#include <atomic>
#include <memory>

#include "log/batch_log.h"

namespace ftnat::log {

class Stream {
 public:
  static constexpr std::size_t kMaxCapacityBytes = std::size_t{1} << 21;

  // capacity_bytes is a power of two, at most kMaxCapacityBytes.
  explicit Stream(std::size_t capacity_bytes) : ring_(capacity_bytes) {}

  // Whether size_bytes more fit. One word stays free, so that a batch's length fits kLengthBits.
  bool has_space(std::size_t size_bytes) {
    const std::uint64_t required_tail = head_ + size_bytes + kLogWordBytes;
    if (required_tail <= cached_tail_ + ring_.size()) return true;
    cached_tail_ = tail_.load(std::memory_order_acquire);  // Acquire: the sequencer has copied those bytes.
    return required_tail <= cached_tail_ + ring_.size();
  }
  // Appends whole records, for which there is space, to a batch at or after `dependency`. Returns that batch.
  BatchIndex append(Bytes records, BatchIndex dependency);
  void prefetch() const { prefetch_for_write(&word_); }
  // The line that is offset_bytes into the next append.
  void prefetch_space(std::size_t offset_bytes) const {
    prefetch_for_write(&ring_[(head_ + offset_bytes) & (ring_.size() - 1)]);
  }

  [[nodiscard]] std::size_t get_capacity_bytes() const { return ring_.size(); }
  // A batch that is not after that of the next record. Relaxed: the batch index only grows.
  [[nodiscard]] BatchIndex get_open_batch() const {
    return BatchIndex{word_.load(std::memory_order_relaxed) >> kLengthBits};
  }
  // Writer only. A batch that is not before that of any record so far.
  [[nodiscard]] BatchIndex get_last_batch() const { return cached_batch_; }
  // The bytes appended since construction. Writer only.
  [[nodiscard]] std::uint64_t get_appended_bytes() const { return head_; }

 private:
  friend class Sequencer;
  static constexpr unsigned kLengthBits = 18;  // In log words. The batch index has the other 46 bits.
  static constexpr std::uint64_t kLengthMask = (1U << kLengthBits) - 1;

  LargeArray<std::uint8_t> ring_;
  alignas(kCacheLineBytes) std::uint64_t head_ = 0;
  std::uint64_t cached_tail_ = 0;
  BatchIndex cached_batch_ = 0;  // Not after the open batch.
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> word_{0};
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> tail_{0};
};

// Only the thread that appends to the log calls it, except where noted.
class Sequencer {
 public:
  Sequencer(std::size_t stream_count, std::size_t stream_capacity_bytes);
  void prefault() const;

  // Any thread.
  [[nodiscard]] Stream& get_stream(std::size_t index) const { return *streams_[index]; }
  // Discards all unsealed records and opens `batch`. No writer may be running.
  void open_batch(BatchIndex batch);
  // For the headers of all later segments.
  void set_slot_numbering_id(std::uint32_t id) { slot_numbering_id_ = id; }
  // Whether any record is not yet in the log.
  [[nodiscard]] bool has_records() const;
  // Seals the open batch, which follows the end of `log`, and appends it with the epoch and times of
  // `header`. Returns false if the log is full; the next call then appends the same records.
  bool seal_batch(BatchHeader header, BatchLog& log);
  // The first batch that is not sealed.
  [[nodiscard]] BatchIndex get_open_batch() const { return open_batch_; }

 private:
  std::vector<std::unique_ptr<Stream>> streams_;
  std::vector<std::uint32_t> sealed_bytes_;  // By stream, of the batch that is sealed but not appended.
  std::size_t sealed_batch_bytes_ = 0;       // 0 if there is no such batch.
  BatchIndex open_batch_ = 0;
  std::uint32_t slot_numbering_id_ = 0;
};

}  // namespace ftnat::log
