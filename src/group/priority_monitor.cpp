#include "group/priority_monitor.h"

namespace ftnat::group {

void PriorityMonitor::advance(Primary& primary) {
  std::optional<NodeIndex> target;
  std::uint8_t priority = context_.options.priority;
  for (const NodeIndex peer : context_.peers) {
    const std::uint8_t peer_priority = membership_.get_heartbeat(peer).state.priority;
    if (peer_priority <= priority || !is_ready(primary, peer)) continue;
    target = peer;
    priority = peer_priority;
  }
  const MonotonicNs now_ns = context_.running_ns;
  if (std::exchange(target_, target) != target) {
    ready_since_ns_ = now_ns;
    if (last_handover_ns_ && now_ns - *last_handover_ns_ > kMaxHoldTimeNs) hold_time_ns_ = kMinHoldTimeNs;
  }
  if (!target || now_ns - ready_since_ns_ < hold_time_ns_ || primary.start_switchover(target)) return;
  ready_since_ns_ = now_ns;
  last_handover_ns_ = now_ns;
  hold_time_ns_ = std::min(2 * hold_time_ns_, kMaxHoldTimeNs);
}

// A new primary can make a joining node start its fetch again, so a reachable third node must be as ready.
bool PriorityMonitor::is_ready(const Primary& primary, NodeIndex peer) const {
  const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
  const NodeIndex third_node = kGroupSize - context_.self - peer;
  // A cold replica is withdrawn, and can still forward after a takeover.
  const Health health = heartbeat.state.health;
  const bool is_healthy = health == Health::kHealthy || health == Health::kWithdrawn;
  const bool can_serve_third_node = primary.get_sender().is_caught_up(third_node) &&
                                    heartbeat.has_flag(Heartbeat::kReachesThirdNode) &&
                                    !heartbeat.has_flag(Heartbeat::kLacksBandwidth);
  return primary.can_take_over(peer) && is_healthy && heartbeat.has_flag(Heartbeat::kCanForward) &&
         !heartbeat.has_flag(Heartbeat::kHasReplayLag) && !context_.is_disk_lagging[peer] &&
         (can_serve_third_node || !membership_.has_recent_echo(third_node));
}

}  // namespace ftnat::group
