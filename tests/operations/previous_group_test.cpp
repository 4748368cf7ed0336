// A new group gives the previous group's blocks to no other subscriber, whichever node is the primary.
#include <gtest/gtest-spi.h>

#include <csignal>
#include <set>

#include "audit/audit_file.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

// The previous group had a fifth of the blocks of the only address, and the quarantine outlasts the test.
class OperationsPreviousGroup : public RunningGroup {
 protected:
  static constexpr std::uint32_t kSubscriberCount = 200;

  void SetUp() override {
    config_.nat.external_prefixes[0].length = 32;
    config_.nat.timeouts.port_block_quarantine_ms = 3'600'000;
    start_group();
    previous_blocks_ = allocate_blocks(0);
    for (const auto& node : nodes_) node->send_signal(SIGTERM);
    for (const auto& node : nodes_) ASSERT_EQ(node->wait_for_exit(kHangTimeoutS * 1000), 0);
    for (const config::NodeConfig& node : config_.nodes)
      std::filesystem::remove_all(node.data_directory / "state");
    for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
    wait_until_protected();
    ASSERT_TRUE(wait_until([&] { return std::ranges::all_of(config_.nodes, has_archive); }));
  }

  static bool has_archive(const config::NodeConfig& node) {
    const std::vector<audit::GroupPaths> groups =
        audit::list_group_paths(node.data_directory / audit::kAuditDirectoryName);
    return groups.size() == 2 && groups[0].id != groups[1].id;
  }

  // Returns the indexes of the blocks that kSubscriberCount subscribers get.
  std::set<std::uint32_t> allocate_blocks(std::uint32_t first_subscriber) {
    std::set<std::uint32_t> blocks;
    for (const auto& [index, datagram] :
         send_datagrams(make_requests(first_subscriber, kSubscriberCount), Side::kInside))
      blocks.insert(datagram.source.port / config_.nat.port_block_size);
    EXPECT_EQ(blocks.size(), kSubscriberCount);
    return blocks;
  }

  // Restarts every node, so that an election cannot choose one that has kept running.
  void restart_nodes(bool erases_disks) {
    for (NodeIndex index = 0; index < kGroupSize; ++index) {
      nodes_[index]->send_signal(index == 0 ? SIGKILL : SIGTERM);
      ASSERT_TRUE(nodes_[index]->wait_for_exit(kHangTimeoutS * 1000));
      if (erases_disks) std::filesystem::remove_all(config_.nodes[index].data_directory);
      nodes_[index] = std::make_unique<ChildProcess>(
          std::vector<std::string>{FTNAT_PROGRAM, "run", "--config", config_.path, "--node",
                                   config_.nodes[index].name},
          directory_.get_path() / "nodes.log");
      wait_until_protected();
    }
  }

  // By subscribers that have no spare block.
  std::size_t count_reused_blocks() {
    return std::ranges::count_if(allocate_blocks(10'000),
                                 [&](std::uint32_t block) { return previous_blocks_.contains(block); });
  }

  std::set<std::uint32_t> previous_blocks_;
};

TEST_F(OperationsPreviousGroup, ARestartedNodeStillAvoidsItsBlocks) {
  restart_nodes(/*erases_disks=*/false);
  EXPECT_EQ(count_reused_blocks(), 0U);
}

// It gets the previous group's trail from its peers only after its start.
TEST_F(OperationsPreviousGroup, ExpectedFailureANodeWithAnEmptyDiskGivesItsBlocksAway) {
  restart_nodes(/*erases_disks=*/true);
  const std::size_t reused_count = count_reused_blocks();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reused_count, 0U), "reused_count");
}

}  // namespace
}  // namespace ftnat
