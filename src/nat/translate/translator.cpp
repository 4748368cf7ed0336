#include "nat/translate/translator.h"

#include "nat/translate/destination.h"
#include "nat/translate/pcp_server.h"
#include "packet/icmpv6_error.h"
#include "packet/rewrite.h"
#include "packet/tcp_segment.h"

namespace ftnat::nat {
namespace {

// Its length as an IPv4 packet.
std::size_t measure_ipv4_packet(const Frame& frame, const packet::Packet& packet) {
  return packet::is_ipv6(frame, packet) ? packet::get_ipv4_length(packet) : packet.ip_length;
}

// Whether it has DF as an IPv4 packet.
bool has_dont_fragment(const Frame& frame, const packet::Packet& packet) {
  return packet::is_ipv6(frame, packet)
             ? packet::has_ipv4_dont_fragment(frame, packet)
             : (packet::load_be16(frame.data + packet.ip_offset + packet::kIpFragmentOffset) &
                packet::kIpDontFragment) != 0;
}

Frame get_frame(FragmentCache::HeldFragment& held, const Route& route) {
  return {held.bytes.data(), 0, static_cast<std::uint16_t>(held.bytes.size()), route.get_egress()};
}

// These two name the fault of a packet that the state machine does not judge, as it would (RFC 6598).
packet::DropReason check_source(const Policy& policy, const packet::FlowKey& key) {
  if (key.side == Side::kInside) {
    return policy.is_inside(key.local_address) ? packet::DropReason::kNone
                                               : packet::DropReason::kSourceNotInside;
  }
  const bool is_forged = policy.is_inside(key.remote_address) && !policy.is_exempt(key.remote_address);
  return is_forged ? packet::DropReason::kInsideSourceFromOutside : packet::DropReason::kNone;
}

packet::DropReason check_addresses(const Policy& policy, const packet::FlowKey& key) {
  if (const packet::DropReason reason = check_source(policy, key); reason != packet::DropReason::kNone)
    return reason;
  const bool is_valid = key.side == Side::kInside
                            ? is_valid_destination(policy, key.remote_address)
                            : policy.is_external(key.local_address) || policy.is_exempt(key.remote_address);
  return is_valid ? packet::DropReason::kNone : packet::DropReason::kInvalidDestination;
}

// Whether `key` came from the outside and would pass for the inbound leg of a hairpin.
bool is_forged_hairpin(const Policy& policy, const packet::FlowKey& key) {
  return key.side == Side::kOutside && policy.is_external(key.remote_address);
}

// A connection without a local port needs an external address of its own, whether or not it is translated.
bool has_static_address(const Policy& policy, const packet::FlowKey& key) {
  return policy.is_static_address(key.side, key.local_address) ||
         (policy.is_exempt(key.remote_address) && policy.is_static_address(Side::kInside, key.local_address));
}

packet::DropReason get_first_reason(packet::DropReason first, packet::DropReason second) {
  return first != packet::DropReason::kNone ? first : second;
}

// Applies the leg of a packet that arrives on `side`. Returns the delta for the IP header checksum.
packet::ChecksumDelta rewrite_leg(const Frame& frame, const packet::Packet& packet, Side side,
                                  Endpoint translated) {
  std::uint8_t* ip = frame.data + packet.ip_offset;
  switch (packet.kind) {
    case packet::PacketKind::kFlow:
    case packet::PacketKind::kFirstFragment:
    case packet::PacketKind::kPortless:
      return packet::replace_any_endpoint(
          ip, {frame.data + packet.transport_offset, packet.get_transport_length()},
          packet::get_local_end(side), translated);
    case packet::PacketKind::kIcmpError:
      packet::rewrite_icmp_error(frame, packet, side, translated);
      return 0;
    default:
      return packet::replace_address(ip, packet::get_local_end(side), translated.address);
  }
}

// The source of an error about a packet to `destination`. RFC 6052, section 3.1, keeps a private pool out of
// the well-known prefix.
Ipv4Address get_error_source(const Policy& policy, bool leads_to_host, Ipv4Address destination) {
  const Ipv4Address address = policy.get_first_external_address();
  return !leads_to_host || may_embed_address(policy.get_settings().nat64.prefix, address) ? address
                                                                                          : destination;
}

// An inbound error must not seem to come from a subscriber (RFC 6598), and hosts discard one whose source is
// not unicast. Returns the delta for the IP header checksum.
packet::ChecksumDelta replace_invalid_reporter(const Policy& policy, std::uint8_t* ip,
                                               const std::uint8_t* quoted_ip, const packet::FlowKey& key,
                                               bool leads_to_host) {
  if (check_source(policy, key) == packet::DropReason::kNone && is_unicast(key.remote_address) &&
      (!leads_to_host || is_valid_ipv6_remote(policy, key.remote_address)))
    return 0;
  const Ipv4Address destination{packet::load_be32(quoted_ip + packet::kIpDestinationOffset)};
  return packet::replace_address(ip, packet::PacketEnd::kSource,
                                 get_error_source(policy, leads_to_host, destination));
}

}  // namespace

bool is_unreliable_ending(const Frame& frame, const packet::Packet& packet) {
  const std::uint8_t flags = packet.flow.tcp.flags;
  if ((flags & (packet::kTcpRst | packet::kTcpFin)) == 0) return false;
  if (packet.kind == packet::PacketKind::kFirstFragment) return (flags & packet::kTcpRst) != 0;
  return !packet::has_valid_tcp_checksums(frame, packet);
}

Translator::Translator(const NatState& state, FragmentCache& fragments, FrameSink& sink, std::uint64_t seed,
                       Partition partition)
    : state_(state),
      fragments_(fragments),
      sink_(sink),
      icmp_limiter_(seed),
      ipv4_identifications_(seed, partition.index, partition.count) {}

packet::DropReason Translator::prepare_request(const Frame& frame, const packet::Packet& packet,
                                               RouteRequest& request, Ipv6Address& host) const {
  if (packet::is_ipv6(frame, packet)) return prepare_ipv6_request(frame, packet, request, host);
  const Policy& policy = state_.get_policy();
  const packet::FlowKey& key = packet.flow.key;
  if (packet.kind == packet::PacketKind::kIcmpError) {
    const packet::DropReason reason = packet::parse_icmp_error(frame, packet, request.input.key);
    if (reason != packet::DropReason::kNone) return reason;
    request.flags |= RouteRequest::kIsIcmpError;
    request.label = packet::read_quoted_label(frame, packet);
    const bool is_forged =
        is_forged_hairpin(policy, request.input.key) || is_host_id(request.input.key.local_address);
    return is_forged ? packet::DropReason::kIcmpNoState : reason;
  }
  // It would match the connection of an IPv6 host.
  if (key.side == Side::kInside && is_host_id(key.local_address)) return packet::DropReason::kSourceNotInside;
  if (!packet::is_translated_protocol(key.protocol) && !packet::is_shareable_protocol(key.protocol) &&
      !has_static_address(policy, key))
    return packet::DropReason::kUnsupportedProtocol;
  if (is_forged_hairpin(policy, key)) return packet::DropReason::kExternalSourceFromOutside;
  if (packet.kind == packet::PacketKind::kLaterFragment) return check_addresses(policy, key);
  if (is_pcp_request(policy, key)) {
    const auto message =
        packet.kind == packet::PacketKind::kFlow ? packet::parse_pcp_request(frame, packet) : std::nullopt;
    if (!message) return packet::DropReason::kPcpRefused;
    request.input = make_pcp_input(*message, key.local_address);
    request.flags |= RouteRequest::kIsPcp;
    return check_source(policy, key);
  }
  // No subscriber is behind a shared address alone, so no query comes in and no reply goes out.
  const bool is_reverse_query = packet::is_reverse_query(frame, packet);
  if (is_reverse_query && !has_static_address(policy, key)) {
    return get_first_reason(check_addresses(policy, key), key.side == Side::kInside
                                                              ? packet::DropReason::kIcmpNoState
                                                              : packet::DropReason::kUnsolicited);
  }
  request.input = packet.flow;
  if (is_unreliable_ending(frame, packet)) request.flags |= RouteRequest::kIsReadOnly;
  // An outbound packet that cannot be forwarded opens no connection. An inbound one is judged first,
  // because an unsolicited packet gets no answer (RFC 5382 REQ-4).
  if (key.side == Side::kOutside) return packet::DropReason::kNone;
  const packet::DropReason reason = prepare_outbound_request(frame, packet, request);
  if (reason == packet::DropReason::kNone) return reason;
  if (is_own_destination(state_, key) && state_.find_connection(key).slot == kNoSlot)
    return packet::DropReason::kInvalidDestination;
  return get_first_reason(check_addresses(policy, key), reason);
}

packet::DropReason Translator::prepare_outbound_request(const Frame& frame, const packet::Packet& packet,
                                                        RouteRequest& request) const {
  const Policy& policy = state_.get_policy();
  const packet::FlowKey& key = request.input.key;
  const Side egress = get_egress(key);
  // A hairpin may lead to an IPv6 host, toward which it is fragmented at a lower size.
  const std::size_t whole_bytes =
      egress == Side::kInside && policy.get_settings().nat64.is_enabled() && !has_dont_fragment(frame, packet)
          ? get_nat64_parameters(policy.get_settings()).lowest_ipv6_mtu - packet::kIpv6ExtraHeaderBytes
          : get_mtu(egress);
  if (packet::is_fragmented(frame, packet) || measure_ipv4_packet(frame, packet) > whole_bytes) {
    request.flags |= RouteRequest::kLeavesAsFragments;
    request.label = packet::read_datagram_label(frame.data + packet.ip_offset);
  }
  const bool is_query_to_pool =
      egress == Side::kInside && key.protocol == packet::Protocol::kIcmp &&
      (packet::is_ipv6(frame, packet) || !packet::is_reverse_query(frame, packet)) &&
      !policy.is_static_address(Side::kOutside, key.remote_address);
  return is_query_to_pool ? packet::DropReason::kUnsolicited : check_ttl_and_mtu(frame, packet, egress);
}

void Translator::apply_route(Frame frame, const packet::Packet& packet, Route route, GroupTimeMs now_ms) {
  if (route.pcp) return answer_pcp_request(frame, packet, route);
  // A forged first fragment must not reach the cache, where it would decide for a hairpin's later ones.
  if (route.drop_reason == packet::DropReason::kExternalSourceFromOutside)
    return sink_.drop(frame, route.drop_reason);
  if (packet.kind == packet::PacketKind::kLaterFragment) {
    // A connection outlasts a reload that refuses its addresses, which only the first fragment's route shows.
    const bool may_have_connection = route.drop_reason == packet::DropReason::kInvalidDestination ||
                                     route.drop_reason == packet::DropReason::kInsideSourceFromOutside;
    // One of a formerly exempt connection may also overtake that, and so must wait in the cache.
    const bool may_be_exempt =
        state_.has_exempt_connections() && state_.get_policy().is_inside(packet.flow.key.local_address);
    const bool is_accepted =
        route.drop_reason == packet::DropReason::kNone ||
        (may_have_connection && (may_be_exempt || fragments_.has_passing_route(frame, packet)));
    return is_accepted ? translate_fragment(frame, packet, std::nullopt, now_ms)
                       : sink_.drop(frame, route.drop_reason);
  }
  if (route.drop_reason == packet::DropReason::kNone) route.drop_reason = check_egress(frame, packet, route);
  if (route.drop_reason != packet::DropReason::kNone) notify_sender(frame, packet, route, now_ms);
  if (packet::is_fragmented(frame, packet)) return translate_fragment(frame, packet, route, now_ms);
  forward_frame(frame, packet, route, now_ms);
}

void Translator::answer_pcp_request(Frame frame, const packet::Packet& packet, const Route& route) {
  const std::optional<packet::PcpRequest> message = packet::parse_pcp_request(frame, packet);
  std::optional<Frame> reply = message ? sink_.allocate() : std::nullopt;
  if (!reply) return sink_.drop(frame, packet::DropReason::kNoBuffer);
  packet::build_pcp_response(frame, packet, make_pcp_response(*message, route), *reply);
  sink_.emit(*reply);
  if (message->error != packet::PcpResult::kSuccess)
    return sink_.drop(frame, packet::DropReason::kPcpRefused);
  if (route.drop_reason != packet::DropReason::kNone)
    return sink_.drop_by_rule(frame, route.drop_reason, route.rule);
  sink_.discard(frame);
}

packet::DropReason Translator::check_ttl_and_mtu(const Frame& frame, const packet::Packet& packet,
                                                 Side egress) const {
  if (packet.ttl <= 1) return packet::DropReason::kTtlExpired;
  if (measure_ipv4_packet(frame, packet) <= get_mtu(egress)) return packet::DropReason::kNone;
  return has_dont_fragment(frame, packet) ? packet::DropReason::kTooBig : packet::DropReason::kNone;
}

packet::DropReason Translator::check_egress(const Frame& frame, const packet::Packet& packet,
                                            const Route& route) const {
  return route.leads_to_host() ? check_ipv6_egress(frame, packet)
                               : check_ttl_and_mtu(frame, packet, route.get_egress());
}

std::uint16_t Translator::get_mtu(Side egress) const {
  const NatSettings& settings = state_.get_policy().get_settings();
  return egress == Side::kInside ? settings.inside_mtu : settings.outside_mtu;
}

Side Translator::get_egress(const packet::FlowKey& key) const {
  const bool is_hairpin = key.side == Side::kInside && state_.get_policy().is_external(key.remote_address);
  return is_hairpin ? Side::kInside : get_opposite(key.side);
}

void Translator::translate_fragment(Frame frame, const packet::Packet& packet,
                                    const std::optional<Route>& first_route, GroupTimeMs now) {
  FragmentCache::Result result = fragments_.add_fragment(frame, packet, first_route, now);
  check_cached_route(result);
  // The first fragment leaves first, and the others in the order of their arrival.
  if (!first_route) apply_cache_result(result, now);
  if (result.route) {
    forward_frame(frame, packet, *result.route, now);
  } else {
    sink_.discard(frame);
  }
  if (first_route) apply_cache_result(result, now);
}

void Translator::apply_report(NodeIndex peer, const FragmentReport& report, GroupTimeMs now_ms) {
  if (!report.is_valid(state_.subscribers.get_slot_count())) return;
  FragmentCache::Result result = fragments_.add_report(peer, report, now_ms);
  check_cached_route(result);
  apply_cache_result(result, now_ms);
}

void Translator::check_cached_route(FragmentCache::Result& result) const {
  // A replica has a route before it has replayed the row, normally by less than the first of these. The
  // second is above the read lease, and below the time for which a terminated row stays.
  constexpr GroupTimeMs kMinAgeForTerminatedRowMs = 10;
  constexpr GroupTimeMs kMinAgeForMissingRowMs = 600;
  if (!result.route || result.route->drop_reason != packet::DropReason::kNone ||
      result.route_age_ms < kMinAgeForTerminatedRowMs)
    return;
  packet::FlowKey key = result.flow_key;
  // The key of an IPv6 fragment names no connection.
  if (const auto& leg = result.route->outbound; leg && !is_unicast(key.local_address))
    key = packet::make_flow_key(leg->translated, {key.remote_address, key.remote_port}, key.protocol,
                                Side::kOutside);
  const ConnectionStatus status = find_connection_status(state_, key);
  if (status == ConnectionStatus::kTerminated ||
      (status == ConnectionStatus::kMissing && result.route_age_ms >= kMinAgeForMissingRowMs))
    result.route->drop_reason = packet::DropReason::kFragmentTimeout;
}

void Translator::apply_cache_result(FragmentCache::Result& result, GroupTimeMs now_ms) {
  for (std::size_t index = 0; index < result.expired_count + result.evicted_count; ++index) {
    sink_.count_drop(index < result.expired_count ? packet::DropReason::kFragmentTimeout
                                                  : packet::DropReason::kFragmentCacheFull);
  }
  if (result.incomplete_key) unsent_reports_.incomplete_keys.push_back(*result.incomplete_key);
  if (result.report) unsent_reports_.reports.push_back(*result.report);
  std::ranges::copy(result.idle_reports, std::back_inserter(unsent_reports_.idle_reports));
  if (!result.route) return;
  const Route& route = *result.route;
  for (FragmentCache::HeldFragment& held : result.released) {
    Frame frame = get_frame(held, route);
    if (route.leads_to_host()) {
      held.bytes.insert(held.bytes.begin(), kFrameHeadroomBytes, 0);
      frame.data = &held.bytes[kFrameHeadroomBytes];
    }
    Output output;
    const packet::DropReason reason = translate_frame(frame, held.packet, route, output);
    if (reason == packet::DropReason::kNone) {
      held.bytes.erase(held.bytes.begin(), held.bytes.begin() + (frame.data - held.bytes.data()));
      add_copy(std::move(held), output, route, now_ms);
    } else {
      sink_.count_drop(reason);
    }
  }
}

packet::DropReason Translator::translate_frame(Frame& frame, packet::Packet& packet, const Route& route,
                                               Output& output) {
  if (route.drop_reason != packet::DropReason::kNone) return route.drop_reason;
  const NatSettings& settings = state_.get_policy().get_settings();
  const bool is_from_host = packet::is_ipv6(frame, packet);
  if (is_from_host) convert_to_ipv4(frame, packet, route);
  // A later fragment has its own TTL and length.
  if (const packet::DropReason reason = check_egress(frame, packet, route);
      reason != packet::DropReason::kNone)
    return reason;
  rewrite_frame(
      frame, packet, route,
      is_from_host || route.leads_to_host() ? get_max_ipv6_tcp_mss(settings) : get_max_tcp_mss(settings));
  output = {get_mtu(frame.side), packet.ip_length};
  if (route.leads_to_host())
    output.mtu = packet::translate_to_ipv6(frame, packet, get_nat64_parameters(settings), route.host);
  return packet::DropReason::kNone;
}

void Translator::rewrite_frame(Frame frame, const packet::Packet& packet, const Route& route,
                               std::uint16_t max_mss) const {
  std::uint8_t* ip = frame.data + packet.ip_offset;
  packet::ChecksumDelta delta = packet::decrement_ttl(ip);
  for (const auto& [side, leg] :
       {std::pair(Side::kInside, route.outbound), std::pair(Side::kOutside, route.inbound)}) {
    if (leg) delta += rewrite_leg(frame, packet, side, leg->translated);
  }
  if (packet.kind <= packet::PacketKind::kFirstFragment && packet::is_syn(packet))
    packet::clamp_mss(frame, packet, max_mss);
  if (packet.kind == packet::PacketKind::kIcmpError && !route.outbound)
    delta += replace_invalid_reporter(state_.get_policy(), ip,
                                      frame.data + packet.transport_offset + packet::kIcmpHeaderBytes,
                                      packet.flow.key, route.leads_to_host());
  if (route.quoted_identification)
    packet::replace_quoted_identification(frame, packet, *route.quoted_identification);
  if (route.identification)
    delta += packet::replace_be16(ip + packet::kIpIdentificationOffset, *route.identification);
  packet::adjust_checksum(ip + packet::kIpChecksumOffset, delta);
}

void Translator::forward_frame(Frame frame, packet::Packet packet, const Route& route, GroupTimeMs now_ms) {
  const Side ingress = std::exchange(frame.side, route.get_egress());
  Output output;
  if (const packet::DropReason reason = translate_frame(frame, packet, route, output);
      reason != packet::DropReason::kNone)
    return sink_.drop_by_rule({frame.data, frame.handle, frame.length, ingress}, reason, route.rule);
  if (packet.ip_length > output.mtu) {
    add_copy({packet, {frame.data, frame.data + packet.ip_offset + packet.ip_length}, frame.handle}, output,
             route, now_ms);
    return sink_.discard(frame);
  }
  sink_.emit(frame);
  count_traffic(output, route);
}

void Translator::count_traffic(Output output, const Route& route) {
  if (route.outbound) sink_.count_traffic(route.outbound->subscriber, Side::kInside, output.counted_length);
  if (route.inbound) sink_.count_traffic(route.inbound->subscriber, Side::kOutside, output.counted_length);
}

void Translator::add_copy(FragmentCache::HeldFragment translated, Output output, const Route& route,
                          GroupTimeMs now_ms) {
  if (copies_.size() == kMaxCopyCount) return sink_.count_drop(packet::DropReason::kNoBuffer);
  copies_.push_back({std::move(translated), output, route, now_ms + kCopyTimeoutMs, sink_.get_arrival_ns()});
  ++added_copy_count_;
  if (copies_.size() == 1) emit_copies(now_ms);
}

void Translator::emit_copies(GroupTimeMs now_ms) {
  for (; !copies_.empty(); copies_.pop_front()) {
    if (now_ms >= std::max(copies_.front().deadline_ms, last_copy_ms_ + kCopyTimeoutMs)) {
      sink_.count_drop(packet::DropReason::kNoBuffer);
    } else if (emit_copy(copies_.front())) {
      last_copy_ms_ = now_ms;
    } else {
      return;
    }
  }
}

// RFC 4787 REQ-13a: fragments leave in order.
bool Translator::emit_copy(Copy& copy) {
  const Frame source = get_frame(copy.translated, copy.route);
  const packet::Packet& packet = copy.translated.packet;
  do {
    std::optional<Frame> frame = sink_.allocate_copy(copy.translated.received_handle);
    if (!frame) return false;
    if (copy.emitted_bytes == 0 && packet.ip_length <= copy.output.mtu && source.length <= frame->length) {
      std::ranges::copy(copy.translated.bytes, frame->data);
      frame->length = source.length;
      frame->side = source.side;
      copy.emitted_bytes = packet.get_transport_length();
    } else {
      copy.emitted_bytes =
          packet::build_fragment(source, packet, copy.emitted_bytes, copy.output.mtu, *frame);
    }
    sink_.record_arrival(copy.arrival_ns);
    sink_.emit(*frame);
  } while (copy.emitted_bytes < packet.get_transport_length());
  count_traffic(copy.output, copy.route);
  return true;
}

// `route` has been released, so no node has committed a connection that a RST would end.
void Translator::notify_sender(const Frame& frame, const packet::Packet& packet, const Route& route,
                               GroupTimeMs now) {
  const packet::FlowKey& key = packet.flow.key;
  const bool is_outbound = key.side == Side::kInside;
  const bool has_ended =
      route.drop_reason == packet::DropReason::kTcpNoState && is_outbound && !route.outbound;
  const bool is_rejected = route.drop_reason == packet::DropReason::kFirewallRejected;
  if (key.protocol != packet::Protocol::kTcp || !(has_ended || is_rejected))
    return send_icmp_error(frame, packet, route, now);
  if (!packet::may_cause_reset(frame, packet) ||
      !icmp_limiter_.try_acquire_reset(is_outbound ? key.local_address : key.remote_address, now))
    return;
  std::optional<Frame> reply = sink_.allocate_error(frame.handle);
  if (!reply) return sink_.count_drop(packet::DropReason::kNoBuffer);
  packet::build_reset(frame, packet, *reply);
  sink_.emit(*reply);
}

void Translator::send_icmp_error(const Frame& frame, const packet::Packet& packet, const Route& route,
                                 GroupTimeMs now) {
  const packet::FlowKey& key = packet.flow.key;
  const bool is_outbound = key.side == Side::kInside;
  packet::IcmpMessage message;
  if (route.drop_reason == packet::DropReason::kTtlExpired) {
    message = packet::kTtlExceeded;
  } else if (route.drop_reason == packet::DropReason::kTooBig) {
    message = packet::make_fragmentation_needed(  // RFC 4787 REQ-13.
        route.leads_to_host() ? packet::get_inbound_ipv4_mtu(
                                    frame, packet, get_nat64_parameters(state_.get_policy().get_settings()))
                              : get_mtu(get_egress(key)));
  } else if (route.drop_reason == packet::DropReason::kFirewallRejected) {
    message = packet::kAdministrativelyProhibited;
  } else if (get_limit_event(route.drop_reason) && is_outbound && !route.outbound) {
    message = packet::kHostUnreachable;  // RFC 6888 REQ-11.
  } else if (route.drop_reason == packet::DropReason::kUnsupportedProtocol &&
             packet::is_ipv6(frame, packet)) {
    constexpr std::uint8_t kPortUnreachableCode = 3;
    message = {packet::kIcmpUnreachable, kPortUnreachableCode};  // RFC 6146, section 3.4.
  } else {
    return;
  }
  const Ipv4Address sender = is_outbound ? key.local_address : key.remote_address;
  if (!packet::may_cause_icmp_error(frame, packet) || !icmp_limiter_.try_acquire(message, sender, now))
    return;
  std::optional<Frame> reply = sink_.allocate_error(frame.handle);
  if (!reply) return sink_.count_drop(packet::DropReason::kNoBuffer);
  const Policy& policy = state_.get_policy();
  const bool is_addressed_to_pool = !is_outbound && policy.is_external(key.local_address);
  const Ipv4Address source =
      is_addressed_to_pool ? key.local_address
                           : get_error_source(policy, packet::is_ipv6(frame, packet), key.remote_address);
  if (packet::is_ipv6(frame, packet)) {
    packet::build_icmpv6_error(frame, packet, message,
                               embed_ipv4_address(policy.get_settings().nat64.prefix, source), *reply);
  } else {
    packet::build_icmp_error(frame, packet, message, source, *reply);
  }
  sink_.emit(*reply);
}

}  // namespace ftnat::nat
