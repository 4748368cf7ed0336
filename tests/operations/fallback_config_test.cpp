// A change that waits in the file keeps no crashed node out of its group.
#include <fstream>

#include "peer/shared_key.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

using OperationsFallback = RunningGroup;

TEST_F(OperationsFallback, ACrashedNodeRejoinsWhateverWaitsInItsFile) {
  start_group();
  const Datagram reply{kServer, send_datagrams(make_requests(0, 1), Side::kInside).at(0).source};
  const config::Config original = config_;
  const std::filesystem::path new_key = directory_.get_path() / "new.key";
  peer::create_shared_key_file(new_key);
  const std::vector<std::function<void()>> edits = {
      [&] { config_.replication.key_file = new_key; }, [&] { ++config_.datapath.worker_count; },
      [&] { config_.replication.enabled = false; }, [&] { config_.nodes[0].port = 1; },
      [&] { config_.nat.inside_mtu = 1; }};
  for (const auto& edit : edits) {
    ASSERT_TRUE(wait_until([&] { return exists(config_.nodes[1].data_directory / "running.toml"); }));
    edit();
    write_config();
    config_ = original;
    nodes_[1]->send_signal(SIGKILL);
    nodes_[1]->wait_for_exit(60'000);
    start_node(1);
    ASSERT_TRUE(wait_until([&] {
      const auto status = admin::try_get_node_status(config_.nodes[1].admin_socket);
      return status && status->is_protected;
    })) << "edit "
        << &edit - edits.data();
    EXPECT_EQ(send_datagrams({reply}, Side::kOutside).size(), 1U);
  }
  nodes_[1]->send_signal(SIGTERM);
  ASSERT_EQ(nodes_[1]->wait_for_exit(60'000), 0);
  EXPECT_EQ(run_command({"run", "--node", "b"}).exit_code, 2) << "a planned start uses only the file";
  write_config();
  start_node(1);
}

TEST_F(OperationsFallback, ANodeThatStartedInADegradedGroupHasACopyToo) {
  start_group();
  for (const NodeIndex index : {2, 1}) {
    nodes_[index]->send_signal(SIGTERM);
    ASSERT_EQ(nodes_[index]->wait_for_exit(60'000), 0);
  }
  const std::filesystem::path copy_path = config_.nodes[1].data_directory / "running.toml";
  ASSERT_TRUE(wait_until([&] { return !exists(copy_path); }));
  start_node(1);
  ASSERT_TRUE(wait_until([&] { return exists(copy_path); }));
  start_node(2);
  wait_until_protected();
}

}  // namespace
}  // namespace ftnat
