// Pools, limits, exemptions and logging: RFC 6888, and RFC 7857 section 4.
#include <set>

#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

constexpr std::uint32_t kLargeBlockSize = nat::kDynamicPortCount / 2;

PacketSpec make_nth_udp(Endpoint subscriber, std::uint16_t index) {
  return make_udp({subscriber.address, static_cast<std::uint16_t>(subscriber.port + index)}, kServer);
}

Endpoint get_nth_subscriber(std::uint32_t index) { return {{kSubscriberA.address.value + index}, 40000}; }

TEST_P(Stateful, PoolMayBeNonContiguous) {
  settings.port_block_size = nat::kDynamicPortCount;
  settings.external_prefixes = {make_prefix("198.51.100.7/32"), make_prefix("203.0.113.8/31")};
  std::set<std::string> addresses;
  for (std::uint32_t index = 0; index < 3; ++index) {
    const PacketSpec sent = deliver(make_udp(get_nth_subscriber(index), kServer));
    EXPECT_EQ(deliver(make_reply(sent)).destination, get_nth_subscriber(index));
    addresses.insert(to_string(sent.source.address));
  }
  EXPECT_EQ(addresses, (std::set<std::string>{"198.51.100.7", "203.0.113.8", "203.0.113.9"}));
  EXPECT_EQ(send(make_udp(get_nth_subscriber(3), kServer)), "pool_exhausted+icmp");
}

TEST_P(Stateful, SubscriberAtALimitGetsHostUnreachableAndNothingIsEvicted) {
  const std::tuple<std::uint32_t nat::NatSettings::*, const char*, nat::NatEventKind> limits[] = {
      {&nat::NatSettings::max_ports_per_subscriber, "port_quota+icmp", nat::NatEventKind::kPortQuotaExceeded},
      {&nat::NatSettings::max_connections_per_subscriber, "connection_quota+icmp",
       nat::NatEventKind::kConnectionQuotaExceeded},
      {&nat::NatSettings::max_connection_rate_per_subscriber, "connection_rate+icmp",
       nat::NatEventKind::kConnectionQuotaExceeded}};
  const nat::NatSettings defaults = settings;
  for (const auto& [limit, verdict, event_kind] : limits) {
    settings = defaults;
    settings.*limit = 2;
    start_nat();
    const std::array admitted = {deliver(make_nth_udp(kSubscriberA, 0)),
                                 deliver(make_nth_udp(kSubscriberA, 1))};
    const PacketSpec refused = make_request(packet::Protocol::kTcp, kSubscriberA, kServer);
    EXPECT_EQ(send(refused), verdict);
    EXPECT_TRUE(has_sent_error(kFirstExternal, packet::kHostUnreachable, refused));
    send_frame(build_frame(refused), Side::kInside);
    std::vector<nat::NatEvent> events = get_events();
    std::erase_if(
        events, [](const nat::NatEvent& event) { return event.kind == nat::NatEventKind::kPortsAllocated; });
    ASSERT_EQ(events.size(), 1U);
    EXPECT_EQ(std::pair(events[0].kind, events[0].inside_address),
              std::pair(event_kind, kSubscriberA.address));

    for (const PacketSpec& sent : admitted) EXPECT_EQ(send(make_reply(sent)), "pass");
    EXPECT_EQ(send(make_nth_udp(kSubscriberA, 0)), "pass");
    EXPECT_EQ(send(make_udp(kSubscriberB, kServer)), "pass");
    advance_seconds(340);
    EXPECT_EQ(send(refused), "pass");
  }
}

TEST_P(Conformance, TwentyShortConnectionsASecondFitTheDefaultQuotas) {
  const nat::NatLayout default_layout;
  layout.max_connections = default_layout.max_connections;
  for (std::uint16_t index = 0; index < 20 * 300; ++index) {
    const PacketSpec syn = make_request(
        packet::Protocol::kTcp, {kSubscriberA.address, static_cast<std::uint16_t>(1024 + index)}, kServer);
    ASSERT_EQ(send(syn), "pass") << "connection " << index;
    const PacketSpec syn_ack = make_reply(received);
    deliver(syn_ack);
    const PacketSpec ack = make_next_segment(syn, packet::kTcpAck, syn_ack);
    deliver(ack);
    deliver(ack.with(&PacketSpec::tcp_flags, packet::kTcpFin | packet::kTcpAck));
    deliver(make_next_segment(syn_ack, packet::kTcpFin | packet::kTcpAck, ack));
    advance_seconds(0.05);
  }
}

TEST_P(Stateful, ConnectionRateRefillsEvenly) {
  settings.max_connection_rate_per_subscriber = 2;
  deliver(make_nth_udp(kSubscriberA, 0));
  deliver(make_nth_udp(kSubscriberA, 1));
  advance_seconds(0.5);
  EXPECT_EQ(send(make_nth_udp(kSubscriberA, 2)), "pass");
  EXPECT_EQ(send(make_nth_udp(kSubscriberA, 3)), "connection_rate+icmp");
}

TEST_P(Stateful, InboundPacketAtALimitGetsNoAnswer) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  settings.max_connections_per_subscriber = 1;
  const Endpoint external = deliver(make_udp(kSubscriberA, kServer)).source;
  EXPECT_EQ(send(make_udp(kOtherServer, external)), "connection_quota");
}

TEST_P(Stateful, FullTableRefusesAndEvictsNothing) {
  layout.max_connections = 4;
  const PacketSpec first = deliver(make_udp(kSubscriberA, kServer));
  for (std::uint32_t index = 1; index < 4; ++index) deliver(make_udp(get_nth_subscriber(index), kServer));
  EXPECT_EQ(send(make_udp(get_nth_subscriber(4), kServer)), "table_full+icmp");
  EXPECT_EQ(send(make_reply(first)), "pass");
  advance_seconds(340);
  EXPECT_EQ(send(make_udp(get_nth_subscriber(4), kServer)), "pass");
}

TEST_P(Stateful, FullPairedAddressDropsAndDoesNotSpill) {
  settings.port_block_size = 64;
  settings.external_prefixes = {make_prefix("203.0.113.0/32")};
  // Static mappings reserve all blocks but the first.
  for (std::uint32_t port = nat::kFirstDynamicPort + 64; port <= UINT16_MAX; port += 64) {
    const auto short_port = static_cast<std::uint16_t>(port);
    settings.static_mappings.push_back(
        {packet::Protocol::kTcp, {kSubscriberB.address, short_port}, {kFirstExternal, short_port}});
  }
  for (std::uint16_t index = 0; index < 64; ++index)
    send_frame(build_frame(make_nth_udp(kSubscriberA, index)), Side::kInside);
  settings.external_prefixes = {make_prefix("203.0.113.0/31")};
  reload_settings();
  EXPECT_EQ(send(make_nth_udp(kSubscriberA, 64)), "address_exhausted+icmp");
  const std::vector<nat::NatEvent> events = get_events();
  const auto event = std::ranges::find(events, nat::NatEventKind::kAddressExhausted, &nat::NatEvent::kind);
  ASSERT_NE(event, events.end());
  EXPECT_EQ(std::tuple(event->inside_address, event->external_address, event->protocol),
            std::tuple(kSubscriberA.address, kFirstExternal, packet::Protocol::kUdp));
  EXPECT_EQ(deliver(make_udp(get_nth_subscriber(2), kServer)).source.address, make_address("203.0.113.1"));
}

TEST_P(Stateful, PortGoesToAnotherSubscriberOnlyAfterTheQuarantine) {
  settings.port_block_size = kLargeBlockSize;
  settings.external_prefixes = {make_prefix("203.0.113.0/32")};
  deliver(make_request(packet::Protocol::kIcmp, kSubscriberA, kServer));  // Expires at 67.5 s.
  deliver(make_udp(kSubscriberB, kServer));
  advance_seconds(187);
  EXPECT_EQ(send(make_udp(get_nth_subscriber(2), kServer)), "pool_exhausted+icmp");
  advance_seconds(3);
  EXPECT_EQ(send(make_udp(get_nth_subscriber(2), kServer)), "pass");
}

TEST_P(Stateful, ReusingABlockRestartsItsQuarantine) {
  settings.port_block_size = nat::kDynamicPortCount;
  settings.external_prefixes = {make_prefix("203.0.113.0/32")};
  deliver(make_request(packet::Protocol::kIcmp, kSubscriberA, kServer));
  advance_seconds(100);
  deliver(make_request(packet::Protocol::kIcmp, kSubscriberA, kServer));
  advance_seconds(187);
  EXPECT_EQ(send(make_udp(kSubscriberB, kServer)), "pool_exhausted+icmp");
  advance_seconds(3);
  EXPECT_EQ(send(make_udp(kSubscriberB, kServer)), "pass");
}

TEST_P(Stateful, ExemptDestinationsAreNotTranslated) {
  settings.exempt_destinations = {{kServer.address, 32}};
  for (const packet::Protocol protocol : kProtocols) {
    const PacketSpec sent = deliver(make_request(protocol, kSubscriberA, kServer));
    EXPECT_EQ(sent.source, kSubscriberA);
    EXPECT_EQ(deliver(make_reply(sent)).destination, kSubscriberA);
    const PacketSpec error = make_icmp_error(kRouter, 11, 0, sent);
    EXPECT_TRUE(is_translated_to(error, error));
  }
  EXPECT_TRUE(get_events().empty());
  EXPECT_EQ(send(make_udp(kServer, kSubscriberB)), "invalid_destination");
  EXPECT_NE(deliver(make_udp(kSubscriberA, kOtherServer)).source.address, kSubscriberA.address);
}

TEST_P(Stateful, PoolAddressesAreNeverExempt) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  settings.exempt_destinations = {make_prefix("203.0.0.0/8")};
  const Endpoint external_b = deliver(make_udp(kSubscriberB, kServer)).source;
  EXPECT_TRUE(
      settings.external_prefixes[0].contains(deliver(make_udp(kSubscriberA, external_b)).source.address));
}

TEST_P(Stateful, AuditEventsCoverBlocksAndNameNoDestination) {
  const Endpoint external = deliver(make_udp(kSubscriberA, kServer)).source;
  deliver(make_nth_udp(kSubscriberA, 1).with(&PacketSpec::destination, kOtherServer));
  take_over();
  advance_seconds(500);
  const std::vector<nat::NatEvent> events = get_events();
  ASSERT_EQ(events.size(), 2U);
  EXPECT_EQ(std::pair(events[0].kind, events[1].kind),
            std::pair(nat::NatEventKind::kPortsAllocated, nat::NatEventKind::kPortsReleased));
  for (const nat::NatEvent& event : events) {
    EXPECT_EQ(std::pair(event.inside_address, event.external_address),
              std::pair(kSubscriberA.address, external.address));
    EXPECT_TRUE(event.first_port <= external.port && external.port <= event.last_port);
  }
}

TEST_P(Conformance, PortsDependOnTheSecretKeyAndAreNotSequential) {
  const auto collect_ports = [&](std::uint64_t seed) {
    start_nat(seed);
    std::vector<int> ports(32);
    for (std::size_t index = 0; index < ports.size(); ++index)
      ports[index] = deliver(make_nth_udp(kSubscriberA, index)).source.port;
    return ports;
  };
  const std::vector<int> ports = collect_ports(1);
  EXPECT_EQ(collect_ports(1), ports);
  EXPECT_NE(collect_ports(2)[0] / 64, ports[0] / 64);
  std::set<int> steps;
  for (std::size_t index = 1; index < ports.size(); ++index) steps.insert(ports[index] - ports[index - 1]);
  EXPECT_GE(steps.size(), 16U);
}

TEST_P(Stateful, TrafficIsCountedForEachSubscriberAndDirection) {
  const PacketSpec sent = deliver(make_udp(kSubscriberA, kServer));
  deliver(make_udp(kSubscriberA, kServer));
  deliver(make_reply(sent).with(&PacketSpec::payload, make_payload(972)));
  EXPECT_EQ(send(make_udp(kOtherServer, sent.source)), "unsolicited");
  const nat::CounterRow outbound = get_counter(nat::get_traffic_counter(1, Side::kInside));
  const nat::CounterRow inbound = get_counter(nat::get_traffic_counter(1, Side::kOutside));
  EXPECT_EQ(std::tuple(outbound.packet_count, outbound.byte_count, inbound.packet_count, inbound.byte_count),
            std::tuple(2U, 98U, 1U, 1000U));
}

}  // namespace
}  // namespace ftnat::test
