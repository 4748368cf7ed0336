#include "attach/segment/link_prober.h"

#include <utility>

#include "base/logging.h"

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kPeerTimeoutNs = 100 * kMillisecondNs;
constexpr MonotonicNs kMeasurementIntervalNs = 5 * kMillisecondNs;

}  // namespace

LinkProber::LinkProber(const port::Interface& interface, const port::XdpSettings& settings, Side side,
                       NodeIndex self, const peer::KeyRing& key, const ControlLink& link, RandomSource random)
    : group_id_(settings.group_id),
      side_(side),
      self_(self),
      group_address_(settings.segments[to_index(side)].addresses.at(0)),
      probe_address_(settings.segments[to_index(side)].get_probe_address(self)),
      interface_name_(interface.name),
      is_single_gateway_(settings.is_single_gateway),
      has_router_(settings.segments[to_index(side)].gateway.has_value()),
      key_(key),
      link_(link),
      random_(std::move(random)),
      sender_(interface, settings.vlans.at(0), link) {}

void LinkProber::set_peer_mac(const SegmentHeartbeat& heartbeat, const port::MacAddress& mac) {
  Peer& peer = peers_[heartbeat.header.node];
  if (std::exchange(peer.session_id, heartbeat.session_id) != heartbeat.session_id) {
    peer.meter.reset();
    peer.is_probed = false;
  }
  peer.mac = mac;
  peer.reverse_path = heartbeat.peer_paths[self_];
  peer.router_verdict = heartbeat.router_verdict;
  peer.has_undecided_loss = heartbeat.has_undecided_loss != 0;
  // Only a change counts, since the peers give IPv4 up one after the other.
  if (!std::exchange(peer.uses_ip_probes, heartbeat.uses_ip_probes != 0) && peer.uses_ip_probes)
    uses_ip_probes_ = true;
  peer.is_third_path_silent = std::ranges::count_if(heartbeat.peer_paths, &PathMeasurement::is_silent) >
                              peer.reverse_path.is_silent();
}

void LinkProber::refresh_peer(const SegmentHeartbeat& heartbeat, MonotonicNs now_ns) {
  Peer& peer = peers_[heartbeat.header.node];
  peer.expiry_ns = now_ns + kPeerTimeoutNs;
  peer.link = heartbeat.report[to_index(side_)];
}

void LinkProber::handle_frame(const port::EthernetFrame& frame, MonotonicNs now_ns) {
  const bool is_ip = frame.header.ether_type != kEtherTypeProbe;
  std::optional<PathProbe> probe = parse_ip_probe(frame);
  if (!is_ip && frame.payload.size() >= sizeof(PathProbe))
    probe = load_unaligned<PathProbe>(frame.payload.data());
  if (!probe) return;
  if (is_ip && probe->header.operation == kRouterProbe) {
    if (router_path_) router_path_->handle_answer(*probe, link_.count_drops(), now_ns);
    return;
  }
  if (!is_authentic_peer_probe(*probe, frame.header.source, group_id_, key_)) return;
  if (probe->header.operation == kPathProbe) {
    send_peer_probe(frame.header.source, kPathAnswer, probe->sequence, frame.payload.size(), is_ip, now_ns);
  } else if (std::optional<port::PathMeter>& meter = peers_[probe->header.node].meter) {
    uses_ip_probes_ |= is_ip;
    meter->handle_answer(probe->sequence, probe->host_fault_count + link_.count_drops(), now_ns);
  }
}

bool LinkProber::has_undecided_loss() const {
  return (router_path_ && router_path_->has_undecided_loss()) ||
         std::ranges::any_of(
             peers_, [](const Peer& peer) { return peer.is_probed && peer.meter->has_undecided_loss(); });
}

void LinkProber::send_due_probes(const std::optional<RouterAddresses>& router, bool is_owner,
                                 MonotonicNs now_ns) {
  pause_counter_.count_pauses(now_ns);
  const bool has_own_path = router && probe_address_;
  // Both ends probe a path between peers, and add up their measurements.
  std::size_t stream_count = 1;
  for (Peer& peer : peers_) {
    if (has_own_path) peer.meter.reset();
    peer.is_probed = !has_own_path && peer.mac && now_ns < peer.expiry_ns;
    if (!peer.is_probed) continue;
    stream_count += 2;
    if (!peer.meter) peer.meter.emplace(random_());
  }
  // Only all paths together show which link is faulty, so one loss tests them all.
  const bool should_test = has_undecided_loss() || std::ranges::any_of(peers_, [](const Peer& peer) {
                             return peer.is_probed && peer.has_undecided_loss;
                           });
  for (Peer& peer : peers_) {
    if (!peer.is_probed) continue;
    peer.meter->get_pacer().set_stream_count(stream_count);
    if (should_test) peer.meter->get_pacer().request_test();
    probe_peer(peer, now_ns);
  }
  if (router_path_) router_path_->set_stream_count(stream_count);
  if (router_path_ && should_test) router_path_->request_test();
  probe_router(router, has_own_path || !is_owner ? probe_address_ : group_address_, now_ns);
  if (now_ns < next_measurement_ns_) return;
  next_measurement_ns_ = now_ns + kMeasurementIntervalNs;
  measurement_ = has_nothing_to_probe() ? PathMeasurement{.answered_count = 1} : measure_link(now_ns);
  check_for_ip_filter();
}

void LinkProber::probe_router(const std::optional<RouterAddresses>& router, std::optional<Ipv4Address> source,
                              MonotonicNs now_ns) {
  if (!router || !source) return router_path_.reset();
  if (!router_path_) router_path_.emplace(random_, false);
  router_path_->send_due_probes(sender_, *router, *source, mtu_.get(), now_ns);
  has_router_answer_ |= router_path_->has_ip_answer();
}

void LinkProber::probe_peer(Peer& peer, MonotonicNs now_ns) {
  while (const std::optional<std::uint64_t> sequence = peer.meter->take_due_probe(now_ns)) {
    const bool is_full_size = port::PathMeter::is_full_size(*sequence);
    send_peer_probe(*peer.mac, kPathProbe, *sequence, is_full_size ? mtu_.get() : 0, uses_ip_probes_, now_ns);
    if (!uses_ip_probes_ && !is_full_size) send_peer_probe(*peer.mac, kPathProbe, *sequence, 0, true, now_ns);
  }
}

// All three paths between the peers are silent, although their heartbeats arrive, and nothing blames this
// link.
void LinkProber::check_for_ip_filter() {
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const Peer& peer = peers_[node];
    if (node != self_ &&
        (!peer_paths_[node].is_silent() || (peer.uses_ip_probes && !peer.is_third_path_silent)))
      return;
  }
  if (!has_router_answer_ || !router_path_ || !router_path_->measure_path().is_silent())
    uses_ip_probes_ = false;
}

// A group's only gateway has no peer. If it has no router either, or without a probe address one that has
// never answered a probe, reporting the link as impaired would hide every other loss of protection.
bool LinkProber::has_nothing_to_probe() {
  const bool is_exempt =
      is_single_gateway_ && (!has_router_ || (!probe_address_ && !has_router_answer_ && router_path_ &&
                                              router_path_->measure_path().is_silent()));
  if (is_exempt && !std::exchange(has_logged_exemption_, true)) {
    log_warning(
        "interface {} has no other gateway and no router that answers probes, so its link faults go "
        "unnoticed",
        interface_name_);
  }
  return is_exempt;
}

void LinkProber::send_peer_probe(const port::MacAddress& destination, std::uint8_t operation,
                                 std::uint64_t sequence, std::size_t packet_bytes, bool is_ip,
                                 MonotonicNs now_ns) {
  PathProbe probe{{kProbeVersion, operation, group_id_, self_}, 0, sequence};
  if (operation == kPathAnswer)
    probe.host_fault_count = link_.count_drops() + pause_counter_.count_pauses(now_ns);
  port::EthernetHeader header = sender_.create_header(destination);
  probe = sign_peer_probe(probe, header.source, key_);
  if (is_ip) return send_ip_probe(sender_, destination, group_address_, group_address_, probe, packet_bytes);
  header.ether_type = kEtherTypeProbe;
  sender_.send_frame(build_control_frame(header, get_object_bytes(probe)),
                     std::max(packet_bytes, sizeof probe));
}

PathMeasurement LinkProber::measure_link(MonotonicNs now_ns) {
  std::array<PeerEvidence, kGroupSize> evidence;
  std::size_t peer_count = 0;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const Peer& peer = peers_[node];
    peer_paths_[node] = peer.is_probed ? peer.meter->measure_path() : PathMeasurement();
    if (!peer_paths_[node].is_measured()) continue;
    evidence[peer_count++] = {port::combine_measurements(peer_paths_[node], peer.reverse_path), peer.link,
                              peer.router_verdict};
  }
  // Two peers show which link is faulty without a path that the router may limit.
  const bool has_router_path = router_path_ && (peer_count < 2 || !router_path_->is_rate_limited());
  return estimator_.estimate_link(has_router_path ? router_path_->measure_path() : PathMeasurement(),
                                  std::span(evidence).first(peer_count), now_ns);
}

}  // namespace ftnat::attach
