#include "attach/segment/link_prober.h"

#include <utility>

#include "base/logging.h"

namespace ftnat::attach {
namespace {

// Both ends probe a path between peers, and add up their measurements.
constexpr MonotonicNs kPeerProbeIntervalNs = 2 * port::PathMeter::kMinIntervalNs;
constexpr MonotonicNs kPeerTimeoutNs = 100 * kMillisecondNs;
constexpr MonotonicNs kMeasurementIntervalNs = 5 * kMillisecondNs;

}  // namespace

LinkProber::LinkProber(const port::Interface& interface, const port::XdpSettings& settings, Side side,
                       NodeIndex self, const peer::SharedKey& key, const ControlLink& link,
                       RandomSource random)
    : group_id_(settings.group_id),
      side_(side),
      self_(self),
      group_address_(settings.segments[to_index(side)].addresses.at(0)),
      probe_address_(settings.segments[to_index(side)].get_probe_address(self)),
      is_exempt_(settings.is_single_gateway && !settings.segments[to_index(side)].gateway),
      key_(key),
      link_(link),
      random_(std::move(random)),
      sender_(interface, settings.vlans.at(0), link) {
  if (is_exempt_)
    log_warning("interface {} has no router and no other gateway to probe, so its link faults go unnoticed",
                interface.name);
}

void LinkProber::set_peer_mac(const SegmentHeartbeat& heartbeat, const port::MacAddress& mac) {
  Peer& peer = peers_[heartbeat.header.node];
  if (std::exchange(peer.session_id, heartbeat.session_id) != heartbeat.session_id) peer.meter.reset();
  peer.mac = mac;
  peer.reverse_path = heartbeat.peer_paths[self_];
  peer.router_verdict = heartbeat.router_verdict;
}

void LinkProber::refresh_peer(const SegmentHeartbeat& heartbeat, MonotonicNs now_ns) {
  Peer& peer = peers_[heartbeat.header.node];
  peer.expiry_ns = now_ns + kPeerTimeoutNs;
  peer.link = heartbeat.report[to_index(side_)];
}

void LinkProber::handle_frame(const port::EthernetFrame& frame, MonotonicNs now_ns) {
  const std::optional<PathProbe> probe = parse_ip_probe(frame);
  if (!probe) return;
  if (probe->header.operation == kRouterProbe) {
    if (router_path_) router_path_->handle_answer(*probe, link_.count_drops(), now_ns);
    return;
  }
  if (!is_authentic_peer_probe(*probe, frame.header.source, group_id_, key_)) return;
  if (probe->header.operation == kPathProbe) {
    send_peer_probe(frame.header.source, kPathAnswer, probe->sequence, frame.payload.size(), now_ns);
  } else if (std::optional<port::PathMeter>& meter = peers_[probe->header.node].meter) {
    meter->handle_answer(probe->sequence, probe->host_fault_count + link_.count_drops(), now_ns);
  }
}

void LinkProber::send_due_probes(const std::optional<RouterAddresses>& router, bool is_owner,
                                 MonotonicNs now_ns) {
  pause_counter_.count_pauses(now_ns);
  const bool has_own_path = router && probe_address_;
  std::size_t peer_count = 0;
  for (Peer& peer : peers_) {
    if (has_own_path) peer.meter.reset();
    if (has_own_path || !peer.mac || now_ns >= peer.expiry_ns) continue;
    ++peer_count;
    if (!peer.meter) peer.meter.emplace(random_(), kPeerProbeIntervalNs);
    while (const std::optional<std::uint64_t> sequence = peer.meter->take_due_probe(now_ns))
      send_peer_probe(*peer.mac, kPathProbe, *sequence,
                      port::PathMeter::is_full_size(*sequence) ? mtu_.get() : 0, now_ns);
  }
  // Two peers already show which link is faulty.
  probe_router(router, has_own_path || !is_owner ? probe_address_ : group_address_,
               peer_count > 1 ? kPeerProbeIntervalNs : port::PathMeter::kMinIntervalNs, now_ns);
  if (now_ns < next_measurement_ns_) return;
  next_measurement_ns_ = now_ns + kMeasurementIntervalNs;
  measurement_ = is_exempt_ ? PathMeasurement{.answered_count = 1} : measure_link(now_ns);
}

void LinkProber::probe_router(const std::optional<RouterAddresses>& router, std::optional<Ipv4Address> source,
                              MonotonicNs interval_ns, MonotonicNs now_ns) {
  if (!router || !source) return router_path_.reset();
  if (!router_path_) router_path_.emplace(random_);
  router_path_->set_interval(interval_ns);
  router_path_->send_due_probes(sender_, *router, *source, mtu_.get(), now_ns);
}

void LinkProber::send_peer_probe(const port::MacAddress& destination, std::uint8_t operation,
                                 std::uint64_t sequence, std::size_t packet_bytes, MonotonicNs now_ns) {
  PathProbe probe{{kProbeVersion, operation, group_id_, self_}, 0, sequence};
  if (operation == kPathAnswer)
    probe.host_fault_count = link_.count_drops() + pause_counter_.count_pauses(now_ns);
  send_ip_probe(sender_, destination, group_address_, group_address_,
                sign_peer_probe(probe, sender_.create_header({}).source, key_), packet_bytes);
}

PathMeasurement LinkProber::measure_link(MonotonicNs now_ns) {
  std::array<PeerEvidence, kGroupSize> evidence;
  std::size_t peer_count = 0;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const Peer& peer = peers_[node];
    peer_paths_[node] =
        peer.meter && now_ns < peer.expiry_ns ? peer.meter->measure_path() : PathMeasurement();
    if (!peer_paths_[node].is_measured()) continue;
    evidence[peer_count++] = {port::combine_measurements(peer_paths_[node], peer.reverse_path), peer.link,
                              peer.router_verdict};
  }
  return estimator_.estimate_link(router_path_ ? router_path_->measure_path() : PathMeasurement(),
                                  std::span(evidence).first(peer_count), now_ns);
}

}  // namespace ftnat::attach
