// GRE and ESP on shared addresses.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/errors.h"
#include "nat/policy/policy_change.h"
#include "nat/subscriber_id.h"
#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

PacketSpec make_esp(Endpoint source, Endpoint destination) {
  return make_request(packet::Protocol::kEsp, source, destination);
}

class Portless : public Stateful {
 protected:
  void use_one_address() { settings.external_prefixes = {{kFirstExternal, 32}}; }
  void pass_time(double seconds) {
    advance_seconds(seconds);
    get_nat().advance_time(get_time());
  }
  void check_replay() {
    const auto digest = get_state().compute_digest();
    takeover = Takeover::kReplay;
    take_over();
    EXPECT_EQ(get_state().compute_digest(), digest);
  }
  // Its ESP connection on the first address ends 5 s before the return.
  void move_subscriber_to_other_pool() {
    use_one_address();
    const PacketSpec request = make_esp(kSubscriberA, kServer);
    deliver(request);
    settings.pools = {{.name = "other", .prefixes = {make_prefix("198.51.100.1/32")}}};
    set_external_prefixes(settings, {{kFirstExternal, 32}});
    nat::SubscriberClass keys = make_class(settings);
    keys.name = keys.pool = "other";
    keys.subscribers = {{kSubscriberA.address, 32}};
    settings.classes = {keys};
    reload_settings();
    end_connection(
        packet::make_flow_key(request.source, request.destination, request.protocol, Side::kInside));
    pass_time(5);
    EXPECT_EQ(deliver(request).source.address, make_address("198.51.100.1"));
  }
};
FTNAT_INSTANTIATE_STATEFUL(Portless);

TEST_P(Portless, GreAndEspUseTheSubscribersAddress) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  const Ipv4Address address = deliver(make_udp(kSubscriberA, kServer)).source.address;
  for (const packet::Protocol protocol : {packet::Protocol::kGre, packet::Protocol::kEsp}) {
    EXPECT_EQ(send(make_request(protocol, kServer, {address})), "unsolicited");
    const PacketSpec sent = deliver(make_request(protocol, kSubscriberA, kServer));
    EXPECT_EQ(sent.source.address, address);
    EXPECT_EQ(deliver(make_reply(sent)).destination.address, kSubscriberA.address);
    EXPECT_EQ(send(make_request(protocol, kOtherServer, {address})), "unsolicited");
  }
  // The first of them pairs the subscriber too.
  const Ipv4Address other_address = deliver(make_esp(kSubscriberB, kOtherServer)).source.address;
  EXPECT_EQ(deliver(make_udp(kSubscriberB, kServer)).source.address, other_address);
}

TEST_P(Portless, OneSubscriberOfAnAddressHasARemoteHostAtATime) {
  use_one_address();
  const PacketSpec reply = make_reply(deliver(make_esp(kSubscriberA, kServer)));
  EXPECT_EQ(send(make_esp(kSubscriberB, kServer)), "remote_in_use");
  deliver(make_esp(kSubscriberB, kOtherServer));
  deliver(make_request(packet::Protocol::kGre, kSubscriberB, kServer));
  pass_time(299);
  EXPECT_EQ(deliver(reply).destination.address, kSubscriberA.address);
  EXPECT_EQ(send(make_esp(kSubscriberB, kServer)), "remote_in_use");
  pass_time(42);
  EXPECT_EQ(send(reply), "unsolicited");
  pass_time(115);  // The remote host rests for port_block_quarantine.
  EXPECT_EQ(send(make_esp(kSubscriberB, kServer)), "remote_in_use");
  EXPECT_EQ(send(reply), "unsolicited");
  pass_time(5);
  deliver(make_esp(kSubscriberB, kServer));
  EXPECT_EQ(deliver(reply).destination.address, kSubscriberB.address);
  std::vector<std::pair<nat::NatEventKind, Ipv4Address>> holders;
  for (const nat::NatEvent& stored : get_events()) {
    const nat::NatEvent event = nat::unpack_event(nat::pack_event(stored));
    EXPECT_EQ(std::tuple(event.external_address, event.first_port, event.last_port),
              std::tuple(kFirstExternal, 0, 0));
    if (event.protocol == packet::Protocol::kEsp && event.remote_address == kServer.address)
      holders.emplace_back(event.kind, event.inside_address);
  }
  EXPECT_THAT(holders,
              testing::ElementsAre(std::pair(nat::NatEventKind::kPortsAllocated, kSubscriberA.address),
                                   std::pair(nat::NatEventKind::kPortsReleased, kSubscriberA.address),
                                   std::pair(nat::NatEventKind::kPortsAllocated, kSubscriberB.address)));
}

TEST_P(Portless, DiagnosticsAttributeAnOutsideFrameByItsRemoteAddress) {
  use_one_address();
  deliver(make_esp(kSubscriberA, kServer));
  deliver(make_esp(kSubscriberB, kOtherServer));
  const auto find_holder = [&](packet::Protocol protocol, Endpoint remote) {
    return nat::find_endpoint_holder(
        get_state(), get_state().get_policy(),
        packet::make_flow_key({kFirstExternal}, {remote.address}, protocol, Side::kOutside));
  };
  EXPECT_EQ(find_holder(packet::Protocol::kEsp, kServer),
            nat::SubscriberId::from_address(kSubscriberA.address));
  EXPECT_EQ(find_holder(packet::Protocol::kEsp, kOtherServer),
            nat::SubscriberId::from_address(kSubscriberB.address));
  EXPECT_EQ(find_holder(packet::Protocol::kGre, kServer), std::nullopt);
}

TEST_P(Portless, OnlyTheOpeningIsAConnectionRecord) {
  settings.log_connections = true;
  const PacketSpec sent = deliver(make_esp(kSubscriberA, kServer));
  pass_time(461);
  const std::vector<nat::ConnectionEvent> events = get_connection_events();
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(std::tuple(events[0].inside.address, events[0].external.address, events[0].remote.address),
            std::tuple(kSubscriberA.address, sent.source.address, kServer.address));
  EXPECT_EQ(get_events().size(), 2);
}

TEST_P(Portless, NoPacketLeavesBeforeTheDisksHaveItsConnection) {
  start_nat();
  nat::Executor& executor = get_nat().get_executor();
  executor.set_durable_batch(get_nat().get_log().get_last_batch());
  const packet::FlowInput input{packet::make_flow_key({kSubscriberA.address}, {kServer.address},
                                                      packet::Protocol::kGre, Side::kInside)};
  const nat::Decision decision = executor.process(input, get_time(), /*may_create=*/true);
  EXPECT_EQ(decision.drop_reason, packet::DropReason::kDiskWait);
  get_nat().seal_batch();
  executor.set_durable_batch(decision.required_batch);
  EXPECT_EQ(executor.process(input, get_time(), /*may_create=*/true).drop_reason, packet::DropReason::kNone);
}

TEST_P(Portless, ARecoveryKeepsTheRemoteHostFromOthersForOneMoreTimeout) {
  use_one_address();
  deliver(make_esp(kSubscriberA, kServer));
  pass_time(330);
  get_nat().start_recovery_quarantine();  // The lost tail may have had a refresh.
  pass_time(330);
  EXPECT_EQ(send(make_esp(kSubscriberB, kServer)), "remote_in_use");
  pass_time(12);
  deliver(make_esp(kSubscriberB, kServer));
}

TEST_P(Portless, ARecoveryKeepsTheRemoteHostOfAnEndedConnectionToo) {
  use_one_address();
  const PacketSpec request = make_esp(kSubscriberA, kServer);
  const auto key =
      packet::make_flow_key(request.source, request.destination, request.protocol, Side::kInside);
  deliver(request);
  end_connection(key);
  get_nat().advance_time(get_time());
  get_nat().start_recovery_quarantine();  // The lost tail may have opened it again.
  pass_time(330);
  EXPECT_EQ(send(make_esp(kSubscriberB, kServer)), "remote_in_use");
  deliver(request);
  end_connection(key);  // No lost packet follows this one.
  pass_time(119);
  EXPECT_EQ(send(make_esp(kSubscriberB, kServer)), "remote_in_use");
  pass_time(5);
  deliver(make_esp(kSubscriberB, kServer));
}

TEST_P(Portless, ARestingRemoteHostServesItsLastSubscriber) {
  const PacketSpec request = make_esp(kSubscriberA, kServer);
  const Ipv4Address address = deliver(request).source.address;
  pass_time(400);
  const PacketSpec sent = deliver(request);
  EXPECT_EQ(sent.source.address, address);
  EXPECT_EQ(deliver(make_reply(sent)).destination.address, kSubscriberA.address);
}

TEST_P(Portless, AnExemptionEndsTheRestOfARemoteHost) {
  const PacketSpec request = make_esp(kSubscriberA, kServer);
  deliver(request);
  pass_time(341);
  settings.exempt_destinations = {{kServer.address, 32}};
  reload_settings();
  pass_time(2);
  EXPECT_EQ(deliver(request).source.address, kSubscriberA.address);
}

TEST_P(Portless, AnExpiredConnectionDoesNotReopenOnARemovedAddress) {
  use_one_address();
  const PacketSpec request = make_esp(kSubscriberA, kServer);
  deliver(request);
  pass_time(341);
  settings.external_prefixes = {make_prefix("198.51.100.1/32")};
  reload_settings();
  pass_time(2);
  EXPECT_EQ(deliver(make_udp(kSubscriberA, kServer)).source.address, make_address("198.51.100.1"));
  EXPECT_EQ(deliver(request).source.address, make_address("198.51.100.1"));
}

TEST_P(Portless, ExpectedFailureAtLevelZeroARecoveryLetsAnExpiredConnectionReopenOnARemovedAddress) {
  layout.format_level = 0;
  use_one_address();
  const PacketSpec request = make_esp(kSubscriberA, kServer);
  deliver(request);
  pass_time(330);
  get_nat().start_recovery_quarantine();
  pass_time(11);
  settings.external_prefixes = {make_prefix("198.51.100.1/32")};
  reload_settings();
  pass_time(2);
  const Ipv4Address ike_address = deliver(make_udp(kSubscriberA, kServer)).source.address;
  const Ipv4Address esp_address = deliver(request).source.address;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(esp_address, ike_address), "esp_address");
}

// RFC 6888 REQ-11.
TEST_P(Portless, ExpectedFailureARemoteHostInUseCausesNoIcmpError) {
  use_one_address();
  deliver(make_esp(kSubscriberA, kServer));
  const std::string verdict = send(make_esp(kSubscriberB, kServer));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdict, "remote_in_use+icmp"), "\"remote_in_use\"");
}

// RFC 5508 REQ-4. A GRE header has 4 bytes or more.
TEST_P(Portless, ExpectedFailureAnIcmpErrorThatQuotesAWholeShortGrePacketIsDropped) {
  const auto translate_error = [&](std::size_t payload_bytes) {
    const PacketSpec request = make_request(packet::Protocol::kGre, kSubscriberA, kServer)
                                   .with(&PacketSpec::payload, make_payload(payload_bytes));
    send_frame(build_frame(make_icmp_error(kRouter, 3, 1, deliver(request))), Side::kOutside);
    return result.frames.size();
  };
  EXPECT_EQ(translate_error(8), 1U);
  const std::size_t emitted_count = translate_error(4);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(emitted_count, 1U), "emitted_count");
}

TEST_P(Portless, ARemoteHostRestsIfItsSubscriberMustLeaveTheAddress) {
  move_subscriber_to_other_pool();
  pass_time(110);
  EXPECT_EQ(send(make_esp(kSubscriberB, kServer)), "remote_in_use");
  pass_time(6);
  EXPECT_EQ(deliver(make_esp(kSubscriberB, kServer)).source.address, kFirstExternal);
  check_replay();
}

// The row would keep the subscriber's tunnel from its new address.
TEST_P(Portless, ExpectedFailureAtLevelZeroARemoteHostDoesNotRestIfItsSubscriberMustLeaveTheAddress) {
  layout.format_level = 0;
  move_subscriber_to_other_pool();
  const std::string verdict = send(make_esp(kSubscriberB, kServer));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdict, "remote_in_use"), "verdict");
}

TEST_P(Portless, AtLevelZeroAnExpiredRowKeepsItsRemoteHost) {
  layout.format_level = 0;
  use_one_address();
  deliver(make_esp(kSubscriberA, kServer));
  pass_time(456);
  EXPECT_EQ(send(make_esp(kSubscriberB, kServer)), "remote_in_use");
  pass_time(5);
  deliver(make_esp(kSubscriberB, kServer));
}

TEST_P(Portless, ARemoteHostRestsIfItsSubscriberGetsAStaticAddress) {
  const Ipv4Address static_address = make_address("198.51.100.1");
  use_one_address();
  const PacketSpec request = make_esp(kSubscriberA, kServer);
  deliver(request);
  pass_time(341);
  settings.external_prefixes.push_back({static_address, 32});
  std::ranges::sort(settings.external_prefixes, {}, &Ipv4Prefix::address);
  settings.static_mappings = {nat::make_static_address(kSubscriberA.address, static_address)};
  reload_settings();
  EXPECT_EQ(deliver(request).source.address, static_address);
  pass_time(115);
  EXPECT_EQ(send(make_esp(kSubscriberB, kServer)), "remote_in_use");
  pass_time(5);
  deliver(make_esp(kSubscriberB, kServer));
  check_replay();
}

// A reload that gives the subscriber a static address waits for the removal of that row.
TEST_P(Portless, AnEndedRowBecomesARestInAFullTable) {
  layout.max_connections = 20;
  use_one_address();
  const PacketSpec request = make_esp(kSubscriberA, kServer);
  const packet::FlowKey key =
      packet::make_flow_key(request.source, request.destination, request.protocol, Side::kInside);
  deliver(request);
  for (std::uint16_t port = 1; port < 20; ++port) deliver(make_udp({kSubscriberB.address, port}, kServer));
  const PacketSpec excess_request = make_udp({kSubscriberB.address, 20}, kServer);
  EXPECT_EQ(send(excess_request), "table_full+icmp");
  end_connection(key);
  pass_time(5);
  EXPECT_EQ(get_state().find_connection(key).slot, nat::kNoSlot);
  EXPECT_EQ(get_state().slots.get_used_count(), 20U);
  EXPECT_EQ(send(excess_request), "table_full+icmp");
  EXPECT_EQ(send(make_esp(kSubscriberB, kServer)), "remote_in_use");
  check_replay();
}

// A reload that gives the subscriber a static address waits for that removal.
TEST_P(Portless, ExpectedFailureAnEndedRowStaysIfALoweredLimitLeavesNoSlotForItsRest) {
  constexpr std::uint32_t kLoweredLimit = 20;
  use_one_address();
  const PacketSpec request = make_esp(kSubscriberA, kServer);
  const packet::FlowKey key =
      packet::make_flow_key(request.source, request.destination, request.protocol, Side::kInside);
  deliver(request);
  for (std::uint32_t port = 1; port < 2 * nat::get_max_slot_count(kLoweredLimit); ++port)
    deliver(make_udp({kSubscriberB.address, static_cast<std::uint16_t>(port)}, kServer));
  settings.max_connections = kLoweredLimit;
  reload_settings();
  end_connection(key);
  pass_time(5);
  const bool is_removed = get_state().find_connection(key).slot == nat::kNoSlot;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_removed), "is_removed");
  EXPECT_EQ(send(make_esp(kSubscriberB, kServer)), "remote_in_use");
}

TEST_P(Portless, ARestingRemoteHostKeepsNoSubscriberOnAFullAddress) {
  use_one_address();
  settings.port_block_size = 32'256;
  settings.max_ports_per_subscriber = 32'256;
  deliver(make_esp(kSubscriberA, kServer));
  pass_time(341);
  for (const std::uint32_t offset : {10, 11})
    deliver(make_udp({{kSubscriberA.address.value + offset}, 1000}, kServer));
  settings.external_prefixes = {{kFirstExternal, 31}};
  reload_settings();
  EXPECT_NE(deliver(make_udp(kSubscriberA, kServer)).source.address, kFirstExternal);
}

TEST_P(Portless, ASecondConnectionProlongsTheRest) {
  use_one_address();
  const PacketSpec request = make_esp(kSubscriberA, kServer);
  for (int round = 0; round < 2; ++round) {
    deliver(request);
    end_connection(
        packet::make_flow_key(request.source, request.destination, request.protocol, Side::kInside));
    pass_time(5);
    pass_time(95);
  }
  EXPECT_EQ(send(make_esp(kSubscriberB, kServer)), "remote_in_use");
  pass_time(25);
  EXPECT_EQ(get_state().slots.get_used_count(), 0U);
  check_replay();
}

TEST_P(Portless, ALiveConnectionKeepsItsSubscriberPaired) {
  settings.external_prefixes = {make_prefix("203.0.113.0/26")};
  const Ipv4Address address = deliver(make_udp(kSubscriberA, kServer)).source.address;
  for (int round = 0; round < 4; ++round) {
    for (int step = 0; step < 4; ++step) {
      ASSERT_EQ(deliver(make_esp(kSubscriberA, kServer)).source.address, address);
      pass_time(200);  // The mapping expires, and then its block is released.
    }
    ASSERT_EQ(deliver(make_udp(kSubscriberA, kServer)).source.address, address) << "round " << round;
  }
}

TEST_P(Portless, TheyFollowAStaticMappingRatherThanAnUnusedBlock) {
  const Ipv4Address old_address = deliver(make_udp(kSubscriberA, kServer)).source.address;
  pass_time(345);
  const Endpoint inside{kSubscriberA.address, 500};
  const Ipv4Address address{old_address.value ^ 1};
  settings.static_mappings = {{packet::Protocol::kUdp, inside, {address, 500}}};
  reload_settings();
  EXPECT_EQ(deliver(make_udp(inside, kServer)).source.address, address);
  EXPECT_EQ(deliver(make_esp(kSubscriberA, kServer)).source.address, address);
  EXPECT_EQ(deliver(make_udp(kSubscriberA, kServer)).source.address, address);
}

TEST_P(Portless, AnAddressDrainsOnlyWithoutThem) {
  use_one_address();
  const PacketSpec request = make_esp(kSubscriberA, kServer);
  deliver(request);
  settings.static_mappings = {nat::make_static_address(kSubscriberB.address, kFirstExternal)};
  EXPECT_THAT([&] { reload_settings(); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("has GRE or ESP connections")));
  settings.static_mappings.clear();
  settings.external_prefixes = {make_prefix("198.51.100.1/32")};
  reload_settings();
  EXPECT_EQ(deliver(request).source.address, kFirstExternal);
  EXPECT_FALSE(nat::has_drained_address(get_state(), get_state().get_policy(), get_time()));
  end_connection(packet::make_flow_key(request.source, request.destination, request.protocol, Side::kInside));
  EXPECT_EQ(send(request), "address_draining");
  pass_time(5);
  EXPECT_EQ(deliver(request).source.address, make_address("198.51.100.1"));
  pass_time(110);  // The remote host rests like a block.
  EXPECT_FALSE(nat::has_drained_address(get_state(), get_state().get_policy(), get_time()));
  pass_time(8);
  EXPECT_TRUE(nat::has_drained_address(get_state(), get_state().get_policy(), get_time()));
}

TEST_P(Portless, RulesQuotasAndExemptionsApply) {
  settings.firewall_rules = {{.protocol = packet::Protocol::kGre}};
  settings.exempt_destinations = {{kRouter, 32}};
  settings.protocol_quotas[nat::to_quota_index(packet::Protocol::kUdp)].max_connections = 2;
  EXPECT_EQ(send(make_request(packet::Protocol::kGre, kSubscriberA, kServer)), "firewall_denied");
  const PacketSpec exempt = deliver(make_esp(kSubscriberA, {kRouter}));
  EXPECT_EQ(exempt.source.address, kSubscriberA.address);
  deliver(make_reply(exempt));
  deliver(make_esp(kSubscriberA, kServer));
  EXPECT_EQ(send(make_esp(kSubscriberA, kOtherServer)), "connection_quota+icmp");
}

TEST_P(Portless, ErrorsAndFragmentsReachTheSubscriber) {
  const PacketSpec request = make_esp(kSubscriberA, kServer).with(&PacketSpec::payload, make_payload(100));
  const PacketSpec sent = deliver(request);
  EXPECT_TRUE(is_translated_to(make_icmp_error(kRouter, 3, 4, sent),
                               make_icmp_error(kRouter, 3, 4, request.with(&PacketSpec::ttl, sent.ttl))));
  const PacketSpec arrived = deliver(make_reply(sent));
  send_frame(build_fragment_frame(make_reply(sent), 48, SIZE_MAX), Side::kOutside);
  send_frame(build_fragment_frame(make_reply(sent), 0, 48), Side::kOutside);
  ASSERT_EQ(result.frames.size(), 2);
  EXPECT_EQ(result.frames[1].bytes, build_fragment_frame(arrived, 48, SIZE_MAX));
}

}  // namespace
}  // namespace ftnat::test
