// Pairing, draining and timeouts hold for each new connection and each refresh, through reloads.
#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

class PoolReload : public Stateful {
 protected:
  Ipv4Address find_external_address(std::uint16_t inside_port) {
    return deliver(make_udp({kSubscriberA.address, inside_port}, kServer)).source.address;
  }
  void reload_pool(std::vector<Ipv4Prefix> prefixes) {
    settings.external_prefixes = std::move(prefixes);
    reload_settings();
  }
};
FTNAT_INSTANTIATE_STATEFUL(PoolReload);

TEST_P(PoolReload, ARestoredAddressKeepsItsSubscribers) {
  const std::vector<Ipv4Prefix> pool = settings.external_prefixes;
  for (const bool uses_other_address : {false, true}) {
    start_nat();
    const Ipv4Address address = find_external_address(1);
    reload_pool({make_prefix("203.0.113.8/32")});
    ASSERT_TRUE(get_nat().get_executor().reserve_ports(1, get_time()));
    if (uses_other_address) deliver(make_udp(kSubscriberA, {kServer.address, 53}));
    advance_seconds(40);
    reload_pool({pool[0], make_prefix("203.0.113.8/32")});
    EXPECT_EQ(find_external_address(2), address);
    settings.external_prefixes = pool;
  }
}

TEST_P(PoolReload, ANewStaticMappingPairsASubscriberWithoutMappings) {
  const Ipv4Address static_address{find_external_address(1).value ^ 1};
  advance_seconds(340);
  settings.static_mappings = {{packet::Protocol::kUdp, kSubscriberA, {static_address, 9}}};
  reload_settings();
  EXPECT_EQ(find_external_address(2), static_address);
}

// An expected failure: it asserts today's result, which is a known issue.
TEST_P(PoolReload, AnOlderMappingSplitsItsSubscriber) {
  const Ipv4Address static_address{find_external_address(1).value ^ 1};
  settings.static_mappings = {{packet::Protocol::kUdp, kSubscriberA, {static_address, 9}}};
  reload_settings();
  EXPECT_NE(find_external_address(1), find_external_address(kSubscriberA.port));
}

TEST_P(PoolReload, AMappingOnARemovedAddressPairsNoSubscriberWithAFullOne) {
  settings.port_block_size = 64512;
  settings.external_prefixes = {make_prefix("203.0.113.0/32")};
  settings.timeouts.port_block_quarantine_ms = 0;
  find_external_address(1);
  reload_pool({make_prefix("203.0.113.2/32")});
  deliver(make_udp(kSubscriberA, {kServer.address, 53}));
  advance_seconds(40);
  advance_seconds(1);
  deliver(make_udp(kSubscriberB, kServer));
  reload_pool({make_prefix("203.0.113.2/31")});
  EXPECT_EQ(find_external_address(2), make_address("203.0.113.3"));
}

TEST_P(PoolReload, ALoweredTimeoutAppliesAtTheNextRefresh) {
  const PacketSpec datagram = make_udp(kSubscriberA, kServer);
  const PacketSpec reply = make_reply(deliver(datagram));
  const PacketSpec unrefreshed_reply = make_reply(deliver(make_udp(kSubscriberB, kServer)));
  const PacketSpec syn = make_request(packet::Protocol::kTcp, kSubscriberA, kServer);
  const PacketSpec syn_ack = make_reply(deliver(syn));
  const PacketSpec ack = make_next_segment(syn, packet::kTcpAck, deliver(syn_ack));
  deliver(ack);
  advance_seconds(1);
  settings.timeouts.udp_ms = settings.timeouts.tcp_established_ms = 8000;
  reload_settings();
  deliver(datagram);
  deliver(ack);
  deliver(unrefreshed_reply);
  advance_seconds(7.9);
  EXPECT_EQ(send(reply), "pass");
  advance_seconds(1.2);
  EXPECT_EQ(send(reply), "unsolicited");
  EXPECT_EQ(send(make_next_segment(syn_ack, packet::kTcpAck, syn)), "unsolicited");
  EXPECT_EQ(send(unrefreshed_reply), "pass");
}

TEST_P(PoolReload, ALoweredTimeoutAppliesToEveryFlowOfOneMillisecond) {
  std::vector<TestFrame> frames(60);
  for (std::uint16_t port = 1; port <= 60; ++port)
    frames[port - 1] = {build_frame(make_udp({kSubscriberA.address, port}, kServer)), Side::kInside};
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    settings.timeouts = {};
    start_nat(seed);
    send_burst(frames);
    advance_seconds(1);
    settings.timeouts.udp_ms = 2000;
    reload_settings();
    send_burst(frames);
    advance_seconds(3);
    get_nat().advance_time(get_time());
    EXPECT_EQ(get_state().slots.get_used_count(), 0);
  }
}

TEST_P(PoolReload, EndingAMappingOnARemovedAddressLeavesTheSubscribersOthersOpen) {
  deliver(make_udp(kSubscriberA, kServer));
  const Ipv4Address address = find_external_address(1);
  reload_pool({make_prefix("203.0.113.8/32")});
  end_connection(packet::make_flow_key(kSubscriberA, kServer, packet::Protocol::kUdp, Side::kInside));
  EXPECT_EQ(deliver(make_udp({kSubscriberA.address, 1}, kOtherServer)).source.address, address);
}

TEST_P(PoolReload, AnEndedMappingLeavesARemovedAddressDespiteItsTraffic) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  const PacketSpec datagram = make_udp(kSubscriberA, kServer);
  const auto end_connection_to = [&](Endpoint server) {
    end_connection(packet::make_flow_key(kSubscriberA, server, packet::Protocol::kUdp, Side::kInside));
  };
  const Endpoint external = deliver(datagram).source;
  end_connection_to(kServer);
  EXPECT_EQ(deliver(datagram).source, external);
  reload_pool({make_prefix("203.0.113.8/32")});
  EXPECT_EQ(deliver(make_udp(kSubscriberA, kOtherServer)).source, external);
  end_connection_to(kServer);
  EXPECT_EQ(send(datagram), "address_draining");
  EXPECT_EQ(send(make_udp(kSubscriberA, kServerOtherPort)), "address_draining");
  EXPECT_EQ(send(make_udp(kServerOtherPort, external)), "address_draining");
  EXPECT_EQ(send(make_udp(kSubscriberA, kOtherServer)), "pass");
  EXPECT_EQ(find_external_address(1), make_address("203.0.113.8"));
  end_connection_to(kOtherServer);
  advance_seconds(3);
  EXPECT_EQ(deliver(datagram).source.address, make_address("203.0.113.8"));
}

TEST_P(PoolReload, AnExpiredRowOnARemovedAddressCanBeEnded) {
  settings.timeouts.udp_ms = 8;
  deliver(make_udp(kSubscriberA, kServer));
  reload_pool({make_prefix("203.0.113.8/32")});
  advance_seconds(0.05);  // The sweeper runs every 125 ms.
  end_connection(packet::make_flow_key(kSubscriberA, kServer, packet::Protocol::kUdp, Side::kInside));
  EXPECT_EQ(send(make_udp(kSubscriberA, kServer)), "address_draining");
}

TEST_P(PoolReload, AnAddedAddressTakesTheIndexOfARetiredOne) {
  for (std::uint32_t round = 0; round < 5; ++round) {
    const Ipv4Address address{kFirstExternal.value + round % 3};
    settings.external_prefixes = {{address, 32}};
    if (round == 0) start_nat();
    reload_settings();
    EXPECT_EQ(find_external_address(round), address);
    deliver(make_reply(received));
    EXPECT_LE(get_state().pool.get_address_count(), 2);
    advance_seconds(200);
    advance_seconds(130);
    reload_settings();
  }
}

}  // namespace
}  // namespace ftnat::test
