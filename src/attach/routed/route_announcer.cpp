#include "attach/routed/route_announcer.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netlink/route/link.h>
#include <netlink/route/route.h>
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
      realm_(settings.group_id),
      device_(open_file("/dev/net/tun", O_RDWR)),
      device_index_(create_tun_device(device_)),
      zebra_guard_(interfaces) {}

void RouteAnnouncer::set_metric(RouteMetric metric) {
  if (metric == metric_.get()) return;
  metric_.set(metric);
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

void RouteAnnouncer::set_early_prefixes(const std::vector<Ipv4Prefix>& prefixes) {
  requested_early_prefixes_.set(prefixes);
  has_early_request_ = true;
  has_change_ = true;
  wake();
}

MonotonicNs RouteAnnouncer::step(MonotonicNs now_ns) {
  progress_count_.add();
  zebra_guard_.check_zebra(transition_.get().is_drain, now_ns);
  if (!has_change_.exchange(false) && now_ns < next_repair_ns_) return now_ns + kAnnouncerStepIntervalNs;
  next_repair_ns_ = now_ns + kRouteRepairIntervalNs;
  update_prefixes(now_ns);
  std::set<Route> routes;
  const RouteMetric metric = metric_.get();
  if (metric != RouteMetric::kNoRoutes) {
    routes.insert({inside_table_, {}, metric});
    for (const auto& [prefix, expiry_ns] : prefix_expiries_ns_)
      routes.insert({outside_table_, prefix, metric});
    for (const Ipv4Prefix& prefix : early_prefixes_) routes.insert({outside_table_, prefix, metric});
  }
  is_failing_.set(!update_step_.run([&] {
    set_link_up(socket_.get(), device_index_);
    for (const Route& route : routes) {
      if (!installed_routes_.contains(route)) change_route(route, true);
    }
    for (const Route& route : std::set(installed_routes_)) {
      if (!routes.contains(route)) change_route(route, false);
    }
    const bool is_drain = metric == RouteMetric::kDraining || metric == RouteMetric::kNoRoutes;
    if (is_drain != transition_.get().is_drain) transition_.set({now_ns, is_drain});
    repair_routes();
  }));
  return now_ns + kAnnouncerStepIntervalNs;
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
  auto route =
      next_repaired_route_ ? installed_routes_.lower_bound(*next_repaired_route_) : installed_routes_.end();
  bool was_missing = false;
  for (std::size_t count = 0; count < installed_routes_.size() && (was_missing || count < kMaxTestedCount);
       ++count) {
    if (route == installed_routes_.end()) route = installed_routes_.begin();
    next_repaired_route_ = *route;
    was_missing |= change_route(*route++, true);
  }
}

bool RouteAnnouncer::change_route(const Route& route, bool is_added) {
  progress_count_.add();
  const port::NetlinkPointer<rtnl_route> message(rtnl_route_alloc());
  rtnl_route_set_table(message.get(), route.table);
  rtnl_route_set_dst(message.get(), port::build_netlink_address(route.prefix).get());
  // With the scope of a link, the kernel would resolve the gateways of other routes through this one.
  rtnl_route_set_scope(message.get(), RT_SCOPE_UNIVERSE);
  rtnl_route_set_priority(message.get(), static_cast<std::uint32_t>(route.metric));
  rtnl_nexthop* hop = rtnl_route_nh_alloc();
  rtnl_route_nh_set_ifindex(hop, device_index_);
  rtnl_route_nh_set_realms(hop, realm_);
  rtnl_route_add_nexthop(message.get(), hop);
  if (is_added) {
    const int result = rtnl_route_add(socket_.get(), message.get(), 0);
    if (result != -NLE_EXIST) port::check_netlink_call(result, "adding " + to_string(route.prefix));
    installed_routes_.insert(route);
    return result == 0;
  }
  const int result = rtnl_route_delete(socket_.get(), message.get(), 0);
  if (result != -NLE_OBJ_NOTFOUND) port::check_netlink_call(result, "removing " + to_string(route.prefix));
  installed_routes_.erase(route);
  return result == 0;
}

}  // namespace ftnat::attach
