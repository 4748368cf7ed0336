// Pools, subscriber classes, and the reloads that change them, the inside prefixes and the filtering.
#include <gmock/gmock.h>

#include <set>

#include "nat/policy/subscriber_drain.h"
#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

constexpr Endpoint kSubscriberC = {{0x64400003}, 40000};
constexpr Endpoint kAddedSubscriber = {{0x0A000001}, 40000};  // 10.0.0.1
constexpr Ipv4Address kBusinessAddress = {0xC6336401};        // 198.51.100.1

Endpoint make_endpoint(Endpoint subscriber, std::uint16_t port) { return {subscriber.address, port}; }

class Classes : public Stateful {
 protected:
  nat::AddressPool& add_pool(const std::string& name, Ipv4Prefix prefix) {
    std::vector<Ipv4Prefix> default_prefixes = list_default_prefixes(settings);
    settings.pools.push_back({.name = name, .prefixes = {prefix}});
    set_external_prefixes(settings, std::move(default_prefixes));
    return settings.pools.back();
  }
  nat::SubscriberClass& add_class(const std::string& name, Ipv4Prefix subscribers) {
    nat::SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
    keys.name = name;
    keys.subscribers = {subscribers};
    return keys;
  }
  Endpoint open_mapping(Endpoint inside) {
    EXPECT_EQ(send(make_udp(inside, kServer), Side::kInside), "pass") << to_string(inside);
    return received.source;
  }
  // The filtering of the mapping `external`, which has sent only to kServer, as RFC 5780 finds it.
  nat::Filtering probe_filtering(Endpoint external) {
    const auto port = static_cast<std::uint16_t>(++probe_count_);
    if (send(make_udp({{0xC0000280 + probe_count_}, port}, external), Side::kOutside) == "pass")
      return nat::Filtering::kEndpointIndependent;
    return send(make_udp({kServer.address, port}, external), Side::kOutside) == "pass"
               ? nat::Filtering::kAddressDependent
               : nat::Filtering::kAddressAndPortDependent;
  }
  // Ends every connection and releases every block.
  void wait_until_drained() {
    for (const double duration_s : {340, 140, 5}) {
      advance_seconds(duration_s);
      get_nat().advance_time(get_time());
    }
  }

 private:
  std::uint32_t probe_count_ = 0;
};
FTNAT_INSTANTIATE_STATEFUL(Classes);

TEST_P(Classes, TheLongestPrefixSelectsThePoolAndTheFiltering) {
  add_pool("business", {kBusinessAddress, 32});
  add_class("gamers", make_prefix("100.64.0.2/31")).filtering = nat::Filtering::kEndpointIndependent;
  nat::SubscriberClass& business = add_class("business", {kSubscriberC.address, 32});
  business.pool = "business";
  business.filtering = nat::Filtering::kAddressDependent;
  const std::array externals = {open_mapping(kSubscriberA), open_mapping(kSubscriberB),
                                open_mapping(kSubscriberC)};
  EXPECT_TRUE(settings.external_prefixes[0].contains(externals[0].address));
  EXPECT_TRUE(settings.external_prefixes[0].contains(externals[1].address));
  EXPECT_EQ(externals[2].address, kBusinessAddress);
  EXPECT_EQ(probe_filtering(externals[0]), nat::Filtering::kAddressAndPortDependent);
  EXPECT_EQ(probe_filtering(externals[1]), nat::Filtering::kEndpointIndependent);
  EXPECT_EQ(probe_filtering(externals[2]), nat::Filtering::kAddressDependent);
  // A hairpin between two pools.
  EXPECT_EQ(deliver(make_udp(kSubscriberC, externals[1])).source, externals[2]);
}

TEST_P(Classes, AFullPoolDoesNotSpillIntoAnother) {
  add_pool("business", {kBusinessAddress, 32}).port_block_size = nat::kDynamicPortCount;
  add_class("business", make_prefix("100.64.0.2/31")).pool = "business";
  EXPECT_EQ(open_mapping(kSubscriberB).address, kBusinessAddress);
  EXPECT_EQ(send(make_udp(kSubscriberC, kServer)), "pool_exhausted+icmp");
  EXPECT_NE(open_mapping(kSubscriberA).address, kBusinessAddress);
  std::set<std::uint32_t> block_sizes;
  for (const nat::NatEvent& event : get_events()) {
    if (event.kind == nat::NatEventKind::kPortsAllocated)
      block_sizes.insert(event.last_port - event.first_port + 1);
  }
  EXPECT_THAT(block_sizes, testing::ElementsAre(64, nat::kDynamicPortCount));
}

TEST_P(Classes, EachHasItsOwnQuotasAndTimeouts) {
  nat::SubscriberClass& keys = add_class("small", {kSubscriberB.address, 32});
  keys.max_ports_per_subscriber = 1;
  keys.timeouts.udp_ms = 8000;
  const Endpoint default_external = open_mapping(kSubscriberA);
  open_mapping(make_endpoint(kSubscriberA, 1));
  const Endpoint class_external = open_mapping(kSubscriberB);
  EXPECT_EQ(send(make_udp(make_endpoint(kSubscriberB, 1), kServer)), "port_quota+icmp");
  advance_seconds(7.9);
  EXPECT_EQ(send(make_udp(kServer, class_external)), "pass");
  advance_seconds(1.2);
  EXPECT_EQ(send(make_udp(kServer, class_external)), "unsolicited");
  EXPECT_EQ(send(make_udp(kServer, default_external)), "pass");
}

TEST_P(Classes, AMovedSubscriberKeepsItsConnectionsAndOpensNewOnesInItsNewPool) {
  const PacketSpec syn = make_request(packet::Protocol::kTcp, kSubscriberA, kServer);
  const PacketSpec syn_ack = make_reply(deliver(syn));
  const PacketSpec ack = make_next_segment(syn, packet::kTcpAck, deliver(syn_ack));
  deliver(ack);
  const Endpoint old_external = open_mapping(kSubscriberA);
  add_pool("business", {kBusinessAddress, 32});
  nat::SubscriberClass& keys = add_class("business", {kSubscriberA.address, 32});
  keys.pool = "business";
  keys.filtering = nat::Filtering::kEndpointIndependent;
  keys.timeouts.tcp_established_ms = 1000;
  reload_settings();
  const Endpoint new_external = open_mapping(make_endpoint(kSubscriberA, 1));
  EXPECT_EQ(new_external.address, kBusinessAddress);
  EXPECT_EQ(probe_filtering(new_external), nat::Filtering::kEndpointIndependent);
  EXPECT_EQ(probe_filtering(old_external), nat::Filtering::kAddressAndPortDependent);
  EXPECT_EQ(deliver(ack).source, syn_ack.destination);
  advance_seconds(100);
  EXPECT_EQ(deliver(make_next_segment(syn_ack, packet::kTcpAck, syn)).destination, kSubscriberA);
  EXPECT_EQ(deliver(make_udp(kSubscriberA, kOtherServer)).source, old_external);  // RFC 4787 REQ-1.

  settings.classes.clear();
  reload_settings();
  EXPECT_EQ(send(make_udp(kServer, new_external)), "pass");
  EXPECT_EQ(probe_filtering(new_external), nat::Filtering::kAddressAndPortDependent);
  EXPECT_EQ(open_mapping(make_endpoint(kSubscriberA, 2)).address, old_external.address);
}

TEST_P(Classes, AnAddressMovesToAnotherPoolWithItsConnections) {
  settings.external_prefixes = {{kFirstExternal, 32}};
  const Endpoint external = open_mapping(kSubscriberA);
  settings.external_prefixes = {{kBusinessAddress, 32}};
  add_pool("moved", {kFirstExternal, 32});
  add_class("moved", {kSubscriberB.address, 32}).pool = "moved";
  reload_settings();
  EXPECT_EQ(open_mapping(kSubscriberB).address, kFirstExternal);
  EXPECT_EQ(open_mapping(make_endpoint(kSubscriberA, 1)).address, kBusinessAddress);
  EXPECT_EQ(deliver(make_udp(kServer, external)).destination, kSubscriberA);
}

TEST_P(Classes, AConnectionDoesNotTakeTheTimeoutsOfALaterClass) {
  add_class("first", {kSubscriberA.address, 32});
  const Endpoint external = open_mapping(kSubscriberA);
  takeover = Takeover::kNone;
  for (std::uint32_t round = 0; round < nat::kMaxClassCount + 10; ++round) {
    settings.classes.clear();
    add_class("class-" + std::to_string(round), {kSubscriberB.address, 32}).timeouts.udp_ms = 1000;
    reload_settings();
  }
  takeover = GetParam().takeover;
  open_mapping(kSubscriberA);
  const Endpoint short_lived_external = open_mapping(kSubscriberB);
  advance_seconds(2);
  EXPECT_EQ(send(make_udp(kServer, external)), "pass");
  EXPECT_EQ(send(make_udp(kServer, short_lived_external)), "unsolicited");
}

TEST_P(Classes, AnExcludedAddressKeepsItsConnectionsAndStaticMappingsAndGetsNoNewOnes) {
  const Endpoint external = open_mapping(kSubscriberA);
  const Endpoint static_external{external.address, 80};
  settings.excluded_addresses = {{external.address, 32}};
  settings.static_mappings = {{packet::Protocol::kUdp, kSubscriberC, static_external}};
  reload_settings();
  EXPECT_EQ(send(make_udp(kServer, external)), "pass");
  EXPECT_EQ(deliver(make_udp(kServer, static_external)).destination, kSubscriberC);
  for (std::uint32_t index = 0; index < 30; ++index)
    EXPECT_NE(open_mapping({{kSubscriberA.address.value + index}, 1}).address, external.address);
  wait_until_drained();
  reload_settings();
  EXPECT_TRUE(get_state().get_policy().is_external(external.address));
  settings.excluded_addresses = {{{external.address.value ^ 1}, 32},
                                 {{(external.address.value ^ 2) & ~1U}, 31}};
  reload_settings();
  EXPECT_EQ(open_mapping(kSubscriberB).address, external.address);
}

TEST_P(Classes, PreferredPairingTakesABlockOfAnotherAddress) {
  settings.external_prefixes = {{kFirstExternal, 31}};
  settings.port_block_size = 32;
  const Endpoint external = open_mapping(kSubscriberA);
  const Ipv4Address address = external.address;
  for (std::uint16_t port = 2; port <= 32; ++port) open_mapping(make_endpoint(kSubscriberA, port));
  for (std::uint32_t port = nat::kFirstDynamicPort; port <= UINT16_MAX; port += 32) {  // The other blocks.
    const auto static_port = static_cast<std::uint16_t>(port);
    if (port / 32 == external.port / 32U) continue;
    settings.static_mappings.push_back(
        {packet::Protocol::kTcp, make_endpoint(kSubscriberC, static_port), {address, static_port}});
  }
  reload_settings();
  EXPECT_EQ(send(make_udp(make_endpoint(kSubscriberA, 1), kServer)), "address_exhausted+icmp");
  settings.pairing = nat::Pairing::kPreferred;
  reload_settings();
  EXPECT_EQ(open_mapping(make_endpoint(kSubscriberA, 1)).address.value, address.value ^ 1);
  EXPECT_EQ(deliver(make_reply(received)).destination, make_endpoint(kSubscriberA, 1));
}

TEST_P(Classes, HeavySubscribersLeaveBlocksForTheirLightNeighbors) {
  constexpr std::uint32_t kHeavyCount = 16;
  layout.max_connections = 70'000;
  settings.external_prefixes = {{kFirstExternal, 32}};
  settings.protocol_quotas[nat::to_quota_index(packet::Protocol::kUdp)].max_ports = 4096;
  open_mapping(kSubscriberA);
  std::size_t refusal_count = 0;
  for (std::uint16_t port = 1; port <= 4096; port += 4) {
    std::vector<TestFrame> frames;
    for (std::uint32_t index = 0; index < 4 * kHeavyCount; ++index) {
      const Endpoint source{{0x64400010 + index / 4}, static_cast<std::uint16_t>(port + index % 4)};
      frames.push_back({build_frame(make_udp(source, kServer)), Side::kInside});
    }
    send_burst(frames);
    refusal_count += std::ranges::count(result.drops, packet::DropReason::kAddressExhausted);
  }
  EXPECT_GT(refusal_count, 0);
  take_over();
  takeover = Takeover::kNone;
  for (std::uint16_t port = 1; port <= 1000; ++port) open_mapping(make_endpoint(kSubscriberA, port));
  open_mapping(kSubscriberB);
}

TEST_P(Classes, TheFilteringOfNewConnectionsChangesByAReload) {
  const Endpoint strict_external = open_mapping(kSubscriberA);
  settings.filtering = nat::Filtering::kEndpointIndependent;
  reload_settings();
  const Endpoint open_external = open_mapping(kSubscriberB);
  EXPECT_EQ(probe_filtering(strict_external), nat::Filtering::kAddressAndPortDependent);
  EXPECT_EQ(probe_filtering(open_external), nat::Filtering::kEndpointIndependent);
  deliver(make_udp(kOtherServer, open_external));
  settings.filtering = nat::Filtering::kAddressDependent;
  reload_settings();
  EXPECT_EQ(probe_filtering(open_mapping(kSubscriberC)), nat::Filtering::kAddressDependent);
  settings.filtering = nat::Filtering::kAddressAndPortDependent;
  reload_settings();
  EXPECT_EQ(probe_filtering(open_external), nat::Filtering::kAddressAndPortDependent);
  EXPECT_EQ(send(make_udp(kOtherServer, open_external)), "pass");
}

TEST_P(Classes, ANewBlockSizeAppliesToAddedAddresses) {
  settings.external_prefixes = {{kFirstExternal, 32}};
  const Endpoint old_external = open_mapping(kSubscriberA);
  settings.port_block_size = 500;
  reload_settings();
  open_mapping(kSubscriberB);
  settings.external_prefixes = {{kBusinessAddress, 32}};
  reload_settings();
  const Endpoint new_external = open_mapping(kSubscriberC);
  EXPECT_EQ(deliver(make_udp(kServer, old_external)).destination, kSubscriberA);
  EXPECT_EQ(deliver(make_udp(kServer, new_external)).destination, kSubscriberC);
  wait_until_drained();
  reload_settings();
  settings.external_prefixes = {{kFirstExternal, 32}};
  reload_settings();
  open_mapping(kSubscriberA);
  std::vector<int> block_sizes;
  for (const nat::NatEvent& event : get_events()) {
    if (event.kind == nat::NatEventKind::kPortsAllocated)
      block_sizes.push_back(event.last_port - event.first_port + 1);
  }
  EXPECT_THAT(block_sizes, testing::ElementsAre(64, 64, 500, 500));
}

TEST_P(Classes, AnInsidePrefixIsAddedBelowTheOthersAndRemovedWhileInUse) {
  const Endpoint first_external = open_mapping(kSubscriberA);
  EXPECT_EQ(send(make_udp(kAddedSubscriber, kServer), Side::kInside), "source_not_inside");
  const std::vector<Ipv4Prefix> first_prefixes = settings.inside_prefixes;
  const std::vector<Ipv4Prefix> both_prefixes = {make_prefix("10.0.0.0/16"), first_prefixes[0]};
  settings.inside_prefixes = both_prefixes;
  settings.filtering = nat::Filtering::kEndpointIndependent;
  reload_settings();
  const Endpoint added_external = open_mapping(kAddedSubscriber);
  EXPECT_EQ(deliver(make_udp(kServer, first_external)).destination, kSubscriberA);

  settings.inside_prefixes = first_prefixes;
  reload_settings();
  EXPECT_EQ(open_mapping(kAddedSubscriber), added_external);
  EXPECT_EQ(deliver(make_udp(kServer, added_external)).destination, kAddedSubscriber);
  EXPECT_EQ(send(make_udp(kAddedSubscriber, kOtherServer), Side::kInside), "source_not_inside");
  EXPECT_EQ(send(make_udp(kOtherServer, added_external)), "unsolicited");
  EXPECT_FALSE(nat::SubscriberDrain().has_drained_range(get_state(), get_state().get_policy()));
  wait_until_drained();
  EXPECT_TRUE(nat::SubscriberDrain().has_drained_range(get_state(), get_state().get_policy()));
  reload_settings();
  EXPECT_FALSE(get_state().get_policy().is_inside(kAddedSubscriber.address));

  settings.inside_prefixes = both_prefixes;
  reload_settings();
  open_mapping(kAddedSubscriber);
  const std::uint32_t subscriber = get_state().get_numbering().find_index(kAddedSubscriber.address).value();
  EXPECT_EQ(get_counter(nat::get_traffic_counter(subscriber, Side::kInside)).packet_count, 3);
}

TEST_P(Classes, AProtocolsQuotaLeavesTheOthersTheirs) {
  for (const auto member : {&nat::Quota::max_ports, &nat::Quota::max_connections}) {
    for (const packet::Protocol limited : kProtocols) {
      settings.protocol_quotas = {};
      settings.protocol_quotas[nat::to_quota_index(limited)].*member = 1;
      start_nat();
      for (const packet::Protocol protocol : kProtocols) {
        deliver(make_request(protocol, kSubscriberA, kServer));
        EXPECT_EQ(send(make_request(protocol, make_endpoint(kSubscriberA, 1), kServer)),
                  protocol != limited                ? "pass"
                  : member == &nat::Quota::max_ports ? "port_quota+icmp"
                                                     : "connection_quota+icmp");
      }
      EXPECT_THAT(get_events(), testing::Contains(testing::Field(&nat::NatEvent::protocol, limited)));
    }
  }
}

TEST_P(Classes, UdpLeavesASixteenthOfEachQuotaByDefault) {
  const nat::NatSettings defaults = settings;
  for (const bool limits_ports : {true, false}) {
    settings = defaults;
    (limits_ports ? settings.max_ports_per_subscriber : settings.max_connections_per_subscriber) = 320;
    start_nat();
    takeover = Takeover::kNone;
    for (std::uint16_t port = 1; port <= 300; ++port) open_mapping(make_endpoint(kSubscriberA, port));
    takeover = GetParam().takeover;
    EXPECT_EQ(send(make_udp(kSubscriberA, kServer)),
              limits_ports ? "port_quota+icmp" : "connection_quota+icmp");
    EXPECT_EQ(send(make_request(packet::Protocol::kTcp, kSubscriberA, kServer)), "pass");
    EXPECT_EQ(send(make_request(packet::Protocol::kIcmp, kSubscriberA, kServer)), "pass");
  }
}

}  // namespace
}  // namespace ftnat::test
