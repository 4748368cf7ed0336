// A memory error in one of three real nodes.
#include "admin/admin_client.h"
#include "base/files.h"
#include "peer/shared_key.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

// The parameter says whether the primary has the error.
class OperationsRowCheck : public RunningGroup, public testing::WithParamInterface<bool> {
 protected:
  [[nodiscard]] std::filesystem::path get_corruption_file(NodeIndex node) const {
    return directory_.get_path() / ("corrupt-" + config_.nodes[node].name);
  }
  void start_corruptible_group() {
    // With that variable, the test shows how long a repair takes with the default interval.
    if (std::getenv("FTNAT_DEFAULT_ROW_CHECK") == nullptr) config_.replication.row_check_interval_ms = 200;
    write_config();
    peer::create_shared_key_file(config_.replication.key_file);
    create_ring();
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      nodes_[node] = std::make_unique<ChildProcess>(
          std::vector<std::string>{"env", "FTNAT_MUTATION=corrupt_row",
                                   "FTNAT_CORRUPTION_FILE=" + get_corruption_file(node).string(),
                                   FTNAT_MUTANT_NODE, "run", "--bootstrap", "--config", config_.path,
                                   "--node", config_.nodes[node].name},
          directory_.get_path() / "nodes.log");
    }
  }
  metrics::NodeStatus get_status(NodeIndex node) {
    return admin::try_get_node_status(config_.nodes[node].admin_socket).value();
  }
};

TEST_P(OperationsRowCheck, ACorruptedRowIsFoundAndRepaired) {
  start_corruptible_group();
  const NodeIndex primary = wait_until_protected();
  const NodeIndex corrupted = GetParam() ? primary : (primary + 1) % kGroupSize;
  const std::vector<Datagram> requests = make_requests(0, 10);
  const auto translated = send_datagrams(requests, Side::kInside);
  ASSERT_TRUE(wait_until([&] { return get_status(corrupted).table_entries == requests.size(); }));
  replace_file(get_corruption_file(corrupted), "");

  ASSERT_TRUE(wait_until([&] { return get_status(corrupted).state_divergences == 1; }));
  EXPECT_GE(get_status(corrupted).differing_rows, 1U);
  ASSERT_TRUE(wait_until([&] { return get_status(corrupted).can_take_over; }));
  wait_until_protected();
  const metrics::NodeStatus repaired = get_status(corrupted);
  ASSERT_TRUE(wait_until([&] { return get_status(corrupted).row_checks >= repaired.row_checks + 2; }));
  EXPECT_EQ(get_status(corrupted).differing_rows, repaired.differing_rows);
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    EXPECT_EQ(get_status(node).state_divergences, node == corrupted ? 1U : 0U);
  const auto retranslated = send_datagrams(requests, Side::kInside);
  for (const auto& [index, datagram] : translated) EXPECT_EQ(retranslated.at(index).source, datagram.source);
}

INSTANTIATE_TEST_SUITE_P(Roles, OperationsRowCheck, testing::Bool());

}  // namespace
}  // namespace ftnat
