#include "tests/simulation/packet_checker.h"

#include <fmt/format.h>

namespace ftnat::simulation {

test::ByteVector PacketChecker::record_arrival(Packet packet) {
  test::ByteVector frame = test::build_frame(packet.spec);
  std::ranges::copy(get_object_bytes(get_next_packet_id()), frame.begin() + kIdOffset);
  packets_.push_back({std::move(packet), scheduler_.get_time_ns()});
  return frame;
}

void PacketChecker::record_receipt(PacketId id) {
  PacketRecord& record = packets_[id];
  const auto flow = flows_.find(record.packet.flow);
  if (flow == flows_.end()) return;
  if (record.packet.side == Side::kInside || record.packet.spec.destination == flow->second.external)
    record.flow_end_ms = flow->second.end_ms;
  flow->second.is_closed |= record.packet.ends_flow;
}

void PacketChecker::record_disk_wait(PacketId id, bool is_in_order) {
  packets_[id].is_served = true;
  if (is_in_order) end_outage(id);
}

void PacketChecker::record_refusal(PacketId id, TimeRange time, bool is_current, bool is_in_order) {
  resolve_packet(id);
  if (is_in_order) end_outage(id);
  const Packet& packet = packets_[id].packet;
  if (!is_current || time.latest_ms >= packets_[id].flow_end_ms) return;
  const FlowRecord& flow = flows_.at(packet.flow);
  if (!flow.is_closed && time.latest_ms < flow.end_ms) {
    throw Violation(
        fmt::format("P2: packet {} of the live flow from {} is refused", id, to_string(packet.flow.inside)));
  }
}

Endpoint PacketChecker::record_emission(Bytes frame, Side egress, TimeRange time, bool is_current) {
  const PacketId id = read_packet_id(frame);
  const Packet& packet = packets_.at(id).packet;
  const bool is_outbound = packet.side == Side::kInside;
  test::PacketSpec expected = test::read_translation(packet.spec, frame);
  (is_outbound ? expected.destination : expected.source) =
      is_outbound ? packet.spec.destination : packet.spec.source;
  const std::size_t ip_offset = expected.get_ip_offset();
  const test::ByteVector expected_frame = test::build_frame(expected);
  if (egress == packet.side ||
      !std::ranges::equal(frame.subspan(ip_offset), Bytes(expected_frame).subspan(ip_offset)))
    throw Violation(fmt::format("P4: packet {} is emitted with more changes than its translation", id));
  resolve_packet(id);
  end_outage(id);
  ++emitted_count_;

  const Endpoint external = is_outbound ? expected.source : packet.spec.destination;
  if (!is_current) return external;
  Flow flow = packet.flow;
  if (id >= first_denied_id_ && flow.remote_port >= kFirstDeniedPort &&
      flow.remote_port < kFirstDeniedPort + denied_port_count_)
    throw Violation(fmt::format("P2: packet {} passes a rule that a confirmed reload added", id));
  if (!is_outbound) flow.inside = expected.destination;
  check_bindings(flow, external, time);
  if (is_outbound) check_flow(packet, external, time);
  return external;
}

void PacketChecker::check_bindings(const Flow& flow, Endpoint external, TimeRange time) {
  // The recovery quarantine counts from the recovered time.
  if (std::exchange(has_clock_regressed_, false)) {
    for (auto& [key, binding] : bindings_)
      binding.end_ms = std::min(binding.end_ms, time.earliest_ms + kFlowTimeoutMs);
  }
  if (external.address != kExternalPrefix.address || external.port < kFirstPoolPort)
    throw Violation(fmt::format("P3: {} is not in the pool", to_string(external)));
  for (const auto& [binding, inside] : get_bindings(flow, external)) {
    if (binding->inside != inside && time.latest_ms < binding->end_ms)
      throw Violation(fmt::format("P3: {} or its block is bound to both {} and {}", to_string(external),
                                  to_string(binding->inside), to_string(inside)));
  }
}

std::array<std::pair<PacketChecker::Binding*, Endpoint>, 2> PacketChecker::get_bindings(const Flow& flow,
                                                                                        Endpoint external) {
  const std::uint16_t block = (external.port - kFirstPoolPort) / kPortBlockSize;
  return {{{&bindings_[{flow.protocol, external.port}], flow.inside},
           {&bindings_[{packet::Protocol::kNone, block}], {flow.inside.address}}}};
}

// Only outbound packets are certain to refresh a flow.
void PacketChecker::check_flow(const Packet& packet, Endpoint external, TimeRange time) {
  const auto [entry, is_new] = flows_.try_emplace(packet.flow);
  FlowRecord& flow = entry->second;
  const bool is_live = time.latest_ms < flow.end_ms;
  const bool is_tcp = packet.flow.protocol == packet::Protocol::kTcp;
  flow.is_closed |= is_tcp && !is_new && !is_live;
  if (flow.is_closed) return;
  if (is_live && flow.external != external) {
    throw Violation(fmt::format("P2: {} was translated to {}, and now to {}", to_string(packet.flow.inside),
                                to_string(flow.external), to_string(external)));
  }
  flow.external = external;
  flow.end_ms = std::max(flow.end_ms, time.earliest_ms + kFlowTimeoutMs);
  const GroupTimeMs end_ms = time.earliest_ms + (is_tcp ? kClosedTcpTimeoutMs : kFlowTimeoutMs);
  for (const auto& [binding, inside] : get_bindings(packet.flow, external))
    *binding = {inside, std::max(binding->end_ms, end_ms)};
}

std::uint16_t PacketChecker::begin_reload() { return ++reload_count_; }

void PacketChecker::confirm_reload(std::uint16_t denied_port_count) {
  if (denied_port_count <= lost_reload_count_) return;
  if (std::exchange(denied_port_count_, denied_port_count) == 0) first_denied_id_ = get_next_packet_id();
}

void PacketChecker::handle_recovery(Loss loss) {
  denied_port_count_ = 0;
  lost_reload_count_ = reload_count_;
  if (loss == Loss::kUnusedBatches) return;
  for (auto& [key, flow] : flows_) flow.end_ms = 0;
  has_clock_regressed_ = true;
  if (loss == Loss::kEverything) bindings_.clear();
}

void PacketChecker::resolve_packet(PacketId id) {
  if (std::exchange(packets_[id].is_served, true)) {
    ++disk_wait_count_;
    longest_disk_wait_ns_ =
        std::max(longest_disk_wait_ns_, scheduler_.get_time_ns() - packets_[id].arrival_ns);
  }
  if (std::exchange(packets_[id].is_resolved, true))
    throw Violation(fmt::format("P4: packet {} is judged twice", id));
}

void PacketChecker::end_outage(PacketId id) {
  longest_outage_ns_ = take_longest_outage_ns();
  waiting_packet_id_ = std::max(waiting_packet_id_, id + 1);
  while (waiting_packet_id_ < packets_.size() && packets_[waiting_packet_id_].is_served) ++waiting_packet_id_;
}

std::size_t PacketChecker::count_lost_packets(PacketId first_id, PacketId end_id) const {
  return std::ranges::count(packets_.begin() + first_id, packets_.begin() + end_id, false,
                            &PacketRecord::is_resolved);
}

MonotonicNs PacketChecker::take_longest_outage_ns() {
  const bool is_waiting = waiting_packet_id_ < packets_.size();
  return std::max(std::exchange(longest_outage_ns_, {}),
                  is_waiting ? scheduler_.get_time_ns() - packets_[waiting_packet_id_].arrival_ns : 0);
}

}  // namespace ftnat::simulation
