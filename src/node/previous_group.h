// The holdings of a previous group whose quarantine a new one honors.
#pragma once

#include "config/config.h"
#include "nat/events.h"

namespace ftnat::node {

// Those in force at the end of each group in the node's trail that ended within port_block_quarantine before
// its successor's start, unless as much time has passed since that start. With may_bootstrap, the successor
// starts at now_ms. It reads for a few seconds at most, the newest files first. A trail that fails or hangs
// yields none.
std::vector<nat::NatEvent> list_quarantined_holdings(const config::Config& config, NodeIndex self,
                                                     WallTimeMs now_ms, bool may_bootstrap);

}  // namespace ftnat::node
