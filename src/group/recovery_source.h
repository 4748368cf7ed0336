// Chooses the nodes from whose state a recovery may resume. The node that gets the command, the candidate and
// the voter each apply it to the nodes that they reach.
#pragma once

#include "group/log_receiver.h"

namespace ftnat::group {

// A recovery discards an absent node's state, so it waits this much longer than the peer timeout for its
// answer.
constexpr MonotonicNs kAbsenceTimeoutNs = 600 * kMillisecondNs;

struct RecoverySources {
  std::uint32_t node_mask = 0;  // The nodes whose state in memory covers that of every reachable node.
  // Why there is none, and what the operator can do. Empty while a peer's answer or summary is awaited.
  std::string refusal;
  // If node_mask is 0: the nodes that would be in it once they have loaded their disks. That is no refusal.
  std::uint32_t disk_node_mask = 0;

  [[nodiscard]] bool has_node(NodeIndex node) const { return (node_mask >> node & 1) != 0; }
};

// chosen_node is the operator's choice, which replaces the comparison, or kNoNode.
RecoverySources find_recovery_sources(const GroupContext& context, const Membership& membership,
                                      const LogReceiver& receiver, NodeIndex chosen_node);

}  // namespace ftnat::group
