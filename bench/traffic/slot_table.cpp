#include "bench/traffic/slot_table.h"

#include <cmath>

namespace ftnat::bench {
namespace {

constexpr std::uint32_t kMaxRecentCount = 2048;

RangeSampler create_position_sampler(std::uint32_t slot_count) {
  constexpr int kClassCount = 6;
  constexpr double kConnectionRatio = 1.0 / 3;
  constexpr double kSlotRatio = 4 * kConnectionRatio;
  std::vector<RangeSampler::Range> ranges;
  std::uint32_t first = 0;
  for (int index = 0; index < kClassCount; ++index) {
    const double share = (std::pow(kSlotRatio, index + 1) - 1) / (std::pow(kSlotRatio, kClassCount) - 1);
    const auto end = static_cast<std::uint32_t>(std::lround(share * slot_count));
    if (end > first) ranges.push_back({std::pow(kConnectionRatio, index), first, end - first});
    first = end;
  }
  return RangeSampler(ranges);
}

}  // namespace

SlotTable::SlotTable(std::uint32_t slot_count, Random& random)
    : slots_(slot_count),
      random_(random),
      vacancies_(slot_count),
      position_sampler_(create_position_sampler(slot_count)),
      position_to_slot_(slot_count, random),
      recent_slots_(std::min(slot_count / 32 + 1, kMaxRecentCount)) {
  slots_.prefault();
  // The busiest subscribers open their connections first. This order keeps them out of the top ranks.
  const Permutation order(slot_count, random);
  for (std::uint32_t index = 0; index < slot_count; ++index) vacancies_[index] = order.apply(index);
}

void SlotTable::suspect_recent_connections() {
  for (Connection* slot : recent_slots_) {
    if (slot != nullptr && !slot->is_vacant()) slot->unconfirmed_directions |= 1 << kInbound;
  }
}

Connection& SlotTable::choose_slot() {
  constexpr std::size_t kSlotPrefetchDistance = 16;
  if (!vacancies_.empty()) {
    prefetch_for_write(
        &slots_[vacancies_[vacancies_.size() - std::min(vacancies_.size(), kSlotPrefetchDistance)]]);
    const std::uint32_t index = vacancies_.back();
    vacancies_.pop_back();
    return slots_[index];
  }
  // A connection with an unanswered packet may be broken, so it stays for the final probe to judge.
  constexpr int kMaxDrawCount = 16;
  for (int attempt = 1;; ++attempt) {
    Connection& slot = replaced_slots_.take(
        [this] { return &slots_[position_to_slot_.apply(position_sampler_.draw(random_))]; });
    if ((slot.unconfirmed_directions == 0 && !slot.is_pinned) || attempt == kMaxDrawCount) return slot;
  }
}

}  // namespace ftnat::bench
