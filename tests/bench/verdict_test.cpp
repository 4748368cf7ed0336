#include "bench/report/verdict.h"

#include <gmock/gmock.h>

#include "bench/report/counter_check.h"

namespace ftnat::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Names = std::vector<std::string>;

// Each fault of `period` is a single failure or not, as is_single says.
Names list_failed_checks(const PeriodResult& period, const ServiceRules& rules = {}, bool is_single = true,
                         bool is_overloaded = false) {
  Report report = build_report({.period = period,
                                .faults = std::vector<FaultRecord>(period.faults.size()),
                                .is_overloaded_on_purpose = is_overloaded},
                               {});
  for (Report& fault : report["faults"]) fault["is_single_failure"] = is_single;
  check_service(report, report, rules);
  EXPECT_EQ(report["passed"], report["failures"].empty());
  return report["failed_checks"];
}

TEST(Verdict, ServiceThatDoesNotResumeFailsEveryKindOfRun) {
  const Outage outage{.outage_ms = 5, .has_ended = false};
  EXPECT_THAT(list_failed_checks({.faults = {outage}}, {}, false, true), ElementsAre("resumption"));
  EXPECT_THAT(list_failed_checks({.unmarked_outages = {outage}}, {}, false, true), ElementsAre("resumption"));
}

TEST(Verdict, AnAbandonedFinalProbeFails) {
  Report report = build_report({}, {.is_probe_complete = false});
  check_service(report, report, {});
  EXPECT_THAT(format_verdict(report), HasSubstr("FAILED: service was down during the final probe"));
}

TEST(Verdict, ASingleFailureHasOneSecondWhichTheOptionOnlyShortens) {
  EXPECT_THAT(list_failed_checks({.faults = {{.outage_ms = 1000}}}), IsEmpty());
  const PeriodResult slow{.faults = {{.outage_ms = 1001}}};
  EXPECT_THAT(list_failed_checks(slow), ElementsAre("outage"));
  EXPECT_THAT(list_failed_checks(slow, {.max_outage_ms = 5000}), ElementsAre("outage"));
  EXPECT_THAT(list_failed_checks(slow, {}, true, true), ElementsAre("outage"));
  EXPECT_THAT(list_failed_checks(slow, {}, false), IsEmpty());
  EXPECT_THAT(list_failed_checks({.faults = {{.outage_ms = 51}}}, {.max_outage_ms = 50}),
              ElementsAre("outage"));
}

TEST(Verdict, OneLostPacketInAHundredThousandIsTheLimitWithoutOverload) {
  EXPECT_THAT(list_failed_checks({.valid_packets = 1'000'000, .lost_packets = 10}), IsEmpty());
  const PeriodResult lossy{.valid_packets = 1'000'000, .lost_packets = 11};
  EXPECT_THAT(list_failed_checks(lossy), ElementsAre("loss"));
  EXPECT_THAT(list_failed_checks(lossy, {}, true, true), IsEmpty());
}

TEST(Verdict, AnUnplannedOutageExcusesItsLossesOnlyWhereFaultsAreExternal) {
  PeriodResult period{.valid_packets = 1000,
                      .lost_packets = 100,
                      .unmarked_outages = {{.outage_ms = 100, .lost_packets = 100}}};
  EXPECT_THAT(list_failed_checks(period), ElementsAre("loss"));
  EXPECT_THAT(list_failed_checks(period, {.has_external_faults = true}), IsEmpty());
  period.lost_packets = 101;
  period.unmarked_outages[0].outage_ms = 1001;
  EXPECT_THAT(list_failed_checks(period, {.has_external_faults = true}), ElementsAre("outage", "loss"));
}

TEST(Verdict, AFailureIsSingleUnlessAnotherOverlapsIt) {
  const FaultRecord kill{.node = "a", .started_at = 1000 * kMillisecondNs};
  const auto is_single_beside = [&](const FaultRecord& other, bool waits_for_disk = false) {
    return is_single_failure({kill, other}, 0, 1500, waits_for_disk);
  };
  EXPECT_FALSE(is_single_beside({.node = "b"}));
  EXPECT_TRUE(is_single_beside({.node = "b", .protected_at = 999 * kMillisecondNs}));
  EXPECT_TRUE(is_single_beside({.fault = {.action = FaultAction::kSlowLink}, .node = "a"}));
  EXPECT_FALSE(is_single_beside({.node = "b", .started_at = 1900 * kMillisecondNs}));
  EXPECT_TRUE(is_single_beside({.node = "b", .started_at = 2100 * kMillisecondNs}));
  const FaultRecord full_disk{.fault = {.action = FaultAction::kFullDisk}, .node = "b"};
  EXPECT_TRUE(is_single_beside(full_disk));
  EXPECT_FALSE(is_single_beside(full_disk, true));
  EXPECT_FALSE(is_single_failure({{.fault = {.target = FaultTarget::kAll}}}, 0, 0, false));
  EXPECT_FALSE(is_single_failure({{.fault = {.during = FaultPhase::kTakeover}}}, 0, 0, false));
}

TEST(Verdict, OnlyANearbyFailureExplainsASnapshotFetch) {
  const std::vector<FaultRecord> records = {
      {.started_at = 100, .protected_at = MonotonicNs{200}},
      {.fault = {.action = FaultAction::kClockJump}, .started_at = 300, .protected_at = MonotonicNs{400}}};
  EXPECT_EQ(count_unexplained_fetches({100, 210}, records, 10), 0);
  EXPECT_EQ(count_unexplained_fetches({99, 211, 350}, records, 10), 3);
}

// Epoch 1 emits 100 counts in each millisecond from 0 to 499, and epoch 2 follows.
std::uint64_t get_allowed_missing_count(const std::vector<FaultRecord>& records) {
  RunResult totals{.epoch_tails = {{.epoch = 1}, {.epoch = 2}}};
  for (std::int64_t time_ms = 0; time_ms < 1000; ++time_ms)
    totals.epoch_tails[time_ms / 500].add(convert_ms_to_ns(time_ms), 100);
  return compute_counter_allowance(totals, records, {}).missing_count;
}

TEST(CounterCheck, ACrashMayLoseTenMillisecondsAndAHandoverNothing) {
  const auto make_records = [](FaultAction action, std::int64_t start_ms) {
    return std::vector<FaultRecord>{{.fault = {.action = action}, .started_at = convert_ms_to_ns(start_ms)}};
  };
  EXPECT_EQ(get_allowed_missing_count(make_records(FaultAction::kKill, 497)), 1000);
  EXPECT_EQ(get_allowed_missing_count({}), 1000);
  EXPECT_EQ(get_allowed_missing_count(make_records(FaultAction::kSwitchover, 497)), 0);
  EXPECT_EQ(get_allowed_missing_count(make_records(FaultAction::kPartition, 475)), 2500 + 1000);
  EXPECT_EQ(get_allowed_missing_count(make_records(FaultAction::kFullDisk, 100)), 1000);
}

TEST(CounterCheck, ARefusedPacketIsNoReasonForAnExtraCount) {
  EXPECT_EQ(compute_counter_allowance({.unemitted_count = 50}, {}, {{.count = 30}, {}}).extra_count, 20);
}

TEST(CounterCheck, AWrongSubscriberDirectionOrSizeFails) {
  const auto list_failures = [](std::uint32_t address, bool is_inbound, std::uint64_t byte_count) -> Names {
    TrafficTotals emitted;
    TrafficTotals counters;
    emitted.add(1, false, {1, 100});
    counters.add(address, is_inbound, {1, byte_count});
    Report report = build_report({}, {});
    check_counters(report, {{"a", {counters, emitted}}}, {});
    return report["failures"];
  };
  EXPECT_THAT(list_failures(1, false, 100), IsEmpty());
  EXPECT_THAT(list_failures(2, false, 100), ElementsAre(HasSubstr("node a lack 1 packets and 100 bytes")));
  EXPECT_THAT(list_failures(1, true, 100), ElementsAre(HasSubstr("1 packets and 100 bytes too many")));
  EXPECT_THAT(list_failures(1, false, 114), ElementsAre(HasSubstr("0 packets and 14 bytes too many")));
}

}  // namespace
}  // namespace ftnat::bench
