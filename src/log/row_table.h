// An array of rows of logged state. Each slot carries the batch of its last change, which tells a reader
// whether to wait for output commit and a snapshot whether the row has changed.
#pragma once

#include <algorithm>
#include <bit>

#include "log/undo_log.h"

namespace ftnat::log {

struct NoDerivedState {};

// Row is what snapshots store; all-zero bytes are an unused row. Derived is what is rebuilt after a load,
// such as locks and counts; it shares the row's cache line. One thread at a time writes a slot, under a lock
// of the caller's. Any thread may read it at any time.
template <class Row, class Derived = NoDerivedState>
class RowTable {
  static_assert(sizeof(Row) % 8 == 0 && sizeof(Row) <= kMaxRowBytes);
  using Words = std::array<std::uint64_t, sizeof(Row) / 8>;

 public:
  using RowType = Row;
  struct Version {
    Row row;
    BatchIndex batch;
  };

  // extend_to() can raise slot_count up to `capacity`, for which the table reserves address space.
  RowTable(std::uint32_t table_index, std::size_t slot_count, CaptureSet& captures, std::size_t capacity = 0)
      : table_index_(table_index), slots_(std::max(slot_count, capacity)), captures_(captures) {
    slot_count_.set(slot_count);
  }
  void extend_to(std::size_t slot_count) { slot_count_.set(std::max(slot_count, get_slot_count())); }

  // A slot's own lock, for a table whose rows no other lock covers. It does not exclude readers.
  // Acquire and release order the row.
  [[nodiscard]] bool try_lock(std::uint32_t index) {
    return (slots_[index].stamp.fetch_or(kLockBit, std::memory_order_acquire) & kLockBit) == 0;
  }
  void lock(std::uint32_t index) {
    for (SpinWait wait; !try_lock(index);) wait.pause();
  }
  void unlock(std::uint32_t index) {
    std::atomic<std::uint64_t>& stamp = slots_[index].stamp;
    // Relaxed: another thread's try_lock() writes only the value that it has read.
    stamp.store(stamp.load(std::memory_order_relaxed) & ~kLockBit, std::memory_order_release);
  }

  // Reads the row and its batch together, under the slot's sequence lock.
  [[nodiscard, gnu::always_inline]] Version load(std::uint32_t index) const {
    const Slot& slot = slots_[index];
    Version version;
    for (SpinWait wait;; wait.pause()) {
      const std::uint64_t stamp = slot.stamp.load(std::memory_order_acquire);  // Acquire: the words.
      copy_row(slot, &version.row);
      version.batch = BatchIndex{stamp >> kBatchShift};
      // Relaxed: the acquire loads of the words precede it.
      if ((stamp & kWritingBit) == 0 && slot.stamp.load(std::memory_order_relaxed) == stamp) return version;
    }
  }

  // Only the row, for a caller whose lock excludes every writer of the slot.
  [[gnu::always_inline]] void load_locked(std::uint32_t index, Row& row) const {
    copy_row(slots_[index], &row);
  }

  // For a reader of whole slots, each of which is a 64-bit stamp and then the row. The row is valid if the
  // stamp is the same before and after, and lacks kWritingBit.
  static constexpr std::uint64_t kWritingBit = 1;
  // The highest stamp of a row whose last change is in `batch` or earlier.
  static constexpr std::uint64_t get_max_stamp(BatchIndex batch) {
    return std::min(batch.get_value(), UINT64_MAX >> kBatchShift) << kBatchShift | ((1U << kBatchShift) - 1);
  }

  // `writer` identifies the calling thread to the CaptureSet.
  [[gnu::always_inline]] void store(std::uint32_t index, const Row& row, BatchIndex batch,
                                    std::size_t writer) {
    const BatchIndex old_batch = get_batch(index);
    if (old_batch < batch) {
#pragma GCC unroll 3
      for (SnapshotCapture& capture : captures_.snapshots) {
        if (capture.is_armed()) [[unlikely]]
          preserve_for_snapshot(capture, index, batch, writer);
      }
      if (UndoLog::Entry* entry = captures_.undo_log.add_entry(writer, get_address(index), old_batch, batch))
        copy_row(slots_[index], entry->row.data());
    }
    // A parallel load of a version 4 log can reuse a slot in an earlier batch than the one that freed it.
    restore(index, row, get_later_batch(batch, old_batch));
  }

  // Stores without saving a pre-image: for loading a snapshot, and for an undo.
  [[gnu::always_inline]] void restore(std::uint32_t index, const Row& row, BatchIndex batch) {
    Slot& slot = slots_[index];
    const std::uint64_t stamp = slot.stamp.load(std::memory_order_relaxed);  // Relaxed: the only writer.
    slot.stamp.store(stamp | kWritingBit, std::memory_order_relaxed);  // Relaxed: the words are releases.
#pragma GCC unroll 8
    for (std::size_t word = 0; word < slot.words.size(); ++word) {
      slot.words[word].store(
          load_unaligned<std::uint64_t>(&get_object_bytes(row)[word * sizeof(std::uint64_t)]),
          std::memory_order_release);  // Release: see load().
    }
    // Release: the words.
    slot.stamp.store(
        batch.get_value() << kBatchShift | ((stamp + kOneWrite) & kCountMask) | (stamp & kLockBit),
        std::memory_order_release);
  }

  // Acquire: a pre-image that was saved before the change.
  [[nodiscard]] BatchIndex get_batch(std::uint32_t index) const {
    return BatchIndex{slots_[index].stamp.load(std::memory_order_acquire) >> kBatchShift};
  }
  [[nodiscard]] Derived& get_derived(std::uint32_t index) const { return slots_[index].derived; }
  [[nodiscard]] RowAddress get_address(std::uint32_t index) const {
    return make_row_address(table_index_, index);
  }
  [[nodiscard]] std::size_t get_slot_count() const { return slot_count_.get(); }
  [[nodiscard]] static constexpr std::size_t get_slot_bytes() { return sizeof(Slot); }

  [[nodiscard]] const void* locate(std::uint32_t index) const { return &slots_[index]; }
  void prefault(std::size_t end_slot, std::size_t first_slot = 0) const {
    slots_.prefault(end_slot, first_slot);
  }
  void clear(std::size_t slot_count) const { slots_.clear(slot_count); }

 private:
  // The stamp is the batch, a count of writes, the lock, and a bit that is set during a write.
  static constexpr unsigned kBatchShift = 18;
  static constexpr std::uint64_t kLockBit = 2;
  static constexpr std::uint64_t kOneWrite = 4;
  static constexpr std::uint64_t kCountMask = (1U << kBatchShift) - kOneWrite;

  struct alignas(std::bit_ceil(8 + sizeof(Row) + (std::is_empty_v<Derived> ? 0 : sizeof(Derived)))) Slot {
    std::atomic<std::uint64_t> stamp;
    std::array<std::atomic<std::uint64_t>, sizeof(Row) / 8> words;
    [[no_unique_address]] Derived derived;
  };
  static_assert(sizeof(Slot) <= kCacheLineBytes);

  [[gnu::noinline]] void preserve_for_snapshot(SnapshotCapture& capture, std::uint32_t index,
                                               BatchIndex batch, std::size_t writer) {
    const auto [old_row, old_batch] = load(index);
    capture.preserve_row(writer, get_address(index), get_object_bytes(old_row), old_batch, batch);
  }

  // Copies two words at a time, as the compiler does when the caller copies the row again. A load that spans
  // two recent stores cannot be forwarded, and waits until every earlier store has reached the cache.
  [[gnu::always_inline]] static void copy_row(const Slot& slot, void* row) {
    auto* const output = static_cast<std::uint8_t*>(row);
#pragma GCC unroll 4
    for (std::size_t index = 0; index + 1 < slot.words.size(); index += 2) {
      // Every x86-64 load is an acquire: a word of a later write implies that write's stamp.
      __m128i pair;
      asm volatile("movdqu %1, %0" : "=x"(pair) : "m"(slot.words[index]) : "memory");
      std::memcpy(output + index * sizeof(std::uint64_t), &pair, sizeof pair);
    }
    if constexpr (std::tuple_size_v<Words> % 2 != 0) {
      const std::uint64_t word = slot.words.back().load(std::memory_order_acquire);  // Acquire: as above.
      std::memcpy(output + sizeof(Row) - sizeof word, &word, sizeof word);
    }
  }

  std::uint32_t table_index_;
  LargeArray<Slot> slots_;
  CaptureSet& captures_;
  Relaxed<std::size_t> slot_count_;
};

// Holds the lock of at most one slot of a RowTable.
template <class Table>
class RowLock {
 public:
  explicit RowLock(Table& table) : table_(table) {}
  RowLock(const RowLock&) = delete;
  RowLock& operator=(const RowLock&) = delete;
  ~RowLock() {
    if (index_ != kNone) table_.unlock(index_);
  }

  void lock(std::uint32_t index) {
    table_.lock(index);
    adopt(index);
  }
  // The caller has locked the slot.
  void adopt(std::uint32_t index) { index_ = index; }

 private:
  static constexpr std::uint32_t kNone = UINT32_MAX;

  Table& table_;
  std::uint32_t index_ = kNone;
};

template <class Row>
bool is_unused_row(const Row& row) {
  return std::ranges::all_of(std::bit_cast<std::array<std::uint64_t, sizeof(Row) / 8>>(row),
                             [](std::uint64_t word) { return word == 0; });
}

}  // namespace ftnat::log
