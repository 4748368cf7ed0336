// Adapts the link task to its load (journal/link-batching.md, journal/idle-cores.md).
//
// Group commit: a batch costs the three nodes at least 40 us of CPU time, whatever its size. So the least
// time between two batches grows with the log's rate. A record that follows a silence is sealed at once.
//
// Polling: a sleep costs CPU time, and delays the next message by about as much. The task polls if its sleeps
// would cost much of a core anyway. While the log is busy, it also polls if they would cost a smaller share,
// which holds for the primary and the replica that commits, and once that log stops, as before a takeover.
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
    if (has_worked) {
      excess_cost_ns_ =
          std::min(compute_excess_cost_ns(now_ns) + sleep_cost_ns_, kMaxExcessSleepCount * sleep_cost_ns_);
      last_work_ns_ = now_ns;
    } else if (is_log_busy_ && now_ns - last_work_ns_ > kMaxBusySilenceNs) {
      takeover_end_ns_ = now_ns + kTakeoverNs;
    }
    if (now_ns - window_start_ns_ >= kWindowNs) measure_log_rate(now_ns, log_bytes);
    should_poll_ =
        compute_excess_cost_ns(now_ns) > kPollingSleepCount * sleep_cost_ns_ || now_ns < takeover_end_ns_;
  }

  [[nodiscard]] MonotonicNs get_seal_interval_ns() const {
    const MonotonicNs interval_ns = megabytes_per_second_ * kIntervalNsPerMegabyte;
    return should_poll_ && is_log_busy_
               ? std::clamp<MonotonicNs>(interval_ns - kPollingDiscountNs, 0, kMaxSealIntervalNs)
               : std::clamp(interval_ns, kMinSealIntervalNs, kMaxSealIntervalNs);
  }
  [[nodiscard]] bool should_poll() const { return should_poll_; }

 private:
  static constexpr MonotonicNs kMinSealIntervalNs = 50 * kMicrosecondNs;
  static constexpr MonotonicNs kMaxSealIntervalNs = 250 * kMicrosecondNs;
  static constexpr MonotonicNs kIntervalNsPerMegabyte = 500;  // For each MB/s.
  // A link thread that polls has time to spare for more batches.
  static constexpr MonotonicNs kPollingDiscountNs = 25 * kMicrosecondNs;
  static constexpr MonotonicNs kWindowNs = 8 * kMillisecondNs;
  // The share of a core that a sleep before each step with work may cost.
  static constexpr int kMaxSleepingPercent = 45;
  static constexpr int kMaxBusySleepingPercent = 18;
  // The cost beyond that share accumulates, in sleeps. Few suffice, since the other replica often becomes the
  // one that commits.
  static constexpr int kPollingSleepCount = 3;
  static constexpr int kMaxExcessSleepCount = 8;
  // In MB/s. The log is no longer busy at half of it.
  static constexpr std::uint64_t kMinBusyLogRate = 8;
  // The slower replica gets a message at least every millisecond.
  static constexpr MonotonicNs kMaxBusySilenceNs = 1250 * kMicrosecondNs;
  static constexpr MonotonicNs kTakeoverNs = 2 * kWindowNs;

  [[nodiscard]] MonotonicNs compute_excess_cost_ns(MonotonicNs now_ns) const {
    const int percent = is_log_busy_ ? kMaxBusySleepingPercent : kMaxSleepingPercent;
    return std::max<MonotonicNs>(excess_cost_ns_ - (now_ns - last_work_ns_) / 100 * percent, 0);
  }
  void measure_log_rate(MonotonicNs now_ns, std::uint64_t log_bytes) {
    const MonotonicNs window_ns = now_ns - std::exchange(window_start_ns_, now_ns);
    megabytes_per_second_ =
        (log_bytes - std::exchange(window_start_bytes_, log_bytes)) / convert_to_whole_us(window_ns);
    is_log_busy_ = megabytes_per_second_ >= (is_log_busy_ ? kMinBusyLogRate / 2 : kMinBusyLogRate);
  }

  const MonotonicNs sleep_cost_ns_;
  MonotonicNs window_start_ns_ = 0;
  std::uint64_t window_start_bytes_ = 0;
  std::uint64_t megabytes_per_second_ = 0;  // Of the log, in the last window.
  MonotonicNs last_work_ns_ = 0;
  MonotonicNs excess_cost_ns_ = 0;  // At last_work_ns_.
  MonotonicNs takeover_end_ns_ = 0;
  bool is_log_busy_ = false;
  bool should_poll_ = false;
};

}  // namespace ftnat::node
