#include "port/path_judge.h"

namespace ftnat::port {
namespace {

// A faulty path has lost kMinLostCount probes more than one in kMaxProbesPerLoss.
constexpr std::uint32_t kMinLostCount = 3;
constexpr std::uint32_t kMaxProbesPerLoss = 200;
constexpr std::uint32_t kMaxIdleDelayMs = 10;
constexpr std::uint32_t kMinFaultyDelayMs = 100;
// Between the odds of a loss, or the delays, of two paths of which one is measurably worse.
constexpr std::uint64_t kMinWorseFactor = 4;

constexpr MonotonicNs kConfirmationNs = 50 * kMillisecondNs;
constexpr MonotonicNs kCongestionOnsetNs = 600 * kMillisecondNs;
constexpr MonotonicNs kCongestionEndNs = kSecondNs;  // Its losses stay in the measurements for this long.
// A loss stays in the measurement for a second, whereas a queue drains as soon as the traffic has moved.
constexpr MonotonicNs kDelayPersistenceNs = 1300 * kMillisecondNs;
// A path may lack a measurement for this long, as while its reference changes.
constexpr MonotonicNs kMaxMeasurementGapNs = 500 * kMillisecondNs;
// A lesser fault replaces the worst one after this. It exceeds the time in which a repaired fault fades.
constexpr MonotonicNs kWorstFaultLifetimeNs = 2 * kSecondNs;

bool is_lossy(const PathMeasurement& path) {
  return path.lost_count >= kMinLostCount + path.count_probes() / kMaxProbesPerLoss;
}

bool has_more_loss(const PathMeasurement& path, const PathMeasurement& other) {
  constexpr std::uint64_t kChanceAnswerCount = 4;  // Behind a low rate limit, a few answers prove nothing.
  // Two full queues lose what their loads dictate, and neither has room for the other's traffic.
  if (path.answered_count != 0 && std::min(path.delay_ms, other.delay_ms) > kMaxIdleDelayMs) return false;
  constexpr std::uint64_t kChanceLossCount = 2;  // A few losses prove nothing if the other path has a queue.
  const std::uint64_t other_lost_count =
      other.lost_count + (other.delay_ms > kMaxIdleDelayMs ? kChanceLossCount : 0);
  return is_lossy(path) &&
         std::uint64_t{path.lost_count} * other.answered_count >
             kMinWorseFactor * other_lost_count * (path.answered_count + kChanceAnswerCount);
}

bool has_more_delay(const PathMeasurement& path, const PathMeasurement& other) {
  return path.delay_ms >= kMinFaultyDelayMs && path.delay_ms > kMinWorseFactor * other.delay_ms;
}

// An upper bound of the share of the traffic that `path` loses. It is 2 or more if no full-size probe
// returns.
double estimate_loss(const PathMeasurement& path) {
  constexpr double kUnseenLossCount = 8;
  if (!path.is_measured()) return 4;
  if (path.answered_count == 0) return path.is_silent() ? 3 : 2;
  return (path.lost_count + kUnseenLossCount) / (path.count_probes() + kUnseenLossCount);
}

double estimate_failure(const PathMeasurement& path) {
  constexpr double kDelayShare = 0.25;
  return estimate_loss(path) + (path.delay_ms >= kMinFaultyDelayMs ? kDelayShare : 0);
}

bool is_own_fault(const PathMeasurement& path) {
  return is_faulty(path) && path.reference != PathReference::kOnlyPeer;
}

// Whether it shows no sign of congestion.
bool is_idle(const PathMeasurement& path) {
  return path.lost_count * kMaxProbesPerLoss < path.count_probes() && path.delay_ms <= kMaxIdleDelayMs;
}

}  // namespace

Impairment find_impairment(const PathMeasurement& path) {
  if (!path.is_measured()) return Impairment::kUnmeasured;
  if (path.passes_only_small_probes != 0) return Impairment::kMtu;
  if (path.delay_ms >= kMinFaultyDelayMs) return Impairment::kDelay;
  return is_lossy(path) ? Impairment::kLoss : Impairment::kNone;
}

bool is_measurably_worse(const PathMeasurement& path, const PathMeasurement& other) {
  if (other.answered_count == 0) return false;
  if (!path.is_measured()) return !is_faulty(other);
  const bool is_worse = has_more_loss(path, other) || has_more_delay(path, other);
  // A path that passes no full-size probe is worse than one that delays them.
  return is_worse && !has_more_loss(other, path) &&
         (path.answered_count == 0 || !has_more_delay(other, path));
}

const PathMeasurement& select_better_path(const PathMeasurement& first, const PathMeasurement& second) {
  return estimate_failure(second) < estimate_failure(first) ? second : first;
}

const PathMeasurement& select_less_lossy_path(const PathMeasurement& first, const PathMeasurement& second) {
  return estimate_loss(second) < estimate_loss(first) ? second : first;
}

const PathMeasurement& select_worse_path(const PathMeasurement& first, const PathMeasurement& second) {
  const auto get_severity = [](const PathMeasurement& path) {
    return std::tuple(is_faulty(path), !path.is_measured(), estimate_failure(path));
  };
  return get_severity(second) > get_severity(first) ? second : first;
}

bool is_report_worse(const PathReport& report, const PathReport& other) {
  bool has_worse_side = false;
  bool has_better_side = false;
  for (std::size_t side = 0; side < report.size(); ++side) {
    has_worse_side |= is_measurably_worse(report[side], other[side]);
    has_better_side |= is_measurably_worse(other[side], report[side]);
  }
  const PathMeasurement& worst = select_worse_path(report[0], report[1]);
  const PathMeasurement& other_worst = select_worse_path(other[0], other[1]);
  return has_worse_side && (has_better_side ? is_measurably_worse(worst, other_worst)
                                            : !is_measurably_worse(other_worst, worst));
}

bool PathJudge::ConfirmationTimer::confirm_condition(bool is_met, MonotonicNs duration_ns,
                                                     MonotonicNs now_ns) {
  start_ns_ = is_met ? std::optional(start_ns_.value_or(now_ns)) : std::nullopt;
  return start_ns_ && now_ns - *start_ns_ >= duration_ns;
}

PathQuality PathJudge::judge_paths(const PathReport& measured, const PeerReports& others,
                                   MonotonicNs now_ns) {
  const PathReport current = bridge_gaps(measured, now_ns);
  if (is_fault_refuted(current)) {
    hold_down_ = {};
    was_demoted_ = false;
  }
  const bool has_fault =
      fault_timer_.confirm_condition(std::ranges::any_of(current, is_faulty), kConfirmationNs, now_ns);
  const bool has_own_fault = has_fault && std::ranges::any_of(current, is_own_fault);
  const bool has_delay = std::ranges::count(current, Impairment::kDelay, find_impairment) != 0;
  hold_down_.update_impairment(has_own_fault ? describe_report(current) : std::string_view(), now_ns,
                               has_delay ? kDelayPersistenceNs : MonotonicNs{0});
  PathQuality quality{.impairment = hold_down_.get_impairment(), .report = hold_faults(current, now_ns)};
  if (quality.impairment.empty() &&
      (has_fault || !std::ranges::all_of(current, &PathMeasurement::is_measured)))
    quality.impairment = describe_report(current);
  const bool is_clearly_worse = check_clear_demotion(quality.report, others, now_ns);
  std::array<bool, kGroupSize> is_peer_better{};
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    is_peer_better[node] = is_report_worse(quality.report, others[node]);
  const bool is_worse = std::ranges::count(is_peer_better, true) != 0;
  const bool is_demotion_clear =
      clear_demotion_timer_.confirm_condition(is_clearly_worse, kConfirmationNs, now_ns);
  is_demoted_ = demotion_timer_.confirm_condition(is_worse, kCongestionOnsetNs, now_ns) ||
                is_demotion_clear || (is_demoted_ && is_worse);
  was_demoted_ = (was_demoted_ || is_demoted_) && !hold_down_.get_impairment().empty();
  quality.should_keep_traffic = quality.should_keep_role = !is_demoted_;
  if (is_demoted_) quality.is_peer_better = is_peer_better;
  return quality;
}

// Whether another candidate is better on a side that has had no common fault lately.
bool PathJudge::check_clear_demotion(const PathReport& report, const PeerReports& others,
                                     MonotonicNs now_ns) {
  bool is_clear = false;
  for (std::size_t side = 0; side < report.size(); ++side) {
    const auto is_congested = [side](const PathReport& other) {
      return other[side].is_measured() && !is_idle(other[side]) &&
             other[side].reference != PathReference::kOnlyPeer;
    };
    const auto is_intact = [side](const PathReport& other) { return is_idle(other[side]); };
    const bool is_common = is_congested(report) && std::ranges::any_of(others, is_congested) &&
                           std::ranges::none_of(others, is_intact);
    CommonFault& common = common_faults_[side];
    if (common.timer.confirm_condition(is_common, kCongestionOnsetNs, now_ns))
      common.end_ns = now_ns + kCongestionEndNs;
    is_clear |= now_ns >= common.end_ns && std::ranges::any_of(others, [&](const PathReport& other) {
                  return is_idle(other[side]) && is_measurably_worse(report[side], other[side]) &&
                         is_report_worse(report, other);
                });
  }
  return is_clear;
}

// A fault on the way to a peer has turned out to be that peer's.
bool PathJudge::is_fault_refuted(const PathReport& report) const {
  bool is_refuted = false;
  for (std::size_t side = 0; side < report.size(); ++side) {
    const PathMeasurement& held = worst_faults_[side].path;
    if (!is_faulty(held)) continue;
    if (held.reference != PathReference::kPeer || report[side].reference != PathReference::kFaultyPeers)
      return false;
    is_refuted = true;
  }
  return is_refuted;
}

PathReport PathJudge::bridge_gaps(PathReport report, MonotonicNs now_ns) {
  for (std::size_t side = 0; side < report.size(); ++side) {
    TimedMeasurement& last = last_measured_[side];
    if (report[side].is_measured()) last = {report[side], now_ns + kMaxMeasurementGapNs};
    if (now_ns < last.expiry_ns) report[side] = last.path;
  }
  return report;
}

PathReport PathJudge::hold_faults(PathReport report, MonotonicNs now_ns) {
  if (!was_demoted_) worst_faults_ = {};
  for (std::size_t side = 0; side < report.size(); ++side) {
    TimedMeasurement& worst = worst_faults_[side];
    if (is_own_fault(report[side]) &&
        (now_ns >= worst.expiry_ns || estimate_failure(report[side]) > estimate_failure(worst.path)))
      worst = {report[side], now_ns + kWorstFaultLifetimeNs};
    if (is_faulty(worst.path)) report[side] = worst.path;
  }
  return report;
}

std::string_view PathJudge::describe_report(const PathReport& report) const {
  const Side side = find_impairment(report[0]) >= find_impairment(report[1]) ? Side::kInside : Side::kOutside;
  return describe_path_(report[to_index(side)], side);
}

}  // namespace ftnat::port
