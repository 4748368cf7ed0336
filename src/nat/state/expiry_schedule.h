// Finds the rows whose deadline may have passed, without reading the rows. It is a hint and decides nothing:
// expiry itself is a logged input.
//
// Each slot has a tick that is not after its deadline, so extending a deadline writes nothing here; the
// sweeper finds the tick due, reads the row and reschedules it. Each page of slots has the minimum of its
// ticks.
//
// Only the primary schedules connections. Replay marks their pages as incomplete instead, and the sweeper of
// a new primary reads the rows of each such page once.
#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/prefetch_list.h"
#include "base/threads.h"

namespace ftnat::nat {

// Group time in eighths of a second; 32 bits last 17 years.
using Tick = std::uint32_t;
constexpr GroupTimeMs kTickMs = 125;
constexpr Tick kNoTick = 0;

// The first tick after time_ms.
constexpr Tick get_tick_after(GroupTimeMs time_ms) {
  return std::min<std::uint64_t>(time_ms / kTickMs + 1, UINT32_MAX);
}
constexpr Tick get_current_tick(GroupTimeMs now) { return static_cast<Tick>(now / kTickMs); }

struct DueSlot {
  std::uint32_t slot;
  Tick tick;
};

class ExpirySchedule {
 public:
  static constexpr std::uint32_t kPageSlots = 512;

  explicit ExpirySchedule(std::size_t slot_count)
      : ticks_(count_pages(slot_count) * kPageSlots),
        page_ticks_(count_pages(slot_count)),
        is_page_complete_(count_pages(slot_count)) {}
  static std::size_t count_pages(std::size_t slot_count) {
    return (slot_count + kPageSlots - 1) / kPageSlots;
  }

  void schedule(std::uint32_t slot, Tick tick) {
    ticks_[slot] = tick;  // Sequentially consistent, like the reset in collect_page(): one sees the other.
    lower_page_tick(slot / kPageSlots, tick);
  }
  // The slot's row has changed without schedule(). It only reads in the common case, since all replay threads
  // share the line.
  void mark_incomplete(std::uint32_t slot) {
    if (is_page_complete_[slot / kPageSlots].get()) is_page_complete_[slot / kPageSlots].set(false);
  }
  [[nodiscard]] bool is_complete(std::size_t page) const { return is_page_complete_[page].get(); }
  // If the page is incomplete, schedules each of its slots no later than get_tick(slot), which may be
  // kNoTick.
  template <class GetTick>
  void complete_page(std::size_t page, GetTick get_tick) {
    if (is_page_complete_[page].get()) return;
    Tick earliest = kNoTick;
    for (std::uint32_t slot = page * kPageSlots; slot < (page + 1) * kPageSlots; ++slot) {
      const Tick tick = get_tick(slot);
      lower_tick(ticks_[slot], tick);  // A writer may have scheduled a later change of the row.
      if (is_before(tick, earliest)) earliest = tick;
    }
    lower_page_tick(page, earliest);
    is_page_complete_[page].set(true);
  }
  // Replaces a collected tick, unless a writer has scheduled the slot since. kNoTick unschedules it.
  void reschedule(DueSlot due, Tick tick) {
    if (ticks_[due.slot].compare_exchange_strong(due.tick, tick))
      lower_page_tick(due.slot / kPageSlots, tick);
  }
  // Appends the page's due slots to due_slots. The caller reschedules each.
  void collect_page(std::size_t page, Tick now, std::vector<DueSlot>& due_slots);

  [[nodiscard]] const void* locate(std::uint32_t slot) const { return &ticks_[slot]; }
  // The lines that schedule() needs.
  void add_prefetches(std::uint32_t slot, PrefetchList& list) const {
    list.add_write(locate(slot));
    list.add_read(&page_ticks_[slot / kPageSlots]);
  }
  void prefetch_page(std::size_t page, Tick now) const;
  void prefault(std::size_t end_slot, std::size_t first_slot = 0) const {
    ticks_.prefault(end_slot, first_slot);
    // A new primary would write pages that replay has only read, and each such fault interrupts all workers.
    page_ticks_.prefault(count_pages(end_slot), first_slot / kPageSlots);
    is_page_complete_.prefault(count_pages(end_slot), first_slot / kPageSlots);
  }
  void clear(std::size_t slot_count) const {
    ticks_.clear(slot_count);
    page_ticks_.clear(count_pages(slot_count));
    is_page_complete_.clear(count_pages(slot_count));
  }

 private:
  // Subtracting 1 makes kNoTick the greatest value.
  static bool is_before(Tick tick, Tick other) { return tick - 1 < other - 1; }
  static bool is_due(Tick tick, Tick now) { return tick - 1 < now; }
  static void lower_tick(std::atomic<Tick>& target, Tick tick) {
    Tick current = target;
    while (is_before(tick, current) && !target.compare_exchange_weak(current, tick)) {
    }
  }
  void lower_page_tick(std::size_t page, Tick tick) { lower_tick(page_ticks_[page], tick); }

  LargeArray<std::atomic<Tick>> ticks_;
  LargeArray<std::atomic<Tick>> page_ticks_;
  LargeArray<Relaxed<bool>> is_page_complete_;
};

}  // namespace ftnat::nat
