#include "attach/routed/kernel_routes.h"

#include <netlink/msg.h>
#include <netlink/route/neighbour.h>
#include <netlink/route/route.h>

#include <set>

#include "base/socket.h"

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kGatewayConfirmIntervalNs = kSecondNs;
// A router's fence opens only once it has this node's routes too. FRR sends those about a second into a
// session.
constexpr MonotonicNs kNewGatewayDelayNs = 1500 * kMillisecondNs;
constexpr MonotonicNs kMaxRouteWaitNs = 100 * kMillisecondNs;  // The delay of a stop.

port::NetlinkPointer<nl_sock> subscribe_to_events(std::initializer_list<int> groups) {
  port::NetlinkPointer<nl_sock> socket = port::open_netlink_socket();
  for (const int group : groups)
    port::check_netlink_call(nl_socket_add_membership(socket.get(), group), "subscribing to netlink events");
  return socket;
}

// The announcer's routes have no gateway, and change in thousands. A route that replaces another may have
// removed a gateway.
bool is_irrelevant_event(nlmsghdr* message, ssize_t size) {
  return nlmsg_ok(message, static_cast<int>(size)) != 0 &&
         (message->nlmsg_type == RTM_NEWROUTE || message->nlmsg_type == RTM_DELROUTE) &&
         (message->nlmsg_flags & NLM_F_REPLACE) == 0 &&
         std::ranges::none_of(std::array{RTA_GATEWAY, RTA_MULTIPATH, RTA_NH_ID}, [&](int type) {
           return nlmsg_find_attr(message, sizeof(rtmsg), type) != nullptr;
         });
}

// Returns whether any was relevant, or the socket has overflowed.
bool discard_events(nl_sock* socket) {
  constexpr int kMaxEventCount = 4096;
  std::array<nlmsghdr, 16> buffer{};
  bool has_events = false;
  for (int index = 0; index < kMaxEventCount; ++index) {
    const ssize_t size = recv(nl_socket_get_fd(socket), buffer.data(), sizeof buffer, MSG_DONTWAIT);
    if (size < 0 && errno != ENOBUFS) break;
    has_events |= size < 0 || !is_irrelevant_event(buffer.data(), size);
  }
  return has_events;
}

// The kernel leaves out the other routes, of which the announced ones alone can be 65,536.
nl_cache* dump_interface_routes(int interface_index) {
  const port::NetlinkPointer<nl_sock> socket = port::open_netlink_socket();
  const int enabled = 1;
  check_system_call(setsockopt(nl_socket_get_fd(socket.get()), SOL_NETLINK, NETLINK_GET_STRICT_CHK, &enabled,
                               sizeof enabled),
                    "enabling netlink's dump filters");
  struct {
    rtmsg header;
    rtattr attribute;
    int interface_index;
  } request{{.rtm_family = AF_INET}, {RTA_LENGTH(sizeof(int)), RTA_OIF}, interface_index};
  port::check_netlink_call(nl_send_simple(socket.get(), RTM_GETROUTE, NLM_F_DUMP, &request, sizeof request),
                           "RTM_GETROUTE");
  nl_cache* cache = nullptr;
  port::check_netlink_call(rtnl_route_alloc_cache(nullptr, AF_INET, 0, &cache), "allocating a route cache");
  port::NetlinkPointer<nl_cache> owner(cache);
  port::check_netlink_call(nl_cache_pickup(socket.get(), cache), "RTM_GETROUTE");
  return owner.release();
}

// `prefixes` are disjoint and sorted.
std::uint64_t count_common_addresses(const std::vector<Ipv4Prefix>& prefixes, const Ipv4Prefix& prefix) {
  auto element = std::ranges::lower_bound(prefixes, prefix.address, {}, &Ipv4Prefix::address);
  if (element != prefixes.begin() && std::prev(element)->contains(prefix.address))
    return prefix.get_address_count();
  std::uint64_t count = 0;
  for (; element != prefixes.end() && prefix.contains(element->address); ++element)
    count += element->get_address_count();
  return std::min<std::uint64_t>(count, prefix.get_address_count());
}

}  // namespace

// The kernel reports no route that it removes with an address or a link.
KernelRoutes::KernelRoutes(const port::Interface& interface, std::uint32_t table,
                           const AddressSet& destinations)
    : interface_index_(interface.index),
      table_(table),
      destinations_(destinations.get_prefixes()),
      route_events_(subscribe_to_events({RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV4_IFADDR, RTNLGRP_LINK})),
      neighbour_events_(subscribe_to_events({RTNLGRP_NEIGH})),
      source_mac_(interface.mac, {.requires_switch_filter = false}, 0),
      update_step_(fmt::format("reading the routes of {} in table {}", interface.name, table)) {
  publish_snapshot({}, 0);
}

MonotonicNs KernelRoutes::step(MonotonicNs now_ns) {
  are_routes_stale_ |= discard_events(route_events_.get());
  const bool should_probe = are_routes_stale_ || now_ns >= next_probe_ns_;
  if (should_probe) next_probe_ns_ = now_ns + kGatewayConfirmIntervalNs;
  if (discard_events(neighbour_events_.get()) || should_probe) {
    update_step_.run([&] {
      if (are_routes_stale_) read_routes();
      Neighbours gateway_macs = read_gateway_macs(should_probe);
      if (std::exchange(are_routes_stale_, false) || gateway_macs != snapshot_.get()->gateway_macs)
        publish_snapshot(std::move(gateway_macs), now_ns);
    });
  }
  if (next_ready_ns_ && now_ns >= *next_ready_ns_) publish_snapshot(snapshot_.get()->gateway_macs, now_ns);
  progress_count_.add();
  return now_ns + kMaxRouteWaitNs;
}

void KernelRoutes::wait_for_work(MonotonicNs timeout_ns) {
  std::array descriptors = {pollfd{nl_socket_get_fd(route_events_.get()), POLLIN, 0},
                            pollfd{nl_socket_get_fd(neighbour_events_.get()), POLLIN, 0}};
  wait_for_events(descriptors, timeout_ns);
}

std::shared_ptr<const port::RouteTable> KernelRoutes::get_routes() const {
  const std::shared_ptr<const Snapshot> snapshot = snapshot_.get();
  return {snapshot, &snapshot->routes};
}

std::optional<port::MacAddress> KernelRoutes::resolve_neighbour(const port::NextHop& hop) {
  const std::shared_ptr<const Snapshot> snapshot = snapshot_.get();
  const auto entry = snapshot->gateway_macs.find(hop.address);
  return entry == snapshot->gateway_macs.end() ? std::nullopt : std::optional(entry->second);
}

std::vector<Ipv4Address> KernelRoutes::list_gateways() const {
  const std::shared_ptr<const Snapshot> snapshot = snapshot_.get();
  std::vector<Ipv4Address> gateways;
  gateways.reserve(snapshot->gateway_macs.size());
  for (const auto& [gateway, mac] : snapshot->gateway_macs) gateways.push_back(gateway);
  return gateways;
}

void KernelRoutes::read_routes() {
  nl_cache* cache = dump_interface_routes(interface_index_);
  routes_.clear();
  port::consume_cache<rtnl_route>(cache, [&](rtnl_route* route) {
    if (rtnl_route_get_table(route) != table_) return;
    std::vector<Ipv4Address> gateways;
    for (int index = 0; index < rtnl_route_get_nnexthops(route); ++index) {
      rtnl_nexthop* hop = rtnl_route_nexthop_n(route, index);
      const Ipv4Address gateway = port::convert_netlink_address(rtnl_route_nh_get_gateway(hop));
      if (gateway != Ipv4Address{} && rtnl_route_nh_get_ifindex(hop) == interface_index_ &&
          (rtnl_route_nh_get_flags(hop) & (RTNH_F_DEAD | RTNH_F_LINKDOWN)) == 0)
        gateways.push_back(gateway);
    }
    const nl_addr* destination = rtnl_route_get_dst(route);
    const Ipv4Prefix prefix{port::convert_netlink_address(destination),
                            static_cast<std::uint8_t>(nl_addr_get_prefixlen(destination))};
    if (!gateways.empty()) routes_.emplace(prefix, gateways);  // The lowest metric comes first.
  });
}

KernelRoutes::Neighbours KernelRoutes::read_gateway_macs(bool should_probe) {
  std::set<Ipv4Address> unconfirmed_gateways;
  for (const auto& [prefix, gateways] : routes_)
    unconfirmed_gateways.insert(gateways.begin(), gateways.end());
  nl_cache* cache = nullptr;
  port::check_netlink_call(rtnl_neigh_alloc_cache(request_socket_.get(), &cache), "RTM_GETNEIGH");
  Neighbours gateway_macs;
  port::consume_cache<rtnl_neigh>(cache, [&](rtnl_neigh* neighbour) {
    const Ipv4Address address = port::convert_netlink_address(rtnl_neigh_get_dst(neighbour));
    const nl_addr* mac = rtnl_neigh_get_lladdr(neighbour);
    if (rtnl_neigh_get_ifindex(neighbour) != interface_index_ || mac == nullptr ||
        !unconfirmed_gateways.contains(address))
      return;
    std::memcpy(gateway_macs[address].data(), nl_addr_get_binary_addr(mac), sizeof(port::MacAddress));
    if ((rtnl_neigh_get_state(neighbour) & NUD_STALE) == 0) unconfirmed_gateways.erase(address);
  });
  if (!should_probe) return gateway_macs;
  for (const Ipv4Address gateway : unconfirmed_gateways) {
    const port::NetlinkPointer<rtnl_neigh> neighbour(rtnl_neigh_alloc());
    rtnl_neigh_set_ifindex(neighbour.get(), interface_index_);
    rtnl_neigh_set_dst(neighbour.get(), port::build_netlink_address({gateway, 32}).get());
    rtnl_neigh_set_flags(neighbour.get(), NTF_USE);
    rtnl_neigh_add(request_socket_.get(), neighbour.get(),
                   NLM_F_CREATE);  // The next probe retries a failure.
  }
  return gateway_macs;
}

// A route keeps its oldest gateways, and those that are no longer new.
void KernelRoutes::remove_new_gateways(port::Routes& routes, MonotonicNs now_ns) {
  std::map<Ipv4Address, MonotonicNs> previous_times_ns = std::exchange(ready_times_ns_, {});
  next_ready_ns_.reset();
  for (auto& [prefix, gateways] : routes) {
    MonotonicNs oldest_ns = std::numeric_limits<MonotonicNs>::max();
    for (const Ipv4Address gateway : gateways) {
      const MonotonicNs ready_ns =
          previous_times_ns.emplace(gateway, now_ns + kNewGatewayDelayNs).first->second;
      ready_times_ns_[gateway] = ready_ns;
      oldest_ns = std::min(oldest_ns, ready_ns);
      if (ready_ns > now_ns) next_ready_ns_ = std::min(next_ready_ns_.value_or(ready_ns), ready_ns);
    }
    std::erase_if(gateways, [&](Ipv4Address gateway) {
      return ready_times_ns_.at(gateway) > std::max(oldest_ns, now_ns);
    });
  }
}

void KernelRoutes::publish_snapshot(Neighbours gateway_macs, MonotonicNs now_ns) {
  port::Routes routes = routes_;
  for (auto& [prefix, gateways] : routes)
    std::erase_if(gateways, [&](Ipv4Address gateway) { return !gateway_macs.contains(gateway); });
  std::erase_if(routes, [](const auto& route) { return route.second.empty(); });
  remove_new_gateways(routes, now_ns);
  snapshot_.set(std::make_shared<Snapshot>(Snapshot{port::RouteTable(routes), std::move(gateway_macs)}));
  version_.add();
  std::uint64_t address_count = 0;
  for (const auto& [prefix, gateways] : routes)
    address_count += count_common_addresses(destinations_, prefix);
  routed_address_count_.set(address_count);
  std::int64_t next_hop_count = 0;
  for (const auto& [prefix, gateways] : routes_) next_hop_count += std::ssize(gateways);
  next_hop_count_.set(next_hop_count);
  has_routes_.set(!routes.empty());
}

}  // namespace ftnat::attach
