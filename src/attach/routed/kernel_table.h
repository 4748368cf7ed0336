// Reads one IPv4 or IPv6 routing table of the kernel, as a lookup that is bound to one interface sees it.
//
// For each prefix, the route with the lowest metric decides, among these two kinds:
// - A unicast route with a gateway of its own family on the interface, given directly or by a nexthop object.
// - A discard route: blackhole, unreachable, prohibit or throw, or a blackhole nexthop object.
#pragma once

#include <linux/netlink.h>

#include "port/ethernet/route_table.h"

namespace ftnat::attach {

// A discard route has no gateways. Throws std::runtime_error, also if a nexthop object changed meanwhile.
template <class Prefix = Ipv4Prefix>
port::BasicRoutes<Prefix> read_kernel_table(std::uint32_t table, int interface_index);

// Whether `event`, a complete rtnetlink notification, can change the result of read_kernel_table().
bool can_change_kernel_table(nlmsghdr* event, std::uint32_t table);

}  // namespace ftnat::attach
