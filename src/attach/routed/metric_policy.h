// Chooses the metric of a node's routes, which its routing daemon announces as their MED. The routers hash
// flows over the nodes with the lowest. No I/O and no clock.
//
// The routers keep a silent node's routes until BFD expires. A node *outranks* that peer by announcing
// kSurvivor, and a node that hears of this *follows*, so that no node gets all of the traffic. BFD remains
// the fence, so a false alarm only moves flows. For example, with an election timeout of 3 ms:
//
//      0 ms  c crashes. All three have kPreferred.
//      3 ms  a and b suspect c.
//      7 ms  a outranks c, and b does too or follows. Both have kSurvivor, and get c's flows.
//    300 ms  The routers remove c's routes.
//      5 s   c has restarted and is healthy. a and b return to kPreferred.
//
// They stay at kSurvivor while neither reaches c, whose routing daemon may have kept its routes. After a cut
// between only two nodes they return after 750 ms, so that they can outrank the next silent node.
#pragma once

#include <optional>

#include "base/forwarding.h"
#include "port/silence_timer.h"

namespace ftnat::attach {

enum class RouteMetric : std::uint32_t {
  kNoRoutes = 0,
  kSurvivor = 5,
  kPreferred = 10,
  kDegraded = 20,
  kImpaired = 25,
  kDraining = 30,
  kStarting = 40
};

struct MetricDecision {
  RouteMetric metric = RouteMetric::kNoRoutes;
  std::optional<NodeIndex> outranked_node;  // See PathQuality.
  // The two survivors write their prefixes from opposite ends, so that a router has moved all of them once it
  // has applied half of the updates.
  bool is_order_reversed = false;
};

class MetricPolicy {
 public:
  explicit MetricPolicy(NodeIndex self) : self_(self) {}

  // Call it with each heartbeat. prefix_count is that of the outside's routes, or empty until they are known.
  MetricDecision choose_metric(const SteeringHeartbeat& heartbeat, bool is_impaired,
                               std::optional<std::int64_t> prefix_count, MonotonicNs now_ns);

 private:
  struct Peer {
    port::SilenceTimer suspicion;
    MonotonicNs route_expiry_ns =
        0;  // If it has been silent since, its routes attract no traffic after this.
    MonotonicNs follow_end_ns = 0;
  };

  void record_peers(const SteeringHeartbeat& heartbeat, MonotonicNs route_lifetime_ns, MonotonicNs now_ns);
  void update_silent_peer(const SteeringHeartbeat& heartbeat, MonotonicNs update_ns, MonotonicNs now_ns);
  // From the node's own condition. Never kSurvivor.
  RouteMetric choose_own_metric(const SteeringHeartbeat& heartbeat, bool is_impaired, MonotonicNs update_ns,
                                MonotonicNs now_ns);

  const NodeIndex self_;
  std::array<Peer, kGroupSize> peers_;  // By node index.
  std::optional<NodeIndex> silent_peer_;
  MonotonicNs outrank_end_ns_ = 0;
  MonotonicNs peer_start_end_ns_ = 0;  // Of silent_peer_, after it was withdrawn.
  MonotonicNs preference_expiry_ns_ = 0;
  MonotonicNs start_end_ns_ = 0;
  MonotonicNs drain_end_ns_ = 0;
};

}  // namespace ftnat::attach
