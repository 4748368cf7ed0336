#include "tests/simulation/traffic.h"

namespace ftnat::simulation {
namespace {

constexpr Ipv4Address kServerAddress{0xC6130001};
constexpr MonotonicNs kTcpAbandonNs = 300 * kMillisecondNs;
constexpr std::size_t kPayloadBytes = 8;
constexpr std::size_t kPaddingBytes = 18;
constexpr std::size_t kFirstFragmentBytes = 16;
// No subscriber sends to it, so only a mapping's filter can admit its packets.
constexpr std::uint16_t kUnsolicitedPort = 82;

Packet address_packet(const Flow& flow, Side side, Endpoint external) {
  const Endpoint server = flow.remote;
  const bool is_outbound = side == Side::kInside;
  return {flow, side, {flow.protocol, is_outbound ? flow.inside : server, is_outbound ? server : external}};
}

}  // namespace

std::string to_string(const Flow& flow) { return to_string(flow.inside) + " to " + to_string(flow.remote); }

test::ByteVector Packet::build_frame(const test::PacketSpec& datagram) const {
  const std::size_t begin = part == DatagramPart::kLaterFragment ? kFirstFragmentBytes : 0;
  const std::size_t end = part == DatagramPart::kFirstFragment ? kFirstFragmentBytes : SIZE_MAX;
  if (is_alias(datagram.source.address) || is_alias(datagram.destination.address)) {
    test::Ipv6Spec ipv6 = make_ipv6_spec(datagram, convert_to_ipv6(datagram.source.address),
                                         convert_to_ipv6(datagram.destination.address));
    if (part != DatagramPart::kWhole) ipv6.fragment_identification = datagram.identification;
    if (part == DatagramPart::kWhole && flow.inside.port % 4 != 0) ipv6.fields.padding_bytes = kPaddingBytes;
    return test::build_fragment_frame(ipv6, begin, end);
  }
  // A UDP frame takes the vector path only with Ethernet's padding, which most flows get.
  if (part == DatagramPart::kWhole && flow.inside.port % 4 != 0)
    return test::build_frame(datagram.with(&test::PacketSpec::padding_bytes, kPaddingBytes));
  return test::build_fragment_frame(datagram, begin, end);
}

std::vector<Packet> Traffic::create_packets(std::uint16_t denied_port_count) {
  if (scheduler_.draw_percent(30))
    return {create_tcp_packet(connections_[scheduler_.draw_below(connections_.size())])};
  if (has_portless_flows_ && scheduler_.draw_percent(10)) {
    // One subscriber sends for four seconds, and another one now and then.
    const auto subscriber = static_cast<std::uint32_t>(scheduler_.draw_percent(5)
                                                           ? scheduler_.draw_below(8)
                                                           : scheduler_.get_time_ns() / (4 * kSecondNs) % 8);
    return {create_udp_packet(
        {packet::Protocol::kGre, {{kInsidePrefix.address.value + subscriber}}, {kServerAddress}})};
  }
  Flow flow = draw_udp_flow();
  if (denied_port_count > 0 && scheduler_.draw_percent(4))
    flow.remote.port = kFirstDeniedPort + scheduler_.draw_below(denied_port_count);
  const Packet packet = scheduler_.draw_percent(6) ? create_hairpin() : create_udp_packet(flow);
  return scheduler_.draw_percent(5) ? split_datagram(packet) : std::vector{packet};
}

Flow Traffic::draw_udp_flow() {
  return {packet::Protocol::kUdp,
          draw_inside_endpoint(),
          {kServerAddress, static_cast<std::uint16_t>(80 + scheduler_.draw_below(2))}};
}

Packet Traffic::create_hairpin() {
  auto& [sender, receiver] = hairpin_flows_;
  if (!udp_externals_.contains(sender) || !udp_externals_.contains(receiver) || scheduler_.draw_percent(10)) {
    hairpin_flows_ = {draw_udp_flow(), draw_udp_flow()};
    return create_udp_packet(sender);
  }
  std::swap(sender, receiver);
  Packet packet =
      address_packet({sender.protocol, sender.inside, udp_externals_[receiver]}, Side::kInside, {});
  packet.peer_inside = receiver.inside;
  return packet;
}

std::vector<Packet> Traffic::split_datagram(Packet packet) {
  packet.spec.identification = next_identification_++;
  packet.spec.payload = test::make_payload(kFirstFragmentBytes);
  std::vector<Packet> fragments(2, packet);
  fragments[0].part = DatagramPart::kFirstFragment;
  fragments[1].part = DatagramPart::kLaterFragment;
  if (scheduler_.draw_percent(30)) std::swap(fragments[0], fragments[1]);
  return fragments;
}

// A subscriber has 3 ports. Half of the subscribers are active at a time, so that port blocks change owner.
Endpoint Traffic::draw_inside_endpoint() {
  const std::uint64_t first_subscriber = scheduler_.get_time_ns() / (300 * kMillisecondNs);
  const std::uint32_t subscriber = (first_subscriber + scheduler_.draw_below(4)) % 8;
  if (has_ipv6_ && subscriber % 2 == 1) {
    // Two hosts at a time, with the same ports.
    const auto host = static_cast<std::uint8_t>(first_subscriber / 2 + scheduler_.draw_below(2));
    return {make_alias(subscriber, host), static_cast<std::uint16_t>(5000 + scheduler_.draw_below(2))};
  }
  return {{kInsidePrefix.address.value + subscriber},
          static_cast<std::uint16_t>(5000 + scheduler_.draw_below(3))};
}

Packet Traffic::create_udp_packet(const Flow& flow) {
  const auto known = udp_externals_.find(flow);
  if (known == udp_externals_.end() || scheduler_.draw_percent(60))
    return address_packet(flow, Side::kInside, {});
  return create_reply(flow, known->second);
}

Packet Traffic::create_reply(const Flow& flow, Endpoint external) {
  Packet packet = address_packet(flow, Side::kOutside, external);
  if (flow.protocol == packet::Protocol::kUdp && flow.remote.port < kUnsolicitedPort &&
      scheduler_.draw_percent(10))
    packet.spec.source.port = kUnsolicitedPort;
  return packet;
}

void Traffic::advance_phase(TcpConnection& connection) {
  const MonotonicNs now_ns = scheduler_.get_time_ns();
  if (connection.phase == TcpPhase::kClosed || now_ns >= connection.abandon_ns) {
    const bool reuses_flow = connection.flow.protocol == packet::Protocol::kTcp &&
                             connection.phase == TcpPhase::kClosed && scheduler_.draw_percent(20);
    const Flow flow =
        reuses_flow
            ? connection.flow
            : Flow{packet::Protocol::kTcp, draw_inside_endpoint(), {kServerAddress, next_remote_port_++}};
    connection = {.flow = flow,
                  .phase = TcpPhase::kSyn,
                  .closing_side = static_cast<Side>(scheduler_.draw_below(2)),
                  .abandon_ns = now_ns + kTcpAbandonNs};
    for (std::uint32_t& sequence : connection.next_sequences) sequence = scheduler_.draw_word();
  } else if (connection.phase == TcpPhase::kData && scheduler_.draw_percent(5)) {
    connection.phase = scheduler_.draw_percent(30) ? TcpPhase::kReset : TcpPhase::kFin;
  }
}

std::pair<Side, std::uint8_t> Traffic::get_segment(const TcpConnection& connection) {
  switch (connection.phase) {
    case TcpPhase::kSyn:
      return {Side::kInside, packet::kTcpSyn};
    case TcpPhase::kSynAck:
      return {Side::kOutside, packet::kTcpSyn | packet::kTcpAck};
    case TcpPhase::kAck:
      return {Side::kInside, packet::kTcpAck};
    case TcpPhase::kFin:
      return {connection.closing_side, packet::kTcpFin | packet::kTcpAck};
    case TcpPhase::kFinAck:
      return {get_opposite(connection.closing_side), packet::kTcpFin | packet::kTcpAck};
    case TcpPhase::kReset:
      return {connection.closing_side, packet::kTcpRst | packet::kTcpAck};
    default:
      return {connection.closing_side, packet::kTcpAck};
  }
}

Packet Traffic::create_tcp_packet(TcpConnection& connection) {
  advance_phase(connection);
  auto [side, flags] = get_segment(connection);
  if (connection.phase == TcpPhase::kData) side = static_cast<Side>(scheduler_.draw_below(2));
  Packet packet = address_packet(connection.flow, side, connection.external);
  packet.ends_flow = connection.phase >= TcpPhase::kFinAck;
  packet.spec.tcp_flags = flags;
  packet.spec.sequence = connection.next_sequences[to_index(side)];
  packet.spec.acknowledgment = connection.delivered_sequences[to_index(get_opposite(side))];
  if (connection.phase == TcpPhase::kData) {
    packet.spec.payload = test::make_payload(kPayloadBytes);
    connection.next_sequences[to_index(side)] += kPayloadBytes;
  }
  return packet;
}

void Traffic::deliver_packet(const Packet& packet, Endpoint external) {
  if (packet.part == DatagramPart::kLaterFragment || packet.is_hairpin() || packet.is_to_retired_address)
    return;
  if (packet.flow.protocol != packet::Protocol::kTcp) {
    const bool is_new = std::exchange(udp_externals_[packet.flow], external) != external;
    if (is_new && packet.side == Side::kInside) send_reply_(create_reply(packet.flow, external));
  }
  auto* const connection = std::ranges::find(connections_, packet.flow, &TcpConnection::flow);
  if (connection == connections_.end() || connection->phase == TcpPhase::kClosed) return;
  connection->abandon_ns = scheduler_.get_time_ns() + kTcpAbandonNs;
  std::uint32_t& next_sequence = connection->next_sequences[to_index(packet.side)];
  if (connection->phase != TcpPhase::kData &&
      get_segment(*connection) == std::pair(packet.side, packet.spec.tcp_flags)) {
    if (connection->phase == TcpPhase::kSyn) connection->external = external;
    if ((packet.spec.tcp_flags & (packet::kTcpSyn | packet::kTcpFin)) != 0) ++next_sequence;
    connection->phase =
        std::min(static_cast<TcpPhase>(static_cast<int>(connection->phase) + 1), TcpPhase::kClosed);
  }
  // Lost data is acknowledged too, which the NAT cannot tell from a retransmission that it has forgotten.
  connection->delivered_sequences[to_index(packet.side)] = next_sequence;
}

}  // namespace ftnat::simulation
