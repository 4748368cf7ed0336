#include "attach/segment/segment_prober.h"

#include "base/logging.h"

namespace ftnat::attach {
namespace {

// Every neighbour must handle a broadcast, so broadcasts only let the nodes find each other.
constexpr MonotonicNs kBroadcastIntervalNs = 250 * kMillisecondNs;
// The switch floods frames for an address that it has forgotten, so a silent node soon gets only broadcasts.
constexpr MonotonicNs kPeerLifetimeNs = 4 * kBroadcastIntervalNs;
constexpr MonotonicNs kPortProbeIntervalNs = 5 * kMillisecondNs;  // Of the carrier and the switch filter.
constexpr MonotonicNs kFilterTimeoutNs = 100 * kMillisecondNs;
constexpr MonotonicNs kMinEchoTimeoutNs = 30 * kMillisecondNs;
constexpr MonotonicNs kArpProbeIntervalNs = 250 * kMillisecondNs;
constexpr MonotonicNs kMaxHeartbeatIntervalNs = 5 * kMillisecondNs;
constexpr MonotonicNs kMaxRepetitionIntervalNs = 10 * kMillisecondNs;  // Of an unchanged heartbeat.
constexpr std::size_t kMaxChallengeCount = 4;                          // With each heartbeat.
constexpr MonotonicNs kWarningDelayNs = kSecondNs;
constexpr MonotonicNs kWarningIntervalNs = 30 * kSecondNs;
constexpr std::string_view kSilentGatewayFault = "the gateway of a traffic interface does not answer ARP";

}  // namespace

SegmentProber::SegmentProber(const port::Interface& interface, const port::XdpSettings& settings, Side side,
                             NodeIndex self, std::uint64_t session_id, const peer::KeyRing& key,
                             Segment& segment, const SegmentEnvironment& environment)
    : interface_(interface),
      tags_(settings.vlans.at(0)),
      group_id_(settings.group_id),
      group_addresses_{settings.segments[0].addresses.at(0), settings.segments[1].addresses.at(0)},
      requires_filter_(settings.requires_switch_filter),
      is_filter_optional_(settings.is_switch_filter_optional),
      side_(side),
      self_(self),
      key_(key),
      fence_nonce_(environment.random()),
      segment_(segment),
      clock_(environment.clock),
      socket_(environment.open_link(interface, FrameClass::kProbes)),
      link_prober_(interface, settings, side, self, key, *socket_, environment.random),
      vlan_sender_(interface, VlanProber::find_longest_tags(settings), *socket_),
      vlan_prober_(
          settings, side, self, interface.mac, key, segment.get_gateway_reply_counts(),
          [this](const ControlFrame& frame, bool is_full_size) {
            vlan_sender_.send_frame(frame, is_full_size ? link_prober_.get_mtu() : sizeof(VlanProbe));
          },
          [&segment] { return segment.get_neutral_address(); }),
      replay_filter_(self, session_id),
      fault_(find_fault()) {}

void SegmentProber::receive_frames(const std::function<void(const SegmentHeartbeat&)>& accept_heartbeat,
                                   MonotonicNs now_ns) {
  constexpr int kMaxFrameCount = 2048;  // More than the socket holds.
  for (int index = 0; index < kMaxFrameCount; ++index) {
    const std::optional<port::EthernetFrame> frame = socket_->receive();
    if (!frame) return;
    if (const std::optional<FenceReply> reply = parse_fence_reply(*frame, group_id_, fence_nonce_)) {
      handle_fence_reply(*reply, now_ns);
    } else if (const auto heartbeat = parse_segment_heartbeat(*frame, group_id_, key_);
               heartbeat && heartbeat->header.node != self_ && heartbeat->side == to_index(side_)) {
      if (handle_heartbeat(frame->header.source, *heartbeat, now_ns)) accept_heartbeat(*heartbeat);
    } else {
      segment_.record_probe_source(frame->header.source);
      link_prober_.handle_frame(*frame, now_ns);
      vlan_prober_.handle_frame(*frame);
    }
  }
}

void SegmentProber::handle_fence_reply(const FenceReply& reply, MonotonicNs now_ns) {
  constexpr MonotonicNs kTickNs{1 << kTickShift};
  const MonotonicNs switch_ns = kTickNs * std::int64_t{reply.token};
  suspension_.check_lower_bound(switch_ns, clock_.get_monotonic_ns());  // now_ns may precede the arrival.
  suspension_.add_upper_bound(switch_ns + kTickNs, reply.request_ns);
  if (!suspension_.was_suspended(now_ns)) segment_.get_source_mac().set_token(reply.token);
  segment_.set_virtual_macs_fenced(reply.fences_virtual_macs);
  filter_epoch_ = std::max(filter_epoch_.value_or(Epoch{0}), reply.epoch);
  filter_silence_.restart(now_ns);
}

bool SegmentProber::handle_heartbeat(const port::MacAddress& source, const SegmentHeartbeat& heartbeat,
                                     MonotonicNs now_ns) {
  const NodeIndex node = heartbeat.header.node;
  const ReplayFilter::Verdict verdict = replay_filter_.check_heartbeat(heartbeat, now_ns);
  if (verdict == ReplayFilter::Verdict::kUnverified && pending_challenges_.size() < kMaxChallengeCount)
    pending_challenges_.push_back({source, node, heartbeat.sequences[node]});
  if (verdict != ReplayFilter::Verdict::kAccepted) return false;
  Peer& peer = peers_[node];
  if (heartbeat.sequences[self_] != peer.heartbeat.sequences[self_]) {
    echo_silence_.restart(now_ns);
    port_silence_.restart(now_ns);
    arp_reply_expiry_ns_ = next_arp_probe_ns_ = 0;
    is_port_silent_ = false;
  }
  // The other node's ARP packet may have followed this node's last announcement.
  for (std::size_t index = 0; index < kGroupSize; ++index) {
    if (heartbeat.steering_packet_counts[index] != peer.heartbeat.steering_packet_counts[index])
      segment_.repeat_announcements(1U << index);
  }
  if (heartbeat.claim_mask != 0) segment_.get_recent_neighbours().add_peer_entry(heartbeat.neighbour);
  segment_.record_peer_state(heartbeat.health, heartbeat.claim_mask);
  link_prober_.set_peer_mac(heartbeat, source);
  segment_.get_neighbour_sharer().set_peer(
      node, source, now_ns + kPeerLifetimeNs,
      now_ns >= peer.expiry_ns || heartbeat.session_id != peer.heartbeat.session_id);
  peer = {heartbeat, source, now_ns + kPeerLifetimeNs};
  return true;
}

void SegmentProber::send_frames(SegmentHeartbeat heartbeat, Epoch durable_epoch, MonotonicNs now_ns) {
  heartbeat.header = {kProbeVersion, kSegmentHeartbeat, group_id_, self_};
  for (std::size_t index = 0; index < kGroupSize; ++index)
    heartbeat.steering_packet_counts[index] = segment_.get_steering_packet_count(index);
  heartbeat.neighbour = segment_.get_recent_neighbours().get_next_entry();
  heartbeat.router_verdict = link_prober_.get_router_verdict();
  heartbeat.has_undecided_loss = link_prober_.has_undecided_loss();
  heartbeat.uses_ip_probes = link_prober_.uses_ip_probes();
  heartbeat.peer_paths = link_prober_.get_peer_paths();
  heartbeat.side = to_index(side_);
  replay_filter_.stamp_heartbeat(heartbeat, now_ns);
  const auto send_heartbeat = [&](const port::MacAddress& destination) {
    const ControlFrame frame = build_segment_heartbeat({destination, interface_.mac, tags_}, heartbeat, key_);
    socket_->send(Bytes(frame).first(count_frame_bytes(tags_, sizeof heartbeat)));
  };
  if (now_ns >= next_broadcast_ns_) {
    next_broadcast_ns_ = now_ns + kBroadcastIntervalNs;
    send_heartbeat(kBroadcastMac);
  }
  const bool is_due = schedule_heartbeat(heartbeat, now_ns);
  for (const Peer& peer : peers_) {
    if (is_due && now_ns < peer.expiry_ns) send_heartbeat(peer.mac);
  }
  for (const Challenge& challenge : std::exchange(pending_challenges_, {})) {
    heartbeat.sequences[challenge.node] = challenge.sequence;
    send_heartbeat(challenge.destination);
  }
  link_prober_.send_due_probes(segment_.get_gateway(), (heartbeat.claim_mask & 1) != 0, now_ns);
  vlan_prober_.send_due_probes(now_ns);
  if (std::exchange(probed_epoch_, durable_epoch) == durable_epoch && now_ns < next_port_probe_ns_) return;
  next_port_probe_ns_ = now_ns + kPortProbeIntervalNs;
  has_carrier_ = socket_->has_carrier();
  if (!requires_filter_ && !is_filter_optional_) return;
  const ControlFrame request =
      build_fence_request(interface_.mac, group_id_, group_addresses_, probed_epoch_, fence_nonce_, now_ns);
  socket_->send(Bytes(request).first(count_frame_bytes({}, 0)));
}

// The heartbeats share a link with the traffic, so an unchanged state is repeated only 10 times in its
// timeout.
bool SegmentProber::schedule_heartbeat(const SegmentHeartbeat& heartbeat, MonotonicNs now_ns) {
  const auto get_state = [](const SegmentHeartbeat& value) {
    return std::tie(value.health, value.claim_mask, value.steering_packet_counts, value.primary_epoch,
                    value.timeout_ns);
  };
  if (now_ns < next_heartbeat_ns_ && get_state(heartbeat) == get_state(sent_heartbeat_)) return false;
  next_heartbeat_ns_ = now_ns + std::min(heartbeat.timeout_ns / 10, kMaxRepetitionIntervalNs);
  sent_heartbeat_ = heartbeat;
  return true;
}

void SegmentProber::update_fault(bool is_echo_expected, MonotonicNs suspicion_timeout_ns,
                                 MonotonicNs now_ns) {
  for (const Peer& peer : peers_) {
    if (now_ns < peer.expiry_ns)
      suspicion_timeout_ns = std::max(suspicion_timeout_ns, peer.heartbeat.timeout_ns);
  }
  update_echo_timer(is_echo_expected, std::max(kMinEchoTimeoutNs, 2 * suspicion_timeout_ns), now_ns);
  segment_.set_port_silent(is_port_silent_ || is_isolated_);
  filter_silence_.advance_to(now_ns, kMaxHeartbeatIntervalNs);
  if (is_filter_optional_ && filter_silence_.get_silence_ns() > kFilterTimeoutNs)
    segment_.get_source_mac().clear_token();
  was_suspended_ = suspension_.was_suspended(now_ns);
  segment_stall_.record_progress(segment_.get_progress_count(), now_ns);
  fault_ = find_fault();
  if (fault_.empty() || next_warning_ns_ == 0) next_warning_ns_ = now_ns + kWarningDelayNs;
  if (now_ns < next_warning_ns_) return;
  next_warning_ns_ = now_ns + kWarningIntervalNs;
  log_warning("interface {} of group_id {}: {}", interface_.name, group_id_, fault_);
}

void SegmentProber::update_echo_timer(bool is_echo_expected, MonotonicNs timeout_ns, MonotonicNs now_ns) {
  if (!is_echo_expected) echo_silence_.restart(now_ns);
  const bool is_echo_late = echo_silence_.advance_to(now_ns, kMaxHeartbeatIntervalNs) > timeout_ns / 2;
  if (const std::uint64_t count = segment_.get_arp_reply_count();
      std::exchange(arp_reply_count_, count) != count) {
    // A reply from before the echoes stopped says nothing about the port afterwards.
    if (is_echo_late) arp_reply_expiry_ns_ = now_ns + kArpProbeIntervalNs;
    next_arp_probe_ns_ = 0;
    port_silence_.restart(now_ns);
    is_port_silent_ = false;
  }
  if (!is_echo_expected || now_ns < arp_reply_expiry_ns_) port_silence_.restart(now_ns);
  const MonotonicNs silence_ns = port_silence_.advance_to(now_ns, kMaxHeartbeatIntervalNs);
  if (silence_ns > timeout_ns) is_port_silent_ = true;
  if ((is_port_silent_ || silence_ns > timeout_ns / 2) && now_ns >= next_arp_probe_ns_) {
    next_arp_probe_ns_ = now_ns + kArpProbeIntervalNs;
    segment_.probe_neighbour();
  }
}

std::string_view SegmentProber::find_fault() const {
  if (!has_carrier_) return "a traffic interface has no carrier";
  if (was_suspended_) return port::kSuspensionFault;
  if (segment_stall_.is_stalled()) return "the ARP thread is stalled";
  if (is_port_silent_) return "a traffic interface has carrier, but exchanges no frame with the other nodes";
  if (requires_filter_ && (!filter_epoch_ || filter_silence_.get_silence_ns() > kFilterTimeoutNs)) {
    return "no switch filter answers; run `ftnat switch-filter attach` on the switch, or set "
           "datapath.xdp.switch_filter = false";
  }
  return segment_.is_gateway_silent() ? kSilentGatewayFault : std::string_view();
}

bool SegmentProber::has_own_fault() const { return !fault_.empty() && fault_ != kSilentGatewayFault; }

}  // namespace ftnat::attach
