// Each connection of a logged class has exactly one event in the log.
#include "tests/conformance/nat64_fixture.h"

namespace ftnat::test {
namespace {

TEST_P(Stateful, EachOpeningOfALoggedClassHasOneConnectionEvent) {
  constexpr Endpoint kForward = {kFirstExternal, 80};
  settings.static_mappings = {{packet::Protocol::kUdp, {kSubscriberA.address, 80}, kForward}};
  settings.firewall_rules = {{.destination_ports = {{25, 25}}}};
  nat::SubscriberClass& logged_class = settings.classes.emplace_back(make_class(settings));
  logged_class.name = "logged";
  logged_class.subscribers = {{kSubscriberA.address, 32}};
  logged_class.log_connections = true;
  std::vector<nat::ConnectionEvent> expected;
  const auto open_outbound = [&](const PacketSpec& request) {
    PacketSpec translated = deliver(request);
    expected.push_back({.inside = request.source,
                        .external = translated.source,
                        .remote = request.destination,
                        .protocol = request.protocol});
    return translated;
  };

  // Later packets, a refusal and another class have none.
  const PacketSpec datagram = make_udp(kSubscriberA, kOtherServer);
  deliver(make_reply(open_outbound(datagram)));
  deliver(datagram);
  EXPECT_EQ(send(make_udp(kSubscriberA, {kServer.address, 25})), "firewall_denied");
  deliver(make_udp(kSubscriberB, kServer));
  for (std::uint16_t port = 5000; port < 5010; ++port)
    open_outbound(make_udp({kSubscriberA.address, port}, kServer));

  deliver(make_udp(kServer, kForward));
  expected.push_back({.inside = {kSubscriberA.address, 80},
                      .external = kForward,
                      .remote = kServer,
                      .protocol = packet::Protocol::kUdp,
                      .is_inbound = true});

  // A reset connection is reopened in its row.
  PacketSpec syn = make_request(packet::Protocol::kTcp, kSubscriberA, kServer);
  const PacketSpec syn_ack = make_reply(open_outbound(syn));
  deliver(syn);
  deliver(syn_ack);
  deliver(make_next_segment(syn, packet::kTcpAck, syn_ack));
  deliver(make_next_segment(syn, packet::kTcpRst | packet::kTcpAck, syn_ack));
  syn.sequence += 1'000'000;
  open_outbound(syn);

  // An expired row is revived before its removal.
  const std::uint32_t slot = get_state()
                                 .find_connection(packet::make_flow_key(kSubscriberA, kOtherServer,
                                                                        datagram.protocol, Side::kInside))
                                 .slot;
  advance_seconds(
      static_cast<double>(get_state().connections.load(slot).row.get_remaining_ms(get_time())) / 1000 + 0.01);
  ASSERT_EQ(get_state().connections.load(slot).row.remote_address, kOtherServer.address);
  open_outbound(datagram);

  std::vector<nat::ConnectionEvent> events = get_connection_events();
  for (nat::ConnectionEvent& event : events) event.wall_time_ms = 0;
  EXPECT_EQ(events.size(), expected.size());
  EXPECT_TRUE(events == expected);
}

TEST_P(Nat64, AConnectionEventNamesTheHostAndItsPrefix) {
  settings.log_connections = true;
  const Endpoint external = deliver_from(kHostA).source;
  deliver_from(kSecondHostA);
  deliver_from(kHostA, make_datagram(kOtherServer));
  const std::vector<nat::ConnectionEvent> events = get_connection_events();
  ASSERT_EQ(events.size(), 3U);
  EXPECT_EQ(events[1].ipv6_host, kSecondHostA);
  EXPECT_EQ(nat::format_event_subscriber(events[1]), "2001:db8:100:a00::/56");
  EXPECT_EQ(std::tuple(events[2].ipv6_host, events[2].inside, events[2].external, events[2].remote),
            std::tuple(kHostA, Endpoint{{}, kHostPort}, external, kOtherServer));
}

}  // namespace
}  // namespace ftnat::test
