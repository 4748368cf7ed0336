#include "bench/max_rate_search.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "bench/report/verdict.h"

namespace ftnat::bench {
namespace {

constexpr double kGrowthFactor = 4;
constexpr double kMinRatePps = 1000;
constexpr double kMarginalLossShare = 0.05;
constexpr double kResolution = 1.02;
constexpr double kMaxFinalLatencyUs = 5000;
constexpr std::size_t kFinalSampleDivisor = 5;  // A backlog lasts through the period's last fifth.

double get_loss_share(const Measurement& measurement) {
  const PeriodResult& period = measurement.period;
  return static_cast<double>(period.lost_packets + period.outage_lost_packets) /
         static_cast<double>(std::max<std::uint64_t>(period.valid_packets, 1));
}

bool has_final_backlog(const PeriodResult& period) {
  const auto samples = std::span(period.time_series).last(period.time_series.size() / kFinalSampleDivisor);
  return !samples.empty() && std::ranges::all_of(samples, [](const TimeSample& sample) {
    return sample.delivered_packets == 0 || sample.mean_latency_us > kMaxFinalLatencyUs;
  });
}

}  // namespace

std::string get_name(RateLimit limit) {
  return limit == RateLimit::kNone ? "none" : limit == RateLimit::kNat ? "nat" : "generator";
}

RateLimit find_rate_limit(const Measurement& measurement) {
  const PeriodResult& period = measurement.period;
  // A NAT whose queues are full holds the generator back too.
  if (period.is_generator_behind)
    return measurement.usage.drops.contains("overload") ? RateLimit::kNat : RateLimit::kGenerator;
  return get_loss_share(measurement) >= kMaxLossShare || has_final_backlog(period) ? RateLimit::kNat
                                                                                   : RateLimit::kNone;
}

MaxRateResult search_max_rate(double first_rate_pps, const std::function<Measurement(double)>& run_trial) {
  MaxRateResult result;
  double failed_rate_pps = INFINITY;
  double repeated_rate_pps = 0;
  double rate_pps = first_rate_pps;
  while (result.trials.size() < kMaxTrialCount && failed_rate_pps > result.rate_pps * kResolution &&
         rate_pps >= kMinRatePps) {
    Measurement measurement = run_trial(rate_pps);
    const RateLimit limit = find_rate_limit(measurement);
    result.trials.push_back({{"target_pps", std::llround(rate_pps)},
                             {"delivered_pps", std::llround(measurement.period.delivered_pps)},
                             {"loss_share", get_loss_share(measurement)},
                             {"limit", get_name(limit)},
                             {"drops", measurement.usage.drops}});
    // One scheduling gap can lose a few percent of a trial, and would cap the rest of the search.
    const bool is_marginal = limit != RateLimit::kNone && get_loss_share(measurement) < kMarginalLossShare &&
                             !has_final_backlog(measurement.period);
    if (is_marginal && std::exchange(repeated_rate_pps, rate_pps) != rate_pps) continue;
    (limit == RateLimit::kNone ? result.rate_pps : failed_rate_pps) = rate_pps;
    if (limit != RateLimit::kNone) result.limit = limit;
    if (limit == RateLimit::kNone || result.rate_pps == 0) result.measurement = std::move(measurement);
    rate_pps = std::isinf(failed_rate_pps) ? rate_pps * kGrowthFactor
               : result.rate_pps == 0      ? rate_pps / kGrowthFactor
                                           : std::sqrt(result.rate_pps * failed_rate_pps);
  }
  return result;
}

void add_search_result(Report& report, const MaxRateResult& result) {
  report["max_rate_pps"] = result.rate_pps > 0 ? std::llround(result.measurement.period.offered_pps) : 0;
  report["max_rate_limit"] = get_name(result.limit);
  report["max_rate_trials"] = result.trials;
  if (result.rate_pps == 0) add_failure(report, "max_rate", "no rate was sustained");
}

}  // namespace ftnat::bench
