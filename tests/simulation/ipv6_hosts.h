// The simulator's IPv6 hosts. Flows and checkers name each by an IPv4 *alias*, which no node ever sees: host
// H of subscriber S is 100.65.S.H, and has the address 2001:db8:100:S::H.
#pragma once

#include "nat/state/state.h"
#include "tests/packet/ipv6_packet_builder.h"

namespace ftnat::simulation {

constexpr Ipv6Prefix kNat64Prefix{{0x2001'0DB8'0064'0000, 0}, 96};
constexpr Ipv6Prefix kIpv6InsidePrefix{{0x2001'0DB8'0100'0000, 0}, 48};
constexpr Ipv4Prefix kAliasPrefix{{0x64410000}, 16};

constexpr Ipv4Address make_alias(std::uint32_t subscriber, std::uint8_t host) {
  return {kAliasPrefix.address.value | subscriber << 8 | host};
}
inline bool is_alias(Ipv4Address address) { return kAliasPrefix.contains(address); }
// The same for all hosts of one subscriber.
inline Ipv4Address get_subscriber_alias(Ipv4Address address) {
  return is_alias(address) ? Ipv4Address{address.value & ~0xFFU} : address;
}

// The host of an alias, or any other address under the NAT64 prefix.
Ipv6Address convert_to_ipv6(Ipv4Address address);
// The frame with an IPv4 header of the aliases in place of its IPv6 headers, and every checksum unchanged. An
// IPv4 frame stays as it is.
test::ByteVector convert_to_aliases(Bytes frame);

// These two convert between aliases and the host IDs in `state`.
nat::Connection replace_host_id(const nat::NatState& state, nat::Connection row);
packet::FlowKey replace_alias(const nat::NatState& state, packet::FlowKey key);

}  // namespace ftnat::simulation
