// Adapts the link task to its load (journal/link-batching.md).
//
// Group commit: a batch costs the three nodes at least 40 us of CPU time, whatever its size. So the least
// time between two batches grows with the log's rate. A record that follows a silence is sealed at once.
//
// Polling: the task sleeps between its messages, unless those sleeps would cost much of a core anyway.
#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace ftnat::node {

class LinkPacer {
 public:
  // See measure_sleep_cost_ns().
  explicit LinkPacer(MonotonicNs sleep_cost_ns) : sleep_cost_ns_(sleep_cost_ns) {}

  // For each step of the link task. log_bytes is BatchLog::get_appended_bytes().
  void record_step(MonotonicNs now_ns, bool has_worked, std::uint64_t log_bytes) {
    work_step_count_ += has_worked ? 1 : 0;
    const MonotonicNs window_ns = now_ns - window_start_ns_;
    if (window_ns < kWindowNs) return;
    window_start_ns_ = now_ns;
    const std::uint64_t megabytes_per_second =
        (log_bytes - std::exchange(window_start_bytes_, log_bytes)) / convert_to_whole_us(window_ns);
    seal_interval_ns_ =
        std::clamp(megabytes_per_second * kIntervalNsPerMegabyte, kMinSealIntervalNs, kMaxSealIntervalNs);
    const MonotonicNs total_sleep_cost_ns = std::exchange(work_step_count_, 0) * sleep_cost_ns_;
    should_poll_ =
        100 * total_sleep_cost_ns > (should_poll_ ? kMinPollingPercent : kMaxSleepingPercent) * window_ns;
  }

  [[nodiscard]] MonotonicNs get_seal_interval_ns() const { return seal_interval_ns_; }
  [[nodiscard]] bool should_poll() const { return should_poll_; }

 private:
  static constexpr MonotonicNs kMinSealIntervalNs = 50 * kMicrosecondNs;
  static constexpr MonotonicNs kMaxSealIntervalNs = 250 * kMicrosecondNs;
  static constexpr MonotonicNs kIntervalNsPerMegabyte = 500;  // For each MB/s.
  static constexpr MonotonicNs kWindowNs = 8 * kMillisecondNs;
  // The share of a core that a sleep before each step with work would cost. The gap is hysteresis.
  static constexpr int kMaxSleepingPercent = 45;
  static constexpr int kMinPollingPercent = 33;

  const MonotonicNs sleep_cost_ns_;
  MonotonicNs window_start_ns_ = 0;
  std::uint64_t window_start_bytes_ = 0;
  std::uint64_t work_step_count_ = 0;
  MonotonicNs seal_interval_ns_ = kMinSealIntervalNs;
  bool should_poll_ = false;
};

}  // namespace ftnat::node
