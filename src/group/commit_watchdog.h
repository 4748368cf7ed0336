// Decides when a primary that still has its lease should let the replicas take over: when its log commits too
// slowly although both replicas answer heartbeats and wait for batches. Its own link is then the likely
// cause, and the two can form a group without it (journal/half-working-links.md).
#pragma once

#include "group/lag_detector.h"
#include "group/log_sender.h"

namespace ftnat::group {

class CommitWatchdog {
 public:
  CommitWatchdog(GroupContext& context, const Membership& membership, const LogSender& sender);

  // Called at each control step after the epoch's first batch. True once for each timeout.
  bool should_yield();

 private:
  [[nodiscard]] bool can_replicas_take_over() const;
  [[nodiscard]] LagDetector create_detector() const;

  GroupContext& context_;
  const Membership& membership_;
  const LogSender& sender_;
  LagDetector commit_lag_ = create_detector();
  MonotonicNs clock_ns_ = 0;  // The detector's clock. It runs only while a takeover could end the lag.
  MonotonicNs checked_ns_ = 0;
  // Until both replicas are caught up, a lag has a cause that a takeover would not remove: a replica's log
  // was full, or the last primary yielded too, so every link may be too slow for the load.
  bool is_suspended_;
};

}  // namespace ftnat::group
