// The nat.max_connections of a node's start. The node runs in this process, so the test orders its polls.
#include "admin/admin_commands.h"
#include "node/node.h"
#include "peer/shared_key.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class OperationsPendingLimit : public RunningGroup {};

TEST_F(OperationsPendingLimit, AReloadBeforeTheFirstPollStaysInForce) {
  config_.replication.enabled = false;
  write_config();
  peer::create_shared_key_file(config_.replication.key_file);
  create_ring();
  node::Node node(config::load_config(config_.path), 0, {});
  admin::AdminCommands commands(node);
  node.join_group(/*bootstrap=*/true);
  ASSERT_TRUE(wait_until([&] { return node.get_member_status().is_serving; }));
  const std::uint32_t reloaded_limit = node.share_policy()->get_max_connections() / 2;

  config_.layout.max_connections = config_.nat.max_connections = reloaded_limit;
  write_config();
  commands.handle_request({{"command", "reload"}}, [](std::string_view /*line*/) {});
  ASSERT_EQ(node.share_policy()->get_max_connections(), reloaded_limit);
  commands.poll_pending_limit();
  EXPECT_EQ(node.share_policy()->get_max_connections(), reloaded_limit);
  node.stop();
}

}  // namespace
}  // namespace ftnat
