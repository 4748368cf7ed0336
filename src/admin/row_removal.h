// A connection that has ended keeps its row, and so its mapping, until the sweeper removes it seconds later.
// These functions let a command wait for that. They return without an error if it takes too long, or if the
// node can no longer read its state.
#pragma once

#include "admin/node_control.h"

namespace ftnat::admin {

// Waits until each key has no row, or a live one.
void wait_for_row_removal(const NodeControl& node, std::vector<packet::FlowKey> keys);

// Waits for the rows of the inside endpoints that `next` gives a static mapping, unless one of them is live.
void wait_for_static_endpoints(const NodeControl& node, const nat::NatSettings& current,
                               const nat::NatSettings& next);

}  // namespace ftnat::admin
