// Parses an Ethernet frame once into a Packet, and checks every length that later stages rely on.
//
// Direction and TCP or UDP are random for each packet, so the inline path selects by arithmetic and not by
// branches. It reads only the first 54 bytes of an untagged frame. Checksums are not verified.
#pragma once

#include "base/frame.h"
#include "base/rule_words.h"
#include "packet/drop_reason.h"
#include "packet/flow.h"
#include "packet/wire.h"

namespace ftnat::packet {

enum class PacketKind : std::uint8_t {
  kFlow,           // Unfragmented TCP, UDP, outbound ICMP request or inbound ICMP reply.
  kFirstFragment,  // The first fragment of such a packet, or of a kPortless one. `flow` is complete.
  // Unfragmented, with the local port 0: an inbound ICMP request, an outbound ICMP reply, or another
  // protocol.
  kPortless,
  kLaterFragment,  // This and the next kind have addresses, protocol and side in `flow.key`, no ports.
  kIcmpError,      // Unfragmented, with an ICMP header. The quoted packet is not checked yet.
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

// Whether `packet`, which has a complete `flow`, is an inbound ICMP request or an outbound ICMP reply.
bool is_reverse_query(const Frame& frame, const Packet& packet);

// A *common* frame is unfragmented TCP or UDP without IP options, and has this many bytes from its IP header
// on.
constexpr std::size_t kMinCommonBytes = kIpHeaderBytes + kTcpHeaderBytes;

// These two are rules (base/rule_words.h). The frame has room_bytes from its IP header on.
[[gnu::always_inline]] inline auto is_common_header(const auto& first_byte, const auto& protocol,
                                                    const auto& fragment_field, const auto& ip_length,
                                                    const auto& room_bytes) {
  // The product is zero only for TCP and UDP; one test keeps the compiler from branching between them.
  const auto other_protocol =
      (protocol - static_cast<int>(Protocol::kTcp)) * (protocol - static_cast<int>(Protocol::kUdp));
  return (((first_byte ^ 0x45) | other_protocol |
           (fragment_field & (kIpMoreFragments | kIpFragmentUnitsMask))) == 0) &
         (ip_length <= room_bytes);
}
// The UDP length field may be at most udp_length_limit.
[[gnu::always_inline]] inline auto has_valid_transport_length(const auto& is_tcp,
                                                              const auto& tcp_header_length,
                                                              const auto& udp_length,
                                                              const auto& transport_length,
                                                              const auto& udp_length_limit) {
  const auto stated_length = select_word(is_tcp, tcp_header_length, udp_length);
  return (select_word(is_tcp, kTcpHeaderBytes, kUdpHeaderBytes) <= stated_length) &
         (stated_length <= select_word(is_tcp, transport_length, udp_length_limit));
}

namespace parse_detail {

// Skips VLAN tags and sets ip_offset to an IPv4 header of which at least kIpHeaderBytes are present.
DropReason find_ip_header(const Frame& frame, std::uint16_t& ip_offset);

inline bool is_long_untagged_ipv4(const Frame& frame) {
  return frame.length >= kEthernetHeaderBytes + kMinCommonBytes &&
         load_be16(frame.data + kEthernetHeaderBytes - 2) == kEtherTypeIpv4;
}

// Handles every frame. parse_packet() calls it for all but the common ones.
DropReason parse_any_packet(const Frame& frame, Packet& packet);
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

// Fills `packet.flow.tcp`. kTcpHeaderBytes are readable at `header`, even if transport_length is less. The
// UDP length field may be at most udp_length_limit.
[[gnu::always_inline]] inline DropReason parse_segment(std::uint8_t protocol, const std::uint8_t* header,
                                                       int transport_length, int udp_length_limit,
                                                       Packet& packet) {
  const int tcp_mask = (protocol & 1) - 1;  // TCP is even and UDP odd.
  const int tcp_header_length = (header[kTcpDataOffsetOffset] >> 4) * 4;
  if (!has_valid_transport_length(tcp_mask != 0, tcp_header_length, load_be16(header + kUdpLengthOffset),
                                  transport_length, udp_length_limit)) [[unlikely]] {
    return DropReason::kMalformed;
  }
  const std::uint64_t numbers =
      std::rotl(load_be64(header + kTcpSequenceOffset), 32) & std::int64_t{tcp_mask};
  const std::uint32_t length_and_flags =
      ((transport_length - tcp_header_length) | header[kTcpFlagsOffset] << 16) & tcp_mask;
  auto* segment = reinterpret_cast<std::uint8_t*>(&packet.flow.tcp);
  store_unaligned(segment + offsetof(TcpSegment, sequence), numbers);
  store_unaligned(segment + offsetof(TcpSegment, payload_length), length_and_flags);
  if (length_and_flags & kTcpSyn << 16) [[unlikely]] {
    packet.flow.tcp.window_scale = find_window_scale({header + kTcpHeaderBytes, header + tcp_header_length});
  }
  return DropReason::kNone;
}

// The same for all of `packet.flow`.
[[gnu::always_inline]] inline DropReason parse_tcp_or_udp(const std::uint8_t* ip, const std::uint8_t* header,
                                                          int transport_length, int udp_length_limit,
                                                          Side side, Packet& packet) {
  const std::uint8_t protocol = ip[kIpProtocolOffset];
  store_key(packet.flow.key, ip, load_be32(header), side);
  return parse_segment(protocol, header, transport_length, udp_length_limit, packet);
}

}  // namespace parse_detail

// The offset of the IPv4 header, after any VLAN tags, if the frame is long enough to be common. Otherwise 0.
[[gnu::always_inline]] inline std::size_t find_common_ip_offset(const Frame& frame) {
  if (parse_detail::is_long_untagged_ipv4(frame)) [[likely]]
    return kEthernetHeaderBytes;
  std::uint16_t ip_offset = 0;
  const bool is_ipv4 = parse_detail::find_ip_header(frame, ip_offset) == DropReason::kNone;
  return is_ipv4 && frame.length >= ip_offset + kMinCommonBytes ? ip_offset : 0;
}

// `packet` is valid only if the result is DropReason::kNone. The direction is frame.side.
[[gnu::always_inline]] inline DropReason parse_packet(const Frame& frame, Packet& packet) {
  constexpr std::size_t kTransportOffset = kEthernetHeaderBytes + kIpHeaderBytes;
  if (!parse_detail::is_long_untagged_ipv4(frame)) [[unlikely]]
    return parse_detail::parse_any_packet(frame, packet);
  const std::uint8_t* ip = frame.data + kEthernetHeaderBytes;
  const int ip_length = load_be16(ip + kIpLengthOffset);
  if (!is_common_header(ip[0], ip[kIpProtocolOffset], load_be16(ip + kIpFragmentOffset), ip_length,
                        frame.length - static_cast<int>(kEthernetHeaderBytes))) [[unlikely]] {
    return parse_detail::parse_any_packet(frame, packet);
  }
  const std::uint8_t ttl = ip[kIpTtlOffset];
  const int transport_length = ip_length - static_cast<int>(kIpHeaderBytes);
  const DropReason reason = parse_detail::parse_tcp_or_udp(ip, ip + kIpHeaderBytes, transport_length,
                                                           transport_length, frame.side, packet);
  packet.kind = PacketKind::kFlow;
  packet.ttl = ttl;
  packet.ip_offset = kEthernetHeaderBytes;
  packet.transport_offset = kTransportOffset;
  packet.ip_length = ip_length;
  return reason;
}

}  // namespace ftnat::packet
