#include <gtest/gtest.h>

#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

TEST(MappingTest, ConfirmedForwardsAndStaticAddressesSurviveEveryFault) {
  RunResult total;
  for (std::uint64_t seed = kFirstMappingSeed; seed < kFirstMappingSeed + 8; ++seed) {
    const RunResult result = run_seed(seed);
    EXPECT_EQ(result.violation, "") << "seed " << seed;
    total.operation_count += result.operation_count;
    total.static_use_count += result.static_use_count;
    total.assigned_use_count += result.assigned_use_count;
    total.portless_use_count += result.portless_use_count;
    total.pcp_check_count += result.pcp_check_count;
    total.truncation_count += result.truncation_count;
    total.recovery_count += result.recovery_count;
  }
  EXPECT_GE(total.operation_count, 10U);
  EXPECT_GE(total.static_use_count, 100U);
  EXPECT_GE(total.assigned_use_count, 100U);
  EXPECT_GE(total.portless_use_count, 100U);
  EXPECT_GE(total.pcp_check_count, 100U);
  EXPECT_GE(total.truncation_count, 1U);
  EXPECT_GE(total.recovery_count, 1U);
}

TEST_F(MemberTest, TheSimulatorExpectsNoHairpinToAnAddressThatIsNotInThePool) {
  start_group();
  const Flow flow{packet::Protocol::kUdp, world_.traffic.draw_udp_flow().inside, {kAssignedAddress, 1024}};
  const PacketId id = world_.packet_checker.get_next_packet_id();
  world_.send_packet({flow, Side::kInside, {flow.protocol, flow.inside, flow.remote}});
  run_rounds(2);
  EXPECT_TRUE(world_.packet_checker.get_packet(id).is_to_retired_address);
  check_traffic_counts(world_);
}

}  // namespace
}  // namespace ftnat::simulation
