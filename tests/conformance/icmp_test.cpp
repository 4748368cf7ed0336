// ICMP queries and errors, TTL and MTU: RFC 5508, and RFC 4787 REQ-12 and REQ-13.
#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

// The subscriber, and access routers with an inside, a private, a public and a pool address.
constexpr std::array<Ipv4Address, 5> kInsideReporters = {
    {kSubscriberA.address, {0x644000FE}, {0x0A000001}, kRouter, kFirstExternal}};

// What the subscriber should see quoted: its own packet, with the TTL that it had at the reporter.
PacketSpec restore_source(const PacketSpec& translated, Endpoint source) {
  return translated.with(&PacketSpec::source, source);
}

TEST_P(Stateful, QueryIdentifiersAreMappedLikePorts) {
  settings.external_prefixes = {make_prefix("203.0.113.0/32")};
  for (const std::uint8_t type : {8, 13, 17}) {  // Echo, timestamp, address mask.
    const auto deliver_query = [&](Endpoint source) {
      return deliver(
          make_request(packet::Protocol::kIcmp, source, kServer).with(&PacketSpec::icmp_type, type));
    };
    const PacketSpec from_a = deliver_query(kSubscriberA);
    const PacketSpec from_b = deliver_query(kSubscriberB);
    EXPECT_NE(from_a.source, from_b.source);
    EXPECT_EQ(deliver(make_reply(from_a)).destination, kSubscriberA);
    EXPECT_EQ(deliver(make_reply(from_b)).destination, kSubscriberB);
  }
}

TEST_P(Conformance, QueriesTowardThePoolAndRepliesFromSubscribersAreDropped) {
  const Endpoint external = deliver(make_request(packet::Protocol::kIcmp, kSubscriberA, kServer)).source;
  EXPECT_EQ(send(make_request(packet::Protocol::kIcmp, {kServer.address, external.port}, external)),
            "unsolicited");
  EXPECT_EQ(send(make_request(packet::Protocol::kIcmp, kSubscriberB, external)), "unsolicited");
  EXPECT_EQ(send(make_reply(make_request(packet::Protocol::kIcmp, kServer, kSubscriberA))), "icmp_no_state");
}

TEST_P(Stateful, InboundErrorHasItsQuoteRestored) {
  for (const packet::Protocol protocol : kProtocols) {
    const PacketSpec sent = deliver(make_request(protocol, kSubscriberA, kServer));
    for (const std::uint8_t type : {3, 11, 12}) {
      EXPECT_TRUE(is_translated_to(make_icmp_error(kRouter, type, 0, sent),
                                   make_icmp_error(kRouter, type, 0, restore_source(sent, kSubscriberA))));
    }
  }
}

TEST_P(Stateful, OutboundErrorHasItsQuoteRestoredAndHidesTheReporter) {
  for (const packet::Protocol protocol : kProtocols) {
    const PacketSpec sent = deliver(make_request(protocol, kSubscriberA, kServer));
    const PacketSpec reply = deliver(make_reply(sent));
    const PacketSpec expected =
        make_icmp_error(sent.source.address, 3, 3, reply.with(&PacketSpec::destination, sent.source));
    for (const Ipv4Address reporter : kInsideReporters)
      EXPECT_TRUE(is_translated_to(make_icmp_error(reporter, 3, 3, reply), expected, Side::kInside));
  }
}

TEST_P(Stateful, InboundErrorFromAnyAddressPassesAndShowsNoInsideSource) {
  const PacketSpec sent = deliver(make_request(packet::Protocol::kTcp, kSubscriberA, kServer));
  const Ipv4Address pool_address = make_address("203.0.113.3");
  const std::pair<Ipv4Address, Ipv4Address> sent_and_shown_reporters[] = {
      {make_address("10.0.0.1"), make_address("10.0.0.1")},
      {pool_address, pool_address},
      {kSubscriberA.address, kFirstExternal},
      {kSubscriberB.address, kFirstExternal},
      {Ipv4Address{}, kFirstExternal}};
  for (const auto& [reporter, shown_reporter] : sent_and_shown_reporters) {
    EXPECT_TRUE(is_translated_to(make_icmp_error(reporter, 3, 4, sent),
                                 make_icmp_error(shown_reporter, 3, 4, restore_source(sent, kSubscriberA)),
                                 Side::kOutside));
  }
}

TEST_P(Stateful, ErrorAboutAnExemptConnectionHidesAnInsideReporter) {
  settings.exempt_destinations = {{kServer.address, 32}};
  const PacketSpec reply = deliver(make_reply(deliver(make_udp(kSubscriberA, kServer))));
  for (const Ipv4Address reporter : kInsideReporters) {
    EXPECT_TRUE(is_translated_to(make_icmp_error(reporter, 3, 4, reply),
                                 make_icmp_error(kSubscriberA.address, 3, 4, reply), Side::kInside));
  }
}

TEST_P(Stateful, FragmentationNeededWithAnyQuoteLengthKeepsItsMtu) {
  const PacketSpec sent = deliver(make_request(packet::Protocol::kTcp, kSubscriberA, kServer));
  // 8 bytes of TCP, just short of its checksum, just including it, and an odd length.
  for (const std::size_t quoted_bytes : {28, 36, 38, 39}) {
    const auto make_error = [&](const PacketSpec& quoted) {
      return make_icmp_error(kRouter, 3, 4, quoted, quoted_bytes)
          .with(&PacketSpec::icmp_sequence_or_mtu, 1420);
    };
    EXPECT_TRUE(is_translated_to(make_error(sent), make_error(restore_source(sent, kSubscriberA))));
  }
  EXPECT_EQ(send(make_icmp_error(kRouter, 3, 4, sent, 27)), "malformed");
}

TEST_P(Stateful, ErrorSkipsQuotedOptionsAndKeepsAZeroUdpChecksum) {
  PacketSpec request = make_udp(kSubscriberA, kServer);
  request.ip_options = {7, 7, 4, 0, 0, 0, 0, 0};
  request.has_udp_checksum = false;
  const PacketSpec sent = deliver(request);
  EXPECT_TRUE(is_translated_to(make_icmp_error(kRouter, 11, 0, sent),
                               make_icmp_error(kRouter, 11, 0, restore_source(sent, kSubscriberA))));
}

TEST_P(Conformance, ErrorNeedsItsOwnAndTheQuotedIpChecksumButNotTheQuotedTransportChecksum) {
  const PacketSpec sent = deliver(make_udp(kSubscriberA, kServer));
  const auto corrupt_quote = [](const PacketSpec& quoted, std::size_t offset) {
    PacketSpec error = make_icmp_error(kRouter, 3, 3, quoted);
    error.payload[offset] ^= 1;
    return error;
  };
  ByteVector frame = build_frame(make_icmp_error(kRouter, 3, 3, sent));
  frame.back() ^= 1;
  send_frame(frame, Side::kOutside);
  EXPECT_EQ(result.drops, std::vector{packet::DropReason::kIcmpBadChecksum});
  EXPECT_EQ(send(corrupt_quote(sent, 8)), "icmp_bad_checksum");
  EXPECT_TRUE(
      is_translated_to(corrupt_quote(sent, 30), corrupt_quote(restore_source(sent, kSubscriberA), 30)));
}

TEST_P(Stateful, ErrorAboutNoConnectionIsDroppedSilently) {
  const PacketSpec sent = deliver(make_udp(kSubscriberA, kServer));
  const PacketSpec error = make_icmp_error(kRouter, 3, 3, sent);
  EXPECT_EQ(send(make_icmp_error(kRouter, 3, 3, sent.with(&PacketSpec::destination, kOtherServer))),
            "icmp_no_state");
  EXPECT_EQ(send(make_icmp_error(kSubscriberB.address, 3, 3, make_udp(kServer, kSubscriberB))),
            "icmp_no_state");
  EXPECT_EQ(send(error.with(&PacketSpec::destination, Endpoint{{sent.source.address.value ^ 1}})),
            "malformed");
  EXPECT_EQ(send(error.with(&PacketSpec::ttl, 1)), "ttl_expired");
  // A quote matches only on the side that its packet left by.
  EXPECT_EQ(send(error, Side::kInside), "icmp_no_state");
  EXPECT_EQ(send(make_icmp_error(kRouter, 3, 3, make_udp(kSubscriberA, kServer))), "icmp_no_state");
  EXPECT_EQ(send(make_icmp_error(kRouter, 3, 3, make_udp(kServer, kSubscriberA))), "icmp_no_state");
  EXPECT_EQ(send(make_icmp_error(kRouter, 3, 3, make_udp(kServerOtherPort, kSubscriberA)), Side::kInside),
            "icmp_no_state");
}

TEST_P(Stateful, ErrorsNeitherRefreshNorDelete) {
  settings.timeouts = {.tcp_transitory_ms = 80'000, .udp_ms = 80'000, .icmp_ms = 80'000};
  for (const packet::Protocol protocol : kProtocols) {
    const PacketSpec sent = deliver(make_request(protocol, kSubscriberA, kServer));
    const PacketSpec reply = deliver(make_reply(sent));
    advance_seconds(70);
    for (const PacketSpec& error :
         {make_icmp_error(kServer.address, 3, 3, sent), make_icmp_error(kSubscriberA.address, 3, 3, reply)}) {
      take_over();
      send_frame(build_frame(error), get_ingress(error));
      EXPECT_EQ(std::pair(result.frames.size(), result.drops.size()), std::pair(1UL, 0UL));
    }
    advance_seconds(10);
    EXPECT_EQ(send(make_reply(sent)), "pass");
    advance_seconds(10);
    EXPECT_EQ(send(make_reply(sent)), "unsolicited");
  }
}

TEST_P(Stateful, ErrorsHairpin) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  for (const packet::Protocol protocol : {packet::Protocol::kUdp, packet::Protocol::kTcp}) {
    const Endpoint external_b = deliver(make_request(protocol, kSubscriberB, kServer)).source;
    const PacketSpec request = make_request(protocol, kSubscriberA, external_b);
    const PacketSpec delivered = deliver(request);
    for (const Ipv4Address reporter : kInsideReporters) {
      EXPECT_TRUE(is_translated_to(
          make_icmp_error(reporter, 3, 3, delivered),
          make_icmp_error(external_b.address, 3, 3, request.with(&PacketSpec::ttl, 63)), Side::kInside));
    }
  }
}

TEST_P(Stateful, ErrorFromTheOutsideAboutAHairpinIsDropped) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  const Endpoint external_b = deliver(make_udp(kSubscriberB, kServer)).source;
  const Endpoint external_a = deliver(make_udp(kSubscriberA, external_b)).source;
  EXPECT_EQ(send(make_icmp_error(kRouter, 3, 3, make_udp(external_a, external_b))), "icmp_no_state");
}

TEST_P(Stateful, ExpiredTtlGetsTimeExceededAndOpensNothing) {
  const PacketSpec request = make_udp(kSubscriberA, kServer).with(&PacketSpec::vlan_ether_types, {0x8100});
  for (const std::uint8_t ttl : {0, 1}) {
    EXPECT_EQ(send(request.with(&PacketSpec::ttl, ttl)), "ttl_expired+icmp");
    EXPECT_TRUE(has_sent_error(kFirstExternal, packet::kTtlExceeded, request.with(&PacketSpec::ttl, ttl)));
  }
  EXPECT_TRUE(get_events().empty());
  const PacketSpec reply = make_reply(deliver(request.with(&PacketSpec::ttl, 2))).with(&PacketSpec::ttl, 1);
  EXPECT_EQ(send(reply), "ttl_expired+icmp");
  EXPECT_TRUE(has_sent_error(reply.destination.address, packet::kTtlExceeded, reply));
}

TEST_P(Conformance, GeneratedErrorsAreRateLimitedForEachDestinationAndMessage) {
  const auto count_errors = [&](const PacketSpec& spec) {
    std::uint64_t error_count = 0;
    for (int index = 0; index < 200; ++index) error_count += send(spec).ends_with("+icmp");
    return error_count;
  };
  const PacketSpec expired = make_udp(kSubscriberA, kServer).with(&PacketSpec::ttl, 1);
  EXPECT_EQ(count_errors(expired), 50U);
  EXPECT_EQ(count_errors(expired.with(&PacketSpec::source, kSubscriberB)), 50U);
  EXPECT_EQ(count_errors(make_udp(kSubscriberA, kServer)
                             .with(&PacketSpec::payload, make_payload(2000))
                             .with(&PacketSpec::dont_fragment, true)),
            50U);
  advance_seconds(0.5);
  EXPECT_EQ(count_errors(expired), 25U);
}

TEST_P(Conformance, GeneratedErrorsAreRateLimitedInTotal) {
  std::uint64_t error_count = 0;
  for (std::uint32_t index = 0; index < 8000; ++index) {
    const Endpoint source = {{settings.inside_prefixes[0].address.value + index % 256}, 1};
    error_count += send(make_udp(source, kServer).with(&PacketSpec::ttl, 1)).ends_with("+icmp");
  }
  EXPECT_EQ(error_count, 5000U);
}

TEST_P(Stateful, TooBigWithDontFragmentGetsFragmentationNeeded) {
  settings.outside_mtu = 1420;
  settings.inside_mtu = 1492;
  const auto resize = [](PacketSpec spec, std::size_t ip_length) {
    spec.dont_fragment = true;
    return spec.with(&PacketSpec::payload, make_payload(ip_length - 28));
  };
  const PacketSpec request = make_udp(kSubscriberA, kServer);
  const PacketSpec reply = make_reply(deliver(resize(request, 1420)));
  EXPECT_EQ(send(resize(request, 1500)), "too_big+icmp");
  EXPECT_TRUE(has_sent_error(kFirstExternal, packet::make_fragmentation_needed(1420), resize(request, 1500)));
  EXPECT_EQ(send(resize(reply, 1492)), "pass");
  EXPECT_EQ(send(resize(reply, 1493)), "too_big+icmp");
  EXPECT_TRUE(has_sent_error(reply.destination.address, packet::make_fragmentation_needed(1492),
                             resize(reply, 1493)));
  EXPECT_EQ(send(resize(make_udp(kSubscriberA, reply.destination), 1492)), "pass");  // A hairpin.
}

}  // namespace
}  // namespace ftnat::test
