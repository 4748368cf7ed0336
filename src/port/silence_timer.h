#pragma once

#include "base/types.h"

namespace ftnat::port {

// Measures for how long something has been silent while the observer was running.
class SilenceTimer {
 public:
  void restart(MonotonicNs now_ns) {
    observation_ns_ = now_ns;
    silence_ns_ = 0;
  }
  // Returns the silence so far. The time since the previous call counts for at most max_step_ns, since the
  // caller may have been paused.
  MonotonicNs advance_to(MonotonicNs now_ns, MonotonicNs max_step_ns) {
    if (now_ns > observation_ns_) {
      silence_ns_ += std::min(now_ns - observation_ns_, max_step_ns);
      observation_ns_ = now_ns;
    }
    return silence_ns_;
  }
  [[nodiscard]] MonotonicNs get_silence_ns() const { return silence_ns_; }

 private:
  MonotonicNs observation_ns_ = 0;
  MonotonicNs silence_ns_ = 0;
};

}  // namespace ftnat::port
