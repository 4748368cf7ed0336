#include "attach/segment/peer_path_prober.h"

#include "attach/segment/ip_probe_frame.h"
#include "base/clock.h"

namespace ftnat::attach {
namespace {

// ARP does not show every impairment. So a working gateway path only delays the verdict, until the other
// nodes have tested theirs.
constexpr MonotonicNs kConfirmationTimeoutNs = 300 * kMillisecondNs;
constexpr std::uint64_t kIpTrialInterval = 10;  // In probes.
constexpr MonotonicNs kIpAnswerLifetimeNs = kSecondNs;

bool is_lossless(GatewayPath path) {
  return path == GatewayPath::kLossless || path == GatewayPath::kIpLossless;
}

}  // namespace

PeerPathProber::PeerPathProber(const port::Interface& interface, const port::XdpSettings& settings, Side side,
                               NodeIndex self, const peer::SharedKey& key, const ControlSocket& socket)
    : group_id_(settings.group_id),
      self_(self),
      has_other_gateways_(settings.has_other_gateways),
      group_address_(settings.segments[to_index(side)].addresses.at(0)),
      key_(key),
      socket_(socket),
      sender_(interface, settings.vlans.at(0), socket) {
  for (Peer& peer : peers_) peer.monitor.share_link(2 * (kGroupSize - 1));  // Each path has one at each end.
}

void PeerPathProber::refresh_peer(const SegmentHeartbeat& heartbeat, const port::MacAddress& mac,
                                  MonotonicNs expiry_ns) {
  Peer& peer = peers_[heartbeat.header.node];
  peer.gateway_path = heartbeat.gateway_path;
  // The copies of its probes may pause meanwhile, which is no loss.
  if (has_single_peer_ && !is_lossless(peer.gateway_path)) peer.inbound_monitor = {};
  peer.monitor.record_heartbeat();
  peer.mac = mac;
  peer.expiry_ns = expiry_ns;
  if (std::exchange(peer.session_id, heartbeat.session_id) != heartbeat.session_id)
    peer.monitor.discard_pending_probes();
}

void PeerPathProber::handle_frame(const port::EthernetFrame& frame) {
  const std::optional<PathProbe> probe = parse_path_probe(decapsulate_probe(frame), group_id_, key_);
  if (!probe) return handle_reflected_probe(frame);
  if (probe->header.node == self_) return;
  Peer& peer = peers_[probe->header.node];
  peer.are_all_paths_failing = probe->are_all_paths_failing != 0;
  peer.gets_ip_answers = probe->gets_ip_answers != 0;
  peer.had_reflection = probe->had_reflection != 0;
  if (probe->loss_test_count > std::exchange(peer.loss_test_count, probe->loss_test_count))
    start_loss_tests();
  const std::uint32_t host_fault_count = probe->host_fault_count + socket_.count_drops();
  const bool is_ip = frame.header.ether_type == ETHERTYPE_IP;
  if (probe->header.operation != kPathAnswer) {
    if (!is_ip || !has_single_peer_)
      peer.inbound_monitor.handle_probe(probe->sequence, host_fault_count, is_lossless(peer.gateway_path));
    if (probe->header.operation == kPathProbe)
      send_probe(peer, frame.header.source, kPathAnswer, probe->sequence, frame.payload.size(), is_ip);
  } else {
    if (is_ip) ip_answer_expiry_ns_ = get_monotonic_ns() + kIpAnswerLifetimeNs;
    if (is_ip) had_reflection_ = false;
    peer.monitor.handle_answer(probe->sequence, host_fault_count);
  }
}

void PeerPathProber::handle_reflected_probe(port::EthernetFrame frame) {
  if ((!reflection_ && !single_gateway_monitor_) || frame.header.ether_type != ETHERTYPE_IP) return;
  frame.header.source = sender_.create_header({}).source;  // The router has replaced it.
  const std::optional<PathProbe> probe = parse_path_probe(decapsulate_probe(frame), group_id_, key_);
  if (!probe) return;
  if (single_gateway_monitor_) single_gateway_monitor_->handle_answer(probe->sequence, socket_.count_drops());
  if (!reflection_) return;
  // Nodes that do without IPv4 probes, as behind a filter, go on so while the third is down.
  if (is_gateway_ || gets_ip_answers_) {
    ip_answer_expiry_ns_ = get_monotonic_ns() + kIpAnswerLifetimeNs;
    had_reflection_ = true;
  }
  reflection_->handle_answer(probe->sequence, socket_.count_drops());
}

void PeerPathProber::send_due_probes(const std::optional<ArpPathProber::Router>& gateway,
                                     MonotonicNs now_ns) {
  pause_counter_.count_pauses(now_ns);
  const auto peer_count =
      std::ranges::count_if(peers_, [&](const Peer& peer) { return now_ns < peer.expiry_ns; });
  has_single_peer_ = peer_count == 1;
  if (peer_count > 1 || fault_latch_.is_at_fault() || (reflection_ && reflection_->is_silent()))
    had_reflection_ = false;
  gets_ip_answers_ = now_ns < ip_answer_expiry_ns_ || had_reflection_;
  const bool uses_ip = gets_ip_answers_ || std::ranges::any_of(peers_, [&](const Peer& peer) {
                         return peer.gets_ip_answers && now_ns < peer.expiry_ns;
                       });
  bool has_failure = false;
  std::uint64_t loss_test_count = 0;
  for (Peer& peer : peers_) {
    // The monitor of a silent node runs too, so that its impairment expires.
    if (peer.monitor.start_probe(now_ns) && now_ns < peer.expiry_ns) {
      bool needs_copy = uses_ip && has_single_peer_ && get_gateway_path() == GatewayPath::kLossless;
      peer.monitor.send_probes([&](std::uint64_t sequence) {
        const std::size_t payload_bytes = port::PathMonitor::is_full_size(sequence) ? mtu_.get() : 0;
        // Only of the regular probe. It is first, so that a full queue drops it as often as the probe.
        if (std::exchange(needs_copy, false))
          send_probe(peer, peer.mac, kPathProbeCopy, sequence, payload_bytes, false);
        send_probe(peer, peer.mac, kPathProbe, sequence, payload_bytes, uses_ip);
        if (sequence % kIpTrialInterval != 0) return;
        if (!uses_ip) {
          send_probe(peer, peer.mac, kPathProbe, sequence, 0, true);
        } else if (!peer.monitor.is_working()) {
          send_probe(peer, peer.mac, kPathAnswer, 0, 0, false);  // It only delivers gets_ip_answers.
        }
      });
    }
    loss_test_count += peer.monitor.get_loss_test_count();
    has_failure |= peer.monitor.has_recent_failure();
  }
  if (std::exchange(loss_test_count_, loss_test_count) != loss_test_count) start_loss_tests();
  if (!has_failure) gateway_test_end_ns_ = now_ns + kConfirmationTimeoutNs;
  if (gateway && has_failure) {
    gateway_prober_.send_due_probe(sender_, *gateway, mtu_.get(), now_ns);
  } else {
    gateway_prober_.reset_monitor();
  }
  if (gateway && reflection_ && peer_count == 0 && is_gateway_ && !has_other_gateways_) {
    if (!single_gateway_monitor_) single_gateway_monitor_ = SingleGatewayMonitor();
    if (const auto sequence = single_gateway_monitor_->start_probe(now_ns))
      send_reflected_probe(gateway->mac, *sequence);
  } else {
    single_gateway_monitor_.reset();
  }
  // One of several gateways calibrates its probes while it is alone. If they have slowed down meanwhile, its
  // own link may be the cause, so they start again.
  if (!std::exchange(has_peer_, peer_count != 0) && has_peer_ && reflection_ && !reflection_->is_full_rate())
    reflection_ = ReflectionMonitor();
  if (gateway && reflection_ && (has_peer_ || has_other_gateways_)) {
    reflection_->send_due_probes(
        [&](std::uint64_t sequence) { send_reflected_probe(gateway->mac, sequence); }, has_failure, now_ns);
  } else {
    reflection_.reset();
  }
  update_fault_latch(gateway ? gateway->reply_count : 0, now_ns);
  update_impairment(now_ns);
}

GatewayPath PeerPathProber::get_gateway_path() const {
  if (fault_latch_.is_at_fault()) return GatewayPath::kIpImpaired;
  const auto had_reflection = [](const Peer& peer) {
    return peer.had_reflection && peer.monitor.get_impairment() != port::Impairment::kNone;
  };
  if (reflection_ && reflection_->is_silent() && std::ranges::any_of(peers_, had_reflection))
    return GatewayPath::kIpImpaired;
  if (has_reflection()) {
    if (reflection_->is_impaired()) return GatewayPath::kIpImpaired;
    // Slowed probes take seconds to show an impairment, and ARP alone may show only the router's limit.
    if (!reflection_->is_full_rate() && reflection_->has_recent_failure() && gateway_prober_.is_impaired())
      return GatewayPath::kImpaired;
    return reflection_->is_lossless() ? GatewayPath::kIpLossless : GatewayPath::kUnknown;
  }
  if (gateway_prober_.is_impaired()) return GatewayPath::kImpaired;
  const port::PathMonitor& monitor = gateway_prober_.get_monitor();
  return monitor.is_working() && !monitor.has_recent_failure() && !monitor.has_lost_full_size_probe()
             ? GatewayPath::kLossless
             : GatewayPath::kUnknown;
}

void PeerPathProber::send_reflected_probe(const port::MacAddress& router_mac, std::uint64_t sequence) {
  send_probe(peers_[self_], router_mac, kPathAnswer, sequence,
             port::PathMonitor::is_full_size(sequence) ? mtu_.get() : 0, true);
}

void PeerPathProber::start_loss_tests() {
  for (Peer& peer : peers_) peer.monitor.start_loss_test();
}

bool PeerPathProber::has_impaired_path() const {
  return std::ranges::any_of(
      peers_, [](const Peer& peer) { return peer.monitor.get_impairment() != port::Impairment::kNone; });
}

bool PeerPathProber::has_working_peer() const {
  return std::ranges::any_of(peers_, &port::PathMonitor::is_working, &Peer::monitor);
}

void PeerPathProber::update_fault_latch(std::uint64_t router_reply_count, MonotonicNs now_ns) {
  FaultLatch::Evidence evidence{.is_path_impaired = has_impaired_path() && !has_working_peer(),
                                .is_self_lossless = has_reflection() && reflection_->is_lossless(),
                                .router_reply_count = router_reply_count};
  for (const Peer& peer : peers_) {
    if (peer.monitor.get_impairment() == port::Impairment::kNone) continue;
    evidence.is_peer_lossless |= peer.gateway_path == GatewayPath::kIpLossless && !has_reflection();
    evidence.is_peer_impaired |=
        peer.gateway_path == GatewayPath::kIpImpaired ||
        (peer.gateway_path == GatewayPath::kImpaired && gateway_prober_.is_working());
  }
  fault_latch_.update_verdict(evidence, now_ns);
}

void PeerPathProber::update_impairment(MonotonicNs now_ns) {
  if (fault_latch_.is_at_fault()) {
    impairment_ = port::Impairment::kNone;
    for (const Peer& peer : peers_) impairment_ = std::max(impairment_, peer.monitor.get_impairment());
    return;
  }
  const GatewayPath gateway_path = get_gateway_path();
  const bool has_working_gateway =
      gateway_prober_.is_working() || (has_reflection() && gateway_path != GatewayPath::kIpImpaired &&
                                       gateway_path != GatewayPath::kImpaired);
  port::Impairment impairment = port::Impairment::kNone;
  bool is_at_fault = false;
  std::size_t impaired_count =
      gateway_path == GatewayPath::kImpaired || gateway_path == GatewayPath::kIpImpaired;
  std::size_t failed_test_count = 0;
  for (const Peer& peer : peers_) {
    if (peer.gateway_path == GatewayPath::kIpImpaired) continue;
    if (peer.gateway_path == GatewayPath::kImpaired && (has_working_peer() || has_working_gateway)) continue;
    // A loss test ends before the ARP probes have a verdict, so their first loss decides.
    const bool has_better_gateway_path = is_lossless(gateway_path) && !is_lossless(peer.gateway_path);
    if (has_better_gateway_path && peer.monitor.has_only_failed_loss_test() &&
        impairment_ == port::Impairment::kNone)
      continue;
    failed_test_count += !has_better_gateway_path && peer.monitor.has_failed_loss_test();
    impairment = std::max(impairment, peer.monitor.get_impairment());
    if (peer.monitor.get_impairment() == port::Impairment::kNone) continue;
    is_at_fault |= !has_working_peer() && !has_reflection() && peer.inbound_monitor.is_receiver_at_fault();
    ++impaired_count;
  }
  if (impaired_count < 2) confirmation_deadline_ns_ = now_ns + kConfirmationTimeoutNs;
  // If the router limits ARP, the faulty node is about to report an impaired gateway path too. An owner
  // that has only ARP's verdict waits for that report, so that the traffic stays if both are impaired.
  const bool needs_confirmation =
      has_working_gateway || has_working_peer() || (reflection_ && !has_reflection());
  const bool is_confirmed =
      (impaired_count >= 2 && (!needs_confirmation || now_ns >= confirmation_deadline_ns_)) ||
      (failed_test_count >= 2 && now_ns >= gateway_test_end_ns_);
  const bool is_lasting = impairment_ != port::Impairment::kNone && !has_working_peer() &&
                          gateway_path != GatewayPath::kIpLossless;
  impairment_ = is_confirmed || is_at_fault || is_lasting ? impairment : port::Impairment::kNone;
}

void PeerPathProber::send_probe(const Peer& peer, const port::MacAddress& destination, std::uint8_t operation,
                                std::uint64_t sequence, std::size_t payload_bytes, bool is_ip) {
  const std::uint32_t host_fault_count =
      socket_.count_drops() + pause_counter_.count_pauses(get_monotonic_ns());
  const bool are_all_paths_failing =
      std::ranges::count_if(peers_, &port::PathMonitor::is_failing, &Peer::monitor) == kGroupSize - 1;
  const ControlFrame frame = build_path_probe(sender_.create_header(destination),
                                              {{kProbeVersion, operation, group_id_, self_},
                                               host_fault_count,
                                               sequence,
                                               static_cast<std::uint32_t>(peer.monitor.get_loss_test_count()),
                                               are_all_paths_failing,
                                               gets_ip_answers_,
                                               had_reflection_},
                                              key_);
  payload_bytes =
      std::clamp(payload_bytes, sizeof(iphdr) + sizeof(PathProbe), sender_.get_max_payload_bytes());
  sender_.send_frame(is_ip ? encapsulate_probe(frame, group_address_, payload_bytes) : frame, payload_bytes);
}

}  // namespace ftnat::attach
