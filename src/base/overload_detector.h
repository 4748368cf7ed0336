// Tells an overload of one thread from a backlog that drains by itself, as after a scheduling gap or a
// takeover.
//
// The thread samples its backlog while it has one. An overload begins once the backlog has reached a new
// maximum ten times, and takes over 3 ms to serve; a gap, however long, is only one sample. From then on the
// thread sheds load whenever it has any backlog, which keeps it busy and its queue short. The overload ends
// when that has become rare (journal/overload-control.md).
#pragma once

#include <utility>

#include "base/types.h"

namespace ftnat {

class OverloadDetector {
 public:
  // step_share is the share of the queue that a step with a backlog serves. With 0, any backlog is long
  // enough.
  explicit OverloadDetector(double step_share = 0) : step_share_(step_share) {}

  // Call it in each step. measure_backlog() gives the share of the queue that is full, in any unit that is 1
  // for a full queue. Returns whether to shed load now.
  template <class MeasureBacklog>
  bool update(MonotonicNs now_ns, bool has_backlog, const MeasureBacklog& measure_backlog) {
    const MonotonicNs elapsed_ns = std::min(now_ns - std::exchange(updated_ns_, now_ns), kSampleIntervalNs);
    if (!has_backlog) {
      growth_ = max_backlog_ = 0;
      step_count_ = 0;
    } else if (is_overloaded(now_ns)) {
      end_ns_ = std::min(end_ns_ + kMinSheddingShareDivisor * elapsed_ns, now_ns + kMaxDurationNs);
    } else if (step_count_++ == 0) {  // The previous call may be long ago.
      backlog_start_ns_ = now_ns;
      next_sample_ns_ = now_ns + kSampleIntervalNs;
    } else if (now_ns >= next_sample_ns_) {
      add_sample(now_ns, measure_backlog());
      next_sample_ns_ = now_ns + kSampleIntervalNs;
    }
    return has_backlog && is_overloaded(now_ns);
  }
  void reset_state() { *this = OverloadDetector(step_share_); }
  [[nodiscard]] bool is_overloaded(MonotonicNs now_ns) const { return now_ns < end_ns_; }
  // Whether an overload may be about to begin.
  [[nodiscard]] bool is_growing() const { return growth_ >= 2 && is_delayed_; }

 private:
  static constexpr MonotonicNs kSampleIntervalNs = kMillisecondNs;
  static constexpr double kMinGrowth = 10;
  static constexpr MonotonicNs kSlowStepNs = 50 * kMillisecondNs;  // Four such steps are enough.
  // An overload lasts while the thread sheds for a twentieth of the time, and at most this long after that.
  static constexpr int kMinSheddingShareDivisor = 20;
  static constexpr MonotonicNs kMaxDurationNs = 50 * kMillisecondNs;
  static constexpr MonotonicNs kMinDelayNs = 3 * kMillisecondNs;

  void add_sample(MonotonicNs now_ns, double backlog) {
    const bool has_shrunk = backlog < std::exchange(backlog_, backlog);
    const double weight = now_ns - next_sample_ns_ >= kSlowStepNs ? 3 : 1;
    if (backlog >= 0.5) {  // A queue that overflows cannot grow, and shrinks in half of the samples.
      growth_ = std::max(0.0, growth_ + (has_shrunk ? -0.5 : weight));
    } else if (backlog > max_backlog_) {
      growth_ += weight;
    } else {
      return;
    }
    max_backlog_ = std::max(max_backlog_, backlog);
    const double step_s = convert_to_s(now_ns - backlog_start_ns_) / static_cast<double>(step_count_);
    is_delayed_ = backlog * step_s >= convert_to_s(kMinDelayNs) * step_share_;
    if (growth_ >= kMinGrowth && is_delayed_) end_ns_ = now_ns + kMaxDurationNs;
  }

  double step_share_;
  std::uint64_t step_count_ = 0;  // Since backlog_start_ns_.
  MonotonicNs backlog_start_ns_ = 0;
  MonotonicNs updated_ns_ = 0;
  MonotonicNs next_sample_ns_ = 0;
  MonotonicNs end_ns_ = 0;
  double backlog_ = 0;  // At the last sample.
  double max_backlog_ = 0;
  double growth_ = 0;
  bool is_delayed_ = false;
};

}  // namespace ftnat
