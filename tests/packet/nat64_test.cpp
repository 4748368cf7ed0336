// Compares each translation byte for byte with a frame built from the fields that RFC 7915 prescribes.
#include <gtest/gtest.h>

#include <set>

#include "packet/tcp_segment.h"
#include "tests/packet/nat64_fixture.h"

namespace ftnat::test {
namespace {

using packet::DropReason;
using packet::Protocol;
using Frames = std::vector<ByteVector>;

constexpr Ipv6Address kRouterIpv6 = {0x2001'0DB8'0002'0000, 1};
constexpr Ipv4Address kRouterIpv4 = {0xC0000201};

PacketSpec make_sized_spec(Protocol protocol, std::size_t ipv4_length) {
  return {.protocol = protocol,
          .type_of_service = 0xB9,
          .payload = make_payload(ipv4_length - (protocol == Protocol::kTcp ? 40 : 28))};
}

std::vector<PacketSpec> list_plain_specs() {
  std::vector<PacketSpec> specs = {make_sized_spec(Protocol::kUdp, 28)};
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp}) {
    for (const std::size_t length : {40, 41, 1260, 1261, 1480}) {
      const PacketSpec spec =
          make_sized_spec(protocol, length).with(&PacketSpec::dont_fragment, length > 1260);
      specs.push_back(spec);
      specs.push_back(spec.with(&PacketSpec::vlan_ether_types, {0x88A8, 0x8100}));
    }
  }
  return specs;
}

TEST(Nat64Prefix, EmbedsTheExamplesOfRfc6052) {
  constexpr Ipv4Address kAddress = {0xC0000221};
  for (const auto& [prefix_text, expected] : {std::pair("2001:db8::/32", "2001:db8:c000:221::"),
                                              {"2001:db8:100::/40", "2001:db8:1c0:2:21::"},
                                              {"2001:db8:122::/48", "2001:db8:122:c000:2:2100::"},
                                              {"2001:db8:122:300::/56", "2001:db8:122:3c0:0:221::"},
                                              {"2001:db8:122:344::/64", "2001:db8:122:344:c0:2:2100:0"},
                                              {"2001:db8:122:344::/96", "2001:db8:122:344::c000:221"}}) {
    const Ipv6Prefix prefix = parse_ipv6_prefix(prefix_text).value();
    ASSERT_TRUE(is_valid_nat64_prefix(prefix));
    const Ipv6Address address = embed_ipv4_address(prefix, kAddress);
    EXPECT_EQ(to_string(address), expected);
    EXPECT_EQ(extract_ipv4_address(prefix, address), kAddress);
    EXPECT_FALSE(extract_ipv4_address(prefix, {address.high, address.low | 1ULL << 60}));
    EXPECT_EQ(extract_ipv4_address(prefix, {address.high, address.low ^ 2}).has_value(), prefix.length == 96);
  }
  for (const char* text : {"2001:db8::/72", "2001:db8::/33", "2001:db8:0:0:100::/96", "ff00::/96", "::/96"})
    EXPECT_FALSE(is_valid_nat64_prefix(parse_ipv6_prefix(text).value())) << text;
  for (const char* text : {"2001:db8::1/64", "2001:db8::/129", "192.0.2.0/24", ""})
    EXPECT_FALSE(parse_ipv6_prefix(text)) << text;
}

TEST(Nat64Prefix, WellKnownPrefixIsForGlobalAddresses) {
  for (const char* text :
       {"10.0.0.1", "100.127.0.1", "172.31.0.1", "192.168.1.1", "198.19.0.1", "224.0.0.1"}) {
    EXPECT_FALSE(may_embed_address(kWellKnownNat64Prefix, parse_address(text).value())) << text;
    EXPECT_TRUE(may_embed_address(kNat64.prefix, parse_address(text).value())) << text;
  }
  EXPECT_TRUE(may_embed_address(kWellKnownNat64Prefix, parse_address("100.128.0.1").value()));
}

TEST(Nat64, TranslatesWholePackets) {
  for (const PacketSpec& spec : list_plain_specs()) {
    const PacketPair outbound = make_outbound_pair(spec);
    EXPECT_EQ(translate_outbound(build_frame(outbound.ipv6.with(&PacketSpec::padding_bytes, 3))).frames,
              Frames{build_frame(outbound.ipv4)});
    const PacketPair inbound = make_inbound_pair(spec);
    EXPECT_EQ(translate_inbound(build_frame(inbound.ipv4.with(&PacketSpec::padding_bytes, 3))).frames,
              Frames{build_frame(inbound.ipv6)});
  }
}

TEST(Nat64, ParsesTheKeyOfIpv4) {
  for (const PacketSpec& spec : list_plain_specs()) {
    const PacketPair pair = make_outbound_pair(spec);
    BufferedFrame ipv4(build_frame(pair.ipv4), Side::kInside);
    BufferedFrame ipv6(build_frame(pair.ipv6), Side::kInside);
    ASSERT_EQ(packet::parse_packet(ipv4.frame, ipv4.packet), DropReason::kNone);
    ASSERT_EQ(packet::parse_packet(ipv6.frame, ipv6.packet), DropReason::kIpv6);
    ASSERT_EQ(packet::parse_ipv6_packet(ipv6.frame, kNat64.prefix, ipv6.packet), DropReason::kNone);
    ipv4.packet.flow.key.local_address = {};
    EXPECT_EQ(ipv6.packet.flow.key, ipv4.packet.flow.key);
    EXPECT_EQ(std::memcmp(&ipv6.packet.flow.tcp, &ipv4.packet.flow.tcp, sizeof(packet::TcpSegment)), 0);
    EXPECT_EQ(packet::get_ipv6_source(ipv6.frame, ipv6.packet), kHostIpv6);
    EXPECT_EQ(packet::has_ipv4_dont_fragment(ipv6.frame, ipv6.packet), spec.dont_fragment);
    EXPECT_EQ(ipv6.copy_bytes(), build_frame(pair.ipv6));
  }
}

TEST(Nat64, RewritesSteadyPacketsInOneStep) {
  for (const PacketSpec& spec : list_plain_specs()) {
    const PacketPair outbound = make_outbound_pair(spec);
    BufferedFrame sent(build_frame(outbound.ipv6.with(&PacketSpec::source, Endpoint{{}, 7})), Side::kInside);
    ASSERT_EQ(packet::parse_ipv6_packet(sent.frame, kNat64.prefix, sent.packet), DropReason::kNone);
    const PacketPair inbound = make_inbound_pair(spec);
    BufferedFrame reply(build_frame(inbound.ipv4), Side::kOutside);
    ASSERT_EQ(packet::parse_packet(reply.frame, reply.packet), DropReason::kNone);
    const bool is_plain = spec.protocol != Protocol::kIcmp;
    ASSERT_EQ(packet::is_plain_outbound_ipv6(sent.packet, kNat64), is_plain);
    ASSERT_EQ(packet::is_plain_inbound_ipv6(reply.frame, reply.packet, kNat64), is_plain);
    if (!is_plain) continue;
    packet::rewrite_outbound_ipv6(sent.frame, sent.packet, kHostIpv4, kGeneratedIdentification);
    EXPECT_EQ(sent.copy_bytes(), build_frame(outbound.ipv4.with(&PacketSpec::ttl, 63)));
    packet::rewrite_inbound_ipv6(reply.frame, reply.packet, kNat64.prefix, kHostIpv6, 7);
    EXPECT_EQ(
        reply.copy_bytes(),
        build_frame(inbound.ipv6.with(&PacketSpec::ttl, 63).with(&PacketSpec::destination, Endpoint{{}, 7})));
  }
}

TEST(Nat64, SkipsExtensionHeadersAndOptions) {
  const PacketPair outbound = make_outbound_pair(make_sized_spec(Protocol::kTcp, 100));
  const Ipv6Spec extended = outbound.ipv6.with(&Ipv6Spec::extensions, {{0}, {60, ByteVector(22)}, {43}});
  EXPECT_EQ(translate_outbound(build_frame(extended)).frames, Frames{build_frame(outbound.ipv4)});
  EXPECT_EQ(translate_outbound(build_frame(extended.with(&Ipv6Spec::fragment_identification, 9))).frames,
            Frames{build_frame(outbound.ipv4)});
  const PacketPair inbound = make_inbound_pair(make_sized_spec(Protocol::kUdp, 100));
  const ByteVector expired_source_route = {131, 7, 8, 192, 0, 2, 1, 0};
  for (const ByteVector& options : {ByteVector(4, 1), ByteVector(40, 1), expired_source_route}) {
    EXPECT_EQ(translate_inbound(build_frame(inbound.ipv4.with(&PacketSpec::ip_options, options))).frames,
              Frames{build_frame(inbound.ipv6)});
  }
}

TEST(Nat64, RefusesOutboundPackets) {
  const Ipv6Spec udp = make_outbound_pair(make_sized_spec(Protocol::kUdp, 100)).ipv6;
  const Ipv6Spec tcp = udp.with(&PacketSpec::protocol, Protocol::kTcp);
  const Ipv6Spec echo = udp.with(&PacketSpec::protocol, Protocol::kIcmp);
  const auto build_part = [](const Ipv6Spec& spec, std::size_t begin, std::size_t end) {
    return build_fragment_frame(spec.with(&Ipv6Spec::fragment_identification, 1), begin, end);
  };
  const auto replace_byte = [](ByteVector bytes, std::size_t offset, std::uint8_t value) {
    bytes.at(offset) = value;
    return bytes;
  };
  const std::vector<std::tuple<const char*, ByteVector, DropReason>> cases = {
      {"another prefix", build_frame(udp.with(&Ipv6Spec::destination, kRouterIpv6)), DropReason::kIpv6},
      {"version 4", replace_byte(build_frame(udp), 14, 0x45), DropReason::kMalformed},
      {"length beyond the frame", replace_byte(build_frame(udp), 19, 81), DropReason::kMalformed},
      {"no UDP checksum", build_frame(udp.with(&PacketSpec::has_udp_checksum, false)),
       DropReason::kMalformed},
      {"short TCP header", replace_byte(build_frame(tcp), 19, 19), DropReason::kMalformed},
      {"ICMPv4", replace_byte(build_frame(echo), 20, 1), DropReason::kUnsupportedProtocol},
      {"AH", build_frame(udp.with(&Ipv6Spec::extensions, {{51}})), DropReason::kUnsupportedProtocol},
      {"segments left", build_frame(udp.with(&Ipv6Spec::extensions, {{43, {0, 1, 0, 0, 0, 0}}})),
       DropReason::kUntranslatable},
      {"late hop-by-hop", build_frame(udp.with(&Ipv6Spec::extensions, {{60}, {0}})), DropReason::kMalformed},
      {"extension beyond the packet",
       replace_byte(build_frame(udp.with(&Ipv6Spec::extensions, {{60}})), 55, 11), DropReason::kMalformed},
      {"extension after the Fragment header", build_frame(udp.with(&Ipv6Spec::extensions, {{44}, {60}})),
       DropReason::kUnsupportedProtocol},
      {"neighbour solicitation", build_frame(echo.with(&PacketSpec::icmp_type, 135)),
       DropReason::kUnsupportedIcmp},
      {"first echo fragment", build_part(echo, 0, 16), DropReason::kUnsupportedIcmp},
      {"later echo fragment", build_part(echo, 16, 32), DropReason::kUnsupportedIcmp},
      {"unaligned fragment", build_part(udp, 0, 20), DropReason::kMalformed},
      {"split TCP header", build_part(tcp, 0, 16), DropReason::kMalformed},
      {"overwritten TCP header", build_part(tcp, 8, 32), DropReason::kMalformed},
      {"fragment beyond 65,535", replace_byte(replace_byte(build_part(udp, 8, 80), 56, 0xFF), 57, 0xC0),
       DropReason::kMalformed}};
  for (const auto& [name, bytes, expected] : cases)
    EXPECT_EQ(translate_outbound(bytes).drop_reason, expected) << name;
  BufferedFrame from_outside(build_frame(udp), Side::kOutside);
  EXPECT_EQ(packet::parse_ipv6_packet(from_outside.frame, kNat64.prefix, from_outside.packet),
            DropReason::kIpv6);
}

TEST(Nat64, RefusesInboundPackets) {
  const PacketSpec udp = make_inbound_pair(make_sized_spec(Protocol::kUdp, 1481)).ipv4;
  const PacketSpec echo = udp.with(&PacketSpec::protocol, Protocol::kIcmp);
  const PacketSpec atomic = udp.with(&PacketSpec::dont_fragment, true);
  const std::vector<std::tuple<const char*, ByteVector, DropReason>> cases = {
      {"DF", build_frame(atomic), DropReason::kTooBig},
      {"fragment with DF", build_fragment_frame(atomic, 0, 1456), DropReason::kTooBig},
      {"source route", build_frame(udp.with(&PacketSpec::ip_options, {137, 7, 4, 192, 0, 2, 1, 0})),
       DropReason::kUntranslatable},
      {"fragment without a checksum",
       build_fragment_frame(udp.with(&PacketSpec::has_udp_checksum, false), 0, 64),
       DropReason::kUntranslatable},
      {"GRE", build_frame(udp.with(&PacketSpec::protocol, Protocol{47})), DropReason::kUnsupportedProtocol},
      {"timestamp", build_frame(echo.with(&PacketSpec::icmp_type, 14)), DropReason::kUnsupportedIcmp},
      {"later echo fragment", build_fragment_frame(echo, 64, 128), DropReason::kUnsupportedIcmp}};
  for (const auto& [name, bytes, expected] : cases)
    EXPECT_EQ(translate_inbound(bytes).drop_reason, expected) << name;
}

TEST(Nat64, ComputesAMissingUdpChecksum) {
  const PacketPair pair = make_inbound_pair(make_sized_spec(Protocol::kUdp, 101));
  EXPECT_EQ(translate_inbound(build_frame(pair.ipv4.with(&PacketSpec::has_udp_checksum, false))).frames,
            Frames{build_frame(pair.ipv6)});
}

// One of these payloads makes each checksum 0, which UDP sends as 0xFFFF.
TEST(Nat64, TranslatesEveryUdpChecksum) {
  for (std::uint32_t word = 0; word <= UINT16_MAX; ++word) {
    PacketSpec spec;
    append_be(spec.payload, word, 2);
    const PacketPair outbound = make_outbound_pair(spec);
    ASSERT_EQ(translate_outbound(build_frame(outbound.ipv6)).frames, Frames{build_frame(outbound.ipv4)});
    const PacketPair inbound = make_inbound_pair(spec);
    ASSERT_EQ(translate_inbound(build_frame(inbound.ipv4.with(&PacketSpec::has_udp_checksum, false))).frames,
              Frames{build_frame(inbound.ipv6)});
  }
}

TEST(Nat64, TranslatesFragments) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    const PacketSpec spec = make_sized_spec(protocol, 2500).with(&PacketSpec::identification, 0x5678);
    const PacketPair outbound = make_outbound_pair(spec);
    const Ipv6Spec sent = outbound.ipv6.with(&Ipv6Spec::fragment_identification, 0xABCD5678);
    const PacketPair inbound = make_inbound_pair(spec);
    std::uint64_t sum = 0;
    for (const std::size_t begin : {0, 1200, 2400}) {
      EXPECT_EQ(translate_outbound(build_fragment_frame(sent, begin, begin + 1200)).frames,
                Frames{build_fragment_frame(outbound.ipv4, begin, begin + 1200)});
      EXPECT_EQ(translate_inbound(build_fragment_frame(inbound.ipv4, begin, begin + 1200)).frames,
                Frames{build_fragment_frame(inbound.ipv6.with(&Ipv6Spec::fragment_identification, 0x5678),
                                            begin, begin + 1200)});
      BufferedFrame input(build_fragment_frame(sent, begin, begin + 1200), Side::kInside);
      ASSERT_EQ(packet::parse_ipv6_packet(input.frame, kNat64.prefix, input.packet), DropReason::kNone);
      const packet::FragmentRange range = packet::get_fragment_range(input.frame, input.packet);
      EXPECT_EQ(range.begin, begin);
      EXPECT_EQ(range.is_last, begin == 2400);
      const packet::FlowKey key = packet::get_datagram_key(input.frame, input.packet);
      EXPECT_EQ(std::uint32_t{key.remote_port} << 16 | key.local_port, 0xABCD5678);
      sum += packet::sum_fragment(input.frame, input.packet).value();
    }
    EXPECT_EQ(packet::fold_sum(sum), 0xFFFF);
  }
}

TEST(Nat64, FragmentsToTheLowestMtu) {
  const PacketPair pair = make_inbound_pair(make_sized_spec(Protocol::kUdp, 1261));
  const Ipv6Spec expected = pair.ipv6.with(&Ipv6Spec::fragment_identification, 0x1234);
  EXPECT_EQ(translate_inbound(build_frame(pair.ipv4)).frames,
            (Frames{build_fragment_frame(expected, 0, 1232), build_fragment_frame(expected, 1232, 1241)}));
  EXPECT_EQ(translate_inbound(build_fragment_frame(pair.ipv4, 0, 1240)).frames,
            (Frames{build_fragment_frame(expected, 0, 1232), build_fragment_frame(expected, 1232, 1240)}));
  EXPECT_EQ(
      translate_inbound(build_frame(pair.ipv4), {.prefix = kNat64.prefix, .lowest_ipv6_mtu = 1281}).frames,
      Frames{build_frame(pair.ipv6)});
}

struct ErrorFields {
  std::uint8_t type = 0;
  std::uint8_t code = 0;
  std::uint32_t parameter = 0;
};

PacketSpec make_error(Ipv4Address reporter, ErrorFields fields, const PacketSpec& quoted,
                      std::size_t quoted_bytes = 548) {
  PacketSpec error = make_icmp_error(reporter, fields.type, fields.code, quoted, quoted_bytes);
  error.source.port = fields.parameter >> 16;
  error.icmp_sequence_or_mtu = fields.parameter;
  return error;
}

Ipv6Spec make_error(Ipv6Address reporter, ErrorFields fields, const Ipv6Spec& quoted,
                    std::size_t quoted_bytes = 1232) {
  return make_icmp_error(reporter, fields.type, fields.code, quoted, quoted_bytes)
      .with(&Ipv6Spec::icmp_parameter, fields.parameter);
}

const Ipv6Address kEmbeddedRouter = embed_ipv4_address(kNat64.prefix, kRouterIpv4);
using ErrorCase = std::pair<ErrorFields, std::optional<ErrorFields>>;

TEST(Nat64, MapsIcmpErrors) {
  const std::vector<ErrorCase> cases = {{{3, 0}, {{1, 0}}},
                                        {{3, 1}, {{1, 0}}},
                                        {{3, 2}, {{4, 1, 6}}},
                                        {{3, 3}, {{1, 4}}},
                                        {{3, 4, 1400}, {{2, 0, 1420}}},
                                        {{3, 4, 576}, {{2, 0, 1280}}},
                                        {{3, 4, 9000}, {{2, 0, 1500}}},
                                        {{3, 4, 0}, {{2, 0, 1280}}},
                                        {{3, 5}, {{1, 0}}},
                                        {{3, 8}, {{1, 0}}},
                                        {{3, 9}, {{1, 1}}},
                                        {{3, 10}, {{1, 1}}},
                                        {{3, 12}, {{1, 0}}},
                                        {{3, 13}, {{1, 1}}},
                                        {{3, 14}, {}},
                                        {{3, 15}, {{1, 1}}},
                                        {{3, 16}, {}},
                                        {{11, 0}, {{3, 0}}},
                                        {{11, 1}, {{3, 1}}},
                                        {{12, 0, 3 << 24}, {{4, 0, 4}}},
                                        {{12, 0, 4 << 24}, {}},
                                        {{12, 0, 8 << 24}, {{4, 0, 7}}},
                                        {{12, 2, 19 << 24}, {{4, 0, 24}}},
                                        {{12, 0, 20 << 24}, {}},
                                        {{12, 1}, {}}};
  const PacketPair quoted = make_outbound_pair(make_sized_spec(Protocol::kUdp, 100));
  for (const auto& [received, expected] : cases) {
    EXPECT_EQ(translate_inbound(build_frame(make_error(kRouterIpv4, received, quoted.ipv4))).frames,
              expected ? Frames{build_frame(make_error(kEmbeddedRouter, *expected, quoted.ipv6))} : Frames{})
        << +received.type << "/" << +received.code << " " << received.parameter;
  }
}

TEST(Nat64, MapsIcmpv6Errors) {
  const std::vector<ErrorCase> cases = {{{1, 0}, {{3, 1}}},
                                        {{1, 1}, {{3, 10}}},
                                        {{1, 2}, {{3, 1}}},
                                        {{1, 3}, {{3, 1}}},
                                        {{1, 4}, {{3, 3}}},
                                        {{1, 5}, {}},
                                        {{2, 0, 1280}, {{3, 4, 1260}}},
                                        {{2, 0, 70000}, {{3, 4, 1480}}},
                                        {{2, 0, 0}, {{3, 4, 68}}},
                                        {{3, 1}, {{11, 1}}},
                                        {{4, 0, 2}, {}},
                                        {{4, 0, 6}, {{12, 0, 9 << 24}}},
                                        {{4, 0, 23}, {{12, 0, 12 << 24}}},
                                        {{4, 0, 39}, {{12, 0, 16 << 24}}},
                                        {{4, 0, 40}, {}},
                                        {{4, 1, 6}, {{3, 2}}},
                                        {{4, 2}, {}},
                                        {{100, 0}, {}}};
  const PacketPair quoted =
      make_inbound_pair(make_sized_spec(Protocol::kTcp, 100).with(&PacketSpec::identification, 0));
  for (const auto& [received, expected] : cases) {
    EXPECT_EQ(
        translate_outbound(build_frame(make_error(kRouterIpv6, received, quoted.ipv6))).frames,
        expected ? Frames{build_frame(make_error(kHostIpv4.address, *expected, quoted.ipv4))} : Frames{})
        << +received.type << "/" << +received.code << " " << received.parameter;
  }
}

TEST(Nat64, TranslatesAndTruncatesQuotes) {
  for (const PacketSpec& spec : list_plain_specs()) {
    for (const std::size_t bytes : {28, 548, 1400}) {
      const PacketPair outbound = make_outbound_pair(spec);
      EXPECT_EQ(
          translate_inbound(build_frame(make_error(kRouterIpv4, {11}, outbound.ipv4, bytes))).frames,
          Frames{build_frame(make_error(kEmbeddedRouter, {3}, outbound.ipv6, std::min(bytes + 20, 1232UL)))});
      const PacketPair inbound = make_inbound_pair(spec.with(&PacketSpec::identification, 0));
      EXPECT_EQ(
          translate_outbound(build_frame(make_error(kRouterIpv6, {3}, inbound.ipv6, bytes + 20))).frames,
          Frames{build_frame(make_error(kHostIpv4.address, {11}, inbound.ipv4, std::min(bytes, 548UL)))});
    }
  }
}

TEST(Nat64, TranslatesQuotedFragments) {
  const auto quote_fragment = [](const auto& spec, std::size_t end) {
    const ByteVector frame = build_fragment_frame(spec, 0, end);
    return ByteVector(frame.begin() + 14, frame.end());
  };
  const auto build_errors = [&](const PacketPair& quoted, Ipv4Address ipv4_reporter, std::uint16_t ipv4_mtu,
                                Ipv6Address ipv6_reporter, std::uint16_t ipv6_mtu) {
    const Ipv6Spec fragmented = quoted.ipv6.with(&Ipv6Spec::fragment_identification, 0x1234);
    return std::pair(build_frame(make_error(ipv4_reporter, {3, 4, ipv4_mtu}, quoted.ipv4)
                                     .with(&PacketSpec::payload, quote_fragment(quoted.ipv4, 64))),
                     build_frame(make_error(ipv6_reporter, {2, 0, ipv6_mtu}, fragmented)
                                     .with(&PacketSpec::payload, quote_fragment(fragmented, 64))));
  };
  const PacketSpec spec = make_sized_spec(Protocol::kUdp, 2000);
  const auto inbound = build_errors(make_outbound_pair(spec), kRouterIpv4, 1300, kEmbeddedRouter, 1320);
  EXPECT_EQ(inbound.second.size(), inbound.first.size() + kFrameHeadroomBytes);
  EXPECT_EQ(translate_inbound(inbound.first).frames, Frames{inbound.second});
  const auto outbound = build_errors(make_inbound_pair(spec), kHostIpv4.address, 1272, kRouterIpv6, 1300);
  EXPECT_EQ(translate_outbound(outbound.second).frames, Frames{outbound.first});
}

TEST(Nat64, AdjustsTheLengthBeforeAnIcmpExtension) {
  const ByteVector extension = {0x20, 0, 0xAA, 0xBB, 0, 8, 1, 1, 1, 2, 3, 4};
  const PacketSpec spec = make_sized_spec(Protocol::kUdp, 300).with(&PacketSpec::identification, 0);
  const PacketPair outbound = make_outbound_pair(spec);
  PacketSpec ipv4 = make_error(kRouterIpv4, {11, 0, 128 / 4 << 16}, outbound.ipv4, 128);
  Ipv6Spec ipv6 = make_error(kEmbeddedRouter, {3, 0, 144 / 8 << 24}, outbound.ipv6, 144);
  append_bytes(ipv4.payload, extension);
  append_bytes(ipv6.fields.payload, extension);
  EXPECT_EQ(translate_inbound(build_frame(ipv4)).frames, Frames{build_frame(ipv6)});

  const PacketPair inbound = make_inbound_pair(spec);
  ipv6 = make_error(kRouterIpv6, {3, 0, 128 / 8 << 24}, inbound.ipv6, 128);
  ipv4 = make_error(kHostIpv4.address, {11, 0, 128 / 4 << 16}, inbound.ipv4, 108);
  ipv4.payload.resize(128);
  append_bytes(ipv4.payload, extension);
  append_bytes(ipv6.fields.payload, extension);
  EXPECT_EQ(translate_outbound(build_frame(ipv6)).frames, Frames{build_frame(ipv4)});
}

TEST(Nat64, FindsTheHostOfAnIcmpv6Error) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp, Protocol::kIcmp}) {
    const Ipv6Spec quoted = make_inbound_pair(make_sized_spec(protocol, 100)).ipv6;
    const Ipv6Spec error = make_error(kRouterIpv6, {1, 3}, quoted);
    BufferedFrame input(build_frame(error), Side::kInside);
    ASSERT_EQ(packet::parse_ipv6_packet(input.frame, kNat64.prefix, input.packet), DropReason::kNone);
    packet::FlowKey key;
    Ipv6Address host;
    ASSERT_EQ(packet::parse_icmpv6_error(input.frame, input.packet, kNat64.prefix, key, host),
              DropReason::kNone);
    EXPECT_EQ(host, kHostIpv6);
    const Endpoint remote = protocol == Protocol::kIcmp ? Endpoint{kServerIpv4.address} : kServerIpv4;
    EXPECT_EQ(key, packet::make_flow_key({{}, kHostIpv4.port}, remote, protocol, Side::kInside));

    ByteVector corrupt = build_frame(error);
    ++corrupt.back();
    EXPECT_EQ(translate_outbound(corrupt).drop_reason, DropReason::kIcmpBadChecksum);
    EXPECT_EQ(translate_outbound(build_frame(make_error(kRouterIpv6, {1, 3}, quoted, 47))).drop_reason,
              DropReason::kMalformed);
    EXPECT_EQ(
        translate_outbound(build_frame(error.with(&Ipv6Spec::destination, kEmbeddedRouter))).drop_reason,
        DropReason::kMalformed);
    const Ipv6Spec nested = error.with(&Ipv6Spec::source, kServerIpv6);
    EXPECT_EQ(translate_outbound(build_frame(make_error(kRouterIpv6, {1, 3}, nested))).drop_reason,
              DropReason::kIcmpNoState);
  }
}

ByteVector swap_mac_addresses(ByteVector frame) {
  std::swap_ranges(frame.begin(), frame.begin() + 6, frame.begin() + 6);
  return frame;
}

TEST(Nat64, RepliesInIpv6) {
  const Ipv6Spec sent = make_outbound_pair(make_sized_spec(Protocol::kTcp, 1400)).ipv6;
  BufferedFrame input(build_frame(sent), Side::kInside);
  ASSERT_EQ(packet::parse_ipv6_packet(input.frame, kNat64.prefix, input.packet), DropReason::kNone);
  for (const auto& [message, expected] : {std::pair(packet::kTtlExceeded, ErrorFields{3, 0}),
                                          {packet::kHostUnreachable, {1, 3}},
                                          {packet::kAdministrativelyProhibited, {1, 1}},
                                          {packet::make_fragmentation_needed(1300), {2, 0, 1320}},
                                          {packet::make_fragmentation_needed(576), {2, 0, 1280}}}) {
    BufferedFrame reply(ByteVector(2000), Side::kOutside);
    packet::build_icmpv6_error(input.frame, input.packet, message, kEmbeddedRouter, reply.frame);
    EXPECT_EQ(
        swap_mac_addresses(reply.copy_bytes()),
        build_frame(make_error(kEmbeddedRouter, expected, sent).with(&PacketSpec::type_of_service, 0xB8)));
  }
  ASSERT_TRUE(packet::may_cause_reset(input.frame, input.packet));
  BufferedFrame reply(ByteVector(256), Side::kOutside);
  packet::build_reset(input.frame, input.packet, reply.frame);
  EXPECT_EQ(swap_mac_addresses(reply.copy_bytes()),
            build_frame(make_inbound_pair({.protocol = Protocol::kTcp,
                                           .type_of_service = 0xB8,
                                           .tcp_flags = packet::kTcpRst | packet::kTcpAck,
                                           .sequence = 0,
                                           .acknowledgment = 1000 + 1360 + 1,
                                           .tcp_window = 0})
                            .ipv6));
  ++input.buffer.back();
  EXPECT_FALSE(packet::may_cause_reset(input.frame, input.packet));
}

TEST(IdentificationGenerator, UsesItsWholePartitionBeforeItRepeats) {
  packet::IdentificationGenerator generator(1, 5, 24);
  std::set<std::uint16_t> values;
  for (std::uint32_t expected_value = 5; expected_value <= UINT16_MAX; expected_value += 24) {
    const std::uint16_t value = generator.generate_identification(kHostIpv4.address, kServerIpv4.address);
    ASSERT_EQ(value % 24, 5);
    ASSERT_TRUE(values.insert(value).second);
  }
}

}  // namespace
}  // namespace ftnat::test
