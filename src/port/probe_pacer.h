// Decides how many probes a PathMeter sends. No I/O and no clock.
//
// The invariant: the probes do not cause the loss that they report. A round has one small probe, and may have
// a train of full-size ones. A queue, a policer or a router's rate limit that has no room for a train drops
// its tail, whereas a faulty link drops any probe.
//
//   State      Round                                            While
//   Regular    Trains of 3, for 264 full-size probes a second   Nothing below applies
//   Testing    A train of 10                                    A loss is too new for a verdict
//   Yielding   One probe. Every fourth has the full size        Tails are dropped, a queue stands, or
//                                                               no full-size probe returns
//
// If the single probes still exceed a router's limit, their interval grows until they pass.
#pragma once

#include <optional>

#include "base/types.h"

namespace ftnat::port {

class ProbePacer {
 public:
  // Of the rounds, unless they have slowed down.
  static constexpr MonotonicNs kIntervalNs = 10 * kMillisecondNs;
  static constexpr int kRegularTrainLength = 3;
  static constexpr int kTestTrainLength = 10;

  struct Options {
    bool can_slow_down = false;  // The far end is a router.
    bool sends_trains = true;
  };

  // What the meter's window shows.
  struct Evidence {
    bool has_queue = false;
    bool is_overdue = false;  // No full-size probe returns.
    bool has_dropped_tails = false;
    bool has_undecided_loss = false;
  };

  struct RoundPlan {
    MonotonicNs interval_ns = 0;  // The mean time until the next round.
    int full_size_count = 0;
    bool has_small_probe = true;
    bool is_retry = false;  // Trains have lately been dropped, so this one may be.
  };

  explicit ProbePacer(const Options& options) : options_(options) {}

  // This many streams of probes share the link's 264 a second.
  void set_stream_count(std::size_t stream_count) { stream_count_ = std::max<std::size_t>(stream_count, 1); }
  // The next round tests, because another path of the link has lost a probe.
  void request_test() { is_test_requested_ = true; }
  RoundPlan plan_round(const Evidence& evidence, MonotonicNs now_ns);
  // The outcome of each single probe, in order. Returns true if the rounds have slowed down and now pass, so
  // that their earlier losses were the router's limit.
  bool record_single_probe(bool is_answered, bool is_full_size, bool is_path_lossy, MonotonicNs now_ns);

  [[nodiscard]] bool is_yielding() const { return is_yielding_; }
  [[nodiscard]] MonotonicNs get_single_interval_ns() const { return single_interval_ns_; }
  // Whether it yields because tails were dropped.
  [[nodiscard]] bool is_backing_off() const { return is_backing_off_; }

 private:
  // Single probes at one interval.
  struct Sample {
    int sent_count = 0;
    int lost_count = 0;
    bool has_full_size_answer = false;
  };

  void update_yielding(const Evidence& evidence, MonotonicNs now_ns);
  bool record_passed_sample(const Sample& sample, MonotonicNs now_ns);
  void update_trial(const Sample& sample, MonotonicNs now_ns);
  void set_single_interval(MonotonicNs interval_ns);

  Options options_;
  std::size_t stream_count_ = 1;
  bool is_test_requested_ = false;
  double train_credit_ = 1;
  bool is_yielding_ = false;
  bool is_backing_off_ = false;
  MonotonicNs yield_end_ns_ = 0;
  MonotonicNs backoff_ns_ = 0;      // The duration of the last yield for dropped tails.
  MonotonicNs backoff_end_ns_ = 0;  // Its end.
  MonotonicNs single_interval_ns_ = kIntervalNs;
  Sample sample_;
  int lossy_sample_count_ = 0;  // In a row.
  bool is_on_trial_ = false;    // The interval has grown, and no sample has passed since.
  int passed_count_ = 0;        // Of single probes in a row at this interval.
  // The interval that had passed before a trial. A link's fault also causes one, so it is tried once more.
  std::optional<MonotonicNs> proven_interval_ns_;
  MonotonicNs restore_ns_ = 0;
  MonotonicNs next_trial_ns_ = 0;
};

}  // namespace ftnat::port
