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

// The parameter says whether the group has the pool that the checker takes as confirmed.
class IdlePoolAddressTest : public MemberTest, public testing::WithParamInterface<bool> {};

TEST_P(IdlePoolAddressTest, NoPacketToItLeavesOnTheOutside) {
  start_group();
  if (GetParam()) {
    nat::NatSettings settings = create_nat_settings(0);
    settings.pools = {{.name = "fixed",
                       .prefixes = {{kAssignedAddress, 32}},
                       .port_block_size = kAssignedBlockSize,
                       .allocation = nat::Allocation::kDeterministic}};
    set_external_prefixes(settings, {kExternalPrefix});
    nat::SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
    keys.name = keys.pool = "fixed";
    keys.subscribers = {kAssignedSubscribers};
    world_.is_traffic_paused = true;
    get_process(0).change_settings(settings, [](const auto& refusal) { EXPECT_EQ(refusal, std::nullopt); });
    run_rounds(160);
  }
  world_.packet_checker.confirm_assigned_pool();
  const Flow flow{packet::Protocol::kUdp, {kInsidePrefix.address, 5000}, {kAssignedAddress, 1024}};
  const PacketId id = world_.packet_checker.get_next_packet_id();
  world_.send_packet({flow, Side::kInside, {flow.protocol, flow.inside, flow.remote}});
  if (!GetParam()) {
    EXPECT_THAT([&] { run_rounds(2); },
                testing::ThrowsMessage<Violation>(testing::HasSubstr("of a confirmed pool")));
    return;
  }
  run_rounds(2);
  EXPECT_NE(world_.packet_checker.get_outcome(id).end_ns, kNeverNs);
}

INSTANTIATE_TEST_SUITE_P(Pool, IdlePoolAddressTest, testing::Bool());

}  // namespace
}  // namespace ftnat::simulation
