// The used slots of a RowTable, with a hash index of them. Slot 0 is never used.
#pragma once

#include <memory>
#include <mutex>
#include <utility>

#include "base/threads.h"
#include "nat/state/flow_index.h"

namespace ftnat::nat {

// Any thread may add and remove different slots. Relaxed: a reader confirms each result in the slot's row.
class IndexedSlotSet {
 public:
  explicit IndexedSlotSet(std::size_t capacity) : words_(capacity / kWordBits + 1) {}

  void add_slot(std::uint64_t hash, std::uint32_t slot) {
    index_->insert(hash, slot);
    if (slot < next_.copied_end_slot) next_.index->insert(hash, slot);
    words_[slot / kWordBits].fetch_or(get_bit(slot), std::memory_order_relaxed);
    count_.fetch_add(1, std::memory_order_relaxed);
  }
  void remove_slot(std::uint64_t hash, std::uint32_t slot) {
    index_->erase(hash, slot);
    if (slot < next_.copied_end_slot) next_.index->erase(hash, slot);
    words_[slot / kWordBits].fetch_and(~get_bit(slot), std::memory_order_relaxed);
    count_.fetch_sub(1, std::memory_order_relaxed);
  }

  [[nodiscard]] const FlowIndex& get_index() const { return *index_; }
  [[nodiscard]] std::uint32_t get_count() const { return count_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool contains(std::uint32_t slot) const {
    return (words_[slot / kWordBits].load(std::memory_order_relaxed) & get_bit(slot)) != 0;
  }
  // The adjacent free slots from `slot` on, up to the next multiple of 64.
  [[nodiscard]] std::uint32_t count_free_slots(std::uint32_t slot) const {
    const std::uint64_t word = words_[slot / kWordBits].load(std::memory_order_relaxed);
    return std::min<std::uint32_t>(std::countr_zero(word >> slot % kWordBits), kWordBits - slot % kWordBits);
  }
  // The first free slot below end_slot that follows previous_slot cyclically, or kNoSlot.
  [[nodiscard]] std::uint32_t find_free_slot(std::uint32_t previous_slot, std::uint32_t end_slot) const {
    for (std::uint32_t slot : {previous_slot + 1, 1U}) {
      while (slot < end_slot) {
        const std::uint64_t word = words_[slot / kWordBits].load(std::memory_order_relaxed);
        const unsigned used_count = std::countr_one(word >> slot % kWordBits);
        if (used_count == 0) return slot;
        slot += used_count;
      }
    }
    return kNoSlot;
  }

  // Does a bounded part of building the index that extend_index(end_slot) needs, and returns whether that is
  // complete. Meanwhile other threads may look up, and may add and remove under `lock`. compute_hash(slot) is
  // the hash with which a slot was added.
  template <class ComputeHash>
  bool prepare_index(std::uint32_t end_slot, SpinLock& lock, ComputeHash compute_hash) {
    if (end_slot <= end_slot_) return true;
    if (next_.end_slot != end_slot) {
      NextIndex next{create_index(end_slot), end_slot};  // The old one is freed after the lock.
      const std::lock_guard guard(lock);
      std::swap(next_, next);
    }
    const std::size_t size_bytes = next_.index->get_size_bytes();
    if (const std::size_t offset = next_.prefaulted_bytes; offset < size_bytes) {
      next_.prefaulted_bytes = std::min(size_bytes, offset + kPrefaultBytesPerStep);
      next_.index->prefault(next_.prefaulted_bytes, offset);
      if (next_.prefaulted_bytes < size_bytes) return false;
    }
    for (int count = 0; count < kCopiedWordsPerStep && next_.copied_end_slot < end_slot_; ++count) {
      const std::uint32_t first_slot = next_.copied_end_slot;
      visit_word(first_slot,
                 [&](std::uint32_t slot) { prefetch_for_write(next_.index->locate(compute_hash(slot))); });
      const std::lock_guard guard(lock);
      visit_word(first_slot, [&](std::uint32_t slot) { next_.index->insert(compute_hash(slot), slot); });
      next_.copied_end_slot += kWordBits;
    }
    return next_.copied_end_slot >= end_slot_;
  }
  // Completes that, and makes room for the slots below end_slot. Other threads may only look up under `lock`.
  template <class ComputeHash>
  void extend_index(std::uint32_t end_slot, SpinLock& lock, ComputeHash compute_hash) {
    while (!prepare_index(end_slot, lock, compute_hash)) {
    }
    NextIndex next = std::exchange(next_, {});  // It frees the unused index after the lock.
    if (end_slot <= end_slot_) return;
    const std::lock_guard guard(lock);
    index_.swap(next.index);
    end_slot_ = end_slot;
  }
  // Needs exclusive access.
  void clear() {
    next_ = {};
    index_->clear();
    words_.clear(end_slot_ / kWordBits + 1);
    count_ = 0;
  }

 private:
  static constexpr std::uint32_t kWordBits = 64;
  static constexpr int kCopiedWordsPerStep = 256;
  static constexpr std::size_t kPrefaultBytesPerStep = std::size_t{2} << 20;

  // A larger index under construction.
  struct NextIndex {
    std::unique_ptr<FlowIndex> index;
    std::uint32_t end_slot = 0;
    std::uint32_t copied_end_slot = 0;  // It has exactly the used slots below this multiple of kWordBits.
    std::size_t prefaulted_bytes = 0;
  };

  // Calls visit(slot) for the used ones among the kWordBits slots from first_slot, a multiple of that.
  template <class Visitor>
  void visit_word(std::uint32_t first_slot, Visitor visit) const {
    for (std::uint64_t word = words_[first_slot / kWordBits].load(std::memory_order_relaxed); word != 0;
         word &= word - 1)
      visit(first_slot + std::countr_zero(word));
  }

  static std::uint64_t get_bit(std::uint32_t slot) { return std::uint64_t{1} << slot % kWordBits; }
  // The caller has its own hash function.
  static std::unique_ptr<FlowIndex> create_index(std::size_t key_count) {
    return std::make_unique<FlowIndex>(key_count, [] { return std::uint64_t{0}; });
  }

  std::unique_ptr<FlowIndex> index_ = create_index(0);
  std::uint32_t end_slot_ = 0;  // Of the slots that index_ has room for.
  LargeArray<std::atomic<std::uint64_t>> words_;
  alignas(kCacheLineBytes) NextIndex next_;
  alignas(kCacheLineBytes) std::atomic<std::uint32_t> count_{0};
};

}  // namespace ftnat::nat
