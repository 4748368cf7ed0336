// What the kernel's socket diagnostics show about the routing daemon's BGP connections.
#pragma once

#include <optional>
#include <vector>

#include "base/address.h"
#include "base/types.h"

namespace ftnat::attach {

// An upper bound of the time at which the daemon last wrote to a connection with one of `routers`, which are
// sorted. Empty if none is established, or if the kernel has no diagnostics for TCP.
std::optional<MonotonicNs> read_bgp_send_time(const std::vector<Ipv4Address>& routers);

}  // namespace ftnat::attach
