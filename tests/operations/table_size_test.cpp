// A node that has saved its state with a larger nat.max_connections goes back to a smaller one, and a
// group gets more subscribers.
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
};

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
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  for (const auto& node : nodes_) EXPECT_EQ(node->wait_for_exit(60'000), 2);

  set_max_connections(1001);
  restart_group();
  end_first_connections();
  stop_nodes({0, 1, 2});
  set_max_connections(100);
  restart_group();
  EXPECT_EQ(send_datagrams({reply}, Side::kOutside).size(), 1U);
  EXPECT_EQ(run_json_command({"subscriber", "100.64.7.208"})["outbound"]["packets"], 1);
}

TEST_F(OperationsTableSize, AGroupKeepsItsConnectionsAndCountersWhenItGetsAnInsidePrefix) {
  start_group();
  const Datagram reply = fill_table();
  stop_nodes({0, 1, 2});
  config_.layout.inside_prefixes.insert(config_.layout.inside_prefixes.begin(), {{0x0A000000}, 24});
  write_config();
  restart_group();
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
  stop_nodes({0, 1, 2});
  set_max_connections(100);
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
