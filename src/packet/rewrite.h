// In-place translation of a parsed packet. Checksums are updated incrementally, so a correct checksum stays
// correct and a wrong one stays wrong. Like the parser, it does not branch on direction or protocol.
#pragma once

#include "packet/checksum.h"
#include "packet/parse.h"

namespace ftnat::packet {

enum class PacketEnd : std::uint8_t { kSource = 0, kDestination = 1 };

// The subscriber's end of a packet that arrived on `side`.
inline PacketEnd get_local_end(Side side) { return static_cast<PacketEnd>(side); }

// A rule (base/rule_words.h): whether a kFlow packet causes no ICMP error and no fragments.
[[gnu::always_inline]] inline auto needs_only_rewrite(const auto& ttl, const auto& ip_length,
                                                      const auto& egress_mtu) {
  return (1 < ttl) & (ip_length <= egress_mtu);
}

// The caller has checked that the TTL is positive.
inline ChecksumDelta decrement_ttl(std::uint8_t* ip) {
  --ip[kIpTtlOffset];
  return 0xFFFE;  // Minus one: the TTL is the low byte of its word in memory order.
}

inline ChecksumDelta replace_address(std::uint8_t* ip, PacketEnd end, Ipv4Address address) {
  return replace_be32(ip + kIpSourceOffset + 4 * static_cast<std::size_t>(end), address.value);
}

// Where a transport header has its fields. A table costs fewer instructions than arithmetic on the protocol.
struct TransportLayout {
  std::array<std::uint8_t, 2> port_offsets;  // By PacketEnd. An ICMP query has its identifier instead.
  std::uint8_t checksum_offset;
  std::uint8_t requires_checksum;  // 0 for UDP, where a checksum of 0 means none (RFC 768).
  std::int32_t address_mask;       // 0 for ICMP, whose checksum covers no pseudo-header; otherwise -1.
};

// `protocol` is TCP, UDP or ICMP.
inline const TransportLayout& get_transport_layout(Protocol protocol) {
  static constexpr auto kLayouts = [] {
    std::array<TransportLayout, static_cast<std::size_t>(Protocol::kUdp) + 1> layouts{};
    layouts[static_cast<std::size_t>(Protocol::kTcp)] = {{0, 2}, kTcpChecksumOffset, 1, -1};
    layouts[static_cast<std::size_t>(Protocol::kUdp)] = {{0, 2}, kUdpChecksumOffset, 0, -1};
    layouts[static_cast<std::size_t>(Protocol::kIcmp)] = {
        {kIcmpIdentifierOffset, kIcmpIdentifierOffset}, kIcmpChecksumOffset, 1, 0};
    return layouts;
  }();
  return kLayouts[static_cast<std::size_t>(protocol)];
}

inline ChecksumDelta replace_port(std::uint8_t* transport, const TransportLayout& layout, PacketEnd end,
                                  std::uint16_t port) {
  return replace_be16(transport + layout.port_offsets[static_cast<std::size_t>(end)], port);
}

// Updates the checksum of a whole transport header for a change of address and port.
inline void adjust_transport_checksum(std::uint8_t* transport, const TransportLayout& layout,
                                      ChecksumDelta address_delta, ChecksumDelta port_delta) {
  std::uint8_t* field = transport + layout.checksum_offset;
  if ((load_unaligned<std::uint16_t>(field) | layout.requires_checksum) == 0) [[unlikely]] {
    return;
  }
  if (adjust_checksum(field, port_delta + (address_delta & std::int64_t{layout.address_mask})) == 0)
      [[unlikely]] {
    // UDP sends a computed 0 as 0xFFFF. An all-zero ICMP echo reply verifies only with 0xFFFF.
    if (!layout.requires_checksum || load_unaligned<std::uint64_t>(transport) == 0) {
      store_unaligned<std::uint16_t>(field, 0xFFFF);
    }
  }
}

// Replaces one endpoint of a packet with a whole transport header. Returns the delta that the caller must
// apply to the IP header checksum.
inline ChecksumDelta replace_endpoint(std::uint8_t* ip, std::uint8_t* transport, Protocol protocol,
                                      PacketEnd end, Endpoint endpoint) {
  const TransportLayout& layout = get_transport_layout(protocol);
  const ChecksumDelta address_delta = replace_address(ip, end, endpoint.address);
  adjust_transport_checksum(transport, layout, address_delta,
                            replace_port(transport, layout, end, endpoint.port));
  return address_delta;
}

// The same for any protocol, and for a quoted header, of which `transport` may have only 8 bytes. An end
// without a port keeps all but its address.
ChecksumDelta replace_any_endpoint(std::uint8_t* ip, MutableBytes transport, PacketEnd end,
                                   Endpoint endpoint);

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

}  // namespace ftnat::packet
