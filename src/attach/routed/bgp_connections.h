// What the kernel's socket diagnostics show about the routing daemon's BGP connections.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/address.h"
#include "base/types.h"

namespace ftnat::attach {

constexpr std::uint16_t kBgpPort = 179;

struct BgpOutput {
  // An upper bound of the time at which the daemon last wrote. Empty if no connection is established, or if
  // the kernel has no diagnostics for TCP.
  std::optional<MonotonicNs> send_time_ns;
  std::uint64_t update_bytes = 0;  // Changes with each message but a KEEPALIVE. 0 if unknown.
  MonotonicNs read_ns = 0;         // After the rest was read.
};

// Of the connections with `routers`, which are sorted.
BgpOutput read_bgp_output(const std::vector<Ipv4Address>& routers);

// The remote ends of the BGP sessions on local_addresses, which are sorted. Empty if the kernel has no
// diagnostics for TCP.
std::set<Ipv4Address> list_bgp_peers(const std::vector<Ipv4Address>& local_addresses);

// Resets the established BGP connections on local_addresses, so that the routers end those sessions at once.
// It has no effect on a kernel without CONFIG_INET_DIAG_DESTROY.
void reset_bgp_connections(const std::vector<Ipv4Address>& local_addresses);

}  // namespace ftnat::attach
