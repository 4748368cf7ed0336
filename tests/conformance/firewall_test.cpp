// Firewall rules on whole connections.
#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

TEST_P(Stateful, FirstMatchingRuleJudgesTheFirstPacketAndCountsIt) {
  settings.firewall_rules = {
      {.is_allowed = true, .sources = {{kSubscriberB.address, 32}}},
      {.direction = nat::RuleDirection::kOutbound,
       .protocol = packet::Protocol::kTcp,
       .destination_ports = {{25, 25}, {440, 443}}},
      {.destinations = {{kOtherServer.address, 32}}, .source_ports = {{40000, 40000}}}};
  const std::pair<PacketSpec, const char*> cases[] = {
      {make_request(packet::Protocol::kTcp, kSubscriberB, kServer), "pass"},
      {make_request(packet::Protocol::kTcp, kSubscriberB, kServer), "pass"},  // Not a first packet.
      {make_request(packet::Protocol::kTcp, kSubscriberA, kServer), "firewall_denied"},
      {make_request(packet::Protocol::kTcp, kSubscriberA, kOtherServer), "firewall_denied"},
      {make_request(packet::Protocol::kTcp, kSubscriberA, kServerOtherPort), "pass"},
      {make_udp(kSubscriberA, kServer), "pass"},
      {make_udp(kSubscriberA, kOtherServer), "firewall_denied"},
      {make_request(packet::Protocol::kIcmp, kSubscriberA, kOtherServer), "pass"}};
  for (const auto& [spec, verdict] : cases) EXPECT_EQ(send(spec), verdict);
  EXPECT_EQ(std::tuple(get_counter(0).packet_count, get_counter(1).packet_count, get_counter(2).packet_count),
            std::tuple(1U, 2U, 1U));
}

TEST_P(Stateful, InboundRulesSeeTheInsideDestinationAndAdmitNothingByThemselves) {
  constexpr Endpoint kExternal = {kFirstExternal, 80};
  settings.static_mappings = {{packet::Protocol::kUdp, kSubscriberA, kExternal}};
  settings.firewall_rules = {{.is_allowed = true, .sources = {{kServer.address, 32}}},
                             {.direction = nat::RuleDirection::kInbound,
                              .destinations = {{kSubscriberA.address, 32}},
                              .destination_ports = {{40000, 40000}}}};
  EXPECT_EQ(send(make_udp(kServer, kExternal)), "pass");
  EXPECT_EQ(send(make_udp(kServer, {kFirstExternal, 81})), "unsolicited");
  EXPECT_EQ(send(make_udp(kOtherServer, kExternal)), "firewall_denied");
  EXPECT_EQ(send(make_udp(kSubscriberB, kExternal)), "firewall_denied");
  EXPECT_EQ(send(make_reply(deliver(make_udp(kSubscriberA, kOtherServer)))), "pass");
}

TEST_P(Stateful, ReloadLeavesEstablishedVerdictsUntilTheOperatorEndsThem) {
  const PacketSpec request = make_udp(kSubscriberA, kServer);
  const PacketSpec reply = make_reply(deliver(request));
  settings.firewall_rules = {{.is_allowed = false}};
  reload_settings();
  advance_seconds(200);
  EXPECT_EQ(send(request), "pass");
  EXPECT_EQ(send(reply), "pass");
  EXPECT_EQ(send(make_udp(kSubscriberA, kOtherServer)), "firewall_denied");
  end_connection(
      {kSubscriberA.address, kServer.address, kSubscriberA.port, kServer.port, packet::Protocol::kUdp});
  EXPECT_EQ(send(reply), "unsolicited");
  EXPECT_EQ(send(request), "firewall_denied");
}

TEST_P(Stateful, EndedConnectionNoLongerOpensTheFilter) {
  layout.filtering = nat::Filtering::kEndpointIndependent;
  const PacketSpec reply = make_reply(deliver(make_udp(kSubscriberA, kServer)));
  end_connection(
      {kSubscriberA.address, kServer.address, kSubscriberA.port, kServer.port, packet::Protocol::kUdp});
  EXPECT_EQ(send(reply), "unsolicited");
  EXPECT_EQ(send(reply.with(&PacketSpec::source, kOtherServer)), "unsolicited");
}

}  // namespace
}  // namespace ftnat::test
