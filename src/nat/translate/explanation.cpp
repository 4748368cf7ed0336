#include "nat/translate/explanation.h"

namespace ftnat::nat {
namespace {

// A SYN, a datagram or an echo request, without checksums.
Frame build_first_frame(const FirstPacket& first_packet, std::vector<std::uint8_t>& bytes) {
  constexpr std::uint8_t kTtl = 64;
  const packet::FlowKey& key = first_packet.key;
  const std::uint16_t ip_length = std::max<std::uint16_t>(first_packet.ip_length, packet::kMinCommonBytes);
  bytes.assign(packet::kEthernetHeaderBytes + ip_length, 0);
  Endpoint source{key.local_address, key.local_port};
  Endpoint destination{key.remote_address, key.remote_port};
  if (key.side == Side::kOutside) std::swap(source, destination);
  std::uint8_t* const ip = &bytes[packet::kEthernetHeaderBytes];
  packet::store_be16(ip - 2, packet::kEtherTypeIpv4);
  ip[0] = 0x45;
  packet::store_be16(ip + packet::kIpLengthOffset, ip_length);
  packet::store_be16(ip + packet::kIpFragmentOffset, packet::kIpDontFragment);
  ip[packet::kIpTtlOffset] = kTtl;
  ip[packet::kIpProtocolOffset] = static_cast<std::uint8_t>(key.protocol);
  packet::store_be32(ip + packet::kIpSourceOffset, source.address.value);
  packet::store_be32(ip + packet::kIpDestinationOffset, destination.address.value);
  std::uint8_t* const header = ip + packet::kIpHeaderBytes;
  if (key.protocol == packet::Protocol::kIcmp) {
    header[0] = packet::kIcmpEchoRequest;
    packet::store_be16(header + packet::kIcmpIdentifierOffset, source.port);
  } else {
    packet::store_be16(header, source.port);
    packet::store_be16(header + 2, destination.port);
  }
  if (key.protocol == packet::Protocol::kUdp)
    packet::store_be16(header + packet::kUdpLengthOffset, ip_length - packet::kIpHeaderBytes);
  if (key.protocol == packet::Protocol::kTcp) {
    header[packet::kTcpDataOffsetOffset] = packet::kTcpHeaderBytes / 4 << 4;
    header[packet::kTcpFlagsOffset] = packet::kTcpSyn;
  }
  return {.data = bytes.data(), .length = static_cast<std::uint16_t>(bytes.size()), .side = key.side};
}

}  // namespace

Explanation Explainer::explain_packet(NatState& state, const FirstPacket& first_packet, GroupTimeMs now_ms) {
  Explanation explanation;
  Route& route = explanation.route;
  const Frame frame = build_first_frame(first_packet, bytes_);
  packet::Packet packet;
  route.drop_reason = packet::parse_packet(frame, packet);
  if (route.drop_reason != packet::DropReason::kNone) return explanation;
  const auto translator = std::make_unique<Translator>(state, fragments_, static_cast<FrameSink&>(*this), 0);
  RouteRequest request{.flags = RouteRequest::kMayCreate};
  Ipv6Address host;
  route.drop_reason = translator->prepare_request(frame, packet, request, host);
  if (route.drop_reason != packet::DropReason::kNone) return explanation;
  Executor executor(state, stream_, 0, &explanation.legs);
  route = decide_route(executor, fragments_.get_identifications(), request, now_ms);
  drop_reason_ = packet::DropReason::kNone;
  translator->apply_route(frame, packet, route, now_ms);  // It checks the MTU of an inbound packet.
  route.drop_reason = drop_reason_;
  return explanation;
}

}  // namespace ftnat::nat
