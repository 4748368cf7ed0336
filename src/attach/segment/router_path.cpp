#include "attach/segment/router_path.h"

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kFallbackLifetimeNs = 3 * kSecondNs;
constexpr MonotonicNs kMaxIpSilenceNs = 10 * kSecondNs;
constexpr MonotonicNs kMaxTagIntervalNs = 50 * kMillisecondNs;  // fence.nft forgets a tag after 300 ms.
constexpr std::uint64_t kTagOnlySequence = 0;                   // fence.nft does not forward such a probe.

// A queue is the link's, so another kind of probe would only add to it.
bool needs_other_kind(const port::PathMeter& meter) {
  return (meter.get_pacer().is_backing_off() || port::is_faulty(meter.measure_path())) && !meter.has_queue();
}

}  // namespace

RouterPath::RouterPath(RandomSource random, bool is_routed)
    : random_(std::move(random)), is_routed_(is_routed), forwarded_(random_(), {.can_slow_down = true}) {}

void RouterPath::request_test() {
  (forwarded_.get_pacer().is_yielding() && echoed_.meter ? *echoed_.meter : forwarded_)
      .get_pacer()
      .request_test();
}

bool RouterPath::has_undecided_loss() const {
  // A loss of one kind alone is the router's.
  return echoed_.meter ? echoed_.meter->has_undecided_loss() && needs_other_kind(forwarded_)
                       : forwarded_.has_undecided_loss();
}

void RouterPath::update_fallbacks(MonotonicNs now_ns) {
  const auto update_fallback = [&](Fallback& fallback, bool is_needed, bool sends_trains) {
    if (is_needed) fallback.end_ns = now_ns + kFallbackLifetimeNs;
    if (now_ns >= fallback.end_ns) return fallback.meter.reset();
    if (!fallback.meter) fallback.meter.emplace(random_(), port::ProbePacer::Options{true, sends_trains});
  };
  const PathMeasurement forwarded = forwarded_.measure_path();
  const auto is_answered = [](const PathMeasurement& path) {
    return path.is_measured() && !path.is_silent();
  };
  update_fallback(echoed_, forwarded.is_silent() || needs_other_kind(forwarded_), true);
  const auto is_too_slow = [](const port::PathMeter& meter) {
    return meter.measure_path().is_silent() ||
           ((meter.get_pacer().is_backing_off() || meter.may_be_rate_limited()) && !meter.has_queue());
  };
  update_fallback(arp_, is_routed_ && echoed_.meter && is_too_slow(forwarded_) && is_too_slow(*echoed_.meter),
                  false);
  const PathMeasurement ip_path = select_ip_meter().measure_path();
  if (!port::is_faulty(ip_path)) intact_ip_ns_ = now_ns;
  // Another node's probes may have exhausted the limit. A link that loses small packets loses ARP frames too.
  is_loss_unconfirmed_ = arp_.meter && now_ns - intact_ip_ns_ < kMaxIpSilenceNs && ip_path.lost_count != 0 &&
                         port::find_impairment(ip_path) != port::Impairment::kDelay &&
                         select_ip_meter().may_be_rate_limited();
  if (is_answered(ip_path)) {
    has_ip_answer_ = true;
    ip_silence_end_ns_ = now_ns + kMaxIpSilenceNs;
  }
  if (is_routed_ && now_ns >= ip_silence_end_ns_) has_ip_answer_ = false;
}

// A policer ahead of fence.nft counts the tag-only probes too, and no pacer slows them down. So they end at
// the first reported loss, for as long as the router limits the forwarded probes.
void RouterPath::update_tag_suspension() {
  if (tag_.member_id == 0 ||
      forwarded_.get_pacer().get_single_interval_ns() == port::ProbePacer::kIntervalNs) {
    are_tags_suspended_ = false;
    return;
  }
  const PathMeasurement path = measure_path();
  are_tags_suspended_ |= port::is_faulty(path) && !path.is_silent();
}

void RouterPath::send_due_probes(PaddedFrameSender& sender, const RouterAddresses& router,
                                 Ipv4Address own_address, std::uint16_t mtu, MonotonicNs now_ns) {
  if (now_ns >= next_update_ns_) {
    next_update_ns_ = now_ns + port::ProbePacer::kIntervalNs;
    update_fallbacks(now_ns);
    update_tag_suspension();
  }
  const auto send_probe = [&](Ipv4Address destination, std::uint64_t sequence, std::size_t packet_bytes) {
    if (destination == own_address) next_tag_ns_ = now_ns + kMaxTagIntervalNs;
    send_ip_probe(sender, router.mac, own_address, destination,
                  {{kProbeVersion, kRouterProbe, 0, tag_.attracts_traffic}, htonl(tag_.member_id), sequence},
                  packet_bytes);
  };
  const auto send_probes = [&](port::PathMeter& meter, Ipv4Address destination) {
    meter.get_pacer().set_stream_count(stream_count_);
    while (const std::optional<std::uint64_t> sequence = meter.take_due_probe(now_ns))
      send_probe(destination, *sequence, port::PathMeter::is_full_size(*sequence) ? mtu : 0);
  };
  send_probes(forwarded_, own_address);
  // A router's limit has slowed the forwarded probes down.
  if (tag_.member_id != 0 && !are_tags_suspended_ && now_ns >= next_tag_ns_)
    send_probe(own_address, kTagOnlySequence, 0);
  if (echoed_.meter) send_probes(*echoed_.meter, router.address);
  if (!arp_.meter) return;
  const port::EthernetHeader header = sender.create_header(router.mac);
  while (const std::optional<std::uint64_t> sequence = arp_.meter->take_due_probe(now_ns)) {
    sender.send_frame(build_arp_frame(header, {true, header.source, own_address, {}, router.address}),
                      port::PathMeter::is_full_size(*sequence) ? mtu : 0);
  }
}

void RouterPath::handle_answer(const PathProbe& probe, std::uint32_t socket_drop_count, MonotonicNs now_ns) {
  forwarded_.handle_answer(probe.sequence, socket_drop_count, now_ns);
  if (echoed_.meter) echoed_.meter->handle_answer(probe.sequence, socket_drop_count, now_ns);
}

void RouterPath::handle_arp_reply(std::uint32_t socket_drop_count, MonotonicNs now_ns) {
  if (arp_.meter) arp_.meter->handle_unnumbered_answer(socket_drop_count, now_ns);
}

const port::PathMeter& RouterPath::select_ip_meter() const {
  const PathMeasurement forwarded = forwarded_.measure_path();
  return echoed_.meter && port::select_less_lossy_path(forwarded, echoed_.meter->measure_path()) != forwarded
             ? *echoed_.meter
             : forwarded_;
}

PathMeasurement RouterPath::measure_path() const {
  const PathMeasurement ip_path = select_ip_meter().measure_path();
  if (!arp_.meter || !arp_.meter->has_answer()) return ip_path;
  const PathMeasurement arp_path = arp_.meter->measure_path();
  if (!has_ip_answer_ || is_loss_unconfirmed_) return arp_path;
  return port::is_faulty(arp_path) && !port::is_faulty(ip_path) ? arp_path : ip_path;
}

}  // namespace ftnat::attach
