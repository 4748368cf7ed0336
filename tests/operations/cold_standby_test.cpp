#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class OperationsColdStandby : public RunningGroup {
 protected:
  OperationsColdStandby() { config_.replication.standby = config::Standby::kCold; }
};

TEST_F(OperationsColdStandby, AListingFailsIfASnapshotMayHaveMovedItsConnections) {
  config_.replication.cold_snapshot_interval_ms = 200;
  start_group();
  // More than one read of the state scans, and more lines than the socket buffers.
  std::uint32_t connection_count = 0;
  for (; connection_count < 17'000; connection_count += 250)
    ASSERT_EQ(send_datagrams(make_requests(connection_count, 250), Side::kInside).size(), 250);
  const config::NodeConfig& node = config_.nodes[wait_until_protected()];
  const auto get_status = [&] { return admin::get_node_status(node.admin_socket); };
  const auto is_updated_by_snapshot = [&] {
    const std::uint64_t replayed_count = get_status().replayed_records;
    EXPECT_EQ(send_datagrams(make_requests(connection_count++, 1), Side::kInside).size(), 1);
    EXPECT_TRUE(wait_until([&] { return get_status().table_entries == connection_count; }));
    return get_status().replayed_records == replayed_count;
  };
  bool is_first_line = true;
  const auto move_role_and_return = [&](const auto& /*line*/) {
    if (!std::exchange(is_first_line, false)) return;
    EXPECT_EQ(run_command({"switchover"}).exit_code, 0);
    EXPECT_TRUE(wait_until([&] { return is_updated_by_snapshot() && is_updated_by_snapshot(); }));
    wait_until_protected();
    EXPECT_EQ(run_command({"switchover", "--to", node.name}).exit_code, 0);
  };
  try {
    admin::send_admin_request(node.admin_socket, {{"command", "connections"}}, 30'000, move_role_and_return);
    ADD_FAILURE() << "the listing succeeded";
  } catch (const std::runtime_error& error) {
    EXPECT_THAT(error.what(), testing::HasSubstr("fetched a snapshot during the listing"));
  }
}

}  // namespace
}  // namespace ftnat
