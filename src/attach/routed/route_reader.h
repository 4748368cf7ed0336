// One address family's part of KernelRoutes: the routes of one table (kernel_table.h), and the MAC addresses
// of their gateways. A route is usable if the kernel knows one of those.
#pragma once

#include <poll.h>

#include "base/background_loop.h"
#include "base/threads.h"
#include "port/ethernet/next_hop.h"
#include "port/xdp/interface.h"
#include "port/xdp/netlink.h"

namespace ftnat::attach {

using Ipv4Neighbours = std::map<Ipv4Address, port::MacAddress>;

// One thread calls update_routes(). Any thread may call the other methods.
template <class Prefix>
class RouteReader {
 public:
  using Snapshot = port::ResolvedRoutes<Prefix>;

  RouteReader(const port::Interface& interface, std::uint32_t table);

  // The route changes of that netlink socket are no longer events. They must not affect the next hops.
  void ignore_route_writer(std::uint32_t port_id);
  // The addresses to which the side may have to deliver packets. They are disjoint and sorted.
  void set_destinations(std::vector<Prefix> destinations) {
    next_destinations_.set(std::make_shared<const std::vector<Prefix>>(std::move(destinations)));
  }
  // A new router must learn this many prefixes before its fence passes all of this node's packets.
  void set_announced_prefix_count(std::int64_t count) { announced_prefix_count_.set(count); }
  // Reads the kernel's tables again if it has reported a change on one of the event descriptors.
  void update_routes(MonotonicNs now_ns);
  [[nodiscard]] std::array<pollfd, 2> get_event_descriptors() const {
    return {{{nl_socket_get_fd(route_events_.get()), POLLIN, 0},
             {nl_socket_get_fd(neighbour_events_.get()), POLLIN, 0}}};
  }

  [[nodiscard]] std::shared_ptr<const Snapshot> get_snapshot() const { return snapshot_.get(); }
  [[nodiscard]] std::uint64_t get_version() const { return version_.get(); }
  // For IPv6: the IPv4 neighbours that have a gateway's MAC address.
  [[nodiscard]] Ipv4Neighbours get_ipv4_aliases() const { return ipv4_aliases_.get(); }
  // Of the gateways that get traffic, unlike a new one.
  [[nodiscard]] std::vector<port::MacAddress> get_active_macs() const { return active_macs_.get(); }
  // Whether any route is usable.
  [[nodiscard]] bool has_routes() const { return has_routes_.get(); }
  // Of the destinations, summed over the usable routes: an aggregate does not replace a more specific route.
  [[nodiscard]] std::uint64_t get_routed_address_count() const { return routed_address_count_.get(); }
  // Summed over the routes.
  [[nodiscard]] std::int64_t get_next_hop_count() const { return next_hop_count_.get(); }

 private:
  using Address = port::AddressOf<Prefix>;
  using Neighbours = std::map<Address, port::MacAddress>;
  static constexpr bool kIsIpv4 = std::is_same_v<Prefix, Ipv4Prefix>;

  void remove_new_gateways(port::BasicRoutes<Prefix>& routes, MonotonicNs now_ns);
  // With should_probe, the kernel resolves or confirms each gateway: it does not see the workers' frames.
  Neighbours read_gateway_macs(bool should_probe);
  void publish_snapshot(Neighbours gateway_macs, MonotonicNs now_ns);

  const int interface_index_;
  const std::uint32_t table_;
  std::shared_ptr<const std::vector<Prefix>> destinations_;
  SharedValue<std::shared_ptr<const std::vector<Prefix>>> next_destinations_;
  const port::NetlinkPointer<nl_sock> request_socket_ = port::open_netlink_socket();
  const port::NetlinkPointer<nl_sock> route_events_;
  const port::NetlinkPointer<nl_sock> neighbour_events_;
  RetriedStep update_step_;
  port::BasicRoutes<Prefix> routes_;               // With the unresolved gateways.
  std::map<Address, MonotonicNs> ready_times_ns_;  // By gateway: when it stops being new.
  std::optional<MonotonicNs> next_ready_ns_;
  bool are_routes_stale_ = true;
  bool needs_second_read_ = false;
  MonotonicNs next_probe_ns_ = 0;
  SharedValue<std::shared_ptr<const Snapshot>> snapshot_;
  SharedValue<Ipv4Neighbours> ipv4_aliases_;
  SharedValue<std::vector<port::MacAddress>> active_macs_;
  Counter version_;  // Follows snapshot_, whose lock orders its contents.
  Relaxed<std::int64_t> announced_prefix_count_;
  Relaxed<bool> has_routes_;
  Counter routed_address_count_;
  Relaxed<std::int64_t> next_hop_count_;
};

}  // namespace ftnat::attach
