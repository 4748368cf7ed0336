#include "datapath/emitted_frame.h"

#include "nat/translate/ipv6_route.h"
#include "packet/ipv6_parse.h"

namespace ftnat::datapath {
namespace {

// `frame` is an IPv6 packet that the translator has written.
std::optional<packet::FlowKey> find_host_key(const nat::NatState& state, const Frame& frame) {
  std::uint16_t ip_offset = 0;
  packet::parse_detail::find_ip_header(frame, ip_offset);
  const Bytes ip(frame.data + ip_offset, frame.length - ip_offset);
  packet::Ipv6HeaderChain chain;
  const auto remote = extract_ipv4_address(state.get_policy().get_settings().nat64.prefix,
                                           load_ipv6_address(&ip[packet::kIpv6SourceOffset]));
  if (!remote || packet::parse_header_chain(ip, chain) != packet::DropReason::kNone ||
      (chain.fragment_field & packet::kIpv6FragmentBytesMask) != 0)
    return std::nullopt;
  const std::uint8_t* transport = &ip[chain.length];
  packet::FlowKey key =
      packet::make_flow_key({{}, packet::load_be16(transport + 2)}, {*remote, packet::load_be16(transport)},
                            chain.protocol, Side::kInside);
  if (chain.protocol == packet::Protocol::kIcmp) {
    if (transport[0] != packet::kIcmpv6EchoReply) return std::nullopt;
    key.local_port = packet::load_be16(transport + packet::kIcmpIdentifierOffset);
    key.remote_port = 0;
  }
  return nat::resolve_host(state, key, load_ipv6_address(&ip[packet::kIpv6DestinationOffset]));
}

// The key of a packet in the other direction.
std::optional<packet::FlowKey> find_reverse_key(const nat::NatState& state, Frame frame) {
  const Side egress = std::exchange(frame.side, get_opposite(frame.side));
  packet::Packet packet;
  const packet::DropReason reason = packet::parse_packet(frame, packet);
  if (reason == packet::DropReason::kIpv6) return find_host_key(state, frame);
  if (reason != packet::DropReason::kNone || packet.kind >= packet::PacketKind::kLaterFragment)
    return std::nullopt;
  packet.flow.key.side = egress;
  return packet.flow.key;
}

}  // namespace

bool is_connection_terminated(const nat::NatState& state, Frame frame, BatchIndex readable_batch) {
  const std::optional<packet::FlowKey> key = find_reverse_key(state, frame);
  return key &&
         nat::find_connection_status(state, *key, readable_batch) == nat::ConnectionStatus::kTerminated;
}

}  // namespace ftnat::datapath
