// A connection with an *unconfirmed RST* (tcp_tracker.h) is most likely dead, but keeps the established
// timeout while there is room for it. Without room, the sweeper ends it when a confirmed RST would have,
// unless it is pinned (primary/reset_demoter.h).
#pragma once

#include "nat/state/state.h"

namespace ftnat::nat {

// Whether the table, the connection's external address, or a quota of its subscriber is over 75% full. Spare
// blocks do not count. Takes no lock, so the result is only the primary's choice, which replay does not
// repeat.
bool is_short_of_room(const NatState& state, const Connection& connection);

}  // namespace ftnat::nat
