#include "port/router.h"

#include <utility>

namespace ftnat::port {
namespace {

enum class Rank : std::uint8_t { kAbsent, kWithdrawn, kSuspected, kDegraded, kRecovering, kHealthy };

Rank get_rank(const ForwarderState& state) {
  if (state.health == Health::kWithdrawn) return state.is_suspected ? Rank::kAbsent : Rank::kWithdrawn;
  if (state.is_suspected) return Rank::kSuspected;
  if (state.health == Health::kDegraded) return Rank::kDegraded;
  return state.health == Health::kRecovering ? Rank::kRecovering : Rank::kHealthy;
}

}  // namespace

ForwarderSet choose_forwarders(const ForwarderStates& nodes, SteeringMode mode, ForwarderSet current) {
  const auto get_preference = [&](NodeIndex node) {
    const Rank rank = get_rank(nodes[node]);
    return std::pair(rank, rank <= Rank::kSuspected && current.contains(node));
  };
  const auto get_tie_breaker = [&](NodeIndex node) {
    return std::pair(nodes[node].primary_epoch, current.contains(node));
  };
  NodeIndex best_node = 0;
  for (NodeIndex node = 1; node < kGroupSize; ++node) {
    if (std::pair(get_preference(node), get_tie_breaker(node)) >
        std::pair(get_preference(best_node), get_tie_breaker(best_node))) {
      best_node = node;
    }
  }
  if (get_rank(nodes[best_node]) == Rank::kAbsent) return current;
  ForwarderSet forwarders;
  forwarders.insert(best_node);
  for (NodeIndex node = 0; node < kGroupSize && mode == SteeringMode::kSpread; ++node) {
    if (get_preference(node) == get_preference(best_node)) forwarders.insert(node);
  }
  return forwarders;
}

void Router::handle_heartbeat(NodeIndex node, const ForwarderState& state, MonotonicNs timeout_ns,
                              MonotonicNs arrival_ns) {
  const bool has_returned = timers_.at(node).timeout_ns != 0 && get_rank(states_[node]) == Rank::kAbsent;
  states_[node] = {.health = has_returned ? Health::kWithdrawn : state.health,
                   .primary_epoch = state.primary_epoch};
  timers_[node] = {.arrival_ns = arrival_ns, .timeout_ns = timeout_ns};
  timers_[node].silence.restart(arrival_ns);
  highest_epoch_ = std::max(highest_epoch_, state.primary_epoch);
}

ForwarderSet Router::update_forwarders(MonotonicNs now_ns) {
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    HeartbeatTimer& timer = timers_[node];
    if (timer.silence.advance_to(now_ns, timer.timeout_ns / 3 + 1) > timer.timeout_ns)
      states_[node].is_suspected = true;
    if (now_ns - timer.arrival_ns > std::max(read_lease_ns_, timer.timeout_ns))
      states_[node] = kAbsentForwarder;
  }
  forwarders_ = choose_forwarders(states_, mode_, forwarders_);
  return forwarders_;
}

}  // namespace ftnat::port
