// The search for the highest packet rate that loses under 0.001% of the packets.
#pragma once

#include <functional>

#include "bench/report/report.h"

namespace ftnat::bench {

constexpr double kTrialDurationS = 2;
constexpr std::size_t kMaxTrialCount = 18;

// Why a rate is not sustained.
enum class RateLimit : std::uint8_t { kNone, kNat, kGenerator };
std::string get_name(RateLimit limit);

// A period fails if it loses or refuses too many packets, or if it ends with a backlog: a short period just
// above the NAT's capacity fits into the receive rings without loss.
RateLimit find_rate_limit(const Measurement& measurement);

struct MaxRateResult {
  double rate_pps = 0;                 // 0 if no trial passed.
  RateLimit limit = RateLimit::kNone;  // Of the slowest trial that failed.
  Measurement measurement;             // At rate_pps, or of the last trial if none passed.
  Report trials = Report::array();
};

// Multiplies the rate by four until a trial fails, then bisects to 2%, in at most kMaxTrialCount trials.
// A trial that fails narrowly is repeated once.
MaxRateResult search_max_rate(double first_rate_pps, const std::function<Measurement(double)>& run_trial);

void add_search_result(Report& report, const MaxRateResult& result);

}  // namespace ftnat::bench
