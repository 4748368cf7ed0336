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

TEST_P(Stateful, AnInboundRuleThatNamesAPoolAddressMatchesTheExternalEndpoint) {
  constexpr Ipv4Address kSecondExternal = {kFirstExternal.value + 1};
  constexpr auto kInbound = nat::RuleDirection::kInbound;
  settings.static_mappings = {{packet::Protocol::kUdp, kSubscriberA, {kFirstExternal, 80}},
                              {packet::Protocol::kUdp, {kSubscriberA.address, 80}, {kFirstExternal, 81}},
                              {packet::Protocol::kUdp, kSubscriberB, {kSecondExternal, 82}}};
  settings.firewall_rules = {
      // These three name no pool address for inbound packets alone, so they see only the inside endpoint.
      {.direction = kInbound, .destination_ports = {{82, 82}}},
      {.direction = kInbound, .destinations = {Ipv4Prefix()}, .destination_ports = {{82, 82}}},
      {.destinations = {{kSecondExternal, 32}}},
      {.is_allowed = true, .sources = {{kOtherServer.address, 32}}},
      {.direction = kInbound, .destinations = {{kFirstExternal, 32}}, .destination_ports = {{80, 80}}}};
  EXPECT_EQ(send(make_udp(kServer, {kFirstExternal, 80})), "firewall_denied");
  EXPECT_EQ(send(make_udp(kOtherServer, {kFirstExternal, 80})), "pass");
  EXPECT_EQ(send(make_udp(kServer, {kFirstExternal, 81})), "pass");
  EXPECT_EQ(send(make_udp(kServer, {kSecondExternal, 82})), "pass");
  EXPECT_EQ(send(make_reply(deliver(make_udp(kSubscriberA, kServer)))), "pass");
}

constexpr Endpoint kForwardedPort = {kFirstExternal, 80};
constexpr Endpoint kSubscriberC = {{0x64400003}, 40000};
constexpr std::array kDirections = {nat::RuleDirection::kBoth, nat::RuleDirection::kOutbound,
                                    nat::RuleDirection::kInbound};

nat::FirewallRule make_rule_from_a_to_b(bool is_allowed, nat::RuleDirection direction) {
  return {.is_allowed = is_allowed,
          .direction = direction,
          .sources = {{kSubscriberA.address, 32}},
          .destinations = {{kSubscriberB.address, 32}},
          .source_ports = {{kSubscriberA.port, kSubscriberA.port}},
          .destination_ports = {{kSubscriberB.port, kSubscriberB.port}}};
}

TEST_P(Stateful, ADenyRuleOnInsideEndpointsMatchesAHairpin) {
  for (const nat::RuleDirection direction : kDirections) {
    for (const packet::Protocol protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp}) {
      settings.static_mappings = {{protocol, kSubscriberB, kForwardedPort}};
      settings.firewall_rules = {make_rule_from_a_to_b(false, direction)};
      start_nat();
      for (int count = 0; count < 2; ++count)
        EXPECT_EQ(send(make_request(protocol, kSubscriberA, kForwardedPort)), "firewall_denied");
      EXPECT_EQ(get_counter(0).packet_count, 2U);
      EXPECT_EQ(send(make_request(protocol, kSubscriberC, kForwardedPort)), "pass");
      EXPECT_EQ(send(make_request(protocol, {kSubscriberA.address, 1}, kForwardedPort)), "pass");
    }
  }
}

TEST_P(Stateful, AnAllowRuleOnInsideEndpointsMatchesAHairpinToADynamicMapping) {
  settings.external_prefixes = {{kFirstExternal, 32}};
  for (const auto filtering : {nat::Filtering::kEndpointIndependent, nat::Filtering::kAddressDependent}) {
    settings.filtering = filtering;
    settings.firewall_rules = {};
    start_nat();
    const Endpoint external = deliver(make_udp(kSubscriberB, kServer)).source;
    // This admits the pool's address, and pairs subscriber A, whose next mapping is a new one.
    EXPECT_EQ(send(make_udp(kSubscriberB, kForwardedPort)), "unsolicited");
    deliver(make_udp({kSubscriberA.address, 1}, kServer));
    settings.firewall_rules = {make_rule_from_a_to_b(true, nat::RuleDirection::kBoth), {.is_allowed = false}};
    reload_settings();
    EXPECT_EQ(send(make_udp(kSubscriberC, external)), "firewall_denied");
    EXPECT_EQ(send(make_reply(deliver(make_udp(kSubscriberA, external)))), "pass");
  }
}

// Each packet's inbound leg would find the row of the other one's outbound leg, which no rule judges again.
TEST_P(Stateful, HolePunchingDoesNotPassARuleThatIsolatesSubscribers) {
  settings.firewall_rules = {{.sources = settings.inside_prefixes, .destinations = settings.inside_prefixes}};
  const Endpoint external_a = deliver(make_udp(kSubscriberA, kServer)).source;
  const Endpoint external_b = deliver(make_udp(kSubscriberB, kServer)).source;
  EXPECT_EQ(send(make_udp(kSubscriberA, external_b)), "firewall_denied");
  EXPECT_EQ(send(make_udp(kSubscriberB, external_a)), "firewall_denied");
}

TEST_P(Stateful, AHairpinThatAnswersAPunchedHoleIsMatchedByInsidePorts) {
  settings.firewall_rules = {make_rule_from_a_to_b(false, nat::RuleDirection::kOutbound)};
  const Endpoint external_a = deliver(make_udp(kSubscriberA, kServer)).source;
  const Endpoint external_b = deliver(make_udp(kSubscriberB, kServer)).source;
  EXPECT_EQ(send(make_udp(kSubscriberB, external_a)), "unsolicited");
  EXPECT_EQ(send(make_udp(kSubscriberA, external_b)), "firewall_denied");
}

TEST_P(Stateful, RulesOnPoolAddressesMatchAHairpinInTheirOrder) {
  settings.static_mappings = {{packet::Protocol::kUdp, kSubscriberB, kForwardedPort}};
  const nat::FirewallRule allow_rule = make_rule_from_a_to_b(true, nat::RuleDirection::kBoth);
  for (const nat::FirewallRule& deny_rule : {nat::FirewallRule{.destinations = settings.external_prefixes},
                                             nat::FirewallRule{.sources = settings.external_prefixes}}) {
    for (const bool is_allowed : {false, true}) {
      settings.firewall_rules = {is_allowed ? allow_rule : deny_rule, is_allowed ? deny_rule : allow_rule};
      start_nat();
      EXPECT_EQ(send(make_udp(kSubscriberA, kForwardedPort)), is_allowed ? "pass" : "firewall_denied");
    }
  }
}

TEST_P(Stateful, AClosedStaticMappingOpensNoConnection) {
  settings.static_mappings = {{packet::Protocol::kUdp, kSubscriberB, kForwardedPort},
                              {packet::Protocol::kUdp, kSubscriberC, {kFirstExternal, 81}}};
  const PacketSpec request = make_udp(kServer, kForwardedPort);
  const PacketSpec reply = make_reply(deliver(request));
  end_connection(packet::make_flow_key(kSubscriberB, kServer, packet::Protocol::kUdp, Side::kInside));
  takeover = Takeover::kNone;  // The set is local to one primary.
  get_state().closed_mappings.close_mappings({.removed = {settings.static_mappings[0]}});
  for (const PacketSpec& spec :
       {request, reply, make_udp(kOtherServer, kForwardedPort), make_udp(kSubscriberB, kOtherServer)})
    EXPECT_EQ(send(spec), "mapping_removed");
  EXPECT_EQ(send(make_udp(kServer, {kFirstExternal, 81})), "pass");
  EXPECT_EQ(send(make_udp({kSubscriberB.address, 1}, kServer)), "pass");
  get_state().closed_mappings.reopen_mappings();
  EXPECT_EQ(send(request), "pass");
}

TEST_P(Stateful, ARemovedStaticMappingsPortIsQuarantined) {
  settings.port_block_size = nat::kDynamicPortCount;  // One block.
  settings.external_prefixes = {{kFirstExternal, 32}};
  settings.static_mappings = {{packet::Protocol::kUdp, kSubscriberB, {kFirstExternal, 8080}}};
  start_nat();
  advance_seconds(1000);
  settings.static_mappings.clear();
  reload_settings();
  EXPECT_EQ(send(make_udp(kSubscriberA, kServer)), "pool_exhausted+icmp");
  advance_seconds(60);
  settings.max_ports_per_subscriber = 100;
  reload_settings();
  advance_seconds(60);
  EXPECT_EQ(send(make_udp(kSubscriberA, kServer)), "pool_exhausted+icmp");
  advance_seconds(4);
  EXPECT_EQ(send(make_udp(kSubscriberA, kServer)), "pass");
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
  settings.filtering = nat::Filtering::kEndpointIndependent;
  const PacketSpec reply = make_reply(deliver(make_udp(kSubscriberA, kServer)));
  end_connection(
      {kSubscriberA.address, kServer.address, kSubscriberA.port, kServer.port, packet::Protocol::kUdp});
  EXPECT_EQ(send(reply), "unsolicited");
  EXPECT_EQ(send(reply.with(&PacketSpec::source, kOtherServer)), "unsolicited");
}

}  // namespace
}  // namespace ftnat::test
