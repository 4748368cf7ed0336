#include "tests/paths/simulated_segment.h"

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kSimulationStepNs = 500 * kMicrosecondNs;
constexpr MonotonicNs kMemberTimeoutNs = 15 * kMillisecondNs;
constexpr MonotonicNs kMemberJoinNs = 50 * kMillisecondNs;
constexpr MonotonicNs kMaxPacketDelayNs = 250 * kMillisecondNs;
constexpr std::array<std::uint32_t, 2> kSubnets = {0x64400000, 0xC6336000};  // 100.64.0.0 and 198.51.96.0.
constexpr std::uint32_t kOnLinkPool = kSubnets[1] + 0x400;
constexpr std::array kSides = {Side::kInside, Side::kOutside};

}  // namespace

SimulatedSegment::SimulatedSegment(const SegmentOptions& options)
    : options_(options),
      random_(options.seed),
      switches_{SimulatedSwitch(clock_, random_()), SimulatedSwitch(clock_, random_())},
      routers_{SimulatedRouter(switches_[0], clock_, {kSubnets[0] + 9}, {2, 9, 0, 0, 0, 0}),
               SimulatedRouter(switches_[1], clock_, {kSubnets[1] + 9}, {2, 9, 0, 0, 0, 1})} {
  settings_.requires_switch_filter = false;
  settings_.has_other_gateways = options.are_gateways && options.member_count > 1;
  settings_.is_single_gateway = options.are_gateways && options.member_count == 1;
  for (std::size_t side = 0; side < kSubnets.size(); ++side) {
    port::SegmentSettings& segment = settings_.segments[side];
    segment.subnet = {{kSubnets[side]}, 21};
    if (side == 1 || options.has_inside_gateway) segment.gateway = Ipv4Address{kSubnets[side] + 9};
    for (std::uint32_t index = 0; index < kGroupSize; ++index) {
      if (index == 0 || options.is_spread) segment.addresses.push_back({kSubnets[side] + 1 + index});
      if (options.has_probe_addresses) segment.probe_addresses.push_back({kSubnets[side] + 21 + index});
    }
  }
  for (NodeIndex member = 0; member < options.member_count; ++member)
    ports_.push_back({&switches_[0].add_port(), &switches_[1].add_port()});
  for (SimulatedRouter& router : routers_) {
    router.handle_traffic = [this](std::uint32_t packet_index) {
      const auto packet = undelivered_.find(packet_index);
      if (packet != undelivered_.end() && clock_.now_ns - packet->second < kMaxPacketDelayNs)
        undelivered_.erase(packet);
    };
  }
}

port::Interface SimulatedSegment::create_interface(NodeIndex member, Side side) {
  return {.name = "simulated",
          .index = static_cast<int>(to_index(side)),
          .mac = {2, 0, 7, 7, static_cast<std::uint8_t>(member), static_cast<std::uint8_t>(side)},
          .mtu = 1500};
}

bool SimulatedSegment::start_group() {
  for (NodeIndex member = 0; member < options_.member_count; ++member) start_member(member);
  run_for(kSecondNs);
  next_packet_ns_ = clock_.now_ns;
  run_for(kSecondNs);
  move_count_ = handover_count_ = 0;
  return is_protected();
}

void SimulatedSegment::start_member(NodeIndex member) {
  crash_member(member);
  members_.at(member) = std::make_unique<Member>();
  Member& state = *members_[member];
  state.start_ns = state.heartbeat_ns = clock_.now_ns;
  for (const Side side : kSides) {
    auto& interface = state.interfaces[to_index(side)].emplace(
        get_switch(side), get_port(member, side), create_interface(member, side),
        side == Side::kOutside ? settings_.group_id : 0);
    interface.handle_nat_frame = [this, &state, member, exit_side = get_opposite(side)](FrameBytes frame) {
      if (get_state(member).health == Health::kWithdrawn || clock_.now_ns < state.resume_ns) return;
      const port::SourceMac& source = state.attachment->get_resolvers()[1]->get_source_mac();
      if (source.is_for_other_node(frame.data(), source.get_virtual_mac_mask())) return;
      ++forwarded_count_;
      std::ranges::copy(create_interface(member, exit_side).mac,
                        std::ranges::copy(get_router(exit_side).get_mac(), frame.begin()).out);
      state.interfaces[to_index(exit_side)]->send_frame(frame);
    };
  }
  const auto open_link = [&state](const port::Interface& interface, FrameClass frame_class) {
    return state.interfaces.at(interface.index)->open_link(frame_class);
  };
  state.attachment.emplace(
      std::array{create_interface(member, Side::kInside), create_interface(member, Side::kOutside)},
      settings_, options_.is_spread ? SteeringMode::kSpread : SteeringMode::kPrimary, member,
      peer::SharedKey{}, SegmentEnvironment{clock_, open_link, [this] { return random_(); }});
  state.attachment->set_mtus({1500, 1500});
  if (options_.pool_prefix_length != 0)
    state.attachment->set_pool(AddressSet({Ipv4Prefix{{kOnLinkPool}, options_.pool_prefix_length}}));
}

void SimulatedSegment::pause_member(NodeIndex member, MonotonicNs duration_ns) {
  members_.at(member)->resume_ns = clock_.now_ns + duration_ns;
}

void SimulatedSegment::raise_epoch(NodeIndex first_member) {
  ++epoch_;
  epoch_start_times_ns_.fill(clock_.now_ns + 5 * kMillisecondNs);
  epoch_start_times_ns_.at(first_member) = clock_.now_ns;
}

void SimulatedSegment::run_for(MonotonicNs duration_ns) {
  for (const MonotonicNs end_ns = clock_.now_ns + duration_ns; clock_.now_ns < end_ns;) {
    clock_.now_ns += kSimulationStepNs;
    for (SimulatedSwitch& ethernet : switches_) ethernet.deliver_due_frames();
    if (!options_.are_gateways) update_primary();
    // A full queue drops the frames of whoever is last.
    const std::uint64_t first_turn = random_();
    for (NodeIndex offset = 0; offset <= kGroupSize; ++offset) {
      const NodeIndex turn = (first_turn + offset) % (kGroupSize + 1);
      if (turn == kGroupSize) {
        send_traffic();
      } else {
        step_member(turn);
      }
    }
    count_moves();
  }
}

std::int64_t SimulatedSegment::measure_disruption_ms(std::int64_t duration_ms) {
  const MonotonicNs start_ns = clock_.now_ns;
  undelivered_.clear();
  run_for(convert_ms_to_ns(duration_ms));
  const std::uint32_t end_index = packet_count_;
  run_for(kMaxPacketDelayNs);
  const auto end = undelivered_.lower_bound(end_index);
  return end == undelivered_.begin() ? 0 : convert_to_whole_ms(std::prev(end)->second - start_ns) + 1;
}

NodeIndex SimulatedSegment::get_owner() const {
  return routers_[0].neighbours.at(settings_.segments[0].addresses[0])[4];
}

std::string SimulatedSegment::get_reason(NodeIndex member) const {
  SegmentAttachment& attachment = members_.at(member)->attachment.value();
  const std::string_view fault = attachment.get_path_fault(clock_.now_ns);
  return std::string(fault.empty() ? attachment.get_path_quality().impairment : fault);
}

bool SimulatedSegment::is_protected() const {
  for (NodeIndex member = 0; member < options_.member_count; ++member) {
    if (!members_[member] || !get_reason(member).empty()) return false;
  }
  return true;
}

bool SimulatedSegment::is_running(NodeIndex member, MonotonicNs timeout_ns) const {
  return members_[member] && clock_.now_ns - members_[member]->heartbeat_ns <= timeout_ns;
}

ForwarderState SimulatedSegment::get_state(NodeIndex member) const {
  if (!is_running(member, ForwardingLimits().read_lease_ns)) return port::kAbsentForwarder;
  SegmentAttachment& attachment = members_[member]->attachment.value();
  ForwarderState state{.is_suspected = !is_running(member, kMemberTimeoutNs)};
  if (options_.are_gateways || member == primary_)
    state.primary_epoch = clock_.now_ns < epoch_start_times_ns_[member] ? epoch_ - 1 : epoch_;
  const bool can_forward = attachment.get_path_fault(clock_.now_ns).empty() && !is_tunnel_cut_[member] &&
                           clock_.now_ns >= members_[member]->start_ns + kMemberJoinNs &&
                           (!options_.has_cold_standbys || member == primary_);
  if (can_forward)
    state.health = attachment.get_path_quality().is_degraded() ? Health::kDegraded : Health::kHealthy;
  return state;
}

SteeringHeartbeat SimulatedSegment::create_heartbeat(NodeIndex self) const {
  SteeringHeartbeat heartbeat{.adopted_epoch = options_.are_gateways ? 0 : epoch_,
                              .timeout_ns = kMemberTimeoutNs,
                              .is_only_gateway = options_.are_gateways && !is_tunnel_cut_[self]};
  for (NodeIndex member = 0; member < kGroupSize; ++member) {
    heartbeat.nodes[member] =
        options_.are_gateways && member != self ? port::kAbsentForwarder : get_state(member);
    if (member == self) continue;
    if (is_running(member, ForwardingLimits().read_lease_ns) && !is_tunnel_cut_[member])
      heartbeat.is_only_gateway = false;
    heartbeat.can_peer_forward |= !options_.are_gateways && is_running(member, kMemberTimeoutNs) &&
                                  members_[member]->attachment->get_path_fault(clock_.now_ns).empty();
  }
  heartbeat.nodes[self].is_suspected = false;
  return heartbeat;
}

// As group::Primary::should_hand_over(), and an election.
void SimulatedSegment::update_primary() {
  const auto can_forward = [this](NodeIndex member) {
    return is_running(member, kMemberTimeoutNs) &&
           members_[member]->attachment->get_path_fault(clock_.now_ns).empty();
  };
  for (NodeIndex member = 0; member < options_.member_count; ++member) {
    if (member == primary_ || !can_forward(member)) continue;
    if (can_forward(primary_)) {
      const PathQuality quality = members_[primary_]->attachment->get_path_quality();
      const bool yields_to_intact_node =
          !quality.impairment.empty() && !quality.should_keep_role && get_reason(member).empty();
      if (!yields_to_intact_node && !quality.is_peer_better[member]) continue;
    }
    primary_ = member;
    ++epoch_;
    ++handover_count_;
    return;
  }
}

void SimulatedSegment::step_member(NodeIndex index) {
  Member* member = members_[index].get();
  if (member == nullptr || clock_.now_ns < member->resume_ns) return;
  if (clock_.now_ns >= member->next_heartbeat_ns) {
    member->attachment->send_heartbeat(create_heartbeat(index), clock_.now_ns);
    member->heartbeat_ns = clock_.now_ns;
    member->next_heartbeat_ns =
        clock_.now_ns + kSimulationStepNs * static_cast<std::int64_t>(3 + random_() % 3);
  }
  for (Task* task : member->attachment->get_tasks()) {
    while (task->step(clock_.now_ns) <= clock_.now_ns) continue;
  }
}

void SimulatedSegment::send_traffic() {
  for (; next_packet_ns_ && *next_packet_ns_ <= clock_.now_ns;
       *next_packet_ns_ += kSecondNs / options_.packets_per_second) {
    const std::uint32_t flow = random_();
    for (const Side side : kSides) {
      const std::vector<Ipv4Address>& addresses = settings_.segments[to_index(side)].addresses;
      Ipv4Address next_hop = addresses[flow % addresses.size()];
      if (side == Side::kOutside && options_.pool_prefix_length != 0)
        next_hop = {kOnLinkPool + flow % (1U << (32 - options_.pool_prefix_length))};
      undelivered_[packet_count_] = clock_.now_ns;
      get_router(side).send_traffic(next_hop, packet_count_++);
    }
  }
}

void SimulatedSegment::count_moves() {
  for (const Ipv4Address address : settings_.segments[0].addresses) {
    const auto entry = routers_[0].neighbours.find(address);
    if (entry != routers_[0].neighbours.end())
      move_count_ += std::exchange(owner_macs_[address], entry->second) != entry->second;
  }
}

}  // namespace ftnat::attach
