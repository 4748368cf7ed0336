// The next hops of one side, from the kernel: the routes of one table (kernel_table.h), and the MAC addresses
// of their gateways. A route is usable if the kernel knows one of those.
#pragma once

#include "base/address_set.h"
#include "base/background_loop.h"
#include "base/task.h"
#include "port/ethernet/next_hop.h"
#include "port/xdp/interface.h"
#include "port/xdp/netlink.h"

namespace ftnat::attach {

// As a task it reads the tables again whenever the kernel reports a change. Any thread may call the other
// methods.
class KernelRoutes final : public Task, public port::NextHopResolver {
 public:
  // `destinations` are the addresses to which the side may have to deliver packets.
  KernelRoutes(const port::Interface& interface, std::uint32_t table, const AddressSet& destinations);

  // The route changes of that netlink socket no longer wake the task. They must not affect the next hops.
  void ignore_route_writer(std::uint32_t port_id);
  // The next step counts the routed addresses again.
  void set_destinations(const AddressSet& destinations) {
    next_destinations_.set(std::make_shared<const std::vector<Ipv4Prefix>>(destinations.get_prefixes()));
  }

  MonotonicNs step(MonotonicNs now_ns) override;
  void wait_for_work(MonotonicNs timeout_ns) override;

  [[nodiscard]] std::shared_ptr<const port::RouteTable> get_routes() const override;
  std::optional<port::MacAddress> resolve_neighbour(const port::NextHop& hop) override;
  [[nodiscard]] std::uint64_t get_version() const override { return version_.get(); }
  [[nodiscard]] port::SourceMac& get_source_mac() override { return source_mac_; }
  // Whether any route is usable.
  [[nodiscard]] bool has_routes() const { return has_routes_.get(); }
  // Of `destinations`, summed over the usable routes: an aggregate does not replace a more specific route.
  [[nodiscard]] std::uint64_t get_routed_address_count() const { return routed_address_count_.get(); }
  // Summed over the routes.
  [[nodiscard]] std::int64_t get_next_hop_count() const { return next_hop_count_.get(); }
  // Those whose MAC address is known.
  [[nodiscard]] std::vector<Ipv4Address> list_gateways() const;
  [[nodiscard]] std::uint64_t get_progress_count() const { return progress_count_.get(); }

 private:
  using Neighbours = std::map<Ipv4Address, port::MacAddress>;
  struct Snapshot {
    port::RouteTable routes;
    Neighbours gateway_macs;
  };

  void remove_new_gateways(port::Routes& routes, MonotonicNs now_ns);
  // With should_probe, the kernel resolves or confirms each gateway: it does not see the workers' frames.
  Neighbours read_gateway_macs(bool should_probe);
  void publish_snapshot(Neighbours gateway_macs, MonotonicNs now_ns);

  const int interface_index_;
  const std::uint32_t table_;
  std::shared_ptr<const std::vector<Ipv4Prefix>> destinations_;  // Disjoint and sorted.
  SharedValue<std::shared_ptr<const std::vector<Ipv4Prefix>>> next_destinations_;
  const port::NetlinkPointer<nl_sock> request_socket_ = port::open_netlink_socket();
  const port::NetlinkPointer<nl_sock> route_events_;
  const port::NetlinkPointer<nl_sock> neighbour_events_;
  port::SourceMac source_mac_;
  RetriedStep update_step_;
  port::Routes routes_;                                // With the unresolved gateways.
  std::map<Ipv4Address, MonotonicNs> ready_times_ns_;  // By gateway: when it stops being new.
  std::optional<MonotonicNs> next_ready_ns_;
  bool are_routes_stale_ = true;
  MonotonicNs next_probe_ns_ = 0;
  SharedValue<std::shared_ptr<const Snapshot>> snapshot_;
  Counter version_;  // Follows snapshot_, whose lock orders its contents.
  Relaxed<bool> has_routes_;
  Counter progress_count_;
  Counter routed_address_count_;
  Relaxed<std::int64_t> next_hop_count_;
};

}  // namespace ftnat::attach
