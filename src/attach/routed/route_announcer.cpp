#include "attach/routed/route_announcer.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netlink/route/link.h>
#include <sys/ioctl.h>

#include "base/errors.h"
#include "base/files.h"
#include "port/xdp/interface.h"

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kRouteRepairIntervalNs = kSecondNs;
// After the last update that had it. A node that misses the change has withdrawn by then.
constexpr MonotonicNs kReplacedPrefixLifetimeNs = 3 * kSecondNs;
constexpr MonotonicNs kEarlyPrefixLifetimeNs = 10 * kSecondNs;  // The reload may be refused.
constexpr MonotonicNs kAnnouncerStepIntervalNs = 50 * kMillisecondNs;

// Returns its interface index.
int create_tun_device(const FileDescriptor& device) {
  ifreq request{};
  std::string_view("ftnat%d").copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN;
  check_system_call(ioctl(device.get(), TUNSETIFF, &request),
                    "creating a TUN device, which needs CAP_NET_ADMIN");
  return port::find_interface_index(request.ifr_name);
}

void set_link_up(nl_sock* socket, int index) {
  const port::NetlinkPointer<rtnl_link> link(rtnl_link_alloc());
  rtnl_link_set_ifindex(link.get(), index);
  rtnl_link_set_flags(link.get(), IFF_UP);
  port::check_netlink_call(rtnl_link_change(socket, link.get(), link.get(), 0), "setting the TUN device up");
}

}  // namespace

RouteAnnouncer::RouteAnnouncer(const std::array<port::Interface, 2>& interfaces,
                               const port::XdpSettings& settings)
    : inside_table_(settings.segments[to_index(Side::kInside)].route_table),
      outside_table_(settings.segments[to_index(Side::kOutside)].route_table),
      device_(open_file("/dev/net/tun", O_RDWR)),
      device_index_(create_tun_device(device_)),
      writer_(device_index_, settings.group_id),
      zebra_guard_(interfaces) {}

void RouteAnnouncer::set_metric(const MetricDecision& decision) {
  if (decision.metric == metric_.get()) return;
  is_order_reversed_.set(decision.is_order_reversed);
  metric_.set(decision.metric);
  has_change_ = true;
  wake();
}

void RouteAnnouncer::set_outside_prefixes(const std::vector<Ipv4Prefix>& prefixes) {
  outside_prefixes_.set(prefixes);
  prefix_count_.set(std::ssize(prefixes));
  has_outside_prefixes_ = true;
  has_change_ = true;
  wake();
}

void RouteAnnouncer::set_nat64_prefix(const std::optional<Ipv6Prefix>& prefix) {
  nat64_prefix_.set(prefix);
  has_change_ = true;
  wake();
}

void RouteAnnouncer::set_early_prefixes(const std::vector<Ipv4Prefix>& prefixes) {
  requested_early_prefixes_.set(prefixes);
  has_early_request_ = true;
  has_change_ = true;
  wake();
}

MonotonicNs RouteAnnouncer::step(MonotonicNs now_ns) {
  progress_count_.add();
  const bool has_change = has_change_.exchange(false);
  const RouteMetric metric = metric_.get();
  // The silent node's traffic is lost until the routers have these routes, so nothing else precedes them.
  const bool is_urgent = has_change && metric == RouteMetric::kSurvivor;
  if (!is_urgent) zebra_guard_.check_zebra(transition_.get().is_drain, now_ns);
  const bool should_repair = !is_urgent && now_ns >= next_repair_ns_;
  if (!has_change && !should_repair) return now_ns + kAnnouncerStepIntervalNs;
  if (should_repair) next_repair_ns_ = now_ns + kRouteRepairIntervalNs;
  update_prefixes(now_ns);
  is_failing_.set(!update_step_.run([&] {
    set_link_up(socket_.get(), device_index_);
    replace_routes(metric);
    const bool is_drain = metric == RouteMetric::kDraining || metric == RouteMetric::kNoRoutes;
    if (is_drain != transition_.get().is_drain) transition_.set({now_ns, is_drain});
    if (should_repair) repair_routes();
  }));
  return now_ns + kAnnouncerStepIntervalNs;
}

std::vector<AnnouncedRoute> RouteAnnouncer::list_routes(RouteMetric metric) const {
  if (metric == RouteMetric::kNoRoutes) return {};
  std::vector<Route> routes = {{inside_table_, Ipv4Prefix{}, metric}};
  if (const std::optional<Ipv6Prefix> prefix = nat64_prefix_.get())
    routes.push_back({inside_table_, *prefix, metric});
  for (const auto& [prefix, expiry_ns] : prefix_expiries_ns_)
    routes.push_back({outside_table_, prefix, metric});
  for (const Ipv4Prefix& prefix : early_prefixes_) routes.push_back({outside_table_, prefix, metric});
  std::ranges::sort(routes);
  return routes;
}

// A survivor keeps its routes at kPreferred, which the daemon ignores while better ones exist. That halves
// the changes at the start of the outranking, and at its end.
void RouteAnnouncer::replace_routes(RouteMetric metric) {
  const std::vector<Route> routes = list_routes(metric);
  std::vector<Route> changed_routes;
  std::ranges::copy_if(routes, std::back_inserter(changed_routes), [&](const Route& route) {
    return is_failing() || !installed_routes_.contains(route);
  });
  if (is_order_reversed_.get()) std::ranges::reverse(changed_routes);
  // The default route moves all outbound traffic.
  std::stable_partition(changed_routes.begin(), changed_routes.end(),
                        [&](const Route& route) { return route.table == inside_table_; });
  write_routes(changed_routes, true);
  changed_routes.clear();
  std::ranges::copy_if(installed_routes_, std::back_inserter(changed_routes), [&](Route route) {
    if (metric == RouteMetric::kSurvivor && route.metric == RouteMetric::kPreferred) route.metric = metric;
    return !std::ranges::binary_search(routes, route);
  });
  write_routes(changed_routes, false);
}

// A prefix that overlapping ones replace stays for a while. Otherwise a node that misses the change would get
// all traffic of a shorter one, and the daemon could send the withdrawal before the longer ones.
void RouteAnnouncer::update_prefixes(MonotonicNs now_ns) {
  const std::vector<Ipv4Prefix> prefixes = outside_prefixes_.get();
  for (const Ipv4Prefix& prefix : prefixes) prefix_expiries_ns_[prefix] = now_ns + kReplacedPrefixLifetimeNs;
  const std::vector<Ipv4Prefix> aggregates = AddressSet(prefixes).get_prefixes();
  const auto is_covered = [&](const Ipv4Prefix& prefix) {
    const auto next = std::ranges::upper_bound(aggregates, prefix.address, {}, &Ipv4Prefix::address);
    return next != aggregates.begin() && next[-1].length <= prefix.length &&
           next[-1].contains(prefix.address);
  };
  const auto has_overlap = [&](const Ipv4Prefix& prefix) {
    const auto next = std::ranges::lower_bound(aggregates, prefix.address, {}, &Ipv4Prefix::address);
    return is_covered(prefix) || (next != aggregates.end() && prefix.contains(next->address));
  };
  std::erase_if(prefix_expiries_ns_,
                [&](const auto& entry) { return !has_overlap(entry.first) || now_ns >= entry.second; });
  if (has_early_request_.exchange(false)) {
    early_prefixes_ = requested_early_prefixes_.get();
    early_expiry_ns_ = now_ns + kEarlyPrefixLifetimeNs;
  }
  std::erase_if(early_prefixes_,
                [&](const Ipv4Prefix& prefix) { return is_covered(prefix) || now_ns >= early_expiry_ns_; });
}

// Restores the routes that another program has removed. It tests some of them, and all if one is missing.
void RouteAnnouncer::repair_routes() {
  constexpr std::size_t kMaxTestedCount = 1024;
  std::vector<Route> routes;
  auto route = installed_routes_.upper_bound(last_repaired_route_);
  while (routes.size() < std::min(kMaxTestedCount, installed_routes_.size())) {
    if (route == installed_routes_.end()) route = installed_routes_.begin();
    routes.push_back(last_repaired_route_ = *route++);
  }
  if (write_routes(routes, true) != 0)
    write_routes(std::vector(installed_routes_.begin(), installed_routes_.end()), true);
}

std::size_t RouteAnnouncer::write_routes(std::span<const Route> routes, bool is_added) {
  std::size_t changed_count = 0;
  while (!routes.empty()) {
    const std::span batch = routes.first(std::min(routes.size(), RouteWriter::kMaxBatchSize));
    progress_count_.add();
    if (is_added) installed_routes_.insert(batch.begin(), batch.end());
    changed_count += writer_.write_batch(batch, is_added);
    for (const Route& route : batch.first(is_added ? 0 : batch.size())) installed_routes_.erase(route);
    routes = routes.subspan(batch.size());
  }
  return changed_count;
}

}  // namespace ftnat::attach
