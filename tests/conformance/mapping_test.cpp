// Mapping, filtering, hairpin and idle timers: RFC 4787, and RFC 6598 addresses.
#include <map>
#include <set>

#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

TEST_P(Stateful, MappingIsEndpointIndependent) {
  for (const packet::Protocol protocol : kProtocols) {
    const PacketSpec first = deliver(make_request(protocol, kSubscriberA, kServer));
    EXPECT_TRUE(settings.external_prefixes[0].contains(first.source.address));
    for (const Endpoint server : {kServerOtherPort, kOtherServer}) {
      EXPECT_EQ(deliver(make_request(protocol, kSubscriberA, server)).source, first.source);
    }
    EXPECT_EQ(deliver(make_reply(first)).destination, kSubscriberA);
  }
}

TEST_P(Stateful, SubscriberKeepsOneAddressAcrossProtocolsAndBlocks) {
  settings.port_block_size = 2;
  std::set<Ipv4Address> addresses;
  for (std::uint16_t port = 1; port <= 4; ++port) {
    for (const packet::Protocol protocol : kProtocols) {
      addresses.insert(deliver(make_request(protocol, {kSubscriberA.address, port}, kServer)).source.address);
    }
  }
  EXPECT_EQ(addresses.size(), 1U);
}

TEST_P(Stateful, PortsAreNotOverloaded) {
  settings.port_block_size = 4;
  settings.external_prefixes = {make_prefix("203.0.113.0/32")};
  for (const packet::Protocol protocol : kProtocols) {
    std::set<Endpoint> endpoints;
    for (std::uint16_t index = 0; index < 12; ++index) {
      const Endpoint source = {{kSubscriberA.address.value + index % 2},
                               static_cast<std::uint16_t>(index / 2 + 1)};
      endpoints.insert(
          deliver(make_request(protocol, source, {{kServer.address.value + index}, 443})).source);
    }
    EXPECT_EQ(endpoints.size(), 12U);
  }
}

TEST_P(Stateful, TwoSubscribersShareASourcePortAndOneSocketSendsTwoQueries) {
  constexpr Endpoint kResolver = {kServer.address, 53};
  settings.external_prefixes = {make_prefix("203.0.113.0/32")};
  const PacketSpec from_a = deliver(make_udp(kSubscriberA, kResolver));
  const PacketSpec from_b = deliver(make_udp(kSubscriberB, kResolver));
  EXPECT_EQ(deliver(make_udp(kSubscriberA, kResolver)).source, from_a.source);
  EXPECT_EQ(deliver(make_reply(from_a)).destination, kSubscriberA);
  EXPECT_EQ(deliver(make_reply(from_b)).destination, kSubscriberB);
  EXPECT_EQ(deliver(make_reply(from_a)).destination, kSubscriberA);
}

TEST_P(Stateful, FilteringIsSelectable) {
  const std::tuple<nat::Filtering, const char*, const char*> cases[] = {
      // The verdicts for another port of the same server, and for another server.
      {nat::Filtering::kAddressAndPortDependent, "unsolicited", "unsolicited"},
      {nat::Filtering::kAddressDependent, "pass", "unsolicited"},
      {nat::Filtering::kEndpointIndependent, "pass", "pass"}};
  for (const auto& [filtering, other_port_verdict, other_server_verdict] : cases) {
    for (const packet::Protocol protocol : {packet::Protocol::kUdp, packet::Protocol::kTcp}) {
      settings.filtering = filtering;
      start_nat();
      const PacketSpec request = deliver(make_request(protocol, kSubscriberA, kServer));
      EXPECT_EQ(deliver(make_reply(request)).destination, kSubscriberA);
      EXPECT_EQ(send(make_request(protocol, kServerOtherPort, request.source)), other_port_verdict);
      EXPECT_EQ(send(make_request(protocol, kOtherServer, request.source)), other_server_verdict);
      EXPECT_EQ(received.destination, kSubscriberA);
      // RFC 7857 section 6: a mapping admits only its own protocol.
      const packet::Protocol other_protocol =
          protocol == packet::Protocol::kUdp ? packet::Protocol::kTcp : packet::Protocol::kUdp;
      EXPECT_EQ(send(make_request(other_protocol, kServer, request.source)), "unsolicited");
    }
  }
}

TEST_P(Stateful, FilteringTellsApartOnePortOnADrainingAndAnActiveAddress) {
  settings.port_block_size = nat::kDynamicPortCount / 2 + 1;  // One block on each address.
  layout.max_connections = settings.max_ports_per_subscriber = 10'000;
  for (const nat::Filtering filtering :
       {nat::Filtering::kAddressDependent, nat::Filtering::kEndpointIndependent}) {
    settings.filtering = filtering;
    settings.external_prefixes = {make_prefix("203.0.113.0/32")};
    start_nat();
    // Opens mappings until two have the same external port.
    const Takeover later_takeover = std::exchange(takeover, Takeover::kNone);
    std::map<std::uint16_t, std::vector<std::pair<Endpoint, Endpoint>>> mappings_by_port;
    std::uint16_t external_port = 0;
    for (Endpoint inside{kSubscriberA.address, 1}; mappings_by_port[external_port].size() < 2;
         ++inside.port) {
      ASSERT_LT(inside.port, 10'000);
      if (inside.port == 5000) {
        settings.external_prefixes = {make_prefix("203.0.113.1/32")};
        reload_settings();
      }
      const Endpoint external = deliver(make_udp(inside, kServer)).source;
      external_port = external.port;
      mappings_by_port[external_port].emplace_back(inside, external);
    }
    takeover = later_takeover;
    for (const auto& [inside, external] : mappings_by_port[external_port])
      EXPECT_EQ(deliver(make_udp(kServerOtherPort, external)).destination, inside);
  }
}

TEST_P(Stateful, IdleEntriesExpireNeverEarlyAndAtMostAnEighthLate) {
  const std::tuple<packet::Protocol, std::uint16_t, double> default_timeouts[] = {
      {packet::Protocol::kUdp, 443, 300}, {packet::Protocol::kUdp, 53, 30}, {packet::Protocol::kIcmp, 0, 60}};
  for (const auto& [protocol, port, timeout_s] : default_timeouts) {
    const PacketSpec reply =
        make_reply(deliver(make_request(protocol, kSubscriberA, {kServer.address, port})));
    advance_seconds(timeout_s);
    EXPECT_EQ(send(reply), "pass");  // An inbound packet does not refresh.
    advance_seconds(timeout_s / 8);
    EXPECT_EQ(send(reply), "unsolicited");
  }
}

TEST_P(Stateful, OutboundPacketsRefresh) {
  const PacketSpec request = deliver(make_udp(kSubscriberA, kServer));
  for (const double interval_s : {10, 30, 299, 300, 37, 1}) {
    advance_seconds(interval_s);
    EXPECT_EQ(deliver(make_udp(kSubscriberA, kServer)).source, request.source);
  }
  advance_seconds(300);
  EXPECT_EQ(send(make_reply(request)), "pass");
}

TEST_P(Stateful, RemoteHostsCannotKeepAMappingOpen) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  const Endpoint external = deliver(make_udp(kSubscriberA, kServer)).source;
  advance_seconds(300);
  EXPECT_EQ(send(make_udp(kOtherServer, external)), "pass");
  advance_seconds(300);
  EXPECT_EQ(send(make_udp(kServerOtherPort, external)), "unsolicited");
  advance_seconds(40);
  EXPECT_EQ(send(make_udp(kOtherServer, external)), "unsolicited");
}

TEST_P(Stateful, LoweredTimeoutAppliesFromTheNextRefresh) {
  const PacketSpec idle = deliver(make_udp(kSubscriberA, kServer));
  const PacketSpec active = deliver(make_udp(kSubscriberB, kServer));
  settings.timeouts.udp_ms = 120'000;
  reload_settings();
  advance_seconds(300);
  EXPECT_EQ(send(make_reply(idle)), "pass");
  deliver(make_udp(kSubscriberB, kServer));
  advance_seconds(120);
  EXPECT_EQ(send(make_reply(idle)), "unsolicited");
  EXPECT_EQ(send(make_reply(active)), "pass");
  advance_seconds(15);
  EXPECT_EQ(send(make_reply(active)), "unsolicited");
}

TEST_P(Stateful, HairpinShowsEachSubscriberTheOthersExternalEndpoint) {
  for (const packet::Protocol protocol : {packet::Protocol::kUdp, packet::Protocol::kTcp}) {
    const Endpoint external_a = deliver(make_request(protocol, kSubscriberA, kServer)).source;
    const Endpoint external_b = deliver(make_request(protocol, kSubscriberB, kServer)).source;
    // As in hole punching, the first packet is filtered and opens the sender's own filter.
    EXPECT_EQ(send(make_request(protocol, kSubscriberB, external_a)), "unsolicited");
    const PacketSpec request = deliver(make_request(protocol, kSubscriberA, external_b));
    EXPECT_EQ(std::pair(request.source, request.destination), std::pair(external_a, kSubscriberB));
    const PacketSpec reply = deliver(make_reply(request));
    EXPECT_EQ(std::pair(reply.source, reply.destination), std::pair(external_b, kSubscriberA));
    EXPECT_EQ(send(make_request(protocol, external_a, external_b)), "external_source_from_outside");
  }
}

TEST_P(Stateful, HairpinReachesTheSendersOwnMapping) {
  const Endpoint external = deliver(make_udp(kSubscriberA, kServer)).source;
  const PacketSpec packet = deliver(make_udp(kSubscriberA, external));
  EXPECT_EQ(std::pair(packet.source, packet.destination), std::pair(external, kSubscriberA));
}

TEST_P(Conformance, HairpinWaitsForBothLegsAndAReplyForItsConnection) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  const auto get_required_batch = [&](const PacketSpec& spec) {
    deliver(spec);
    const bool is_outbound = get_ingress(spec) == Side::kInside;
    const Endpoint local = is_outbound ? spec.source : spec.destination;
    const Endpoint remote = is_outbound ? spec.destination : spec.source;
    const packet::FlowKey key{local.address, remote.address, local.port,
                              remote.port,   spec.protocol,  get_ingress(spec)};
    return nat::decide_route(get_nat().get_executor(), nat::FragmentCache().get_identifications(), {{key}},
                             get_time())
        .required_batch;
  };
  const BatchIndex first_batch = get_required_batch(make_udp(kSubscriberB, kServer));
  const PacketSpec request = received;
  const BatchIndex hairpin_batch = get_required_batch(make_udp(kSubscriberA, request.source));
  EXPECT_GT(hairpin_batch, first_batch);
  // B's answer changes only the connection of its outbound leg, which is the inbound leg of A's next packet.
  const BatchIndex answer_batch = get_required_batch(make_reply(received));
  EXPECT_GT(answer_batch, hairpin_batch);
  EXPECT_EQ(get_required_batch(make_udp(kSubscriberA, request.source)), answer_batch);
  EXPECT_EQ(get_required_batch(make_reply(request)), first_batch);
}

TEST_P(Stateful, StaticMappingAdmitsAnyRemoteAndTranslatesBothWays) {
  constexpr Endpoint kExternal = {kFirstExternal, 80};
  settings.static_mappings = {{packet::Protocol::kTcp, kSubscriberA, kExternal}};
  const PacketSpec request = deliver(make_request(packet::Protocol::kTcp, kServer, kExternal));
  EXPECT_EQ(request.destination, kSubscriberA);
  EXPECT_EQ(deliver(make_reply(request)).source, kExternal);
  EXPECT_EQ(deliver(make_request(packet::Protocol::kTcp, kSubscriberA, kOtherServer)).source, kExternal);
  EXPECT_EQ(deliver(make_request(packet::Protocol::kTcp, kSubscriberB, kExternal)).destination, kSubscriberA);
  EXPECT_EQ(send(make_udp(kServer, kExternal)), "unsolicited");
  EXPECT_EQ(deliver(make_udp(kSubscriberA, kServer)).source.address, kExternal.address);
}

TEST_P(Stateful, NoConnectionIsOpenedToAnOwnAddress) {
  constexpr Endpoint kExternal = {kFirstExternal, 80};
  layout.own_addresses = {kServer.address, kOtherServer.address, kFirstExternal};
  settings.exempt_destinations = {{kOtherServer.address, 32}};
  settings.static_mappings = {{packet::Protocol::kUdp, kSubscriberB, kExternal}};
  for (const packet::Protocol protocol : kProtocols) {
    for (const Endpoint destination : {kServer, kOtherServer}) {
      const PacketSpec request = make_request(protocol, kSubscriberA, destination);
      EXPECT_EQ(send(request), "invalid_destination");
      EXPECT_EQ(send(request.with(&PacketSpec::ttl, 1)), "invalid_destination");
    }
  }
  EXPECT_EQ(get_state().subscribers.get_derived(1).connection_count.get(), 0U);
  // A node may probe a static mapping, and the group's outside address may be in the pool.
  EXPECT_EQ(send(make_reply(deliver(make_udp(kServer, kExternal)))), "pass");
  EXPECT_EQ(deliver(make_udp(kSubscriberA, kExternal)).destination, kSubscriberB);
}

TEST_P(Conformance, InsideAddressesNeitherLeaveNorEnter) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  const Endpoint external = deliver(make_udp(kSubscriberA, kServer)).source;
  const std::tuple<Endpoint, Endpoint, Side, const char*> cases[] = {
      {kOtherServer, kServer, Side::kInside, "source_not_inside"},
      {kSubscriberA, kSubscriberB, Side::kInside, "invalid_destination"},
      {kSubscriberA, {make_address("224.0.0.251"), 5353}, Side::kInside, "invalid_destination"},
      {kSubscriberA, {make_address("255.255.255.255"), 67}, Side::kInside, "invalid_destination"},
      {kSubscriberB, external, Side::kOutside, "inside_source_from_outside"},
      {kServer, kSubscriberA, Side::kOutside, "invalid_destination"}};
  for (const auto& [source, destination, side, verdict] : cases) {
    const PacketSpec spec = make_udp(source, destination);
    EXPECT_EQ(send(spec, side), verdict);
    EXPECT_EQ(send(spec.with(&PacketSpec::ttl, 1), side), verdict);
    send_frame(build_fragment_frame(spec, 16, 32), side);
    EXPECT_EQ(packet::get_name(result.drops.at(0)), verdict);
  }
}

}  // namespace
}  // namespace ftnat::test
