// The Translator's members for packets from and to IPv6 hosts.
#include "nat/translate/destination.h"
#include "nat/translate/ipv6_route.h"
#include "nat/translate/translator.h"
#include "packet/icmpv6_error.h"

namespace ftnat::nat {

packet::Nat64Parameters get_nat64_parameters(const NatSettings& settings) {
  return {settings.nat64.prefix, settings.outside_mtu, settings.inside_mtu,
          std::min(settings.nat64.lowest_ipv6_mtu, settings.inside_mtu)};
}

packet::DropReason Translator::prepare_ipv6_request(const Frame& frame, const packet::Packet& packet,
                                                    RouteRequest& request, Ipv6Address& host) const {
  const Policy& policy = state_.get_policy();
  const Nat64Settings& settings = policy.get_settings().nat64;
  request.flags |= RouteRequest::kHasHost;
  if (packet.kind == packet::PacketKind::kIcmpError) {
    const packet::DropReason reason =
        packet::parse_icmpv6_error(frame, packet, settings.prefix, request.input.key, host);
    if (reason != packet::DropReason::kNone) return reason;
    request.flags |= RouteRequest::kIsIcmpError;
    request.input.key = resolve_host(state_, request.input.key, host);
    request.label = packet::read_quoted_label(frame, packet);
    return reason;
  }
  host = packet::get_ipv6_source(frame, packet);
  request.input = packet.flow;
  request.input.key = resolve_host(state_, packet.flow.key, host);
  const packet::FlowKey& key = request.input.key;
  // A host that a reload has removed keeps its connections.
  if (!settings.is_inside(host) && get_host_slot(key.local_address) == kNoSlot)
    return packet::DropReason::kSourceNotInside;
  if (state_.find_connection(key).slot == kNoSlot && (!is_valid_destination(policy, key.remote_address) ||
                                                      !is_valid_ipv6_remote(policy, key.remote_address)))
    return packet::DropReason::kInvalidDestination;
  if (packet.kind == packet::PacketKind::kLaterFragment) return packet::DropReason::kNone;
  if (packet.kind == packet::PacketKind::kPortless) {  // An echo reply, or another protocol.
    return key.protocol == packet::Protocol::kIcmp ? packet::DropReason::kIcmpNoState
                                                   : packet::DropReason::kUnsupportedProtocol;
  }
  if (is_unreliable_ending(frame, packet)) request.flags |= RouteRequest::kIsReadOnly;
  const packet::DropReason reason = prepare_outbound_request(frame, packet, request);
  return reason != packet::DropReason::kNone && is_own_destination(state_, key) &&
                 state_.find_connection(key).slot == kNoSlot
             ? packet::DropReason::kInvalidDestination
             : reason;
}

void Translator::convert_to_ipv4(Frame& frame, packet::Packet& packet, const Route& route) {
  const std::uint16_t identification = ipv4_identifications_.generate_identification(
      route.outbound->translated.address, packet.flow.key.remote_address);
  packet::translate_to_ipv4(frame, packet, get_nat64_parameters(state_.get_policy().get_settings()),
                            get_host_id(kNoSlot), identification);
}

packet::DropReason Translator::check_ipv6_egress(const Frame& frame, const packet::Packet& packet) const {
  const NatSettings& settings = state_.get_policy().get_settings();
  if (!settings.nat64.is_enabled()) return packet::DropReason::kUnsolicited;
  if (packet.ttl <= 1) return packet::DropReason::kTtlExpired;
  if (!packet::is_ipv6(frame, packet))
    return packet::check_ipv6_translation(frame, packet, get_nat64_parameters(settings));
  // A hairpin's IPv6 packet is checked again after its translation to IPv4, but its sender then gets no
  // error.
  return packet::has_ipv4_dont_fragment(frame, packet) &&
                 packet::get_ipv4_length(packet) + packet::kIpv6ExtraHeaderBytes > settings.inside_mtu
             ? packet::DropReason::kTooBig
             : packet::DropReason::kNone;
}

}  // namespace ftnat::nat
