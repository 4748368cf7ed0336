// Steering and the fence for a node that has its own addresses, and BGP sessions with BFD to the routers on
// each side. A routing daemon has the sessions. docs/deploy/routed.md describes that network.
//
// The routers fence: they accept a node's packets only while it announces routes. The daemon would keep
// announcing those of a paused node, so it gets BFD and BGP packets only while the link thread runs and no
// worker holds an old fence token. The sessions end one BFD detection time later.
// IPv6 routes share those sessions, since the kernel gets no other IPv6 than ICMPv6 (port/xdp/steering.h).
#pragma once

#include "attach/attachment.h"
#include "attach/routed/kernel_routes.h"
#include "attach/routed/route_announcer.h"
#include "attach/routed/router_prober.h"
#include "attach/routed/session_monitor.h"
#include "port/silence_timer.h"
#include "port/stall_timer.h"
#include "port/xdp/xdp_devices.h"

namespace ftnat::attach {

class RoutedAttachment final : public Attachment {
 public:
  // get_oldest_token_ns() is the minimum of the workers' EthernetQueue::get_token_ns().
  RoutedAttachment(const port::XdpDevices& devices, const port::XdpSettings& settings,
                   const AddressSet& inside_addresses, NodeIndex self,
                   std::function<MonotonicNs()> get_oldest_token_ns);

  [[nodiscard]] port::NextHopResolvers get_resolvers() override { return {&routes_[0], &routes_[1]}; }
  [[nodiscard]] std::vector<Task*> get_tasks() override {
    return {&routes_[0], &routes_[1], &probers_[0], &probers_[1], &announcer_, &sessions_[0], &sessions_[1]};
  }
  void set_announced_prefixes(const std::vector<Ipv4Prefix>& prefixes) override;
  void set_early_prefixes(const std::vector<Ipv4Prefix>& prefixes) override {
    announcer_.set_early_prefixes(prefixes);
  }
  [[nodiscard]] std::optional<std::size_t> get_max_prefix_count() const override {
    if (!sessions_[1].has_route_fence()) return std::nullopt;
    return kMaxRouteFencedPrefixCount;
  }
  void set_inside_addresses(const AddressSet& addresses) override { routes_[0].set_destinations(addresses); }
  void set_nat64(const Ipv6Prefix& prefix, const std::vector<Ipv6Prefix>& inside_prefixes) override;
  void set_mtus(port::SideMtus mtus) override;

  void send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) override;
  std::string_view get_path_fault(MonotonicNs now_ns) override;
  PathQuality get_path_quality() override { return quality_; }
  Epoch get_fence_epoch() override { return 0; }  // A router records none.

 private:
  struct BfdMonitor {
    std::uint64_t packet_count = 0;
    port::SilenceTimer silence;
  };

  // Those that may carry traffic in either direction: the gateways, and the routers whose BFD is up.
  std::vector<RouterAddresses> list_routers(std::size_t side);
  void update_node_need(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns);
  void update_quality(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns);
  // On both sides, since the daemon may be busy with the large table of one.
  [[nodiscard]] UnsentChange get_unsent_change() const {
    return std::min(sessions_[0].get_unsent_change(), sessions_[1].get_unsent_change());
  }
  void update_bfd(Health health, MonotonicNs now_ns);

  const port::XdpDevices& devices_;
  const NodeIndex self_;
  const std::function<MonotonicNs()> get_oldest_token_ns_;
  std::array<KernelRoutes, 2> routes_;  // By Side, like the other arrays.
  std::array<RouterProber, 2> probers_;
  std::array<BfdMonitor, 2> bfd_monitors_;
  RouteAnnouncer announcer_;
  std::array<SessionMonitor, 2> sessions_;
  port::StallTimer announcer_stall_;
  std::array<port::StallTimer, 2> routes_stalls_;
  std::array<port::StallTimer, 2> prober_stalls_;
  std::array<port::StallTimer, 2> session_stalls_;
  Relaxed<bool> needs_ipv6_;             // The policy has NAT64.
  Relaxed<std::uint32_t> member_id_;     // See ProbeTag.
  port::HoldDownTimer nat64_hold_down_;  // A cold standby has no routes, and so cannot probe.
  port::SilenceTimer peer_outage_;
  port::PathJudge judge_{describe_link};
  PathQuality quality_;
  MetricPolicy metric_policy_{self_};
  MonotonicNs missing_routes_deadline_ns_ = 0;
  MonotonicNs next_bfd_update_ns_ = 0;
};

}  // namespace ftnat::attach
