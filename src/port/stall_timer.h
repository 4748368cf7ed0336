#pragma once

#include <utility>

#include "port/silence_timer.h"

namespace ftnat::port {

// Lets the link thread notice that one of a port's tasks has stopped. Each task advances its progress
// count at least every 100 ms.
class StallTimer {
 public:
  void record_progress(std::uint64_t progress_count, MonotonicNs now_ns) {
    if (std::exchange(progress_count_, progress_count) != progress_count) silence_.restart(now_ns);
    silence_.advance_to(now_ns, kMaxStepNs);
  }
  [[nodiscard]] bool is_stalled() const { return silence_.get_silence_ns() > kTimeoutNs; }

 private:
  static constexpr MonotonicNs kMaxStepNs = 20 * kMillisecondNs;
  static constexpr MonotonicNs kTimeoutNs = 500 * kMillisecondNs;

  std::uint64_t progress_count_ = 0;
  SilenceTimer silence_;
};

}  // namespace ftnat::port
