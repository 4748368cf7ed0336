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

TEST(Verdict, APoolThatRefusesOverOnePercentFails) {
  const auto list_checks = [](int pool_drop_count) {
    Report report = build_report({}, {});
    report["nodes"]["created_connections"] = 1000;
    report["nodes"]["drops"] = {
        {"address_exhausted", 6}, {"pool_exhausted", pool_drop_count}, {"port_quota", 500}};
    check_pool(report);
    return report["failed_checks"].get<Names>();
  };
  EXPECT_THAT(list_checks(4), IsEmpty());
  EXPECT_THAT(list_checks(5), ElementsAre("pool"));
}

Names list_refusal_checks(const Measurement& measurement, const RunResult& totals) {
  Report report = build_report(measurement, totals);
  check_service(report, report, {});
  return report["failed_checks"];
}

TEST(Verdict, ASilentlyRefusedConnectionFailsUnlessTheOverloadIsDeclared) {
  const RunResult warm_up{.refused_connections = 1, .silent_warm_up_refusals = 1};
  const RunResult period{.refused_connections = 1, .silent_period_refusals = 1};
  for (const RunResult& totals : {warm_up, period}) {
    EXPECT_THAT(list_refusal_checks({}, totals), ElementsAre("refusal"));
    EXPECT_THAT(list_refusal_checks({.refusals = {{{.count = 100}}}}, totals), ElementsAre("refusal"));
    EXPECT_THAT(list_refusal_checks({.is_overloaded_on_purpose = true}, totals), IsEmpty());
  }
  EXPECT_THAT(list_refusal_checks({.is_rate_search = true}, warm_up), ElementsAre("refusal"));
  EXPECT_THAT(list_refusal_checks({.is_rate_search = true}, period), IsEmpty());
}

TEST(Verdict, AnAnsweredRefusalNeedsTheNodesCountOfAQuotaOrThePool) {
  const auto list_checks = [](std::vector<RefusalWindow> refusals) {
    return list_refusal_checks({.refusals = std::move(refusals)}, {.refused_connections = 10});
  };
  const RefusalWindow failed_node;
  EXPECT_THAT(list_checks({{.count = 4}, {.count = 6}}), IsEmpty());
  EXPECT_THAT(list_checks({{.count = 9}}), ElementsAre("refusal"));
  EXPECT_THAT(list_checks({{.count = 9}, failed_node}), IsEmpty());
  EXPECT_THAT(list_checks({failed_node}), ElementsAre("refusal"));
  EXPECT_THAT(list_refusal_checks({}, {.refused_connections = 10}), IsEmpty()) << "the nodes are not read";
}

TEST(Verdict, TheSummaryNamesARaisedSlowThreshold) {
  const auto format_run = [](double threshold_us) {
    return format_verdict(build_report({.period = {.slow_threshold_us = threshold_us}}, {}));
  };
  EXPECT_THAT(format_run(6000), HasSubstr("slow_threshold_us rose to 6,000"));
  EXPECT_THAT(format_run(1000), testing::Not(HasSubstr("slow_threshold_us")));
}

TEST(Verdict, TheCostOfAConnectionCountsAllNodes) {
  Measurement measurement{.period = {.connections_per_second = 200'000}};
  measurement.usage.total_cores = 3;
  EXPECT_EQ(build_report(measurement, {})["nodes"]["cpu_us_per_connection"], 15);
  EXPECT_TRUE(build_report({}, {})["nodes"]["cpu_us_per_connection"].is_null());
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
  const auto make_healed_pause = [](double duration_s) {
    return FaultRecord{.fault = {.action = FaultAction::kPause, .duration_s = duration_s},
                       .node = "b",
                       .healed_at = 900 * kMillisecondNs};
  };
  EXPECT_TRUE(is_single_beside(make_healed_pause(0.2)));
  EXPECT_FALSE(is_single_beside(make_healed_pause(0.6)));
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
  const auto is_any_fault = [](const Fault&) { return true; };
  EXPECT_EQ(count_unexplained_fetches({100, 210}, records, 10, is_any_fault), 0);
  EXPECT_EQ(count_unexplained_fetches({99, 211, 350}, records, 10, is_any_fault), 3);
  EXPECT_EQ(count_unexplained_fetches({5}, {{.fault = {.action = FaultAction::kPause}}}, 10, is_restart), 1);
}

// Node 0 is the primary, `fault` hits target_node, and one packet is lost at losing_node.
bool is_loss_accepted(const Fault& fault, NodeIndex target_node, NodeIndex losing_node,
                      const LossRules& rules) {
  Measurement measurement{.identifies_nodes = true};
  measurement.period.faults = {{.lost_packets = 1}};
  measurement.faults = {{.fault = fault, .node_mask = 1U << target_node}};
  measurement.role_changes = {{0, 0, 1}};
  measurement.period.faults[0].lost_packets_by_node[losing_node] = 1;
  Report report = build_report(measurement, {});
  report["faults"][0]["is_single_failure"] = true;
  check_avoidable_losses(report, measurement, rules);
  return report["passed"];
}

TEST(Verdict, ASwitchoverOrACleanStopMayLoseNothing) {
  EXPECT_FALSE(is_loss_accepted({.action = FaultAction::kSwitchover}, 0, 0, {}));
  EXPECT_FALSE(is_loss_accepted({.action = FaultAction::kStop}, 0, 0, {.has_hot_standby = false}));
  EXPECT_TRUE(is_loss_accepted({.action = FaultAction::kPause, .duration_s = 0.1}, 0, 1, {}));
}

TEST(Verdict, AnOverloadExcusesOnlyTheKindOfLossThatItCauses) {
  const auto has_passed = [](std::uint64_t switchover_established_count,
                             std::uint64_t other_established_count) {
    const Measurement measurement{
        .period = {.lost_packets = 1000,
                   .lost_established_packets = other_established_count,
                   .faults = {{.lost_packets = 10,
                               .lost_established_packets = switchover_established_count}}},
        .faults = {{.fault = {.action = FaultAction::kSwitchover}}},
        .is_overloaded_on_purpose = true};
    Report report = build_report(measurement, {});
    report["faults"][0]["is_single_failure"] = true;
    check_avoidable_losses(report, measurement, {});
    return report["passed"] == true;
  };
  EXPECT_TRUE(has_passed(0, 0));
  EXPECT_FALSE(has_passed(1, 0));
  EXPECT_TRUE(has_passed(1, 100));
}

TEST(Verdict, AStrictRunMayLoseOnlyWhatWasSteeredToAFailedNode) {
  const LossRules rules{.is_strict = true};
  const Fault crash{.action = FaultAction::kCrash};
  EXPECT_TRUE(is_loss_accepted(crash, 0, 0, rules));
  EXPECT_FALSE(is_loss_accepted(crash, 0, 1, rules));
  EXPECT_FALSE(is_loss_accepted(crash, 1, 1, rules));
  EXPECT_TRUE(is_loss_accepted(crash, 1, 1, {.is_strict = true, .is_spread = true}));
  EXPECT_FALSE(is_loss_accepted({.action = FaultAction::kForceElection}, 0, 0, rules));
  EXPECT_FALSE(is_loss_accepted({.action = FaultAction::kPause, .duration_s = 0.2}, 0, 0, rules));
  EXPECT_TRUE(is_loss_accepted({.action = FaultAction::kPause, .duration_s = 0.6}, 0, 0, rules));
}

// Each node emits 100 counts in each millisecond, node 0 until 500 ms, and the faults hit node 0.
std::uint64_t get_allowed_missing_count(const std::vector<std::pair<Fault, std::int64_t>>& faults,
                                        bool is_counted_first = false, bool heals = true) {
  Measurement measurement{.identifies_nodes = true};
  for (int time_ms = 0; time_ms < 1000; ++time_ms)
    measurement.period.emitted_counts.push_back({time_ms < 500 ? 100U : 0U, 100, 100});
  for (const auto& [fault, start_ms] : faults) {
    measurement.faults.push_back({.fault = fault, .started_at = convert_ms_to_ns(start_ms), .node_mask = 1});
    if (heals) measurement.faults.back().healed_at = kSecondNs;
  }
  return compute_counter_allowance(measurement, {}, {}, is_counted_first).missing_count;
}

TEST(CounterCheck, OnlyACrashLosesCountsAndOnlyTwoMillisecondsOfItsNode) {
  using enum FaultAction;
  EXPECT_EQ(get_allowed_missing_count({{{.action = kCrash}, 500}}), 200);
  EXPECT_EQ(get_allowed_missing_count({{{.action = kCrash}, 500}}, /*is_counted_first=*/true), 0);
  EXPECT_EQ(get_allowed_missing_count({{{.action = kKill}, 497}}), 300 + 200);
  EXPECT_EQ(get_allowed_missing_count({{{.action = kPartition}, 475}, {{.action = kCrash}, 500}}),
            2500 + 200);
  for (const FaultAction action : {kSwitchover, kStop, kPartition, kPause, kForceElection})
    EXPECT_EQ(get_allowed_missing_count({{{.action = action}, 497}}), 0);
}

TEST(CounterCheck, ACutThatNeverHealsKeepsTheCountsOfItsNode) {
  const auto get_count = [](FaultAction action, bool is_counted_first) {
    return get_allowed_missing_count({{{.action = action}, 400}}, is_counted_first, /*heals=*/false);
  };
  EXPECT_EQ(get_count(FaultAction::kPartitionOneWay, false), 10'000 + 200);
  EXPECT_EQ(get_count(FaultAction::kPartitionOneWay, true), 0);
  EXPECT_EQ(get_count(FaultAction::kSlowLink, false), 0);
}

TEST(CounterCheck, ReportsWhatOnlyAnUnpinnedNodeMayLose) {
  Measurement measurement{.identifies_nodes = true};
  measurement.period.emitted_counts.assign(500, {100, 100, 100});
  measurement.faults.push_back(
      {.fault = {.action = FaultAction::kCrash}, .started_at = 500 * kMillisecondNs, .node_mask = 1});
  EXPECT_EQ(compute_counter_allowance(measurement, {}, {}, false).unpinned_count, 0);
  measurement.is_pinned = false;
  const CounterAllowance allowance = compute_counter_allowance(measurement, {}, {}, false);
  EXPECT_EQ(allowance.missing_count, 1000);
  EXPECT_EQ(allowance.unpinned_count, 700);
}

TEST(CounterCheck, AnUnemittedPacketIsCountedOnlyIfTheCountPrecedesIt) {
  const auto get_extra_count = [](bool is_counted_first) {
    return compute_counter_allowance({.identifies_nodes = true}, {.unemitted_count = 50}, {{.count = 30}, {}},
                                     is_counted_first)
        .extra_count;
  };
  EXPECT_EQ(get_extra_count(false), 0);
  EXPECT_EQ(get_extra_count(true), 20) << "a refused packet is never counted";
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
