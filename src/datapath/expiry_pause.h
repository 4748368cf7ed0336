// Whether a worker with a backlog skips expiry, which takes about an eighth of a connection's time
// (journal/bugs/connection-rate-fell.md).
//
// Sweeper::is_late() cannot decide that alone: in a mass expiry, the sweeper's own rate limit keeps it late
// for seconds. So the pauses have a budget, which only the time without a backlog refills. They take at most
// a fifth of the time, and a lasting overload has only one.
#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace ftnat::datapath {

class ExpiryPause {
 public:
  static constexpr MonotonicNs kMaxPauseNs = 400 * kMillisecondNs;

  // Call it in each step.
  void update(MonotonicNs now_ns, bool has_backlog) {
    constexpr int kRefillDivisor = 4;
    const MonotonicNs elapsed_ns = now_ns - std::exchange(step_ns_, now_ns);
    budget_ns_ = std::clamp<MonotonicNs>(
        has_backlog ? budget_ns_ - elapsed_ns : budget_ns_ + elapsed_ns / kRefillDivisor, 0, kMaxPauseNs);
    is_active_ = has_backlog && budget_ns_ > 0;
  }
  [[nodiscard]] bool is_active() const { return is_active_; }

 private:
  MonotonicNs step_ns_ = 0;
  MonotonicNs budget_ns_ = 0;
  bool is_active_ = false;
};

}  // namespace ftnat::datapath
