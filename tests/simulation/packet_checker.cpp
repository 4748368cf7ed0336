#include "tests/simulation/packet_checker.h"

#include <fmt/format.h>

namespace ftnat::simulation {
namespace {

bool is_pool_endpoint(packet::Protocol protocol, Endpoint external) {
  return (external.address == kExternalPrefix.address || external.address == kAssignedAddress) &&
         (protocol == packet::Protocol::kGre ? external.port == 0 : external.port >= kFirstPoolPort);
}

}  // namespace

test::ByteVector PacketChecker::record_arrival(Packet packet, NodeIndex node, bool is_stray,
                                               bool is_node_withdrawn) {
  test::ByteVector frame = packet.build_frame(packet.spec);
  std::ranges::copy(get_object_bytes(get_next_packet_id()), frame.begin() + kIdOffset);
  if (packet.ends_flow) close_flow(packet.flow);
  const GroupTimeMs flow_end_ms = get_flow_end_ms(packet);
  // An epoch's clock starts at the next millisecond, which a node learns only with its next barrier.
  const GroupTimeMs earliest_ms =
      std::max<GroupTimeMs>(log_checker_.get_committed_batch().time.earliest_ms, 1) - 1;
  packets_.push_back({std::move(packet),
                      {scheduler_.get_time_ns(), node, is_stray, is_node_withdrawn},
                      earliest_ms,
                      flow_end_ms});
  return frame;
}

GroupTimeMs PacketChecker::get_flow_end_ms(const Packet& packet) const {
  const auto get_flow = [&](const Flow& key) {
    const auto entry = flows_.find(key);
    return entry == flows_.end() || entry->second.is_closed ? FlowRecord() : entry->second;
  };
  const FlowRecord flow = get_flow(packet.flow);
  if (packet.side == Side::kOutside) {
    const bool passes_filter = packet.spec.source == packet.flow.remote || !filters_ports_;
    return passes_filter && packet.spec.destination == flow.external ? flow.end_ms : 0;
  }
  if (!packet.is_hairpin()) return flow.end_ms;
  const FlowRecord peer_flow = get_flow({packet.flow.protocol, packet.peer_inside, flow.external});
  return peer_flow.external == packet.flow.remote ? std::min(flow.end_ms, peer_flow.end_ms) : 0;
}

std::optional<PacketId> PacketChecker::find_first_fragment(PacketId id) const {
  const auto datagram = datagrams_.find(packets_[id].packet.spec.identification);
  return datagram == datagrams_.end() ? std::nullopt : datagram->second.first_fragment;
}

void PacketChecker::record_egress(PacketId id, Side egress) {
  Packet& packet = packets_[id].packet;
  if (egress != Side::kOutside || packet.flow.remote.address != kAssignedAddress) return;
  if (first_assigned_id_ && id >= *first_assigned_id_)
    throw Violation(fmt::format("P4: packet {} to an address of a confirmed pool leaves on the outside", id));
  const GroupTimeMs now_ms = log_checker_.get_committed_batch().time.latest_ms;
  packet.is_to_retired_address = std::ranges::none_of(flows_, [&](const auto& entry) {
    const FlowRecord& flow = entry.second;
    return flow.external.address == kAssignedAddress && !flow.is_closed && now_ms < flow.end_ms;
  });
}

void PacketChecker::record_refusal(PacketId id, bool is_current, GroupTimeMs primary_ms) {
  const PacketRecord& record = packets_[id];
  if (record.packet.part == DatagramPart::kLaterFragment) return;  // The node may have kept a copy.
  resolve_packet(id);
  const GroupTimeMs end_ms = std::min(record.flow_end_ms, get_flow_end_ms(record.packet));
  if (is_current && std::max(log_checker_.get_committed_batch().time.latest_ms, primary_ms) < end_ms)
    throw Violation(
        fmt::format("P2: packet {} of the live flow from {} is refused", id, to_string(record.packet.flow)));
}

test::PacketSpec PacketChecker::check_frame(PacketId id, Frame frame) {
  const Packet& packet = packets_.at(id).packet;
  const Bytes emitted_bytes(frame.data, frame.length);
  const test::ByteVector bytes = convert_to_aliases(emitted_bytes);
  const std::size_t ip_offset = packet.spec.get_ip_offset();
  const Side egress = packet.is_hairpin() ? Side::kInside : get_opposite(packet.side);

  test::PacketSpec expected = test::read_translation(packet.spec, bytes);
  if (packet.side == Side::kOutside) expected.source = packet.spec.source;
  if (egress == Side::kOutside) expected.destination = packet.spec.destination;
  const bool is_from_host = is_alias(packet.spec.source.address);
  if (is_from_host) expected.identification = test::read_be(bytes, ip_offset + 4, 2);
  if (packet.part != DatagramPart::kWhole) {
    if (packet.side == Side::kInside) expected.identification = test::read_be(bytes, ip_offset + 4, 2);
    const Datagram emitted{{expected.source.address, expected.destination.address, expected.identification}};
    Datagram& datagram = datagrams_.try_emplace(packet.spec.identification, emitted).first->second;
    if (datagram.header != emitted.header)
      throw Violation(fmt::format("P4: fragment {} is translated unlike the rest of its datagram", id));
    if (packet.part == DatagramPart::kFirstFragment) datagram.first_fragment = id;
  }
  test::ByteVector expected_frame = packet.build_frame(expected);
  if (is_from_host || is_alias(expected.destination.address)) {  // NAT64 removes the padding.
    const bool is_ipv6 = is_alias(expected.destination.address);
    expected_frame.resize(ip_offset + (is_ipv6 ? 40 : 0) +
                          test::read_be(expected_frame, ip_offset + (is_ipv6 ? 4 : 2), 2));
  }
  if (frame.side != egress ||
      !std::ranges::equal(emitted_bytes.subspan(ip_offset - 2), Bytes(expected_frame).subspan(ip_offset - 2)))
    throw Violation(fmt::format("P4: packet {} is emitted with more changes than its translation", id));
  return expected;
}

std::vector<ConnectionUse> PacketChecker::record_emission(Frame frame, bool is_current) {
  const PacketId id = read_packet_id({frame.data, frame.length});
  const test::PacketSpec translated = check_frame(id, frame);
  resolve_packet(id);
  ++emitted_count_;
  const PacketRecord& record = packets_[id];
  const Packet& packet = record.packet;
  if (packet.part == DatagramPart::kLaterFragment) return {};

  packet::Packet parsed{};
  test::ByteVector bytes = convert_to_aliases({frame.data, frame.length});
  packet::parse_packet({bytes.data(), 0, static_cast<std::uint16_t>(bytes.size()), frame.side}, parsed);
  const TimeRange time{record.earliest_ms, log_checker_.get_committed_batch().time.latest_ms};
  std::vector<ConnectionUse> uses;
  const auto add_use = [&](Side side, const Flow& flow, Endpoint external) {
    parsed.flow.key.side = side;
    uses.push_back({flow, external, parsed.flow, record.outcome.arrival_ns, record.earliest_ms});
    if (is_current && check_static_mapping(id, flow, external, time)) return;
    if (is_current) check_bindings(flow, external, time);
    if (is_current && side == Side::kInside) check_flow(flow, external, time);
  };
  if (packet.side == Side::kInside) add_use(Side::kInside, packet.flow, translated.source);
  if (frame.side == Side::kInside)
    add_use(Side::kOutside, {translated.protocol, translated.destination, translated.source},
            packet.spec.destination);

  // A reload ends no connection, and one may have been opened after a recovery that lost its rule.
  const std::uint16_t port = packet.flow.remote.port;
  if (is_current && id >= first_denied_id_ && port >= kFirstDeniedPort + lost_reload_count_ &&
      port < kFirstDeniedPort + denied_port_count_)
    throw Violation(fmt::format("P2: packet {} passes a rule that a confirmed reload added", id));
  return uses;
}

bool PacketChecker::check_static_mapping(PacketId id, const Flow& flow, Endpoint external, TimeRange time) {
  const auto entry = expected_mappings_.find(flow.inside.address);
  if (entry == expected_mappings_.end()) return false;
  const nat::StaticMapping mapping = get_optional_mapping(flow.inside.address);
  if (!mapping.contains(Side::kInside, flow.protocol, flow.inside)) return false;
  const bool is_static = mapping.select_port(Side::kInside, flow.inside.port).external == external;
  static_use_count_ += is_static ? 1 : 0;
  if (!is_static && !is_pool_endpoint(flow.protocol, external))
    throw Violation(fmt::format("P3: {} uses the static port {} of another endpoint", to_string(flow.inside),
                                to_string(external)));
  if (const auto [is_in_force, first_id] = entry->second; id >= first_id && is_in_force == !is_static)
    throw Violation(fmt::format("P2: packet {} ignores a confirmed change of a static mapping", id));
  // It gets no binding of its own, since a change of the mapping ends its connections early.
  if (!is_static) check_bindings(flow, external, time);
  return true;
}

void PacketChecker::check_bindings(const Flow& flow, Endpoint external, TimeRange time) {
  // The recovery quarantine counts from the recovered time.
  if (std::exchange(has_clock_regressed_, false)) {
    for (auto& [key, binding] : bindings_)
      binding.end_ms = std::min(binding.end_ms, time.earliest_ms + kFlowTimeoutMs);
  }
  if (!is_pool_endpoint(flow.protocol, external))
    throw Violation(fmt::format("P3: {} is not in the pool", to_string(external)));
  if (const std::uint32_t block = (external.port - kFirstPoolPort) / kAssignedBlockSize;
      external.address == kAssignedAddress && block < kAssignedSubscribers.get_address_count()) {
    ++assigned_use_count_;
    if (flow.inside.address.value != kAssignedSubscribers.address.value + block)
      throw Violation(
          fmt::format("P3: {} is not assigned to {}", to_string(external), to_string(flow.inside)));
  }
  portless_use_count_ += flow.protocol == packet::Protocol::kGre ? 1 : 0;
  for (const auto& [binding, inside] : get_bindings(flow, external)) {
    if (binding->inside != inside && time.latest_ms < binding->end_ms)
      throw Violation(fmt::format("P3: {} or its block is bound to both {} and {}", to_string(external),
                                  to_string(binding->inside), to_string(inside)));
  }
}

std::array<std::pair<PacketChecker::Binding*, Endpoint>, 2> PacketChecker::get_bindings(const Flow& flow,
                                                                                        Endpoint external) {
  const std::uint16_t block = (external.port - kFirstPoolPort) /
                              (external.address == kAssignedAddress ? kAssignedBlockSize : kPortBlockSize);
  return {{{&bindings_[{flow.protocol, external}], flow.inside},
           {&bindings_[{packet::Protocol::kNone, {external.address, block}}],
            {get_subscriber_alias(flow.inside.address)}}}};
}

// Only outbound packets are certain to refresh a flow.
void PacketChecker::check_flow(const Flow& key, Endpoint external, TimeRange time) {
  const auto [entry, is_new] = flows_.try_emplace(key);
  FlowRecord& flow = entry->second;
  const bool is_live = time.latest_ms < flow.end_ms;
  const bool is_tcp = key.protocol == packet::Protocol::kTcp;
  flow.is_closed |= is_tcp && !is_new && !is_live;
  if (flow.is_closed) return;
  if (is_live && flow.external != external) {
    throw Violation(fmt::format("P2: {} was translated to {}, and now to {}", to_string(key.inside),
                                to_string(flow.external), to_string(external)));
  }
  flow.external = external;
  flow.end_ms = std::max(flow.end_ms, time.earliest_ms + kFlowTimeoutMs);
  const GroupTimeMs end_ms = time.earliest_ms + (is_tcp ? kClosedTcpTimeoutMs : kFlowTimeoutMs);
  for (const auto& [binding, inside] : get_bindings(key, external))
    *binding = {inside, std::max(binding->end_ms, end_ms)};
}

bool PacketChecker::confirm_reload(std::uint16_t denied_port_count) {
  if (denied_port_count <= lost_reload_count_) return false;
  if (std::exchange(denied_port_count_, denied_port_count) == 0) first_denied_id_ = get_next_packet_id();
  return true;
}

void PacketChecker::handle_recovery(Loss loss) {
  denied_port_count_ = 0;
  lost_reload_count_ = reload_count_;
  first_current_id_ = get_next_packet_id();
  if (loss == Loss::kUnusedBatches) return;
  for (auto& [key, flow] : flows_) flow.end_ms = 0;
  has_clock_regressed_ = true;
  if (loss == Loss::kEverything) bindings_.clear();
}

void PacketChecker::resolve_packet(PacketId id) {
  if (std::exchange(packets_[id].outcome.end_ns, scheduler_.get_time_ns()) != kNeverNs)
    throw Violation(fmt::format("P4: packet {} is judged twice", id));
}

}  // namespace ftnat::simulation
