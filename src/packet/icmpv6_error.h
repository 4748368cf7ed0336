// ICMPv6 errors: parsing one that passes through, and building one about a dropped packet. icmp_error.h
// explains their keys.
#pragma once

#include "packet/icmp_error.h"
#include "packet/ipv6_parse.h"

namespace ftnat::packet {

// Like parse_icmp_error(). The key's local address is 0, and `host` is the destination of the quoted packet.
DropReason parse_icmpv6_error(const Frame& frame, const Packet& packet, const Ipv6Prefix& nat64_prefix,
                              FlowKey& key, Ipv6Address& host);

// Like start_reply(), for an IPv6 `frame`.
MutableBytes start_ipv6_reply(const Frame& frame, const Packet& packet, std::uint8_t next_header,
                              std::size_t payload_bytes, Ipv6Address source, Frame& reply);

// Like build_icmp_error(), for an IPv6 `frame`. `message` is the one that an IPv4 sender would get, so its
// MTU is that of the IPv4 packet. Quotes as much as fits in 1,280 bytes and in the capacity.
void build_icmpv6_error(const Frame& frame, const Packet& packet, IcmpMessage message, Ipv6Address source,
                        Frame& reply);

}  // namespace ftnat::packet
