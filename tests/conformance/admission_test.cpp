// Every opening is judged by the policy in force: in a new row, in an ended or expired one, by a SYN that
// reuses a 5-tuple, and in each row of a hairpin.
#include <gtest/gtest-spi.h>

#include "tests/conformance/nat64_fixture.h"

namespace ftnat::test {
namespace {

class Admission : public Nat64 {
 protected:
  using Protocol = packet::Protocol;
  using Filtering = nat::Filtering;

  static constexpr Endpoint kForward = {kFirstExternal, 80};
  static constexpr double kRowRemovalS = 3;

  nat::SubscriberClass& add_class(const std::string& name, Ipv4Address subscriber) {
    nat::SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
    keys.name = name;
    keys.subscribers = {{subscriber, 32}};
    return keys;
  }
  // Only the guest's own leg of a hairpin matches this rule.
  void deny_guest_hairpins(Ipv4Address guest) {
    add_class("guest", guest);
    settings.firewall_rules = {{.direction = nat::RuleDirection::kOutbound,
                                .destinations = settings.inside_prefixes,
                                .class_name = "guest"}};
  }
  static packet::FlowKey get_outbound_key(const PacketSpec& request) {
    return packet::make_flow_key(request.source, request.destination, request.protocol, Side::kInside);
  }
  void end_flow(const PacketSpec& request) { end_connection(get_outbound_key(request)); }
  nat::Connection get_row(const PacketSpec& request) {
    const auto [slot, version] = get_state().find_connection(get_outbound_key(request));
    return slot == nat::kNoSlot ? nat::Connection() : version.row;
  }
  void reload_filtering(Filtering filtering) {
    settings.filtering = filtering;
    reload_settings();
  }
  // From an address that no earlier packet had.
  std::string send_unsolicited(Endpoint external, Protocol protocol = Protocol::kUdp) {
    return send(make_request(protocol, {{kRouter.value - ++probe_count_}, 999}, external));
  }
  // Returns the SYN-ACK as the server sent it.
  PacketSpec establish_connection(const PacketSpec& syn) {
    PacketSpec syn_ack = make_reply(deliver(syn));
    deliver(syn_ack);
    deliver(make_next_segment(syn, packet::kTcpAck, syn_ack));
    return syn_ack;
  }
  // Returns the verdict on a stranger's packet, after the row of a former full cone has opened again.
  std::string probe_expired_row_after_inbound_opening() {
    settings.filtering = Filtering::kEndpointIndependent;
    settings.timeouts.udp_ms = 8000;
    start_nat();
    advance_seconds(0.01);  // The deadline is within a tick, until whose end the row stays.
    const PacketSpec request = make_udp(kSubscriberA, kServer);
    const PacketSpec reply = make_reply(deliver(request));
    reload_filtering(Filtering::kAddressDependent);
    advance_seconds(8);
    deliver(make_udp(kSubscriberA, kServerOtherPort));
    advance_seconds(1.05);
    deliver(reply);
    deliver(request);
    return send_unsolicited(reply.destination);
  }

 private:
  std::uint32_t probe_count_ = 0;
};
FTNAT_INSTANTIATE_STATEFUL(Admission);

TEST_P(Admission, AHairpinThatPrecedesItsForwardIsJudgedWithItsReceiver) {
  deny_guest_hairpins(kSubscriberA.address);
  constexpr Endpoint kOtherSubscriber = {{0x64400003}, 40000};
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    settings.static_mappings.clear();
    start_nat();
    for (const Endpoint sender : {kSubscriberA, kOtherSubscriber})
      EXPECT_EQ(send(make_request(protocol, sender, kForward)), "unsolicited");
    settings.static_mappings = {{protocol, kSubscriberB, kForward}};
    reload_settings();
    EXPECT_EQ(send(make_request(protocol, kSubscriberA, kForward)), "firewall_denied");
    EXPECT_EQ(get_counter(0).packet_count, 1U);
    EXPECT_EQ(send(make_request(protocol, kOtherSubscriber, kForward)), "pass");
  }
}

TEST_P(Admission, AHoleThatWasPunchedForAnUnknownPeerIsJudgedWhenThatPeerUsesIt) {
  deny_guest_hairpins(kSubscriberA.address);
  const Endpoint guest_external = deliver(make_udp(kSubscriberA, kServer)).source;
  EXPECT_EQ(send(make_udp(kSubscriberA, kForward)), "unsolicited");
  settings.static_mappings = {{Protocol::kUdp, kSubscriberB, kForward}};
  reload_settings();
  EXPECT_EQ(send(make_udp(kSubscriberB, guest_external)), "firewall_denied");
  EXPECT_EQ(send(make_udp(kSubscriberA, kForward)), "firewall_denied");
}

TEST_P(Admission, AnEstablishedHairpinOutlastsALaterDenyRule) {
  settings.static_mappings = {{Protocol::kUdp, kSubscriberB, kForward}};
  const PacketSpec request = make_udp(kSubscriberA, kForward);
  const PacketSpec reply = make_reply(deliver(request));
  deny_guest_hairpins(kSubscriberA.address);
  reload_settings();
  advance_seconds(100);
  EXPECT_EQ(send(reply), "pass");
  EXPECT_EQ(send(request), "pass");
  end_flow(reply);
  EXPECT_EQ(send(request), "firewall_denied");
  EXPECT_TRUE(get_row(request).is_live(get_time()));
}

TEST_P(Admission, APingWithIdentifierZeroLetsNoGreOrEspPassAnIsolationRule) {
  settings.firewall_rules = {{.sources = settings.inside_prefixes, .destinations = settings.inside_prefixes}};
  const Ipv4Address external_a = deliver(make_udp(kSubscriberA, kServer)).source.address;
  Endpoint second{kSubscriberA.address, 0};
  Ipv4Address second_external = external_a;
  while (second_external == external_a && !HasFailure()) {
    ++second.address.value;
    second_external = deliver(make_request(Protocol::kIcmp, second, kServer)).source.address;
  }
  for (const Protocol protocol : {Protocol::kGre, Protocol::kEsp}) {
    EXPECT_EQ(send(make_request(protocol, kSubscriberA, {second_external})), "unsolicited");
    EXPECT_EQ(send(make_request(protocol, second, {external_a})), "firewall_denied");
    EXPECT_EQ(send(make_request(protocol, kSubscriberA, {second_external})), "unsolicited");
  }
}

TEST_P(Admission, AnEndedConnectionDoesNotOpenAgainWithItsOldFiltering) {
  layout.format_level = 0;
  settings.filtering = Filtering::kEndpointIndependent;
  const PacketSpec request = make_udp(kSubscriberA, kServer);
  deliver(request);
  reload_filtering(Filtering::kAddressDependent);
  end_flow(request);
  EXPECT_EQ(send(request), "mapping_removed");
  advance_seconds(kRowRemovalS);
  const Endpoint external = deliver(request).source;
  EXPECT_EQ(send_unsolicited(external), "unsolicited");
  EXPECT_EQ(send(make_udp(kServerOtherPort, external)), "pass");
}

TEST_P(Admission, AnInboundPacketDoesNotOpenAnEndedRowWithItsOldFiltering) {
  layout.format_level = 0;
  settings.filtering = Filtering::kEndpointIndependent;
  const PacketSpec request = make_udp(kSubscriberA, kServer);
  const PacketSpec reply = make_reply(deliver(request));
  reload_filtering(Filtering::kAddressDependent);
  deliver(make_udp(kSubscriberA, kServerOtherPort));
  end_flow(request);
  EXPECT_EQ(send(reply), "mapping_removed");
  advance_seconds(kRowRemovalS);
  EXPECT_EQ(send(reply), "pass");
}

TEST_P(Admission, AnEndedRowOpensAgainAtOnceWithThePresentFiltering) {
  settings.filtering = Filtering::kEndpointIndependent;
  const PacketSpec request = make_udp(kSubscriberA, kServer);
  const Endpoint external = deliver(request).source;
  reload_filtering(Filtering::kAddressDependent);
  end_flow(request);
  EXPECT_EQ(deliver(request).source, external);
  EXPECT_EQ(send_unsolicited(external), "unsolicited");
  EXPECT_EQ(send(make_udp(kServerOtherPort, external)), "pass");
}

TEST_P(Admission, AnInboundPacketOpensAnExpiredRowWithThePresentFiltering) {
  EXPECT_EQ(probe_expired_row_after_inbound_opening(), "unsolicited");
}

TEST_P(Admission, ExpectedFailureAtLevelZeroAnExpiredRowKeepsItsFiltering) {
  layout.format_level = 0;
  const std::string verdict = probe_expired_row_after_inbound_opening();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdict, "unsolicited"), "verdict");
}

TEST_P(Admission, ATupleThatIsReusedWithoutACloseTakesThePresentFiltering) {
  for (const Side opener : {Side::kInside, Side::kOutside}) {
    for (const Filtering old_filtering :
         {Filtering::kEndpointIndependent, Filtering::kAddressAndPortDependent}) {
      settings.filtering = old_filtering;
      start_nat();
      const PacketSpec syn = make_request(Protocol::kTcp, kSubscriberA, kServer);
      const Endpoint external = establish_connection(syn).destination;
      reload_filtering(Filtering::kAddressDependent);
      if (opener == Side::kInside) {
        deliver(syn.with(&PacketSpec::sequence, syn.sequence + 100'000'000));
      } else {
        const PacketSpec syn_ack = make_reply(deliver(make_request(Protocol::kTcp, kServer, external)));
        // The SYN alone may be forged.
        EXPECT_EQ(get_row(syn).get_filtering(), old_filtering);
        deliver(syn_ack.with(&PacketSpec::sequence, syn.sequence + 100'000'000));
      }
      EXPECT_EQ(send_unsolicited(external, Protocol::kTcp), "unsolicited");
      EXPECT_EQ(send(make_request(Protocol::kTcp, kServerOtherPort, external)), "pass");
    }
  }
}

TEST_P(Admission, AnEndedConnectionOfAForwardOpensAgainAtOnceAfterAChangeOfFiltering) {
  settings.static_mappings = {{Protocol::kUdp, kSubscriberA, kForward}};
  const PacketSpec request = make_udp(kSubscriberA, kServer);
  deliver(request);
  reload_filtering(Filtering::kAddressDependent);
  end_flow(request);
  EXPECT_EQ(send(request), "pass");
}

TEST_P(Admission, AReusedTupleDoesNotKeepItsOldFiltering) {
  layout.format_level = 0;
  settings.filtering = Filtering::kEndpointIndependent;
  const PacketSpec syn = make_request(Protocol::kTcp, kSubscriberA, kServer);
  const PacketSpec syn_ack = establish_connection(syn);
  reload_filtering(Filtering::kAddressDependent);
  const PacketSpec next_syn = syn.with(&PacketSpec::sequence, syn.sequence + 100'000'000);
  deliver(make_next_segment(syn, packet::kTcpRst, syn_ack));
  EXPECT_EQ(send(next_syn), "mapping_removed");
  advance_seconds(kRowRemovalS);
  EXPECT_EQ(send_unsolicited(deliver(next_syn).source, Protocol::kTcp), "unsolicited");
}

TEST_P(Admission, AChangeOfFilteringRefusesNoSynOfALiveConnection) {
  const PacketSpec syn = make_request(Protocol::kTcp, kSubscriberA, kServer);
  establish_connection(syn);
  reload_filtering(Filtering::kAddressDependent);
  EXPECT_EQ(send(syn.with(&PacketSpec::sequence, syn.sequence + 100'000'000)), "pass");
}

TEST_P(Admission, ADuplicateSynDoesNotEndAHalfClosedConnectionWhoseExemptionHasChanged) {
  const PacketSpec syn = make_request(Protocol::kTcp, kSubscriberA, kServer);
  const PacketSpec syn_ack = establish_connection(syn);
  deliver(make_next_segment(syn, packet::kTcpFin | packet::kTcpAck, syn_ack));
  settings.exempt_destinations = {{kServer.address, 32}};
  reload_settings();
  EXPECT_EQ(send(syn), "invalid_destination");
  EXPECT_EQ(send(make_next_segment(syn_ack, packet::kTcpAck, syn)), "pass");
}

TEST_P(Admission, ARowThatOpensAgainTakesTheTimeoutsOfThePresentClass) {
  const PacketSpec datagram = make_udp(kSubscriberA, kServer);
  const PacketSpec syn = make_request(Protocol::kTcp, kSubscriberA, kServer);
  deliver(datagram);
  deliver(make_next_segment(syn, packet::kTcpRst, establish_connection(syn)));
  nat::Timeouts& timeouts = add_class("brief", kSubscriberA.address).timeouts;
  timeouts.udp_ms = timeouts.tcp_transitory_ms = 8000;
  reload_settings();
  end_flow(datagram);
  for (const PacketSpec& request : {datagram, syn.with(&PacketSpec::sequence, syn.sequence + 100'000'000)}) {
    deliver(request);
    EXPECT_EQ(get_row(request).get_remaining_ms(get_time()), 9000) << packet::get_name(request.protocol);
  }
}

TEST_P(Admission, EndedConnectionsOpenAgainOnlyWithinTheQuotas) {
  constexpr std::uint16_t kFlowCount = 6;
  constexpr std::uint32_t kQuota = 2;
  const nat::NatSettings initial_settings = settings;
  for (const auto& [quota, next_server, refusal] :
       {std::tuple(&nat::NatSettings::max_connections_per_subscriber, kServer, "connection_quota+icmp"),
        {&nat::NatSettings::max_ports_per_subscriber, kServer, "port_quota+icmp"},
        {&nat::NatSettings::max_ports_per_subscriber, kOtherServer, "port_quota+icmp"}}) {
    settings = initial_settings;
    start_nat();
    const auto make_flow = [](std::uint16_t port, Endpoint server) {
      return make_udp({kSubscriberA.address, port}, server);
    };
    for (std::uint16_t port = 1; port <= kFlowCount; ++port) deliver(make_flow(port, kServer));
    settings.*quota = kQuota;
    reload_settings();
    for (std::uint16_t port = 1; port <= kFlowCount; ++port) end_flow(make_flow(port, kServer));
    for (std::uint16_t port = 1; port <= kFlowCount; ++port)
      EXPECT_EQ(send(make_flow(port, next_server)), refusal);
    advance_seconds(kRowRemovalS);
    for (std::uint16_t port = 1; port <= kFlowCount; ++port)
      EXPECT_EQ(send(make_flow(port, next_server)), port <= kQuota ? "pass" : refusal);
    // At the quota, a row does not count against itself.
    end_flow(make_flow(1, next_server));
    EXPECT_EQ(send(make_flow(1, next_server)), "pass");
  }
}

TEST_P(Admission, AnEndedConnectionDoesNotOpenAgainFromAnAddressThatIsInsideNow) {
  constexpr Endpoint kRemote = {{0x0A000001}, 443};  // 10.0.0.1
  settings.static_mappings = {{Protocol::kUdp, kSubscriberA, kForward}};
  const PacketSpec request = make_udp(kRemote, kForward);
  const PacketSpec reply = make_reply(deliver(request));
  settings.inside_prefixes.insert(settings.inside_prefixes.begin(), make_prefix("10.0.0.0/24"));
  reload_settings();
  EXPECT_EQ(send(request, Side::kOutside), "pass");
  end_flow(reply);
  EXPECT_EQ(send(request, Side::kOutside), "inside_source_from_outside");
}

TEST_P(Admission, AFullConeThatAStrictModeHasClosedStaysClosed) {
  settings.filtering = Filtering::kEndpointIndependent;
  const Endpoint external_a = deliver(make_udp(kSubscriberA, kServer)).source;
  const Endpoint external_b = deliver(make_udp(kSubscriberB, kServer)).source;
  const Endpoint host_external = deliver_from(kHostA).source;
  nat::SubscriberClass& keys = add_class("strict", kSubscriberA.address);
  keys.filtering = Filtering::kAddressAndPortDependent;
  keys.ipv6_subscribers = {make_ipv6_prefix("2001:db8:100:a00::/56")};
  reload_settings();
  settings.classes.clear();
  for (int reload_count = 0; reload_count < 2; ++reload_count) {
    reload_filtering(Filtering::kAddressDependent);
    EXPECT_EQ(send_unsolicited(external_a), "unsolicited");
    EXPECT_EQ(send_unsolicited(host_external), "unsolicited");
    EXPECT_EQ(send_unsolicited(external_b), "pass");  // It has never had the strict mode.
  }
  deliver(make_udp(kSubscriberA, kOtherServer));
  EXPECT_EQ(send(make_udp({kOtherServer.address, 1}, external_a)), "pass");
  reload_filtering(Filtering::kEndpointIndependent);
  EXPECT_EQ(send_unsolicited(external_a), "pass");
}

// Release 0.5.0 rejects a policy with that section.
TEST_P(Admission, FormatLevelZeroRemembersNoFilteringMode) {
  layout.format_level = 0;
  start_nat();
  reload_filtering(Filtering::kAddressDependent);
  EXPECT_TRUE(get_state().get_policy().get_data().closed_cones == nat::ClosedCones());
}

TEST_P(Admission, ExpectedFailureAtFormatLevelZeroAClosedFullConeOpensAgain) {
  layout.format_level = 0;
  settings.filtering = Filtering::kEndpointIndependent;
  const Endpoint external = deliver(make_udp(kSubscriberA, kServer)).source;
  reload_filtering(Filtering::kAddressAndPortDependent);
  EXPECT_EQ(send_unsolicited(external), "unsolicited");
  reload_filtering(Filtering::kAddressDependent);
  const std::string verdict = send_unsolicited(external);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdict, "unsolicited"), "verdict");
}

TEST_P(Admission, AHostOfAnOldSubscriberOpensConnectionsUnderItsOwnClass) {
  deliver_from(kHostA);
  deliver_from(kSecondHostA);
  settings.nat64.subscriber_prefix_length = 64;
  nat::SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
  keys.name = "blocked";
  keys.ipv6_subscribers = {make_ipv6_prefix("2001:db8:100:a01::/64")};
  settings.firewall_rules = {{.class_name = "blocked"}};
  reload_settings();
  EXPECT_EQ(send_from(kSecondHostA, make_datagram()), "pass");
  EXPECT_EQ(send_from(kSecondHostA, make_datagram(kOtherServer)), "firewall_denied");
  EXPECT_EQ(send_from(kHostA, make_datagram(kOtherServer)), "pass");
  settings.classes.clear();
  settings.firewall_rules.clear();
  settings.nat64.inside_prefixes = {make_ipv6_prefix("2001:db8:100:a00::/64")};
  reload_settings();
  EXPECT_EQ(send_from(kSecondHostA, make_datagram(kOtherServer)), "source_not_inside");
}

TEST_P(Admission, AnEndpointThatGetsAForwardOpensNoConnectionOnItsOldMapping) {
  deliver(make_udp(kSubscriberA, kServer));
  takeover = Takeover::kNone;  // The set is local to one primary.
  const nat::StaticMapping forward{Protocol::kUdp, kSubscriberA, kForward};
  get_state().closed_mappings.close_mappings({.added = {forward}, .displacing = {forward}});
  EXPECT_EQ(send(make_udp(kSubscriberA, kOtherServer)), "mapping_removed");
  EXPECT_EQ(send(make_udp(kSubscriberA, kServer)), "pass");
}

TEST_P(Admission, GreDoesNotTakeAnAddressThatIsBecomingStatic) {
  const Ipv4Address external = deliver(make_udp(kSubscriberA, kServer)).source.address;
  takeover = Takeover::kNone;  // The set is local to one primary.
  get_state().closed_mappings.close_mappings(
      {.added = {nat::make_static_address(kSubscriberB.address, external)}});
  for (const Endpoint sender : {kSubscriberA, kSubscriberB})
    EXPECT_EQ(send(make_request(Protocol::kGre, sender, kServer)), "mapping_removed");
  get_state().closed_mappings.reopen_mappings();
  EXPECT_EQ(send(make_request(Protocol::kGre, kSubscriberA, kServer)), "pass");
}

}  // namespace
}  // namespace ftnat::test
