#include "tests/simulation/traffic.h"

namespace ftnat::simulation {
namespace {

constexpr Ipv4Address kServerAddress{0xC6130001};
constexpr MonotonicNs kTcpAbandonNs = 300 * kMillisecondNs;
constexpr std::size_t kPayloadBytes = 8;

Packet address_packet(const Flow& flow, Side side, Endpoint external) {
  const Endpoint server{kServerAddress, flow.remote_port};
  const bool is_outbound = side == Side::kInside;
  return {flow, side, {flow.protocol, is_outbound ? flow.inside : server, is_outbound ? server : external}};
}

}  // namespace

packet::FlowKey Packet::get_key() const {
  const Endpoint local = side == Side::kInside ? spec.source : spec.destination;
  return {local.address, kServerAddress, local.port, flow.remote_port, flow.protocol, side};
}

Packet Traffic::create_packet(std::uint16_t denied_port_count) {
  if (denied_port_count > 0 && scheduler_.draw_percent(3))
    return create_udp_packet(kFirstDeniedPort + scheduler_.draw_below(denied_port_count));
  if (scheduler_.draw_percent(70)) return create_udp_packet(80 + scheduler_.draw_below(2));
  return create_tcp_packet(connections_[scheduler_.draw_below(connections_.size())]);
}

// A subscriber has 3 ports. Half of the subscribers are active at a time, so that port blocks change owner.
Endpoint Traffic::draw_inside_endpoint() {
  const std::uint64_t first_subscriber = scheduler_.get_time_ns() / (300 * kMillisecondNs);
  const std::uint32_t subscriber = (first_subscriber + scheduler_.draw_below(4)) % 8;
  return {{kInsidePrefix.address.value + subscriber},
          static_cast<std::uint16_t>(5000 + scheduler_.draw_below(3))};
}

Packet Traffic::create_udp_packet(std::uint16_t remote_port) {
  const Flow flow{packet::Protocol::kUdp, draw_inside_endpoint(), remote_port};
  const auto known = udp_externals_.find(flow);
  return known != udp_externals_.end() && scheduler_.draw_percent(40)
             ? address_packet(flow, Side::kOutside, known->second)
             : address_packet(flow, Side::kInside, {});
}

void Traffic::advance_phase(TcpConnection& connection) {
  const MonotonicNs now_ns = scheduler_.get_time_ns();
  if (connection.phase == TcpPhase::kClosed || now_ns >= connection.abandon_ns) {
    connection = {.flow = {packet::Protocol::kTcp, draw_inside_endpoint(), next_remote_port_++},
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
  if (packet.flow.protocol == packet::Protocol::kUdp) udp_externals_[packet.flow] = external;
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
