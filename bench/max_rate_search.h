// The search for the highest packet rate that holds: under 0.001% lost, and a p99 of at most 1 ms.
#pragma once

#include <functional>

#include "bench/report/report.h"

namespace ftnat::bench {

constexpr double kTrialDurationS = 2;
constexpr std::size_t kMaxTrialCount = 18;
constexpr double kConfirmationDurationS = 20;
constexpr std::size_t kMaxConfirmationCount = 5;
constexpr std::size_t kMaxReductionCount = 12;
constexpr double kMaxConfirmedP99Us = 1000;
constexpr double kMaxSearchDurationS =
    kTrialDurationS * (kMaxTrialCount + kMaxReductionCount) + kConfirmationDurationS * kMaxConfirmationCount;

// Why a rate is not sustained.
enum class RateLimit : std::uint8_t { kNone, kNat, kGenerator };
std::string get_name(RateLimit limit);

// A period fails if it loses or refuses too many packets, or if it ends with a backlog: a short period just
// above the NAT's capacity fits into the receive rings without loss. With is_strict, one packet is too many.
RateLimit find_rate_limit(const Measurement& measurement, bool is_strict = false);

struct MaxRateResult {
  double rate_pps = 0;                 // 0 if no rate was confirmed.
  double trial_rate_pps = 0;           // Offered in the fastest short trial that passed, whatever its p99.
  RateLimit limit = RateLimit::kNone;  // Of the slowest trial that failed.
  Measurement measurement;             // At rate_pps, or else at trial_rate_pps, or else of the last trial.
  Report trials = Report::array();
};

using TrialRunner = std::function<Measurement(double rate_pps, double duration_s)>;

// Multiplies the rate by four until a trial fails, then bisects to 2%, in at most kMaxTrialCount trials.
// A trial that fails narrowly is repeated once. The rate is then reduced, in growing steps, until it holds
// for kConfirmationDurationS, and bisected again.
MaxRateResult search_max_rate(double first_rate_pps, const TrialRunner& run_trial, bool is_strict = false);

void add_search_result(Report& report, const MaxRateResult& result);

}  // namespace ftnat::bench
