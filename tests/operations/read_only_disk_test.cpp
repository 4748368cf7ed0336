// A node whose data directory, with its admin socket, is read-only.
#include <csignal>

#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

using OperationsReadOnlyDisk = RunningGroup;

TEST_F(OperationsReadOnlyDisk, ACleanlyStoppedGroupResumesWithAllThreeNodes) {
  start_group();
  const auto requests = send_datagrams(make_requests(0, 1), Side::kInside);
  ASSERT_EQ(requests.size(), 1);
  for (const auto& node : nodes_) {
    node->send_signal(SIGTERM);
    ASSERT_EQ(node->wait_for_exit(60'000), 0);
  }
  start_node(0);
  start_node(1);
  nodes_[2] = std::make_unique<ChildProcess>(
      std::vector<std::string>{"/usr/bin/unshare", "--map-root-user", "--mount", "sh", "-c",
                               R"(mount --bind -o ro "$0" "$0" && exec "$@")",
                               config_.nodes[2].data_directory, FTNAT_PROGRAM, "run", "--config",
                               config_.path, "--node", config_.nodes[2].name},
      directory_.get_path() / "nodes.log");
  const auto has_caught_up_peers = [](const config::NodeConfig& node) {
    const auto status = admin::try_get_node_status(node.admin_socket);
    return status && status->is_serving && status->peers[0].is_caught_up && status->peers[1].is_caught_up;
  };
  ASSERT_TRUE(wait_until([&] { return std::ranges::any_of(config_.nodes, has_caught_up_peers); }));
  EXPECT_EQ(send_datagrams({{kServer, requests.at(0).source}}, Side::kOutside).size(), 1);
}

}  // namespace
}  // namespace ftnat
