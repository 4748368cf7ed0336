// What a reload checks on the other nodes, each of which has a file of its own, and what the status shows.
#include "admin/admin_server.h"
#include "base/errors.h"
#include "base/files.h"
#include "metrics/metrics.h"
#include "peer/shared_key.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class OperationsReloadCheck : public RunningGroup {
 protected:
  // Restarts node 2 from a copy of the present file.
  void give_last_node_own_file() {
    std::filesystem::copy_file(config_.path, own_path_);
    nodes_[2]->send_signal(SIGTERM);
    nodes_[2]->wait_for_exit(60'000);
    nodes_[2] =
        std::make_unique<ChildProcess>(std::vector<std::string>{FTNAT_PROGRAM, "run", "--config", own_path_,
                                                                "--node", config_.nodes[2].name},
                                       directory_.get_path() / "nodes.log");
    wait_until_protected();
  }

  [[nodiscard]] CommandResult reload_first_node() const {
    write_config();
    return run_command({"reload", "--node", config_.nodes[0].name});
  }

  void add_static_mappings(std::uint32_t count) {
    const Ipv4Address external = config_.nat.external_prefixes[0].address;
    for (std::uint32_t index = 0; index < count; ++index) {
      const auto port = static_cast<std::uint16_t>(1024 + index);
      config_.nat.static_mappings.push_back({packet::Protocol::kTcp, {{0x64400001}, port}, {external, port}});
    }
  }

  [[nodiscard]] bool wait_for_mismatch(NodeIndex node, const testing::Matcher<std::string>& matcher) const {
    return wait_until([&] {
      return matcher.Matches(admin::get_node_status(config_.nodes[node].admin_socket).config_mismatch);
    });
  }

  // Node 2 runs with log_buffer_mb = 1, and node 0 knows that.
  void start_group_with_small_last_log() {
    config_.replication.log_buffer_mb = 64;
    start_group();
    config_.replication.log_buffer_mb = 1;
    write_config();
    give_last_node_own_file();
    const auto knows_small_log = [&] {
      nlohmann::json reply =
          admin::send_admin_request(config_.nodes[0].admin_socket, {{"command", "limits"}}, 60'000);
      return reply["limits"][config_.nodes[2].name]["log_bytes"] == 1 << 20;
    };
    ASSERT_TRUE(wait_until(knows_small_log));
  }

  [[nodiscard]] bool wait_for_saved_small_log() const {
    return wait_until([path = config_.nodes[0].data_directory / "peer-limits"] {
      return std::filesystem::exists(path) &&
             read_input_file(path, 1 << 16).find(R"("log_bytes":1048576,)") != std::string::npos;
    });
  }

  std::filesystem::path own_path_ = directory_.get_path() / "other-host.toml";
};

TEST_F(OperationsReloadCheck, ReloadFailsUntilTheFileOfEveryHostIsInForce) {
  start_group();
  give_last_node_own_file();
  config_.nat.timeouts.udp_ms = 123'000;
  const CommandResult result = reload_first_node();
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, testing::HasSubstr("other-host.toml on node " + config_.nodes[2].name));
  replace_file(own_path_, "# A comment\n" + config::format_config(config_));
  EXPECT_EQ(reload_first_node().exit_code, 0);
  config::Config other = config_;
  ++other.layout.max_connections;
  replace_file(own_path_, config::format_config(other));
  EXPECT_EQ(reload_first_node().exit_code, 1);
}

TEST_F(OperationsReloadCheck, ReloadRefusesToEmptyTheNat64PrefixesButRemovesTheTable) {
  config_.nat.nat64.inside_prefixes = {parse_ipv6_prefix("2001:db8:1::/48").value()};
  config_.nat.nat64.max_subscribers = 16;
  start_group();
  config_.nat.nat64.inside_prefixes.clear();
  const CommandResult result = reload_first_node();
  EXPECT_EQ(result.exit_code, 2);
  EXPECT_THAT(result.output, testing::HasSubstr("nat64.inside_prefixes: an empty list"));
  config_.nat.nat64 = {};
  EXPECT_EQ(reload_first_node().exit_code, 0);
}

TEST_F(OperationsReloadCheck, AnotherKeyAtTheSamePathIsRefusedAndReported) {
  start_group();
  std::filesystem::remove(config_.replication.key_file);
  peer::create_shared_key_file(config_.replication.key_file);
  EXPECT_EQ(reload_first_node().exit_code, 2);
  EXPECT_TRUE(wait_for_mismatch(0, testing::HasSubstr("replication.key_file")));
  std::filesystem::permissions(config_.replication.key_file, std::filesystem::perms(0644));
  EXPECT_EQ(reload_first_node().exit_code, 2);
}

TEST_F(OperationsReloadCheck, ReloadRefusesPeerAddressesThatLeaveNoQuorum) {
  start_group();
  const std::vector<config::NodeConfig> nodes = config_.nodes;
  for (const NodeIndex node : {0, 1}) {
    config_.nodes[node].host = config_.nodes[2].host = "127.0.0.2";
    const CommandResult result = reload_first_node();
    EXPECT_EQ(result.exit_code, 2);
    ASSERT_THAT(result.output, testing::HasSubstr("node[2].address: c still runs at its old address"));
    config_.nodes = nodes;
  }
  config_.nodes[2].host = "127.0.0.2";
  EXPECT_EQ(reload_first_node().exit_code, 0);
}

TEST_F(OperationsReloadCheck, ReloadRefusesAPolicyThatExceedsTheLogOfAPeer) {
  config_.replication.log_buffer_mb = 64;
  start_group();
  config_.replication.log_buffer_mb = 1;
  write_config();
  give_last_node_own_file();
  config_.replication.log_buffer_mb = 64;
  add_static_mappings(45'000);
  const CommandResult result = reload_first_node();
  EXPECT_EQ(result.exit_code, 2);
  EXPECT_THAT(result.output, testing::HasSubstr("node " + config_.nodes[2].name + ": these settings need"));
  const nlohmann::json agent_request = {
      {"command", "reload"}, {"text", config::format_config(config_)}, {"file_version", 1}};
  EXPECT_THROW(admin::send_admin_request(config_.nodes[0].admin_socket, agent_request, 120'000), InputError);
}

TEST_F(OperationsReloadCheck, ARecoverySucceedsWithAFileWhoseLogIsTooSmallForTheSavedPolicy) {
  protection_timeout_s_ = 400;  // Under a sanitizer, a pass of the audit backfill has taken 20 s.
  config_.replication.log_buffer_mb = 64;
  add_static_mappings(60'000);
  for (std::uint32_t index = 0; index < 60'000; ++index)
    config_.nat.exempt_destinations.push_back({{0x0A000000 + (index << 8)}, 25});
  start_group();
  for (auto& node : nodes_) node.reset();
  config_.nat.static_mappings.clear();
  config_.nat.exempt_destinations.clear();
  config_.replication.log_buffer_mb = 1;
  write_config();
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  ASSERT_TRUE(wait_until([&] { return run_command({"recover"}).exit_code == 0; }));
  wait_until_protected();
}

TEST_F(OperationsReloadCheck, APeerThatDoesNotAnswerIsCheckedWithItsLastKnownLimits) {
  ASSERT_NO_FATAL_FAILURE(start_group_with_small_last_log());
  nodes_[2]->send_signal(SIGSTOP);
  config_.replication.log_buffer_mb = 64;
  add_static_mappings(45'000);
  const CommandResult result = reload_first_node();
  EXPECT_EQ(result.exit_code, 2);
  EXPECT_THAT(result.output, testing::HasSubstr("when it last answered: these settings need"));
  nodes_[2]->send_signal(SIGKILL);
  config_.nodes[2].host = "127.0.0.2";  // Its replacement.
  const CommandResult replacement_result = reload_first_node();
  EXPECT_EQ(replacement_result.exit_code, 0) << replacement_result.output;
}

TEST_F(OperationsReloadCheck, APeersLastKnownLimitsSurviveARestartOfTheOtherNodes) {
  ASSERT_NO_FATAL_FAILURE(start_group_with_small_last_log());
  ASSERT_TRUE(wait_for_saved_small_log());
  for (auto& node : nodes_) node->send_signal(SIGTERM);
  for (auto& node : nodes_) ASSERT_TRUE(node->wait_for_exit(60'000));
  config_.replication.log_buffer_mb = 64;
  write_config();
  start_node(0);
  ASSERT_TRUE(
      wait_until([&] { return admin::try_get_node_status(config_.nodes[0].admin_socket).has_value(); }));
  add_static_mappings(45'000);
  const CommandResult result = reload_first_node();
  EXPECT_EQ(result.exit_code, 2);
  EXPECT_THAT(result.output, testing::HasSubstr("when it last answered: these settings need"));
}

TEST_F(OperationsReloadCheck, SavedLimitsGiveWayToNewerOnesFromTheOtherPeer) {
  ASSERT_NO_FATAL_FAILURE(start_group_with_small_last_log());
  ASSERT_TRUE(wait_for_saved_small_log());
  // Node 1 may have saved either earlier size of node 2, so the new size differs from both.
  constexpr int kNewLogSizeMb = 32;
  const auto knows_log_size = [&](NodeIndex node, int size_mb) {
    const std::filesystem::path& socket = config_.nodes[node].admin_socket;
    return admin::try_get_node_status(socket) &&
           admin::send_admin_request(socket, {{"command", "limits"}},
                                     60'000)["limits"][config_.nodes[2].name]["log_bytes"] == size_mb << 20;
  };
  for (auto& node : nodes_) node->send_signal(SIGTERM);
  for (auto& node : nodes_) ASSERT_TRUE(node->wait_for_exit(60'000));
  config_.replication.log_buffer_mb = kNewLogSizeMb;
  write_config();
  start_node(1);
  start_node(2);
  ASSERT_TRUE(wait_until([&] { return knows_log_size(1, kNewLogSizeMb); }));
  nodes_[2]->send_signal(SIGKILL);
  ASSERT_TRUE(nodes_[2]->wait_for_exit(60'000));
  start_node(0);
  EXPECT_TRUE(wait_until([&] { return knows_log_size(0, kNewLogSizeMb); }));
}

TEST_F(OperationsReloadCheck, AKeyThatNeedsAStopIsRefusedAndReported) {
  start_group();
  const std::filesystem::path copied_key = directory_.get_path() / "copied.key";
  std::filesystem::copy_file(config_.replication.key_file, copied_key);
  config_.replication.key_file = directory_.get_path() / "new.key";
  peer::create_shared_key_file(config_.replication.key_file);
  EXPECT_EQ(reload_first_node().exit_code, 2);
  EXPECT_TRUE(wait_for_mismatch(0, testing::HasSubstr("replication.key_file")));
  config_.replication.key_file = copied_key;
  EXPECT_EQ(reload_first_node().exit_code, 0);
  config_.replication.key_file = directory_.get_path() / "new.key";
  config_.replication.accepted_key_files = {copied_key};
  EXPECT_EQ(reload_first_node().exit_code, 0);
  config_.nodes[2].name = "other";
  write_config();
  EXPECT_TRUE(wait_for_mismatch(0, testing::HasSubstr("stop all nodes, and start them with it")));
}

TEST_F(OperationsReloadCheck, AColdStandbyReportsNoMismatchAfterAReload) {
  config_.replication.standby = config::Standby::kCold;
  config_.replication.cold_snapshot_interval_ms = 600'000;
  start_group();
  config_.nat.timeouts.udp_ms = 123'000;
  write_config();
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    ASSERT_TRUE(wait_for_mismatch(node, testing::HasSubstr("not in force")));
  ASSERT_EQ(run_command({"reload", "--node", config_.nodes[wait_until_protected()].name}).exit_code, 0);
  for (NodeIndex node = 0; node < kGroupSize; ++node) ASSERT_TRUE(wait_for_mismatch(node, ""));
}

TEST_F(OperationsReloadCheck, ThePoolMetricCountsBlocksThatNoSubscriberCanTake) {
  add_static_mappings(100);
  config_.replication.wait_for_disk = true;
  start_group();
  metrics::NodeStatus status;
  const auto read_pool = [&] {
    status = admin::get_node_status(config_.nodes[wait_until_protected()].admin_socket);
    return status.pool && status.pool->spare_blocks > 0;
  };
  ASSERT_TRUE(wait_until(read_pool));
  EXPECT_EQ(status.pool.value().unavailable_blocks, 2U);
  EXPECT_THAT(metrics::format_metrics(status),
              testing::HasSubstr("\nftnat_pool_used_blocks " +
                                 std::to_string(status.pool.value().used_blocks + 2) + "\n"));
  // A recovery pins the spare blocks.
  ASSERT_TRUE(wait_until([&] { return !send_datagrams(make_requests(10, 1), Side::kInside, 200).empty(); }));
  ASSERT_TRUE(crash_and_recover_group());
  ASSERT_TRUE(wait_until(read_pool));
  const metrics::PoolStatus& pool = status.pool.value();
  EXPECT_THAT(metrics::format_metrics(status),
              testing::HasSubstr("\nftnat_pool_used_blocks " +
                                 std::to_string(pool.used_blocks + pool.spare_blocks + 2) + "\n"));
}

TEST_F(OperationsReloadCheck, StatusAsksAgainIfNoAnswerIsAPrimarys) {
  write_config();
  std::atomic<int> request_count = 0;
  const admin::AdminServer server(config_.nodes[0].admin_socket,
                                  [&](const auto& /*request*/, const auto& /*write_line*/) {
                                    metrics::NodeStatus status;
                                    status.node = config_.nodes[0].name;
                                    const bool is_primary = ++request_count > 10;
                                    status.role = is_primary ? group::Role::kPrimary : group::Role::kReplica;
                                    status.primary = {.name = config_.nodes[is_primary ? 0 : 1].name};
                                    if (is_primary) status.pool = {.draining_addresses = 1};
                                    return nlohmann::json(status);
                                  });
  EXPECT_THAT(run_command({"status"}).output, testing::HasSubstr("\nDraining"));
}

TEST_F(OperationsReloadCheck, SmallSpareBlocksStayUnavailableThroughoutARecoverysQuarantine) {
  config_.nat.port_block_size = 2;
  config_.nat.timeouts.port_block_quarantine_ms = 1000;
  config_.replication.wait_for_disk = true;
  start_group();
  const auto get_pool = [&] {
    return admin::get_node_status(config_.nodes[wait_until_protected()].admin_socket).pool.value();
  };
  ASSERT_TRUE(wait_until([&] { return get_pool().spare_blocks != 0; }));
  ASSERT_TRUE(wait_until([&] { return !send_datagrams(make_requests(10, 1), Side::kInside, 200).empty(); }));
  recover_from_power_loss();
  const double initial_quarantine_s = get_pool().recovery_quarantine_s;
  ASSERT_TRUE(wait_until([&] { return get_pool().recovery_quarantine_s < initial_quarantine_s - 3; }));
  const metrics::NodeStatus status =
      admin::get_node_status(config_.nodes[wait_until_protected()].admin_socket);
  const metrics::PoolStatus& pool = status.pool.value();
  EXPECT_GT(pool.unavailable_blocks, 0U);
  EXPECT_THAT(metrics::format_metrics(status),
              testing::HasSubstr("\nftnat_pool_used_blocks " +
                                 std::to_string(pool.used_blocks + pool.spare_blocks) + "\n"));
}

}  // namespace
}  // namespace ftnat
