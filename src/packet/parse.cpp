#include "packet/parse.h"

#include <algorithm>

#include "packet/icmp_type.h"

namespace ftnat::packet::parse_detail {
namespace {

// 802.1Q, 802.1ad, and the outer tag of equipment older than 802.1ad.
bool is_vlan_tag(std::uint16_t ether_type) {
  return ether_type == 0x8100 || ether_type == 0x88A8 || ether_type == 0x9100;
}

DropReason parse_icmp(Bytes icmp, Packet& packet) {
  if (icmp.size() < kIcmpHeaderBytes) return DropReason::kMalformed;
  const IcmpRole role = get_icmp_role(icmp[0]);
  if (role == IcmpRole::kUnsupported) return DropReason::kUnsupportedIcmp;
  if (role == IcmpRole::kError) {
    // The checksum of a fragmented error cannot be verified.
    if (packet.kind == PacketKind::kFirstFragment) return DropReason::kUnsupportedIcmp;
    packet.kind = PacketKind::kIcmpError;
  } else if ((role == IcmpRole::kRequest) == (packet.flow.key.side == Side::kInside)) {
    packet.flow.key.local_port = load_be16(&icmp[kIcmpIdentifierOffset]);
  } else {
    packet.flow.key.remote_port = load_be16(&icmp[kIcmpIdentifierOffset]);
    if (packet.kind == PacketKind::kFlow) packet.kind = PacketKind::kPortless;
  }
  return DropReason::kNone;
}

DropReason parse_transport(const Frame& frame, Packet& packet) {
  const std::uint8_t* ip = frame.data + packet.ip_offset;
  const Bytes transport(frame.data + packet.transport_offset, packet.get_transport_length());
  const auto protocol = static_cast<Protocol>(ip[kIpProtocolOffset]);
  if (protocol == Protocol::kNone) return DropReason::kUnsupportedProtocol;
  store_key(packet.flow.key, ip, 0, frame.side);
  packet.flow.tcp = {};

  const std::uint16_t fragment_field = load_be16(ip + kIpFragmentOffset);
  const std::size_t payload_offset = (fragment_field & kIpFragmentUnitsMask) * kFragmentUnitBytes;
  if (fragment_field & kIpMoreFragments) {
    if (transport.size() % kFragmentUnitBytes != 0) return DropReason::kMalformed;
    packet.kind = PacketKind::kFirstFragment;
  }
  if (payload_offset != 0) {
    packet.kind = PacketKind::kLaterFragment;
    // RFC 1858: a later fragment must not overwrite the TCP header that was judged.
    const bool overlaps_header = protocol == Protocol::kTcp && payload_offset < kTcpHeaderBytes;
    const bool is_oversized = payload_offset + packet.ip_length > UINT16_MAX;
    return transport.empty() || overlaps_header || is_oversized ? DropReason::kMalformed : DropReason::kNone;
  }
  if (protocol == Protocol::kIcmp) return parse_icmp(transport, packet);
  if (!is_translated_protocol(protocol) && packet.kind == PacketKind::kFlow) {
    packet.kind = PacketKind::kPortless;
    return DropReason::kNone;
  }
  if (transport.size() < kUdpHeaderBytes) return DropReason::kMalformed;
  if (!is_translated_protocol(protocol)) return DropReason::kNone;
  // A short UDP packet may end less than kTcpHeaderBytes before the end of the frame.
  std::array<std::uint8_t, kTcpHeaderBytes> padded_header{};
  const bool is_short = transport.size() < padded_header.size();
  if (is_short) std::ranges::copy(transport, padded_header.begin());
  const int length = static_cast<int>(transport.size());
  return parse_tcp_or_udp(ip, is_short ? padded_header.data() : transport.data(), length,
                          packet.kind == PacketKind::kFirstFragment ? UINT16_MAX : length, frame.side,
                          packet);
}

}  // namespace

DropReason find_ip_header(const Frame& frame, std::uint16_t& ip_offset) {
  for (std::size_t tag_count = 0; tag_count <= kMaxVlanTagCount; ++tag_count) {
    ip_offset = kEthernetHeaderBytes + tag_count * kVlanTagBytes;
    if (frame.length < ip_offset) return DropReason::kMalformed;
    const std::uint16_t ether_type = load_be16(frame.data + ip_offset - 2);
    if (ether_type == kEtherTypeIpv4) {
      return frame.length < ip_offset + kIpHeaderBytes ? DropReason::kMalformed : DropReason::kNone;
    }
    if (ether_type == kEtherTypeIpv6) return DropReason::kIpv6;
    if (!is_vlan_tag(ether_type)) break;
  }
  return DropReason::kNotIp;
}

DropReason parse_any_packet(const Frame& frame, Packet& packet) {
  if (const DropReason reason = find_ip_header(frame, packet.ip_offset); reason != DropReason::kNone)
    return reason;
  const std::uint8_t* ip = frame.data + packet.ip_offset;
  packet.kind = PacketKind::kFlow;
  packet.ttl = ip[kIpTtlOffset];
  packet.transport_offset = packet.ip_offset + get_ip_header_length(ip);
  packet.ip_length = load_be16(ip + kIpLengthOffset);
  if (!is_ipv4_header_start(ip[0]) || packet.ip_length < get_ip_header_length(ip) ||
      packet.ip_offset + packet.ip_length > frame.length) {
    return DropReason::kMalformed;
  }
  return parse_transport(frame, packet);
}

std::uint8_t find_window_scale(Bytes tcp_options) {
  constexpr std::uint8_t kWindowScale = 3;
  constexpr std::uint8_t kMaxShiftCount = 14;  // RFC 7323, section 2.3.
  while (const std::size_t length = get_option_length(tcp_options)) {
    if (tcp_options[0] == kWindowScale && length == 3) return std::min(tcp_options[2], kMaxShiftCount);
    tcp_options = tcp_options.subspan(length);
  }
  return kNoWindowScale;
}

}  // namespace ftnat::packet::parse_detail

namespace ftnat::packet {

bool is_reverse_query(const Frame& frame, const Packet& packet) {
  return packet.flow.key.protocol == Protocol::kIcmp &&
         (get_icmp_role(frame.data[packet.transport_offset]) == IcmpRole::kRequest) !=
             (packet.flow.key.side == Side::kInside);
}

}  // namespace ftnat::packet
