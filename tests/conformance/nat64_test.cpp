// Stateful NAT64 (RFC 6146): hosts, subscribers, limits and reloads.
#include <gmock/gmock.h>

#include "nat/translate/ipv6_route.h"
#include "tests/conformance/nat64_fixture.h"

namespace ftnat::test {

FTNAT_INSTANTIATE_STATEFUL(Nat64);

namespace {

constexpr double kUdpExpiryS = 340;
constexpr double kQuarantineEndS = 130;

Ipv6Address make_host(std::uint64_t subscriber, std::uint64_t host = 1) {
  return {0x2001'0DB8'0100'0000 | subscriber << 8, host};
}

TEST_P(Nat64, TranslatesEachProtocolBothWays) {
  for (const packet::Protocol protocol : kProtocols) {
    const PacketSpec request = make_opening(protocol);
    const PacketSpec translated = deliver_from(kHostA, request);
    EXPECT_TRUE(get_state().get_policy().is_external(translated.source.address));
    const PacketSpec reply = make_reply(translated);
    EXPECT_EQ(send_to(kHostA, reply), "pass");
    const bool is_tcp = protocol == packet::Protocol::kTcp;
    const PacketSpec next = is_tcp ? make_next_segment(request, packet::kTcpAck, reply) : request;
    for (int count = 0; count < 3; ++count) {
      EXPECT_EQ(deliver_from(kHostA, next).source, translated.source);
      EXPECT_EQ(send_to(kHostA, is_tcp ? make_next_segment(reply, packet::kTcpAck, request) : reply), "pass");
    }
    EXPECT_EQ(has_unheld_frame(), GetParam().path != PacketPath::kTranslator);
  }
}

TEST_P(Nat64, HostsOfOneSubscriberShareItsAddressButNoPort) {
  const PacketSpec first = deliver_from(kHostA);
  const PacketSpec second = deliver_from(kSecondHostA);
  EXPECT_EQ(first.source.address, second.source.address);
  EXPECT_NE(first.source.port, second.source.port);
  EXPECT_EQ(deliver_from(kSecondHostA, make_datagram(kOtherServer)).source, second.source);
  EXPECT_EQ(send_to(kHostA, make_reply(first)), "pass");
  EXPECT_EQ(send_to(kSecondHostA, make_reply(second)), "pass");
  EXPECT_EQ(count_prefixes(), 1U);
}

TEST_P(Nat64, PermissionLeadsToItsOwnHost) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  const PacketSpec first = deliver_from(kHostA);
  const PacketSpec second = deliver_from(kSecondHostA);
  EXPECT_EQ(send_to(kSecondHostA, make_udp(kOtherServer, second.source)), "pass");
  EXPECT_EQ(send_to(kHostA, make_udp(kOtherServer, first.source)), "pass");
  EXPECT_EQ(deliver_from(kHostA, make_datagram(kOtherServer)).source, first.source);
}

TEST_P(Nat64, ReusedHostIdServesOnlyItsNewHost) {
  settings.nat64.max_hosts = 1;
  const PacketSpec old_packet = deliver_from(kHostA);
  const nat::RouteRequest stale_request{
      .input = {nat::resolve_host(
          get_state(), {{}, kServer.address, kHostPort, kServer.port, packet::Protocol::kUdp}, kHostA)}};
  const Ipv4Address host_id = stale_request.input.key.local_address;
  const BatchIndex old_batch = get_state().find_connection(stale_request.input.key).version.batch;
  EXPECT_EQ(get_state().bindings.load_host(host_id, old_batch), kHostA);
  EXPECT_EQ(send_from(kHostB, make_datagram()), "nat64_table_full+reply");
  advance_seconds(kUdpExpiryS);
  get_nat().seal_batch();
  const PacketSpec new_packet = deliver_from(kHostB);
  ASSERT_EQ(nat::get_host_id(get_state().bindings.find_host(kHostB)), host_id);
  EXPECT_EQ(send_to(kHostB, make_reply(old_packet)), "unsolicited");
  EXPECT_EQ(send_to(kHostB, make_reply(new_packet)), "pass");
  // A reader that loaded the old connection's row, or looked up the old host, before all of this.
  EXPECT_EQ(get_state().bindings.load_host(host_id, old_batch), std::nullopt);
  const auto judge_for = [&](Ipv6Address host) {
    return nat::judge_ipv6_locally(get_state(), stale_request, host, get_time(), kMaxBatchIndex).kind;
  };
  EXPECT_EQ(judge_for(kHostA), nat::LocalVerdict::Kind::kNeedsPrimary);
  EXPECT_EQ(judge_for(kHostB), nat::LocalVerdict::Kind::kDecided);
}

TEST_P(Nat64, Ipv4PacketCannotUseHostId) {
  const PacketSpec translated = deliver_from(kHostA);
  const Endpoint forged{nat::get_host_id(get_state().bindings.find_host(kHostA)), kHostPort};
  EXPECT_EQ(send(make_udp(forged, kServer), Side::kInside), "source_not_inside");
  EXPECT_EQ(send(make_udp(forged, kOtherServer), Side::kInside), "source_not_inside");
  EXPECT_EQ(send(make_udp({{nat::kFirstPrefixId + 1}, kHostPort}, kServer), Side::kInside),
            "source_not_inside");
  advance_seconds(100);  // The packet is no longer steady.
  EXPECT_EQ(send(make_udp(forged, kServer), Side::kInside), "source_not_inside");
  EXPECT_EQ(send(make_icmp_error(kSubscriberA.address, 3, 3, make_udp(kServer, forged)), Side::kInside),
            "icmp_no_state");
  EXPECT_EQ(send_to(kHostA, make_reply(translated)), "pass");
}

TEST_P(Nat64, RefusesInvalidSourcesAndDestinations) {
  settings.nat64.inside_prefixes = {make_ipv6_prefix("2001:db8::/32")};
  settings.exempt_destinations = {make_prefix("192.0.2.128/25")};
  EXPECT_EQ(send_from(make_ipv6_address("2001:db9::1"), make_datagram()), "source_not_inside");
  EXPECT_EQ(send_from(embed_address(kOtherServer.address), make_datagram()), "source_not_inside");
  for (const char* address : {"192.0.2.200", "100.64.0.1", "224.0.0.1", "169.254.1.1"})
    EXPECT_EQ(send_from(kHostA, make_datagram({make_address(address), 80})), "invalid_destination")
        << address;
  EXPECT_EQ(
      send_from(kHostA, make_opening(packet::Protocol::kTcp).with(&PacketSpec::tcp_flags, packet::kTcpAck)),
      "tcp_no_state+reply");
  EXPECT_EQ(count_hosts(), 0U);
}

TEST_P(Nat64, WellKnownPrefixReachesOnlyGlobalAddresses) {
  settings.nat64.prefix = kWellKnownNat64Prefix;
  settings.filtering = nat::Filtering::kEndpointIndependent;
  EXPECT_EQ(send_from(kHostA, make_datagram({make_address("10.1.2.3"), 80})), "invalid_destination");
  const PacketSpec translated = deliver_from(kHostA, make_datagram({make_address("11.1.2.3"), 80}));
  EXPECT_EQ(send_to(kHostA, make_udp({make_address("10.1.2.3"), 80}, translated.source)), "unsolicited");
  EXPECT_EQ(send_to(kHostA, make_udp({make_address("11.1.2.4"), 80}, translated.source)), "pass");
}

TEST_P(Nat64, QuotasAndCountersAreOfTheWholePrefix) {
  settings.max_ports_per_subscriber = 2;
  const PacketSpec translated = deliver_from(kHostA);
  deliver_from(kSecondHostA);
  EXPECT_EQ(send_to(kHostA, make_reply(translated)), "pass");
  const std::uint32_t subscriber = find_subscriber(kHostA);
  if (takeover != Takeover::kSnapshot) {
    EXPECT_EQ(get_counter(nat::get_traffic_counter(subscriber, Side::kInside)).byte_count,
              2 * (20U + 8 + 21));
    EXPECT_EQ(get_counter(nat::get_traffic_counter(subscriber, Side::kOutside)).byte_count, 20U + 8 + 21);
  }
  EXPECT_EQ(send_from({kHostA.high, 3}, make_datagram()), "port_quota+reply");
  deliver_from(kHostB);
}

TEST_P(Nat64, EventsNameThePrefix) {
  settings.max_ports_per_subscriber = 1;
  deliver_from(kSecondHostA);
  EXPECT_EQ(send_from(kHostA, make_datagram()), "port_quota+reply");
  advance_seconds(kUdpExpiryS + kQuarantineEndS);
  std::vector<nat::NatEventKind> kinds;
  for (const nat::NatEvent& event : get_events()) {
    EXPECT_EQ(format_subscriber_name(event.get_subscriber()), "2001:db8:100:a00::/56");
    kinds.push_back(event.kind);
  }
  EXPECT_THAT(
      kinds, testing::IsSupersetOf({nat::NatEventKind::kPortsAllocated, nat::NatEventKind::kPortQuotaExceeded,
                                    nat::NatEventKind::kPortsReleased}));
}

TEST_P(Nat64, ItsOwnLimitsHaveRateLimitedEvents) {
  settings.nat64.max_hosts_per_subscriber = 1;
  settings.nat64.max_hosts = 2;
  deliver_from(make_host(1));
  EXPECT_EQ(send_from(make_host(1, 2), make_datagram()), "host_quota+reply");
  if (GetParam().takeover == Takeover::kNone)  // A new primary has its own rate limits.
    send_from(make_host(1, 3), make_datagram());
  deliver_from(make_host(2));
  EXPECT_EQ(send_from(make_host(3), make_datagram()), "nat64_table_full+reply");
  std::vector<std::tuple<nat::NatEventKind, std::uint64_t, std::uint32_t>> refusals;
  for (const nat::NatEvent& event : get_events()) {
    if (!nat::is_port_event(event.kind))
      refusals.emplace_back(event.kind, event.prefix_bits, event.get_own_limit());
  }
  EXPECT_THAT(refusals, testing::ElementsAre(
                            std::tuple(nat::NatEventKind::kConnectionQuotaExceeded, make_host(1).high, 1U),
                            std::tuple(nat::NatEventKind::kTableFull, make_host(3).high, 2U)));
}

TEST_P(Nat64, AddressCyclingHarmsOnlyItsSubscriber) {
  settings.nat64.max_hosts_per_subscriber = 8;
  settings.nat64.max_hosts = 16;
  for (std::uint64_t host = 1; host <= 8; ++host) deliver_from(make_host(1, host));
  EXPECT_EQ(send_from(make_host(1, 9), make_datagram()), "host_quota+reply");
  for (std::uint64_t host = 1; host <= 4; ++host) deliver_from(make_host(2, host));
  EXPECT_EQ(send_from(make_host(2, 5), make_datagram()), "nat64_table_full+reply");
  deliver_from(make_host(3));
  advance_seconds(kUdpExpiryS);
  EXPECT_EQ(count_hosts(), 0U);
  deliver_from(make_host(1, 9));
}

TEST_P(Nat64, IdlePrefixGivesWayOnlyInFullTable) {
  settings.nat64.max_subscribers = 2;
  deliver_from(make_host(1));
  advance_seconds(kUdpExpiryS + kQuarantineEndS);
  EXPECT_EQ(count_prefixes(), 1U);
  deliver_from(make_host(1));
  deliver_from(make_host(2));
  advance_seconds(kUdpExpiryS);
  EXPECT_EQ(send_from(make_host(3), make_datagram()),
            "nat64_table_full+reply");  // The blocks are in quarantine.
  advance_seconds(kQuarantineEndS);
  EXPECT_EQ(send_to(make_host(3), make_reply(deliver_from(make_host(3)))), "pass");
}

TEST_P(Nat64, LongestPrefixSelectsTheClassAndReloadChangesIt) {
  const auto add_class = [&](const std::string& name, const char* prefix, std::uint32_t max_ports) {
    nat::SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
    keys.name = name;
    keys.ipv6_subscribers = {make_ipv6_prefix(prefix)};
    keys.max_ports_per_subscriber = max_ports;
  };
  const auto count_ports = [&](Ipv6Address host) {
    std::uint16_t count = 0;
    while (count < 5 && send_from(host, make_datagram(kServer, 1 + count)) == "pass") ++count;
    return count;
  };
  add_class("wide", "2001:db8:100::/52", 2);
  add_class("narrow", "2001:db8:100:a00::/56", 1);
  EXPECT_EQ(count_ports(kHostA), 1);
  EXPECT_EQ(count_ports(kHostB), 2);
  EXPECT_EQ(count_ports(make_host(0x10)), 5);
  settings.classes.pop_back();
  reload_settings();
  EXPECT_EQ(count_ports(kHostA), 2);
}

TEST_P(Nat64, ReloadEnablesGrowsAndDrains) {
  const nat::Nat64Settings enabled = std::exchange(settings.nat64, {.prefix = settings.nat64.prefix});
  const PacketSpec ipv4_packet = deliver(make_udp(kSubscriberA, kServer));
  EXPECT_EQ(send_from(kHostA, make_datagram()), "ipv6");
  settings.nat64 = enabled;
  settings.nat64.max_subscribers = 1;
  reload_settings();
  const PacketSpec translated = deliver_from(kHostA);
  EXPECT_EQ(send_from(kHostB, make_datagram()), "nat64_table_full+reply");
  settings.inside_prefixes.push_back(make_prefix("100.65.0.0/30"));
  settings.nat64.max_subscribers = 100;
  reload_settings();
  deliver_from(kHostB);
  settings.nat64.inside_prefixes = {make_ipv6_prefix("2001:db8:100:b00::/56")};
  reload_settings();
  EXPECT_EQ(deliver_from(kHostA).source, translated.source);
  EXPECT_EQ(send_to(kHostA, make_reply(translated)), "pass");
  EXPECT_EQ(send_from(kHostA, make_datagram(kOtherServer)), "source_not_inside");
  settings.nat64.inside_prefixes.clear();
  reload_settings();
  EXPECT_EQ(send_to(kHostA, make_reply(translated)), "unsolicited");
  deliver(make_reply(ipv4_packet));
  advance_seconds(kUdpExpiryS + kQuarantineEndS);
  EXPECT_EQ(count_hosts(), 0U);
  EXPECT_EQ(count_prefixes(), 2U) << "they keep their counters";
}

TEST_P(Nat64, RuleWithSubscriberAddressesMatchesNoHost) {
  settings.firewall_rules = {{.sources = {make_prefix("224.0.0.0/3"), make_prefix("0.0.0.0/8")}},
                             {.sources = {make_prefix("0.0.0.0/0")}, .destination_ports = {{25, 25}}},
                             {.destination_ports = {{23, 23}}, .notifies_sender = true}};
  deliver_from(kHostA);
  EXPECT_EQ(send_from(kHostA, make_datagram({kServer.address, 25})), "firewall_denied");
  EXPECT_EQ(send_from(kHostA, make_opening(packet::Protocol::kTcp, {kServer.address, 23})),
            "firewall_rejected+reply");
}

TEST_P(Nat64, RuleWithAClassMatchesItsPresentSubscribersInBothDirections) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  nat::SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
  keys.name = "business";
  keys.ipv6_subscribers = {make_ipv6_prefix("2001:db8:100:a00::/56")};
  settings.firewall_rules = {{.direction = nat::RuleDirection::kInbound, .class_name = "business"},
                             {.destination_ports = {{25, 25}}, .class_name = "default"}};
  const Endpoint external_a = deliver_from(kHostA).source;
  const Endpoint external_b = deliver_from(kHostB).source;
  EXPECT_EQ(send_to(kHostA, make_udp(kOtherServer, external_a)), "firewall_denied");
  EXPECT_EQ(send_to(kHostB, make_udp(kOtherServer, external_b)), "pass");
  EXPECT_EQ(send_from(kHostA, make_datagram({kServer.address, 25})), "pass");
  EXPECT_EQ(send_from(kHostB, make_datagram({kServer.address, 25})), "firewall_denied");
  EXPECT_EQ(send(make_udp(kSubscriberA, {kServer.address, 25})), "firewall_denied");

  keys.ipv6_subscribers.clear();
  keys.subscribers = {{kSubscriberA.address, 32}};
  reload_settings();
  EXPECT_EQ(send_to(kHostA, make_udp(kOtherServer, external_a)), "pass");
  EXPECT_EQ(send_from(kHostA, make_datagram({kServer.address, 25})), "pass");  // It is open.
  EXPECT_EQ(send_from(kHostA, make_datagram({kOtherServer.address, 25})), "firewall_denied");
  EXPECT_EQ(send(make_udp(kSubscriberA, {kServer.address, 25})), "pass");
}

TEST_P(Nat64, EndedConnectionPassesNothing) {
  const PacketSpec translated = deliver_from(kHostA);
  end_connection(nat::resolve_host(
      get_state(), {{}, kServer.address, kHostPort, kServer.port, packet::Protocol::kUdp}, kHostA));
  EXPECT_EQ(send_to(kHostA, make_reply(translated)), "unsolicited");
}

}  // namespace
}  // namespace ftnat::test
