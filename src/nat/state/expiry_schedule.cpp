#include "nat/state/expiry_schedule.h"

namespace ftnat::nat {

void ExpirySchedule::collect_page(std::size_t page, Tick now, std::vector<DueSlot>& due_slots) {
  if (!is_due(page_ticks_[page], now)) return;
  page_ticks_[page] = kNoTick;
  Tick earliest = kNoTick;
  for (std::uint32_t slot = page * kPageSlots; slot < (page + 1) * kPageSlots; ++slot) {
    const Tick tick = ticks_[slot];
    if (is_due(tick, now)) [[unlikely]] {
      due_slots.push_back({slot, tick});
    } else {
      earliest = std::min<Tick>(earliest - 1, tick - 1) + 1;
    }
  }
  lower_page_tick(page, earliest);
}

void ExpirySchedule::prefetch_page(std::size_t page, Tick now) const {
  if (!is_due(page_ticks_[page], now)) return;
  for (std::uint32_t slot = 0; slot < kPageSlots; slot += kCacheLineBytes / sizeof(Tick)) {
    prefetch_for_read(&ticks_[page * kPageSlots + slot]);
  }
}

}  // namespace ftnat::nat
