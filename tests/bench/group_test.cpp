#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <set>
#include <sstream>

#include "bench/faults/fault_record.h"
#include "bench/group/group_config.h"

namespace ftnat::bench {
namespace {

std::vector<int> list_cpus(std::size_t count) {
  std::vector<int> cpus(count);
  std::iota(cpus.begin(), cpus.end(), 0);
  return cpus;
}

TEST(CpuPlan, GivesEachCpuOneUseOrPinsNothing) {
  for (std::size_t cpu_count = 1; cpu_count <= 96; ++cpu_count) {
    for (const std::size_t worker_count : {1, 2, 4, 16, 64}) {
      const CpuPlan plan = plan_cpus(list_cpus(cpu_count), {.worker_count = worker_count});
      EXPECT_GE(plan.generator_thread_count, 1);
      EXPECT_EQ(plan.is_pinned(), cpu_count >= worker_count + (worker_count + 3) / 4 + 5);
      if (!plan.is_pinned()) continue;
      std::vector<int> used_cpus;
      for (const auto& cpus :
           {plan.replay_cpus[0], plan.link_cpus, plan.worker_cpus[0], plan.generator_cpus}) {
        EXPECT_FALSE(cpus.empty());
        used_cpus.insert(used_cpus.end(), cpus.begin(), cpus.end());
      }
      EXPECT_EQ(used_cpus, list_cpus(cpu_count));
      EXPECT_EQ(plan.worker_cpus[0].size(), worker_count);
      EXPECT_THAT(plan.worker_cpus, testing::Each(plan.worker_cpus[0]));
      EXPECT_GE(plan.service_cpus.size(), 2);
      EXPECT_THAT(plan.service_cpus, testing::IsSubsetOf(plan.replay_cpus[0]));
    }
  }
  EXPECT_FALSE(plan_cpus(list_cpus(32), {.allows_pinning = false}).is_pinned());
}

TEST(CpuPlan, NodesThatAllForwardShareNoWorkerCpu) {
  const CpuDemand demand{
      .worker_count = 5, .peak_rate_pps = 5e6, .forwarding_node_count = 3, .replay_cpu_count = 1};
  EXPECT_EQ(to_string(plan_cpus(list_cpus(32), demand)),
            "workers on 10-14 / 15-19 / 20-24, link threads on 7-9, replay on 4 / 5 / 6, other node threads "
            "on 0-3, generator on 25-31");
  EXPECT_FALSE(plan_cpus(list_cpus(32), {.worker_count = 16, .forwarding_node_count = 3}).is_pinned());
}

TEST(CpuPlan, ReplayGetsGeneratorCpusInAStorm) {
  const CpuPlan plan =
      plan_cpus(list_cpus(32), {.worker_count = 6, .peak_rate_pps = 17e6, .peak_connection_rate = 3e6});
  EXPECT_EQ(plan.replay_cpus[0].size() - plan.service_cpus.size(), 6);
  EXPECT_EQ(plan.service_cpus.size(), 5);
  EXPECT_EQ(plan.generator_thread_count, 12);
}

TEST(CpuPlan, ReplayGetsTheCpusOfWorkersThatAStormDoesNotNeed) {
  CpuDemand storm{.worker_count = 16, .peak_rate_pps = 12.2e6, .peak_connection_rate = 2e6};
  EXPECT_EQ(fit_worker_count(list_cpus(64), storm), 16);
  EXPECT_EQ(fit_worker_count(list_cpus(16), storm), 16);  // Nothing is pinned.
  storm.worker_count = fit_worker_count(list_cpus(32), storm);
  EXPECT_EQ(to_string(plan_cpus(list_cpus(32), storm)),
            "workers on 13-22, link threads on 10-12, replay on 0-9, other node threads on 0-4, generator on "
            "23-31");
  for (const CpuDemand& demand :
       {CpuDemand{.worker_count = 16, .peak_rate_pps = 5e6, .peak_connection_rate = 0.2e6},
        {.worker_count = 8, .peak_rate_pps = 15e6, .peak_connection_rate = 1e6},
        {.worker_count = 10, .peak_rate_pps = 24e6, .peak_connection_rate = 5e6}})
    EXPECT_EQ(fit_worker_count(list_cpus(32), demand), demand.worker_count);
}

TEST(CpuPlan, ASearchForTheConnectionRateNeedsFewerGeneratorThreads) {
  EXPECT_EQ(plan_cpus(list_cpus(32), {.worker_count = 4}).generator_thread_count, 13);
  EXPECT_EQ(
      plan_cpus(list_cpus(32), {.worker_count = 4, .connections_per_packet = 0.2}).generator_thread_count, 7);
}

TEST(CpuPlan, TheCpuOfADisksInterruptsComesFirst) {
  std::istringstream interrupts(
      "           CPU0       CPU1       CPU3       CPU4\n"
      " 31:         12          0          0          7  PCI-MSIX-0000:00:01.0   1-edge      virtio0-stats\n"
      " 36:          0          0       4100          0  PCI-MSIX-0000:00:02.0   1-edge      virtio1-req.0\n"
      "LOC:     900000     900000     900000     900000   Local timer interrupts\n"
      "ERR:          0\n");
  EXPECT_THAT(order_by_interrupts({1, 3, 4}, interrupts), testing::ElementsAre(3, 1, 4));
  std::istringstream missing_file;
  EXPECT_THAT(order_by_interrupts({1, 3, 4}, missing_file), testing::ElementsAre(1, 3, 4));
}

TEST(GroupConfig, PrefixesCoverExactlyTheRange) {
  std::mt19937 random(1);
  for (int round = 0; round < 1000; ++round) {
    const Ipv4Address first{0x64400000 + static_cast<std::uint32_t>(random() % 5000)};
    const std::uint32_t count = 1 + random() % 4'000'000;
    Ipv4Address next = first;
    for (const Ipv4Prefix& prefix : cover_addresses(first, count)) {
      ASSERT_EQ(prefix.address, next);
      ASSERT_EQ(parse_prefix(to_string(prefix)), prefix);
      next.value += prefix.get_address_count();
    }
    ASSERT_EQ(next.value - first.value, count);
  }
}

TEST(GroupConfig, OverridesApplyAndAnUnprotectedGroupHasOneNode) {
  config::Config config = build_workload_config(Workload(), {});
  add_local_nodes(config, "/run/bench", {});
  const std::vector<std::string> overrides = {"replication.enabled=false", "replication.standby=hot"};
  const config::Config result = override_config(config, overrides);
  EXPECT_EQ(result.nodes.size(), 1);
  EXPECT_EQ(result.replication.standby, config::Standby::kHot);
  EXPECT_EQ(result.nat, config.nat);
  EXPECT_EQ(result.nat.timeouts.udp_ms, 120'000);
}

TEST(GroupConfig, GroupsWhoseNodesHaveNotStartedShareNoPort) {
  std::set<std::string> addresses;
  for (int round = 0; round < 70; ++round) {
    config::Config config;
    add_local_nodes(config, "/run/bench", {});
    ASSERT_TRUE(addresses.insert(config.tunnel.gateways.front()).second);
    for (const config::NodeConfig& node : config.nodes) {
      ASSERT_TRUE(addresses.insert(node.host + ":" + std::to_string(node.port)).second);
      ASSERT_TRUE(addresses.insert(node.metrics_address).second);
    }
  }
}

TEST(FaultRecord, ATakeoverIsPlannedOnlyNearAFaultThatCanCauseIt) {
  const std::vector<FaultRecord> records = {
      {.fault = {.action = FaultAction::kKill}, .started_at = 100},
      {.fault = {.action = FaultAction::kSlowLink}, .started_at = 200, .healed_at = MonotonicNs{250}},
      {.fault = {.target = FaultTarget::kReplica}, .started_at = 300, .can_cause_takeover = false}};
  EXPECT_EQ(count_unplanned_takeovers({105, 230, 255}, records, 10), 0);
  EXPECT_EQ(count_unplanned_takeovers({99, 111, 261, 301}, records, 10), 4);
}

TEST(FaultRecord, ThePrimaryIsThatOfTheHighestEpochUntilItStepsDown) {
  const std::vector<RoleChange> changes = {{10, 0, 3}, {20, 1, 4}, {25, 0, 0}, {30, 1, 0}};
  EXPECT_EQ(find_primary_at(changes, 9), std::nullopt);
  EXPECT_EQ(find_primary_at(changes, 19), 0);
  EXPECT_EQ(find_primary_at(changes, 22), 1);
  EXPECT_EQ(find_primary_at(changes, 26), 1);
  EXPECT_EQ(find_primary_at(changes, 30), std::nullopt);
}

}  // namespace
}  // namespace ftnat::bench
