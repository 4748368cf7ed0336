#include "port/path_meter.h"

#include <utility>

namespace ftnat::port {
namespace {

constexpr MonotonicNs kLossWindowNs = kSecondNs;
constexpr MonotonicNs kReorderWindowNs = 10 * kMillisecondNs;
constexpr MonotonicNs kAnswerTimeoutNs = 250 * kMillisecondNs;   // Half of the age at which the fence drops.
constexpr MonotonicNs kMaxProbeBacklogNs = 10 * kMillisecondNs;  // Bounds the burst after a pause.
constexpr std::uint64_t kMinSmallAnswerCount = 2;
// A link that fails whenever it gets traffic has an interruption each time.
constexpr MonotonicNs kMinInterruptionNs = 30 * kMillisecondNs;
constexpr MonotonicNs kInterruptionWindowNs = 30 * kSecondNs;
// The delay is the least of the newest answers, which are this many and have arrived over this time. So a
// paused far end, which answers its old probes all at once, is no standing queue.
constexpr int kMinDelayAnswerCount = 3;
constexpr MonotonicNs kMinDelayDurationNs = 40 * kMillisecondNs;
constexpr std::uint16_t kMinQueueDelayMs = 15;
constexpr MonotonicNs kBaseRotationIntervalNs = 60 * kSecondNs;

std::uint16_t saturate_count(std::uint64_t count) { return std::min<std::uint64_t>(count, UINT16_MAX); }

}  // namespace

PathMeter::PathMeter(std::uint64_t seed, MonotonicNs interval_ns)
    : interval_ns_(std::clamp(interval_ns, kMinIntervalNs, kMaxIntervalNs)),
      random_(seed),
      sent_sequence_(seed / 2 + probes_.size()),
      answered_sequence_(sent_sequence_),
      full_size_sequence_(sent_sequence_),
      base_round_trips_ns_{kAnswerTimeoutNs, kAnswerTimeoutNs} {}

std::optional<std::uint64_t> PathMeter::take_due_probe(MonotonicNs now_ns) {
  while (now_ns >= next_probe_ns_) {
    const MonotonicNs jitter_ns{static_cast<std::int64_t>(random_() % interval_ns_.get_value())};
    next_probe_ns_ = std::max(next_probe_ns_, now_ns - kMaxProbeBacklogNs) + interval_ns_ / 2 + jitter_ns;
    Probe& probe = probes_[++sent_sequence_ % probes_.size()] = {};
    if (sent_sequence_ % kSmallProbePeriod == 1) has_standing_queue_ = measure_delay_ms() >= kMinQueueDelayMs;
    // Of each eight, the small one and two others remain.
    if (has_standing_queue_ && is_full_size(sent_sequence_) && sent_sequence_ % kSmallProbePeriod % 3 != 0)
      continue;
    probe = {.send_ns = now_ns, .outcome = Outcome::kPending};
    if (overdue_count_++ == 0) overdue_timer_.restart(now_ns);
    overdue_timer_.advance_to(now_ns, 4 * kMaxIntervalNs);
    return sent_sequence_;
  }
  return std::nullopt;
}

void PathMeter::handle_answer(std::uint64_t sequence, std::uint32_t host_fault_count, MonotonicNs now_ns) {
  Probe& probe = probes_[sequence % probes_.size()];
  if (sent_sequence_ - sequence >= probes_.size() || probe.outcome == Outcome::kAnswered) return;
  if (std::exchange(host_fault_count_, host_fault_count) != host_fault_count) {
    const std::uint64_t pending_count = std::min(sent_sequence_ - answered_sequence_, probes_.size());
    for (std::uint64_t age = 0; age < pending_count; ++age)
      probes_[(sent_sequence_ - age) % probes_.size()].outcome = Outcome::kIgnored;
  }
  const bool is_counted = std::exchange(probe.outcome, Outcome::kAnswered) == Outcome::kPending;
  if (is_counted) {
    probe.round_trip_ns = now_ns - probe.send_ns;
    record_round_trip(probe.round_trip_ns, now_ns);
  }
  answered_sequence_ = std::max(answered_sequence_, sequence);
  if (!is_full_size(sequence)) {
    ++small_answer_count_;
    return;
  }
  if (is_counted && !has_standing_queue_ &&
      sequence > full_size_sequence_ + count_intervals(kMinInterruptionNs) + 1)
    record_interruption(now_ns);
  full_size_sequence_ = std::max(full_size_sequence_, sequence);
  overdue_count_ = small_answer_count_ = 0;
}

void PathMeter::record_interruption(MonotonicNs now_ns) {
  auto& [older_ns, newer_ns] = interruption_times_ns_;
  if (older_ns && now_ns - *older_ns <= kInterruptionWindowNs)
    strict_end_sequence_ = sent_sequence_ + count_intervals(kLossWindowNs);
  older_ns = std::exchange(newer_ns, now_ns);
}

void PathMeter::record_round_trip(MonotonicNs round_trip_ns, MonotonicNs now_ns) {
  if (now_ns >= base_rotation_ns_) {
    base_rotation_ns_ = now_ns + kBaseRotationIntervalNs;
    base_round_trips_ns_ = {kAnswerTimeoutNs, base_round_trips_ns_[0]};
  }
  base_round_trips_ns_[0] = std::min(base_round_trips_ns_[0], round_trip_ns);
}

std::uint16_t PathMeter::measure_delay_ms() const {
  MonotonicNs min_round_trip_ns = std::numeric_limits<MonotonicNs>::max();
  MonotonicNs newest_arrival_ns = 0;
  int answer_count = 0;
  for (std::uint64_t sequence = answered_sequence_; sent_sequence_ - sequence < probes_.size(); --sequence) {
    const Probe& probe = probes_[sequence % probes_.size()];
    if (probe.outcome != Outcome::kAnswered) continue;
    const MonotonicNs arrival_ns = probe.send_ns + probe.round_trip_ns;
    newest_arrival_ns = std::max(newest_arrival_ns, arrival_ns);
    min_round_trip_ns = std::min(min_round_trip_ns, probe.round_trip_ns);
    if (++answer_count < kMinDelayAnswerCount || newest_arrival_ns - arrival_ns < kMinDelayDurationNs)
      continue;
    // No route may be as long as the timeout.
    const MonotonicNs base_ns =
        min_round_trip_ns > kAnswerTimeoutNs ? MonotonicNs{0} : std::ranges::min(base_round_trips_ns_);
    return saturate_count(convert_to_whole_ms(min_round_trip_ns - std::min(min_round_trip_ns, base_ns)));
  }
  return 0;
}

PathMeasurement PathMeter::measure_path() const {
  PathMeasurement measurement{.delay_ms = measure_delay_ms()};
  if (overdue_count_ == 0 || overdue_timer_.get_silence_ns() <= kAnswerTimeoutNs) {
    count_losses(measurement);
  } else {
    const std::uint64_t probe_count = std::min(overdue_count_, count_intervals(kLossWindowNs));
    measurement.lost_count = probe_count - probe_count / kSmallProbePeriod;
    measurement.passes_only_small_probes =
        small_answer_count_ >= kMinSmallAnswerCount &&
        sent_sequence_ - answered_sequence_ <= count_intervals(kAnswerTimeoutNs);
  }
  return measurement;
}

void PathMeter::count_losses(PathMeasurement& measurement) const {
  std::uint16_t run_length = 0;
  std::uint16_t max_run_length = 0;
  for (std::uint64_t age = 0; age < count_intervals(kLossWindowNs); ++age) {
    const std::uint64_t sequence = answered_sequence_ - age;
    if (sent_sequence_ - sequence >= probes_.size()) break;
    const Outcome outcome = probes_[sequence % probes_.size()].outcome;
    if (!is_full_size(sequence)) continue;
    if (outcome == Outcome::kAnswered) {
      ++measurement.answered_count;
      run_length = 0;
    } else if (outcome == Outcome::kPending && age > count_intervals(kReorderWindowNs)) {
      ++measurement.lost_count;
      max_run_length = std::max(max_run_length, ++run_length);
    }
  }
  if (answered_sequence_ >= strict_end_sequence_) measurement.lost_count -= max_run_length;
}

PathMeasurement combine_measurements(const PathMeasurement& first, const PathMeasurement& second) {
  for (const PathMeasurement& path : {first, second}) {
    if (path.is_measured() && path.answered_count == 0) return path;  // The other may not show it yet.
  }
  return {.answered_count = saturate_count(first.answered_count + second.answered_count),
          .lost_count = saturate_count(first.lost_count + second.lost_count),
          .delay_ms = std::max(first.delay_ms, second.delay_ms)};
}

}  // namespace ftnat::port
