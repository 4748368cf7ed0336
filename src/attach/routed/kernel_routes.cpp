#include "attach/routed/kernel_routes.h"

#include <linux/filter.h>
#include <netlink/msg.h>
#include <netlink/route/neighbour.h>

#include <set>

#include "attach/routed/kernel_table.h"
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

KernelRoutes::KernelRoutes(const port::Interface& interface, std::uint32_t table,
                           const AddressSet& destinations)
    : interface_index_(interface.index),
      table_(table),
      route_events_(
          subscribe_to_events({RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV4_IFADDR, RTNLGRP_LINK, RTNLGRP_NEXTHOP})),
      neighbour_events_(subscribe_to_events({RTNLGRP_NEIGH})),
      source_mac_(interface.mac, {.requires_switch_filter = false}, 0),
      update_step_(fmt::format("reading the routes of {} in table {}", interface.name, table)) {
  set_destinations(destinations);
  publish_snapshot({}, 0);
}

void KernelRoutes::ignore_route_writer(std::uint32_t port_id) {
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

MonotonicNs KernelRoutes::step(MonotonicNs now_ns) {
  are_routes_stale_ |= discard_events(
      route_events_.get(), [this](nlmsghdr* event) { return can_change_kernel_table(event, table_); });
  const bool should_probe = are_routes_stale_ || now_ns >= next_probe_ns_;
  if (should_probe) next_probe_ns_ = now_ns + kGatewayConfirmIntervalNs;
  if (discard_events(neighbour_events_.get(), [](nlmsghdr*) { return true; }) || should_probe) {
    update_step_.run([&] {
      if (are_routes_stale_) routes_ = read_kernel_table(table_, interface_index_);
      Neighbours gateway_macs = read_gateway_macs(should_probe);
      if (std::exchange(are_routes_stale_, false) || gateway_macs != snapshot_.get()->gateway_macs)
        publish_snapshot(std::move(gateway_macs), now_ns);
    });
  }
  if ((next_ready_ns_ && now_ns >= *next_ready_ns_) || next_destinations_.get() != destinations_)
    publish_snapshot(snapshot_.get()->gateway_macs, now_ns);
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
  destinations_ = next_destinations_.get();
  std::uint64_t address_count = 0;
  for (const auto& [prefix, gateways] : routes)
    address_count += count_common_addresses(*destinations_, prefix);
  const bool has_routes = !routes.empty();
  // The other routes still hide shorter prefixes. Their frames are dropped, or wait for a gateway's address.
  routes.insert(routes_.begin(), routes_.end());
  snapshot_.set(std::make_shared<Snapshot>(Snapshot{port::RouteTable(routes), std::move(gateway_macs)}));
  version_.add();
  routed_address_count_.set(address_count);
  std::int64_t next_hop_count = 0;
  for (const auto& [prefix, gateways] : routes_) next_hop_count += std::ssize(gateways);
  next_hop_count_.set(next_hop_count);
  has_routes_.set(has_routes);
}

}  // namespace ftnat::attach
