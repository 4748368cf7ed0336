#include "peer/shared_key.h"
#include "tests/base/free_port.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

using OperationsHealth = RunningGroup;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

// The gateway does not answer.
TEST_F(OperationsHealth, APrimaryThatEmitsNothingIsUnhealthyAndSaysWhy) {
  config_.datapath.port = config::PortKind::kTunnel;
  config_.tunnel.gateways = {to_string(find_free_address())};
  write_config();
  peer::create_shared_key_file(config_.replication.key_file);
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  metrics::NodeStatus status;
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::any_of(config_.nodes, [&](const config::NodeConfig& node) {
      status = admin::try_get_node_status(node.admin_socket).value_or(metrics::NodeStatus());
      return status.is_primary() && status.peers[0].is_caught_up && status.peers[1].is_caught_up;
    });
  }));
  const config::NodeConfig& primary = config_.nodes[config::find_node(config_, status.node)];
  EXPECT_FALSE(status.is_forwarding());
  EXPECT_FALSE(status.is_protected);
  EXPECT_THAT(
      run_program({"curl", "--silent", "--include", "--noproxy", "*", primary.metrics_address + "/health"})
          .output,
      AllOf(HasSubstr("HTTP/1.1 503"), HasSubstr(R"("reason":")"), Not(HasSubstr(R"("reason":"")"))));
}

}  // namespace
}  // namespace ftnat
