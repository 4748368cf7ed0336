#include "peer/clock_vote.h"

namespace ftnat::peer {
namespace {

constexpr std::int64_t kUnknownUs = std::int64_t{1} << 61;

std::int64_t get_median(const std::array<std::int64_t, kGroupSize>& values) {
  return std::clamp(values[2], std::min(values[0], values[1]), std::max(values[0], values[1]));
}

}  // namespace

ClockVote::Interval ClockVote::Interval::advance_to(MonotonicNs now_ns) const {
  const std::int64_t elapsed_us = convert_to_whole_us(now_ns - time_ns);
  const std::int64_t drift_us = get_max_drift(elapsed_us);
  return {now_ns, min_us + elapsed_us - drift_us, max_us + elapsed_us + drift_us};
}

void ClockVote::add_sample(NodeIndex peer, MonotonicNs request_ns, MonotonicNs reply_ns, WallTimeMs wall_ms) {
  const std::int64_t wall_us = wall_ms.get_value() * 1000;
  Interval sample{reply_ns, wall_us,
                  Interval{request_ns, wall_us, wall_us + 999}.advance_to(reply_ns).max_us};
  // A delayed reply gives a wide interval. The previous one narrows it, unless the peer's clock has jumped.
  if (samples_[peer]) {
    const Interval previous = samples_[peer]->advance_to(reply_ns);
    if (previous.min_us <= sample.max_us && sample.min_us <= previous.max_us)
      sample = {reply_ns, std::max(sample.min_us, previous.min_us), std::min(sample.max_us, previous.max_us)};
  }
  samples_[peer] = sample;
}

bool ClockVote::has_sample() const {
  return std::ranges::any_of(samples_, [](const auto& sample) { return sample.has_value(); });
}

VotedTime ClockVote::get_time(MonotonicNs now_ns, WallTimeMs own_wall_ms) const {
  if (!has_sample()) return {own_wall_ms, ClockError::kUnmeasured};
  std::array<std::int64_t, kGroupSize> estimates_us{-kUnknownUs, -kUnknownUs, -kUnknownUs};
  std::array<std::int64_t, kGroupSize> minima_us = estimates_us;
  std::array<std::int64_t, kGroupSize> maxima_us{kUnknownUs, kUnknownUs, kUnknownUs};
  estimates_us[self_] = minima_us[self_] = maxima_us[self_] = own_wall_ms.get_value() * 1000;
  for (NodeIndex peer = 0; peer < kGroupSize; ++peer) {
    const std::optional<Interval>& sample = samples_[peer];
    if (!sample) continue;
    const Interval interval = sample->advance_to(now_ns);
    estimates_us[peer] = sample->min_us + convert_to_whole_us(now_ns - sample->time_ns);
    minima_us[peer] = interval.min_us;
    maxima_us[peer] = interval.max_us;
  }
  std::ranges::sort(estimates_us);
  const WallTimeMs wall_ms{estimates_us[1] / 1000};
  const WallTimeMs lead_ms = wall_ms - estimates_us[0] / 1000;
  const WallTimeMs lag_ms = estimates_us[2] / 1000 - wall_ms;
  WallTimeMs error_ms =
      std::max(wall_ms - get_median(minima_us) / 1000, get_median(maxima_us) / 1000 - wall_ms);
  // If no two of three clocks agree, two are wrong, and any one may be right.
  if (estimates_us[0] != -kUnknownUs && std::min(lead_ms, lag_ms) > kNegligibleClockErrorMs)
    error_ms += std::max(lead_ms, lag_ms);
  // Of the clocks that agree with the median, the earliest may be the right one.
  const WallTimeMs earliest_ms = std::min(wall_ms, WallTimeMs{std::ranges::min(maxima_us) / 1000});
  const bool takes_earliest = std::max(error_ms, wall_ms - earliest_ms) <= kNegligibleClockErrorMs;
  return {takes_earliest ? earliest_ms : wall_ms, encode_clock_error(error_ms)};
}

}  // namespace ftnat::peer
