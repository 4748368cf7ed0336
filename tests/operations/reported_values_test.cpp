// What the nodes of a group report of its pools and connection records.
#include "audit/wall_time.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

using OperationsReports = RunningGroup;

TEST_F(OperationsReports, TheMetricsOfADeterministicPoolCountOnlyItsOverflow) {
  const std::vector<Ipv4Prefix> addresses = {parse_prefix("198.51.100.1/32").value(),
                                             parse_prefix("198.51.100.2/32").value()};
  for (const auto& [name, index, subscribers] :
       {std::tuple("whole", 0, "100.64.0.0/27"), {"half", 1, "100.64.0.32/28"}}) {
    config_.nat.external_prefixes.push_back(addresses[index]);
    config_.nat.pools.push_back({.name = name,
                                 .prefixes = {addresses[index]},
                                 .port_block_size = 2016,
                                 .allocation = nat::Allocation::kDeterministic});
    config_.nat.classes.push_back(
        {.name = name, .subscribers = {parse_prefix(subscribers).value()}, .pool = name});
  }
  start_group();
  ASSERT_EQ(send_datagrams(make_requests(0, 48), Side::kInside).size(), 48U);
  std::string metrics;
  wait_until([&] {
    metrics = run_program({"curl", "--silent", "--noproxy", "*",
                           config_.nodes[wait_until_protected()].metrics_address + "/metrics"})
                  .output;
    return metrics.find("ftnat_named_pool") != std::string::npos;
  });
  for (const char* sample : {"used_blocks{pool=\"whole\"} 0\n", "pool_blocks{pool=\"whole\"} 0\n",
                             "used_blocks{pool=\"half\"} 0\n", "pool_blocks{pool=\"half\"} 16\n"})
    EXPECT_THAT(metrics, testing::HasSubstr(sample));
  EXPECT_EQ(run_json_command({"pool", "198.51.100.1"}).at("items").at(0).at("state"), "assigned");
}

TEST_F(OperationsReports, ConnectionRecordsOutlastTheReplacementOfEveryMachine) {
  config_.nat.log_connections = true;
  start_group();
  const std::string start_time = audit::format_wall_time(get_wall_time_ms() - 1000);
  ASSERT_EQ(send_datagrams(make_requests(0, 50), Side::kInside).size(), 50U);
  const std::string end_time = audit::format_wall_time(get_wall_time_ms() + 1000);
  const auto count_records = [&](NodeIndex index) {
    const CommandResult result = run_program(
        {FTNAT_PROGRAM, "lookup", "--remote", to_string(kServer.address), "--at", start_time, "--until",
         end_time, "--json", "--directory", config_.nodes[index].data_directory / "connections"});
    const nlohmann::json answer = nlohmann::json::parse(result.output, nullptr, /*allow_exceptions=*/false);
    return answer.contains("connections") ? answer["connections"].size() : 0;
  };
  // A node that returns from a clean stop has a snapshot, so no later member replays the first batches.
  for (const auto& node : nodes_) node->send_signal(SIGTERM);
  for (const auto& node : nodes_) ASSERT_EQ(node->wait_for_exit(kHangTimeoutS * 1000), 0);
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  wait_until_protected();
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    nodes_[index].reset();
    std::filesystem::remove_all(config_.nodes[index].data_directory);
    start_node(index);
    wait_until_protected();
    ASSERT_TRUE(wait_until([&] {
      const auto status = admin::try_get_node_status(config_.nodes[index].admin_socket);
      return status && !status->pending_record_sources;
    }));
    EXPECT_EQ(count_records(index), 50U);
  }
}

}  // namespace
}  // namespace ftnat
