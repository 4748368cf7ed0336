// Detects that one batch index, the follower, lags another, the leader, by more than a timeout.
//
// It times one probe at a time: how long the follower takes to reach the value that the leader had when the
// probe began. So it detects a follower that advances too slowly as well as one that has stopped.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace ftnat::group {

class LagDetector {
 public:
  // A probe that takes timeout_ns begins a lag. One that takes less than recovery_ns ends it.
  LagDetector(MonotonicNs timeout_ns, MonotonicNs recovery_ns)
      : timeout_ns_(timeout_ns), recovery_ns_(recovery_ns) {}

  void update(BatchIndex follower, BatchIndex leader, MonotonicNs now_ns) {
    const MonotonicNs elapsed_ns = now_ns - probe_start_ns_;
    const bool has_reached_probe = follower >= std::min(probe_batch_, leader);
    if (!has_reached_probe && elapsed_ns < (is_lagging_ ? recovery_ns_ : timeout_ns_)) return;
    is_lagging_ = !has_reached_probe;
    probe_batch_ = leader;
    probe_start_ns_ = now_ns;
  }
  // For a caller that knows of an overdue batch which no probe has timed.
  void begin_lag() { is_lagging_ = true; }
  void set_timeout(MonotonicNs timeout_ns) { timeout_ns_ = recovery_ns_ = timeout_ns; }
  [[nodiscard]] bool is_lagging() const { return is_lagging_; }

 private:
  MonotonicNs timeout_ns_;
  MonotonicNs recovery_ns_;
  BatchIndex probe_batch_ = 0;
  MonotonicNs probe_start_ns_ = 0;
  bool is_lagging_ = false;
};

}  // namespace ftnat::group
