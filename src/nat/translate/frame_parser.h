// Parses a frame of either family under a policy.
//
// The key of an IPv6 packet has a *tag* as its local address: a hash of the source's subscriber prefix,
// within 240.0.0.0/4. Whatever limits a sender by that address therefore limits the whole subscriber. The key
// of a fragment also has a hash of the source in `reserved`, which keeps the datagrams of two hosts apart.
// All nodes compute the same values. No connection has such a key: see ipv6_route.h.
#pragma once

#include "nat/policy/policy.h"
#include "packet/ipv6_parse.h"

namespace ftnat::nat {

// For a frame that packet::parse_packet() has refused with DropReason::kIpv6.
packet::DropReason parse_ipv6_frame(const Policy& policy, const Frame& frame, packet::Packet& packet);

[[gnu::always_inline]] inline packet::DropReason parse_frame(const Policy& policy, const Frame& frame,
                                                             packet::Packet& packet) {
  const packet::DropReason reason = packet::parse_packet(frame, packet);
  if (reason == packet::DropReason::kIpv6) [[unlikely]]
    return parse_ipv6_frame(policy, frame, packet);
  return reason;
}

}  // namespace ftnat::nat
