// Watches the routing daemon's sessions with the routers of one side. It finds:
//
// - Routers that would not fence this node in time, because BFD is missing or slow, or because they
//   must first remove the routes of a large pool. That includes one which the node has no route through, such
//   as a backup upstream, since it has routes to the node.
// - Routers whose BGP session has ended while their routes stay, as those of a stalled daemon do. That
//   daemon's BFD may go on. Until then, a DaemonMonitor finds it at the next change of the routes.
#pragma once

#include "attach/routed/bfd_sessions.h"
#include "attach/routed/bgp_connections.h"
#include "attach/routed/daemon_monitor.h"
#include "attach/routed/kernel_routes.h"
#include "base/file_descriptor.h"
#include "port/xdp/xdp_devices.h"

namespace ftnat::attach {

// How many of the routers in a table have no BGP session.
enum class StaleRoutes : std::uint8_t { kNone, kSome, kAll };

// As a task it reads the BFD packets and the state of the BGP sessions. Any thread may call the other
// methods.
class SessionMonitor final : public Task {
 public:
  // `devices`, `routes` and `announcer` outlive the monitor.
  SessionMonitor(const port::XdpDevices& devices, Side side, const KernelRoutes& routes,
                 const RouteAnnouncer& announcer);

  MonotonicNs step(MonotonicNs now_ns) override;

  [[nodiscard]] StaleRoutes get_stale_routes() const { return stale_routes_.get(); }
  // See PathQuality::lacks_bfd.
  [[nodiscard]] bool lacks_bfd() const { return lacks_bfd_.get(); }
  // Whether an outside router is not known to close its fence as soon as BFD expires.
  [[nodiscard]] bool has_route_fence() const { return has_route_fence_.get(); }
  [[nodiscard]] bool has_invalid_bfd_port() const { return has_invalid_bfd_port_.get(); }
  // See BfdSessions::list_active_routers.
  [[nodiscard]] RouterMacs get_active_routers() const { return active_routers_.get(); }
  [[nodiscard]] UnsentChange get_unsent_change() const { return unsent_change_.get(); }
  [[nodiscard]] std::uint64_t get_progress_count() const { return progress_count_.get(); }

 private:
  void receive_bfd_packets(MonotonicNs now_ns);
  [[nodiscard]] std::set<Ipv4Address> list_peers_without_bfd() const;
  void update_peers_without_bfd(const std::vector<Ipv4Address>& routers, MonotonicNs now_ns);
  void check_bfd(const std::vector<Ipv4Address>& routers, MonotonicNs now_ns);
  void update_stale_routes(const std::vector<Ipv4Address>& routers, MonotonicNs now_ns);

  const port::XdpDevices& devices_;
  const Side side_;
  const std::vector<Ipv4Address> own_addresses_;  // Sorted.
  const KernelRoutes& routes_;
  const RouteAnnouncer& announcer_;
  const FileDescriptor bfd_socket_;
  BfdSessions bfd_sessions_;
  DaemonMonitor daemon_monitor_;
  std::map<Ipv4Address, MonotonicNs> removal_deadlines_ns_;  // By router: for the removal of its routes.
  std::int64_t next_hop_count_ = 0;
  std::vector<Ipv4Address> scanned_routers_;  // The table's gateways at the last scan of the BGP connections.
  std::set<Ipv4Address> bgp_peers_;           // The result of that scan.
  std::set<Ipv4Address> peers_without_bfd_;
  MonotonicNs next_connection_scan_ns_ = 0;
  std::optional<MonotonicNs> bfd_warning_ns_;  // When the current fault of BFD is logged.
  Counter progress_count_;
  SharedValue<RouterMacs> active_routers_;
  Relaxed<StaleRoutes> stale_routes_;
  Relaxed<bool> lacks_bfd_;
  Relaxed<bool> has_route_fence_;
  Relaxed<bool> has_invalid_bfd_port_;
  Relaxed<UnsentChange> unsent_change_;
};

}  // namespace ftnat::attach
