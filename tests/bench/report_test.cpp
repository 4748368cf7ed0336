#include "bench/report/report.h"

#include <gmock/gmock.h>

#include "bench/max_rate_search.h"

namespace ftnat::bench {
namespace {

using testing::HasSubstr;
using testing::Not;

Measurement make_crash_measurement() {
  return {.period = {.faults = {{.start_s = 1, .outage_ms = 42.5, .lost_packets = 7}},
                     .sample_interval_ms = 10,
                     .time_series = std::vector<TimeSample>(300, {50, 50, 0, 20, 90})},
          .faults = {{.node = "a", .started_at = 1'000'000'000, .protected_at = MonotonicNs{7'500'000'000}}}};
}

TEST(Report, JoinsEachFaultWithItsOutage) {
  const Report report = build_report(make_crash_measurement(), {.probed_connections = 12'345});
  EXPECT_EQ(report["faults"][0]["action"], "kill");
  EXPECT_EQ(report["faults"][0]["redundancy_restored_s"], 6.5);
  EXPECT_TRUE(report["faults"][0]["catch_up_s"].is_null());
  EXPECT_THAT(
      format_summary(report),
      HasSubstr(
          "PASSED: no violations, 0 broken connections of 12,345 probed, longest outage 42.5 ms, median 42.5 "
          "ms and 7 packets, 1 faults hit another role; ms/packets of each fault: 42.5/7\n"));
}

TEST(Report, ListsTheDelaysWithTheLongestWaits) {
  Measurement measurement;
  for (std::uint32_t index = 1; index <= 11; ++index)
    measurement.period.delays.push_back({.start_s = index * 1.0, .max_latency_us = index * 1000});
  const Report report = build_report(measurement, {});
  EXPECT_EQ(report["delays"].size(), 11U);
  const std::string summary = format_summary(report);
  EXPECT_THAT(summary, HasSubstr("Delays outside outages: 11"));
  EXPECT_LT(summary.find("at 11.000 s"), summary.find("at 2.000 s"));
  EXPECT_THAT(summary, Not(HasSubstr("at 1.000 s")));
}

TEST(Report, EachViolationAndASlowGeneratorFailTheRun) {
  for (std::size_t index = 0; index < kViolationNames.size(); ++index) {
    RunResult totals;
    totals.violations[index] = 3;
    const Report report = build_report({}, totals);
    EXPECT_EQ(report["passed"], false);
    EXPECT_THAT(format_verdict(report), HasSubstr(std::string(kViolationNames[index]) + " = 3"));
  }
  EXPECT_EQ(build_report({.period = {.is_generator_behind = true}}, {})["passed"], false);
}

TEST(Report, ThePageMarksFaultsAndEscapesText) {
  Report report = build_report(make_crash_measurement(), {});
  report["setup"]["workload"] = "<script>\xFF.toml";
  EXPECT_THAT(format_html(report), HasSubstr("<g transform='translate(300.0)'><title>1. kill primary"));
  EXPECT_THAT(format_html(report), Not(HasSubstr("<script")));
  EXPECT_THAT(format_html(build_report({}, {})), Not(HasSubstr("nan")));
}

TEST(MaxRateSearch, FindsTheCapacityFromBelowAndAbove) {
  for (const double capacity_pps : {30e3, 4.9e6, 61e6}) {
    const MaxRateResult result = search_max_rate(5e6, [&](double rate_pps, double /*duration_s*/) {
      return Measurement{.period = {.offered_pps = rate_pps,
                                    .valid_packets = 1'000'000,
                                    .lost_packets = rate_pps > capacity_pps ? 10U : 9U}};
    });
    EXPECT_LE(result.rate_pps, capacity_pps);
    EXPECT_GT(result.rate_pps, capacity_pps / 1.02);
    EXPECT_EQ(result.measurement.period.offered_pps, result.rate_pps);
    EXPECT_EQ(result.limit, RateLimit::kNat);
  }
}

TEST(MaxRateSearch, OneDisturbedTrialDoesNotCapTheSearch) {
  int trial_count = 0;
  const MaxRateResult result = search_max_rate(1e6, [&](double rate_pps, double /*duration_s*/) {
    const bool is_lossy = ++trial_count == 2 || rate_pps > 10e6;
    return Measurement{.period = {.valid_packets = 1000, .lost_packets = is_lossy ? 10U : 0U}};
  });
  EXPECT_GT(result.rate_pps, 9.8e6);
}

TEST(MaxRateSearch, TheRateMustHoldForTwentySecondsWithinAMillisecond) {
  const MaxRateResult result = search_max_rate(5e6, [&](double rate_pps, double duration_s) {
    Measurement measurement{.period = {.duration_s = duration_s,
                                       .offered_pps = rate_pps,
                                       .valid_packets = 1000,
                                       .lost_packets = rate_pps > 51e6 ? 100U : 0U}};
    measurement.period.latency_all.record(rate_pps > (duration_s < 20 ? 45e6 : 40e6) ? 1'100'000 : 900'000);
    return measurement;
  });
  EXPECT_GT(result.trial_rate_pps, 50e6);
  EXPECT_THAT(result.rate_pps, testing::AllOf(testing::Gt(36e6), testing::Le(40e6)));
  EXPECT_EQ(result.measurement.period.duration_s, 20);
}

TEST(MaxRateSearch, ABacklogOrASlowGeneratorFailsATrialWithoutLoss) {
  PeriodResult period = make_crash_measurement().period;
  EXPECT_EQ(find_rate_limit({period}), RateLimit::kNone);
  for (TimeSample& sample : std::span(period.time_series).last(100)) sample.mean_latency_us = 20'000;
  EXPECT_EQ(find_rate_limit({period}), RateLimit::kNat);
  period.is_generator_behind = true;
  EXPECT_EQ(find_rate_limit({period}), RateLimit::kGenerator);
}

TEST(MaxRateSearch, ARefusalByAQuotaOrThePoolIsNoLoss) {
  Measurement measurement{.period = {.valid_packets = 1'000'000, .refusal_packets = 500}};
  EXPECT_EQ(find_rate_limit(measurement), RateLimit::kNone);
  EXPECT_EQ(find_rate_limit(measurement, /*is_strict=*/true), RateLimit::kNat);
  measurement.period.lost_packets = 10;
  EXPECT_EQ(find_rate_limit(measurement), RateLimit::kNat);
}

}  // namespace
}  // namespace ftnat::bench
