// Chooses the slots of new connections, and counts the slots in use.
//
// A slot number is logged, so a connection has the same slot on every node. Only the primary chooses. It
// keeps a bitmap of the slots that may be free, which is a hint: the row decides, under its lock. Replay only
// marks the pages that it changes, and a new primary indexes each of those when its cursor gets there.
//
// A slot is never reused in the batch that freed it, which lets replay order the two records by batch. The
// cursor goes round the table, so that they are seldom even close (journal/logged-slots.md).
#pragma once

#include <mutex>
#include <vector>

#include "base/threads.h"
#include "log/row_table.h"
#include "nat/state/connection.h"
#include "nat/state/flow_index.h"

namespace ftnat::nat {

using ConnectionTable = log::RowTable<Connection>;

// The slots that a limit of max_connections uses in the ordinary case. The indexes hold 1.5 times as many.
constexpr std::uint32_t get_nominal_slot_count(std::uint32_t max_connections) {
  return max_connections + 64 + std::min<std::uint32_t>(max_connections / 2, 65'536);
}
// Every slot under that limit is below this. One batch can replace every connection of a small table, so that
// gets over twice max_connections slots.
constexpr std::uint32_t get_max_slot_count(std::uint32_t max_connections) {
  return std::uint64_t{get_nominal_slot_count(max_connections)} * 7 / 5;
}

// Each writer has a cache of candidate slots and a share of the limit, and renews them in groups.
class SlotAllocator {
 public:
  SlotAllocator(ConnectionTable& table, std::size_t writer_count);

  // Returns a free slot that last changed before open_batch, and holds its lock. Returns kNoSlot if the used
  // slots and the writers' shares together have reached `limit`.
  std::uint32_t allocate(std::size_t writer, std::uint32_t limit, BatchIndex open_batch);
  // The same, for a row that replaces one whose removal follows: the count may exceed `limit` meanwhile, but
  // the slot is still below get_max_slot_count(limit).
  std::uint32_t allocate_replacement(std::size_t writer, std::uint32_t limit, BatchIndex open_batch);
  // Follows the removal of the slot's row.
  void release(std::size_t writer, std::uint32_t slot);
  // The line that release() writes.
  [[nodiscard]] const void* locate_free_bit(std::uint32_t slot) const {
    return &free_bits_[slot / kWordBits];
  }
  // The slot that the writer's allocation is likely to return after `distance` others, or kNoSlot.
  [[nodiscard]] std::uint32_t peek(std::size_t writer, std::size_t distance) const;

  // Replay, an undo or a snapshot has filled the slot or freed it. No allocate() runs meanwhile.
  void record_change(std::size_t writer, std::uint32_t slot, bool is_used);
  // They have used, or are about to use, slots before end_slot.
  void extend_to(std::uint32_t end_slot);
  // With no writer running: fits the groups to the limit of a new policy.
  void set_limit(std::uint32_t limit);
  // With no writer running: forgets the free slots. used_count of those before end_slot are in use.
  void reset(std::uint32_t end_slot, std::uint32_t used_count);

  // No slot at or after this one has been used.
  [[nodiscard]] std::uint32_t get_end_slot() const { return end_slot_.get(); }
  [[nodiscard]] std::uint64_t get_used_count() const;
  void prefault() const { free_bits_.prefault(); }

 private:
  static constexpr std::uint32_t kWordBits = 64;
  static constexpr std::uint32_t kPageSlots = 512;

  struct alignas(kCacheLineBytes) Cache {
    std::vector<std::uint32_t> slots;
    std::uint32_t share = 0;  // The slots that the writer may add without asking.
    Counter used_count;       // Insertions minus removals, modulo 2^64.
  };

  // Uses one of the cache's share.
  std::uint32_t take_slot(Cache& cache, std::uint32_t limit, BatchIndex open_batch);
  bool renew_share(Cache& cache, std::uint32_t limit);
  void count_removal(Cache& cache);
  void mark_free(std::uint32_t slot);
  void refill_cache(Cache& cache, std::uint32_t limit, bool prefers_new_slots);
  // These three need lock_.
  void take_new_slots(Cache& cache, std::uint32_t end_slot);
  void take_free_slots(Cache& cache, std::uint32_t end_slot);
  void index_page(std::uint32_t page);

  ConnectionTable& table_;
  std::uint32_t group_size_;
  std::vector<Cache> caches_;
  LargeArray<std::atomic<std::uint64_t>> free_bits_;
  std::vector<Relaxed<bool>> is_page_indexed_;
  alignas(kCacheLineBytes) SpinLock lock_;
  std::uint32_t cursor_ GUARDED_BY(lock_) = 0;
  alignas(kCacheLineBytes) Relaxed<std::uint32_t> end_slot_;     // Written under lock_.
  alignas(kCacheLineBytes) Relaxed<std::uint32_t> taken_count_;  // The used slots and the shares. Likewise.
};

}  // namespace ftnat::nat
