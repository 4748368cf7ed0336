// Parses an IPv6 frame that a subscriber sends to the NAT64 prefix into the Packet of parse.h, and leaves the
// frame unmodified. The *host* is the IPv6 address at the subscriber's end of the connection.
//
// TCP from [2001:db8:1::7]:5000 to [64:ff9b::192.0.2.9]:443 has the host 2001:db8:1::7, and the key
// local 0.0.0.0:5000, remote 192.0.2.9:443. The caller chooses the key's local address. ICMPv6 is
// Protocol::kIcmp, `ttl` is the hop limit, and ip_length includes the IPv6 header.
//
// Every function of fragment.h and tcp_segment.h, may_cause_icmp_error() and read_quoted_label() accept such
// a packet.
#pragma once

#include "base/nat64_prefix.h"
#include "packet/ipv6_wire.h"
#include "packet/parse.h"

namespace ftnat::packet {

// For a frame that either parser has accepted.
inline bool is_ipv6(const Frame& frame, const Packet& packet) {
  return is_ipv6_header_start(frame.data[packet.ip_offset]);
}

// The host of every kind of packet but kIcmpError, whose source may be a router.
inline Ipv6Address get_ipv6_source(const Frame& frame, const Packet& packet) {
  return load_ipv6_address(frame.data + packet.ip_offset + kIpv6SourceOffset);
}

// The headers that precede a transport header.
struct Ipv6HeaderChain {
  std::uint16_t length = 0;  // Of the IPv6 header and its extension headers.
  Protocol protocol = Protocol::kNone;
  bool has_fragment_header = false;  // It is the last extension header.
  std::uint16_t fragment_field = 0;
  std::uint32_t identification = 0;
};

// `ip` is an IPv6 packet, or a quote of one, of at least kIpv6HeaderBytes. Skips the extension headers that
// RFC 7915, section 5.1, ignores, and refuses the others.
DropReason parse_header_chain(Bytes ip, Ipv6HeaderChain& chain);
// For a packet that parse_ipv6_packet() has accepted or translate_to_ipv6() has written.
Ipv6HeaderChain get_header_chain(const Frame& frame, const Packet& packet);

namespace parse_detail {

// Handles every frame. parse_ipv6_packet() calls it for all but untagged TCP and UDP without extensions.
DropReason parse_any_ipv6_packet(const Frame& frame, const Ipv6Prefix& nat64_prefix, Packet& packet);

// Whether `ip`, which has at least a header, is TCP or UDP without extensions and with min_transport_bytes or
// more.
[[gnu::always_inline]] inline bool is_common_ipv6_header(Bytes ip, std::size_t min_transport_bytes) {
  const int protocol = ip[kIpv6NextHeaderOffset];
  const std::size_t transport_length = load_be16(&ip[kIpv6PayloadLengthOffset]);
  const int other_protocol =
      (protocol - static_cast<int>(Protocol::kTcp)) * (protocol - static_cast<int>(Protocol::kUdp));
  return is_ipv6_header_start(ip[0]) && other_protocol == 0 && transport_length >= min_transport_bytes &&
         kIpv6HeaderBytes + transport_length <= ip.size();
}

// RFC 8200, section 8.1: UDP has a checksum. TCP has a part of its sequence number there.
[[gnu::always_inline]] inline bool lacks_udp_checksum(std::uint8_t protocol, const std::uint8_t* header) {
  return (load_unaligned<std::uint16_t>(header + kUdpChecksumOffset) | (~protocol & 1)) == 0;
}

// `header` and the limits are as in parse_tcp_or_udp().
[[gnu::always_inline]] inline DropReason parse_ipv6_tcp_or_udp(std::uint8_t protocol, Ipv4Address remote,
                                                               const std::uint8_t* header,
                                                               int transport_length, int udp_length_limit,
                                                               Packet& packet) {
  if (lacks_udp_checksum(protocol, header)) [[unlikely]]
    return DropReason::kMalformed;
  const std::uint32_t ports = load_be32(header);
  packet.flow.key = make_flow_key({{}, static_cast<std::uint16_t>(ports >> 16)},
                                  {remote, static_cast<std::uint16_t>(ports)},
                                  static_cast<Protocol>(protocol), Side::kInside);
  return parse_segment(protocol, header, transport_length, udp_length_limit, packet);
}

}  // namespace parse_detail

// The offset of the IPv6 header after any VLAN tags, or 0 if the frame has another EtherType.
[[gnu::always_inline]] inline std::size_t find_ipv6_offset(const Frame& frame) {
  if (frame.length >= kEthernetHeaderBytes &&
      load_be16(frame.data + kEthernetHeaderBytes - 2) == kEtherTypeIpv6) [[likely]]
    return kEthernetHeaderBytes;
  std::uint16_t ip_offset = 0;
  return parse_detail::find_ip_header(frame, ip_offset) == DropReason::kIpv6 ? ip_offset : 0;
}

// For a frame that parse_packet() refused with DropReason::kIpv6. Returns that reason again unless the frame
// is from the inside and for nat64_prefix. Does not check the source address, or may_embed_address().
[[gnu::always_inline]] inline DropReason parse_ipv6_packet(const Frame& frame, const Ipv6Prefix& nat64_prefix,
                                                           Packet& packet) {
  constexpr std::size_t kTransportOffset = kEthernetHeaderBytes + kIpv6HeaderBytes;
  const std::uint8_t* ip = frame.data + kEthernetHeaderBytes;
  if (frame.length < kTransportOffset + kUdpHeaderBytes || load_be16(ip - 2) != kEtherTypeIpv6) [[unlikely]]
    return parse_detail::parse_any_ipv6_packet(frame, nat64_prefix, packet);
  const std::uint8_t protocol = ip[kIpv6NextHeaderOffset];
  const int transport_length = load_be16(ip + kIpv6PayloadLengthOffset);
  const auto remote = extract_ipv4_address(nat64_prefix, load_ipv6_address(ip + kIpv6DestinationOffset));
  if (!remote || !parse_detail::is_common_ipv6_header({ip, frame.data + frame.length}, kTcpHeaderBytes) ||
      frame.side != Side::kInside) [[unlikely]] {
    return parse_detail::parse_any_ipv6_packet(frame, nat64_prefix, packet);
  }
  packet.kind = PacketKind::kFlow;
  packet.ttl = ip[kIpv6HopLimitOffset];
  packet.ip_offset = kEthernetHeaderBytes;
  packet.transport_offset = kTransportOffset;
  packet.ip_length = kIpv6HeaderBytes + transport_length;
  return parse_detail::parse_ipv6_tcp_or_udp(protocol, *remote, ip + kIpv6HeaderBytes, transport_length,
                                             transport_length, packet);
}

}  // namespace ftnat::packet
