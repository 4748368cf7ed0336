// A connection with an *unconfirmed RST* (tcp_tracker.h) is most likely dead, but keeps the established
// timeout while there is room for it. Without room, the sweeper ends it when a confirmed RST would have,
// unless it is pinned (primary/reset_demoter.h).
#pragma once

#include <array>

#include "nat/state/state.h"

namespace ftnat::nat {

// A limited resource that a connection uses: the table, a quota of its subscriber, or its address's blocks.
struct ResourceUsage {
  std::uint32_t owner = 0;  // The subscriber, the address's index, or 0 for the table.
  std::uint64_t used_count = 0;
  std::uint64_t limit = 0;
  double connection_share = 1;  // The connection's part of used_count.

  // Whether over 75% would be in use without released_count.
  [[nodiscard]] bool is_nearly_full(double released_count = 0) const {
    return 4 * (static_cast<double>(used_count) - released_count) > 3 * static_cast<double>(limit);
  }
};

// Each kind of resource has a fixed index. Its used_count is 0 if `connection` does not use that kind. Spare
// blocks do not count. Takes no lock, so it only informs the primary's choices, which replay does not repeat.
std::array<ResourceUsage, 6> get_resource_usages(const NatState& state, const Connection& connection);

// Whether one of those is nearly full.
bool is_short_of_room(const NatState& state, const Connection& connection);

}  // namespace ftnat::nat
