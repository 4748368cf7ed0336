#include "nat/translate/explanation.h"

#include "nat/translate/frame_parser.h"
#include "nat/translate/ipv6_route.h"
#include "packet/checksum.h"

namespace ftnat::nat {
namespace {

constexpr std::uint8_t kFirstPacketTtl = 64;

// A SYN, a datagram or an echo request. No transport checksum of a first packet is verified.
void write_first_header(const FirstPacket& first_packet, MutableBytes transport) {
  const packet::FlowKey& key = first_packet.key;
  const auto [source_port, destination_port] = key.side == Side::kInside
                                                   ? std::pair(key.local_port, key.remote_port)
                                                   : std::pair(key.remote_port, key.local_port);
  std::uint8_t* const header = transport.data();
  if (key.protocol == packet::Protocol::kIcmp) {
    header[0] = first_packet.host ? packet::kIcmpv6EchoRequest : packet::kIcmpEchoRequest;
    return packet::store_be16(header + packet::kIcmpIdentifierOffset, source_port);
  }
  packet::store_be16(header, source_port);
  packet::store_be16(header + 2, destination_port);
  if (key.protocol == packet::Protocol::kUdp) {
    packet::store_be16(header + packet::kUdpLengthOffset, transport.size());
    packet::store_be16(header + packet::kUdpChecksumOffset, UINT16_MAX);  // IPv6 requires one.
  } else if (key.protocol == packet::Protocol::kTcp) {
    header[packet::kTcpDataOffsetOffset] = packet::kTcpHeaderBytes / 4 << 4;
    header[packet::kTcpFlagsOffset] = packet::kTcpSyn;
  }
}

void write_ipv4_header(const packet::FlowKey& key, MutableBytes ip) {
  const bool is_outbound = key.side == Side::kInside;
  ip[0] = 0x45;
  packet::store_be16(&ip[packet::kIpLengthOffset], ip.size());
  packet::store_be16(&ip[packet::kIpFragmentOffset], packet::kIpDontFragment);
  ip[packet::kIpTtlOffset] = kFirstPacketTtl;
  ip[packet::kIpProtocolOffset] = static_cast<std::uint8_t>(key.protocol);
  packet::store_be32(&ip[is_outbound ? packet::kIpSourceOffset : packet::kIpDestinationOffset],
                     key.local_address.value);
  packet::store_be32(&ip[is_outbound ? packet::kIpDestinationOffset : packet::kIpSourceOffset],
                     key.remote_address.value);
  packet::fill_checksum(ip.first(packet::kIpHeaderBytes), packet::kIpChecksumOffset);
}

void write_ipv6_header(packet::Protocol protocol, Ipv6Address source, Ipv6Address destination,
                       MutableBytes ip) {
  ip[0] = 0x60;
  packet::store_be16(&ip[packet::kIpv6PayloadLengthOffset], ip.size() - packet::kIpv6HeaderBytes);
  ip[packet::kIpv6NextHeaderOffset] =
      protocol == packet::Protocol::kIcmp ? packet::kNextHeaderIcmpv6 : static_cast<std::uint8_t>(protocol);
  ip[packet::kIpv6HopLimitOffset] = kFirstPacketTtl;
  store_ipv6_address(&ip[packet::kIpv6SourceOffset], source);
  store_ipv6_address(&ip[packet::kIpv6DestinationOffset], destination);
}

Frame build_first_frame(const Policy& policy, const FirstPacket& first_packet,
                        std::vector<std::uint8_t>& bytes) {
  const auto& [key, requested_length, host] = first_packet;
  const std::size_t header_bytes = host ? packet::kIpv6HeaderBytes : packet::kIpHeaderBytes;
  const std::size_t ip_length =
      std::max<std::size_t>(requested_length, header_bytes + packet::kTcpHeaderBytes);
  const auto frame_length = static_cast<std::uint16_t>(packet::kEthernetHeaderBytes + ip_length);
  bytes.assign(kFrameHeadroomBytes + frame_length, 0);
  const MutableBytes ip = MutableBytes(bytes).last(ip_length);
  packet::store_be16(ip.data() - 2, host ? packet::kEtherTypeIpv6 : packet::kEtherTypeIpv4);
  if (host) {
    write_ipv6_header(key.protocol, *host,
                      embed_ipv4_address(policy.get_settings().nat64.prefix, key.remote_address), ip);
  } else {
    write_ipv4_header(key, ip);
  }
  write_first_header(first_packet, ip.subspan(header_bytes));
  return {.data = &bytes[kFrameHeadroomBytes], .length = frame_length, .side = key.side};
}

}  // namespace

Explanation Explainer::explain_packet(NatState& state, const FirstPacket& first_packet, GroupTimeMs now_ms) {
  Explanation explanation;
  Route& route = explanation.route;
  const Frame frame = build_first_frame(state.get_policy(), first_packet, bytes_);
  packet::Packet packet;
  route.drop_reason = parse_frame(state.get_policy(), frame, packet);
  if (route.drop_reason != packet::DropReason::kNone) return explanation;
  const auto translator = std::make_unique<Translator>(state, fragments_, static_cast<FrameSink&>(*this), 0);
  RouteRequest request{.flags = RouteRequest::kMayCreate};
  Ipv6Address host;
  route.drop_reason = translator->prepare_request(frame, packet, request, host);
  if (route.drop_reason != packet::DropReason::kNone) return explanation;
  Executor executor(state, stream_, 0, &explanation.legs);
  route = decide_any_route(executor, fragments_.get_identifications(), request, host, now_ms);
  drop_reason_ = packet::DropReason::kNone;
  translator->apply_route(frame, packet, route, now_ms);  // It checks the MTU of an inbound packet.
  route.drop_reason = drop_reason_;
  return explanation;
}

}  // namespace ftnat::nat
