#include "attach/routed/metric_policy.h"

#include <algorithm>

namespace ftnat::attach {
namespace {

// BGP is too slow to steer around a shorter delay.
constexpr MonotonicNs kMinDegradedDurationNs = 100 * kMillisecondNs;
// A withdrawn node keeps its routes for this long, so that the fence passes the packets that it still gets.
constexpr MonotonicNs kDrainDurationNs = ForwardingLimits().hold_limit_ns;
// New routes have the worst metric for this long, so that the fence on one side is open before the other side
// sends traffic.
constexpr MonotonicNs kStartDurationNs = 100 * kMillisecondNs;
// The routers fence a silent node within the read lease, and this leaves them time to remove its routes. One
// that the third node still reaches is running, and sets its own metric.
constexpr MonotonicNs kSilentRouteLifetimeNs = ForwardingLimits().read_lease_ns / 2 * 3;
// Those three durations grow by this for each announced prefix, which the kernel, the daemon and the routers
// rewrite.
constexpr MonotonicNs kPrefixUpdateNs = 200 * kMicrosecondNs;
constexpr std::int64_t kMaxSmallPoolPrefixCount = 1024;          // Up to this many, the durations suffice.
constexpr MonotonicNs kMaxSuspicionStepNs = 3 * kMillisecondNs;  // Longer than any heartbeat interval.

// Shorter suspicions are routine with the adaptive election timeout, and each would cost two BGP UPDATEs. A
// timeout that a recent restart has raised already covers a part of this wait: with an election timeout of 2
// to 3.3 ms, a peer is outranked after a silence of 6 to 6.3 ms.
MonotonicNs get_min_suspicion_ns(const SteeringHeartbeat& heartbeat) {
  return std::clamp(5500 * kMicrosecondNs - heartbeat.timeout_ns, 3 * kMillisecondNs, 4 * kMillisecondNs);
}

}  // namespace

MetricDecision MetricPolicy::choose_metric(const SteeringHeartbeat& heartbeat, bool is_impaired,
                                           std::optional<std::int64_t> prefix_count, MonotonicNs now_ns) {
  const MonotonicNs update_ns =
      prefix_count > kMaxSmallPoolPrefixCount ? kPrefixUpdateNs * prefix_count.value_or(0) : 0;
  record_peers(heartbeat, kSilentRouteLifetimeNs + update_ns, now_ns);
  update_silent_peer(heartbeat, update_ns, now_ns);
  const Health health = heartbeat.nodes[self_].health;
  if (health == Health::kWithdrawn || !prefix_count)
    return {now_ns < drain_end_ns_ ? RouteMetric::kDraining : RouteMetric::kNoRoutes};
  const RouteMetric metric = choose_own_metric(heartbeat, is_impaired, update_ns, now_ns);
  // After a slow election the survivors are kRecovering, and kDegraded would rank them below the silent peer.
  const bool can_attract_traffic = metric == RouteMetric::kPreferred ||
                                   (metric == RouteMetric::kDegraded && health == Health::kRecovering);
  const auto* followed_peer =
      std::ranges::find_if(peers_, [&](const Peer& peer) { return now_ns < peer.follow_end_ns; });
  if (!can_attract_traffic || (!silent_peer_ && followed_peer == peers_.end())) return {metric};
  const auto other_survivor = static_cast<NodeIndex>(silent_peer_ ? kGroupSize - self_ - *silent_peer_
                                                                  : followed_peer - peers_.begin());
  return {RouteMetric::kSurvivor, silent_peer_, self_ > other_survivor};
}

// What a suspected peer last announced stays in force, like its routes.
void MetricPolicy::record_peers(const SteeringHeartbeat& heartbeat, MonotonicNs route_lifetime_ns,
                                MonotonicNs now_ns) {
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (node == self_) continue;
    const ForwarderState& state = heartbeat.nodes[node];
    Peer& peer = peers_[node];
    // The routes of a process that has ended stay if its routing daemon has failed too.
    if (state.health != Health::kWithdrawn && (!state.is_suspected || heartbeat.is_unreachable[node]))
      peer.route_expiry_ns = now_ns + route_lifetime_ns;
    if (state.is_suspected) {
      peer.suspicion.advance_to(now_ns, kMaxSuspicionStepNs);
      continue;
    }
    peer.suspicion.restart(now_ns);
    peer.follow_end_ns = state.outranks_third_node ? now_ns + route_lifetime_ns : 0;
  }
}

void MetricPolicy::update_silent_peer(const SteeringHeartbeat& heartbeat, MonotonicNs update_ns,
                                      MonotonicNs now_ns) {
  if (silent_peer_) {
    const ForwarderState& state = heartbeat.nodes[*silent_peer_];
    if (state.is_suspected) outrank_end_ns_ = peers_[*silent_peer_].route_expiry_ns;
    // The survivors' updates of a large pool would delay those that open a returning node's fence. So they
    // follow its start period, with as long again for the routers.
    if (!state.is_suspected && state.health == Health::kWithdrawn) {
      peer_start_end_ns_ = now_ns + 2 * update_ns;
    } else if (now_ns < peer_start_end_ns_) {
      return;
    }
    if (now_ns < outrank_end_ns_ && (state.is_suspected || state.health <= Health::kDegraded)) return;
    peer_start_end_ns_ = 0;
    silent_peer_.reset();
  }
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const Peer& peer = peers_[node];
    // A node that suspects both peers is probably the isolated one.
    if (now_ns < peer.route_expiry_ns && peer.suspicion.get_silence_ns() >= get_min_suspicion_ns(heartbeat) &&
        !heartbeat.nodes[kGroupSize - self_ - node].is_suspected) {
      silent_peer_ = node;
      outrank_end_ns_ = peer.route_expiry_ns;
    }
  }
}

RouteMetric MetricPolicy::choose_own_metric(const SteeringHeartbeat& heartbeat, bool is_impaired,
                                            MonotonicNs update_ns, MonotonicNs now_ns) {
  const bool has_healthy_peer = std::ranges::any_of(heartbeat.nodes, [&](const ForwarderState& node) {
    return &node != &heartbeat.nodes[self_] && node.health == Health::kHealthy && !node.is_suspected;
  });
  if (now_ns >= drain_end_ns_) start_end_ns_ = now_ns + kStartDurationNs + update_ns;
  if (!has_healthy_peer)
    start_end_ns_ = std::min(start_end_ns_, now_ns + kStartDurationNs);  // Traffic waits.
  drain_end_ns_ = now_ns + kDrainDurationNs + update_ns;
  if (now_ns < start_end_ns_) return RouteMetric::kStarting;
  if (is_impaired) return RouteMetric::kImpaired;
  const Health health = heartbeat.nodes[self_].health;
  if (health == Health::kHealthy || (health == Health::kRecovering && now_ns < preference_expiry_ns_))
    preference_expiry_ns_ = now_ns + kMinDegradedDurationNs;
  return now_ns < preference_expiry_ns_ ? RouteMetric::kPreferred : RouteMetric::kDegraded;
}

}  // namespace ftnat::attach
