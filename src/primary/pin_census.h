// Selects the pinned connections (reset_demoter.h) that end, so that repeated crashes fill no resource.
//
// A pin is *overdue* once the sweeper could have reclaimed its row, and takes no additional room before that.
// The oldest overdue pins of a nearly full resource end while they take more of it than is free. Those of its
// latest crash stay, and so does a small share of its limit.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "nat/state/state.h"

namespace ftnat::primary {

class PinCensus {
 public:
  // For each overdue pin, before any call of the other functions.
  void add_pin(const nat::NatState& state, std::uint32_t slot, const nat::Connection& row);
  // Removes and returns the slot of the oldest pin that uses a nearly full resource.
  std::optional<std::uint32_t> pop_oldest_slot();
  // Returns whether `row` must end, and then counts its room as free.
  bool select_pin(const nat::NatState& state, const nat::Connection& row);

 private:
  using ResourceKey = std::pair<std::size_t, std::uint32_t>;  // The kind's index and the owner.
  // In the units of nat::ResourceUsage, as of the census.
  struct Totals {
    double pinned_count = 0;
    double released_count = 0;
    std::uint64_t used_count = 0;
    nat::Tick newest_tick = 0;
  };

  std::map<nat::Tick, std::vector<std::uint32_t>> slots_by_tick_;
  std::map<ResourceKey, Totals> totals_;
};

}  // namespace ftnat::primary
