#include "port/path_meter.h"

#include <bit>
#include <utility>

#include "port/path_judge.h"

namespace ftnat::port {
namespace {

constexpr MonotonicNs kLossWindowNs = kSecondNs;
constexpr std::uint64_t kMinWindowRoundCount = 40;
constexpr int kMinQueueWindowAnswerCount = 125;  // Few probes enter a queue.
constexpr MonotonicNs kReorderWindowNs = 20 * kMillisecondNs;
constexpr MonotonicNs kAnswerTimeoutNs = 250 * kMillisecondNs;  // Half of the age at which the fence drops.
constexpr MonotonicNs kFullSizeTimeoutNs = 150 * kMillisecondNs;
constexpr int kMinOverdueRoundCount = 6;
// A test lasts this long after a loss. Further losses prolong it, until they are this many.
constexpr MonotonicNs kTestDurationNs = 250 * kMillisecondNs;
constexpr int kDecisiveLossCount = 16;
// A link that fails whenever it gets traffic has an interruption each time.
constexpr std::uint64_t kMinInterruptionRoundCount = 3;
constexpr MonotonicNs kInterruptionWindowNs = 30 * kSecondNs;
// The delay is the least of the newest answers, which are this many and have arrived over this time. So a
// paused far end, which answers its old probes all at once, is no standing queue.
constexpr int kMinDelayAnswerCount = 3;
constexpr MonotonicNs kMinDelayDurationNs = 40 * kMillisecondNs;
constexpr std::uint16_t kMinQueueDelayMs = 12;
constexpr MonotonicNs kBaseRotationIntervalNs = 60 * kSecondNs;

std::uint16_t saturate_count(std::uint64_t count) { return std::min<std::uint64_t>(count, UINT16_MAX); }

}  // namespace

struct PathMeter::LossCounts {
  // Counts the lost probes of one size, and their longest run.
  struct RunCounter {
    int lost_count = 0;
    int run_length = 0;
    int max_run_length = 0;

    void add_losses(int count) {
      lost_count += count;
      run_length += count;
      max_run_length = std::max(max_run_length, run_length);
    }
  };

  int answered_count = 0;          // Of the full-size probes.
  RunCounter full_size;            // Without the tails.
  RunCounter small;                // Of the rounds that have no other probe.
  int lost_small_probe_count = 0;  // Of all rounds.
  int gap_count = 0;
  int tail_count = 0;
  // The same two since the pacer has last yielded.
  int new_gap_count = 0;
  int new_tail_count = 0;
  bool has_recent_loss = false;

  // Returns whether the round has a loss that calls for a test.
  bool add_round(const Round& round, bool is_new) {
    const int train_length = std::popcount<unsigned>(round.sent_mask >> 1);
    const unsigned answered_train = round.answered_mask >> 1;
    lost_small_probe_count += round.sent_mask & ~round.answered_mask & 1;
    if ((round.answered_mask & 1) != 0) small.run_length = 0;
    if (round.answered_mask == 0 && !round.is_retry) {
      // A train meets an interruption as a whole.
      (train_length == 0 ? small : full_size)
          .add_losses(std::clamp(train_length, 1, ProbePacer::kRegularTrainLength));
      return true;
    }
    const int tail_start = static_cast<int>(std::bit_width(answered_train));
    for (int position = tail_start - 1; position >= 0; --position) {
      if ((answered_train >> position & 1) != 0) {
        full_size.run_length = 0;
      } else {
        full_size.add_losses(1);
      }
    }
    const int round_gap_count = tail_start - std::popcount(answered_train);
    gap_count += round_gap_count;
    tail_count += train_length - tail_start;
    new_gap_count += is_new ? round_gap_count : 0;
    new_tail_count += is_new ? train_length - tail_start : 0;
    // A test would exceed a known limit by far.
    return round_gap_count != 0 || (tail_start < train_length && !round.is_retry);
  }

  [[nodiscard]] int count_lost_probes(bool counts_longest_run) const {
    return full_size.lost_count + small.lost_count + std::min(tail_count, gap_count) -
           (counts_longest_run ? 0 : full_size.max_run_length + small.max_run_length);
  }
};

PathMeter::PathMeter(std::uint64_t seed, const ProbePacer::Options& options)
    : pacer_(options),
      random_(seed),
      sent_round_(seed / (2 * kRoundSequenceCount) + rounds_.size()),
      answered_round_(sent_round_),
      full_size_round_(sent_round_),
      arrival_round_(sent_round_),
      reported_round_(sent_round_),
      first_round_(sent_round_ + 1),
      yielding_round_(sent_round_),
      base_round_trips_ns_{kAnswerTimeoutNs, kAnswerTimeoutNs} {}

std::optional<std::uint64_t> PathMeter::take_due_probe(MonotonicNs now_ns) {
  if (unsent_mask_ == 0) {
    if (now_ns < next_round_ns_) return std::nullopt;
    start_round(now_ns);
  }
  const int position = unsent_mask_ == 1 ? 0 : std::countr_zero(unsent_mask_ & ~1U);
  unsent_mask_ &= ~(1U << position);
  return sent_round_ * kRoundSequenceCount + position;
}

void PathMeter::start_round(MonotonicNs now_ns) {
  const LossCounts counts = count_losses();
  const int lost_count = counts.count_lost_probes(false);
  const bool has_dropped_tails =
      counts.new_tail_count - 2 * counts.new_gap_count >=
      (get_round(sent_round_).is_retry ? 2 * ProbePacer::kRegularTrainLength : ProbePacer::kTestTrainLength);
  has_undecided_loss_ =
      !pacer_.is_yielding() && lost_count < kDecisiveLossCount && (counts.has_recent_loss || lost_count >= 2);
  report_single_probes(is_faulty(measure_path()), now_ns);
  const ProbePacer::RoundPlan plan = pacer_.plan_round({.has_queue = has_queue(),
                                                        .is_overdue = measure_overdue_path().has_value(),
                                                        .has_dropped_tails = has_dropped_tails,
                                                        .has_undecided_loss = has_undecided_loss_},
                                                       now_ns);
  unsent_mask_ = (((1U << plan.full_size_count) - 1) << 1) | static_cast<unsigned>(plan.has_small_probe);
  rounds_[++sent_round_ % rounds_.size()] = {.send_ns = now_ns,
                                             .schedule_ns = next_schedule_ns_,
                                             .sent_mask = unsent_mask_,
                                             .is_ignored = false,
                                             .is_single = pacer_.is_yielding(),
                                             .is_retry = plan.is_retry};
  if (pacer_.is_yielding()) {
    // The losses of a retry say nothing about a path that has slowed down, and would long stay in its window.
    for (std::uint64_t index = sent_round_ - 1; pacer_.get_single_interval_ns() > ProbePacer::kIntervalNs &&
                                                index > yielding_round_ && is_recorded(index);
         --index)
      rounds_[index % rounds_.size()].is_ignored = true;
    yielding_round_ = sent_round_;
  }
  const MonotonicNs jitter_ns{static_cast<std::int64_t>(random_() % plan.interval_ns.get_value())};
  const MonotonicNs gap_ns = plan.interval_ns / 2 + jitter_ns;
  next_schedule_ns_ += gap_ns;
  // A late call delays no later round, but causes no burst either.
  next_round_ns_ = std::max(next_round_ns_, now_ns - ProbePacer::kIntervalNs / 3) + gap_ns;
}

void PathMeter::report_single_probes(bool is_path_lossy, MonotonicNs now_ns) {
  const MonotonicNs interval_ns = pacer_.get_single_interval_ns();
  while (reported_round_ < answered_round_) {
    const Round& round = get_round(reported_round_ + 1);
    if (is_recorded(reported_round_ + 1) && !is_concluded(round)) return;
    // A slower rate does not shorten a queue that the traffic fills.
    if (!is_recorded(++reported_round_) || !round.is_single || round.is_ignored || has_queue()) continue;
    if (pacer_.record_single_probe(round.answered_mask != 0, round.sent_mask != 1, is_path_lossy, now_ns))
      first_round_ = reported_round_ - kMinOverdueRoundCount;
    // The pending probes had the old interval.
    if (pacer_.get_single_interval_ns() != interval_ns) reported_round_ = sent_round_;
  }
}

void PathMeter::handle_answer(std::uint64_t sequence, std::uint32_t host_fault_count, MonotonicNs now_ns) {
  const std::uint64_t index = sequence / kRoundSequenceCount;
  const unsigned bit = 1U << sequence % kRoundSequenceCount;
  Round& round = rounds_[index % rounds_.size()];
  if (!is_recorded(index) || (round.sent_mask & ~round.answered_mask & bit) == 0) return;
  if (std::exchange(host_fault_count_, host_fault_count).value_or(host_fault_count) != host_fault_count) {
    for (std::uint64_t pending = sent_round_; pending >= answered_round_ && is_recorded(pending); --pending)
      rounds_[pending % rounds_.size()].is_ignored = true;
  }
  if (round.answered_mask == 0 && !round.is_ignored) {
    round.round_trip_ns = now_ns - round.send_ns;
    record_round_trip(round.round_trip_ns, now_ns);
    if (index > answered_round_ + kMinInterruptionRoundCount && has_full_size_answer_ && !round.is_retry &&
        !(round.is_single && get_round(answered_round_).is_single))
      record_interruption(now_ns);
  }
  round.answered_mask |= bit;
  arrival_round_ = sent_round_;
  answered_round_ = std::max(answered_round_, index);
  if (!is_full_size(sequence)) return;
  full_size_round_ = std::max(full_size_round_, index);
  has_full_size_answer_ = true;
}

void PathMeter::handle_unnumbered_answer(std::uint32_t host_fault_count, MonotonicNs now_ns) {
  for (std::uint64_t index = sent_round_; is_recorded(index); --index) {
    const Round& round = get_round(index);
    if (round.sent_mask == 0 || round.answered_mask != 0) continue;
    if (now_ns - round.send_ns > kAnswerTimeoutNs) return;
    return handle_answer(index * kRoundSequenceCount + (round.sent_mask != 1), host_fault_count, now_ns);
  }
}

void PathMeter::record_interruption(MonotonicNs now_ns) {
  auto& [older_ns, newer_ns] = interruption_times_ns_;
  if (older_ns && now_ns - *older_ns <= kInterruptionWindowNs)
    strict_end_round_ = sent_round_ + kLossWindowNs / ProbePacer::kIntervalNs;
  older_ns = std::exchange(newer_ns, now_ns);
}

void PathMeter::record_round_trip(MonotonicNs round_trip_ns, MonotonicNs now_ns) {
  if (now_ns >= base_rotation_ns_) {
    base_rotation_ns_ = now_ns + kBaseRotationIntervalNs;
    base_round_trips_ns_ = {kAnswerTimeoutNs, base_round_trips_ns_[0]};
  }
  base_round_trips_ns_[0] = std::min(base_round_trips_ns_[0], round_trip_ns);
}

bool PathMeter::may_be_rate_limited() const {
  const std::optional<PathMeasurement> overdue = measure_overdue_path();
  if (!overdue) {
    const LossCounts counts = count_losses();
    const bool has_slowed_down = pacer_.get_single_interval_ns() > ProbePacer::kIntervalNs;
    return (counts.lost_small_probe_count != 0 || (has_slowed_down && counts.full_size.lost_count != 0)) &&
           counts.gap_count < 2;
  }
  // It drops small probes as often as large ones, whereas a low MTU drops none.
  int balance = 0;
  for (std::uint64_t index = answered_round_; index > full_size_round_ && is_recorded(index); --index) {
    const Round& round = get_round(index);
    if ((round.sent_mask & 1) != 0) balance += (round.answered_mask & 1) != 0 ? -1 : 2;
  }
  return !overdue->is_silent() && balance > 0;
}

bool PathMeter::has_queue() const { return measure_delay_ms(ProbePacer::kIntervalNs) >= kMinQueueDelayMs; }

std::uint16_t PathMeter::measure_delay_ms(MonotonicNs min_duration_ns) const {
  MonotonicNs min_round_trip_ns = std::numeric_limits<MonotonicNs>::max();
  MonotonicNs newest_arrival_ns = 0;
  int answer_count = 0;
  for (std::uint64_t index = answered_round_; is_recorded(index); --index) {
    const Round& round = get_round(index);
    if (round.answered_mask == 0) continue;
    const MonotonicNs arrival_ns = round.send_ns + round.round_trip_ns;
    newest_arrival_ns = std::max(newest_arrival_ns, arrival_ns);
    min_round_trip_ns = std::min(min_round_trip_ns, round.round_trip_ns);
    if (++answer_count < kMinDelayAnswerCount || newest_arrival_ns - arrival_ns < min_duration_ns) continue;
    // No route may be as long as the timeout.
    const MonotonicNs base_ns =
        min_round_trip_ns > kAnswerTimeoutNs ? MonotonicNs{0} : std::ranges::min(base_round_trips_ns_);
    return saturate_count(convert_to_whole_ms(min_round_trip_ns - std::min(min_round_trip_ns, base_ns)));
  }
  return 0;
}

PathMeasurement PathMeter::measure_path() const {
  std::optional<PathMeasurement> measurement = measure_overdue_path();
  if (!measurement && !has_full_size_answer_) return {};
  if (!measurement) {
    const LossCounts counts = count_losses();
    measurement = {.answered_count = saturate_count(std::max(counts.answered_count, 1)),
                   .lost_count = saturate_count(
                       counts.count_lost_probes(answered_round_ < strict_end_round_ || has_queue()))};
  }
  measurement->delay_ms = measure_delay_ms(kMinDelayDurationNs);
  return *measurement;
}

std::optional<PathMeasurement> PathMeter::measure_overdue_path() const {
  // Whether the rounds after `first`, up to `last`, have min_count with a probe of `mask` over timeout_ns.
  const auto is_overdue = [this](std::uint64_t first, std::uint64_t last, unsigned mask, int min_count,
                                 MonotonicNs timeout_ns) {
    int count = 0;
    for (std::uint64_t index = last; index > first && is_recorded(index); --index) {
      const Round& round = get_round(index);
      if ((round.sent_mask & mask) != 0 && !round.is_ignored && ++count >= min_count &&
          get_round(last).schedule_ns - round.schedule_ns >= timeout_ns)
        return true;
    }
    return false;
  };
  constexpr std::uint64_t kMaxRoundCount = kLossWindowNs / ProbePacer::kIntervalNs;
  const std::uint16_t lost_count =
      ProbePacer::kRegularTrainLength * std::min(sent_round_ - full_size_round_, kMaxRoundCount);
  if (is_overdue(arrival_round_, sent_round_, ~0U, kMinOverdueRoundCount, kAnswerTimeoutNs))
    return PathMeasurement{.lost_count = lost_count};
  // A full queue drops mostly large packets.
  if (is_overdue(full_size_round_, answered_round_, ~1U, kMinOverdueRoundCount * (has_queue() ? 2 : 1),
                 kFullSizeTimeoutNs))
    return PathMeasurement{.lost_count = lost_count, .passes_only_small_probes = 1};
  return std::nullopt;
}

bool PathMeter::is_concluded(const Round& round) const {
  return get_round(answered_round_).schedule_ns - round.schedule_ns >= kReorderWindowNs;
}

PathMeter::LossCounts PathMeter::count_losses() const {
  LossCounts counts;
  const int min_answer_count = has_queue() ? kMinQueueWindowAnswerCount : 0;
  for (std::uint64_t index = answered_round_; index >= first_round_ && is_recorded(index); --index) {
    const Round& round = get_round(index);
    const MonotonicNs age_ns = get_round(answered_round_).schedule_ns - round.schedule_ns;
    if (age_ns >= kLossWindowNs && answered_round_ - index >= kMinWindowRoundCount &&
        counts.answered_count >= min_answer_count)
      break;
    counts.answered_count += std::popcount<unsigned>(round.answered_mask >> 1);
    if (round.is_ignored || !is_concluded(round)) continue;
    counts.has_recent_loss |= counts.add_round(round, index > yielding_round_) && age_ns < kTestDurationNs;
  }
  return counts;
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
