// The operator's commands while the primary keeps changing.
#include "base/files.h"
#include "tests/nat/large_rules.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class OperationsElections : public RunningGroup {
 protected:
  // Each node that is the primary hands over after wait_interval().
  std::jthread start_elections(void (*wait_interval)()) {
    return std::jthread([this, wait_interval, nodes = config_.nodes](const std::stop_token& stop_token) {
      for (std::size_t index = 0; !stop_token.stop_requested(); ++index) {
        try {
          admin::send_admin_request(nodes[index % kGroupSize].admin_socket, {{"command", "switchover"}});
          ++election_count_;
          wait_interval();
        } catch (const std::runtime_error&) {
          std::this_thread::sleep_for(std::chrono::milliseconds(1));
        }
      }
    });
  }

  void expect_success(const std::vector<std::string>& arguments, const std::string& text) const {
    const CommandResult result = run_command(arguments);
    EXPECT_EQ(result.exit_code, 0) << result.output;
    EXPECT_THAT(result.output, testing::HasSubstr(text));
  }

  std::atomic<int> election_count_{0};
};

TEST_F(OperationsElections, AForwardedReloadSurvivesACrashOfThePrimary) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  const std::string node = "--node=" + config_.nodes[(primary + 1) % kGroupSize].name;
  config_.nat.firewall_rules.push_back({.destinations = {{{0xC6130107U}, 32}}});
  write_config();
  const std::jthread reload([&] { expect_success({"reload", node}, "applied to the group"); });
  // The command still waits one read lease after the commit.
  EXPECT_TRUE(wait_until([&] {
    return run_command({"show-config", node}).output.find("198.19.1.7") != std::string::npos;
  }));
  nodes_[primary].reset();
}

TEST_F(OperationsElections, AForwardedTerminationSurvivesACrashOfThePrimary) {
  start_group();
  ASSERT_EQ(send_datagrams(make_requests(0, 30), Side::kInside).size(), 30U);
  const NodeIndex primary = wait_until_protected();
  const std::string node = "--node=" + config_.nodes[(primary + 1) % kGroupSize].name;
  std::jthread termination([&] {
    expect_success({"connections", node, "--end", "--all", "--limit", "10"}, "Connections ended: 10\n");
  });
  EXPECT_TRUE(wait_until([&] {
    return run_command({"connections", node}).output.ends_with("Connections: 20\n");
  }));
  nodes_[primary].reset();
  termination.join();
  expect_success({"connections", node}, "Connections: 20\n");
}

TEST_F(OperationsElections, APrimaryThatReachesNoPeerDoesNotClaimTheRole) {
  config_.replication.lease_ms = 400;
  start_group();
  const NodeIndex primary = wait_until_protected();
  for (const NodeIndex offset : {1, 2}) nodes_[(primary + offset) % kGroupSize]->send_signal(SIGKILL);
  EXPECT_TRUE(wait_until([&] {
    const auto status = admin::try_get_node_status(config_.nodes[primary].admin_socket);
    return status && status->role == group::Role::kWaiting && !status->primary;
  }));
}

TEST_F(OperationsElections, AHangupSignalDoesNotEndANode) {
  start_group();
  nodes_[0]->send_signal(SIGHUP);
  EXPECT_EQ(nodes_[0]->stop(60'000), 0);
}

class OperationsForwarding : public OperationsElections,
                             public testing::WithParamInterface<config::Standby> {};

// As on separate machines, each command reaches only one node.
TEST_P(OperationsForwarding, NoCommandFails) {
  config_.replication.standby = GetParam();
  start_group();
  ASSERT_EQ(send_datagrams(make_requests(0, 200), Side::kInside).size(), 200U);
  const std::jthread elections =
      start_elections([] { std::this_thread::sleep_for(std::chrono::milliseconds(20)); });
  for (std::uint16_t round = 1; round <= 6 || (election_count_ <= 20 && round < 20); ++round) {
    config_.nat.firewall_rules.push_back({.destinations = {{{0xC6130100U + round}, 32}}});
    write_config();
    const std::string node = "--node=" + config_.nodes[round % kGroupSize].name;
    expect_success({"reload", node}, "applied to the group");
    EXPECT_THAT(
        send_datagrams({{make_requests(0, 1)[0].source, {{0xC6130100U + round}, 1}}}, Side::kInside, 50),
        testing::IsEmpty());
    expect_success({"connections", node, "--end", "--all", "--limit", "10"}, "Connections ended: 10\n");
    expect_success({"connections", node}, "Connections: " + std::to_string(200 - 10 * round) + "\n");
    expect_success({"subscriber", node, "100.64.0.1"}, "Subscriber");
    expect_success({"switchover", node, "--to", "b"}, "is the primary");
  }
  EXPECT_GT(election_count_, 20);
}

INSTANTIATE_TEST_SUITE_P(, OperationsForwarding,
                         testing::Values(config::Standby::kHot, config::Standby::kCold), get_standby_name);

TEST_F(OperationsElections, ACommandWaitsForACrashedPrimarysSuccessorAndFailsWithoutAQuorum) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  const std::string node = "--node=" + config_.nodes[(primary + 1) % kGroupSize].name;
  config_.nat.firewall_rules = {{.destinations = {{kServer.address, 32}}}};
  write_config();
  nodes_[primary]->send_signal(SIGKILL);
  expect_success({"reload", node}, "applied to the group");
  EXPECT_THAT(send_datagrams(make_requests(0, 1), Side::kInside, 100), testing::IsEmpty());
  nodes_[(primary + 2) % kGroupSize].reset();
  config_.nat.firewall_rules = {};
  write_config();
  EXPECT_EQ(run_command({"reload", node}).exit_code, 1);
}

// Node 0 has a ring of its own, without traffic. As the primary, its one worker serves two of each replica.
TEST_F(OperationsElections, NodesMayDifferInTheirWorkerCount) {
  start_group();
  config::Config config = config_;
  config.path = directory_.get_path() / "one-worker.toml";
  config.datapath.worker_count = 1;
  config.datapath.ring_file = directory_.get_path() / "one-worker.ring";
  replace_file(config.path, config::format_config(config));
  const port::RingNetwork ring(config.datapath.ring_file, {});
  nodes_[0].reset();
  std::swap(config, config_);
  start_node(0);
  std::swap(config, config_);
  wait_until_protected();
  run_under_load([&] {
    for (const NodeIndex target : {0, 1, 0}) {
      expect_success({"switchover", "--to", config_.nodes[target].name}, "");
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
    }
  });
}

TEST_F(OperationsElections, ASlowReloadEnds) {
  start_group();
  config_.nat.firewall_rules = make_large_rules(RuleShape::kPorts, nat::kMaxFirewallRuleCount, 8);
  write_config();
  // A repeated attempt must fit into one epoch.
#ifdef FTNAT_HAS_TSAN
  static constexpr std::chrono::seconds kEpochDuration(4);
#else
  static constexpr std::chrono::seconds kEpochDuration(1);
#endif
  const std::jthread elections = start_elections([] { std::this_thread::sleep_for(kEpochDuration); });
  expect_success({"reload"}, "");
  const Endpoint source = make_requests(0, 1)[0].source;
  const Endpoint denied{kServer.address, config_.nat.firewall_rules.back().destination_ports.back().first};
  EXPECT_THAT(send_datagrams({{source, denied}, {source, kServer}}, Side::kInside, 1000, /*min_count=*/1),
              testing::ElementsAre(testing::Key(1)));
}

}  // namespace
}  // namespace ftnat
