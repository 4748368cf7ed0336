// Measures one path's loss and delay with numbered probes, which the far end returns at the same size. The
// tunnel, the shared segment and the routed attachment all use it. No I/O and no clock.
//
//   while (const auto sequence = meter.take_due_probe(now_ns)) send(*sequence, is_full_size(*sequence));
//   meter.handle_answer(sequence, host_fault_count, now_ns);  // As they arrive.
//   const PathMeasurement measurement = meter.measure_path();
//
// The probes leave in rounds, which a ProbePacer plans. The intervals are random, so that the probes of
// several nodes share a router's rate limit evenly. Most probes are as large as the largest packet, since bit
// errors mostly hit those. The small ones tell a low MTU from silence.
//
//   A train's answers   Meaning
//   . x .               A gap: the path has lost a probe
//   . x x               A dropped tail: the train may have had no room. It counts only among as many gaps
//
// The windows add up the rounds' intervals, so a pause of the owner ages nothing.
#pragma once

#include <array>
#include <optional>
#include <random>

#include "base/path_measurement.h"
#include "port/probe_pacer.h"

namespace ftnat::port {

class PathMeter {
 public:
  // A random seed keeps recorded answers from counting.
  explicit PathMeter(std::uint64_t seed, const ProbePacer::Options& options = {});

  static constexpr bool is_full_size(std::uint64_t sequence) { return sequence % kRoundSequenceCount != 0; }

  // The sequence number of the next probe, if one is due. Call it until it returns none.
  std::optional<std::uint64_t> take_due_probe(MonotonicNs now_ns);
  [[nodiscard]] MonotonicNs get_next_probe_ns() const { return next_round_ns_; }
  // host_fault_count is the sum of both sockets' drop counters and the far end's PauseCounter. If it has
  // changed, a thread has not kept up, which is no fault of the path: the pending probes do not count.
  void handle_answer(std::uint64_t sequence, std::uint32_t host_fault_count, MonotonicNs now_ns);
  // For a protocol without sequence numbers and trains. It answers the newest probe that has no answer yet.
  void handle_unnumbered_answer(std::uint32_t host_fault_count, MonotonicNs now_ns);

  // Covers the second before the newest answer, and at least 40 rounds; in a queue, 125 answers or 5 s. The
  // longest run of losses in it does not count, since a single interruption is no lasting fault, unless it is
  // the third within 30 s. After 250 ms without an answer, or 150 ms with only small ones, all probes count
  // as lost.
  [[nodiscard]] PathMeasurement measure_path() const;

  [[nodiscard]] bool has_answer() const { return host_fault_count_.has_value(); }
  // As of the last round: a probe has been lost, and more are needed for a verdict.
  [[nodiscard]] bool has_undecided_loss() const { return has_undecided_loss_; }
  [[nodiscard]] bool has_queue() const;
  // Whether the losses look like a limit in packets: it drops whole rounds, and leaves no gaps.
  [[nodiscard]] bool may_be_rate_limited() const;
  [[nodiscard]] ProbePacer& get_pacer() { return pacer_; }
  [[nodiscard]] const ProbePacer& get_pacer() const { return pacer_; }

 private:
  // A sequence number is a round's index times this, plus a position: 0 for the small probe, which leaves
  // last, and from 1 for the train.
  static constexpr std::uint64_t kRoundSequenceCount = 16;
  static_assert(ProbePacer::kTestTrainLength < kRoundSequenceCount);

  struct Round {
    MonotonicNs send_ns = 0;
    MonotonicNs schedule_ns = 0;    // The sum of the intervals before it.
    MonotonicNs round_trip_ns = 0;  // Of the first answer. 0 if a host has delayed that.
    std::uint16_t sent_mask = 0;    // By position, like the next.
    std::uint16_t answered_mask = 0;
    bool is_ignored = true;  // Its losses do not count.
    bool is_single = false;
    bool is_retry = false;
  };

  struct LossCounts;

  [[nodiscard]] const Round& get_round(std::uint64_t index) const { return rounds_[index % rounds_.size()]; }
  [[nodiscard]] bool is_recorded(std::uint64_t index) const { return sent_round_ - index < rounds_.size(); }
  // Whether its missing answers are lost, and not merely reordered.
  [[nodiscard]] bool is_concluded(const Round& round) const;
  void start_round(MonotonicNs now_ns);
  void report_single_probes(bool is_path_lossy, MonotonicNs now_ns);
  void record_interruption(MonotonicNs now_ns);
  void record_round_trip(MonotonicNs round_trip_ns, MonotonicNs now_ns);
  [[nodiscard]] LossCounts count_losses() const;
  // Empty while full-size probes return.
  [[nodiscard]] std::optional<PathMeasurement> measure_overdue_path() const;
  // The least excess of the newest answers that span min_duration_ns.
  [[nodiscard]] std::uint16_t measure_delay_ms(MonotonicNs min_duration_ns) const;

  ProbePacer pacer_;
  std::minstd_rand random_;
  MonotonicNs next_round_ns_ = 0;
  MonotonicNs next_schedule_ns_ = 0;
  std::uint16_t unsent_mask_ = 0;  // Of the newest round.
  std::array<Round, 512> rounds_;  // By index, modulo the size.
  // Indexes of rounds.
  std::uint64_t sent_round_;
  std::uint64_t answered_round_;   // The highest.
  std::uint64_t full_size_round_;  // The same of the full-size probes.
  std::uint64_t arrival_round_;    // The newest when an answer last arrived.
  std::uint64_t reported_round_;   // To the pacer.
  std::uint64_t first_round_;      // Earlier losses were a router's limit.
  std::uint64_t yielding_round_;   // The last. The pacer has reacted to the tails before it.
  bool has_full_size_answer_ = false;
  bool has_undecided_loss_ = false;
  std::optional<std::uint32_t> host_fault_count_;
  std::array<std::optional<MonotonicNs>, 2> interruption_times_ns_;  // Of the last two, oldest first.
  std::uint64_t strict_end_round_ = 0;  // Until its answer, the longest run of losses counts too.
  // The least round trips of this minute and of the last, so that the base follows a longer route.
  std::array<MonotonicNs, 2> base_round_trips_ns_;
  MonotonicNs base_rotation_ns_ = 0;
};

// The measurement of a path that both meters probe.
PathMeasurement combine_measurements(const PathMeasurement& first, const PathMeasurement& second);

// Counts the pauses of the thread that answers probes.
class PauseCounter {
 public:
  // Call it at least every 10 ms, and before each answer. Returns the count.
  std::uint32_t count_pauses(MonotonicNs now_ns) {
    constexpr MonotonicNs kMinPauseNs = 50 * kMillisecondNs;
    count_ += now_ns - last_call_ns_ > kMinPauseNs;
    last_call_ns_ = std::max(last_call_ns_, now_ns);
    return count_;
  }

 private:
  MonotonicNs last_call_ns_ = 0;
  std::uint32_t count_ = 0;
};

}  // namespace ftnat::port
