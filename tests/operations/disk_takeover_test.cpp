// Takeovers by a node whose disk has not taken its first snapshot, and by a cold replica.
#include <sys/stat.h>

#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class OperationsDiskTakeover : public RunningGroup {
 protected:
  [[nodiscard]] metrics::NodeStatus get_status(NodeIndex index) const {
    return admin::get_node_status(config_.nodes[index].admin_socket);
  }

  // Restarts a replica with an empty disk, on which a snapshot hangs: nobody reads the pipe that it opens.
  void restart_with_hanging_snapshots(NodeIndex replica) {
    nodes_[replica].reset();
    const std::filesystem::path directory = config_.nodes[replica].data_directory / "state";
    std::filesystem::remove_all(directory);
    std::filesystem::create_directory(directory);
    ASSERT_EQ(mkfifo((directory / "snapshot.tmp").c_str(), 0600), 0);
    start_node(replica);
    ASSERT_TRUE(wait_until([&] {
      const auto has_caught_up_peers = [](const config::NodeConfig& node) {
        const auto status = admin::try_get_node_status(node.admin_socket);
        return status && status->is_primary() && status->peers[0].is_caught_up &&
               status->peers[1].is_caught_up;
      };
      const auto status = admin::try_get_node_status(config_.nodes[replica].admin_socket);
      return status && status->role == group::Role::kReplica &&
             std::ranges::any_of(config_.nodes, has_caught_up_peers);
    }));
  }

  void switch_over(NodeIndex target) const {
    const CommandResult result = run_command({"switchover", "--to", config_.nodes[target].name});
    EXPECT_EQ(result.exit_code, 0) << result.output;
  }
};

TEST_F(OperationsDiskTakeover, WithWaitForDiskANodeServesBeforeItsFirstSnapshot) {
  config_.replication.wait_for_disk = true;
  start_group();
  const NodeIndex primary = wait_until_protected();
  const NodeIndex replica = (primary + 1) % kGroupSize;
  restart_with_hanging_snapshots(replica);
  for (const NodeIndex index : {primary, replica}) {
    EXPECT_TRUE(wait_until(
        [&] { return get_status(index).reason.find("no snapshot on disk") != std::string::npos; }));
    EXPECT_FALSE(get_status(index).is_protected);
  }
  switch_over(replica);
  EXPECT_TRUE(
      wait_until([&] { return send_datagrams(make_requests(0, 100), Side::kInside, 500).size() == 100; }));
  EXPECT_TRUE(get_status(replica).is_serving);
  EXPECT_FALSE(get_status(replica).is_protected);
}

TEST_F(OperationsDiskTakeover, ByDefaultAHangingSnapshotCostsNoPacket) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  const NodeIndex replica = (primary + 1) % kGroupSize;
  restart_with_hanging_snapshots(replica);
  run_under_load([&] { switch_over(replica); });
}

// After a switchover the replicas get a full snapshot of another lineage, and then its increments.
TEST_F(OperationsDiskTakeover, ColdReplicasKeepEveryConnectionThroughSwitchovers) {
  config_.replication.standby = config::Standby::kCold;
  config_.replication.cold_snapshot_interval_ms = 10;
  start_group();
  run_under_load([&] {
    for (int round = 0; round < 4; ++round) {
      std::this_thread::sleep_for(std::chrono::milliseconds(300));
      switch_over((wait_until_protected() + 1) % kGroupSize);
    }
  });
  for (NodeIndex index = 0; index < kGroupSize; ++index) EXPECT_EQ(get_status(index).state_divergences, 0U);
}

}  // namespace
}  // namespace ftnat
