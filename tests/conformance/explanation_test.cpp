// `ftnat explain` predicts what a packet gets, and changes nothing.
#include "nat/translate/explanation.h"

#include <random>

#include "datapath/packet_capture.h"
#include "tests/conformance/nat64_fixture.h"

namespace ftnat::test {
namespace {

class Explanations : public Conformance {};
FTNAT_INSTANTIATE_PATHS(Explanations);

TEST_P(Explanations, MatchTheFateOfEachNewConnectionAndChangeNothing) {
  constexpr Endpoint kForward = {kFirstExternal, 80};
  constexpr Endpoint kDeniedForward = {kFirstExternal, 81};
  layout.max_connections = 150;
  settings.external_prefixes = {{kFirstExternal, 31}};
  settings.port_block_size = 8064;  // Eight for each address.
  settings.max_ports_per_subscriber = 12;
  settings.static_mappings = {{packet::Protocol::kTcp, {kSubscriberB.address, 80}, kForward},
                              {packet::Protocol::kTcp, {kSubscriberB.address, 81}, kDeniedForward}};
  settings.firewall_rules = {{.destination_ports = {{25, 25}}},
                             {.direction = nat::RuleDirection::kInbound, .destination_ports = {{81, 81}}}};
  start_nat();
  const std::array<Endpoint, 6> destinations = {kServer,  kOtherServer,   Endpoint{kServer.address, 25},
                                                kForward, kDeniedForward, Endpoint{{0xE0000001}, 9}};
  std::mt19937 random(1);
  nat::Explainer explainer;
  std::set<std::string> verdicts;
  for (std::uint16_t step = 0; step < 1500; ++step) {
    const packet::Protocol protocol = step % 3 == 0 ? packet::Protocol::kUdp : packet::Protocol::kTcp;
    const bool is_outbound = step % 11 != 0;
    const Endpoint subscriber{
        {kSubscriberA.address.value + static_cast<std::uint32_t>(random() % (2 + step / 20))},
        static_cast<std::uint16_t>(2000 + random() % 30)};
    const Endpoint source = is_outbound ? subscriber : Endpoint{kServer.address, step};
    const Endpoint destination = destinations[is_outbound ? random() % destinations.size() : 3 + step % 2];
    const packet::FlowKey key = is_outbound
                                    ? packet::make_flow_key(source, destination, protocol, Side::kInside)
                                    : packet::make_flow_key(destination, source, protocol, Side::kOutside);
    if (get_state().find_connection(key).slot != nat::kNoSlot) continue;
    const auto describe_state = [&] {
      return std::tuple(get_state().compute_digest(), get_state().slots.get_used_count());
    };
    const auto state_before = describe_state();
    const nat::Route route = explainer.explain_packet(get_state(), {key}, get_time()).route;
    ASSERT_EQ(describe_state(), state_before);

    std::string verdict = send(make_request(protocol, source, destination));
    verdict = verdict.substr(0, verdict.find('+'));
    // The first leg of a hairpin takes the last entry, which the plan for the second one still counts as
    // free.
    if (verdict == "table_full" && route.outbound && std::get<1>(state_before) + 1 == layout.max_connections)
      continue;
    verdicts.insert(verdict);
    ASSERT_EQ(route.drop_reason == packet::DropReason::kNone ? "pass" : packet::get_name(route.drop_reason),
              verdict)
        << step;
    if (verdict != "pass") continue;
    if (route.outbound && route.outbound->translated.port != 0) {
      EXPECT_EQ(received.source, route.outbound->translated);
    }
    EXPECT_EQ(received.destination, route.inbound ? route.inbound->translated : destination);
  }
  for (const char* expected : {"pass", "firewall_denied", "port_quota", "pool_exhausted", "table_full",
                               "unsolicited", "invalid_destination"})
    EXPECT_TRUE(verdicts.contains(expected)) << expected;
}

// The outbound leg's row is that of the inbound leg too, so no inbound rule judges it.
TEST_P(Explanations, FollowAPacketToItsSendersOwnExternalEndpoint) {
  settings.firewall_rules = {{.direction = nat::RuleDirection::kInbound}};
  for (const packet::Protocol protocol :
       {packet::Protocol::kUdp, packet::Protocol::kTcp, packet::Protocol::kGre}) {
    const Endpoint inside{kSubscriberA.address,
                          packet::is_translated_protocol(protocol) ? kSubscriberA.port : std::uint16_t{0}};
    const Endpoint external = deliver(make_request(protocol, inside, kServer)).source;
    const nat::Explanation explanation = nat::Explainer().explain_packet(
        get_state(), {packet::make_flow_key(inside, external, protocol, Side::kInside)}, get_time());
    EXPECT_EQ(deliver(make_request(protocol, inside, external)).destination, inside);
    EXPECT_EQ(packet::get_name(explanation.route.drop_reason), "none") << packet::get_name(protocol);
    EXPECT_EQ(explanation.route.inbound.value_or(nat::Route::Leg()).translated, inside);
    EXPECT_EQ(explanation.legs.size(), 2U);
  }
}

TEST_P(Explanations, NameAPacketThatIsTooBigInEitherDirection) {
  constexpr Endpoint kForward = {kFirstExternal, 80};
  settings.inside_mtu = 1400;
  settings.static_mappings = {{packet::Protocol::kUdp, kSubscriberA, kForward}};
  start_nat();
  nat::Explainer explainer;
  const auto get_reason = [&](Endpoint local, Side side, std::uint16_t ip_length) {
    const nat::FirstPacket packet{packet::make_flow_key(local, kServer, packet::Protocol::kUdp, side),
                                  ip_length};
    return packet::get_name(explainer.explain_packet(get_state(), packet, get_time()).route.drop_reason);
  };
  EXPECT_EQ(get_reason(kSubscriberA, Side::kInside, 1500), "none");
  EXPECT_EQ(get_reason(kSubscriberA, Side::kInside, 1501), "too_big");
  EXPECT_EQ(get_reason(kForward, Side::kOutside, 1400), "none");
  EXPECT_EQ(get_reason(kForward, Side::kOutside, 1401), "too_big");
}

TEST_P(Nat64, ExplainsAHostAndItsSubscriberWithoutBindingEither) {
  settings.firewall_rules = {{.destination_ports = {{25, 25}}}};
  start_nat();
  nat::Explainer explainer;
  const auto explain = [&](Ipv6Address host, Endpoint remote) {
    const std::uint64_t digest = get_state().compute_digest();
    const nat::Explanation explanation = explainer.explain_packet(
        get_state(),
        {packet::make_flow_key({{}, kHostPort}, remote, packet::Protocol::kUdp, Side::kInside), 0, host},
        get_time());
    EXPECT_EQ(get_state().compute_digest(), digest);
    return explanation.legs.at(0);
  };
  EXPECT_EQ(explain(kHostA, {kServer.address, 25}).drop_reason, packet::DropReason::kFirewallDenied);
  EXPECT_TRUE(explain(kHostA, kServer).is_new_subscriber);
  EXPECT_EQ(get_state().bindings.get_used_prefixes().get_count(), 0U);
  const Endpoint external = deliver_from(kHostA).source;
  EXPECT_TRUE(explain(kHostA, kServer).is_open);
  EXPECT_EQ(explain(kHostA, kOtherServer).connection.get_local_endpoint(Side::kOutside), external);
  const nat::PlannedLeg leg = explain(kSecondHostA, kServer);
  EXPECT_TRUE(leg.has_new_port);
  EXPECT_EQ(leg.connection.get_local_endpoint(Side::kOutside).address, external.address);
  EXPECT_EQ(get_state().bindings.get_used_hosts().get_count(), 1U);
}

TEST_P(Nat64, ExplainsANewSubscriberByTheRulesOfItsClass) {
  nat::SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
  keys.name = "business";
  keys.ipv6_subscribers = {make_ipv6_prefix("2001:db8:100:a00::/56")};
  settings.firewall_rules = {{.class_name = "business"}};
  start_nat();
  const auto get_reason = [&](Ipv6Address host) {
    const packet::FlowKey key =
        packet::make_flow_key({{}, kHostPort}, kServer, packet::Protocol::kUdp, Side::kInside);
    return nat::Explainer().explain_packet(get_state(), {key, 0, host}, get_time()).legs.at(0).drop_reason;
  };
  EXPECT_EQ(get_reason(kHostA), packet::DropReason::kFirewallDenied);
  EXPECT_EQ(get_reason(kHostB), packet::DropReason::kNone);
}

TEST_P(Nat64, ExplainsTheHairpinAndThePortOfANewSubscriber) {
  constexpr Endpoint kStaticEndpoint = {{kFirstExternal.value + 1}, 53};
  settings.external_prefixes = {{kFirstExternal, 31}};
  settings.port_block_size = nat::kDynamicPortCount;  // One block.
  settings.static_mappings = {nat::make_static_address(kSubscriberB.address, kStaticEndpoint.address)};
  start_nat();
  const auto get_reason = [&](Ipv6Address host, Endpoint remote) {
    const packet::FlowKey key =
        packet::make_flow_key({{}, kHostPort}, remote, packet::Protocol::kUdp, Side::kInside);
    return packet::get_name(
        nat::Explainer().explain_packet(get_state(), {key, 0, host}, get_time()).route.drop_reason);
  };
  EXPECT_EQ(get_reason(kHostA, kStaticEndpoint), "none");
  EXPECT_EQ(send_from(kHostA, make_datagram(kStaticEndpoint), Side::kInside), "pass");
  EXPECT_EQ(get_reason(kHostB, kServer), "pool_exhausted");
  EXPECT_EQ(send_from(kHostB, make_datagram()), "pool_exhausted+reply");
}

TEST_P(Nat64, ExplainsANewInboundConnectionToAHost) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  const Endpoint external = deliver_from(kHostA).source;
  const packet::FlowKey key =
      packet::make_flow_key(external, kOtherServer, packet::Protocol::kUdp, Side::kOutside);
  const nat::Route route = nat::Explainer().explain_packet(get_state(), {key}, get_time()).route;
  EXPECT_EQ(route.drop_reason, packet::DropReason::kNone);
  EXPECT_EQ(route.host, kHostA);
}

TEST_P(Nat64, EachFrameOfAConnectionIsAttributedToItsPrefix) {
  const PacketSpec request = make_datagram();
  const PacketSpec translated = deliver_from(kHostA, request);
  const PacketSpec reply = make_reply(translated);
  const nat::Policy& policy = get_state().get_policy();
  for (auto [bytes, side, is_received] :
       {std::tuple(build_frame(make_outbound(kHostA, request)), Side::kInside, true),
        {build_frame(translated), Side::kOutside, false},
        {build_frame(reply), Side::kOutside, true},
        {build_frame(make_delivered(reply, kHostA)), Side::kInside, false}}) {
    const Frame frame{.data = bytes.data(), .length = static_cast<std::uint16_t>(bytes.size()), .side = side};
    const datapath::ObservedFrame observed =
        datapath::observe_frame(get_state(), &policy, frame, is_received);
    EXPECT_EQ(observed.subscriber, nat::SubscriberId::from_host(policy, kSecondHostA));
    EXPECT_EQ((Endpoint{observed.key.value().remote_address, observed.key.value().remote_port}), kServer);
  }
}

}  // namespace
}  // namespace ftnat::test
