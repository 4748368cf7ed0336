// Detects that another thread has stopped advancing a counter. A slow thread is not stalled.
#pragma once

#include <utility>

#include "base/threads.h"
#include "base/types.h"

namespace ftnat {

class StallDetector {
 public:
  StallDetector(const Counter& counter, MonotonicNs timeout_ns)
      : counter_(counter), timeout_ns_(timeout_ns) {}

  // Whether the counter has advanced within timeout_ns. A gap between two calls counts for at most 20 ms,
  // since the whole process may have been paused.
  bool check_progress(MonotonicNs now_ns) {
    if (now_ns - sample_ns_ >= kSampleIntervalNs) {
      const MonotonicNs elapsed_ns =
          std::min(now_ns - std::exchange(sample_ns_, now_ns), 4 * kSampleIntervalNs);
      const std::uint64_t count = counter_.get();
      stalled_ns_ = std::exchange(sampled_count_, count) == count ? stalled_ns_ + elapsed_ns : 0;
    }
    return stalled_ns_ < timeout_ns_;
  }

 private:
  // Each sample takes the counter's cache line from its writer.
  static constexpr MonotonicNs kSampleIntervalNs = 5 * kMillisecondNs;

  const Counter& counter_;
  MonotonicNs timeout_ns_;
  MonotonicNs sample_ns_ = 0;
  MonotonicNs stalled_ns_ = 0;
  std::uint64_t sampled_count_ = 0;
};

}  // namespace ftnat
