// Gateways on a simulated segment, with link faults behind routers that filter or limit probes.
#include <gmock/gmock.h>

#include "tests/paths/link_fault.h"
#include "tests/paths/simulated_segment.h"

namespace ftnat::attach {
namespace {

bool is_large_ip_frame(const port::EthernetFrame& frame) {
  return is_ip_frame(frame) && is_large_frame(frame);
}

std::string name_address_mode(const testing::TestParamInfo<bool>& info) {
  return info.param ? "with_addresses" : "without_addresses";
}

// The parameter is has_probe_addresses.
class TwoGateways : public testing::TestWithParam<bool> {
 protected:
  void start_gateways() {
    ASSERT_TRUE(segment.start_group());
    owner = segment.get_owner();
    standby = 1 - owner;
  }
  SwitchPort& get_port(NodeIndex gateway) { return segment.get_port(gateway, Side::kInside); }
  void block_reception(NodeIndex gateway) {
    for (const Side side : {Side::kInside, Side::kOutside})
      segment.get_port(gateway, side).rx.filters = {is_any_frame};
  }

  SimulatedSegment segment{{.member_count = 2, .are_gateways = true, .has_probe_addresses = GetParam()}};
  SimulatedSwitch& inside = segment.get_switch(Side::kInside);
  SimulatedRouter& router = segment.get_router(Side::kInside);
  NodeIndex owner = 0;
  NodeIndex standby = 0;
};

TEST_P(TwoGateways, TheOwnersFaultMovesTheTrafficBehindARouterThatForwardsNoProbe) {
  router.port.rx.filters = {is_forwarded_probe};
  start_gateways();
  get_port(owner).rx.filters = {is_large_ip_frame};
  EXPECT_LT(segment.measure_disruption_ms(5000), 1000);
  EXPECT_THAT(segment.get_reason(owner), testing::HasSubstr("MTU"));
}

TEST_P(TwoGateways, TheStandbysFaultEndsTheProtectionBehindARouterThatForwardsNoProbe) {
  router.port.rx.filters = {is_forwarded_probe};
  start_gateways();
  get_port(standby).tx.filters = {is_large_ip_frame};
  EXPECT_EQ(segment.measure_disruption_ms(5000), 0);
  EXPECT_THAT(segment.get_reason(standby), testing::HasSubstr("MTU"));
}

TEST_P(TwoGateways, TheTrafficStaysAwayBehindARouterThatForwardsOnlySmallProbes) {
  router.port.rx.filters = {
      [](const auto& frame) { return is_forwarded_probe(frame) && is_large_frame(frame); }};
  start_gateways();
  get_port(owner).rx.filters = {is_large_frame};
  EXPECT_LT(segment.measure_disruption_ms(25'000), 1000);
}

TEST_P(TwoGateways, AFaultThatBeganWhileTheStandbyWasDownMovesTheTrafficAtItsStart) {
  start_gateways();
  segment.crash_member(standby);
  segment.run_for(3 * kSecondNs);
  get_port(owner).rx.filters = {is_ip_frame};
  segment.run_for(3 * kSecondNs);
  segment.start_member(standby);
  EXPECT_LT(segment.measure_disruption_ms(5000), 1000);
  EXPECT_THAT(segment.get_reason(owner), testing::HasSubstr("loses packets"));
}

TEST_P(TwoGateways, AFaultJustAfterTheStandbysStartMovesTheTraffic) {
  start_gateways();
  segment.crash_member(standby);
  segment.run_for(2 * kSecondNs);
  segment.start_member(standby);
  segment.run_for(20 * kMillisecondNs);
  get_port(owner).rx.filters = get_port(owner).tx.filters = {is_large_frame};
  EXPECT_LT(segment.measure_disruption_ms(4000), 1000);
}

TEST_P(TwoGateways, AStandbyWithANewFaultReturnsTheAddressesAfterTheOwnersPause) {
  start_gateways();
  for (const double loss_ratio : {1.0, 0.33}) {
    for (const int delay_ms : {0, 20, 100, 200}) {
      get_port(standby).rx.filters = {inside.create_random_loss(loss_ratio, is_large_frame)};
      segment.run_for(convert_ms_to_ns(delay_ms));
      segment.pause_member(owner, 40 * kMillisecondNs);
      EXPECT_LT(segment.measure_disruption_ms(2000), 1000) << loss_ratio << ", " << delay_ms;
      repair_link(get_port(standby));
      while (!segment.is_protected()) segment.run_for(kSecondNs);
      ASSERT_EQ(segment.get_owner(), owner);
    }
  }
}

TEST_P(TwoGateways, ARestartedGatewayThatSendsNoIpv4DoesNotKeepTheAddresses) {
  start_gateways();
  get_port(standby).tx.filters = {is_ip_frame};
  for (int index = 0; index < 3; ++index) {
    segment.run_for(kSecondNs);
    segment.start_member(standby);
    segment.run_for(100 * kMillisecondNs);
    segment.pause_member(owner, 30 * kMillisecondNs);
    EXPECT_LT(segment.measure_disruption_ms(3000), 1000);
  }
}

TEST_P(TwoGateways, AnElectionMovesNoTrafficToAStandbyWhoseFaultIsUndecided) {
  SimulatedSegment on_link({.member_count = 2,
                            .are_gateways = true,
                            .has_probe_addresses = GetParam(),
                            .has_inside_gateway = false});
  ASSERT_TRUE(on_link.start_group());
  standby = 1 - on_link.get_owner();
  on_link.get_port(standby, Side::kInside).rx.filters = {is_large_frame};
  on_link.run_for(kSecondNs);
  EXPECT_THAT(on_link.get_reason(standby), testing::HasSubstr("the link of either is faulty"));
  on_link.raise_epoch(standby);
  EXPECT_EQ(on_link.measure_disruption_ms(1000), 0);
  EXPECT_EQ(on_link.get_move_count(), 0);
}

TEST_P(TwoGateways, TheSurvivorForwardsUnmeasuredOnASideWithoutARouter) {
  SimulatedSegment on_link({.member_count = 2,
                            .are_gateways = true,
                            .has_probe_addresses = GetParam(),
                            .has_inside_gateway = false});
  ASSERT_TRUE(on_link.start_group());
  on_link.crash_member(on_link.get_owner());
  EXPECT_LT(on_link.measure_disruption_ms(2000), 30);
  EXPECT_THAT(on_link.get_reason(on_link.get_owner()), testing::HasSubstr("the inside link is not measured"));
}

TEST_P(TwoGateways, AKnownFaultyStandbyGetsNoTrafficAfterAnOutageOfTheRouter) {
  start_gateways();
  get_port(standby).tx.filters = {inside.create_random_loss(0.15, is_ip_frame)};
  segment.run_for(3 * kSecondNs);
  router.port.rx.filters = router.port.tx.filters = {is_any_frame};
  segment.run_for(2 * kSecondNs);
  repair_link(router.port);
  EXPECT_EQ(segment.measure_disruption_ms(5000), 0);
}

TEST_P(TwoGateways, ARoutersLimitsOnArpAndOnProbesDoNotBlameTheOwner) {
  router.port.rx.filters = {inside.create_rate_limit(50, 10, is_forwarded_probe),
                            inside.create_rate_limit(20, 10, is_arp_frame)};
  start_gateways();
  get_port(standby).tx.filters = {inside.create_random_loss(0.15, is_ip_frame)};
  EXPECT_EQ(segment.measure_disruption_ms(5000), 0);
  EXPECT_FALSE(segment.is_protected());
}

TEST_P(TwoGateways, ARouterThatLimitsAllProbesMovesNoTrafficToAFaultyStandby) {
  router.port.rx.filters = {inside.create_rate_limit(50, 10, is_forwarded_probe),
                            inside.create_rate_limit(50, 10, is_echo_probe)};
  EXPECT_EQ(segment.start_group(), !GetParam());
  standby = 1 - segment.get_owner();
  EXPECT_EQ(segment.measure_disruption_ms(5000), 0);
  get_port(standby).rx.filters = {is_large_frame};
  EXPECT_EQ(segment.measure_disruption_ms(10'000), 0);
}

TEST_P(TwoGateways, AStandbyThatLosesMostFramesTakesNoAddresses) {
  start_gateways();
  for (const Side side : {Side::kInside, Side::kOutside})
    segment.get_port(standby, side).rx.filters = {segment.get_switch(side).create_random_loss(0.9)};
  EXPECT_LT(segment.measure_disruption_ms(10'000), 1000);
}

TEST_P(TwoGateways, ASurvivorWhoseLinkFailsDoesNotYieldToTheDeadOwner) {
  start_gateways();
  segment.crash_member(owner);
  segment.run_for(30 * kMillisecondNs);
  segment.get_port(standby, Side::kOutside).rx.filters = {is_large_frame};
  const Ipv4Address address{0x64400001};
  for (int time_ms = 30; time_ms < 700; time_ms += 10) {
    router.neighbours.erase(address);
    inside.send_frame(router.port, build_arp_frame({kBroadcastMac, router.get_mac()},
                                                   {true, router.get_mac(), {0x64400009}, {}, address}));
    segment.run_for(10 * kMillisecondNs);
    ASSERT_TRUE(router.neighbours.contains(address)) << time_ms;
  }
}

TEST_P(TwoGateways, TheStandbyTakesOverBehindRoutersThatIgnoreArpProbes) {
  start_gateways();
  for (const Side side : {Side::kInside, Side::kOutside})
    segment.get_router(side).port.rx.filters = {match_arp_sender({{}, 32})};
  segment.run_for(6 * kSecondNs);
  EXPECT_TRUE(segment.is_protected());
  segment.crash_member(owner);
  EXPECT_LT(segment.measure_disruption_ms(5000), 30);
}

TEST_P(TwoGateways, OneServesAloneBehindRoutersThatIgnoreAllSendersOutsideTheirSubnets) {
  start_gateways();
  for (const Side side : {Side::kInside, Side::kOutside})
    segment.get_router(side).port.rx.filters = {match_arp_sender({{}, 32}),
                                                match_arp_sender({{0xA9FE0000}, 16})};
  segment.crash_member(owner);
  segment.start_member(standby);
  EXPECT_LT(segment.measure_disruption_ms(6000), 1000);
}

TEST_P(TwoGateways, OneThatReceivesNothingKeepsNoTrafficAfterAnyInterruptionOfTheOther) {
  start_gateways();
  block_reception(standby);
  segment.start_member(standby);
  EXPECT_EQ(segment.measure_disruption_ms(6000), 0);
  for (const int duration_ms : {400, 800, 1300}) {
    segment.pause_member(owner, convert_ms_to_ns(duration_ms));
    segment.run_for(convert_ms_to_ns(duration_ms));
    EXPECT_LT(segment.measure_disruption_ms(2000), 400) << duration_ms;
    segment.set_tunnel_cut(owner, true);
    segment.run_for(convert_ms_to_ns(duration_ms));
    segment.set_tunnel_cut(owner, false);
    EXPECT_LT(segment.measure_disruption_ms(2000), 400) << duration_ms;
  }
  segment.crash_member(owner);
  segment.run_for(kSecondNs);
  segment.start_member(owner);
  EXPECT_LT(segment.measure_disruption_ms(3000), 400);
}

TEST_P(TwoGateways, OneThatReceivesNothingTakesNoAddressDuringAnOutageOfTheRouter) {
  start_gateways();
  block_reception(standby);
  segment.start_member(standby);
  segment.run_for(6 * kSecondNs);
  // The router still learns from ARP packets, as the on-link subscribers do.
  router.port.tx.filters = {is_any_frame};
  segment.run_for(10 * kSecondNs);
  repair_link(router.port);
  EXPECT_LT(segment.measure_disruption_ms(3000), 1000);  // Until the next ARP request.
  EXPECT_EQ(segment.get_move_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(, TwoGateways, testing::Bool(), name_address_mode);

// The parameter is has_probe_addresses.
class OnlyGateway : public testing::TestWithParam<bool> {
 protected:
  SimulatedSegment segment{{.member_count = 1, .are_gateways = true, .has_probe_addresses = GetParam()}};
  SimulatedSwitch& outside = segment.get_switch(Side::kOutside);
};

TEST_P(OnlyGateway, ReportsEachFaultWithinASecondAndItsRepairWithinThree) {
  ASSERT_TRUE(segment.start_group());
  for (const LinkFault& fault : list_link_faults()) {
    segment.start_member(0);  // Resets the hold-down time.
    segment.run_for(kSecondNs);
    fault.impair_link(outside, segment.get_port(0, Side::kOutside));
    segment.run_for(kSecondNs);
    EXPECT_THAT(segment.get_reason(0), testing::HasSubstr(fault.reason)) << fault;
    repair_link(segment.get_port(0, Side::kOutside));
    segment.run_for(3 * kSecondNs);
    EXPECT_TRUE(segment.is_protected()) << fault;
  }
}

TEST_P(OnlyGateway, IsProtectedBehindARouterThatLimitsForwardedProbes) {
  segment.get_router(Side::kOutside).port.rx.filters = {outside.create_rate_limit(5, 10, is_forwarded_probe)};
  ASSERT_TRUE(segment.start_group());
  for (int index = 0; index < 200; ++index) {
    segment.run_for(100 * kMillisecondNs);
    ASSERT_TRUE(segment.is_protected());
  }
}

TEST_P(OnlyGateway, IsProtectedBehindARouterThatLimitsAllProbes) {
  segment.get_router(Side::kOutside).port.rx.filters = {outside.create_rate_limit(5, 10, is_forwarded_probe),
                                                        is_echo_probe};
  segment.start_member(0);
  segment.run_for(20 * kSecondNs);
  for (int index = 0; index < 600; ++index) {
    segment.run_for(100 * kMillisecondNs);
    ASSERT_TRUE(segment.is_protected()) << index;
  }
}

TEST_P(OnlyGateway, NeedsAnAnswerToItsProbesOnlyIfItHasAProbeAddress) {
  SimulatedRouter& router = segment.get_router(Side::kOutside);
  router.port.rx.filters = {is_forwarded_probe, is_echo_probe};
  EXPECT_EQ(segment.start_group(), !GetParam());
  router.port.rx.filters = {is_any_frame};
  segment.run_for(5 * kSecondNs);
  EXPECT_THAT(segment.get_reason(0), testing::HasSubstr("does not answer ARP"));
}

TEST_P(OnlyGateway, IsJudgedByItsOtherSideIfOneHasNoRouter) {
  SimulatedSegment on_link({.member_count = 1,
                            .are_gateways = true,
                            .has_probe_addresses = GetParam(),
                            .has_inside_gateway = false});
  EXPECT_TRUE(on_link.start_group());
  on_link.get_port(0, Side::kOutside).rx.filters = {is_large_frame};
  on_link.run_for(kSecondNs);
  EXPECT_THAT(on_link.get_reason(0), testing::HasSubstr("the outside link has an MTU"));
}

INSTANTIATE_TEST_SUITE_P(, OnlyGateway, testing::Bool(), name_address_mode);

}  // namespace
}  // namespace ftnat::attach
