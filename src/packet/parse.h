// Parses an Ethernet frame once into a Packet, and checks every length that later stages rely on.
//
// Direction and TCP or UDP are random for each packet, so the inline path selects by arithmetic and not by
// branches. It reads only the first 54 bytes of an untagged frame. Checksums are not verified.
#pragma once

#include "base/frame.h"
#include "packet/drop_reason.h"
#include "packet/flow.h"
#include "packet/wire.h"

namespace ftnat {

enum class PacketKind : std::uint8_t {
  kFlow,           // Unfragmented TCP, UDP, outbound ICMP request or inbound ICMP reply.
  kFirstFragment,  // The first fragment of such a packet. `flow` is complete.
  kLaterFragment,  // This and the following kinds have addresses, protocol and side in `flow.key`, no ports.
  kIcmpError,      // Unfragmented, with an ICMP header. The quoted packet is not checked yet.
  kReverseQuery,   // An inbound ICMP request or an outbound ICMP reply, or its first fragment.
};

struct alignas(8) Packet {
  FlowInput flow;
  PacketKind kind = PacketKind::kFlow;
  std::uint8_t ttl = 0;
  std::uint16_t ip_offset = 0;  // From the start of the frame, like transport_offset.
  std::uint16_t transport_offset = 0;
  std::uint16_t ip_length = 0;  // The total length field. Padding may follow in the frame.

  [[nodiscard]] std::size_t get_transport_length() const { return ip_offset + ip_length - transport_offset; }
};

namespace parse_detail {

// Skips VLAN tags and sets ip_offset to an IPv4 header of which at least kIpHeaderBytes are present.
DropReason find_ip_header(const Frame& frame, std::uint16_t& ip_offset);
// Completes `packet` for everything but unfragmented TCP and UDP.
DropReason parse_icmp_or_fragment(const Frame& frame, Packet& packet);
std::uint8_t find_window_scale(Bytes tcp_options);

// `ports` is source << 16 | destination. Stores the key as the two words that the flow table loads.
inline void store_key(FlowKey& key, const std::uint8_t* ip, std::uint32_t ports, Side side) {
  const int is_outbound = static_cast<int>(side) ^ 1;
  const std::uint64_t addresses = std::rotl(load_be64(ip + kIpSourceOffset), is_outbound * 32);
  const std::uint64_t rest = std::rotl(ports, is_outbound * 16) | std::uint64_t{ip[kIpProtocolOffset]} << 32 |
                             static_cast<std::uint64_t>(side) << 40;
  auto* bytes = reinterpret_cast<std::uint8_t*>(&key);
  store_unaligned(bytes, addresses);
  store_unaligned(bytes + sizeof addresses, rest);
}

// Fills `packet.flow`. The UDP length field may be at most udp_length_limit.
[[gnu::always_inline]] inline DropReason parse_tcp_or_udp(const std::uint8_t* ip, Bytes transport, Side side,
                                                          std::size_t udp_length_limit, Packet& packet) {
  static constexpr std::uint8_t kZeroHeader[kTcpHeaderBytes] = {};
  const std::size_t is_tcp = ip[kIpProtocolOffset] == static_cast<std::uint8_t>(Protocol::kTcp);
  const std::size_t tcp_mask = -is_tcp;
  const std::size_t minimum_length = kUdpHeaderBytes + (tcp_mask & (kTcpHeaderBytes - kUdpHeaderBytes));
  if (transport.size() < minimum_length) [[unlikely]] {
    return DropReason::kMalformed;
  }
  // UDP reads its TCP fields from zeros.
  const std::uint8_t* const tcp_sources[] = {kZeroHeader, transport.data()};
  const std::uint8_t* tcp = tcp_sources[is_tcp];
  const std::size_t tcp_header_length = (tcp[kTcpDataOffsetOffset] >> 4) * 4;
  const std::size_t stated_length = tcp_header_length | (~tcp_mask & load_be16(&transport[kUdpLengthOffset]));
  const std::size_t length_limit = (tcp_mask & transport.size()) | (~tcp_mask & udp_length_limit);
  if (stated_length < minimum_length || stated_length > length_limit) [[unlikely]] {
    return DropReason::kMalformed;
  }
  store_key(packet.flow.key, ip, load_be32(transport.data()), side);
  TcpSegment& segment = packet.flow.tcp;
  segment = {.sequence = load_be32(tcp + kTcpSequenceOffset),
             .acknowledgment = load_be32(tcp + kTcpAcknowledgmentOffset),
             .payload_length = static_cast<std::uint16_t>(tcp_mask & (transport.size() - tcp_header_length)),
             .flags = tcp[kTcpFlagsOffset]};
  if (segment.flags & kTcpSyn) [[unlikely]] {
    segment.window_scale = find_window_scale({tcp + kTcpHeaderBytes, tcp + tcp_header_length});
  }
  return DropReason::kNone;
}

}  // namespace parse_detail

// `packet` is valid only if the result is DropReason::kNone. The direction is frame.side.
[[gnu::always_inline]] inline DropReason parse_packet(const Frame& frame, Packet& packet) {
  const std::uint8_t* const data = frame.data;
  const std::size_t frame_length = frame.length;
  const Side side = frame.side;
  std::size_t ip_offset = kEthernetHeaderBytes;
  if (frame_length < ip_offset + kIpHeaderBytes || load_be16(data + ip_offset - 2) != kEtherTypeIpv4)
      [[unlikely]] {
    const DropReason reason = parse_detail::find_ip_header(frame, packet.ip_offset);
    if (reason != DropReason::kNone) return reason;
    ip_offset = packet.ip_offset;
  }
  const std::uint8_t* ip = data + ip_offset;
  const std::size_t header_length = get_ip_header_length(ip);
  const std::size_t ip_length = load_be16(ip + kIpLengthOffset);
  if (!is_ipv4_header_start(ip[0]) || ip_length < header_length || ip_offset + ip_length > frame_length)
      [[unlikely]] {
    return DropReason::kMalformed;
  }
  packet.kind = PacketKind::kFlow;
  packet.ttl = ip[kIpTtlOffset];
  packet.ip_offset = ip_offset;
  packet.transport_offset = ip_offset + header_length;
  packet.ip_length = ip_length;
  // The product is zero only for TCP and UDP; one test keeps the compiler from branching between them.
  const int protocol = ip[kIpProtocolOffset];
  const int is_other =
      (protocol - static_cast<int>(Protocol::kTcp)) * (protocol - static_cast<int>(Protocol::kUdp));
  if (is_other | (load_be16(ip + kIpFragmentOffset) & (kIpMoreFragments | kIpFragmentUnitsMask)))
      [[unlikely]] {
    return parse_detail::parse_icmp_or_fragment(frame, packet);
  }
  const Bytes transport(ip + header_length, ip_length - header_length);
  return parse_detail::parse_tcp_or_udp(ip, transport, side, transport.size(), packet);
}

}  // namespace ftnat
