// Detects that another thread has stopped advancing a counter. A slow thread is not stalled.
#pragma once

#include <utility>

#include "base/threads.h"
#include "base/types.h"

namespace ftnat {

class StallDetector {
 public:
  explicit StallDetector(const Counter& counter) : counter_(counter) {}

  // For how long the counter has had its value. A gap between two calls counts for at most 5 ms, since the
  // whole process may have been paused.
  MonotonicNs measure_stall_ns(MonotonicNs now_ns) {
    const MonotonicNs elapsed_ns = std::min(now_ns - std::exchange(sample_ns_, now_ns), 5 * kMillisecondNs);
    const std::uint64_t count = counter_.get();
    stall_ns_ = std::exchange(sampled_count_, count) == count ? stall_ns_ + elapsed_ns : 0;
    return stall_ns_;
  }

 private:
  const Counter& counter_;
  MonotonicNs sample_ns_ = 0;
  MonotonicNs stall_ns_ = 0;
  std::uint64_t sampled_count_ = 0;
};

}  // namespace ftnat
