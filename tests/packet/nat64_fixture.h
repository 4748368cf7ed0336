// One host and one server, the packets between them in both families, and both translations of a frame.
#pragma once

#include "packet/icmpv6_error.h"
#include "packet/nat64.h"
#include "tests/packet/ipv6_packet_builder.h"

namespace ftnat::test {

constexpr packet::Nat64Parameters kNat64 = {.prefix = {{0x2001'0DB8'0064'0000, 0}, 96}};
constexpr Ipv6Address kHostIpv6 = {0x2001'0DB8'0001'0002, 0xA1B2'C3D4'E5F6'0718};
constexpr Ipv6Address kServerIpv6 = {0x2001'0DB8'0064'0000, 0xC633'6409};
constexpr Endpoint kHostIpv4 = {{0xCB007101}, 5000};
constexpr Endpoint kServerIpv4 = {{0xC6336409}, 443};
constexpr std::uint16_t kGeneratedIdentification = 0x1234;

// One packet in both families.
struct PacketPair {
  PacketSpec ipv4;
  Ipv6Spec ipv6;
};

inline PacketPair make_outbound_pair(PacketSpec spec) {
  spec.source = kHostIpv4;
  spec.destination = kServerIpv4;
  return {spec, make_ipv6_spec(spec, kHostIpv6, kServerIpv6)};
}

inline PacketPair make_inbound_pair(PacketSpec spec) {
  spec.source = kServerIpv4;
  spec.destination = kHostIpv4;
  if (spec.icmp_type == 8) spec.icmp_type = 0;
  return {spec, make_ipv6_spec(spec, kServerIpv6, kHostIpv6)};
}

// Its buffer has exactly the promised headroom, so that AddressSanitizer sees any access beyond.
struct BufferedFrame {
  BufferedFrame(Bytes bytes, Side side) : buffer(kFrameHeadroomBytes + bytes.size()) {
    frame = {buffer.data() + kFrameHeadroomBytes, 0, static_cast<std::uint16_t>(bytes.size()), side};
    std::ranges::copy(bytes, frame.data);
  }
  [[nodiscard]] ByteVector copy_bytes() const { return {frame.data, frame.data + frame.length}; }

  ByteVector buffer;
  Frame frame;
  packet::Packet packet;
};

struct Translation {
  packet::DropReason drop_reason = packet::DropReason::kNone;
  std::vector<ByteVector> frames;
};

inline Translation translate_outbound(Bytes bytes, const packet::Nat64Parameters& parameters = kNat64) {
  BufferedFrame input(bytes, Side::kInside);
  packet::DropReason reason = packet::parse_ipv6_packet(input.frame, parameters.prefix, input.packet);
  packet::FlowKey key;
  Ipv6Address host;
  if (reason == packet::DropReason::kNone && input.packet.kind == packet::PacketKind::kIcmpError)
    reason = packet::parse_icmpv6_error(input.frame, input.packet, parameters.prefix, key, host);
  if (reason != packet::DropReason::kNone) return {reason};
  packet::translate_to_ipv4(input.frame, input.packet, parameters, kHostIpv4.address,
                            kGeneratedIdentification);
  return {.frames = {input.copy_bytes()}};
}

inline Translation translate_inbound(Bytes bytes, const packet::Nat64Parameters& parameters = kNat64) {
  BufferedFrame input(bytes, Side::kOutside);
  packet::DropReason reason = packet::parse_packet(input.frame, input.packet);
  packet::FlowKey key;
  if (reason == packet::DropReason::kNone && input.packet.kind == packet::PacketKind::kIcmpError)
    reason = packet::parse_icmp_error(input.frame, input.packet, key);
  if (reason == packet::DropReason::kNone)
    reason = packet::check_ipv6_translation(input.frame, input.packet, parameters);
  if (reason != packet::DropReason::kNone) return {reason};
  const std::uint16_t mtu = packet::translate_to_ipv6(input.frame, input.packet, parameters, kHostIpv6);
  if (input.packet.ip_length <= mtu) return {.frames = {input.copy_bytes()}};
  Translation translation;
  for (std::size_t offset = 0; offset < input.packet.get_transport_length();) {
    BufferedFrame fragment(ByteVector(input.packet.ip_offset + mtu), Side::kInside);
    offset = packet::build_fragment(input.frame, input.packet, offset, mtu, fragment.frame);
    translation.frames.push_back(fragment.copy_bytes());
  }
  return translation;
}

}  // namespace ftnat::test
