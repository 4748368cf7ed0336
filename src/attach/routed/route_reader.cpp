#include "attach/routed/route_reader.h"

#include <linux/filter.h>
#include <netlink/msg.h>
#include <netlink/route/neighbour.h>

#include <set>
#include <utility>

#include "attach/routed/kernel_table.h"

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kGatewayConfirmIntervalNs = kSecondNs;
// A router's fence opens only once it has this node's routes too. FRR sends those about a second into a
// session.
constexpr MonotonicNs kNewGatewayDelayNs = 1500 * kMillisecondNs;
// The router learns each prefix from three nodes.
constexpr MonotonicNs kPrefixLearningNs = 600 * kMicrosecondNs;

port::NetlinkPointer<nl_sock> subscribe_to_events(std::initializer_list<int> groups) {
  port::NetlinkPointer<nl_sock> socket = port::open_netlink_socket();
  for (const int group : groups)
    port::check_netlink_call(nl_socket_add_membership(socket.get(), group), "subscribing to netlink events");
  return socket;
}

// Returns whether is_relevant(nlmsghdr*) holds for any, or the socket has overflowed.
bool discard_events(nl_sock* socket, const auto& is_relevant) {
  constexpr int kMaxEventCount = 4096;
  std::array<nlmsghdr, 256> buffer{};
  bool has_events = false;
  for (int index = 0; index < kMaxEventCount; ++index) {
    const ssize_t size = recv(nl_socket_get_fd(socket), buffer.data(), sizeof buffer, MSG_DONTWAIT);
    if (size < 0 && errno != ENOBUFS) break;
    has_events |= nlmsg_ok(buffer.data(), static_cast<int>(size)) == 0 || is_relevant(buffer.data());
  }
  return has_events;
}

std::uint64_t count_subscribers(const Ipv4Prefix& prefix) { return prefix.get_address_count(); }
// In units of /64. The limit keeps a sum over nested routes from overflowing.
std::uint64_t count_subscribers(const Ipv6Prefix& prefix) {
  return std::uint64_t{1} << std::clamp(64 - prefix.length, 0, 48);
}

// `prefixes` are disjoint and sorted.
template <class Prefix>
std::uint64_t count_common_addresses(const std::vector<Prefix>& prefixes, const Prefix& prefix) {
  auto element = std::ranges::lower_bound(prefixes, prefix.address, {}, &Prefix::address);
  if (element != prefixes.begin() && std::prev(element)->contains(prefix.address))
    return count_subscribers(prefix);
  std::uint64_t count = 0;
  for (; element != prefixes.end() && prefix.contains(element->address); ++element)
    count += count_subscribers(*element);
  return std::min(count, count_subscribers(prefix));
}

}  // namespace

template <class Prefix>
RouteReader<Prefix>::RouteReader(const port::Interface& interface, std::uint32_t table)
    : interface_index_(interface.index),
      table_(table),
      route_events_(subscribe_to_events({kIsIpv4 ? RTNLGRP_IPV4_ROUTE : RTNLGRP_IPV6_ROUTE,
                                         kIsIpv4 ? RTNLGRP_IPV4_IFADDR : RTNLGRP_IPV6_IFADDR, RTNLGRP_LINK,
                                         RTNLGRP_NEXTHOP})),
      neighbour_events_(subscribe_to_events({RTNLGRP_NEIGH})),
      update_step_(
          fmt::format("reading the IPv{} routes of {} in table {}", kIsIpv4 ? 4 : 6, interface.name, table)) {
  set_destinations({});
  publish_snapshot({}, 0);
}

template <class Prefix>
void RouteReader<Prefix>::ignore_route_writer(std::uint32_t port_id) {
  // A classic BPF load is big-endian, and netlink has the host's byte order.
  std::array<sock_filter, 4> instructions = {
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(nlmsghdr, nlmsg_pid)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htonl(port_id), 0, 1), BPF_STMT(BPF_RET | BPF_K, 0),
       BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  check_system_call(setsockopt(nl_socket_get_fd(route_events_.get()), SOL_SOCKET, SO_ATTACH_FILTER, &program,
                               sizeof program),
                    "filtering netlink events");
}

template <class Prefix>
void RouteReader<Prefix>::update_routes(MonotonicNs now_ns) {
  // The kernel reports a deletion before it unlinks the route, and a dump need not wait for that. So the
  // table is read once more at the probe after its last event.
  if (discard_events(route_events_.get(),
                     [this](nlmsghdr* event) { return can_change_kernel_table(event, table_); }))
    are_routes_stale_ = needs_second_read_ = true;
  else if (now_ns >= next_probe_ns_ && std::exchange(needs_second_read_, false))
    are_routes_stale_ = true;
  const bool should_probe = are_routes_stale_ || now_ns >= next_probe_ns_;
  if (should_probe) next_probe_ns_ = now_ns + kGatewayConfirmIntervalNs;
  if (discard_events(neighbour_events_.get(), [](nlmsghdr*) { return true; }) || should_probe) {
    update_step_.run([&] {
      if (are_routes_stale_) routes_ = read_kernel_table<Prefix>(table_, interface_index_);
      Neighbours gateway_macs = read_gateway_macs(should_probe);
      if (std::exchange(are_routes_stale_, false) || gateway_macs != snapshot_.get()->gateway_macs)
        publish_snapshot(std::move(gateway_macs), now_ns);
    });
  }
  if ((next_ready_ns_ && now_ns >= *next_ready_ns_) || next_destinations_.get() != destinations_)
    publish_snapshot(snapshot_.get()->gateway_macs, now_ns);
}

template <class Prefix>
typename RouteReader<Prefix>::Neighbours RouteReader<Prefix>::read_gateway_macs(bool should_probe) {
  std::set<Address> unconfirmed_gateways;
  for (const auto& [prefix, gateways] : routes_)
    unconfirmed_gateways.insert(gateways.begin(), gateways.end());
  nl_cache* cache = nullptr;
  port::check_netlink_call(rtnl_neigh_alloc_cache(request_socket_.get(), &cache), "RTM_GETNEIGH");
  Neighbours gateway_macs;
  Ipv4Neighbours routers;
  port::consume_cache<rtnl_neigh>(cache, [&](rtnl_neigh* neighbour) {
    const nl_addr* link_address = rtnl_neigh_get_lladdr(neighbour);
    if (rtnl_neigh_get_ifindex(neighbour) != interface_index_ || link_address == nullptr) return;
    const auto mac = load_unaligned<port::MacAddress>(
        static_cast<const std::uint8_t*>(nl_addr_get_binary_addr(link_address)));
    if (!kIsIpv4 && rtnl_neigh_get_family(neighbour) == AF_INET)
      routers[port::convert_netlink_address(rtnl_neigh_get_dst(neighbour))] = mac;
    const auto address = port::convert_netlink_address<Address>(rtnl_neigh_get_dst(neighbour));
    if (!unconfirmed_gateways.contains(address)) return;
    gateway_macs[address] = mac;
    if ((rtnl_neigh_get_state(neighbour) & NUD_STALE) == 0) unconfirmed_gateways.erase(address);
  });
  std::erase_if(routers, [&](const auto& router) {
    return std::ranges::count(gateway_macs, router.second, &Neighbours::value_type::second) == 0;
  });
  ipv4_aliases_.set(std::move(routers));
  if (!should_probe) return gateway_macs;
  for (const Address gateway : unconfirmed_gateways) {
    const port::NetlinkPointer<rtnl_neigh> neighbour(rtnl_neigh_alloc());
    rtnl_neigh_set_ifindex(neighbour.get(), interface_index_);
    rtnl_neigh_set_dst(neighbour.get(),
                       port::build_netlink_address(Prefix{gateway, 8 * sizeof gateway}).get());
    rtnl_neigh_set_flags(neighbour.get(), NTF_USE);
    rtnl_neigh_add(request_socket_.get(), neighbour.get(),
                   NLM_F_CREATE);  // The next probe retries a failure.
  }
  return gateway_macs;
}

// A route keeps its oldest gateways, and those that are no longer new.
template <class Prefix>
void RouteReader<Prefix>::remove_new_gateways(port::BasicRoutes<Prefix>& routes, MonotonicNs now_ns) {
  std::map<Address, MonotonicNs> previous_times_ns = std::exchange(ready_times_ns_, {});
  next_ready_ns_.reset();
  const MonotonicNs delay_ns = kNewGatewayDelayNs + kPrefixLearningNs * announced_prefix_count_.get();
  for (auto& [prefix, gateways] : routes) {
    MonotonicNs oldest_ns = std::numeric_limits<MonotonicNs>::max();
    for (const Address gateway : gateways) {
      const MonotonicNs ready_ns = previous_times_ns.emplace(gateway, now_ns + delay_ns).first->second;
      ready_times_ns_[gateway] = ready_ns;
      oldest_ns = std::min(oldest_ns, ready_ns);
      if (ready_ns > now_ns) next_ready_ns_ = std::min(next_ready_ns_.value_or(ready_ns), ready_ns);
    }
    std::erase_if(gateways,
                  [&](Address gateway) { return ready_times_ns_.at(gateway) > std::max(oldest_ns, now_ns); });
  }
}

template <class Prefix>
void RouteReader<Prefix>::publish_snapshot(Neighbours gateway_macs, MonotonicNs now_ns) {
  port::BasicRoutes<Prefix> routes = routes_;
  for (auto& [prefix, gateways] : routes)
    std::erase_if(gateways, [&](Address gateway) { return !gateway_macs.contains(gateway); });
  std::erase_if(routes, [](const auto& route) { return route.second.empty(); });
  remove_new_gateways(routes, now_ns);
  destinations_ = next_destinations_.get();
  std::uint64_t address_count = 0;
  std::set<port::MacAddress> active_macs;
  for (const auto& [prefix, gateways] : routes) {
    address_count += count_common_addresses(*destinations_, prefix);
    for (const Address gateway : gateways) active_macs.insert(gateway_macs.at(gateway));
  }
  active_macs_.set({active_macs.begin(), active_macs.end()});
  const bool has_routes = !routes.empty();
  // The other routes still hide shorter prefixes. Their frames are dropped, or wait for a gateway's address.
  routes.insert(routes_.begin(), routes_.end());
  snapshot_.set(
      std::make_shared<Snapshot>(Snapshot{port::BasicRouteTable<Prefix>(routes), std::move(gateway_macs)}));
  version_.add();
  routed_address_count_.set(address_count);
  std::int64_t next_hop_count = 0;
  for (const auto& [prefix, gateways] : routes_) next_hop_count += std::ssize(gateways);
  next_hop_count_.set(next_hop_count);
  has_routes_.set(has_routes);
}

template class RouteReader<Ipv4Prefix>;
template class RouteReader<Ipv6Prefix>;

}  // namespace ftnat::attach
