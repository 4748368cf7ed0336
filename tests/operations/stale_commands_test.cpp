#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

using StaleCommands = RunningGroup;

// The primary cannot tell crashed replicas from ones that have elected a successor behind a cut.
TEST_F(StaleCommands, APrimaryWithoutAQuorumShowsAndEndsNothing) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    if (index != primary) nodes_[index].reset();
  }
  for (const nlohmann::json& request :
       R"([{"command": "connections", "end": true}, {"command": "connections"},
           {"command": "subscriber", "address": "100.64.0.1"}, {"command": "config"}, {"command": "addresses"}])"_json) {
    EXPECT_THAT(
        [&] {
          admin::send_admin_request(config_.nodes[primary].admin_socket, request, 30'000,
                                    [](std::string_view) {});
        },
        testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("does not follow the log")))
        << request;
  }
}

}  // namespace
}  // namespace ftnat
