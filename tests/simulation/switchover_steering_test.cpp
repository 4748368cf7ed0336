#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

TEST_F(MemberTest, ASwitchoverTargetThatHasJustRestartedTakesTheTraffic) {
  start_group({.steering = SteeringMode::kPrimary});
  world_.scheduler.run_for(kSecondNs);
  restart_node(1);
  ASSERT_TRUE(world_.run_until([&] { return get_status(1).health == Health::kRecovering; }, 5 * kSecondNs));
  run_rounds(2);
  ASSERT_EQ(get_process(0).request_switchover(1), std::nullopt);
  run_rounds(4);
  ASSERT_TRUE(get_status(1).is_serving);
  EXPECT_TRUE(world_.far_end.update_forwarders().contains(1));
}

}  // namespace
}  // namespace ftnat::simulation
