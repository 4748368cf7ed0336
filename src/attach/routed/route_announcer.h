// Writes the routes that the routing daemon announces: a default route and any NAT64 prefix in the inside's
// table, and the pool in the outside's. Their metric is the node's preference.
//
// No packet follows these routes. They point at a TUN device, so that the kernel removes them with the device
// when the process ends, however it ends.
#pragma once

#include <map>
#include <set>

#include "attach/routed/route_writer.h"
#include "attach/routed/zebra_guard.h"
#include "base/address_set.h"
#include "base/background_loop.h"
#include "base/file_descriptor.h"
#include "base/task.h"
#include "base/threads.h"
#include "port/xdp/netlink.h"
#include "port/xdp/xdp_settings.h"

namespace ftnat::attach {

// The start of a node's routes, or of their drain. The two alternate.
struct RouteTransition {
  MonotonicNs time_ns = 0;  // Before the first of them was written.
  bool is_drain = true;
};

// As a task it changes the routes, which can block. The setters never wait for it.
class RouteAnnouncer final : public Task {
 public:
  // Each route has settings.group_id as its realm, which the routing daemon turns into a community.
  RouteAnnouncer(const std::array<port::Interface, 2>& interfaces, const port::XdpSettings& settings);

  MonotonicNs step(MonotonicNs now_ns) override;

  void set_metric(const MetricDecision& decision);
  void set_outside_prefixes(const std::vector<Ipv4Prefix>& prefixes);
  void set_nat64_prefix(const std::optional<Ipv6Prefix>& prefix);
  // Announces those that the outside prefixes do not cover too, for at most ten seconds.
  void set_early_prefixes(const std::vector<Ipv4Prefix>& prefixes);
  [[nodiscard]] bool has_outside_prefixes() const { return has_outside_prefixes_; }
  [[nodiscard]] std::int64_t get_prefix_count() const { return prefix_count_.get(); }
  // Empty while the node has no routes.
  [[nodiscard]] std::optional<Ipv6Prefix> get_announced_nat64_prefix() const {
    return metric_.get() == RouteMetric::kNoRoutes ? std::nullopt : nat64_prefix_.get();
  }
  // The last one that has been written completely.
  [[nodiscard]] RouteTransition get_transition() const { return transition_.get(); }
  [[nodiscard]] ZebraGuard& get_zebra_guard() { return zebra_guard_; }
  [[nodiscard]] std::uint32_t get_netlink_port_id() const { return writer_.get_port_id(); }
  [[nodiscard]] bool is_failing() const { return is_failing_.get(); }
  [[nodiscard]] std::uint64_t get_progress_count() const { return progress_count_.get(); }

 private:
  using Route = AnnouncedRoute;

  void update_prefixes(MonotonicNs now_ns);
  // Sorted.
  [[nodiscard]] std::vector<Route> list_routes(RouteMetric metric) const;
  void replace_routes(RouteMetric metric);
  void repair_routes();
  // Returns how many have changed the kernel's tables.
  std::size_t write_routes(std::span<const Route> routes, bool is_added);

  const std::uint32_t inside_table_;
  const std::uint32_t outside_table_;
  const FileDescriptor device_;
  const port::NetlinkPointer<nl_sock> socket_ = port::open_netlink_socket();
  const int device_index_;
  RouteWriter writer_;
  ZebraGuard zebra_guard_;
  RetriedStep update_step_{"writing the announced routes"};
  std::set<Route> installed_routes_;  // After a failed step, the kernel may lack some of them.
  Relaxed<RouteMetric> metric_;
  Relaxed<bool> is_order_reversed_;
  SharedValue<RouteTransition> transition_;
  SharedValue<std::vector<Ipv4Prefix>> outside_prefixes_;
  SharedValue<std::optional<Ipv6Prefix>> nat64_prefix_;
  std::atomic<bool> has_outside_prefixes_{false};  // Sequentially consistent: it follows outside_prefixes_.
  std::map<Ipv4Prefix, MonotonicNs> prefix_expiries_ns_;  // Of the announced ones.
  SharedValue<std::vector<Ipv4Prefix>> requested_early_prefixes_;
  std::atomic<bool> has_early_request_{false};  // Sequentially consistent: it follows those prefixes.
  std::vector<Ipv4Prefix> early_prefixes_;
  MonotonicNs early_expiry_ns_ = 0;
  std::atomic<bool> has_change_{false};  // Sequentially consistent: the task sees the metric that set it.
  MonotonicNs next_repair_ns_ = 0;
  Route last_repaired_route_;
  Relaxed<std::int64_t> prefix_count_;
  Relaxed<bool> is_failing_;
  Counter progress_count_;
};

}  // namespace ftnat::attach
