// What the nodes, and the network that feeds them, must agree on for every node to forward.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/path_measurement.h"
#include "base/types.h"

namespace ftnat {

// Only the simulator and tests use other values than these.
struct ForwardingLimits {
  // Two clocks that each drift by 1% disagree by 2%, so a node uses only this share of each limit.
  static constexpr int kUsablePercent = 97;

  // R: how long a node may emit after it began a read barrier.
  MonotonicNs read_lease_ns = 500 * kMillisecondNs;
  // H: how long after its arrival a frame may leave.
  MonotonicNs hold_limit_ns = 750 * kMillisecondNs;

  [[nodiscard]] constexpr MonotonicNs get_usable_lease_ns() const {
    return read_lease_ns / 100 * kUsablePercent;
  }
  [[nodiscard]] constexpr MonotonicNs get_usable_hold_ns() const {
    return hold_limit_ns / 100 * kUsablePercent;
  }
  // From a frame's verdict until it has left: the hold limit, and the longest pause that the fence passes.
  [[nodiscard]] constexpr MonotonicNs get_max_emit_delay_ns() const { return hold_limit_ns + read_lease_ns; }
};

// A node's answer to "could I forward now?". Traffic goes to the nodes with the greatest value.
enum class Health : std::uint8_t {
  kWithdrawn,  // Must get no traffic: its lease is about to end, its traffic path is down, or it is stopping.
  kDegraded,   // A read barrier, a request or a worker is late, or its traffic path is impaired.
  kRecovering,  // Was degraded a moment ago.
  kHealthy,
};

constexpr std::string_view get_health_name(Health health) {
  constexpr std::string_view kNames[] = {"withdrawn", "degraded", "recovering", "healthy"};
  return kNames[static_cast<std::size_t>(health)];
}

// `datapath.steering`: which of the nodes with the best health get traffic.
enum class SteeringMode : std::uint8_t {
  kPrimary,  // One of them, the primary if it is among them.
  kSpread,   // All of them.
};

// One node, as another knows it from its heartbeats.
struct ForwarderState {
  Health health = Health::kWithdrawn;
  bool is_suspected = false;         // Its heartbeats are late.
  Epoch primary_epoch = 0;           // Not 0: it is the primary, and a batch of this epoch is committed.
  bool outranks_third_node = false;  // Its PathQuality::outranked_node is set, and is not the observer.
  bool operator==(const ForwarderState&) const = default;
};

// What a node tells the network in each heartbeat.
struct SteeringHeartbeat {
  // By node index, the sender included. Only an attachment without a router of its own needs the peers'.
  std::array<ForwarderState, kGroupSize> nodes;
  Epoch adopted_epoch = 0;
  Epoch durable_epoch = 0;  // Of a batch that two disks have, or 0.
  // The sender is suspected this long after the heartbeat's arrival, unless another has arrived.
  MonotonicNs timeout_ns = 0;
  // An unsuspected peer could forward, if only as a cold replica after a takeover.
  bool can_peer_forward = false;
  // The number of those peers that are not impaired, and their greatest PathQuality::routed_address_count.
  std::size_t unimpaired_peer_count = 0;
  std::uint64_t peer_routed_address_count = 0;
  PeerReports peer_reports;
  // By node index: the sender suspects that peer, and the third node answers and does not reach it either.
  std::array<bool, kGroupSize> is_unreachable{};
  // Of a gateway: every node that forwards says that no other gateway answers.
  bool is_only_gateway = false;
};

// What a node's traffic port knows about a path that passes frames.
struct PathQuality {
  // Why the path fails part of the traffic, such as "the tunnel loses packets". Empty if it does not. The
  // text is a constant.
  std::string_view impairment;
  PathReport report;  // For the other nodes.
  // By node: this one is degraded for its benefit. That node may be impaired too.
  std::array<bool, kGroupSize> is_peer_better{};
  // With the routed attachment, the destinations that have a route. Otherwise 0.
  std::uint64_t routed_address_count = 0;
  // With the routed attachment: the silent peer whose traffic this node attracts. The third node then does
  // too.
  std::optional<NodeIndex> outranked_node;
  bool should_keep_traffic = false;   // Despite the impairment.
  bool should_keep_role = false;      // The same for the primary's role.
  bool is_announcing_routes = false;  // A stopping node forwards until this ends, which takes a bounded time.
  bool is_network_unreachable = false;  // With the tunnel: no gateway that answers has a working port.
  // A router has a BGP session without BFD, or with a detection time that is too long for the fence. It is no
  // impairment: on all nodes, that would hide others.
  bool lacks_bfd = false;

  [[nodiscard]] bool is_degraded() const { return !impairment.empty() && !should_keep_traffic; }
  // For an impairment that no measurement compares, such as a stalled thread. No peer yields to this node.
  void override_impairment(std::string_view text) {
    impairment = text;
    report = {};
    should_keep_traffic = should_keep_role = false;
  }
};

}  // namespace ftnat
