#include <fmt/format.h>

#include "base/files.h"
#include "tests/base/free_port.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;

class Operations : public RunningGroup {
 protected:
  void expect_output(const std::vector<std::string>& arguments, int exit_code,
                     const std::string& text) const {
    const CommandResult result = run_command(arguments);
    EXPECT_EQ(result.exit_code, exit_code) << result.output;
    EXPECT_THAT(result.output, HasSubstr(text));
  }

  [[nodiscard]] CommandResult fetch_url(NodeIndex node, const std::string& path) const {
    return run_program(
        {"curl", "--silent", "--fail", "--noproxy", "*", config_.nodes[node].metrics_address + path});
  }

  void expect_valid_metrics(NodeIndex node) const {
    CommandResult metrics;
    // A delayed link thread interrupts the protection.
    wait_until([&] {
      metrics = fetch_url(node, "/metrics");
      return metrics.output.find("\nftnat_protected 0\n") == std::string::npos;
    });
    EXPECT_THAT(metrics.output, HasSubstr("\nftnat_protected 1\n"));
    const std::filesystem::path path = directory_.get_path() / "metrics";
    replace_file(path, metrics.output);
    const CommandResult check = run_program({"sh", "-c", R"(promtool check metrics < "$0")", path});
    EXPECT_EQ(check.exit_code, 0) << check.output;
  }
};

TEST_F(Operations, RollingRestartLosesNoPacket) {
  start_group();
  run_under_load([&] {
    for (NodeIndex index = 0; index < kGroupSize; ++index) {
      const std::string target = config_.nodes[(index + 1) % kGroupSize].name;
      if (wait_until_protected() == index) {
        EXPECT_EQ(run_json_command({"switchover", "--to", target})["primary"], target);
      }
      EXPECT_EQ(nodes_[index]->stop(60'000), 0);
      start_node(index);
    }
    wait_until_protected();
  });
}

TEST_F(Operations, ListingReloadAndScrapeLoseNoPacket) {
  start_group();
  run_under_load([&] {
    for (std::uint32_t index = 0; index < 10'000; ++index) {
      config_.nat.firewall_rules.push_back({.destinations = {{{0x0A000000 + index}, 32}}});
    }
    write_config();
    expect_output({"reload"}, 0, "applied to the group");
    expect_output({"connections", "--inside", "100.64.0.0/24"}, 0, "Connections: 200\n");
    for (NodeIndex node = 0; node < kGroupSize; ++node) expect_valid_metrics(node);
  });
  EXPECT_THAT(send_datagrams({{make_requests(0, 1)[0].source, {{0x0A000000 + 9999}, 1}}}, Side::kInside, 100),
              testing::IsEmpty());
  EXPECT_TRUE(wait_until([&] { return run_json_command({"status"})["firewall_hits"] == json{{"9999", 1}}; }));
  std::string status;
  wait_until(
      [&] { return (status = run_command({"status"}).output).find(": degraded: ") == std::string::npos; });
  EXPECT_THAT(status, AllOf(HasSubstr(": protected"), HasSubstr("firewall_denied  1")));
}

TEST_F(Operations, ListsAndEndsChosenConnections) {
  start_group();
  const std::vector<Datagram> requests = make_requests(1, 2);
  const auto emitted = send_datagrams(requests, Side::kInside);
  const Endpoint external = emitted.at(0).source;
  const json connection = run_json_command({"connections", "--external", to_string(external)});
  EXPECT_EQ(connection["inside"], "100.64.0.1:5000");
  EXPECT_EQ(connection["remote"], "198.19.0.1:443");
  EXPECT_TRUE(wait_until([&] {
    return run_json_command({"subscriber", "100.64.0.1"})["outbound"]["packets"] == 1;
  }));
  EXPECT_EQ(run_json_command({"subscriber", "100.64.0.1"})["blocks"].at(0)["first_port"],
            external.port / 64 * 64);
  expect_output({"connections", "--remote", ":443", "--limit", "1"}, 0, "Connections: 1\n");
  expect_output({"connections", "--protocol", "TCP"}, 0, "Connections: 0\n");
  expect_output({"connections", "--end"}, 2, "--end needs");
  expect_output({"connections", "--inside", "100.64.0.1/8"}, 2, "invalid filter");
  expect_output({"subscriber", "10.0.0.1"}, 2, "not in nat.inside_prefixes");
  expect_output({"switchover", "--to", "z"}, 2, R"(no node "z"; its nodes are a, b, c)");
  const std::string replica = config_.nodes[(wait_until_protected() + 1) % kGroupSize].name;
  expect_output({"connections", "--node", replica}, 0, "Connections: 2\n");
  expect_output({"connections", "--node", replica, "--inside", "100.64.0.1", "--end"}, 0,
                "Connections ended: 1\n");
  expect_output({"switchover"}, 0, "is the primary");
  const auto replies = send_datagrams({{kServer, external}, {kServer, emitted.at(1).source}}, Side::kOutside,
                                      1000, /*min_count=*/1);
  EXPECT_THAT(replies, testing::ElementsAre(testing::Key(1)));
}

TEST_F(Operations, StatusShowsTheNodesOfOtherHosts) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  for (const NodeIndex offset : {0, 1})
    config_.nodes[(primary + offset) % kGroupSize].admin_socket += ".absent";
  config_.path = directory_.get_path() / "one-replica.toml";
  write_config();
  const json statuses = run_json_command({"status"})["nodes"];
  for (NodeIndex index = 0; index < kGroupSize; ++index)
    EXPECT_EQ(statuses[index].at("pid"), nodes_[index]->get_pid());
  EXPECT_TRUE(
      wait_until([&] { return run_command({"status"}).output.find(": protected") != std::string::npos; }));
  nodes_[primary].reset();
  EXPECT_TRUE(run_json_command({"status"})["nodes"][primary].contains("error"));
}

TEST_F(Operations, ReloadIsAllOrNothingAndDrainsRemovedAddresses) {
  config_.nat.timeouts.port_block_quarantine_ms = 100;
  start_group();
  const Endpoint old_external = send_datagrams(make_requests(1, 1), Side::kInside).at(0).source;
  const Ipv4Prefix new_prefix = parse_prefix("198.18.0.0/30").value();
  config_.nat.external_prefixes = {new_prefix};
  replace_file(config_.path, config::format_config(config_) + "[[firewall.rule]]\naction = 'drop'\n");
  expect_output({"reload"}, 2, "firewall.rule[0].action: expected one of");
  config_.nodes[2].name += "2";
  write_config();
  expect_output({"reload"}, 2, "node[2].name: cannot change");
  EXPECT_EQ(run_json_command({"status"})["pool"]["addresses"], 64);

  config_.nodes[2].name.pop_back();
  config_.datapath.busy_poll_us = 1;
  write_config();
  expect_output({"reload"}, 0, "when the node restarts: datapath.busy_poll_us\n");
  expect_output({"switchover"}, 0, "is the primary");
  EXPECT_TRUE(new_prefix.contains(send_datagrams(make_requests(2, 1), Side::kInside).at(0).source.address));
  EXPECT_EQ(send_datagrams({{kServer, old_external}}, Side::kOutside).size(), 1U);
  expect_output({"status"}, 0, "Draining     1 port blocks on 1 addresses");
  expect_output({"connections", "--external", "203.0.113.0/24", "--end"}, 0, "ended: 1");
  EXPECT_TRUE(wait_until([&] { return run_json_command({"status"})["pool"]["draining_addresses"] == 0; }));
}

TEST_F(Operations, ReloadAdmitsReplacementAtNewAddress) {
  start_group();
  const NodeIndex replaced = (wait_until_protected() + 1) % kGroupSize;
  nodes_[replaced].reset();
  std::filesystem::remove_all(config_.nodes[replaced].data_directory);
  EXPECT_TRUE(
      wait_until([&] { return run_command({"status"}).output.find(": degraded: ") != std::string::npos; }));
  config_.nodes[replaced].host = find_free_address().host;
  write_config();
  expect_output({"reload", "--dry-run"}, 0, fmt::format("~ node[{}].address: ", replaced));
  expect_output({"reload"}, 0, "applied to the group");
  start_node(replaced);
  wait_until_protected();
}

TEST_F(Operations, RecoverResumesAfterLossOfTwoNodes) {
  start_group();
  const Endpoint external = send_datagrams(make_requests(1, 1), Side::kInside).at(0).source;
  expect_output({"recover"}, 1, "nothing to recover");
  const NodeIndex survivor = wait_until_protected();
  for (const NodeIndex offset : {1, 2}) nodes_[(survivor + offset) % kGroupSize].reset();
  EXPECT_TRUE(wait_until([&] { return fetch_url(survivor, "/health").exit_code != 0; }));
  for (const NodeIndex offset : {1, 2}) start_node((survivor + offset) % kGroupSize);
  EXPECT_TRUE(wait_until([&] { return run_command({"recover"}).exit_code == 0; }));
  wait_until_protected();
  EXPECT_EQ(fetch_url(survivor, "/health").exit_code, 0);
  EXPECT_EQ(send_datagrams({{kServer, external}}, Side::kOutside).size(), 1U);
}

TEST_F(Operations, IdlePrimaryWithoutReplicasDoesNotFillItsLog) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  const auto get_status = [&] {
    return admin::send_admin_request(config_.nodes[primary].admin_socket, {{"command", "status"}});
  };
  for (const NodeIndex offset : {1, 2}) nodes_[(primary + offset) % kGroupSize].reset();
  ASSERT_TRUE(wait_until([&] { return get_status()["is_serving"] == false; }));
  const BatchIndex last_batch = get_status()["last_batch"];
  std::this_thread::sleep_for(std::chrono::milliseconds(600));  // Six intervals of the group clock's batch.
  EXPECT_LE(get_status()["last_batch"].get<BatchIndex>(), last_batch + 1);
}

TEST_F(Operations, UpStartsStopsAndResumesGroup) {
  write_config();
  expect_output({"status"}, 1, "no node answers");
  for (int run = 0; run < 2; ++run) {
    ChildProcess up({FTNAT_PROGRAM, "up", "--config", config_.path}, directory_.get_path() / "nodes.log");
    wait_until_protected();
    expect_output({"up"}, 2, "already running");
    EXPECT_EQ(up.stop(60'000), 0);
    EXPECT_FALSE(std::filesystem::exists(config_.nodes[0].admin_socket));
  }
}

// `members` are those of one of promtool's test groups, whose samples are 15 s apart.
void run_alert_test(const std::string& members) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "test.yml";
  replace_file(path, "rule_files: [" FTNAT_ALERTS_FILE "]\ntests:\n  - interval: 15s" + members);
  const CommandResult result = run_program({"promtool", "test", "rules", path.string()});
  EXPECT_EQ(result.exit_code, 0) << result.output;
}

TEST(AlertRules, OneNodesLackOfProtectionFires) {
  run_alert_test(R"(
    input_series:
      - {series: 'ftnat_forwarding{job="ftnat", instance="a"}', values: 1x20}
      - {series: 'ftnat_protected{job="ftnat", instance="a"}', values: 1 0 1 1 0x16}
      - {series: 'ftnat_protected{job="ftnat", instance="b"}', values: 1x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 1m
      - expr: count(ALERTS{alertname="FtnatDegraded", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: "{}", value: 1}]
)");
}

// All nodes of `south` end after a minute. The slot m7 is a spare.
TEST(AlertRules, NameTheShardOfAFleet) {
  run_alert_test(R"(
    input_series:
      - {series: 'up{job="ftnat", fleet="f", instance="m1"}', values: 1x20}
      - {series: 'up{job="ftnat", fleet="f", instance="m7"}', values: 0x20}
      - {series: 'ftnat_forwarding{job="ftnat", instance="m1", shard="north"}', values: 1x20}
      - {series: 'ftnat_protected{job="ftnat", instance="m1", shard="north"}', values: 1x20}
      - {series: 'ftnat_forwarding{job="ftnat", instance="m4", shard="south"}', values: 1x4 stale}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: "{}", value: 1}]
    alert_rule_test:
      - alertname: FtnatNotServing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: ftnat, shard: south, severity: critical}
            exp_annotations: {summary: "No node of south forwards traffic. `ftnat status` gives the reason."}
)");
}

TEST(AlertRules, OneDifferingRowOrOneRepairFires) {
  run_alert_test(R"(
    input_series:
      - {series: 'ftnat_differing_rows_total{job="ftnat", instance="a"}', values: 0x4 1x16}
      - {series: 'ftnat_state_divergences_total{job="ftnat", instance="b"}', values: 0x4 1x16}
      - {series: 'ftnat_differing_rows_total{job="ftnat", instance="c"}', values: 3x20}
    promql_expr_test:
      - expr: count(ALERTS{alertname="FtnatRowsDiffer", alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: "{}", value: 2}]
)");
}

TEST(AlertRules, EachLossOfConnectionRecordsFires) {
  run_alert_test(R"(
    input_series:
      - {series: 'ftnat_connection_records_read_errors_total{job="ftnat", instance="a"}', values: 0x20 1x20}
      - {series: 'ftnat_connection_records_removed_early_total{job="ftnat", instance="a"}', values: 0x20 9x20}
      - {series: 'ftnat_connection_records_start_timestamp_seconds{job="ftnat", instance="a"}', values: 1000000x40}
      - {series: 'ftnat_connection_records_start_timestamp_seconds{job="ftnat", instance="b"}', values: 1000600x40}
      - {series: 'ftnat_connection_records_start_timestamp_seconds{job="ftnat", instance="c"}', values: 2000000x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertname=~"FtnatConnectionRecords.*", alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="FtnatConnectionRecordsLost", instance="a"}', value: 1}
          - {labels: '{alertname="FtnatConnectionRecordsRemovedEarly", instance="a"}', value: 1}
          - {labels: '{alertname="FtnatConnectionRecordsMissing", instance="c"}', value: 1}
)");
}

TEST(AlertRules, EachNat64TableFiresBeforeAndWhileItRefuses) {
  run_alert_test(R"(
    input_series:
      - {series: 'ftnat_nat64_subscribers{job="ftnat", shard="north"}', values: 86x40}
      - {series: 'ftnat_nat64_max_subscribers{job="ftnat", shard="north"}', values: 100x40}
      - {series: 'ftnat_nat64_hosts{job="ftnat", shard="south"}', values: 91x40}
      - {series: 'ftnat_nat64_max_hosts{job="ftnat", shard="south"}', values: 100x40}
      - {series: 'ftnat_nat64_subscribers{job="ftnat", shard="west"}', values: 80x40}
      - {series: 'ftnat_nat64_max_subscribers{job="ftnat", shard="west"}', values: 100x40}
      - {series: 'ftnat_dropped_packets_total{job="ftnat", shard="east", reason="nat64_table_full"}', values: 0+1x40}
    promql_expr_test:
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="FtnatNat64TableNearlyFull", shard="north"}', value: 1}
          - {labels: '{alertname="FtnatNat64TableNearlyFull", shard="south"}', value: 1}
          - {labels: '{alertname="FtnatCapacityDrops", shard="east"}', value: 1}
)");
}

TEST(AlertRules, PromtoolAcceptsThem) {
  const CommandResult result = run_program({"promtool", "check", "rules", FTNAT_ALERTS_FILE});
  EXPECT_EQ(result.exit_code, 0) << result.output;
}

}  // namespace
}  // namespace ftnat
