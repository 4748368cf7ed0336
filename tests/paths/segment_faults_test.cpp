// Link faults on a simulated segment: each of the table on each layout, and faults that all links share.
#include <gmock/gmock.h>

#include "tests/paths/link_fault.h"
#include "tests/paths/simulated_segment.h"

namespace ftnat::attach {
namespace {

struct SegmentLayout {
  std::string name;
  SegmentOptions options;
  bool is_third_node_down = false;

  friend std::ostream& operator<<(std::ostream& stream, const SegmentLayout& layout) {
    return stream << layout.name;
  }
};

std::vector<SegmentLayout> list_segment_layouts() {
  std::vector<SegmentLayout> layouts;
  for (const bool has_addresses : {true, false}) {
    const std::string suffix = has_addresses ? "" : "_without_addresses";
    layouts.push_back({"hot" + suffix, {.has_probe_addresses = has_addresses}});
    layouts.push_back({"cold" + suffix, {.has_probe_addresses = has_addresses, .has_cold_standbys = true}});
    layouts.push_back(
        {"two_nodes" + suffix, {.has_probe_addresses = has_addresses, .has_cold_standbys = true}, true});
    layouts.push_back({"gateways" + suffix,
                       {.member_count = 2, .are_gateways = true, .has_probe_addresses = has_addresses}});
  }
  layouts.push_back({"on_link", {.has_inside_gateway = false}});
  return layouts;
}

class SegmentLinkFault : public testing::TestWithParam<std::tuple<SegmentLayout, LinkFault>> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(segment.start_group());
    if (layout.is_third_node_down) segment.crash_member(2);
    ASSERT_EQ(segment.measure_disruption_ms(250), 0);
  }

  const SegmentLayout& layout = std::get<0>(GetParam());
  const LinkFault& fault = std::get<1>(GetParam());
  SimulatedSegment segment{layout.options};
};

TEST_P(SegmentLinkFault, MovesTheTrafficWithinASecondAndKeepsItAway) {
  const NodeIndex member = segment.get_owner();
  SwitchPort& port = segment.get_port(member, Side::kInside);
  fault.impair_link(segment.get_switch(Side::kInside), port);
  EXPECT_LT(segment.measure_disruption_ms(fault.is_throttle() ? 2250 : 4000), 1000);  // Until its retry.
  EXPECT_THAT(segment.get_reason(member),
              testing::AllOf(testing::HasSubstr("the inside link"), testing::HasSubstr(fault.reason)));
  EXPECT_EQ(segment.get_reason(segment.get_owner()), "");
  repair_link(port);
  segment.run_for(4 * kSecondNs);
  EXPECT_EQ(segment.get_reason(member), "");
}

TEST_P(SegmentLinkFault, OfAStandbyIsReportedAndMovesNothing) {
  const NodeIndex member = 1 - segment.get_owner();
  fault.impair_link(segment.get_switch(Side::kInside), segment.get_port(member, Side::kInside));
  EXPECT_EQ(segment.measure_disruption_ms(3000), 0);
  EXPECT_EQ(segment.get_move_count(), 0);
  if (fault.is_throttle()) return;
  EXPECT_THAT(segment.get_reason(member), testing::HasSubstr(fault.reason));
  EXPECT_EQ(segment.get_reason(segment.get_owner()), "");
}

INSTANTIATE_TEST_SUITE_P(, SegmentLinkFault,
                         testing::Combine(testing::ValuesIn(list_segment_layouts()),
                                          testing::ValuesIn(list_link_faults())),
                         [](const auto& instance) {
                           return std::get<0>(instance.param).name + "_" + std::get<1>(instance.param).name;
                         });

// The parameter is has_probe_addresses.
class SegmentNodes : public testing::TestWithParam<bool> {
 protected:
  SimulatedSegment segment{{.has_probe_addresses = GetParam()}};
  SimulatedSwitch& inside = segment.get_switch(Side::kInside);
  SimulatedRouter& router = segment.get_router(Side::kInside);
};

TEST_P(SegmentNodes, ADeadPortLosesItsTrafficWithin100Ms) {
  ASSERT_TRUE(segment.start_group());
  SwitchPort& port = segment.get_port(0, Side::kOutside);
  port.rx.filters = port.tx.filters = {is_any_frame};
  EXPECT_LT(segment.measure_disruption_ms(2000), 100);
  EXPECT_THAT(segment.get_reason(0), testing::HasSubstr("exchanges no frame"));
  EXPECT_EQ(segment.get_reason(1) + segment.get_reason(2), "");
}

TEST_P(SegmentNodes, PausesAndRestartsImpairNoLink) {
  ASSERT_TRUE(segment.start_group());
  for (const int duration_ms : {20, 40, 80, 150, 300, 450, 900}) {
    segment.pause_member(duration_ms % 3, convert_ms_to_ns(duration_ms));
    for (int time_ms = 0; time_ms < duration_ms + 500; time_ms += 10) {
      segment.run_for(10 * kMillisecondNs);
      for (NodeIndex node = 0; node < kGroupSize; ++node)
        ASSERT_THAT(segment.get_reason(node), testing::Not(testing::HasSubstr("packets"))) << duration_ms;
    }
    ASSERT_TRUE(segment.is_protected()) << duration_ms;
  }
  segment.start_member(2);
  segment.run_for(100 * kMillisecondNs);
  EXPECT_TRUE(segment.is_protected());
}

// Each node has 14.5 Mbit/s of traffic, and 1.2 of heartbeats.
void expect_no_move_in_congestion(bool has_probe_addresses, std::int64_t bits_per_second,
                                  const std::string& reason) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    SimulatedSegment spread({.has_probe_addresses = has_probe_addresses,
                             .is_spread = true,
                             .packets_per_second = 3600,
                             .seed = seed});
    ASSERT_TRUE(spread.start_group());
    for (NodeIndex node = 0; node < kGroupSize; ++node)
      spread.get_port(node, Side::kInside).rx = {.bits_per_second = bits_per_second,
                                                 .max_queue_ns = 30 * kMillisecondNs};
    spread.run_for(5 * kSecondNs);
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      EXPECT_THAT(spread.get_reason(node), testing::HasSubstr(reason)) << seed;
      repair_link(spread.get_port(node, Side::kInside));
    }
    spread.run_for(4 * kSecondNs);
    EXPECT_TRUE(spread.is_protected()) << seed;
    EXPECT_EQ(spread.get_move_count() + spread.get_handover_count(), 0) << seed;
  }
}

TEST_P(SegmentNodes, CongestionOfAllLinksIsReportedAndMovesNoAddress) {
  expect_no_move_in_congestion(GetParam(), 13'500'000, "the inside link");
}

// The few probes that enter the queues find this loss of 3% at different times.
TEST_P(SegmentNodes, SlightCongestionOfAllLinksMovesNoAddress) {
  expect_no_move_in_congestion(GetParam(), 15'000'000, "");
}

TEST_P(SegmentNodes, ALowMtuMovesTheTrafficWithin250Ms) {
  ASSERT_TRUE(segment.start_group());
  segment.get_port(0, Side::kInside).rx.filters = {is_large_frame};
  EXPECT_LE(segment.measure_disruption_ms(2000), 250);
}

TEST_P(SegmentNodes, ForwardWithoutIpv4BetweenTheNodesAndAreProtectedOnlyWithProbeAddresses) {
  const auto filter_ip = [&](const SwitchPort& source, const SwitchPort& destination, const auto& frame) {
    return &source != &router.port && &destination != &router.port && is_ip_frame(frame);
  };
  inside.filter_between_ports = filter_ip;
  const bool has_probe_addresses = GetParam();
  ASSERT_EQ(segment.start_group(), has_probe_addresses);
  EXPECT_EQ(segment.measure_disruption_ms(1000), 0);
  // The filter is removed, and added to the running group.
  inside.filter_between_ports = {};
  segment.run_for(kSecondNs);
  EXPECT_TRUE(segment.is_protected());
  inside.filter_between_ports = filter_ip;
  EXPECT_EQ(segment.measure_disruption_ms(4000), 0);
  EXPECT_EQ(segment.is_protected(), has_probe_addresses);
  segment.crash_member(2);
  EXPECT_EQ(segment.measure_disruption_ms(3000), 0);
  for (const NodeIndex node : {0, 1})
    EXPECT_THAT(segment.get_reason(node),
                testing::MatchesRegex(has_probe_addresses ? "" : "a link is not measured with IPv4.*"));
  segment.get_port(segment.get_owner(), Side::kInside).rx.filters = {inside.create_random_loss(0.2)};
  EXPECT_LT(segment.measure_disruption_ms(3000), 1000);
}

TEST_P(SegmentNodes, AShortOutageOfTheRouterMovesNothing) {
  ASSERT_TRUE(segment.start_group());
  router.port.rx.filters = {is_any_frame};
  segment.run_for(2 * kSecondNs);
  repair_link(router.port);
  EXPECT_EQ(segment.measure_disruption_ms(2000), 0);
  EXPECT_TRUE(segment.is_protected());
  EXPECT_EQ(segment.get_move_count() + segment.get_handover_count(), 0);
}

TEST_P(SegmentNodes, AnImpairedTrunkLeavesTheTrafficOnTheRoutersSwitch) {
  ASSERT_TRUE(segment.start_group());
  const auto is_behind_trunk = [&](const SwitchPort& port) {
    return &port == &segment.get_port(0, Side::kInside) || &port == &segment.get_port(1, Side::kInside);
  };
  inside.filter_between_ports = [&](const SwitchPort& source, const SwitchPort& destination,
                                    const auto& frame) {
    return is_behind_trunk(source) != is_behind_trunk(destination) && is_large_frame(frame);
  };
  EXPECT_LT(segment.measure_disruption_ms(8000), 1000);
  EXPECT_EQ(segment.get_owner(), 2);
  for (const NodeIndex node : {0, 1}) EXPECT_THAT(segment.get_reason(node), testing::HasSubstr("MTU"));
}

TEST_P(SegmentNodes, AnIdleLinkHasTheDocumentedProbeLoad) {
  for (NodeIndex node = 0; node < kGroupSize; ++node) segment.start_member(node);
  segment.run_for(kSecondNs);
  LinkDirection& link = segment.get_port(0, Side::kInside).tx;
  link.ip_byte_count = 0;
  segment.run_for(10 * kSecondNs);
  EXPECT_THAT(static_cast<double>(link.ip_byte_count) * 8 / 1e7,
              testing::AllOf(testing::Ge(3.1), testing::Le(3.6)));
}

TEST_P(SegmentNodes, ARouterWithConflictDetectionGetsItsAddressAfterARestart) {
  ASSERT_TRUE(segment.start_group());
  router.restart_with_conflict_detection(9 * kSecondNs);
  segment.run_for(11 * kSecondNs);
  ASSERT_TRUE(router.has_address());
  EXPECT_EQ(segment.measure_disruption_ms(2000), 0);
  EXPECT_TRUE(segment.is_protected());
}

TEST_P(SegmentNodes, ARouterThatIgnoresSendersOutsideItsSubnetWithdrawsNoNodeForLong) {
  ASSERT_TRUE(segment.start_group());
  router.port.rx.filters = {match_arp_sender({{0xA9FE0000}, 16})};
  EXPECT_EQ(segment.measure_disruption_ms(9000), 0);
  EXPECT_TRUE(segment.is_protected());
  segment.start_member(2);
  segment.run_for(5 * kSecondNs);
  EXPECT_TRUE(segment.is_protected());
}

INSTANTIATE_TEST_SUITE_P(, SegmentNodes, testing::Bool(), [](const auto& instance) {
  return instance.param ? "with_addresses" : "without_addresses";
});

TEST(SegmentWithoutProbeAddresses, TheTrafficMovesOnceBehindARouterThatLimitsAllProbes) {
  SimulatedSegment segment({.has_probe_addresses = false});
  SimulatedSwitch& outside = segment.get_switch(Side::kOutside);
  segment.get_router(Side::kOutside).port.rx.filters = {is_forwarded_probe,
                                                        outside.create_rate_limit(50, 5, is_echo_probe)};
  ASSERT_TRUE(segment.start_group());
  segment.get_port(0, Side::kOutside).tx.filters = {outside.create_random_loss(0.2)};
  EXPECT_LT(segment.measure_disruption_ms(8000), 1000);
  EXPECT_EQ(segment.get_handover_count(), 1);
}

TEST(SegmentWithoutProbeAddresses, TheTrafficSettlesIfALinkFailsBeforeTheRoutersLimitIsKnown) {
  SimulatedSegment segment({.has_probe_addresses = false});
  SimulatedSwitch& outside = segment.get_switch(Side::kOutside);
  ASSERT_TRUE(segment.start_group());
  segment.get_router(Side::kOutside).port.rx.filters = {is_forwarded_probe,
                                                        outside.create_rate_limit(50, 5, is_echo_probe)};
  segment.get_port(0, Side::kOutside).tx.filters = {outside.create_random_loss(0.2)};
  EXPECT_LT(segment.measure_disruption_ms(8000), 3000);
  EXPECT_NE(segment.get_owner(), 0);
}

TEST(SegmentProbeAddresses, TwoFaultyLinksLeaveTheTrafficToTheThird) {
  SimulatedSegment segment({});
  ASSERT_TRUE(segment.start_group());
  for (const NodeIndex node : {0, 1}) segment.get_port(node, Side::kInside).rx.filters = {is_large_frame};
  EXPECT_LT(segment.measure_disruption_ms(8000), 1000);
  EXPECT_EQ(segment.get_owner(), 2);
}

TEST(SegmentProbeAddresses, BehindARouterThatAnswersNoProbeTheGroupForwardsUnprotected) {
  SimulatedSegment segment({.has_cold_standbys = true});
  segment.get_router(Side::kOutside).port.rx.filters = {is_forwarded_probe, is_echo_probe};
  EXPECT_FALSE(segment.start_group());
  EXPECT_EQ(segment.measure_disruption_ms(3000), 0);
  EXPECT_EQ(segment.get_move_count(), 0);
  EXPECT_THAT(segment.get_reason(0), testing::HasSubstr("nothing there answers probes"));
  // It hides no fault of the other side.
  segment.get_port(0, Side::kInside).rx.filters = {is_large_frame};
  EXPECT_LT(segment.measure_disruption_ms(2000), 1000);
}

// The parameter is is_spread.
class OnLinkPool : public testing::TestWithParam<bool> {
 protected:
  void start_nodes_in_turn() {
    segment.start_member(0);
    segment.run_for(GetParam() ? 30 * kSecondNs : kSecondNs);
    for (const NodeIndex node : {1, 2}) segment.start_member(node);
  }

  SimulatedSegment segment{{.is_spread = GetParam(), .pool_prefix_length = 24}};
  SimulatedRouter& router = segment.get_router(Side::kOutside);
};

TEST_P(OnLinkPool, ATakeoverNeedsNoArpFrameForItsAddresses) {
  ASSERT_TRUE(segment.start_group());
  segment.run_for(6 * kSecondNs);  // The router resolves every address.
  router.port.rx.filters = {is_arp_frame};
  segment.crash_member(0);
  EXPECT_LT(segment.measure_disruption_ms(1000), 30);
  segment.start_member(0);
  segment.crash_member(1);
  EXPECT_LT(segment.measure_disruption_ms(1000), 30);
}

TEST_P(OnLinkPool, TheLastOwnerForwardsNoFloodedFrameOnceTheNextHasAnnounced) {
  ASSERT_TRUE(segment.start_group());
  segment.run_for(6 * kSecondNs);
  segment.pause_member(0, 30 * kMillisecondNs);  // Its claim moves, and with "spread" it returns.
  segment.run_for(120 * kMillisecondNs);
  ASSERT_GT(segment.get_move_count(), 0);
  const std::int64_t packet_count = segment.count_unforwarded_packets();
  segment.get_switch(Side::kOutside).forget_addresses();
  EXPECT_EQ(segment.measure_disruption_ms(2750), 0);
  EXPECT_EQ(segment.count_unforwarded_packets(), packet_count);
}

TEST(VirtualMac, IsForwardedFromItsAnnouncementUntilAnotherNodesLaterOne) {
  ManualClock clock;
  SimulatedSwitch ethernet(clock, 1);
  const port::Interface interface { .name = "simulated", .mac = {2, 0, 0, 0, 0, 1}, .mtu = 1500 };
  port::XdpSettings settings;
  settings.segments[0].addresses = {{0x64400001}};
  settings.segments[1].subnet = {{0xC6336400}, 24};
  settings.segments[1].addresses = {{0xC6336401}};
  SimulatedInterface link(ethernet, ethernet.add_port(), interface, settings.group_id);
  Segment segment(interface, settings, Side::kOutside, 0, peer::SharedKey{},
                  {clock, [&](const port::Interface&, FrameClass type) { return link.open_link(type); }});
  segment.set_pool(AddressSet({Ipv4Prefix{{0xC6336440}, 30}}));
  const port::SourceMac& source = segment.get_source_mac();
  const auto set_claims = [&](std::uint8_t claim_mask) {
    segment.set_claims(claim_mask, clock.now_ns + kSecondNs, clock.now_ns);
    return source.get_virtual_mac_mask();
  };
  EXPECT_EQ(set_claims(1), 0);
  segment.record_probe_source(source.make_virtual_address(0));
  segment.step(clock.now_ns);  // This node's announcement is the later one.
  EXPECT_EQ(set_claims(1), 1);
  EXPECT_EQ(set_claims(0), 1);
  segment.record_probe_source(source.make_virtual_address(1));
  EXPECT_EQ(set_claims(0), 1);
  segment.record_probe_source(source.make_virtual_address(0));
  EXPECT_EQ(set_claims(0), 0);
}

TEST_P(OnLinkPool, OnlyOneNodeForwardsAFloodedFrame) {
  ASSERT_TRUE(segment.start_group());
  segment.run_for(6 * kSecondNs);
  const std::int64_t packet_count = segment.count_unforwarded_packets();
  segment.get_switch(Side::kOutside).forget_addresses();
  EXPECT_EQ(segment.measure_disruption_ms(2750), 0);
  EXPECT_EQ(segment.count_unforwarded_packets(), packet_count);
}

TEST_P(OnLinkPool, ItsAddressesAreAnnouncedTwiceAndNotAtATakeover) {
  int announcement_count = 0;
  router.port.rx.filters = {[&](const port::EthernetFrame& frame) {
    const std::optional<ArpPacket> packet = parse_arp(frame);
    announcement_count += packet && packet->is_request && packet->sender_mac[0] == kVirtualMacMarker;
    return false;
  }};
  start_nodes_in_turn();
  segment.run_for(28 * kSecondNs);
  EXPECT_EQ(announcement_count, 2 * 256);
  segment.crash_member(0);
  segment.run_for(kSecondNs);
  EXPECT_EQ(announcement_count, 2 * 256);
}

TEST_P(OnLinkPool, ARouterWithAnArpLimitLearnsThatItsAddressesHaveMoved) {
  const port::MacAddress old_mac = {2, 1, 1, 1, 1, 1};
  for (std::uint32_t index = 0; index < 256; ++index) router.neighbours[{0xC6336400 + index}] = old_mac;
  router.port.rx.filters = {segment.get_switch(Side::kOutside).create_rate_limit(100, 50, is_arp_frame)};
  start_nodes_in_turn();
  segment.run_for(28 * kSecondNs);
  EXPECT_THAT(router.neighbours, testing::Not(testing::Contains(testing::Pair(testing::_, old_mac))));
}

INSTANTIATE_TEST_SUITE_P(, OnLinkPool, testing::Bool(),
                         [](const auto& instance) { return instance.param ? "spread" : "primary"; });

}  // namespace
}  // namespace ftnat::attach
