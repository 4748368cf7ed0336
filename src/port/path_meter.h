// Measures one path's loss and delay with numbered probes, which the far end returns at the same size. The
// tunnel, the shared segment and the routed attachment all use it. No I/O and no clock.
//
//   while (const auto sequence = meter.take_due_probe(now_ns)) send(*sequence, is_full_size(*sequence));
//   meter.handle_answer(sequence, host_fault_count, now_ns);  // As they arrive.
//   const PathMeasurement measurement = meter.measure_path();
//
// The rate is fixed. The intervals are random, so that the probes of several nodes share a router's rate
// limit evenly. Seven of eight probes are as large as the largest packet, since bit errors mostly hit those.
// The small ones tell a low MTU from silence.
//
// Only a standing queue changes the rate: five of the seven are then left out. They would add to the
// congestion, and so delay the claim or the BGP update that moves the traffic away.
//
// The windows count probes, so a pause of the owner ages nothing.
#pragma once

#include <array>
#include <optional>
#include <random>

#include "base/path_measurement.h"
#include "port/silence_timer.h"

namespace ftnat::port {

class PathMeter {
 public:
  // 350 full-size probes a second, of which a loss of 5% hits four within 0.9 s in 9,999 of 10,000 cases.
  static constexpr MonotonicNs kMinIntervalNs = 2500 * kMicrosecondNs;
  static constexpr MonotonicNs kMaxIntervalNs = 10 * kMillisecondNs;

  // interval_ns is the mean, and is clamped to the range above. A random seed keeps recorded answers from
  // counting.
  PathMeter(std::uint64_t seed, MonotonicNs interval_ns);

  void set_interval(MonotonicNs interval_ns) {
    interval_ns_ = std::clamp(interval_ns, kMinIntervalNs, kMaxIntervalNs);
  }

  static constexpr bool is_full_size(std::uint64_t sequence) { return sequence % kSmallProbePeriod != 0; }

  // The sequence number of the next probe, if one is due. Call it until it returns none.
  std::optional<std::uint64_t> take_due_probe(MonotonicNs now_ns);
  [[nodiscard]] MonotonicNs get_next_probe_ns() const { return next_probe_ns_; }
  // host_fault_count is the sum of both sockets' drop counters and the far end's PauseCounter. If it has
  // changed, a thread has not kept up, which is no fault of the path: the pending probes do not count.
  void handle_answer(std::uint64_t sequence, std::uint32_t host_fault_count, MonotonicNs now_ns);

  // Covers the second before the newest answer. The longest run of losses in it does not count, since a
  // single interruption is no lasting fault, unless it is the third within 30 s. After 250 ms without a
  // full-size answer, only the probes since then count, and all are lost.
  [[nodiscard]] PathMeasurement measure_path() const;

 private:
  static constexpr std::uint64_t kSmallProbePeriod = 8;

  enum class Outcome : std::uint8_t { kIgnored, kPending, kAnswered };

  struct Probe {
    MonotonicNs send_ns = 0;
    MonotonicNs round_trip_ns = 0;  // 0 if a host has delayed the answer.
    Outcome outcome = Outcome::kIgnored;
  };

  [[nodiscard]] std::uint64_t count_intervals(MonotonicNs duration_ns) const {
    return duration_ns / interval_ns_;
  }
  void record_interruption(MonotonicNs now_ns);
  void record_round_trip(MonotonicNs round_trip_ns, MonotonicNs now_ns);
  void count_losses(PathMeasurement& measurement) const;
  [[nodiscard]] std::uint16_t measure_delay_ms() const;

  MonotonicNs interval_ns_;
  std::minstd_rand random_;
  MonotonicNs next_probe_ns_ = 0;
  std::array<Probe, 1024> probes_;  // By sequence number, modulo the size.
  std::uint64_t sent_sequence_;
  std::uint64_t answered_sequence_;   // The highest.
  std::uint64_t full_size_sequence_;  // The same of the full-size probes.
  std::optional<std::uint32_t> host_fault_count_;
  // Since the last full-size answer: the probes that were sent, the time since the first, and the small
  // answers.
  std::uint64_t overdue_count_ = 0;
  SilenceTimer overdue_timer_;
  std::uint64_t small_answer_count_ = 0;
  std::array<std::optional<MonotonicNs>, 2> interruption_times_ns_;  // Of the last two, oldest first.
  std::uint64_t strict_end_sequence_ = 0;  // Until its answer, the longest run of losses counts too.
  // The least round trips of this minute and of the last, so that the base follows a longer route.
  std::array<MonotonicNs, 2> base_round_trips_ns_;
  MonotonicNs base_rotation_ns_ = 0;
  bool has_standing_queue_ = false;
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
