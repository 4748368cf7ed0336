#include "tests/simulation/checker.h"

#include <fmt/format.h>

namespace ftnat::simulation {
namespace {

constexpr Ipv4Address kRemoteAddress{0xC6130001};

std::string format_position(LogPosition position) {
  return fmt::format("({}, {})", position.epoch, position.batch);
}

}  // namespace

void Checker::record_epoch(Epoch epoch, LogPosition parent, std::uint64_t digest) {
  const bool may_lose = scheduler_.get_time_ns() < loss_end_ns_;
  const bool is_new_group = parent == LogPosition() && (may_lose || committed_position_ == LogPosition());
  if (is_new_group) {
    committed_position_ = {};
    recovered_epoch_ = epoch;
    flows_.clear();
    lease_ends_.clear();
  }
  if (epochs_.contains(epoch)) {
    // A first batch that never left its node is forgotten with that node.
    const auto has_epoch = [&](const auto& stored) { return stored.contains(epoch); };
    if (!is_new_group && std::ranges::count_if(stored_batches_, has_epoch) > 1) {
      throw Violation(fmt::format("P2: epoch {} is used twice", epoch));
    }

    for (auto& stored : stored_batches_) stored.erase(epoch);
    std::erase_if(digests_, [&](const auto& entry) { return entry.first.epoch == epoch; });
  }
  epochs_[epoch] = {parent, may_lose};
  const auto expected = digests_.find(parent);
  if (expected != digests_.end() && expected->second != digest) {
    throw Violation(
        fmt::format("P5: epoch {} starts on a state that is not that of {}", epoch, format_position(parent)));
  }
}

void Checker::record_stored(NodeIndex node, LogPosition position) {
  BatchIndex& batch = stored_batches_[node][position.epoch];
  batch = std::max(batch, position.batch);
}

LogPosition Checker::find_position(LogPosition end, BatchIndex batch) const {
  while (end.epoch != 0 && epochs_.at(end.epoch).parent.batch >= batch) end = epochs_.at(end.epoch).parent;
  return {end.epoch, batch};
}

bool Checker::is_prefix(LogPosition position, LogPosition end) const {
  return position.batch <= end.batch && find_position(end, position.batch) == position;
}

// Everything that is committed or emitted lies on one chain of batches.
void Checker::advance_history(LogPosition position) {
  if (position.epoch < recovered_epoch_ || is_prefix(position, committed_position_)) return;
  if (!is_prefix(committed_position_, position)) {
    Epoch epoch = position.epoch;
    while (epoch > committed_position_.epoch && !epochs_.at(epoch).may_lose)
      epoch = epochs_.at(epoch).parent.epoch;
    if (epoch <= committed_position_.epoch) {
      throw Violation(fmt::format("P2: {} is committed, but its log lacks the committed batch {}",
                                  format_position(position), format_position(committed_position_)));
    }
    recovered_epoch_ = epoch;
    flows_.clear();
  }
  if (epochs_.at(position.epoch).may_lose) recovered_epoch_ = position.epoch;
  committed_position_ = position;
}

void Checker::record_commit(LogPosition end, BatchIndex batch) { advance_history(find_position(end, batch)); }

void Checker::record_lease(Epoch epoch, MonotonicNs end_ns) {
  const MonotonicNs now_ns = scheduler_.get_time_ns();
  if (end_ns <= now_ns && !lease_ends_.contains(epoch)) return;
  lease_ends_[epoch] = end_ns;
  for (const auto& [other_epoch, other_end_ns] : lease_ends_) {
    if (other_end_ns > now_ns && other_epoch < lease_ends_.rbegin()->first) {
      throw Violation(fmt::format("P6: epoch {} may emit for {} us more, although epoch {} has begun to",
                                  other_epoch, (other_end_ns - now_ns) / group::kMicrosecondNs,
                                  lease_ends_.rbegin()->first));
    }
  }
}

// 8 subscribers with 3 ports each. Half of them are active at a time, so that ports change hands.
Packet Checker::create_packet() {
  Packet packet{.id = is_resolved_.size()};
  is_resolved_.push_back(false);
  arrival_times_ns_.push_back(scheduler_.get_time_ns());
  const std::uint64_t first_subscriber = scheduler_.get_time_ns() / (300 * group::kMillisecondNs);
  const Endpoint inside{
      {static_cast<std::uint32_t>(0x64400000 + (first_subscriber + scheduler_.draw_below(4)) % 8)},
      static_cast<std::uint16_t>(5000 + scheduler_.draw_below(3))};
  const auto remote_port = static_cast<std::uint16_t>(80 + scheduler_.draw_below(2));
  packet.key = {inside.address, kRemoteAddress, inside.port, remote_port, packet::Protocol::kUdp};
  const auto flow = flows_.find({inside, remote_port});
  if (flow != flows_.end() && scheduler_.draw_percent(40)) {
    packet.key.side = Side::kOutside;
    packet.key.local_address = flow->second.external.address;
    packet.key.local_port = flow->second.external.port;
  }
  return packet;
}

std::optional<Endpoint> Checker::find_live_owner(const Packet& packet, Endpoint external,
                                                 std::optional<std::uint16_t> remote_port) const {
  for (const auto& [flow, mapping] : flows_) {
    if (mapping.external == external && flow.second == remote_port.value_or(flow.second) &&
        packet.processed_ms < mapping.refreshed_ms + kFlowTimeoutMs) {
      return flow.first;
    }
  }
  return std::nullopt;
}

void Checker::record_drop(const Packet& packet, Epoch epoch, bool is_in_order) {
  resolve_packet(packet, is_in_order);
  const packet::FlowKey& key = packet.key;
  if (epoch >= committed_position_.epoch && epoch == emitting_epoch_ && key.side == Side::kOutside &&
      packet.decision.drop_reason == packet::DropReason::kUnsolicited &&
      find_live_owner(packet, {key.local_address, key.local_port}, key.remote_port)) {
    throw Violation(fmt::format("P2: epoch {} drops a reply to the live port {}", epoch, key.local_port));
  }
}

void Checker::record_emission(const Packet& packet, NodeIndex node, LogPosition end) {
  const LogPosition required = find_position(end, packet.decision.required_batch);
  bool is_stored = false;
  for (NodeIndex other = 0; other < kGroupSize; ++other) {
    is_stored |= other != node && std::any_of(stored_batches_[other].rbegin(), stored_batches_[other].rend(),
                                              [&](const auto& stored) {
                                                return is_prefix(required, {stored.first, stored.second});
                                              });
  }
  if (!is_stored)
    throw Violation(
        fmt::format("P1: a packet left before {} was on another machine", format_position(required)));
  resolve_packet(packet, true);
  advance_history(required);
  if (end.epoch >= recovered_epoch_) check_translation(packet);
  emitting_epoch_ = end.epoch;
  ++emitted_count_;
}

void Checker::resolve_packet(const Packet& packet, bool ends_outage) {
  if (is_resolved_[packet.id]) throw Violation(fmt::format("P4: packet {} is judged twice", packet.id));
  is_resolved_[packet.id] = true;
  if (!ends_outage) return;
  longest_outage_ns_ = take_longest_outage_ns();
  waiting_packet_id_ = std::max(waiting_packet_id_, packet.id + 1);
  while (waiting_packet_id_ < is_resolved_.size() && is_resolved_[waiting_packet_id_]) ++waiting_packet_id_;
}

void Checker::check_translation(const Packet& packet) {
  const Endpoint local{packet.key.local_address, packet.key.local_port};
  const Endpoint translated = packet.decision.translated;
  const bool is_outbound = packet.key.side == Side::kInside;
  const Endpoint inside = is_outbound ? local : translated;
  const Endpoint external = is_outbound ? translated : local;
  if (find_live_owner(packet, external, std::nullopt).value_or(inside) != inside) {
    throw Violation(fmt::format("P3: {} is bound to two live inside endpoints", to_string(external)));
  }
  if (!is_outbound) return;
  Mapping& mapping = flows_.try_emplace({inside, packet.key.remote_port}, Mapping{external}).first->second;
  if (mapping.external != external && packet.processed_ms < mapping.refreshed_ms + kFlowTimeoutMs) {
    throw Violation(fmt::format("P2: {} was translated to {}, and now to {}", to_string(inside),
                                to_string(mapping.external), to_string(external)));
  }
  mapping = {external, std::max(mapping.refreshed_ms, packet.processed_ms)};
}

std::size_t Checker::count_lost_packets(std::uint64_t first_id, std::uint64_t end_id) const {
  return std::count(is_resolved_.begin() + first_id, is_resolved_.begin() + end_id, false);
}

MonotonicNs Checker::take_longest_outage_ns() {
  const bool is_waiting = waiting_packet_id_ < arrival_times_ns_.size();
  return std::max(std::exchange(longest_outage_ns_, 0),
                  is_waiting ? scheduler_.get_time_ns() - arrival_times_ns_[waiting_packet_id_] : 0);
}

}  // namespace ftnat::simulation
