// Port ranges, port forwards and static addresses.
#include <gmock/gmock.h>

#include "base/errors.h"
#include "nat/policy/port_forwards.h"
#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

using testing::HasSubstr;

constexpr Ipv4Address kStaticExternal{kFirstExternal.value + 3};
constexpr packet::Protocol kSctp{132};
constexpr std::array kAllProtocols = {packet::Protocol::kTcp,
                                      packet::Protocol::kUdp,
                                      packet::Protocol::kIcmp,
                                      packet::Protocol::kGre,
                                      packet::Protocol::kEsp,
                                      kSctp,
                                      kUdpLite};

class StaticMappings : public Stateful {
 protected:
  void use_static_address() {
    settings.static_mappings = {nat::make_static_address(kSubscriberA.address, kStaticExternal)};
  }
  void set_forwards(const std::vector<nat::StaticMapping>& forwards) { get_nat().reload(settings, forwards); }
  void expire_connections(double seconds) {
    advance_seconds(seconds);
    get_nat().advance_time(get_time());
  }
  // The error of `action`, or "".
  static std::string get_error(const std::function<void()>& action) try {
    action();
    return "";
  } catch (const InputError& error) {
    return error.what();
  }
};
FTNAT_INSTANTIATE_STATEFUL(StaticMappings);

TEST_P(StaticMappings, RangeMapsEachPortAndNoOther) {
  settings.static_mappings = {
      {packet::Protocol::kUdp, {kSubscriberA.address, 8000}, {kFirstExternal, 1000}, 99}};
  for (const std::uint16_t offset : {0, 24, 99}) {
    const Endpoint inside{kSubscriberA.address, static_cast<std::uint16_t>(8000 + offset)};
    const Endpoint external{kFirstExternal, static_cast<std::uint16_t>(1000 + offset)};
    EXPECT_EQ(deliver(make_udp(kServer, external)).destination, inside);
    EXPECT_EQ(deliver(make_udp(inside, kOtherServer)).source, external);
  }
  EXPECT_EQ(send(make_udp(kServer, {kFirstExternal, 999})), "unsolicited");
  EXPECT_EQ(send(make_udp(kServer, {kFirstExternal, 1100})), "unsolicited");
  EXPECT_EQ(send(make_request(packet::Protocol::kTcp, kServer, {kFirstExternal, 1000})), "unsolicited");
  EXPECT_GE(deliver(make_udp({kSubscriberA.address, 8100}, kServer)).source.port, 1152);
  const nat::NatEvent event = get_events().at(0);
  EXPECT_EQ(std::tuple(event.first_port, event.last_port, event.protocol),
            std::tuple(1000, 1099, packet::Protocol::kUdp));
}

TEST_P(StaticMappings, EveryBlockOfARangeIsKeptFromOthersUntilItsQuarantineEnds) {
  settings.external_prefixes = {{kFirstExternal, 32}};
  settings.port_block_size = 20'000;  // The ports from 61024 on are in no block.
  start_nat();
  set_forwards({{packet::Protocol::kTcp, {kSubscriberA.address, 1}, {kFirstExternal, 41'000}, 24'000}});
  EXPECT_LT(deliver(make_udp(kSubscriberA, kServer)).source.port, 21'024);
  EXPECT_EQ(send(make_udp(kSubscriberB, kServer)), "pool_exhausted+icmp");
  set_forwards({});
  expire_connections(119);
  EXPECT_EQ(send(make_udp(kSubscriberB, kServer)), "pool_exhausted+icmp");
  expire_connections(6);
  EXPECT_GE(deliver(make_udp(kSubscriberB, kServer)).source.port, 21'024);
}

TEST_P(StaticMappings, ForwardSurvivesAReloadAndTheFileMayAdoptIt) {
  const nat::StaticMapping forward{packet::Protocol::kUdp, kSubscriberA, {kFirstExternal, 80}};
  start_nat();
  set_forwards({forward});
  settings.max_ports_per_subscriber = 99;
  reload_settings();
  EXPECT_EQ(deliver(make_udp(kServer, forward.external)).destination, kSubscriberA);
  settings.static_mappings = {forward};
  reload_settings();
  EXPECT_THAT(get_state().get_policy().get_data().port_forwards, testing::IsEmpty());
  EXPECT_EQ(deliver(make_udp(kOtherServer, forward.external)).destination, kSubscriberA);
  EXPECT_EQ(get_events().size(), 1);
}

TEST_P(StaticMappings, ConflictsAreRefusedAndChangeNothing) {
  const nat::StaticMapping forward{
      packet::Protocol::kUdp, {kSubscriberA.address, 80}, {kFirstExternal, 80}, 9};
  const Endpoint dynamic = deliver(make_udp(kSubscriberB, kServer)).source;
  set_forwards({forward});
  const auto add_forward = [&](Endpoint inside, Endpoint external, std::uint16_t extra_port_count = 0) {
    return get_error([&] {
      set_forwards({forward, {packet::Protocol::kUdp, inside, external, extra_port_count}});
    });
  };
  EXPECT_THAT(add_forward({kSubscriberB.address, 1}, {kFirstExternal, 89}),
              HasSubstr("external port in common"));
  EXPECT_THAT(add_forward({kSubscriberA.address, 70}, {kFirstExternal, 1}, 10),
              HasSubstr("inside port in common"));
  EXPECT_THAT(add_forward({kSubscriberB.address, 39'990}, {kFirstExternal, 1}, 10),
              HasSubstr("port forward: 100.64.0.2:40000 still has connections"));
  EXPECT_THAT(add_forward({kSubscriberB.address, 1}, {dynamic.address, 1000}, 39'000),
              HasSubstr("is in a port block that subscriber 100.64.0.2 holds"));
  EXPECT_THAT(add_forward(kServer, {kFirstExternal, 1}), HasSubstr("needs 192.0.2.1 in nat.inside_prefixes"));
  const auto reload_with = [&](auto member, auto value) {
    nat::NatSettings next = settings;
    next.*member = {value};
    return get_error([&] { get_nat().reload(next); });
  };
  EXPECT_THAT(reload_with(&nat::NatSettings::external_prefixes, make_prefix("198.51.100.0/30")),
              HasSubstr("udp 203.0.113.0:80-89 -> 100.64.0.1:80-89 needs 203.0.113.0 in a pool"));
  EXPECT_THAT(reload_with(&nat::NatSettings::static_mappings,
                          nat::make_static_address(kSubscriberA.address, kStaticExternal)),
              HasSubstr("inside port in common"));
  EXPECT_EQ(get_state().get_policy().get_static_mappings(), std::vector{forward});
}

TEST_P(StaticMappings, ChosenPortsAreFreeAndOnTheSubscribersAddress) {
  const Ipv4Address address = deliver(make_udp(kSubscriberA, kServer)).source.address;
  std::vector<nat::StaticMapping> forwards;
  const auto add_forward = [&](nat::StaticMapping requested) {
    forwards.push_back(nat::choose_external_endpoint(get_state(), requested, get_time()));
    set_forwards(forwards);
    return forwards.back().external;
  };
  EXPECT_EQ(add_forward({packet::Protocol::kTcp, {kSubscriberA.address, 80}, {}, 9}),
            (Endpoint{address, 65'526}));
  EXPECT_EQ(add_forward({packet::Protocol::kUdp, kSubscriberB, {address}}), (Endpoint{address, 65'525}));
  forwards.pop_back();
  set_forwards(forwards);
  // The block of the removed one is in quarantine.
  EXPECT_EQ(add_forward({packet::Protocol::kUdp, {kSubscriberA.address, 80}}), (Endpoint{address, 65'471}));
  EXPECT_THAT(get_error([&] {
                add_forward({packet::Protocol::kTcp, {kSubscriberB.address, 1}, {address}, 65'000});
              }),
              HasSubstr("has no 65001 consecutive free ports"));
}

TEST_P(StaticMappings, StaticAddressPassesEveryProtocolFromEitherSide) {
  use_static_address();
  for (const packet::Protocol protocol : kAllProtocols) {
    SCOPED_TRACE(packet::get_name(protocol));
    const PacketSpec request = make_request(protocol, kSubscriberA, kServer);
    const PacketSpec sent = deliver(request);
    EXPECT_EQ(sent.source, (Endpoint{kStaticExternal, request.source.port}));
    EXPECT_EQ(deliver(make_reply(sent)).destination, request.source);
    const PacketSpec inbound = make_request(protocol, kOtherServer, {kStaticExternal, 22});
    const PacketSpec arrived = deliver(inbound);
    EXPECT_EQ(arrived.destination, (Endpoint{kSubscriberA.address, inbound.destination.port}));
    EXPECT_EQ(deliver(make_reply(arrived)).source, inbound.destination);
  }
  EXPECT_EQ(get_counter(nat::get_traffic_counter(1, Side::kOutside)).packet_count, 2 * kAllProtocols.size());
  EXPECT_EQ(send(make_request(kSctp, kSubscriberB, kServer)), "unsupported_protocol");
  EXPECT_EQ(send(make_request(kSctp, kServer, {kFirstExternal})), "unsupported_protocol");
  const nat::NatEvent event = get_events().at(0);
  EXPECT_EQ(std::tuple(event.inside_address, event.first_port, event.last_port, event.protocol),
            std::tuple(kSubscriberA.address, 0, 65'535, packet::Protocol::kNone));
}

TEST_P(StaticMappings, LaterPacketOfAProtocolWithoutPortsIsSteady) {
  use_static_address();
  const PacketSpec sent = deliver(make_request(packet::Protocol::kEsp, kSubscriberA, kServer));
  const std::uint64_t digest = get_state().compute_digest();
  deliver(make_reply(sent).with(&PacketSpec::payload, ByteVector{}));
  deliver(make_request(packet::Protocol::kEsp, kSubscriberA, kServer));
  EXPECT_EQ(get_state().compute_digest(), digest);
  expire_connections(299);
  EXPECT_EQ(get_state().slots.get_used_count(), 1);
  expire_connections(42);
  EXPECT_EQ(get_state().slots.get_used_count(), 0);
}

TEST_P(StaticMappings, HairpinReachesAStaticAddress) {
  use_static_address();
  for (const packet::Protocol protocol : kProtocols) {
    const PacketSpec arrived = deliver(make_request(protocol, kSubscriberB, {kStaticExternal, 22}));
    EXPECT_EQ(arrived.destination.address, kSubscriberA.address);
    EXPECT_NE(arrived.source.address, kStaticExternal);
    const PacketSpec reply = deliver(make_reply(arrived));
    EXPECT_EQ(reply.source.address, kStaticExternal);
    EXPECT_EQ(reply.destination, kSubscriberB);
  }
  EXPECT_EQ(send(make_request(packet::Protocol::kIcmp, kSubscriberA, {kFirstExternal})), "unsolicited");
}

TEST_P(StaticMappings, ErrorsAboutEveryProtocolOfAStaticAddressPass) {
  use_static_address();
  for (const packet::Protocol protocol : kAllProtocols) {
    SCOPED_TRACE(packet::get_name(protocol));
    const PacketSpec inbound = make_request(protocol, kServer, {kStaticExternal, 22});
    const PacketSpec arrived = deliver(inbound);
    EXPECT_TRUE(is_translated_to(
        make_icmp_error(kSubscriberA.address, 11, 0, arrived),
        make_icmp_error(kStaticExternal, 11, 0, inbound.with(&PacketSpec::ttl, arrived.ttl))));
    const PacketSpec reply = make_reply(arrived);
    const PacketSpec sent = deliver(reply);
    EXPECT_TRUE(is_translated_to(make_icmp_error(kRouter, 3, 4, sent),
                                 make_icmp_error(kRouter, 3, 4, reply.with(&PacketSpec::ttl, sent.ttl))));
  }
}

TEST_P(StaticMappings, FragmentsOfEveryProtocolReachAStaticAddress) {
  use_static_address();
  for (const packet::Protocol protocol : {packet::Protocol::kIcmp, packet::Protocol::kEsp, kUdpLite}) {
    const PacketSpec datagram =
        make_request(protocol, kServer, {kStaticExternal}).with(&PacketSpec::payload, make_payload(100));
    const PacketSpec expected =
        datagram.with(&PacketSpec::destination, Endpoint{kSubscriberA.address}).with(&PacketSpec::ttl, 63);
    take_over();
    send_frame(build_fragment_frame(datagram, 48, SIZE_MAX), Side::kOutside);
    send_frame(build_fragment_frame(datagram, 0, 48), Side::kOutside);
    ASSERT_EQ(result.frames.size(), 2) << packet::get_name(protocol);
    EXPECT_EQ(result.frames[0].bytes, build_fragment_frame(expected, 0, 48));
    EXPECT_EQ(result.frames[1].bytes, build_fragment_frame(expected, 48, SIZE_MAX));
  }
}

TEST_P(StaticMappings, FirewallJudgesEveryProtocolOfAStaticAddress) {
  use_static_address();
  settings.firewall_rules = {{.is_allowed = true, .protocol = packet::Protocol::kEsp},
                             {.is_allowed = true, .destination_ports = {{0, 22}}},
                             {.direction = nat::RuleDirection::kInbound}};
  for (const packet::Protocol protocol : kAllProtocols) {
    const bool is_allowed = protocol == packet::Protocol::kTcp || protocol == packet::Protocol::kUdp ||
                            protocol == packet::Protocol::kEsp;
    EXPECT_EQ(send(make_request(protocol, kServer, {kStaticExternal, 22})),
              is_allowed ? "pass" : "firewall_denied");
    deliver(make_reply(deliver(make_request(protocol, kSubscriberA, kOtherServer))));
  }
}

TEST_P(StaticMappings, NoOtherSubscriberGetsAStaticAddressUntilItsQuarantineEnds) {
  settings.external_prefixes = {{kStaticExternal, 32}};
  settings.exempt_destinations = {{kOtherServer.address, 32}};
  settings.timeouts.udp_ms = 10'000;
  use_static_address();
  deliver(make_udp(kSubscriberA, kServer));
  EXPECT_EQ(send(make_udp(kSubscriberB, kServer)), "pool_exhausted+icmp");
  settings.static_mappings.clear();
  EXPECT_THAT(get_error([&] { reload_settings(); }),
              HasSubstr("nat.static_address: 100.64.0.1 still has connections"));
  expire_connections(15);
  deliver(make_udp(kSubscriberA, kOtherServer));  // An exempt connection is no obstacle.
  reload_settings();
  expire_connections(119);
  EXPECT_EQ(send(make_udp(kSubscriberB, kServer)), "pool_exhausted+icmp");
  expire_connections(6);
  EXPECT_EQ(deliver(make_udp(kSubscriberB, kServer)).source.address, kStaticExternal);
  use_static_address();
  EXPECT_THAT(get_error([&] { reload_settings(); }), HasSubstr("add the address to excluded_addresses"));
}

}  // namespace
}  // namespace ftnat::test
