// ICMP errors: parsing and translating one that passes through, and building one about a dropped packet.
//
// An error travels against the packet that it quotes. An inbound error about the translated packet
// 203.0.113.1:2000 -> 192.0.2.9:53 is addressed to 203.0.113.1, and its key is that of an inbound reply:
// local 203.0.113.1:2000, remote 192.0.2.9:53.
#pragma once

#include "packet/fragment.h"
#include "packet/icmp_type.h"
#include "packet/parse.h"

namespace ftnat::packet {

constexpr std::size_t kMinQuotedPayloadBytes = 8;  // RFC 792.
constexpr std::size_t kMaxErrorBytes = 576;        // RFC 1812, section 4.3.2.3.
// These two are for replies.
constexpr std::uint8_t kDiffservMask = 0xFC;
constexpr std::uint8_t kInitialTtl = 64;

// Verifies a kIcmpError packet (RFC 5508 REQ-3) and sets `key` to the key of its connection for packets that
// arrive on frame.side.
DropReason parse_icmp_error(const Frame& frame, const Packet& packet, FlowKey& key);

// Replaces the local endpoint, as seen from `side`, in the quoted packet and in the outer header of an error
// that parse_icmp_error() accepted (RFC 5508 REQ-4, REQ-5). Leaves the TTL alone.
void rewrite_icmp_error(const Frame& frame, const Packet& packet, Side side, Endpoint translated);

// These two also take an error that parse_icmp_error() accepted.
DatagramLabel read_quoted_label(const Frame& frame, const Packet& packet);
void replace_quoted_identification(const Frame& frame, const Packet& packet, std::uint16_t identification);

struct IcmpMessage {
  std::uint8_t type = 0;
  std::uint8_t code = 0;
  std::uint16_t next_hop_mtu = 0;
};
constexpr IcmpMessage kHostUnreachable = {kIcmpUnreachable, 1};
constexpr IcmpMessage kAdministrativelyProhibited = {kIcmpUnreachable, 13};
constexpr IcmpMessage kTtlExceeded = {kIcmpTimeExceeded, 0};
constexpr IcmpMessage make_fragmentation_needed(std::uint16_t mtu) { return {kIcmpUnreachable, 4, mtu}; }

// RFC 1812, section 4.3.2.7: false for an error, a later fragment, and anything but unicast.
bool may_cause_icmp_error(const Frame& frame, const Packet& packet);

// Writes the link header of a frame to the sender of `frame` into `reply`, and sets its length and egress
// side. Returns its IP packet, which is not initialized.
MutableBytes start_link_reply(const Frame& frame, const Packet& packet, std::size_t ip_length, Frame& reply);

// Writes the link and IP headers of a packet from `source` to the sender of `frame` into `reply`, and sets
// its length and egress side. Returns its payload, which is not initialized.
MutableBytes start_reply(const Frame& frame, const Packet& packet, Protocol protocol,
                         std::size_t payload_bytes, Ipv4Address source, Frame& reply);

// Writes `message` from `source` to the sender of `frame` into `reply`, whose length is its capacity, and
// sets its length and egress side. Quotes as much of the packet as fits in 576 bytes and in the capacity.
void build_icmp_error(const Frame& frame, const Packet& packet, IcmpMessage message, Ipv4Address source,
                      Frame& reply);

}  // namespace ftnat::packet
