// What `reload`, `check-config` and `run` refuse, and what their exit codes promise.
#include "base/files.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

using testing::HasSubstr;

const nat::FirewallRule kDenyRule{.destinations = {{kServer.address, 32}}};

class OperationsReload : public RunningGroup {
 protected:
  [[nodiscard]] int reload_node(NodeIndex node) const {
    return run_command({"reload", "--node", config_.nodes[node % kGroupSize].name}).exit_code;
  }

  [[nodiscard]] nlohmann::json request_reload(NodeIndex node) const {
    return admin::send_admin_request(config_.nodes[node].admin_socket, {{"command", "reload"}}, 60'000);
  }
};

TEST_F(OperationsReload, ThePrimarySurvivesAndRefusesFilesThatNoNodeCouldStartWith) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  std::string deep_key;
  for (int index = 0; index < 200'000; ++index) deep_key += "a.";
  config::Config small_log = config_;
  small_log.replication.log_buffer_mb = 1;
  small_log.datapath.worker_count = 16;
  for (const std::string& text :
       {config::format_config(small_log), deep_key + "a = 1\n" + config::format_config(config_)}) {
    replace_file(config_.path, text);
    EXPECT_EQ(run_command({"check-config"}).exit_code, 2);
    EXPECT_THROW(static_cast<void>(request_reload(primary)), InputError);
  }
  config_.replication.key_file = directory_.get_path() / "missing.key";
  write_config();
  EXPECT_THROW(static_cast<void>(request_reload(primary)), InputError);
  wait_until_protected();  // Needs all three processes.
}

TEST_F(OperationsReload, CheckConfigAndReloadNameARuleThatCanNeverMatch) {
  start_group();
  wait_until_protected();
  config_.nat.firewall_rules = {
      kDenyRule, {.direction = nat::RuleDirection::kOutbound, .sources = config_.nat.external_prefixes}};
  write_config();
  for (const auto& arguments :
       std::vector<std::vector<std::string>>{{"check-config"}, {"reload", "--dry-run"}, {"reload"}}) {
    const CommandResult result = run_command(arguments);
    EXPECT_EQ(result.exit_code, 0);
    EXPECT_THAT(result.output, HasSubstr("warning: firewall.rule[1] can never match"));
  }
}

TEST_F(OperationsReload, ARequestWithAnOutdatedDigestAppliesNothing) {
  start_group();
  wait_until_protected();
  const auto send_request = [&](NodeIndex node, const nlohmann::json& request) {
    return admin::send_admin_request(config_.nodes[node].admin_socket, request, 60'000,
                                     [](std::string_view) {});
  };
  const auto read_digest = [&] {
    return send_request(0, {{"command", "config"}, {"should_forward", true}}).at("settings_digest");
  };
  const auto make_reload = [&, digest = read_digest()](std::uint32_t port_quota) -> nlohmann::json {
    config_.nat.max_ports_per_subscriber = port_quota;
    return {{"command", "reload"},
            {"text", config::format_config(config_)},
            {"should_forward", true},
            {"expected_settings_digest", digest}};
  };
  const nlohmann::json first = send_request(1, make_reload(100));
  EXPECT_EQ(first.at("change_count"), 1);
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    EXPECT_THAT([&] { send_request(node, make_reload(200)); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("not expected_settings_digest")));
  }
  EXPECT_EQ(send_request(2, make_reload(100)).at("change_count"), 0);  // A repetition succeeds.
  EXPECT_EQ(read_digest(), first.at("settings_digest"));
}

TEST_F(OperationsReload, ANodeReportsAFileThatIsNotInForceAndNeverAppliesIt) {
  const auto wait_for_mismatches = [&](std::ptrdiff_t expected_count) {
    return wait_until([&] {
      return expected_count == std::ranges::count_if(config_.nodes, [](const config::NodeConfig& node) {
               return !admin::try_get_node_status(node.admin_socket).value().config_mismatch.empty();
             });
    });
  };
  start_group();
  wait_until_protected();
  config_.nat.firewall_rules = {kDenyRule};
  write_config();
  // Node 0 fetches its state, and the others load theirs.
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    ASSERT_EQ(nodes_[node]->stop(60'000), 0);
    if (node == 0) std::filesystem::remove_all(config_.nodes[node].data_directory / "state");
    start_node(node);
    wait_until_protected();
  }
  EXPECT_TRUE(wait_for_mismatches(3));
  EXPECT_THAT(run_command({"status"}).output, HasSubstr("are not in force"));
  EXPECT_EQ(send_datagrams(make_requests(0, 1), Side::kInside).size(), 1);
  ASSERT_EQ(run_command({"reload"}).exit_code, 0);
  EXPECT_TRUE(wait_for_mismatches(0));
  replace_file(config_.path, "[nat");
  EXPECT_TRUE(wait_for_mismatches(3));
}

TEST_F(OperationsReload, AColdReplicaThatStillHoldsTheFilesOlderRulesAppliesThemAgain) {
  config_.replication.standby = config::Standby::kCold;
  start_group();
  const NodeIndex primary = wait_until_protected();
  EXPECT_TRUE(wait_until([&] { return reload_node(primary + 1) == 0; }));
  config_.nat.firewall_rules = {kDenyRule};
  write_config();
  EXPECT_EQ(reload_node(primary), 0);
  config_.nat.firewall_rules = {};
  write_config();
  const NodeIndex replica = (wait_until_protected() + 1) % kGroupSize;
  EXPECT_EQ(request_reload(replica)["is_pending"], true);
  EXPECT_EQ(send_datagrams(make_requests(0, 1), Side::kInside, 100).size(), 0);
  EXPECT_EQ(reload_node(replica), 0);
  EXPECT_EQ(send_datagrams(make_requests(0, 1), Side::kInside).size(), 1);
}

TEST_F(OperationsReload, FailsIfTheNodesReadOtherRulesThanTheCommandsFile) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  config_.path = directory_.get_path() / "edited.toml";
  write_config();
  EXPECT_EQ(reload_node(primary + 1), 0);
  config_.nat.firewall_rules = {kDenyRule};
  write_config();
  EXPECT_EQ(reload_node(primary + 1), 1);
  const CommandResult result = run_command({"reload"});
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output, HasSubstr("edited.toml were not applied"));
}

TEST_F(OperationsReload, PrintsTheRuleThatAStaleFileRemovesAndADryRunKeepsIt) {
  config_.nat.firewall_rules = {kDenyRule};
  start_group();
  const std::string old_text = config::format_config(config_);
  config_.nat.firewall_rules = {};
  config_.nat.timeouts.udp_ms = 60'000;
  const std::string new_text = config::format_config(config_);
  config_.datapath.busy_poll_us = 1;
  write_config();
  const auto has_changes = HasSubstr(R"(
  ~ nat.timeouts.udp: 300 -> 60
  - firewall.rule[0]: action = "deny", direction = "both", protocol = "any", destinations = ["198.19.0.1/32"]
  These changes take effect when the node restarts: datapath.busy_poll_us
)");
  EXPECT_THAT(run_command({"reload", "--dry-run"}).output, has_changes);
  EXPECT_EQ(run_json_command({"show-config"})["text"], old_text);
  EXPECT_THAT(run_command({"reload"}).output, has_changes);
  EXPECT_TRUE(wait_until([&] { return run_json_command({"show-config"})["text"] == new_text; }));
  EXPECT_THAT(run_command({"reload", "--dry-run"}).output, HasSubstr("No change"));
}

TEST_F(OperationsReload, AColdReplicaShowsALargeConfigurationAndBoundsItsChanges) {
  config_.replication.standby = config::Standby::kCold;
  config_.nat.firewall_rules.assign(1001, {.destinations = std::vector(30, kDenyRule.destinations[0])});
  start_group();
  const std::string replica = config_.nodes[(wait_until_protected() + 1) % kGroupSize].name;
  const std::string running_text = config::format_config(config_);
  config_.nat.firewall_rules = {};
  write_config();
  EXPECT_THAT(run_command({"reload", "--dry-run", "--node", replica}).output,
              testing::EndsWith(" bytes)\n  ... and 1 more changes\n"));
  const std::string output = run_command({"show-config", "--node", replica}).output;
  EXPECT_EQ(config::format_config(config::parse_config(output, config_.path)), running_text);
}

TEST_F(OperationsReload, WithoutReplicationOnlyTheFirstNodeRuns) {
  config_.replication.enabled = false;
  write_config();
  const port::RingNetwork ring(config_.datapath.ring_file,
                               port::RingLayout{.queue_count = config_.datapath.worker_count});
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  EXPECT_EQ(nodes_[1]->wait_for_exit(10'000), 2);
  EXPECT_EQ(nodes_[2]->wait_for_exit(10'000), 2);
  EXPECT_TRUE(wait_until([&] {
    const auto status = admin::try_get_node_status(config_.nodes[0].admin_socket);
    return status && status->is_serving;
  }));
}

}  // namespace
}  // namespace ftnat
