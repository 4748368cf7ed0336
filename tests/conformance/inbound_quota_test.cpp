// Remote hosts cannot use up the table, a subscriber's quota or its connection rate, or keep its mappings
// open.
#include <gtest/gtest-spi.h>

#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

constexpr std::uint16_t kQuota = 4;

Endpoint get_nth_remote(std::uint16_t index) {
  return {kOtherServer.address, static_cast<std::uint16_t>(2000 + index)};
}

class InboundQuota : public Stateful {
 protected:
  // Starts a NAT in which any port of kOtherServer can reach subscriber A, and returns where. Without a
  // static mapping, that takes one connection.
  Endpoint open_port(packet::Protocol protocol, nat::Filtering filtering) {
    const bool is_static = filtering == nat::Filtering::kAddressAndPortDependent;
    settings.filtering = filtering;
    settings.static_mappings.assign(is_static, {protocol, kSubscriberA, {kFirstExternal, 80}});
    start_nat();
    return deliver(make_request(protocol, kSubscriberA, kOtherServer)).source;
  }

  // The number of new connections that the subscriber can open now.
  int count_own_connections() {
    int count = 0;
    while (count < 3 * kQuota && send(make_udp({kSubscriberA.address, ++last_port_}, kServer)) == "pass")
      ++count;
    return count;
  }

  // Sends first packets until one is refused. The subscriber answers with answer_flags, unless that is 0.
  std::string flood(packet::Protocol protocol, Endpoint external, std::uint8_t answer_flags) {
    for (std::uint16_t index = 0; index < 3 * kQuota; ++index) {
      const PacketSpec request = make_request(protocol, get_nth_remote(index), external);
      if (std::string verdict = send(request); verdict != "pass") return verdict;
      if (answer_flags == 0) continue;
      const PacketSpec answer = make_reply(received).with(&PacketSpec::tcp_flags, answer_flags);
      deliver(answer);
      deliver(make_next_segment(request, packet::kTcpAck,
                                answer.with(&PacketSpec::sequence, 6000)));  // A wrong guess.
    }
    return "pass";
  }

 private:
  std::uint16_t last_port_ = 0;
};
FTNAT_INSTANTIATE_STATEFUL(InboundQuota);

TEST_P(InboundQuota, FloodLeavesTheSubscriberItsWholeQuotaAndRate) {
  const std::pair<packet::Protocol, std::uint8_t> floods[] = {
      {packet::Protocol::kTcp, 0},
      {packet::Protocol::kTcp, kTcpSynAck},
      {packet::Protocol::kTcp, packet::kTcpRst | packet::kTcpAck},
      {packet::Protocol::kUdp, 0},
      {packet::Protocol::kUdp, packet::kTcpAck}};
  const nat::NatSettings defaults = settings;
  for (const auto& [limit, verdict] :
       {std::pair(&nat::NatSettings::max_connections_per_subscriber, "connection_quota"),
        std::pair(&nat::NatSettings::max_connection_rate_per_subscriber, "connection_rate")}) {
    settings = defaults;
    settings.*limit = kQuota;
    for (const nat::Filtering filtering :
         {nat::Filtering::kAddressAndPortDependent, nat::Filtering::kAddressDependent,
          nat::Filtering::kEndpointIndependent}) {
      if (takeover != Takeover::kNone && filtering == nat::Filtering::kAddressDependent) continue;
      for (const auto& [protocol, answer_flags] : floods) {
        EXPECT_EQ(flood(protocol, open_port(protocol, filtering), answer_flags), verdict);
        EXPECT_EQ(count_own_connections(), kQuota - 1)
            << verdict << " " << packet::get_name(protocol) << +answer_flags;
      }
    }
  }
}

TEST_P(InboundQuota, FloodLeavesHalfOfTheFreeEntriesAndAdmitsToOtherSubscribers) {
  constexpr std::uint32_t kFloodedCount = 3;
  layout.max_connections = 40;
  settings.filtering = nat::Filtering::kEndpointIndependent;
  const auto count_passed = [&](std::uint32_t count, const auto& make_packet) {
    std::uint32_t passed_count = 0;
    for (std::uint32_t index = 0; index < count; ++index) passed_count += send(make_packet(index)) == "pass";
    return passed_count;
  };
  for (const std::uint32_t used_count : {4, 20}) {
    start_nat();
    std::vector<Endpoint> externals;
    for (std::uint32_t index = 0; index < used_count; ++index)
      externals.push_back(deliver(make_udp({{kSubscriberA.address.value + index}, 3074}, kServer)).source);
    const std::uint32_t free_count = layout.max_connections - used_count;
    const std::uint32_t inbound_count = count_passed(free_count, [&](std::uint16_t index) {
      return make_udp(get_nth_remote(index), externals[index % kFloodedCount]);
    });
    EXPECT_LE(inbound_count, free_count / 2);
    EXPECT_GE(inbound_count, free_count / 3);
    EXPECT_EQ(send(make_udp(kOtherServer, externals[0])), "inbound_limit");
    EXPECT_EQ(send(make_udp(kOtherServer, externals[kFloodedCount])), "pass");
    EXPECT_EQ(
        count_passed(free_count,
                     [](std::uint16_t index) { return make_udp(kSubscriberA, get_nth_remote(100 + index)); }),
        free_count - inbound_count - 1);
    advance_seconds(400);
    EXPECT_EQ(get_state().get_unverified_count(), 0U);
  }
}

TEST_P(InboundQuota, AFloodOfManySubscribersLeavesRoomForTheOthers) {
  constexpr std::uint32_t kFloodedCount = 12;
  constexpr std::uint32_t kOtherCount = 10;
  takeover = Takeover::kNone;
  layout.max_connections = 2000;
  settings.max_connections_per_subscriber = 500;
  settings.filtering = nat::Filtering::kEndpointIndependent;
  std::vector<Endpoint> externals;
  for (std::uint32_t index = 0; index < kFloodedCount + kOtherCount; ++index)
    externals.push_back(deliver(make_udp({{kSubscriberA.address.value + index}, 3074}, kServer)).source);
  for (std::uint32_t index = 0; index < kFloodedCount; ++index) {
    for (std::uint16_t port = 1; send(make_udp({kOtherServer.address, port}, externals[index])) == "pass";)
      ++port;
  }
  for (std::uint32_t index = kFloodedCount; index < externals.size(); ++index)
    EXPECT_EQ(send(make_udp(kOtherServer, externals[index])), "pass");
  EXPECT_LE(get_state().get_unverified_count(), layout.max_connections / 2);
}

TEST_P(InboundQuota, ExpectedFailureCompleteHandshakesWithManyForwardsFillTheTable) {
  constexpr std::uint16_t kForwardCount = 10;
  layout.max_connections = kForwardCount * kQuota;
  settings.max_connections_per_subscriber = kQuota;
  for (std::uint16_t index = 1; index <= kForwardCount; ++index) {
    settings.static_mappings.push_back(
        {packet::Protocol::kTcp, {{kSubscriberA.address.value + index}, 80}, {kFirstExternal, index}});
  }
  for (const nat::StaticMapping& forward : settings.static_mappings) {
    for (std::uint16_t index = 0; index < kQuota; ++index) {
      const PacketSpec request =
          make_request(packet::Protocol::kTcp, get_nth_remote(index), forward.external);
      if (send(request) != "pass") continue;
      const PacketSpec answer = make_reply(received);
      deliver(answer);
      deliver(make_next_segment(request, packet::kTcpAck, answer));
    }
  }
  advance_seconds(3600);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(send(make_udp(kSubscriberA, kServer)), "pass"), "table_full");
}

TEST_P(InboundQuota, FloodFromFixedSourcesGivesWayToLaterConnections) {
  layout.max_connections = 10;
  settings.timeouts.udp_ms = settings.timeouts.tcp_transitory_ms = 1000;
  for (const auto protocol : {packet::Protocol::kUdp, packet::Protocol::kTcp}) {
    const Endpoint external{kFirstExternal, 80};
    settings.static_mappings = {{protocol, kSubscriberA, external}};
    start_nat();
    std::uint32_t flood_count = 0;
    std::uint32_t outbound_count = 0;
    // Each packet of the flood finds its row live, or expired and not yet removed.
    for (int step = 0; step < 16; ++step, advance_seconds(0.25)) {
      flood_count = outbound_count = 0;
      for (std::uint16_t index = 0; index < 4; ++index)
        flood_count += send(make_request(protocol, get_nth_remote(index), external)) == "pass";
      for (std::uint16_t index = 0; index < 7; ++index)
        outbound_count += send(make_udp(kSubscriberB, get_nth_remote(index))) == "pass";
    }
    EXPECT_EQ(outbound_count, 7U) << packet::get_name(protocol);
    EXPECT_EQ(flood_count, 1U) << packet::get_name(protocol);
  }
}

TEST_P(InboundQuota, CompletedHandshakesCanUseTheWholeTable) {
  layout.max_connections = 10;
  const Endpoint external = open_port(packet::Protocol::kTcp, nat::Filtering::kAddressAndPortDependent);
  for (std::uint16_t index = 1; index < 10; ++index) {
    const PacketSpec syn = make_request(packet::Protocol::kTcp, get_nth_remote(index), external);
    deliver(make_next_segment(syn, packet::kTcpAck, deliver(make_reply(deliver(syn)))));
  }
  EXPECT_EQ(send(make_request(packet::Protocol::kTcp, kServer, external)), "table_full");
}

TEST_P(InboundQuota, CompletedHandshakesCountAndExpiredOnesDoNot) {
  settings.max_connections_per_subscriber = kQuota;
  const Endpoint external = open_port(packet::Protocol::kTcp, nat::Filtering::kAddressAndPortDependent);
  const PacketSpec syn = make_request(packet::Protocol::kTcp, kServer, external);
  deliver(make_next_segment(syn, packet::kTcpAck, deliver(make_reply(deliver(syn)))));
  EXPECT_EQ(flood(packet::Protocol::kTcp, external, kTcpSynAck), "connection_quota");
  EXPECT_EQ(count_own_connections(), kQuota - 2);
  advance_seconds(400);
  EXPECT_EQ(count_own_connections(), kQuota - 1);
}

TEST_P(InboundQuota, ResetsOfTheSubscriberKeepNoMappingOpen) {
  const Endpoint external = open_port(packet::Protocol::kTcp, nat::Filtering::kEndpointIndependent);
  for (std::uint16_t index = 0; index < 2; ++index) {
    advance_seconds(130);
    const PacketSpec syn = deliver(make_request(packet::Protocol::kTcp, get_nth_remote(index), external));
    deliver(make_reply(syn).with(&PacketSpec::tcp_flags, packet::kTcpRst | packet::kTcpAck));
  }
  advance_seconds(15);
  EXPECT_EQ(send(make_request(packet::Protocol::kTcp, get_nth_remote(2), external)), "unsolicited");
}

}  // namespace
}  // namespace ftnat::test
