#include "attach/segment/segment_attachment.h"

#include <algorithm>

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kFirstReplyTimeoutNs = 300 * kMillisecondNs;
// A node whose link thread has stalled stops answering ARP after this, while its successor still repeats its
// announcements.
constexpr MonotonicNs kClaimLifetimeNs = 100 * kMillisecondNs;
constexpr MonotonicNs kProbeAddressLifetimeNs = ForwardingLimits().read_lease_ns;
constexpr MonotonicNs kSelfTestDurationNs = 2 * kSecondNs;
// By address. The first forwarder claims it, so a node's loss moves only its own addresses, and with two
// addresses to the idle node.
constexpr NodeIndex kClaimantOrders[kGroupSize][kGroupSize] = {{0, 2, 1}, {1, 2, 0}, {2, 0, 1}};

// See SegmentHeartbeat::spread_hash. With one address on each side there is nothing to spread.
std::uint32_t compute_spread_hash(const port::XdpSettings& settings, SteeringMode mode) {
  constexpr std::uint32_t kMultiplier = 16'777'619;  // The prime of FNV.
  if (mode != SteeringMode::kSpread ||
      settings.segments[0].addresses.size() + settings.segments[1].addresses.size() <= 2)
    return 0;
  std::uint32_t hash = 0;
  for (const port::SegmentSettings& segment : settings.segments) {
    for (const Ipv4Address address : segment.addresses) hash = (hash + address.value) * kMultiplier;
  }
  return std::max(hash, 1U);
}

}  // namespace

SegmentAttachment::SegmentAttachment(const std::array<port::Interface, 2>& interfaces,
                                     const port::XdpSettings& settings, SteeringMode mode, NodeIndex self,
                                     const peer::KeyRing& key, const SegmentEnvironment& environment)
    : clock_(environment.clock),
      self_(self),
      spread_hash_(compute_spread_hash(settings, mode)),
      has_other_gateways_(settings.has_other_gateways),
      can_detect_isolation_(settings.has_other_gateways &&
                            (settings.segments[0].gateway || settings.segments[1].gateway)),
      session_id_(ReplayFilter::generate_session_id(environment.random)),
      segments_{Segment(interfaces[0], settings, Side::kInside, self, key, environment),
                Segment(interfaces[1], settings, Side::kOutside, self, key, environment)},
      probers_{SegmentProber(interfaces[0], settings, Side::kInside, self, session_id_, key, segments_[0],
                             environment),
               SegmentProber(interfaces[1], settings, Side::kOutside, self, session_id_, key, segments_[1],
                             environment)} {
  MonotonicNs now_ns = clock_.get_monotonic_ns();
  for (const MonotonicNs deadline_ns = now_ns + kFirstReplyTimeoutNs;
       now_ns < deadline_ns && !get_path_fault(now_ns).empty(); now_ns = clock_.get_monotonic_ns()) {
    send_heartbeat({}, now_ns);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

void SegmentAttachment::set_mtus(port::SideMtus mtus) {
  for (std::size_t side = 0; side < mtus.size(); ++side) probers_[side].get_link_prober().set_mtu(mtus[side]);
}

void SegmentAttachment::send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) {
  receive_heartbeats(now_ns);
  segment_router_.update_forwarders(now_ns);
  port::ForwarderStates states = segment_router_.get_states();
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    ForwarderState& state = states[node];
    if (state.is_suspected && !heartbeat.nodes[node].is_suspected) state = heartbeat.nodes[node];
  }
  // A cold replica is withdrawn, but echoes.
  const bool is_echo_expected = heartbeat.can_peer_forward || should_expect_echo(states, now_ns);
  const bool was_isolated = is_isolated();
  is_only_gateway_ = heartbeat.is_only_gateway;
  for (SegmentProber& prober : probers_) {
    prober.set_isolated(is_isolated());
    prober.update_fault(is_echo_expected, heartbeat.timeout_ns, now_ns);
  }
  update_quality(now_ns);
  if (!get_path_fault(now_ns).empty()) states[self_].health = Health::kWithdrawn;
  const bool is_stale = may_be_replaced(heartbeat, now_ns);
  last_heartbeat_ns_ = now_ns;
  if (is_stale) claim_mask_ = 0;
  if (heartbeat.adopted_epoch == 0) {  // A gateway.
    const bool has_faulty_link =
        std::ranges::any_of(quality_.report, port::is_faulty) || !vlan_hold_down_.get_impairment().empty();
    for (ForwarderState& state : states) {
      // Its own link may have lost the late heartbeats, and no peer network says so. So it begins no claim
      // until the other gateway is absent. It keeps one until it hears that gateway, which may be dead.
      if (has_faulty_link && claim_mask_ == 0) state.is_suspected = state == port::kAbsentForwarder;
      // The epoch that a gateway has seen does not rank it.
      if (has_other_gateways_ && state != port::kAbsentForwarder)
        state.primary_epoch = heartbeat.nodes[self_].primary_epoch;
    }
  }
  std::uint8_t claim_mask = 0;
  for (std::size_t index = 0; index < kGroupSize; ++index) claim_mask |= should_claim(index, states) << index;
  claim_mask_ = claim_mask;
  const bool was_withdrawn = std::exchange(is_withdrawn_, states[self_].health == Health::kWithdrawn);
  for (Segment& segment : segments_) {
    segment.set_claims(claim_mask, now_ns + kClaimLifetimeNs, now_ns);
    if (!is_stale) segment.renew_probe_address(now_ns + kProbeAddressLifetimeNs, now_ns);
    if (was_isolated && is_only_gateway_) segment.probe_neighbour();  // Now from the group's address.
    // Meanwhile the nodes may have let a gateway that receives nothing announce the addresses.
    if (can_detect_isolation_ && was_withdrawn && !is_withdrawn_) segment.repeat_announcements(claim_mask);
  }
  for (SegmentProber& prober : probers_) {
    prober.send_frames({.health = states[self_].health,
                        .claim_mask = claim_mask,
                        .spread_hash = spread_hash_,
                        .primary_epoch = states[self_].primary_epoch,
                        .timeout_ns = heartbeat.timeout_ns,
                        .report = quality_.report},
                       heartbeat.durable_epoch, now_ns);
  }
}

void SegmentAttachment::update_quality(MonotonicNs now_ns) {
  PeerReports reports;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (segment_router_.get_states()[node] != port::kAbsentForwarder)
      reports[node] = newest_heartbeats_[node].report;
  }
  quality_ = judge_.judge_paths(
      {probers_[0].get_link_prober().get_measurement(), probers_[1].get_link_prober().get_measurement()},
      reports, now_ns);
  // Another node's port passes that VLAN.
  vlan_hold_down_.update_impairment(
      probers_[0].has_missing_vlan()   ? "the inside link does not pass every VLAN of datapath.xdp.vlans"
      : probers_[1].has_missing_vlan() ? "the outside link does not pass every VLAN of datapath.xdp.vlans"
                                       : "",
      now_ns);
  if (!quality_.is_degraded() && !vlan_hold_down_.get_impairment().empty())
    quality_.override_impairment(vlan_hold_down_.get_impairment());
  // All nodes share this, so it moves no traffic, and the report still shows their other faults.
  const auto lacks_ip_probes = [](SegmentProber& prober) {
    return prober.get_link_prober().lacks_ip_probes();
  };
  if (quality_.impairment.empty() && std::ranges::any_of(probers_, lacks_ip_probes)) {
    quality_.impairment =
        "a link is not measured with IPv4; let the switch pass protocol 253 between the nodes, or set "
        "probe_addresses";
  }
}

// A heartbeat that one segment has delayed must not undo a later one from the other segment.
void SegmentAttachment::receive_heartbeats(MonotonicNs now_ns) {
  for (SegmentProber& prober : probers_) {
    prober.receive_frames(
        [&](const SegmentHeartbeat& heartbeat) {
          const NodeIndex node = heartbeat.header.node;
          SegmentHeartbeat& newest = newest_heartbeats_[node];
          if (heartbeat.session_id == newest.session_id && heartbeat.sequences[node] < newest.sequences[node])
            return;
          newest = heartbeat;
          for (SegmentProber& side : probers_) side.get_link_prober().refresh_peer(heartbeat, now_ns);
          segment_router_.handle_heartbeat(
              node, {.health = heartbeat.health, .primary_epoch = heartbeat.primary_epoch},
              heartbeat.timeout_ns, now_ns);
        },
        now_ns);
  }
}

// If every other node falls silent at once, this one may have stopped receiving on both sides. For a while it
// then needs an ARP reply on one of them.
bool SegmentAttachment::should_expect_echo(const port::ForwarderStates& states, MonotonicNs now_ns) {
  // The others do not echo even where this node's port works, so their silence on the other side proves
  // nothing.
  if (probers_[0].has_recent_arp_reply(now_ns) || probers_[1].has_recent_arp_reply(now_ns)) return false;
  bool is_receiving = false;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (node == self_ || states[node].is_suspected) continue;
    is_receiving = true;
    if (states[node].health == Health::kWithdrawn) continue;
    self_test_end_ns_ = now_ns + kSelfTestDurationNs;
    return true;
  }
  return !is_receiving && now_ns < self_test_end_ns_;
}

// A gateway has no peer network. So one that hears neither another nor a router may be receiving nothing,
// while another serves. If the nodes say that none does, its announcements take no traffic from one.
bool SegmentAttachment::is_isolated() const {
  return can_detect_isolation_ && !is_only_gateway_ &&
         std::ranges::none_of(segments_, &Segment::has_answering_gateway) &&
         std::ranges::all_of(segment_router_.get_states(), &ForwarderState::is_suspected);
}

// A member that was cut from both peers, or paused, for a read lease may have been replaced. It ignores the
// heartbeats of its replacement, which has the same index, so it would not yield the group's addresses or its
// probe address to that one.
bool SegmentAttachment::may_be_replaced(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) const {
  const bool was_paused = now_ns - last_heartbeat_ns_ > ForwardingLimits().read_lease_ns;
  const bool is_cut_off =
      std::ranges::count(heartbeat.nodes, true, &ForwarderState::is_suspected) == kGroupSize - 1;
  const ForwarderState& state = heartbeat.nodes[self_];
  const bool is_member = heartbeat.adopted_epoch != 0;  // A gateway has no peer network.
  return is_member && state.health == Health::kWithdrawn &&
         (was_paused || (is_cut_off && state.primary_epoch == 0));
}

// A gateway that is dead withdraws every node, but on-link hosts still need an owner for the addresses. That
// fault takes seconds, in which this node has heard the others.
bool SegmentAttachment::may_claim_while_withdrawn(const ForwarderState& own_state) const {
  const auto has_fault = [](const SegmentProber& prober) { return !prober.get_fault().empty(); };
  return own_state.primary_epoch != 0 && std::ranges::any_of(probers_, has_fault) &&
         std::ranges::none_of(probers_, &SegmentProber::has_own_fault);
}

// During a rolling restart the nodes' settings may differ. Each would then leave addresses to another that
// does not claim them, so one node takes all.
SteeringMode SegmentAttachment::choose_mode() const {
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (segment_router_.get_states()[node] != port::kAbsentForwarder &&
        newest_heartbeats_[node].spread_hash != spread_hash_)
      return SteeringMode::kPrimary;
  }
  return spread_hash_ != 0 ? SteeringMode::kSpread : SteeringMode::kPrimary;
}

bool SegmentAttachment::should_claim(std::size_t address_index, port::ForwarderStates states) const {
  port::ForwarderSet claimants;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const int mask =
        node == self_ ? claim_mask_ : probers_[0].get_claim_mask(node) & probers_[1].get_claim_mask(node);
    if ((mask >> address_index & 1) != 0) {
      claimants.insert(node);
    } else if (states[node].health == Health::kWithdrawn &&
               (node != self_ || !may_claim_while_withdrawn(states[node]))) {
      // It begins no claim: it may have just started, and not have heard the others yet.
      states[node] = port::kAbsentForwarder;
    }
  }
  const port::ForwarderSet forwarders = port::choose_forwarders(states, choose_mode(), claimants);
  for (const NodeIndex node : kClaimantOrders[address_index]) {
    if (forwarders.contains(node)) return node == self_;
  }
  return false;
}

std::string_view SegmentAttachment::get_path_fault(MonotonicNs /*now_ns*/) {
  return probers_[0].get_fault().empty() ? probers_[1].get_fault() : probers_[0].get_fault();
}

Epoch SegmentAttachment::get_fence_epoch() {
  return std::max(segment_router_.get_highest_epoch(), get_durable_fence_epoch());
}

Epoch SegmentAttachment::get_durable_fence_epoch() {
  Epoch epoch = 0;
  for (const SegmentProber& prober : probers_)
    epoch = std::max(epoch, prober.get_filter_epoch().value_or(Epoch{0}));
  return epoch;
}

}  // namespace ftnat::attach
