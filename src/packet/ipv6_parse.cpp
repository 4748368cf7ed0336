#include "packet/ipv6_parse.h"

#include <algorithm>

#include "packet/icmp_mapping.h"

namespace ftnat::packet {
namespace {

DropReason parse_icmpv6(Bytes icmp, Packet& packet) {
  if (icmp.size() < kIcmpHeaderBytes) return DropReason::kMalformed;
  if (icmp[0] == kIcmpv6EchoRequest) {
    packet.flow.key.local_port = load_be16(&icmp[kIcmpIdentifierOffset]);
  } else if (icmp[0] == kIcmpv6EchoReply) {
    packet.flow.key.remote_port = load_be16(&icmp[kIcmpIdentifierOffset]);
    packet.kind = PacketKind::kPortless;
  } else if (map_error_to_icmpv4(load_icmp_header(icmp.data()))) {
    packet.kind = PacketKind::kIcmpError;
  } else {
    return DropReason::kUnsupportedIcmp;
  }
  return DropReason::kNone;
}

DropReason parse_ipv6_transport(Bytes transport, const Ipv6HeaderChain& chain, Packet& packet) {
  const std::size_t payload_offset = chain.fragment_field & kIpv6FragmentBytesMask;
  if (chain.fragment_field & kIpv6MoreFragments) {
    if (transport.size() % kFragmentUnitBytes != 0) return DropReason::kMalformed;
    packet.kind = PacketKind::kFirstFragment;
  }
  if (payload_offset != 0) packet.kind = PacketKind::kLaterFragment;
  if (chain.protocol == Protocol::kIcmp) {
    // Only the ICMPv6 checksum covers the datagram's length, which a first fragment does not tell.
    return packet.kind == PacketKind::kFlow ? parse_icmpv6(transport, packet) : DropReason::kUnsupportedIcmp;
  }
  if (payload_offset != 0) {
    const bool overlaps_header = chain.protocol == Protocol::kTcp && payload_offset < kTcpHeaderBytes;
    const bool is_oversized = kIpHeaderBytes + payload_offset + transport.size() > UINT16_MAX;
    return transport.empty() || overlaps_header || is_oversized ? DropReason::kMalformed : DropReason::kNone;
  }
  if (transport.size() < kUdpHeaderBytes) return DropReason::kMalformed;
  std::array<std::uint8_t, kTcpHeaderBytes> padded_header{};
  const bool is_short = transport.size() < padded_header.size();
  if (is_short) std::ranges::copy(transport, padded_header.begin());
  const int length = static_cast<int>(transport.size());
  return parse_detail::parse_ipv6_tcp_or_udp(
      static_cast<std::uint8_t>(chain.protocol), packet.flow.key.remote_address,
      is_short ? padded_header.data() : transport.data(), length,
      packet.kind == PacketKind::kFirstFragment ? UINT16_MAX : length, packet);
}

}  // namespace

DropReason parse_header_chain(Bytes ip, Ipv6HeaderChain& chain) {
  constexpr std::size_t kExtensionUnitBytes = 8;
  constexpr std::size_t kSegmentsLeftOffset = 3;
  chain = {};
  std::uint8_t next_header = ip[kIpv6NextHeaderOffset];
  std::size_t offset = kIpv6HeaderBytes;
  // RFC 7915, section 5.1.1: no extension header may follow the Fragment header.
  while (!chain.has_fragment_header &&
         (next_header == kNextHeaderHopByHop || next_header == kNextHeaderRouting ||
          next_header == kNextHeaderDestinationOptions || next_header == kNextHeaderFragment)) {
    // RFC 8200, section 4.1: hop-by-hop options come first.
    if (ip.size() < offset + kExtensionUnitBytes ||
        (next_header == kNextHeaderHopByHop && offset != kIpv6HeaderBytes))
      return DropReason::kMalformed;
    const std::uint8_t* header = &ip[offset];
    if (next_header == kNextHeaderRouting && header[kSegmentsLeftOffset] != 0)
      return DropReason::kUntranslatable;
    if (next_header == kNextHeaderFragment) {
      chain.has_fragment_header = true;
      chain.fragment_field = load_be16(header + kFragmentFieldOffset);
      chain.identification = load_be32(header + kFragmentIdentificationOffset);
    }
    offset += chain.has_fragment_header ? kFragmentHeaderBytes : (header[1] + 1) * kExtensionUnitBytes;
    next_header = header[0];
  }
  if (offset > ip.size()) return DropReason::kMalformed;
  chain.length = offset;
  chain.protocol = next_header == kNextHeaderIcmpv6 ? Protocol::kIcmp : static_cast<Protocol>(next_header);
  const bool is_icmpv4 = next_header == static_cast<std::uint8_t>(Protocol::kIcmp);
  return is_translated_protocol(chain.protocol) && !is_icmpv4 ? DropReason::kNone
                                                              : DropReason::kUnsupportedProtocol;
}

Ipv6HeaderChain get_header_chain(const Frame& frame, const Packet& packet) {
  Ipv6HeaderChain chain;
  parse_header_chain({frame.data + packet.ip_offset, packet.ip_length}, chain);
  return chain;
}

DropReason parse_detail::parse_any_ipv6_packet(const Frame& frame, const Ipv6Prefix& nat64_prefix,
                                               Packet& packet) {
  if (find_ip_header(frame, packet.ip_offset) != DropReason::kIpv6) return DropReason::kNotIp;
  if (frame.side != Side::kInside) return DropReason::kIpv6;
  const Bytes room(frame.data + packet.ip_offset, frame.length - packet.ip_offset);
  if (room.size() < kIpv6HeaderBytes || !is_ipv6_header_start(room[0])) return DropReason::kMalformed;
  const Ipv6Address destination = load_ipv6_address(&room[kIpv6DestinationOffset]);
  if (!nat64_prefix.contains(destination)) return DropReason::kIpv6;
  const std::size_t ip_length = kIpv6HeaderBytes + load_be16(&room[kIpv6PayloadLengthOffset]);
  if (ip_length > room.size()) return DropReason::kMalformed;
  const auto remote = extract_ipv4_address(nat64_prefix, destination);
  if (!remote) return DropReason::kInvalidDestination;
  Ipv6HeaderChain chain;
  const DropReason reason = parse_header_chain(room.first(ip_length), chain);
  if (reason != DropReason::kNone && reason != DropReason::kUnsupportedProtocol) return reason;
  packet.kind = PacketKind::kFlow;
  packet.ttl = room[kIpv6HopLimitOffset];
  packet.transport_offset = packet.ip_offset + chain.length;
  packet.ip_length = ip_length;
  packet.flow.key = make_flow_key({}, {*remote}, chain.protocol, Side::kInside);
  packet.flow.tcp = {};
  if (reason != DropReason::kNone) {
    // With this kind, `packet` is complete enough for an error to its sender.
    if (!chain.has_fragment_header && chain.protocol != Protocol::kNone &&
        !is_translated_protocol(chain.protocol))
      packet.kind = PacketKind::kPortless;
    return reason;
  }
  return parse_ipv6_transport(room.first(ip_length).subspan(chain.length), chain, packet);
}

}  // namespace ftnat::packet
