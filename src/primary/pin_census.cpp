#include "primary/pin_census.h"

#include <algorithm>

#include "group/lost_report_detector.h"
#include "nat/state/reset_reclaim.h"

namespace ftnat::primary {
namespace {

// The window of a crash reaches back by the node's lateness, and has under 3 s of margins.
constexpr auto kCrashWindowTicks =
    static_cast<nat::Tick>((convert_to_whole_ms(group::kMaxReportDelayNs) + 3000) / nat::kTickMs.get_value());
// Fewer pins are not the reason why a resource is full.
constexpr double kProtectedShare = 1.0 / 32;

}  // namespace

void PinCensus::add_pin(const nat::NatState& state, std::uint32_t slot, const nat::Connection& row) {
  const auto usages = nat::get_resource_usages(state, row);
  bool is_candidate = false;
  for (std::size_t kind = 0; kind < usages.size(); ++kind) {
    if (!usages[kind].is_nearly_full()) continue;
    Totals& totals = totals_[{kind, usages[kind].owner}];
    totals.pinned_count += usages[kind].connection_share;
    totals.used_count = usages[kind].used_count;
    totals.newest_tick = std::max<nat::Tick>(totals.newest_tick, row.auxiliary);
    is_candidate = true;
  }
  if (is_candidate) slots_by_tick_[row.auxiliary].push_back(slot);
}

std::optional<std::uint32_t> PinCensus::pop_oldest_slot() {
  if (slots_by_tick_.empty()) return std::nullopt;
  std::vector<std::uint32_t>& slots = slots_by_tick_.begin()->second;
  const std::uint32_t slot = slots.back();
  slots.pop_back();
  if (slots.empty()) slots_by_tick_.erase(slots_by_tick_.begin());
  return slot;
}

bool PinCensus::select_pin(const nat::NatState& state, const nat::Connection& row) {
  auto usages = nat::get_resource_usages(state, row);
  std::array<Totals*, usages.size()> resource_totals{};
  bool is_selected = false;
  for (std::size_t kind = 0; kind < usages.size(); ++kind) {
    nat::ResourceUsage& usage = usages[kind];
    const auto found = totals_.find({kind, usage.owner});
    if (usage.used_count == 0 || found == totals_.end()) continue;
    const Totals& totals = *(resource_totals[kind] = &found->second);
    usage.used_count = totals.used_count;  // The present one may already lack released rows.
    const auto limit = static_cast<double>(usage.limit);
    const double free_count = limit - static_cast<double>(totals.used_count) + totals.released_count;
    is_selected |=
        usage.is_nearly_full(totals.released_count) &&
        totals.pinned_count - totals.released_count > std::max(free_count, kProtectedShare * limit) &&
        row.auxiliary + kCrashWindowTicks < totals.newest_tick;
  }
  if (!is_selected) return false;
  for (std::size_t kind = 0; kind < usages.size(); ++kind) {
    if (resource_totals[kind] != nullptr)
      resource_totals[kind]->released_count += usages[kind].connection_share;
  }
  return true;
}

}  // namespace ftnat::primary
