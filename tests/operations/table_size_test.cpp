// Changes of nat.max_connections, the logged limit and each node's capacity, and of the subscribers.
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class OperationsTableSize : public RunningGroup {
 protected:
  void set_max_connections(std::uint32_t count) {
    config_.layout.max_connections = count;
    write_config();
  }

  void stop_nodes(const std::vector<NodeIndex>& indexes) {
    for (const NodeIndex index : indexes) nodes_[index]->send_signal(SIGTERM);
    for (const NodeIndex index : indexes) ASSERT_EQ(nodes_[index]->wait_for_exit(60'000), 0);
  }

  // Opens 1000 connections, and returns a reply for the last. It has a high slot.
  Datagram fill_table() {
    for (std::uint32_t first = 0; first < 1000; first += 200)
      send_datagrams(make_requests(first, 200), Side::kInside);
    return {kServer, send_datagrams(make_requests(2000, 1), Side::kInside).at(0).source};
  }

  void end_first_connections() {
    ASSERT_EQ(run_command({"connections", "--inside", "100.64.0.0/22", "--end"}).exit_code, 0);
    ASSERT_TRUE(wait_until([&] { return run_json_command({"status"})["table_entries"] == 1; }));
  }

  void restart_group() {
    for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
    wait_until_protected();
  }

  void restart_node(NodeIndex index) {
    stop_nodes({index});
    start_node(index);
    wait_until_protected();
  }

  std::uint32_t get_capacity(NodeIndex index) {
    return run_json_command({"upgrade", "status"})["nodes"][index].value("capacity", 0U);
  }

  bool wait_for_limit(std::uint32_t limit) {
    return wait_until([&] { return run_json_command({"status"})["table_capacity"] == limit; });
  }
};

TEST_F(OperationsTableSize, ARollingRestartRaisesTheLimitOnceEveryNodeHasTheCapacity) {
  set_max_connections(1001);
  start_group();
  const Datagram reply = fill_table();
  set_max_connections(2000);
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    const CommandResult refused = run_command({"reload"});
    EXPECT_EQ(refused.exit_code, 2);
    EXPECT_THAT(refused.output, testing::HasSubstr("table of 1001; restart each node with that value"));
    EXPECT_TRUE(send_datagrams(make_requests(3000, 1), Side::kInside, 200).empty());
    restart_node(index);
  }
  ASSERT_TRUE(wait_for_limit(2000));
  EXPECT_EQ(send_datagrams(make_requests(3000, 200), Side::kInside).size(), 200U);
  EXPECT_EQ(send_datagrams({reply}, Side::kOutside).size(), 1U);
}

TEST_F(OperationsTableSize, AReloadChangesTheLimitWithinTheCapacityAndEndsNoConnection) {
  start_group();
  const Datagram reply = fill_table();
  set_max_connections(100);
  EXPECT_THAT(run_command({"reload"}).output, testing::ContainsRegex("~ nat.max_connections: [0-9]+ -> 100"));
  EXPECT_THAT(run_command({"show-config"}).output, testing::HasSubstr("max_connections = 100\n"));
  EXPECT_TRUE(send_datagrams(make_requests(3000, 1), Side::kInside, 200).empty());
  // Its table must still hold the connections from before.
  const NodeIndex replica = (wait_until_protected() + 1) % kGroupSize;
  restart_node(replica);
  EXPECT_EQ(run_command({"switchover", "--to", config_.nodes[replica].name}).exit_code, 0);
  EXPECT_EQ(send_datagrams({reply}, Side::kOutside).size(), 1U);

  end_first_connections();
  set_max_connections(150);
  EXPECT_EQ(run_command({"reload"}).exit_code, 0);
  EXPECT_EQ(send_datagrams(make_requests(3000, 100), Side::kInside).size(), 100U);
}

TEST_F(OperationsTableSize, TwoCrashedReplicasKeepStatesThatExceedALoweredLimit) {
  start_group();
  const Datagram reply = fill_table();
  set_max_connections(990);  // The used slots fit such a table, and the 1001 connections do not.
  ASSERT_EQ(run_command({"reload"}).exit_code, 0);
  const NodeIndex primary = wait_until_protected();
  const std::array<NodeIndex, 2> replicas{(primary + 1) % kGroupSize, (primary + 2) % kGroupSize};
  for (const NodeIndex index : replicas) nodes_[index]->send_signal(SIGKILL);
  for (const NodeIndex index : replicas) nodes_[index]->wait_for_exit(60'000);
  for (const NodeIndex index : replicas) start_node(index);
  wait_until_protected();
  EXPECT_EQ(run_json_command({"status"})["table_capacity"], 990);
  EXPECT_EQ(send_datagrams({reply}, Side::kOutside).size(), 1U);
}

TEST_F(OperationsTableSize, ALimitThatWaitsInTheFileKeepsNoCrashedNodeOut) {
  start_group();
  const Datagram reply = fill_table();
  const std::uint32_t limit = config_.layout.max_connections;
  for (const auto& [count, has_disk] :
       {std::pair(100U, true), {5000, true}, {100, false}, {2 * limit, true}}) {
    set_max_connections(count);
    const NodeIndex index = wait_until_protected();
    nodes_[index]->send_signal(SIGKILL);
    nodes_[index]->wait_for_exit(60'000);
    ASSERT_TRUE(wait_until([&] { return run_json_command({"status"})["is_serving"] == true; }));
    if (!has_disk) std::filesystem::remove_all(config_.nodes[index].data_directory / "state");
    start_node(index);
    wait_until_protected();
    EXPECT_EQ(get_capacity(index), std::max(count, limit));
    EXPECT_EQ(run_command({"switchover", "--to", config_.nodes[index].name}).exit_code, 0);
    EXPECT_EQ(run_json_command({"status"})["table_capacity"], limit);
    EXPECT_EQ(send_datagrams({reply}, Side::kOutside).size(), 1U);
  }
}

TEST_F(OperationsTableSize, AReplicaReturnsAfterAStartWithALargerTable) {
  start_group();
  const Datagram reply = fill_table();
  const NodeIndex replica = (wait_until_protected() + 1) % kGroupSize;
  const std::uint32_t group_size = config_.layout.max_connections;
  for (const std::uint32_t count : {2 * group_size, group_size}) {
    stop_nodes({replica});
    set_max_connections(count);
    start_node(replica);
    ASSERT_TRUE(wait_until(
        [&] { return admin::try_get_node_status(config_.nodes[replica].admin_socket).has_value(); }));
  }
  wait_until_protected();
  EXPECT_EQ(run_command({"switchover", "--to", config_.nodes[replica].name}).exit_code, 0);
  EXPECT_EQ(send_datagrams({reply}, Side::kOutside).size(), 1U);
}

TEST_F(OperationsTableSize, AGroupShrinksOnlyIfItsConnectionsFit) {
  start_group();
  const Datagram reply = fill_table();
  stop_nodes({0, 1, 2});
  set_max_connections(100);
  restart_group();
  ASSERT_TRUE(wait_for_limit(100));
  EXPECT_GE(get_capacity(0), 1001U);
  EXPECT_EQ(send_datagrams({reply}, Side::kOutside).size(), 1U);

  end_first_connections();
  stop_nodes({0, 1, 2});
  set_max_connections(100);
  restart_group();
  for (NodeIndex index = 0; index < kGroupSize; ++index) EXPECT_EQ(get_capacity(index), 100U);
  EXPECT_EQ(send_datagrams({reply}, Side::kOutside).size(), 1U);
  EXPECT_EQ(run_json_command({"subscriber", "100.64.7.208"})["outbound"]["packets"], 1);
}

TEST_F(OperationsTableSize, AGroupKeepsItsConnectionsAndCountersWhenItGetsAnInsidePrefix) {
  start_group();
  const Datagram reply = fill_table();
  stop_nodes({0, 1, 2});
  config_.nat.inside_prefixes.insert(config_.nat.inside_prefixes.begin(), {{0x0A000000}, 24});
  write_config();
  restart_group();
  ASSERT_EQ(run_command({"reload"}).exit_code, 0);  // A restart applies no change of [nat].
  Datagram request = make_requests(0, 1).at(0);
  request.source.address = {0x0A000001};
  const Datagram new_reply{kServer, send_datagrams({request}, Side::kInside).at(0).source};
  const NodeIndex replica = (wait_until_protected() + 1) % kGroupSize;
  EXPECT_EQ(run_command({"switchover", "--to", config_.nodes[replica].name}).exit_code, 0);
  EXPECT_EQ(send_datagrams({reply}, Side::kOutside).at(0).destination, make_requests(2000, 1).at(0).source);
  EXPECT_EQ(send_datagrams({new_reply}, Side::kOutside).at(0).destination, request.source);
  EXPECT_EQ(run_json_command({"subscriber", "100.64.7.208"})["outbound"]["packets"], 1);
}

TEST_F(OperationsTableSize, AReplicaWhoseConnectionsDoNotFitFetchesItsPeersState) {
  start_group();
  const Datagram reply = fill_table();
  const NodeIndex replica = (wait_until_protected() + 1) % kGroupSize;
  const std::filesystem::path state_directory = config_.nodes[replica].data_directory / "state";
  const std::filesystem::path backup_directory = directory_.get_path() / "backup";
  stop_nodes({replica});
  std::filesystem::copy(state_directory, backup_directory);
  start_node(replica);
  wait_until_protected();
  end_first_connections();
  set_max_connections(100);
  ASSERT_EQ(run_command({"reload"}).exit_code, 0);  // Otherwise each node sizes its table for the old limit.
  stop_nodes({0, 1, 2});
  restart_group();

  stop_nodes({replica});
  ASSERT_TRUE(wait_until([&] { return run_json_command({"status"})["is_serving"] == true; }));
  std::filesystem::remove_all(state_directory);
  std::filesystem::rename(backup_directory, state_directory);
  start_node(replica);
  wait_until_protected();
  EXPECT_EQ(run_command({"switchover", "--to", config_.nodes[replica].name}).exit_code, 0);
  EXPECT_EQ(send_datagrams({reply}, Side::kOutside).size(), 1U);
}

}  // namespace
}  // namespace ftnat
