// Detects that this node is paused for most of the time, in pauses that are each shorter than the election
// timeout. Its peers then never suspect it, although every packet at it is late.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace ftnat::group {

class PauseDetector {
 public:
  // interval_ns is the time between two steps of the link thread. One pause counts for at most one election
  // timeout, so a single long one is no fault.
  void add_step(MonotonicNs interval_ns, MonotonicNs election_timeout_ns) {
    const MonotonicNs timeout_ns = std::max(election_timeout_ns, kMinTimeoutNs);
    const bool is_pause = interval_ns > timeout_ns * 2 / 5;
    excess_ns_ = std::clamp<MonotonicNs>(
        excess_ns_ + (is_pause ? std::min(interval_ns, timeout_ns) : -interval_ns), 0, 6 * timeout_ns);
    running_ns_ = is_pause ? 0 : running_ns_ + interval_ns;
    if (running_ns_ > timeout_ns) excess_ns_ = 0;
    is_mostly_paused_ = excess_ns_ > (is_mostly_paused_ ? 0 : 4 * timeout_ns);
  }
  [[nodiscard]] bool is_mostly_paused() const { return is_mostly_paused_; }

 private:
  static constexpr MonotonicNs kMinTimeoutNs = 25 * kMillisecondNs;

  MonotonicNs excess_ns_ = 0;   // Of the recent time in pauses over the time between them.
  MonotonicNs running_ns_ = 0;  // Since the last pause.
  bool is_mostly_paused_ = false;
};

}  // namespace ftnat::group
