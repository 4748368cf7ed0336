// Nodes whose standard error is a full pipe.
#include "tests/base/full_pipe.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class OperationsBlockedLog : public RunningGroup {
 protected:
  void TearDown() override {}  // The fixture's would read the pipe to its end.

  const FullPipe pipe_{directory_.get_path() / "nodes.log"};
};

TEST_F(OperationsBlockedLog, TheGroupStartsTakesOverAndStops) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  const Endpoint external = send_datagrams(make_requests(1, 1), Side::kInside).at(0).source;
  nodes_[primary].reset();
  EXPECT_TRUE(wait_until([&] {
    return send_datagrams({{kServer, external}}, Side::kOutside, 100).size() == 1;
  }));
  EXPECT_EQ(nodes_[(primary + 1) % kGroupSize]->stop(30'000), 0);
}

TEST_F(OperationsBlockedLog, AFatalErrorIsWrittenOnceThePipeIsRead) {
  write_config();
  start_node(0);
  EXPECT_FALSE(nodes_[0]->wait_for_exit(1500));
  std::string text;
  EXPECT_TRUE(wait_until(
      [&] { return (text += pipe_.read_text()).find("cannot read the key file") != std::string::npos; }));
  EXPECT_EQ(nodes_[0]->wait_for_exit(30'000), 2);
}

}  // namespace
}  // namespace ftnat
