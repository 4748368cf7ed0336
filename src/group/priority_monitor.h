// Moves the primary's role to a peer with a higher priority, once that peer has been ready for the hold time.
//
// Each node announces its own priority, so files that differ cannot make two nodes prefer each other. A peer
// that returns the role soon, because of a fault that shows only on a primary, doubles the next hold time.
#pragma once

#include "group/primary.h"

namespace ftnat::group {

class PriorityMonitor {
 public:
  static constexpr MonotonicNs kMinHoldTimeNs = 10 * kSecondNs;
  static constexpr MonotonicNs kMaxHoldTimeNs = 64 * kMinHoldTimeNs;

  PriorityMonitor(const GroupContext& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // In each control step of a term. It may start a switchover.
  void advance(Primary& primary);
  void handle_term_start() { target_.reset(); }

 private:
  [[nodiscard]] bool is_ready(const Primary& primary, NodeIndex peer) const;

  const GroupContext& context_;
  const Membership& membership_;
  std::optional<NodeIndex>
      target_;  // The ready peer with the highest priority, if that is above this node's.
  MonotonicNs hold_time_ns_ = kMinHoldTimeNs;
  // These two are in GroupContext::running_ns.
  MonotonicNs ready_since_ns_ = 0;
  std::optional<MonotonicNs> last_handover_ns_;
};

}  // namespace ftnat::group
