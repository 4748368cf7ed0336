// Judges what one fault has cost (P5): the packets that were lost or late, and the takeovers and snapshot
// fetches.
#pragma once

#include "tests/simulation/world.h"

namespace ftnat::simulation {

// What any single fault may cost.
constexpr MonotonicNs kMaxOutageNs = 50 * kMillisecondNs;

// What a fault may cost, in addition to the delay of a packet on a healthy group.
struct Allowance {
  MonotonicNs delay_ns = 0;  // Of any packet.
  std::uint32_t takeover_count = 0;
  MonotonicNs faulty_delay_ns = 0;  // Of a packet at the faulty node, if that is more.
  // For this long, once, the router may send packets to the faulty node that it serves later still.
  MonotonicNs steering_ns = 0;
  bool allows_loss = false;   // Of those packets, and of the faulty node's stray ones.
  bool allows_fetch = false;  // Of a snapshot, by the faulty node.
  // A packet that the router sends to a withdrawn node may be as late as one at the faulty node. It may be
  // lost unless that node takes over.
  bool may_use_withdrawn_nodes = false;
  MonotonicNs disk_delay_ns = 0;  // Of a packet that waits for a disk.
  // Within steering_ns, the other nodes may serve packets this much later, but lose none.
  MonotonicNs peer_delay_ns = 0;
};

// The time that a packet may take on a healthy group, or a few messages do.
MonotonicNs get_base_delay_ns(const WorldSettings& settings);

class ServiceChecker {
 public:
  // The fault begins now.
  explicit ServiceChecker(World& world);

  // The fault has ended. Waits for protection, and throws Violation if the cost exceeds `allowance`.
  void check_cost(NodeIndex faulty_node, const Allowance& allowance);

 private:
  [[nodiscard]] MonotonicNs get_delay_limit_ns(PacketId id, bool is_at_faulty_node,
                                               const Allowance& allowance) const;
  // When the delay of a packet starts. Empty if it needs no verdict.
  [[nodiscard]] std::optional<MonotonicNs> find_start_ns(PacketId id, NodeIndex faulty_node) const;
  void check_packets(NodeIndex node, NodeIndex faulty_node, const Allowance& allowance) const;

  World& world_;

  const PacketId first_id_;
  const std::size_t epoch_count_;
  const std::array<std::uint64_t, kGroupSize> fetch_counts_;
};

}  // namespace ftnat::simulation
