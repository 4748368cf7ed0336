// `ftnat recover` when the newest state is only on the disk of a node that was fetching a snapshot.
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

// The parameter is the node that gets the command. Node 1 is the one that fetches.
class OperationsRecoverFromDisk : public RunningGroup, public testing::WithParamInterface<NodeIndex> {};

TEST_P(OperationsRecoverFromDisk, TheFetchingNodeLoadsItsDiskAndWins) {
  start_group();
  const Datagram reply{kServer, send_datagrams(make_requests(0, 1), Side::kInside).at(0).source};
  ASSERT_EQ(nodes_[1]->stop(60'000), 0);
  std::filesystem::remove(config_.nodes[1].data_directory / "state/clean-stop");
  nodes_[1] = std::make_unique<ChildProcess>(std::vector<std::string>{FTNAT_BULKLESS_NODE, config_.path, "b"},
                                             directory_.get_path() / "nodes.log");
  ASSERT_TRUE(wait_until([&] {
    const auto status = admin::try_get_node_status(config_.nodes[1].admin_socket);
    return status && status->snapshot_fetches > 0;
  }));
  for (const NodeIndex node : {0, 2}) nodes_[node].reset();
  std::filesystem::remove_all(config_.nodes[2].data_directory / "state");
  start_node(2);
  // Node 1 also asks for a recovery before node 2 has started, and the command then fails.
  const auto awaits_recovery_with_peer = [&](NodeIndex node) {
    const auto status = admin::try_get_node_status(config_.nodes[node].admin_socket);
    return status && status->reason.find("ftnat recover") != std::string::npos &&
           status->peers[1].is_reachable;  // The first is node 0.
  };
  ASSERT_TRUE(wait_until([&] { return awaits_recovery_with_peer(2) && awaits_recovery_with_peer(1); }));
  EXPECT_EQ(run_json_command({"recover", "--node", config_.nodes[GetParam()].name})["primary"], "b");
  EXPECT_TRUE(wait_until([&] { return send_datagrams({reply}, Side::kOutside, 100).size() == 1; }));
}

INSTANTIATE_TEST_SUITE_P(, OperationsRecoverFromDisk, testing::Values(1, 2));

}  // namespace
}  // namespace ftnat
