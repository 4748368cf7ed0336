// The steering decision: which nodes get traffic, and which of them gets a flow. No I/O and no clock. The
// ring's network end, the gateway, the shared segment and the simulator all use it.
//
//   Router router(SteeringMode::kSpread);
//   router.handle_heartbeat(node, heartbeat.nodes[node], heartbeat.timeout_ns, now_ns);  // As they arrive.
//   const ForwarderSet forwarders = router.update_forwarders(now_ns);                    // For each burst.
//   if (!forwarders.is_empty()) send(frame, forwarders.select_node(flow_hash));          // For each frame.
#pragma once

#include "base/forwarding.h"
#include "port/silence_timer.h"

namespace ftnat::port {

// The nodes that get traffic.
class ForwarderSet {
 public:
  [[nodiscard]] constexpr bool is_empty() const { return mask_ == 0; }
  [[nodiscard]] constexpr bool contains(NodeIndex node) const { return (mask_ >> node & 1) != 0; }
  constexpr void insert(NodeIndex node) { mask_ |= 1U << node; }
  bool operator==(const ForwarderSet&) const = default;

  // Resilient hashing: flow_hash selects one of the six orders of the nodes, and the first member in that
  // order gets the flow. flow_hash is mixed first, so it may also be the hash that selects a queue. The set
  // must not be empty.
  [[nodiscard]] constexpr NodeIndex select_node(std::uint32_t flow_hash) const {
    const std::uint64_t product = flow_hash * 0x9E3779B97F4A7C15ULL;
    const std::uint64_t mixed_hash = (product ^ product >> 32) * 0xD6E8FEB86659FD93ULL >> 32;
    return kFirstMembers[mask_][mixed_hash * kOrderCount >> 32];
  }

 private:
  static_assert(kGroupSize == 3);
  static constexpr std::size_t kOrderCount = 6;
  // By mask_, and by order: 012, 021, 102, 120, 201, 210.
  static constexpr std::uint8_t kFirstMembers[1U << kGroupSize][kOrderCount] = {
      {0, 0, 0, 0, 0, 0}, {0, 0, 0, 0, 0, 0}, {1, 1, 1, 1, 1, 1}, {0, 0, 1, 1, 0, 1},
      {2, 2, 2, 2, 2, 2}, {0, 0, 0, 2, 2, 2}, {1, 2, 1, 1, 2, 2}, {0, 0, 1, 1, 2, 2}};

  std::uint8_t mask_ = 0;
};

// The gateway's flow hash. It covers only the addresses, so that a datagram's fragments go to one node.
constexpr std::uint32_t hash_addresses(std::uint32_t source, std::uint32_t destination) {
  return source * 0x9E3779B1U + destination;
}

using ForwarderStates = std::array<ForwarderState, kGroupSize>;

// A node from which nothing is known to arrive.
constexpr ForwarderState kAbsentForwarder{.health = Health::kWithdrawn, .is_suspected = true};

// The successor of `current`: the nodes of the best rank that has any. The ranks are healthy, recovering,
// degraded, suspected and withdrawn. Traffic never moves from one suspected or withdrawn node to another, nor
// to an absent one. kPrimary takes one node: by the highest primary_epoch, then by membership of `current`,
// then by the lowest index.
ForwarderSet choose_forwarders(const ForwarderStates& nodes, SteeringMode mode, ForwarderSet current);

// Suspects the nodes whose heartbeats are late, and chooses the forwarders. All times are the far end's.
class Router {
 public:
  explicit Router(SteeringMode mode, const ForwardingLimits& limits = {})
      : mode_(mode), read_lease_ns_(limits.read_lease_ns) {}

  // `state` is what `node` says of itself. The heartbeat that ends an absence counts as withdrawn, since the
  // node may have created it before a pause that has outlasted its lease.
  void handle_heartbeat(NodeIndex node, const ForwarderState& state, MonotonicNs timeout_ns,
                        MonotonicNs arrival_ns);
  // Call it after the heartbeats that have arrived. The interval between two calls counts for at most a third
  // of a node's timeout, since the caller may have been paused. A node that is silent for a read lease is
  // absent.
  ForwarderSet update_forwarders(MonotonicNs now_ns);

  [[nodiscard]] ForwarderSet get_forwarders() const { return forwarders_; }
  [[nodiscard]] const ForwarderStates& get_states() const { return states_; }
  // The highest primary_epoch of any heartbeat.
  [[nodiscard]] Epoch get_highest_epoch() const { return highest_epoch_; }

 private:
  struct HeartbeatTimer {
    MonotonicNs arrival_ns = 0;
    MonotonicNs timeout_ns = 0;
    SilenceTimer silence;
  };

  SteeringMode mode_;
  MonotonicNs read_lease_ns_;
  ForwarderStates states_ = {kAbsentForwarder, kAbsentForwarder, kAbsentForwarder};
  std::array<HeartbeatTimer, kGroupSize> timers_;
  ForwarderSet forwarders_;
  Epoch highest_epoch_ = 0;
};

}  // namespace ftnat::port
