#include "attach/routed/routed_attachment.h"

#include <xxhash.h>

#include "base/clock.h"

namespace ftnat::attach {
namespace {

// With a BFD detection time of 300 ms, this leaves the routers 100 ms of the read lease to remove the routes.
constexpr MonotonicNs kSessionRenewalNs = ForwardingLimits().read_lease_ns / 5;
constexpr MonotonicNs kBfdUpdateIntervalNs = 10 * kMillisecondNs;
// The longest detection time that the fence allows, and a margin. With cold standbys, all traffic waits for
// it.
constexpr MonotonicNs kBfdSilenceTimeoutNs = 400 * kMillisecondNs;
// When a router fails, the nodes lose its routes up to one BFD interval apart.
constexpr MonotonicNs kRouteConvergenceNs = 150 * kMillisecondNs;

constexpr std::string_view kStaleRoutesFault =
    "the routing daemon keeps the routes of a BGP session that has ended";
constexpr std::string_view kNat64FenceFault =
    "an inside router drops its IPv6 probes; the routing daemon may not announce the NAT64 prefix";
constexpr std::string_view kStalledZebraFault =
    "the routing daemon's zebra is stalled or has ended since bgpd started";

}  // namespace

RoutedAttachment::RoutedAttachment(const port::XdpDevices& devices, const port::XdpSettings& settings,
                                   const AddressSet& inside_addresses, NodeIndex self,
                                   std::function<MonotonicNs()> get_oldest_token_ns)
    : devices_(devices),
      self_(self),
      get_oldest_token_ns_(std::move(get_oldest_token_ns)),
      routes_{KernelRoutes(devices.get_interfaces()[0], settings.segments[0].route_table, inside_addresses,
                           devices.receives_ipv6()),
              KernelRoutes(devices.get_interfaces()[1], settings.segments[1].route_table,
                           AddressSet({Ipv4Prefix{}}))},
      probers_{RouterProber(devices.get_interfaces()[0], [this] { return list_routers(0); }),
               RouterProber(devices.get_interfaces()[1], [this] { return list_routers(1); })},
      announcer_(devices.get_interfaces(), settings),
      sessions_{SessionMonitor(devices, Side::kInside, routes_[0], announcer_),
                SessionMonitor(devices, Side::kOutside, routes_[1], announcer_)} {
  for (KernelRoutes& routes : routes_) routes.ignore_route_writer(announcer_.get_netlink_port_id());
  probers_[0].enable_nat64_probes([this] {
    const std::optional<Ipv6Prefix> prefix = announcer_.get_announced_nat64_prefix();
    return prefix ? routes_[0].get_nat64_paths(*prefix) : Nat64Paths();
  });
  // Until the first deadline, the XDP program passes the sessions' packets.
  if (routes_[0].is_ipv6_address_pending()) devices_.set_session_deadline(get_monotonic_ns());
}

std::vector<RouterAddresses> RoutedAttachment::list_routers(std::size_t side) {
  RouterMacs macs = sessions_[side].get_active_routers();
  for (const auto& [address, mac] : routes_[side].get_gateway_macs()) macs[address] = mac;
  std::vector<RouterAddresses> routers;
  routers.reserve(macs.size());
  for (const auto& [address, mac] : macs) routers.push_back({address, mac});
  return routers;
}

// Several groups may share a router and a group_id, but no pool. Most reloads keep the ends of this one's.
void RoutedAttachment::set_announced_prefixes(const std::vector<Ipv4Prefix>& prefixes) {
  announcer_.set_outside_prefixes(prefixes);
  routes_[1].set_announced_prefix_count(std::ssize(prefixes));
  if (std::ssize(prefixes) <= kMaxRouteFencedPrefixCount) return member_id_.set(0);
  const auto [first, last] = std::ranges::minmax(prefixes);
  const std::array addresses = {first.address.value, last.address.value};
  const auto hash = static_cast<std::uint32_t>(XXH3_64bits(addresses.data(), sizeof addresses));
  constexpr std::uint32_t kMarkerBits = 0x00010100;
  constexpr std::uint32_t kIndexUnit = 0x01000001;
  member_id_.set((hash & ~(3 * kIndexUnit)) | kMarkerBits | self_ * kIndexUnit);
}

void RoutedAttachment::set_nat64(const Ipv6Prefix& prefix, const std::vector<Ipv6Prefix>& inside_prefixes) {
  needs_ipv6_.set(!inside_prefixes.empty());
  routes_[0].set_ipv6_destinations(inside_prefixes);
  announcer_.set_nat64_prefix(needs_ipv6_.get() && devices_.receives_ipv6() ? std::optional(prefix)
                                                                            : std::nullopt);
}

void RoutedAttachment::set_mtus(port::SideMtus mtus) {
  for (std::size_t side = 0; side < mtus.size(); ++side) probers_[side].set_mtu(mtus[side]);
}

void RoutedAttachment::send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) {
  update_quality(heartbeat, now_ns);
  const MetricDecision decision = metric_policy_.choose_metric(
      heartbeat, quality_.is_degraded(),
      announcer_.has_outside_prefixes() ? std::optional(announcer_.get_prefix_count()) : std::nullopt,
      now_ns);
  announcer_.set_metric(decision);
  probers_[1].set_tag({member_id_.get(), decision.metric == RouteMetric::kSurvivor ||
                                             decision.metric == RouteMetric::kPreferred});
  quality_.is_announcing_routes = decision.metric != RouteMetric::kNoRoutes;
  quality_.outranked_node = decision.outranked_node;
  update_node_need(heartbeat, now_ns);
  if (now_ns >= next_bfd_update_ns_) update_bfd(heartbeat.nodes[self_].health, now_ns);
}

// A node that hears no peer must assume that they forward.
void RoutedAttachment::update_node_need(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) {
  constexpr MonotonicNs kMinOutageNs = 500 * kMillisecondNs;  // Longer than an election.
  const bool hears_peer = std::ranges::any_of(heartbeat.nodes, [&](const ForwarderState& node) {
    return &node != &heartbeat.nodes[self_] && !node.is_suspected;
  });
  if (!hears_peer || heartbeat.can_peer_forward) peer_outage_.restart(now_ns);
  const bool is_needed = peer_outage_.advance_to(now_ns, 2 * kBfdUpdateIntervalNs) >= kMinOutageNs;
  announcer_.get_zebra_guard().set_node_need(is_needed                              ? NodeNeed::kNeeded
                                             : heartbeat.unimpaired_peer_count == 0 ? NodeNeed::kUseful
                                                                                    : NodeNeed::kReplaceable);
}

void RoutedAttachment::update_quality(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) {
  quality_ = judge_.judge_paths({probers_[0].get_measurement(), probers_[1].get_measurement()},
                                heartbeat.peer_reports, now_ns);
  const std::string_view path_impairment = quality_.impairment;
  const std::uint64_t peer_routed_address_count = heartbeat.peer_routed_address_count;
  quality_.lacks_bfd = std::ranges::any_of(sessions_, &SessionMonitor::lacks_bfd);
  quality_.routed_address_count =
      routes_[0].get_routed_address_count() + routes_[1].get_routed_address_count();
  if (quality_.routed_address_count >= peer_routed_address_count) {
    // A moment in which no peer counts, as during an election, proves nothing.
    if (peer_routed_address_count != 0) missing_routes_deadline_ns_ = now_ns + kRouteConvergenceNs;
  } else if (now_ns >= missing_routes_deadline_ns_) {
    quality_.impairment = "its route tables lack destinations that another node has routes to";
  }
  nat64_hold_down_.update_impairment(probers_[0].is_nat64_fenced() ? kNat64FenceFault : std::string_view(),
                                     now_ns);
  if (!nat64_hold_down_.get_impairment().empty()) quality_.impairment = kNat64FenceFault;
  if (needs_ipv6_.get() && !routes_[0].has_ipv6_routes()) {
    quality_.impairment = devices_.receives_ipv6()
                              ? "inside.route_table has no IPv6 route to a reachable router"
                              : "it was started without [nat64], and needs a restart";
  }
  // The node can still forward on its last routes, and a large table may keep every node's thread busy at
  // once.
  for (std::size_t side = 0; side < routes_.size(); ++side) {
    routes_stalls_[side].record_progress(routes_[side].get_progress_count(), now_ns);
    prober_stalls_[side].record_progress(probers_[side].get_progress_count(), now_ns);
    session_stalls_[side].record_progress(sessions_[side].get_progress_count(), now_ns);
    if (sessions_[side].get_stale_routes() != StaleRoutes::kNone) quality_.impairment = kStaleRoutesFault;
    if (session_stalls_[side].is_stalled())
      quality_.impairment = "the thread that watches the routing daemon's sessions is stalled";
    if (prober_stalls_[side].is_stalled())
      quality_.impairment = "the thread that probes the routers is stalled";
    if (routes_stalls_[side].is_stalled())
      quality_.impairment = "the thread that reads the kernel's routes is stalled";
  }
  if (announcer_.get_zebra_guard().is_stalled()) quality_.impairment = kStalledZebraFault;
  if (announcer_stall_.is_stalled()) quality_.impairment = "the thread that announces the routes is stalled";
  if (quality_.impairment != path_impairment) quality_.override_impairment(quality_.impairment);
}

void RoutedAttachment::update_bfd(Health health, MonotonicNs now_ns) {
  next_bfd_update_ns_ = now_ns + kBfdUpdateIntervalNs;
  // A stalled announcer or daemon cannot withdraw the routes, so the sessions must end.
  announcer_stall_.record_progress(announcer_.get_progress_count(), now_ns);
  if (get_unsent_change() == UnsentChange::kDrain) announcer_.get_zebra_guard().record_unsent_drain();
  const bool can_keep_sessions =
      health != Health::kWithdrawn ||
      (!announcer_stall_.is_stalled() && !announcer_.get_zebra_guard().is_blocking_bgp() &&
       get_unsent_change() != UnsentChange::kDrain);
  // BIRD chooses a session's IPv6 next hop only at its start, and announces no IPv6 route without one.
  if (can_keep_sessions && !routes_[0].is_ipv6_address_pending())
    devices_.set_session_deadline(std::min(now_ns, get_oldest_token_ns_()) + kSessionRenewalNs);
  for (const Side side : {Side::kInside, Side::kOutside}) {
    BfdMonitor& monitor = bfd_monitors_[to_index(side)];
    const std::uint64_t count = devices_.count_bfd_packets(side);
    if (std::exchange(monitor.packet_count, count) != count) monitor.silence.restart(now_ns);
    monitor.silence.advance_to(now_ns, 2 * kBfdUpdateIntervalNs);
  }
}

std::string_view RoutedAttachment::get_path_fault(MonotonicNs /*now_ns*/) {
  constexpr std::array kSessionFaults = {"no BFD session is up on the inside interface",
                                         "no BFD session is up on the outside interface"};
  constexpr std::array kSourcePortFaults = {
      "no BFD session is up on the inside interface, and the routing daemon's source port is below 49152",
      "no BFD session is up on the outside interface, and the routing daemon's source port is below 49152"};
  constexpr std::array kRouteFaults = {"inside.route_table has no route to a reachable router",
                                       "outside.route_table has no route to a reachable router"};
  constexpr std::array kDelayFaults = {"the inside link delays packets, which has ended its sessions",
                                       "the outside link delays packets, which has ended its sessions"};
  // First, since this node may end its BFD sessions because of these.
  if (announcer_.get_zebra_guard().is_blocking_bgp()) return kStalledZebraFault;
  if (routes_[0].is_ipv6_address_pending())
    return "the inside interface's IPv6 address is tentative or has just changed";
  if (get_unsent_change() != UnsentChange::kNone) {
    return std::ranges::count(sessions_, StaleRoutes::kAll, &SessionMonitor::get_stale_routes) != 0
               ? kStaleRoutesFault
               : "the routing daemon does not announce this node's routes";
  }
  for (std::size_t side = 0; side < routes_.size(); ++side) {
    const BfdMonitor& monitor = bfd_monitors_[side];
    const bool has_session =
        monitor.packet_count != 0 && monitor.silence.get_silence_ns() <= kBfdSilenceTimeoutNs;
    if ((!has_session || !routes_[side].has_routes()) &&
        port::find_impairment(probers_[side].get_measurement()) == port::Impairment::kDelay)
      return kDelayFaults[side];
    if (!has_session)
      return (sessions_[side].has_invalid_bfd_port() ? kSourcePortFaults : kSessionFaults)[side];
    if (!routes_[side].has_routes()) return kRouteFaults[side];
    if (sessions_[side].get_stale_routes() == StaleRoutes::kAll) return kStaleRoutesFault;
  }
  return announcer_.is_failing() ? "the announced routes cannot be written" : std::string_view();
}

}  // namespace ftnat::attach
