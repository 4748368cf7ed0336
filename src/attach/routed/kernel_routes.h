// The next hops of one side, from the kernel: those of IPv4 and, on the inside of a node with NAT64, of IPv6.
#pragma once

#include "attach/routed/gateway_solicitor.h"
#include "attach/routed/nat64_prober.h"
#include "attach/routed/own_ipv6_addresses.h"
#include "attach/routed/route_reader.h"
#include "base/address_set.h"
#include "base/task.h"

namespace ftnat::attach {

// As a task it reads the tables again whenever the kernel reports a change. Any thread may call the other
// methods. Those without a comment combine the RouteReader's results of both families.
class KernelRoutes final : public Task, public port::NextHopResolver {
 public:
  // `destinations` are the addresses to which the side may have to deliver packets.
  KernelRoutes(const port::Interface& interface, std::uint32_t table, const AddressSet& destinations,
               bool reads_ipv6 = false);

  void ignore_route_writer(std::uint32_t port_id);
  // After one of these two, the next step counts the routed addresses again.
  void set_destinations(const AddressSet& destinations) {
    ipv4_.set_destinations(destinations.get_prefixes());
  }
  void set_ipv6_destinations(const std::vector<Ipv6Prefix>& destinations) {
    if (ipv6_) ipv6_->set_destinations(destinations);
  }
  void set_announced_prefix_count(std::int64_t count) { ipv4_.set_announced_prefix_count(count); }

  MonotonicNs step(MonotonicNs now_ns) override;
  void wait_for_work(MonotonicNs timeout_ns) override;

  [[nodiscard]] std::shared_ptr<const port::RouteTable> get_routes() const override;
  std::optional<port::MacAddress> resolve_neighbour(const port::NextHop& hop) override;
  [[nodiscard]] std::shared_ptr<const port::ResolvedRoutes<Ipv6Prefix>> get_ipv6_routes() const override {
    return ipv6_ ? ipv6_->get_snapshot() : nullptr;
  }
  [[nodiscard]] std::uint64_t get_version() const override {
    return ipv4_.get_version() + (ipv6_ ? ipv6_->get_version() : 0);
  }
  [[nodiscard]] port::SourceMac& get_source_mac() override { return source_mac_; }
  [[nodiscard]] bool has_ipv6_routes() const { return ipv6_ && ipv6_->has_routes(); }
  // See OwnIpv6Addresses::is_global_address_pending. Also true for a moment after the replacement of all
  // addresses that the sessions may have as their next hop.
  [[nodiscard]] bool is_ipv6_address_pending() const { return is_ipv6_address_pending_.get(); }
  [[nodiscard]] Nat64Paths get_nat64_paths(const Ipv6Prefix& prefix) const;
  [[nodiscard]] bool has_routes() const { return ipv4_.has_routes() || has_ipv6_routes(); }
  [[nodiscard]] std::uint64_t get_routed_address_count() const {
    return ipv4_.get_routed_address_count() + (ipv6_ ? ipv6_->get_routed_address_count() : 0);
  }
  [[nodiscard]] std::int64_t get_next_hop_count() const {
    return ipv4_.get_next_hop_count() + (ipv6_ ? ipv6_->get_next_hop_count() : 0);
  }
  // The gateways whose MAC address is known. Sessions and probes use IPv4, so a gateway of IPv6 routes
  // appears with its IPv4 address.
  [[nodiscard]] Ipv4Neighbours get_gateway_macs() const;
  [[nodiscard]] std::vector<Ipv4Address> list_gateways() const;
  [[nodiscard]] std::uint64_t get_progress_count() const { return progress_count_.get(); }

 private:
  // Also sets is_ipv6_address_pending_ and global_ipv6_addresses_.
  std::vector<Ipv6Address> read_own_ipv6_addresses(MonotonicNs now_ns);

  const int interface_index_;
  RouteReader<Ipv4Prefix> ipv4_;
  std::optional<RouteReader<Ipv6Prefix>> ipv6_;
  std::optional<GatewaySolicitor> solicitor_;  // With ipv6_.
  port::SourceMac source_mac_;
  // OwnIpv6Addresses::stable_global when a session may last have started.
  std::vector<Ipv6Address> next_hop_candidates_;
  std::int64_t last_next_hop_count_ = 0;
  MonotonicNs session_reset_end_ns_ = 0;
  Relaxed<bool> is_ipv6_address_pending_;
  // The last ones stay after their removal, since the routers may still have one as their next hop.
  SharedValue<std::vector<Ipv6Address>> global_ipv6_addresses_;
  Counter progress_count_;
};

}  // namespace ftnat::attach
