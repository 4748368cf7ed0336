// Fragments: RFC 4787 REQ-13 and REQ-14, and RFC 7857 section 10. Also tags, options and padding.
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

constexpr std::size_t kFragmentBytes = 1000;

std::uint16_t get_identification(const nat::EmittedFrame& frame) { return read_be(frame.bytes, 18, 2); }

ByteVector build_nth_fragment(const PacketSpec& spec, std::size_t index) {
  return build_fragment_frame(spec, index * kFragmentBytes, (index + 1) * kFragmentBytes);
}

// A datagram of three fragments.
PacketSpec enlarge(const PacketSpec& spec) { return spec.with(&PacketSpec::payload, make_payload(2500)); }

class Fragments : public Stateful {
 protected:
  Fragments() { fragment_shard_count = nat::FragmentCache::kShardCount; }

  // `expected` is the whole datagram as it must arrive, apart from its identification. The first fragment
  // must arrive first.
  void expect_delivery(const PacketSpec& spec, const std::vector<std::size_t>& order, PacketSpec expected) {
    take_over();
    std::vector<ByteVector> actual;
    for (const std::size_t index : order) {
      send_frame(build_nth_fragment(spec, index), get_ingress(spec));
      EXPECT_TRUE(result.drops.empty());
      if (index == 0) expected.identification = get_identification(result.frames.at(0));
      for (const nat::EmittedFrame& frame : result.frames) actual.push_back(frame.bytes);
    }
    std::vector<ByteVector> expected_frames = {build_nth_fragment(expected, 0)};
    for (const std::size_t index : order) {
      if (index != 0) expected_frames.push_back(build_nth_fragment(expected, index));
    }
    EXPECT_TRUE(actual == expected_frames) << testing::PrintToString(order);
  }

  // Whether a receiver can reassemble `expected` from the output for these fragments of `spec`.
  bool is_reassembled(const PacketSpec& spec, const std::vector<std::size_t>& order, PacketSpec expected,
                      std::size_t fragment_bytes = kFragmentBytes) {
    const auto build_part = [&](const PacketSpec& datagram, std::size_t index) {
      return build_fragment_frame(datagram, index * fragment_bytes, (index + 1) * fragment_bytes);
    };
    std::map<std::uint16_t, std::set<ByteVector>> frames_by_identification;
    std::vector<TestFrame> fragments;
    fragments.reserve(order.size());
    for (const std::size_t index : order) fragments.push_back({build_part(spec, index), get_ingress(spec)});
    send_burst(fragments);
    for (const nat::EmittedFrame& frame : result.frames)
      frames_by_identification[get_identification(frame)].insert(frame.bytes);
    return std::ranges::any_of(frames_by_identification, [&](const auto& entry) {
      expected.identification = entry.first;
      std::set<ByteVector> expected_frames;
      for (const std::size_t index : order) expected_frames.insert(build_part(expected, index));
      return entry.second == expected_frames;
    });
  }
};
FTNAT_INSTANTIATE_STATEFUL(Fragments);

TEST_P(Fragments, AnyOrderIsDeliveredEachWay) {
  for (const packet::Protocol protocol : kProtocols) {
    const PacketSpec request = make_request(protocol, kSubscriberA, kServer);
    const PacketSpec sent = deliver(request);
    const PacketSpec reply = deliver(make_reply(sent));
    std::vector<std::size_t> order = {0, 1, 2};
    do {
      expect_delivery(enlarge(request), order, enlarge(sent));
      expect_delivery(enlarge(make_reply(sent)), order, enlarge(reply));
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST_P(Fragments, DuplicatesInAnyOrderLoseNoDatagram) {
  const PacketSpec request = make_udp(kSubscriberA, kServer);
  const PacketSpec sent = deliver(request);
  const PacketSpec reply = deliver(make_reply(sent));
  std::uint16_t identification = 0;
  for (std::vector<std::size_t> order :
       {std::vector<std::size_t>{0, 0, 1, 2}, {0, 1, 1, 2}, {0, 1, 2, 2}, {0, 0, 1, 1, 2, 2}}) {
    take_over();
    do {
      for (const auto& [spec, expected] : {std::pair(request, sent), std::pair(make_reply(sent), reply)}) {
        EXPECT_TRUE(is_reassembled(enlarge(spec).with(&PacketSpec::identification, ++identification), order,
                                   enlarge(expected)))
            << testing::PrintToString(order);
      }
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST_P(Fragments, AllDatagramsArriveWithTenPercentDuplication) {
  const PacketSpec request = make_udp(kSubscriberA, kServer);
  const PacketSpec sent = deliver(request);
  const std::array directions = {std::pair(request, sent),
                                 std::pair(make_reply(sent), deliver(make_reply(sent)))};
  take_over();
  std::mt19937 random(1);
  int reassembled_count = 0;
  for (std::uint16_t identification = 0; identification < 1000; ++identification) {
    const std::size_t fragment_count = 2 + random() % 7;
    std::vector<std::size_t> order;
    for (std::size_t index = 0; index < fragment_count; ++index)
      order.insert(order.end(), random() % 10 == 0 ? 2 : 1, index);
    if (random() % 2 == 0) std::ranges::shuffle(order, random);
    auto [spec, expected] = directions[random() % 2];
    spec.payload = expected.payload = make_payload(fragment_count * kFragmentBytes - 100);
    reassembled_count +=
        is_reassembled(spec.with(&PacketSpec::identification, identification), order, expected);
  }
  EXPECT_EQ(reassembled_count, 1000);
}

TEST_P(Fragments, LargestDatagramAtTheSmallestMtuSurvivesGapsAndDuplicates) {
  constexpr std::size_t kSmallFragmentBytes = 552;  // At MTU 576.
  const PacketSpec request = make_udp(kSubscriberA, kServer);
  const ByteVector payload = make_payload(65507);
  std::vector<std::size_t> order;
  for (const std::size_t first_index : {0, 0, 1}) {
    for (std::size_t index = first_index; index < 119; index += 2) order.push_back(index);
  }
  EXPECT_TRUE(is_reassembled(request.with(&PacketSpec::payload, payload), order,
                             deliver(request).with(&PacketSpec::payload, payload), kSmallFragmentBytes));
}

TEST_P(Fragments, LargestDatagramHairpinsInRandomOrder) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  const PacketSpec request = make_udp(kSubscriberA, deliver(make_udp(kSubscriberB, kServer)).source);
  const ByteVector payload = make_payload(65507);
  std::vector<std::size_t> order(66);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, std::mt19937(1));
  expect_delivery(request.with(&PacketSpec::payload, payload), order,
                  deliver(request).with(&PacketSpec::payload, payload));
}

TEST_P(Fragments, TakeoverInsideADatagramDropsItsRemainder) {
  const PacketSpec request = enlarge(make_udp(kSubscriberA, kServer));
  send_frame(build_nth_fragment(request, 0), Side::kInside);
  take_over();
  send_frame(build_nth_fragment(request, 1), Side::kInside);
  EXPECT_EQ(result.frames.size(), takeover == Takeover::kNone ? 1U : 0U);
}

TEST_P(Conformance, FragmentIdentificationsAreUniqueAmongSubscribersOfOneAddress) {
  settings.external_prefixes = {make_prefix("203.0.113.0/32")};
  std::set<std::uint16_t> identifications;
  for (std::uint32_t index = 0; index < 200; ++index) {
    const PacketSpec request = enlarge(make_udp({{kSubscriberA.address.value + index}, 1}, kServer));
    // The subscriber fragments it, or the NAT does.
    send_frame(index % 2 == 0 ? build_nth_fragment(request, 0) : build_frame(request), Side::kInside);
    identifications.insert(get_identification(result.frames.at(0)));
  }
  EXPECT_EQ(identifications.size(), 200U);
}

TEST_P(Conformance, FragmentsShareTheVerdictOfTheFirst) {
  const PacketSpec unsolicited = enlarge(make_udp(kServer, {kFirstExternal, 2000}));
  for (const auto& [index, drop_count] : {std::pair(1, 0), std::pair(0, 2), std::pair(2, 1)}) {
    send_frame(build_nth_fragment(unsolicited, index), Side::kOutside);
    EXPECT_TRUE(result.frames.empty());
    EXPECT_EQ(result.drops, std::vector(drop_count, packet::DropReason::kUnsolicited));
  }
}

TEST_P(Conformance, ReusedIdentificationDoesNotReachThePreviousSubscriber) {
  settings.external_prefixes = {make_prefix("203.0.113.0/32")};
  const PacketSpec to_a = enlarge(make_reply(deliver(make_udp(kSubscriberA, kServer))));
  const PacketSpec to_b =
      make_reply(deliver(make_udp(kSubscriberB, kServer))).with(&PacketSpec::payload, ByteVector(2500, 'b'));
  // A's datagram is complete, or has lost its last fragment.
  for (const std::size_t fragment_count : {3, 2}) {
    for (std::size_t index = 0; index < fragment_count; ++index)
      send_frame(build_nth_fragment(to_a, index), Side::kOutside);
    for (const std::size_t index : {1, 2, 0}) {
      send_frame(build_nth_fragment(to_b, index), Side::kOutside);
      ASSERT_EQ(result.frames.size(), index == 0 ? 3U : 0U);
    }
    for (const nat::EmittedFrame& frame : result.frames)
      EXPECT_EQ(read_be(frame.bytes, 30, 4), kSubscriberB.address.value);
  }
}

// Each case leaves part of A's datagram in the cache. The server then reuses the identification for B.
TEST_P(Conformance, LeftoverFragmentsNeverMixWithAnotherSubscribersDatagram) {
  struct Case {
    std::size_t fragment_count;
    bool has_checksum;
    std::vector<std::size_t> order_to_a;
  };
  settings.external_prefixes = {make_prefix("203.0.113.0/32")};
  std::array replies = {make_reply(deliver(make_udp(kSubscriberA, kServer))),
                        make_reply(deliver(make_udp(kSubscriberB, kServer)))};
  for (const Case& test : {Case{2, true, {0, 1, 1}},
                           {2, false, {0, 1, 1}},
                           {3, true, {0, 1, 2, 1}},
                           {3, false, {0, 1, 2, 0}},
                           {2, true, {0}},
                           {2, true, {1}},
                           {3, true, {1, 2}},
                           {3, true, {0, 2}}}) {
    std::vector<std::size_t> order_to_b(test.fragment_count);
    std::iota(order_to_b.begin(), order_to_b.end(), 0);
    do {
      SCOPED_TRACE(testing::PrintToString(std::pair(test.order_to_a, order_to_b)));
      std::size_t count_at_b = 0;
      for (const std::uint8_t subscriber : {0, 1}) {
        PacketSpec& reply = replies[subscriber];
        ++reply.identification;
        reply.has_udp_checksum = test.has_checksum;
        reply.payload.assign(test.fragment_count * kFragmentBytes - 100, subscriber);
        for (const std::size_t index : subscriber == 0 ? test.order_to_a : order_to_b) {
          send_frame(build_nth_fragment(reply, index), Side::kOutside);
          for (const nat::EmittedFrame& frame : result.frames) {
            ASSERT_EQ(read_be(frame.bytes, 30, 4), kSubscriberA.address.value + frame.bytes.back());
            count_at_b += frame.bytes.back();
          }
        }
      }
      EXPECT_EQ(count_at_b, test.fragment_count);
    } while (std::ranges::next_permutation(order_to_b).found);
  }
}

TEST_P(Conformance, ErrorQuotesTheSubscribersOwnIdentification) {
  settings.filtering = nat::Filtering::kEndpointIndependent;
  const Endpoint external_b = deliver(make_udp(kSubscriberB, kServer)).source;
  for (const auto& [protocol, destination] : {std::pair(packet::Protocol::kUdp, kServer),
                                              {packet::Protocol::kTcp, kServer},
                                              {packet::Protocol::kIcmp, kServer},
                                              {packet::Protocol::kUdp, external_b}}) {
    const PacketSpec request = make_request(protocol, kSubscriberA, destination);
    PacketSpec sent = enlarge(deliver(request));
    send_frame(build_nth_fragment(enlarge(request), 0), Side::kInside);
    sent.identification = get_identification(result.frames.at(0));
    ASSERT_NE(sent.identification, request.identification);
    PacketSpec expected = enlarge(request).with(&PacketSpec::ttl, sent.ttl);
    const auto is_quote_translated = [&] {
      return is_translated_to(make_icmp_error(sent.destination.address, 3, 3, sent),
                              make_icmp_error(request.destination.address, 3, 3, expected));
    };
    EXPECT_TRUE(is_quote_translated());
    // Another datagram, which left whole and by chance has the allocated identification, keeps it.
    for (PacketSpec* spec : {&sent, &expected}) {
      spec->identification = sent.identification;
      spec->payload.clear();
      ++spec->sequence;
      ++spec->icmp_sequence_or_mtu;
    }
    EXPECT_TRUE(is_quote_translated());
  }
}

TEST_P(Conformance, FragmentWithoutItsFirstTimesOut) {
  const PacketSpec request = enlarge(make_udp(kSubscriberA, kServer));
  send_frame(build_nth_fragment(request, 1), Side::kInside);
  advance_seconds(5);
  send_frame(build_nth_fragment(request, 0), Side::kInside);
  EXPECT_EQ(result.frames.size(), 1U);
  EXPECT_EQ(result.drops, std::vector{packet::DropReason::kFragmentTimeout});
}

TEST_P(Conformance, FragmentFloodIsBoundedAndStarvesNothing) {
  constexpr std::size_t kFloodCount = 40'000;
  const PacketSpec reply = enlarge(make_reply(deliver(make_udp(kSubscriberA, kServer))));
  ByteVector orphan = build_nth_fragment(reply.with(&PacketSpec::source, kOtherServer), 2);
  std::size_t evicted_count = 0;
  std::size_t delivered_count = 0;
  for (std::size_t index = 0; index < kFloodCount; ++index) {
    write_be16(orphan, 18, index);
    // One fragment of a real datagram, in the order 2, 3, 1, after every 1,000 of the flood.
    const bool is_real = index % 1001 == 1000;
    send_frame(is_real ? build_nth_fragment(reply, (index / 1001 + 1) % 3) : orphan, Side::kOutside);
    evicted_count += std::ranges::count(result.drops, packet::DropReason::kFragmentCacheFull);
    delivered_count += result.frames.size();
  }
  EXPECT_EQ(delivered_count, 39U);
  EXPECT_GE(evicted_count,
            kFloodCount - 39 - nat::FragmentCache::kShardCount * nat::FragmentCache::kDatagramsPerShard);
}

TEST_P(Fragments, TooBigWithoutDontFragmentIsFragmentedInOrder) {
  settings.outside_mtu = 1039;  // 1,000 bytes after a 32-byte header.
  PacketSpec request = make_udp(kSubscriberA, kServer);
  request.ip_options = {0x94, 4, 0, 0, 7, 7,
                        4,    0, 0, 0, 0, 0};  // Router alert is copied; record route is not.
  PacketSpec expected = enlarge(deliver(request));
  for (const std::size_t sent_bytes : {3000, 2000}) {  // A whole datagram, and a first fragment.
    take_over();
    send_frame(build_fragment_frame(enlarge(request), 0, sent_bytes), Side::kInside);
    ASSERT_EQ(result.frames.size(), sent_bytes / kFragmentBytes);
    expected.identification = get_identification(result.frames[0]);
    EXPECT_EQ(result.frames[0].bytes, build_nth_fragment(expected, 0));
    const PacketSpec later = expected.with(&PacketSpec::ip_options, {0x94, 4, 0, 0, 1, 1, 1, 1, 1, 1, 1, 0});
    for (std::size_t index = 1; index < result.frames.size(); ++index) {
      EXPECT_EQ(result.frames[index].bytes, build_nth_fragment(later, index));
    }
  }
}

TEST_P(Stateful, VlanTagsIpOptionsAndPaddingPass) {
  for (const packet::Protocol protocol : kProtocols) {
    const PacketSpec plain = make_request(protocol, kSubscriberA, kServer);
    for (const PacketSpec& request : {plain.with(&PacketSpec::vlan_ether_types, {0x8100}),
                                      plain.with(&PacketSpec::vlan_ether_types, {0x88A8, 0x8100}),
                                      plain.with(&PacketSpec::ip_options, ByteVector(40, 1)),
                                      plain.with(&PacketSpec::padding_bytes, 17)}) {
      EXPECT_EQ(deliver(make_reply(deliver(request))).destination, kSubscriberA);
    }
  }
}

TEST_P(Conformance, ZeroUdpChecksumStaysZeroAndAComputedZeroIsSentAsAllOnes) {
  constexpr std::size_t kChecksumOffset = 40;
  PacketSpec request = make_udp(kSubscriberA, kServer).with(&PacketSpec::payload, {0, 0});
  deliver(request.with(&PacketSpec::has_udp_checksum, false));
  EXPECT_EQ(read_be(result.frames.at(0).bytes, kChecksumOffset, 2), 0U);
  deliver(request);
  write_be16(request.payload, 0, read_be(result.frames.at(0).bytes, kChecksumOffset, 2));
  deliver(request);
  EXPECT_EQ(read_be(result.frames.at(0).bytes, kChecksumOffset, 2), 0xFFFFU);
}

}  // namespace
}  // namespace ftnat::test
