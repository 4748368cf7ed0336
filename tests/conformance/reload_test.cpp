// A new connection is judged by the policy in force, whatever row its 5-tuple had before.
#include <gtest/gtest-spi.h>

#include <random>

#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

class Reload : public Stateful {
 protected:
  // Repeats a dropped packet after 1, 2 and 4 s, as a client does.
  std::string send_with_retries(const PacketSpec& spec) {
    std::string verdict = send(spec);
    for (double delay_s = 1; delay_s <= 4 && verdict != "pass"; verdict = send(spec))
      advance_seconds(std::exchange(delay_s, 2 * delay_s));
    return verdict;
  }

  // Leaves a closed row, and returns the next SYN of its 5-tuple.
  PacketSpec open_and_reset() {
    const PacketSpec syn = make_request(packet::Protocol::kTcp, kSubscriberA, kServer);
    const PacketSpec syn_ack = make_reply(deliver(syn));
    deliver(syn_ack);
    deliver(make_next_segment(syn, packet::kTcpAck, syn_ack));
    deliver(make_next_segment(syn, packet::kTcpRst, syn_ack));
    return syn.with(&PacketSpec::sequence, syn.sequence + 100'000);
  }

  void add_server_to_pool() {
    settings.external_prefixes.push_back({kServer.address, 32});
    settings.static_mappings = {{packet::Protocol::kUdp, kSubscriberB, kServer}};
    reload_settings();
  }
};
FTNAT_INSTANTIATE_STATEFUL(Reload);

TEST_P(Reload, ReopenedConnectionFollowsTheExemption) {
  for (const bool is_exempt : {false, true}) {
    settings.exempt_destinations.assign(is_exempt ? 0 : 1, {kServer.address, 32});
    start_nat();
    const PacketSpec syn = open_and_reset();
    settings.exempt_destinations.assign(is_exempt ? 1 : 0, {kServer.address, 32});
    reload_settings();
    ASSERT_EQ(send_with_retries(syn), "pass");
    EXPECT_EQ(received.source == kSubscriberA, is_exempt);
  }
}

TEST_P(Reload, FormerlyExemptHostCannotReopenAConnection) {
  settings.exempt_destinations = {{kServer.address, 32}};
  open_and_reset();
  settings.exempt_destinations.clear();
  reload_settings();
  EXPECT_EQ(send(make_request(packet::Protocol::kTcp, kServer, kSubscriberA)), "unsolicited");
}

TEST_P(Reload, FlowToAnAddedAddressBecomesAHairpin) {
  const PacketSpec datagram = make_udp(kSubscriberA, kServer);
  const Endpoint external = deliver(datagram).source;
  add_server_to_pool();
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(deliver(datagram).destination, kSubscriberB);
    EXPECT_EQ(received.source, external);
  }
}

TEST_P(Reload, ExemptFlowToAnAddedAddressBecomesAHairpin) {
  settings.exempt_destinations = {{kServer.address, 32}};
  const PacketSpec datagram = make_udp(kSubscriberA, kServer);
  deliver(datagram);
  add_server_to_pool();
  ASSERT_EQ(send_with_retries(datagram), "pass");
  EXPECT_EQ(received.destination, kSubscriberB);
  EXPECT_NE(received.source, kSubscriberA);
}

TEST_P(Reload, FragmentsFollowAConnectionWhoseAddressesAreNoLongerAdmitted) {
  constexpr Endpoint kLaterSubscriber = {{0xC0A80001}, 443};  // 192.168.0.1
  settings.exempt_destinations = {{kServer.address, 32}};
  std::vector<std::pair<PacketSpec, Side>> datagrams;
  for (const Endpoint remote : {kServer, kLaterSubscriber}) {
    const PacketSpec request = make_udp(kSubscriberA, remote).with(&PacketSpec::payload, make_payload(64));
    datagrams.emplace_back(request, Side::kInside);
    datagrams.emplace_back(make_reply(deliver(request)), Side::kOutside);
  }
  settings.exempt_destinations.clear();
  settings.inside_prefixes.push_back(make_prefix("192.168.0.0/24"));
  reload_settings();
  take_over();
  for (const auto& [spec, side] : datagrams) {
    send_burst({{build_fragment_frame(spec, 0, 40), side}, {build_fragment_frame(spec, 40, SIZE_MAX), side}});
    EXPECT_EQ(result.frames.size(), 2U) << to_string(spec.source) << " -> " << to_string(spec.destination);
  }
}

TEST_P(Reload, AReorderedFragmentFollowsAFormerlyExemptConnection) {
  settings.exempt_destinations = {{kServer.address, 32}};
  const PacketSpec reply =
      make_reply(deliver(make_udp(kSubscriberA, kServer))).with(&PacketSpec::payload, make_payload(64));
  settings.exempt_destinations.clear();
  reload_settings();
  EXPECT_EQ(send(reply), "pass");
  send_burst({{build_fragment_frame(reply, 40, SIZE_MAX), Side::kOutside},
              {build_fragment_frame(reply, 0, 40), Side::kOutside}});
  EXPECT_EQ(result.frames.size(), 2U);
}

TEST_P(Reload, ExpectedFailureAReorderedFragmentIsDroppedIfItsRemoteAddressHasBecomeAnInsideOne) {
  const PacketSpec request =
      make_udp(kSubscriberA, {make_address("192.168.0.1"), 443}).with(&PacketSpec::payload, make_payload(64));
  const PacketSpec reply = make_reply(deliver(request));
  settings.inside_prefixes.push_back(make_prefix("192.168.0.0/24"));
  reload_settings();
  for (const auto& [spec, side] : {std::pair(request, Side::kInside), std::pair(reply, Side::kOutside)}) {
    send_burst({{build_fragment_frame(spec, 40, SIZE_MAX), side}, {build_fragment_frame(spec, 0, 40), side}});
    const std::size_t emitted_count = result.frames.size();
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(emitted_count, 2U), "emitted_count");
  }
}

// The reference model is `settings` alone: no earlier connection of the 5-tuple has any effect.
TEST_P(Reload, EverySynIsJudgedByTheCurrentSettings) {
  std::minstd_rand random(1);
  const auto draw_bool = [&] { return random() % 2 == 0; };
  PacketSpec syn = make_request(packet::Protocol::kTcp, kSubscriberA, kServer);
  for (int round = 0; round < 25; ++round) {
    SCOPED_TRACE(round);
    const bool is_exempt = draw_bool();
    const bool is_denied = random() % 4 == 0;
    settings.exempt_destinations.assign(is_exempt ? 1 : 0, {kServer.address, 32});
    settings.firewall_rules.assign(1, {.is_allowed = !is_denied});
    settings.timeouts.tcp_transitory_ms = draw_bool() ? 2000 : 240'000;
    settings.timeouts.tcp_closed_ms = draw_bool() ? 2000 : 120'000;
    if (round == 0) start_nat();
    reload_settings();
    syn.sequence += 100'000;
    ASSERT_EQ(send_with_retries(syn), is_denied ? "firewall_denied" : "pass");
    if (is_denied) continue;
    ASSERT_EQ(received.source == kSubscriberA, is_exempt);
    const PacketSpec syn_ack = make_reply(received);
    if (draw_bool()) deliver(syn_ack);
    if (draw_bool())
      deliver(make_next_segment(syn, draw_bool() ? packet::kTcpAck : packet::kTcpRst, syn_ack));
    advance_seconds(static_cast<double>(random() % 4));
  }
}

}  // namespace
}  // namespace ftnat::test
