// The used slots of a RowTable, with a hash index of them. Slot 0 is never used.
#pragma once

#include <memory>

#include "nat/state/flow_index.h"

namespace ftnat::nat {

// Any thread may add and remove different slots. Relaxed: a reader confirms each result in the slot's row.
class IndexedSlotSet {
 public:
  explicit IndexedSlotSet(std::size_t capacity) : words_(capacity / kWordBits + 1) {}

  void add_slot(std::uint64_t hash, std::uint32_t slot) {
    index_->insert(hash, slot);
    words_[slot / kWordBits].fetch_or(get_bit(slot), std::memory_order_relaxed);
    count_.fetch_add(1, std::memory_order_relaxed);
  }
  void remove_slot(std::uint64_t hash, std::uint32_t slot) {
    index_->erase(hash, slot);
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

  // These two need exclusive access. compute_hash(slot) is the hash with which a slot was added.
  template <class ComputeHash>
  void extend_index(std::uint32_t end_slot, ComputeHash compute_hash) {
    if (end_slot <= end_slot_) return;
    index_ = create_index(end_slot);
    index_->prefault();
    for (std::uint32_t slot = 1; slot < end_slot_; ++slot) {
      if (contains(slot)) index_->insert(compute_hash(slot), slot);
    }
    end_slot_ = end_slot;
  }
  void clear() {
    index_->clear();
    words_.clear(end_slot_ / kWordBits + 1);
    count_ = 0;
  }

 private:
  static constexpr std::uint32_t kWordBits = 64;

  static std::uint64_t get_bit(std::uint32_t slot) { return std::uint64_t{1} << slot % kWordBits; }
  // The caller has its own hash function.
  static std::unique_ptr<FlowIndex> create_index(std::size_t key_count) {
    return std::make_unique<FlowIndex>(key_count, [] { return std::uint64_t{0}; });
  }

  std::unique_ptr<FlowIndex> index_ = create_index(0);
  std::uint32_t end_slot_ = 0;  // Of the slots that index_ has room for.
  LargeArray<std::atomic<std::uint64_t>> words_;
  alignas(kCacheLineBytes) std::atomic<std::uint32_t> count_{0};
};

}  // namespace ftnat::nat
