#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

using LatentStallTest = MemberTest;

TEST_F(LatentStallTest, AColdReplicaWithStalledReplayIsNoProtection) {
  start_group({.min_replay_ns = kMillisecondNs, .max_replay_ns = 2 * kMillisecondNs, .log_bytes = 4 << 20});
  wait_for_protection(world_);
  get_process(1).stall_tasks("replay", kSecondNs);
  world_.scheduler.run_for(kWorkerStallTimeoutNs + 2 * kRoundNs);
  EXPECT_THAT(get_status(1).reason, testing::HasSubstr("the replay thread is stalled"));
  EXPECT_FALSE(get_status(0).is_protected);
  wait_for_protection(world_);
}

}  // namespace
}  // namespace ftnat::simulation
