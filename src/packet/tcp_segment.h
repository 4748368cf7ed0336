// The two things that the NAT does to TCP beyond translation: lowering a SYN's MSS, and sending a RST.
#pragma once

#include "packet/parse.h"

namespace ftnat::packet {

// Lowers each MSS option of a segment with a whole TCP header to max_mss. A wrong checksum stays wrong.
void clamp_mss(const Frame& frame, const Packet& packet, std::uint16_t max_mss);

// For a packet of kind kFlow or kFirstFragment.
[[gnu::always_inline]] inline bool is_syn(const Packet& packet) {
  return (packet.flow.tcp.flags & kTcpSyn) != 0 && packet.flow.key.protocol == Protocol::kTcp;
}

// Whether `frame` is an unfragmented unicast TCP segment with valid checksums, and not itself a RST.
bool may_cause_reset(const Frame& frame, const Packet& packet);

// Writes the RST that a host without the connection would answer `frame` with (RFC 9293, section 3.10.7.1)
// into `reply`, and sets its length and egress side.
void build_reset(const Frame& frame, const Packet& packet, Frame& reply);

}  // namespace ftnat::packet
