#include "nat/state/slot_allocator.h"

#include <algorithm>

#include "base/errors.h"
#include "nat/state/flow_index.h"

namespace ftnat::nat {

// The caches hold at most about a thousandth of the slots, and none in a small table, whose limit is exact.
SlotAllocator::SlotAllocator(std::uint32_t slot_count, std::size_t writer_count)
    : group_size_(std::clamp<std::size_t>(slot_count / (2048 * writer_count), 1, 256)),
      caches_(writer_count),
      stack_(slot_count) {
  for (Cache& cache : caches_) cache.slots.reserve(2 * group_size_);
  end_slot_.set(1);
}

std::uint32_t SlotAllocator::allocate(std::size_t writer, std::uint32_t limit) {
  Cache& cache = caches_[writer];
  if (cache.slots.empty() || taken_count_.get() > limit) {
    const std::lock_guard guard(lock_);
    return_slots(cache, cache.slots.size());
    while (cache.slots.size() < group_size_ && get_end_slot() - 1 - stack_size_ < limit) {
      cache.slots.push_back(stack_size_ > 0 ? stack_[--stack_size_] : get_end_slot());
      if (cache.slots.back() == get_end_slot()) end_slot_.add();
    }
    update_taken_count();
    if (cache.slots.empty()) return kNoSlot;
  }
  const std::uint32_t slot = cache.slots.back();
  cache.slots.pop_back();
  cache.used_count.add();
  return slot;
}

void SlotAllocator::release(std::size_t writer, std::uint32_t slot) {
  Cache& cache = caches_[writer];
  cache.slots.push_back(slot);
  cache.used_count.subtract();
  if (cache.slots.size() < 2 * group_size_ - 1) return;
  const std::lock_guard guard(lock_);
  return_slots(cache, group_size_);
  update_taken_count();
}

void SlotAllocator::return_slots(Cache& cache, std::size_t count) {
  std::copy_n(cache.slots.begin(), count, stack_.data() + stack_size_);
  stack_size_ += count;
  cache.slots.erase(cache.slots.begin(), cache.slots.begin() + count);
}

void SlotAllocator::allocate_slots(std::span<const std::uint32_t> sorted_slots) {
  const auto is_allocated = [&](std::uint32_t slot) {
    return std::ranges::binary_search(sorted_slots, slot);
  };
  std::size_t missing_count = sorted_slots.size();
  for (Cache& cache : caches_) missing_count -= std::erase_if(cache.slots, is_allocated);
  // The stack can have millions of slots, and the rest are near its top.
  std::uint32_t first = stack_size_;
  for (; missing_count > 0; missing_count -= is_allocated(stack_[--first]) ? 1 : 0) FTNAT_ASSERT(first > 0);
  stack_size_ =
      std::remove_if(stack_.data() + first, stack_.data() + stack_size_, is_allocated) - stack_.data();
  caches_[0].used_count.add(sorted_slots.size());
  update_taken_count();
}

std::uint32_t SlotAllocator::peek(std::size_t writer, std::size_t distance) const {
  const auto& slots = caches_[writer].slots;
  return distance < slots.size() ? slots[slots.size() - 1 - distance] : kNoSlot;
}

std::uint64_t SlotAllocator::get_used_count() const {
  std::int64_t count = 0;
  for (const Cache& cache : caches_) count += static_cast<std::int64_t>(cache.used_count.get());
  return std::max<std::int64_t>(count, 0);
}

std::vector<std::uint32_t> SlotAllocator::list_free_slots(std::uint32_t end_slot) const {
  std::vector<std::uint32_t> free_slots(stack_.data(), stack_.data() + stack_size_);
  for (const Cache& cache : caches_)
    free_slots.insert(free_slots.end(), cache.slots.begin(), cache.slots.end());
  for (std::uint32_t slot = get_end_slot(); slot < end_slot; ++slot) free_slots.push_back(slot);
  return free_slots;
}

void SlotAllocator::reset(std::uint32_t end_slot, std::span<const std::uint32_t> free_slots) {
  for (Cache& cache : caches_) {
    cache.slots.clear();
    cache.used_count.set(0);
  }
  caches_[0].used_count.set(end_slot - 1 - free_slots.size());
  std::ranges::copy(free_slots, stack_.data());
  stack_size_ = free_slots.size();
  end_slot_.set(end_slot);
  update_taken_count();
}

}  // namespace ftnat::nat
