#include "bench/fleet/fleet_report.h"

#include <gmock/gmock.h>

namespace ftnat::bench {
namespace {

using testing::ElementsAre;

// One generator's report of one shard that used the external address 198.18.0.host_number.
Report make_part(const std::string& shard, std::uint32_t host_number, const PeriodResult& period = {},
                 WallTimeMs start_wall_time_ms = 1000) {
  const RunResult totals{.checked_packets = 10, .external_addresses = {{0xC6120000 + host_number}}};
  Report part;
  part["shards"][shard] = build_shard_report(period, totals, start_wall_time_ms);
  return Report::parse(part.dump());
}

std::vector<std::string> get_failures(const std::vector<Report>& parts) {
  return merge_fleet_reports(parts, {"s0", "s1"}, 100).at("failures");
}

TEST(FleetReport, AddsRatesAndMergesLatencyDistributions) {
  PeriodResult fast{.delivered_pps = 300};
  PeriodResult slow{.delivered_pps = 100};
  fast.lost_established_packets = slow.lost_established_packets = slow.reordered_packets = 1;
  slow.latency_established.record(9000);
  for (int index = 0; index < 3; ++index) fast.latency_all.record(50);
  slow.latency_all.record(9000);
  const Report report =
      merge_fleet_reports({make_part("s0", 1, fast), make_part("s1", 2, slow)}, {"s0", "s1"}, {});
  EXPECT_EQ(report.at("passed"), true);
  EXPECT_EQ(report.at("delivered_pps"), 400);
  EXPECT_EQ(report.at("checked_packets"), 20);
  EXPECT_EQ(report.at("lost_established_packets"), 2);
  EXPECT_EQ(report.at("reordered_packets"), 1);
  EXPECT_EQ(report.at("latency_us").at("established").at("p99"), 9);
  EXPECT_EQ(report.at("latency_us").at("all").at("p50"), 0.05);
  EXPECT_EQ(report.at("latency_us").at("all").at("p99"), 9);
}

TEST(FleetReport, FailsIfTwoShardsUseOneExternalAddress) {
  EXPECT_THAT(get_failures({make_part("s0", 1), make_part("s1", 1)}), ElementsAre("double_bound_ports = 1"));
}

TEST(FleetReport, FailsOnAMissingRepeatedOrLateReport) {
  EXPECT_THAT(get_failures({make_part("s0", 1), make_part("s0", 1)}),
              ElementsAre("shard s0 has 2 reports", "shard s1 has 0 reports"));
  EXPECT_THAT(get_failures({make_part("s0", 1), make_part("s1", 2, {}, 3000)}),
              ElementsAre(testing::HasSubstr("2000 ms apart")));
}

TEST(FleetReport, StartsWithItsEarliestShard) {
  const std::vector<Report> parts = {make_part("s0", 1, {}, 1200), make_part("s1", 2, {}, 1100)};
  EXPECT_EQ(merge_fleet_reports(parts, {"s0", "s1"}, {}).at("start_wall_time_ms"), 1100);
}

TEST(FleetReport, FailsIfAShardLosesPacketsOutsideItsOutages) {
  EXPECT_THAT(
      get_failures({make_part("s0", 1), make_part("s1", 2, {.valid_packets = 1000, .lost_packets = 1})}),
      ElementsAre(testing::HasSubstr("shard s1 lost 1 of 1,000 packets")));
}

TEST(FleetReport, JoinsAnOutageWithAnotherGeneratorsRedundancyRecord) {
  Report recorder = make_part("s0", 1);
  recorder["unprotected_intervals"] = {
      {{"shard", "s1"}, {"start_wall_time_ms", 1100}, {"end_wall_time_ms", 1900}},
      {{"shard", "s1"}, {"start_wall_time_ms", 3200}, {"end_wall_time_ms", 9500}}};
  const std::vector<Report> parts = {
      recorder, make_part("s1", 2, {.unmarked_outages = {{.start_s = 2, .outage_ms = 150}}})};
  EXPECT_EQ(merge_fleet_reports(parts, {"s0", "s1"}, {}).at("faults").at(0).at("redundancy_restored_s"), 6.5);
  EXPECT_THAT(get_failures(parts),
              ElementsAre("shard s1 took 150 ms to resume after the outage at 2.0 s, above 100 ms"));
}

}  // namespace
}  // namespace ftnat::bench
