#include "base/overload_detector.h"

#include <algorithm>
#include <utility>

namespace ftnat {
namespace {

constexpr MonotonicNs kBacklogSampleIntervalNs = kMillisecondNs;
constexpr MonotonicNs kMaxExcessNs = 30 * kMillisecondNs;
// The growth of the delay in a sample counts from 3/5 of the sample's duration up to all of it. So this takes
// at least 10 ms, and a shorter burst is served however steep it is.
constexpr MonotonicNs kMaxSteepExcessNs = 4 * kMillisecondNs;
constexpr MonotonicNs kMinStandingDelayNs = 8 * kMillisecondNs;
constexpr double kOverflowBacklog = 0.5;
constexpr double kMinOverflowSampleCount = 10;
constexpr MonotonicNs kStandingWindowNs = 100 * kMillisecondNs;
constexpr int kMinStandingWindowCount = 4;  // One stall raises the lowest backlog of at most two.
constexpr MonotonicNs kMinWindowDrainNs = 2 * kMillisecondNs;
constexpr MonotonicNs kMaxAllowanceNs = 60 * kMillisecondNs;
// The allowance decays as fast as a queue drains at 80% of the capacity.
constexpr int kAllowanceDecayDivisor = 5;
// An overload lasts while the thread has a backlog for a twentieth of the time, and at most
// kMaxOverloadTailNs after that.
constexpr int kMinBacklogShareDivisor = 20;
constexpr MonotonicNs kMaxOverloadTailNs = 100 * kMillisecondNs;
constexpr double kStepAverageCount = 16;

}  // namespace

bool OverloadDetector::is_growing() const {
  return episode_.excess_ns >= kMaxSteepExcessNs || episode_.overflow_sample_count >= 2 ||
         episode_.standing_window_count == kMinStandingWindowCount - 1;
}

void OverloadDetector::expect_burst(MonotonicNs now_ns) { set_allowance_ns(now_ns, kMaxAllowanceNs); }

bool OverloadDetector::record_step(MonotonicNs now_ns, double served, bool has_backlog) {
  if (has_backlog && served == 0) return false;  // The thread is blocked, so its next step lasts longer.
  const MonotonicNs elapsed_ns = updated_ns_ == 0 ? 0 : now_ns - updated_ns_;
  updated_ns_ = now_ns;
  const bool had_backlog = std::exchange(has_backlog_, has_backlog);
  const double last_served = std::exchange(served_, served);
  // If all steps become slow, the average follows within some dozens of them.
  const MonotonicNs usual_ns = mean_step_s_ == 0 ? kMinStallNs : convert_s_to_ns(2 * mean_step_s_);
  const MonotonicNs stall_ns = elapsed_ns >= std::max(kMinStallNs, usual_ns) ? elapsed_ns - usual_ns : 0;
  if (had_backlog) {
    const double weight = mean_served_ == 0 ? 1 : 1 / kStepAverageCount;
    mean_step_s_ += weight * (convert_to_s(elapsed_ns - stall_ns) - mean_step_s_);
    mean_served_ += weight * (last_served - mean_served_);
  }
  if (!has_backlog) {
    // The sleeps of an idle thread look like stalls, and must not add up.
    set_allowance_ns(now_ns, std::max(get_allowance_ns(now_ns), stall_ns));
    stall_ns_ = 0;
    episode_ = {};
    return false;
  }
  stall_ns_ += stall_ns;
  if (!is_overloaded(now_ns)) return now_ns - episode_.sampled_ns >= kBacklogSampleIntervalNs;
  end_ns_ = std::min(end_ns_ + kMinBacklogShareDivisor * std::min(elapsed_ns, kBacklogSampleIntervalNs),
                     now_ns + kMaxOverloadTailNs);
  return true;
}

void OverloadDetector::add_sample(MonotonicNs now_ns, double backlog) {
  if (is_overloaded(now_ns)) {
    episode_ = {};
  } else {
    const bool has_grown = detect_growth(now_ns, backlog);
    if (detect_standing_queue(now_ns, backlog) || has_grown) end_ns_ = now_ns + kMaxOverloadTailNs;
    episode_.sampled_ns = now_ns;
  }
  episode_.backlog = backlog;
  stall_ns_ = 0;
}

bool OverloadDetector::detect_growth(MonotonicNs now_ns, double backlog) {
  const MonotonicNs growth_ns = convert_to_delay_ns(backlog - episode_.backlog);
  if (episode_.sampled_ns == 0 || stall_ns_ > 0) {
    const MonotonicNs missing_ns = stall_ns_ - std::clamp<MonotonicNs>(growth_ns, 0, stall_ns_);
    set_allowance_ns(now_ns, get_allowance_ns(now_ns) + missing_ns);
    return false;
  }
  episode_.excess_ns = std::max<MonotonicNs>(episode_.excess_ns + growth_ns, 0);
  const MonotonicNs interval_ns = now_ns - episode_.sampled_ns;
  episode_.steep_excess_ns = std::max<MonotonicNs>(
      episode_.steep_excess_ns + std::min(growth_ns, interval_ns) - interval_ns * 3 / 5, 0);
  // A queue that overflows cannot grow, and shrinks in half of the samples.
  const bool has_overflowed = backlog >= kOverflowBacklog && backlog >= episode_.backlog;
  episode_.overflow_sample_count =
      std::max(0.0, episode_.overflow_sample_count + (has_overflowed ? 1 : -0.5));

  const MonotonicNs allowance_ns = get_allowance_ns(now_ns);
  return episode_.excess_ns >= kMaxExcessNs + allowance_ns ||
         episode_.steep_excess_ns >= kMaxSteepExcessNs + allowance_ns * 2 / 5 ||
         episode_.overflow_sample_count >=
             kMinOverflowSampleCount + static_cast<double>(allowance_ns / kBacklogSampleIntervalNs);
}

bool OverloadDetector::detect_standing_queue(MonotonicNs now_ns, double backlog) {
  Episode& episode = episode_;
  if (episode.sampled_ns != 0) {
    episode.window_min_backlog = std::min(episode.window_min_backlog, backlog);
    if (now_ns < episode.window_end_ns) return false;
    const double min_backlog = episode.window_min_backlog;
    const bool is_long =
        min_backlog >= kOverflowBacklog || convert_to_delay_ns(min_backlog) >= kMinStandingDelayNs;
    const bool has_drained =
        convert_to_delay_ns(episode.previous_min_backlog - min_backlog) >= kMinWindowDrainNs;
    episode.standing_window_count = is_long && !has_drained ? episode.standing_window_count + 1 : 0;
    episode.previous_min_backlog = min_backlog;
  }
  episode.window_min_backlog = backlog;
  episode.window_end_ns = now_ns + kStandingWindowNs;
  return episode.standing_window_count >= kMinStandingWindowCount;
}

MonotonicNs OverloadDetector::get_allowance_ns(MonotonicNs now_ns) const {
  return std::max<MonotonicNs>(allowance_end_ns_ - now_ns, 0) / kAllowanceDecayDivisor;
}

void OverloadDetector::set_allowance_ns(MonotonicNs now_ns, MonotonicNs allowance_ns) {
  allowance_end_ns_ = now_ns + kAllowanceDecayDivisor * std::min(allowance_ns, kMaxAllowanceNs);
}

MonotonicNs OverloadDetector::convert_to_delay_ns(double backlog) const {
  return mean_served_ == 0 ? 0 : convert_s_to_ns(backlog / mean_served_ * mean_step_s_);
}

}  // namespace ftnat
