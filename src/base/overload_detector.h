// Tells an overload of one thread from a backlog that drains by itself, by the backlog's queueing delay: the
// time that the thread needs to serve it at its present speed (journal/overload-control.md).
//
// A *stall* is a step that takes far longer than the others, as in a scheduling gap or a takeover. The
// *excess* is the delay that has built up outside of stalls. An overload begins in one of three ways:
//
//   Growth     The excess passes 30 ms, or it grows faster for 10 ms than it does in a thread that slows to
//              half of its speed at 80% of the capacity.
//   Overflow   The queue is half full and keeps growing, in ten samples.
//   Standing   The delay stays long for 400 ms without shrinking, whatever caused it.
//
// The sender may have stalled too, and catches up afterwards. So a stall raises the first two limits by the
// part of its duration that has not arrived yet. The overload ends when backlogs have become rare.
#pragma once

#include "base/types.h"

namespace ftnat {

class OverloadDetector {
 public:
  // Call it in each step, also in idle ones. `served` is what the step has taken from the queue, and
  // measure_backlog() what is left, both in a unit that is 1 for a full queue. Outside of an overload, the
  // backlog is measured once in each millisecond. Returns whether to shed load now.
  template <class MeasureBacklog>
  bool update(MonotonicNs now_ns, double served, bool has_backlog, const MeasureBacklog& measure_backlog) {
    if (!has_backlog && !has_backlog_ && now_ns - updated_ns_ < kMinStallNs) [[likely]] {
      updated_ns_ = now_ns;
      return false;
    }
    if (record_step(now_ns, served, has_backlog)) add_sample(now_ns, measure_backlog());
    return has_backlog && is_overloaded(now_ns);
  }
  void reset_state() { *this = {}; }
  // Raises the limits as the longest stall does, for a sender that is known to have a backlog.
  void expect_burst(MonotonicNs now_ns);
  [[nodiscard]] bool is_overloaded(MonotonicNs now_ns) const { return now_ns < end_ns_; }
  // Whether an overload may be about to begin.
  [[nodiscard]] bool is_growing() const;
  // The queueing delay: of the last step during an overload, and otherwise of the last sample.
  [[nodiscard]] MonotonicNs get_delay_ns() const { return convert_to_delay_ns(episode_.backlog); }

 private:
  static constexpr MonotonicNs kMinStallNs = 2 * kMillisecondNs;

  // The time since the queue was last empty, or since an overload ended.
  struct Episode {
    MonotonicNs sampled_ns = 0;  // 0 before the first sample.
    double backlog = 0;          // At sampled_ns.
    MonotonicNs excess_ns = 0;
    MonotonicNs steep_excess_ns = 0;  // What has built up faster than a slowdown explains.
    double overflow_sample_count = 0;
    MonotonicNs window_end_ns = 0;
    double window_min_backlog = 0;
    double previous_min_backlog = 0;
    int standing_window_count = 0;
  };

  // Returns whether a sample is due.
  bool record_step(MonotonicNs now_ns, double served, bool has_backlog);
  void add_sample(MonotonicNs now_ns, double backlog);
  // Each of these two adds a sample to episode_, and returns whether an overload begins.
  bool detect_growth(MonotonicNs now_ns, double backlog);
  bool detect_standing_queue(MonotonicNs now_ns, double backlog);
  [[nodiscard]] MonotonicNs get_allowance_ns(MonotonicNs now_ns) const;
  void set_allowance_ns(MonotonicNs now_ns, MonotonicNs allowance_ns);
  [[nodiscard]] MonotonicNs convert_to_delay_ns(double backlog) const;

  MonotonicNs updated_ns_ = 0;
  bool has_backlog_ = false;  // These two are of the last step.
  double served_ = 0;
  // Moving averages of the steps that left a backlog.
  double mean_step_s_ = 0;
  double mean_served_ = 0;
  MonotonicNs stall_ns_ = 0;          // Since the last sample.
  MonotonicNs allowance_end_ns_ = 0;  // When what the stalls add to the limits has decayed to 0.
  MonotonicNs end_ns_ = 0;
  Episode episode_;
};

}  // namespace ftnat
