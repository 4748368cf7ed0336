// NAT64's ICMP errors, MTUs, fragments and hairpins, through the state.
#include <gmock/gmock.h>

#include "tests/conformance/nat64_fixture.h"

namespace ftnat::test {
namespace {

constexpr std::size_t kIpv6TransportOffset = 14 + 40;

std::vector<ByteVector> list_frame_bytes(const nat::TranslationResult& result) {
  std::vector<ByteVector> frames;
  for (const nat::EmittedFrame& frame : result.frames) frames.push_back(frame.bytes);
  return frames;
}

TEST_P(Nat64, InboundErrorReachesTheQuotedHost) {
  deliver_from(kHostA);
  const PacketSpec request = make_datagram();
  const PacketSpec translated = deliver_from(kSecondHostA, request);
  take_over();
  send_frame(
      build_frame(make_icmp_error(kRouter, 3, 4, translated).with(&PacketSpec::icmp_sequence_or_mtu, 1400)),
      Side::kOutside);
  const Ipv6Spec quoted = make_outbound(kSecondHostA, request.with(&PacketSpec::ttl, 63));
  const Ipv6Spec expected = make_icmp_error(embed_address(kRouter), 2, 0, quoted)
                                .with(&Ipv6Spec::icmp_parameter, 1420)
                                .with(&PacketSpec::ttl, 63);
  EXPECT_EQ(compare_output(build_frame(expected), Side::kInside), "pass");
}

TEST_P(Nat64, OutboundErrorFindsItsHostInTheQuote) {
  const PacketSpec reply = make_reply(deliver_from(kHostA));
  const auto send_error = [&](Ipv6Address quoted_host) {
    take_over();
    send_frame(build_frame(make_icmp_error(make_ipv6_address("2001:db8:ffff::1"), 1, 4,
                                           make_delivered(reply, quoted_host))),
               Side::kInside);
  };
  send_error(kHostB);
  EXPECT_EQ(describe_drop(), "icmp_no_state");
  send_error(kHostA);
  ASSERT_EQ(result.frames.size(), 1U);
  const PacketSpec quoted = reply.with(&PacketSpec::ttl, 63).with(&PacketSpec::identification, 0);
  PacketSpec expected = make_icmp_error(reply.destination.address, 3, 3, quoted).with(&PacketSpec::ttl, 63);
  expected.identification = read_be(result.frames[0].bytes, 18, 2);
  EXPECT_EQ(compare_output(build_frame(expected), Side::kOutside), "pass");
}

TEST_P(Nat64, SendsErrorsInTheSendersFamily) {
  settings.outside_mtu = 1400;
  EXPECT_EQ(send_from(kHostA, make_datagram().with(&PacketSpec::ttl, 1)), "ttl_expired+reply");
  EXPECT_EQ(result.frames.at(0).bytes.at(kIpv6TransportOffset), 3);
  EXPECT_EQ(load_ipv6_address(&result.frames[0].bytes[22]), embed_address(kFirstExternal));
  EXPECT_EQ(send_from(kHostA, make_datagram().with(&PacketSpec::payload, make_payload(1373))),
            "too_big+reply");
  EXPECT_EQ(read_be(result.frames.at(0).bytes, kIpv6TransportOffset + 4, 4), 1420U);
  EXPECT_EQ(count_hosts(), 0U);
  const PacketSpec reply =
      make_reply(deliver_from(kHostA, make_datagram().with(&PacketSpec::payload, make_payload(1372))));
  ASSERT_TRUE(reply.dont_fragment);
  EXPECT_EQ(send_to(kHostA, reply.with(&PacketSpec::payload, make_payload(1452))), "pass");
  const PacketSpec too_big = reply.with(&PacketSpec::payload, make_payload(1453));
  EXPECT_EQ(send_to(kHostA, too_big), "too_big+reply");
  EXPECT_TRUE(has_sent_error(reply.destination.address, packet::make_fragmentation_needed(1480), too_big));
}

// RFC 6052, section 3.1.
TEST_P(Nat64, AnErrorHasNoPrivateSourceUnderTheWellKnownPrefix) {
  settings.nat64.prefix = kWellKnownNat64Prefix;
  settings.external_prefixes = {make_prefix("10.1.1.1/32")};
  const PacketSpec datagram = make_datagram({make_address("11.1.2.3"), 80});
  EXPECT_EQ(send_from(kHostA, datagram.with(&PacketSpec::ttl, 1)), "ttl_expired+reply");
  EXPECT_EQ(load_ipv6_address(&result.frames.at(0).bytes[22]), embed_address(make_address("11.1.2.3")));
}

// RFC 6146, section 3.4.
TEST_P(Nat64, AnotherProtocolGetsPortUnreachable) {
  ByteVector frame = build_frame(make_outbound(kHostA, make_datagram()));
  frame[20] = 47;  // The next header.
  send_frame(frame, Side::kInside);
  EXPECT_EQ(describe_drop(), "unsupported_protocol+reply");
  EXPECT_EQ(read_be(result.frames.at(0).bytes, 14 + 40, 2), 0x0104U);
  EXPECT_EQ(get_state().bindings.get_used_hosts().get_count(), 0U);
}

TEST_P(Nat64, ClampsTheMssToTheIpv6Mtu) {
  const ByteVector large_mss = {2, 4, 0x05, 0xB4};    // 1460
  const ByteVector fitting_mss = {2, 4, 0x05, 0xA0};  // 1440
  const PacketSpec syn = make_opening(packet::Protocol::kTcp).with(&PacketSpec::tcp_options, large_mss);
  send_frame(build_frame(make_outbound(kHostA, syn)), Side::kInside);
  ASSERT_EQ(result.frames.size(), 1U);
  EXPECT_EQ(read_be(result.frames[0].bytes, 14 + 40 + 2, 2), 1440U);
  const PacketSpec answer = make_reply(read_translation(syn, result.frames[0].bytes));
  send_frame(build_frame(answer), Side::kOutside);
  EXPECT_EQ(
      compare_output(build_frame(make_delivered(answer.with(&PacketSpec::tcp_options, fitting_mss), kHostA)),
                     Side::kInside),
      "pass");
}

TEST_P(Nat64, FragmentsInboundPacketWithoutDf) {
  const PacketSpec reply = make_reply(deliver_from(kHostA)).with(&PacketSpec::payload, make_payload(1400));
  send_frame(build_frame(reply), Side::kOutside);
  const Ipv6Spec expected =
      make_delivered(reply, kHostA).with(&Ipv6Spec::fragment_identification, reply.identification);
  EXPECT_THAT(list_frame_bytes(result), testing::ElementsAre(build_fragment_frame(expected, 0, 1232),
                                                             build_fragment_frame(expected, 1232, SIZE_MAX)));
}

TEST_P(Nat64, InboundFragmentsPassInAnyOrder) {
  const PacketSpec reply = make_reply(deliver_from(kHostA)).with(&PacketSpec::payload, make_payload(2000));
  send_burst({{build_fragment_frame(reply, 800, 1600), Side::kOutside},
              {build_fragment_frame(reply, 1600, SIZE_MAX), Side::kOutside}});
  EXPECT_THAT(result.frames, testing::IsEmpty());
  send_frame(build_fragment_frame(reply, 0, 800), Side::kOutside);
  const Ipv6Spec expected =
      make_delivered(reply, kHostA).with(&Ipv6Spec::fragment_identification, reply.identification);
  EXPECT_THAT(list_frame_bytes(result), testing::ElementsAre(build_fragment_frame(expected, 0, 800),
                                                             build_fragment_frame(expected, 800, 1600),
                                                             build_fragment_frame(expected, 1600, SIZE_MAX)));
}

TEST_P(Nat64, FragmentsOfTwoHostsWithOneIdentificationStayApart) {
  const PacketSpec datagram = make_datagram().with(&PacketSpec::payload, make_payload(1500));
  const auto build_part = [&](Ipv6Address host, std::size_t begin, std::size_t end) {
    return build_fragment_frame(
        make_outbound(host, datagram).with(&Ipv6Spec::fragment_identification, 0x12345678), begin, end);
  };
  for (const Ipv6Address host : {kHostA, kSecondHostA})
    send_frame(build_part(host, 800, SIZE_MAX), Side::kInside);
  std::vector<PacketSpec> translated;
  for (const Ipv6Address host : {kHostA, kSecondHostA}) {
    send_frame(build_part(host, 0, 800), Side::kInside);
    ASSERT_EQ(result.frames.size(), 2U);
    PacketSpec& spec = translated.emplace_back(read_translation(datagram, result.frames[0].bytes));
    spec.identification = read_be(result.frames[0].bytes, 18, 2);
    EXPECT_THAT(list_frame_bytes(result), testing::ElementsAre(build_fragment_frame(spec, 0, 800),
                                                               build_fragment_frame(spec, 800, SIZE_MAX)));
  }
  EXPECT_NE(translated[0].identification, translated[1].identification);
}

TEST_P(Nat64, HairpinsBetweenTheFamilies) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  const Endpoint ipv4_external = deliver(make_udp(kSubscriberA, kServer)).source;
  const Endpoint first_external = deliver_from(kHostA).source;
  const Endpoint second_external = deliver_from(kHostB).source;
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(send_from(kHostA, make_datagram(ipv4_external), Side::kInside), "pass");
    EXPECT_EQ(std::pair(received.source, received.destination), std::pair(first_external, kSubscriberA));
    take_over();
    send_frame(build_frame(make_udp(kSubscriberA, first_external)), Side::kInside);
    EXPECT_EQ(compare_output(build_frame(make_delivered(make_udp(ipv4_external, first_external), kHostA)),
                             Side::kInside),
              "pass");
    take_over();
    send_frame(build_frame(make_outbound(kHostA, make_datagram(second_external))), Side::kInside);
    EXPECT_EQ(compare_output(build_frame(make_delivered(make_udp(first_external, second_external), kHostB)),
                             Side::kInside),
              "pass");
  }
}

TEST_P(Nat64, HairpinsThatAreFragmentedTowardAHostGetDifferentIdentifications) {
  constexpr std::size_t kIdentificationOffset = kIpv6TransportOffset + 4;
  settings.filtering = nat::Filtering::kEndpointIndependent;
  settings.external_prefixes = {{kFirstExternal, 32}};
  const Endpoint external = deliver_from(kHostA).source;
  std::vector<std::uint32_t> identifications;
  for (const Endpoint sender : {kSubscriberA, kSubscriberB}) {
    send_frame(build_frame(make_udp(sender, external).with(&PacketSpec::payload, make_payload(1372))),
               Side::kInside);
    ASSERT_EQ(result.frames.size(), 2U);
    identifications.push_back(read_be(result.frames[0].bytes, kIdentificationOffset, 4));
  }
  EXPECT_NE(identifications[0], identifications[1]);
}

TEST_P(Nat64, AHairpinBetweenHostsThatExceedsTheInsideMtuGetsPacketTooBig) {
  constexpr std::size_t kHeaderBytes = 48;
  settings.filtering = nat::Filtering::kEndpointIndependent;
  settings.inside_mtu = 1492;
  const Endpoint external = deliver_from(kHostB).source;
  const auto send_hairpin = [&](std::size_t ip_length) {
    const PacketSpec spec =
        make_datagram(external).with(&PacketSpec::payload, make_payload(ip_length - kHeaderBytes));
    send_frame(build_frame(make_outbound(kHostA, spec)), Side::kInside);
    return describe_drop();
  };
  EXPECT_EQ(send_hairpin(1492), "");
  for (const std::size_t ip_length : {1493, 1512}) {
    ASSERT_EQ(send_hairpin(ip_length), "too_big+reply");
    EXPECT_EQ(result.frames[0].bytes[kIpv6TransportOffset], 2);
    EXPECT_EQ(read_be(result.frames[0].bytes, kIpv6TransportOffset + 4, 4), 1492U);
  }
}

TEST_P(Nat64, AWrongIpv4HeaderChecksumIsNotRepairedByTheTranslation) {
  const PacketSpec reply = make_reply(deliver_from(kHostA));
  ByteVector frame = build_frame(reply);
  frame[reply.get_ip_offset() + 1] ^= 0x40;  // The type of service.
  send_frame(frame, Side::kOutside);
  EXPECT_EQ(describe_drop(), "malformed");
  EXPECT_EQ(send_to(kHostA, reply), "pass");
}

TEST_P(Nat64, FirstPacketsOfNewHostKeepTheirOrder) {
  std::vector<TestFrame> frames;
  for (std::size_t size = 20; size < 220; ++size)
    frames.push_back(
        {build_frame(make_outbound(kHostA, make_datagram().with(&PacketSpec::payload, make_payload(size)))),
         Side::kInside});
  send_burst(frames);
  ASSERT_EQ(result.frames.size(), frames.size());
  EXPECT_TRUE(std::ranges::is_sorted(list_frame_bytes(result), {}, &ByteVector::size));
}

}  // namespace
}  // namespace ftnat::test
