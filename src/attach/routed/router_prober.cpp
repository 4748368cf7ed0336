#include "attach/routed/router_prober.h"

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kStepIntervalNs = 2500 * kMicrosecondNs;  // An answer waits this long at most.
constexpr MonotonicNs kRouterUpdateIntervalNs = 10 * kMillisecondNs;
// A path outlives its router's routes, so that it counts the interruptions of a link that keeps ending its
// session.
constexpr MonotonicNs kRouterLifetimeNs = 60 * kSecondNs;
// A queue that grows fast ends the session before the probes have shown it, so they go on for this long.
constexpr MonotonicNs kDelayTestDurationNs = kSecondNs;
// By then BFD has removed the routes of a router that has crashed.
constexpr MonotonicNs kSilenceGraceNs = 500 * kMillisecondNs;

}  // namespace

RouterProber::RouterProber(const port::Interface& interface, RouterLister list_routers,
                           const ControlLinkOpener& open_link, RandomSource random)
    : list_routers_(std::move(list_routers)),
      random_(std::move(random)),
      own_addresses_(interface.addresses),
      link_(open_link(interface, FrameClass::kProbes)),
      arp_link_(open_link(interface, FrameClass::kOther)),
      sender_(interface, {}, *link_) {}

MonotonicNs RouterProber::step(MonotonicNs now_ns) {
  receive_answers(now_ns);
  if (now_ns >= next_update_ns_) {
    next_update_ns_ = now_ns + kRouterUpdateIntervalNs;
    update_routers(now_ns);
    measurement_.set(measure_link(now_ns));
    if (get_nat64_paths_) probe_nat64_paths(now_ns);
  }
  for (auto& [address, router] : routers_) {
    // The one with the longest common prefix is in the router's subnet.
    const auto own_address = std::ranges::min_element(
        own_addresses_, {}, [value = address.value](Ipv4Address own) { return own.value ^ value; });
    if (own_address == own_addresses_.end() || now_ns >= router.route_ns + kDelayTestDurationNs) continue;
    router.path.set_tag(tag_.get());
    router.path.send_due_probes(sender_, router.addresses, *own_address, mtu_.get(), now_ns);
  }
  progress_count_.add();
  return now_ns + kStepIntervalNs;
}

void RouterProber::receive_answers(MonotonicNs now_ns) {
  constexpr int kMaxFrameCount = 2048;  // More than the socket of the probes holds.
  for (int index = 0; index < kMaxFrameCount; ++index) {
    const std::optional<port::EthernetFrame> frame = arp_link_->receive();
    if (!frame) break;
    nat64_prober_.handle_frame(*frame, now_ns);
    const std::optional<ArpPacket> packet = parse_arp(*frame);
    if (!packet || packet->is_request || frame->header.destination != sender_.create_header({}).source)
      continue;
    if (const auto router = routers_.find(packet->sender_address); router != routers_.end())
      router->second.path.handle_arp_reply(arp_link_->count_drops(), now_ns);
  }
  for (int index = 0; index < kMaxFrameCount; ++index) {
    const std::optional<port::EthernetFrame> frame = link_->receive();
    if (!frame) return;
    const std::optional<PathProbe> probe = parse_ip_probe(*frame);
    if (!probe) continue;
    const std::uint32_t drop_count = link_->count_drops();
    for (auto& [address, router] : routers_) router.path.handle_answer(*probe, drop_count, now_ns);
  }
}

void RouterProber::update_routers(MonotonicNs now_ns) {
  const std::vector<RouterAddresses> routers = list_routers_();
  for (const RouterAddresses& addresses : routers) {
    auto entry = routers_.find(addresses.address);
    if (entry == routers_.end())
      entry = routers_.emplace(addresses.address, Router{RouterPath(random_, true)}).first;
    entry->second.path.set_stream_count(routers.size());
    entry->second.addresses = addresses;
    entry->second.route_ns = now_ns;
  }
  std::erase_if(routers_,
                [&](const auto& entry) { return now_ns >= entry.second.route_ns + kRouterLifetimeNs; });
}

void RouterProber::probe_nat64_paths(MonotonicNs now_ns) {
  std::vector<port::MacAddress> forwarding_macs;
  for (const auto& [address, router] : routers_) {
    if (router.route_ns == now_ns && router.path.passes_forwarded_probes())
      forwarding_macs.push_back(router.addresses.mac);
  }
  nat64_prober_.send_due_probes(sender_, get_nat64_paths_(), forwarding_macs, now_ns);
  is_nat64_fenced_.set(nat64_prober_.is_fenced());
}

PathMeasurement RouterProber::measure_link(MonotonicNs now_ns) {
  PathMeasurement sum;
  std::optional<PathMeasurement> worst;
  for (auto& [address, router] : routers_) {
    const PathMeasurement path = router.path.measure_path();
    const bool has_route = router.route_ns == now_ns;
    if (!has_route || (path.is_measured() && !path.is_silent()))
      router.silence_end_ns = now_ns + kSilenceGraceNs;
    const bool is_counted =
        port::find_impairment(path) == port::Impairment::kDelay
            ? now_ns < router.route_ns + kDelayTestDurationNs
            : has_route && path.is_measured() && (!path.is_silent() || now_ns >= router.silence_end_ns);
    if (!is_counted) continue;
    sum = port::combine_measurements(sum, path);
    worst = port::select_worse_path(worst.value_or(path), path);
  }
  return port::select_worse_path(sum, worst.value_or(sum));
}

}  // namespace ftnat::attach
