// Hands out the slots of the connection table. Slot numbers are local to a node and decide nothing.
#pragma once

#include <mutex>
#include <vector>

#include "base/memory.h"
#include "base/threads.h"

namespace ftnat::nat {

// Each writer has a cache of free slots, and exchanges them with a shared stack in groups.
class SlotAllocator {
 public:
  // The slots are 1 to slot_count - 1.
  SlotAllocator(std::uint32_t slot_count, std::size_t writer_count);

  // Returns kNoSlot if the used and the cached slots together have reached `limit`. That holds
  // after calls with a higher limit too, as in replay.
  std::uint32_t allocate(std::size_t writer, std::uint32_t limit);
  void release(std::size_t writer, std::uint32_t slot);
  // The slot that the writer's allocation will return after `distance` others, or kNoSlot.
  [[nodiscard]] std::uint32_t peek(std::size_t writer, std::size_t distance) const;

  // No slot at or after this one has been used.
  [[nodiscard]] std::uint32_t get_end_slot() const { return end_slot_.get(); }
  [[nodiscard]] std::uint64_t get_used_count() const;

  // For a load, with no writer running: every slot before end_slot is in use, except free_slots.
  void reset(std::uint32_t end_slot, std::span<const std::uint32_t> free_slots);
  // With no writer running: allocates sorted_slots, which were released recently.
  void allocate_slots(std::span<const std::uint32_t> sorted_slots);
  // With no writer running: the free slots before end_slot, which is at least get_end_slot().
  [[nodiscard]] std::vector<std::uint32_t> list_free_slots(std::uint32_t end_slot) const;
  void prefault(std::size_t slot_count) const { stack_.prefault(slot_count); }

 private:
  struct alignas(kCacheLineBytes) Cache {
    std::vector<std::uint32_t> slots;
    Counter used_count;  // Allocations minus releases, modulo 2^64.
  };

  // These two need lock_, or that no writer runs.
  void return_slots(Cache& cache, std::size_t count);
  void update_taken_count() { taken_count_.set(get_end_slot() - 1 - stack_size_); }

  std::size_t group_size_;
  std::vector<Cache> caches_;
  alignas(kCacheLineBytes) SpinLock lock_;
  LargeArray<std::uint32_t> stack_;
  std::uint32_t stack_size_ = 0;
  alignas(kCacheLineBytes) Relaxed<std::uint32_t> end_slot_;
  Relaxed<std::uint32_t> taken_count_;  // The used and the cached slots.
};

}  // namespace ftnat::nat
