// In-place translation of a parsed packet. Checksums are updated incrementally, so a correct checksum stays
// correct and a wrong one stays wrong. Like the parser, it does not branch on direction or protocol.
#pragma once

#include "packet/checksum.h"
#include "packet/parse.h"

namespace ftnat {

enum class PacketEnd : std::uint8_t { kSource = 0, kDestination = 1 };

// The subscriber's end of a packet that arrived on `side`.
inline PacketEnd get_local_end(Side side) { return static_cast<PacketEnd>(side); }

// The caller has checked that the TTL is positive.
inline ChecksumDelta decrement_ttl(std::uint8_t* ip) {
  --ip[kIpTtlOffset];
  return 0xFFFE;  // Minus one: the TTL is the low byte of its word in memory order.
}

inline ChecksumDelta replace_address(std::uint8_t* ip, PacketEnd end, Ipv4Address address) {
  return replace_be32(ip + kIpSourceOffset + 4 * static_cast<std::size_t>(end), address.value);
}

// Replaces a TCP or UDP port, or the identifier of an ICMP query.
inline ChecksumDelta replace_port(std::uint8_t* transport, Protocol protocol, PacketEnd end,
                                  std::uint16_t port) {
  const std::size_t is_icmp = protocol == Protocol::kIcmp;
  const std::size_t offset = is_icmp * kIcmpIdentifierOffset + (static_cast<std::size_t>(end) & ~is_icmp) * 2;
  return replace_be16(transport + offset, port);
}

// Updates the checksum of a whole transport header for a change of address and port.
inline void adjust_transport_checksum(std::uint8_t* transport, Protocol protocol, ChecksumDelta address_delta,
                                      ChecksumDelta port_delta) {
  const std::size_t is_tcp = protocol == Protocol::kTcp;
  const std::size_t is_udp = protocol == Protocol::kUdp;
  std::uint8_t* field = transport + kIcmpChecksumOffset +
                        is_tcp * (kTcpChecksumOffset - kIcmpChecksumOffset) +
                        is_udp * (kUdpChecksumOffset - kIcmpChecksumOffset);
  // RFC 768: a UDP checksum of 0 means none.
  if ((load_unaligned<std::uint16_t>(field) | (is_udp ^ 1)) == 0) [[unlikely]] {
    return;
  }
  // The ICMP checksum covers no pseudo-header.
  if (adjust_checksum(field, port_delta + (address_delta & -(is_tcp | is_udp))) == 0) [[unlikely]] {
    // UDP sends a computed 0 as 0xFFFF. An all-zero ICMP echo reply verifies only with 0xFFFF.
    if (is_udp || load_unaligned<std::uint64_t>(transport) == 0)
      store_unaligned<std::uint16_t>(field, 0xFFFF);
  }
}

// Replaces one endpoint of a packet with a whole transport header. Returns the delta that the caller must
// apply to the IP header checksum.
inline ChecksumDelta replace_endpoint(std::uint8_t* ip, std::uint8_t* transport, Protocol protocol,
                                      PacketEnd end, Endpoint endpoint) {
  const ChecksumDelta address_delta = replace_address(ip, end, endpoint.address);
  adjust_transport_checksum(transport, protocol, address_delta,
                            replace_port(transport, protocol, end, endpoint.port));
  return address_delta;
}

// Replaces the local endpoint of a kFlow or kFirstFragment packet and decrements its TTL, which must be
// positive. Changes the frame's bytes only: the caller sets frame.side to the egress side.
[[gnu::always_inline]] inline void rewrite_local_endpoint(Frame& frame, const Packet& packet,
                                                          Endpoint translated) {
  std::uint8_t* ip = frame.data + packet.ip_offset;
  const FlowKey& key = packet.flow.key;
  const ChecksumDelta delta = replace_endpoint(ip, frame.data + packet.transport_offset, key.protocol,
                                               get_local_end(key.side), translated);
  adjust_checksum(ip + kIpChecksumOffset, delta + decrement_ttl(ip));
}

}  // namespace ftnat
