#include "datapath/opening_limiter.h"

#include <algorithm>

namespace ftnat::datapath {
namespace {

// No tokens accrue from this delay on. In a steady overload it is a sixth of this, in the OpeningQueue.
constexpr MonotonicNs kMaxOpeningDelayNs = kMillisecondNs;
constexpr double kRateWindowS = 0.064;
constexpr double kRateHeadroom = 1.2;
constexpr MonotonicNs kRoundTripNs = 25 * kMillisecondNs;
constexpr double kHeadroomPerIdleS = 100;
constexpr double kMinOpeningRate = 10'000;
constexpr double kTokenLifetimeS = 250e-6;
constexpr double kMinTokenCapacity = 48;
constexpr MonotonicNs kMaxAccrualNs = kMillisecondNs;
constexpr MonotonicNs kRateLifetimeNs = 500 * kMillisecondNs;

}  // namespace

double OpeningLimiter::get_rate() const {
  return std::max(recent_time_s_ > 0 ? recent_count_ / recent_time_s_ : 0, kMinOpeningRate);
}

std::size_t OpeningLimiter::compute_limit(MonotonicNs now_ns, MonotonicNs delay_ns) {
  if (now_ns - updated_ns_ > kRateLifetimeNs) *this = {};
  // The requests of a longer time than kMaxAccrualNs count in proportion.
  const double requested_count =
      static_cast<double>(std::exchange(requested_count_, 0)) *
      std::min(1.0,
               convert_to_s(kMaxAccrualNs) / convert_to_s(std::max<MonotonicNs>(now_ns - updated_ns_, 1)));
  const double elapsed_s = convert_to_s(std::min(now_ns - std::exchange(updated_ns_, now_ns), kMaxAccrualNs));
  const auto opened_count = static_cast<double>(std::exchange(opened_count_, 0));
  const double decay = 1 - elapsed_s / kRateWindowS;
  recent_count_ = recent_count_ * decay + requested_count;
  recent_time_s_ = recent_time_s_ * decay + elapsed_s;
  has_limit_ = true;

  // The rate is far too low if the worker has had no backlog for longer than most round trips.
  if (delay_ns > 0 || delayed_ns_ == 0) delayed_ns_ = now_ns;
  const double idle_s = convert_to_s(std::max<MonotonicNs>(now_ns - delayed_ns_ - kRoundTripNs, 0));
  const double rate = (kRateHeadroom + kHeadroomPerIdleS * idle_s) * get_rate();
  const double share = std::max(0.0, 1 - convert_to_s(delay_ns) / convert_to_s(kMaxOpeningDelayNs));
  token_count_ = std::min(std::max(token_count_ - opened_count, 0.0) + share * rate * elapsed_s,
                          share * std::max(rate * std::max(kTokenLifetimeS, elapsed_s), kMinTokenCapacity));
  return static_cast<std::size_t>(token_count_);
}

}  // namespace ftnat::datapath
