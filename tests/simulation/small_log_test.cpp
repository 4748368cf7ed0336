#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

using SmallLogTest = MemberTest;

// The log holds about 30 ms of batches, which is less than the fetcher's and replay's idle intervals need.
TEST_F(SmallLogTest, ColdReplicasStayProtected) {
  start_group({.packet_interval_ns = 200 * kMicrosecondNs,
               .max_replay_ns = 2 * kMillisecondNs,
               .log_bytes = 33'519,
               .holds_all_packets = true});
  for (int round = 0; round < 40; ++round) {
    run_rounds(1);
    ASSERT_TRUE(world_.is_protected()) << world_.describe_nodes();
  }
}

}  // namespace
}  // namespace ftnat::simulation
