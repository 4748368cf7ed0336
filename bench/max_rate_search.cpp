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

bool has_low_latency(const Measurement& measurement) {
  return measurement.period.latency_all.get_quantile_us(0.99) <= kMaxConfirmedP99Us;
}

struct RateSearch {
  const TrialRunner& run_trial;
  bool is_strict;
  MaxRateResult result;

  std::pair<Measurement, RateLimit> record_trial(double rate_pps, double duration_s) {
    Measurement measurement = run_trial(rate_pps, duration_s);
    const RateLimit limit = find_rate_limit(measurement, is_strict);
    result.trials.push_back({{"target_pps", std::llround(rate_pps)},
                             {"duration_s", duration_s},
                             {"delivered_pps", std::llround(measurement.period.delivered_pps)},
                             {"loss_share", get_loss_share(measurement)},
                             {"p99_us", measurement.period.latency_all.get_quantile_us(0.99)},
                             {"limit", get_name(limit)},
                             {"drops", measurement.usage.drops}});
    return {std::move(measurement), limit};
  }

  // Returns the highest rate whose trial passed, or 0.
  double bisect_rate(double rate_pps) {
    double passed_rate_pps = 0;
    double failed_rate_pps = INFINITY;
    double repeated_rate_pps = 0;
    while (result.trials.size() < kMaxTrialCount && failed_rate_pps > passed_rate_pps * kResolution &&
           rate_pps >= kMinRatePps) {
      auto [measurement, limit] = record_trial(rate_pps, kTrialDurationS);
      // One scheduling gap can lose a few percent of a trial, and would cap the rest of the search.
      const bool is_marginal = limit != RateLimit::kNone &&
                               get_loss_share(measurement) < kMarginalLossShare &&
                               !has_final_backlog(measurement.period);
      if (is_marginal && std::exchange(repeated_rate_pps, rate_pps) != rate_pps) continue;
      (limit == RateLimit::kNone ? passed_rate_pps : failed_rate_pps) = rate_pps;
      if (limit == RateLimit::kNone) result.trial_rate_pps = measurement.period.offered_pps;
      if (limit != RateLimit::kNone) result.limit = limit;
      if (limit == RateLimit::kNone || passed_rate_pps == 0) result.measurement = std::move(measurement);
      rate_pps = std::isinf(failed_rate_pps) ? rate_pps * kGrowthFactor
                 : passed_rate_pps == 0      ? rate_pps / kGrowthFactor
                                             : std::sqrt(passed_rate_pps * failed_rate_pps);
    }
    return passed_rate_pps;
  }

  std::optional<Measurement> try_hold_rate(double rate_pps, double duration_s) {
    auto [measurement, limit] = record_trial(rate_pps, duration_s);
    if (limit == RateLimit::kNone && has_low_latency(measurement)) return std::move(measurement);
    if (limit != RateLimit::kNone) result.limit = limit;
    return std::nullopt;
  }

  // A short trial precedes each long one. result.measurement is that of the first rate_pps.
  void confirm_rate(double rate_pps) {
    constexpr double kReductionStep = 0.02;
    constexpr double kConfirmedResolution = 1.045;
    std::size_t confirmation_count = 0;
    double failed_rate_pps = rate_pps;
    for (std::size_t step = 1;
         step <= kMaxReductionCount && confirmation_count < kMaxConfirmationCount &&
         rate_pps >= kMinRatePps && failed_rate_pps > result.rate_pps * kConfirmedResolution;
         ++step) {
      const bool is_candidate = step == 1 ? has_low_latency(result.measurement)
                                          : try_hold_rate(rate_pps, kTrialDurationS).has_value();
      confirmation_count += is_candidate;
      if (auto measurement = is_candidate ? try_hold_rate(rate_pps, kConfirmationDurationS) : std::nullopt) {
        result.rate_pps = rate_pps;
        result.measurement = *std::move(measurement);
      } else {
        failed_rate_pps = rate_pps;
      }
      rate_pps = result.rate_pps > 0 ? std::sqrt(result.rate_pps * failed_rate_pps)
                                     : rate_pps * (1 - kReductionStep * static_cast<double>(step));
    }
  }
};

}  // namespace

std::string get_name(RateLimit limit) {
  return limit == RateLimit::kNone ? "none" : limit == RateLimit::kNat ? "nat" : "generator";
}

RateLimit find_rate_limit(const Measurement& measurement, bool is_strict) {
  const PeriodResult& period = measurement.period;
  // A NAT whose queues are full holds the generator back too.
  if (period.is_generator_behind)
    return measurement.usage.drops.contains("overload") ? RateLimit::kNat : RateLimit::kGenerator;
  if (is_strict && (get_loss_share(measurement) > 0 || count_refusals(measurement) > 0))
    return RateLimit::kNat;
  return get_loss_share(measurement) >= kMaxLossShare || has_final_backlog(period) ? RateLimit::kNat
                                                                                   : RateLimit::kNone;
}

MaxRateResult search_max_rate(double first_rate_pps, const TrialRunner& run_trial, bool is_strict) {
  RateSearch search{run_trial, is_strict};
  search.confirm_rate(search.bisect_rate(first_rate_pps));
  return std::move(search.result);
}

void add_search_result(Report& report, const MaxRateResult& result) {
  report["max_rate_pps"] = result.rate_pps > 0 ? std::llround(result.measurement.period.offered_pps) : 0;
  report["max_trial_rate_pps"] = std::llround(result.trial_rate_pps);
  report["max_rate_limit"] = get_name(result.limit);
  report["max_rate_trials"] = result.trials;
  if (result.rate_pps == 0)
    add_failure(report, "max_rate", "no rate was sustained for 20 s with a p99 of at most 1 ms");
}

}  // namespace ftnat::bench
