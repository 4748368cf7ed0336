// Random bursts through a worker give the frames, drops, state and counts that the Translator gives for
// the same packets, one at a time.
//
// Only the packets of one flow and direction keep their order in a burst. So the frames are compared by flow,
// and a burst has one direction of each connection. Hints are lost.
#include <map>
#include <random>
#include <set>

#include "recovery/counter_folder.h"
#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

constexpr std::size_t kFlowCount = 120;
constexpr std::uint32_t kSubscriberCount = 6;
constexpr std::uint32_t kFirstServerAddress = 0xC6120000;  // 198.18.0.0
constexpr int kBurstCount = 400;
constexpr std::uint64_t kErrorIntervalMs = 1000 / nat::IcmpRateLimiter::kDestinationRate;
// Frames with one tag must keep their order. It is the end of the destination MAC address. A generated ICMP
// error takes that from the source MAC address of its cause.
constexpr std::size_t kTagOffset = 4;
constexpr std::size_t kErrorTagOffset = 10;

struct Flow {
  PacketSpec request;
  std::optional<PacketSpec> reply;  // Known once a request has passed.
  bool has_reply_passed = false;
  // In the current burst.
  bool is_replying = false;
  bool has_ended_burst = false;
};

// For each tag, the frames in their order, with their sides.
using FramesByTag = std::map<std::uint32_t, std::vector<std::pair<ByteVector, Side>>>;

void group_frames(const nat::TranslationResult& result, FramesByTag& groups) {
  for (const nat::EmittedFrame& frame : result.frames)
    groups[read_be(frame.bytes, kTagOffset, 2)].emplace_back(frame.bytes, frame.side);
}

std::map<std::string, int> count_drops(const std::vector<packet::DropReason>& drops) {
  std::map<std::string, int> counts;
  for (const packet::DropReason reason : drops) ++counts[std::string(packet::get_name(reason))];
  return counts;
}

// Seals the log up to last_batch, folds the batches after folded_batch, and returns the packet and byte
// counts of each subscriber and direction.
std::vector<std::pair<std::uint64_t, std::uint64_t>> fold_counts(nat::StandaloneNat& nat,
                                                                 BatchIndex folded_batch,
                                                                 BatchIndex last_batch) {
  while (nat.get_log().get_last_batch() < last_batch) nat.seal_batch();
  nat::CounterTable& counters = nat.get_state().counters;
  while (folded_batch < last_batch)
    recovery::fold_counters(counters, std::array{nat.get_log().get_batch(++folded_batch)});
  std::vector<std::pair<std::uint64_t, std::uint64_t>> counts;
  for (std::uint32_t subscriber = 1; subscriber <= kSubscriberCount; ++subscriber) {
    for (const Side side : {Side::kInside, Side::kOutside}) {
      const nat::CounterRow row = counters.load(nat::get_traffic_counter(subscriber, side));
      counts.emplace_back(row.packet_count, row.byte_count);
    }
  }
  return counts;
}

// Node 0 owns epoch 3, and allocates the IP identifications that an OfflineTranslator does.
nat::StandaloneNat& resume_on_first_node(nat::StandaloneNat& nat) {
  nat.resume({2, nat.get_log().get_last_batch()});
  return nat;
}

nat::Connection find_outbound_row(nat::StandaloneNat& nat, const PacketSpec& spec) {
  const auto [slot, version] = nat.get_state().find_connection(
      packet::make_flow_key(spec.source, spec.destination, spec.protocol, Side::kInside));
  // After a miss, `version` has the row of any connection whose hash tag collided.
  return slot == nat::kNoSlot ? nat::Connection() : version.row;
}

class BurstProperty : public testing::TestWithParam<std::uint64_t> {
 protected:
  BurstProperty() {
    for (Flow& flow : flows_) flow = draw_flow();
    bursts_.loses_hints = true;
    reference_nat_.seal_batch();
  }

  void check_burst() {
    const GroupTimeMs gap_ms{2 + random_() % (draw_chance(30) ? 400'000 : 1500)};
    reference_.advance_time(gap_ms);
    burst_clock_.advance_time(gap_ms);
    for (Flow& flow : flows_) {
      if (draw_chance(40)) flow = draw_flow();
      flow.is_replying = flow.reply && draw_chance(2);
      flow.has_ended_burst = false;
    }
    const BatchIndex last_batch = reference_nat_.get_log().get_last_batch();
    const std::size_t burst_size = 1 + random_() % datapath::kMaxBurstSize;
    std::vector<TestFrame> inputs;
    FramesByTag expected_frames;
    std::vector<packet::DropReason> expected_drops;
    // Which errors exceed the rate limit would depend on the order among flows. The limit spans bursts.
    error_credit_ms_ = std::min<std::uint64_t>(error_credit_ms_ + gap_ms.get_value(), 1000);
    while (inputs.size() < burst_size && error_credit_ms_ >= kErrorIntervalMs) {
      const nat::TranslationResult expected = translate_random_packet(inputs.emplace_back());
      error_credit_ms_ -=
          kErrorIntervalMs * std::ranges::count_if(expected.frames, &nat::EmittedFrame::is_generated);
      group_frames(expected, expected_frames);
      expected_drops.insert(expected_drops.end(), expected.drops.begin(), expected.drops.end());
    }

    const nat::TranslationResult actual = bursts_.translate_burst(inputs, burst_clock_.get_time());
    FramesByTag actual_frames;
    group_frames(actual, actual_frames);
    ASSERT_EQ(count_drops(actual.drops), count_drops(expected_drops));
    for (const auto& [tag, frames] : expected_frames) ASSERT_EQ(actual_frames[tag], frames) << "tag " << tag;
    ASSERT_EQ(actual_frames.size(), expected_frames.size());
    bursts_.flush_counts();
    const BatchIndex end_batch = burst_nat_.get_log().get_last_batch() + 1;
    ASSERT_EQ(fold_counts(burst_nat_, last_batch, end_batch),
              fold_counts(reference_nat_, last_batch, end_batch));
    ASSERT_EQ(burst_nat_.get_state().compute_digest(/*covers_slots=*/false),
              reference_nat_.get_state().compute_digest(/*covers_slots=*/false));
    unheld_count += bursts_.get_unheld_frame_count();
    emitted_count += actual.frames.size();
    drop_reasons.insert(actual.drops.begin(), actual.drops.end());
  }

  std::size_t emitted_count = 0;
  std::size_t unheld_count = 0;
  std::set<packet::DropReason> drop_reasons;

 private:
  bool draw_chance(std::uint64_t denominator) { return random_() % denominator == 0; }

  // One in five is a hairpin to the external endpoint of another flow.
  Flow draw_flow() {
    const Endpoint source{
        {kSubscriberA.address.value + static_cast<std::uint32_t>(random_() % kSubscriberCount)},
        ++last_port_};
    const Flow& target = flows_[random_() % kFlowCount];
    if (target.reply && draw_chance(5))
      return {make_request(target.request.protocol, source, target.reply->destination)};
    // A server of its own, or a late reply to a reused port would be the other direction of a newer flow.
    const Endpoint server{{kFirstServerAddress + last_port_}, kServer.port};
    return {make_request(kProtocols[random_() % kProtocols.size()], source, server)};
  }

  PacketSpec draw_packet(const Flow& flow) {
    PacketSpec spec = flow.is_replying ? *flow.reply : flow.request;
    if (spec.protocol == packet::Protocol::kTcp && flow.has_reply_passed && !draw_chance(50)) {
      const std::uint8_t closing_flag = draw_chance(40)   ? packet::kTcpFin
                                        : draw_chance(40) ? packet::kTcpRst
                                                          : 0;
      spec = make_next_segment(spec, packet::kTcpAck | closing_flag,
                               flow.is_replying ? flow.request : *flow.reply);
      if (draw_chance(15)) spec.sequence += std::uint32_t{1} << random_() % 32;
    }
    spec.identification = random_();
    if (draw_chance(20)) spec.ttl = random_() % 3;
    if (!draw_chance(5)) spec.payload = make_payload(12);  // Shorter UDP frames avoid the vector path.
    if (draw_chance(10)) spec.payload = make_payload(1340 + random_() % 100);  // Around both MTUs.
    if (draw_chance(20)) spec.ip_options = {1, 1, 1, 0};
    if (draw_chance(20)) spec.vlan_ether_types = {0x8100};
    spec.dont_fragment = draw_chance(2);
    spec.has_udp_checksum = !draw_chance(10);
    return spec;
  }

  // An ICMP error about the other direction, a fragment, or a truncated frame.
  ByteVector draw_unusual_frame(const PacketSpec& spec) {
    if (draw_chance(3)) return build_frame(make_icmp_error(spec.source.address, 3, 3, make_reply(spec)));
    if (draw_chance(3)) {
      ByteVector frame = build_frame(spec);
      frame.resize(12 + random_() % (frame.size() - 12));
      return frame;
    }
    const PacketSpec datagram =
        spec.with(&PacketSpec::payload, make_payload(64))
            .with(&PacketSpec::identification, spec.source.port ^ spec.destination.port);
    return draw_chance(2) ? build_fragment_frame(datagram, 0, 40)
                          : build_fragment_frame(datagram, 40, SIZE_MAX);
  }

  // Draws `input`, and returns what the reference makes of it.
  nat::TranslationResult translate_random_packet(TestFrame& input) {
    std::size_t flow_index = random_() % kFlowCount;
    while (flows_[flow_index].has_ended_burst) flow_index = random_() % kFlowCount;
    Flow& flow = flows_[flow_index];
    const PacketSpec spec = draw_packet(flow);
    const bool is_unusual = draw_chance(8);
    input = {is_unusual ? draw_unusual_frame(spec) : build_frame(spec),
             settings_.inside_prefixes[0].contains(spec.source.address) ? Side::kInside : Side::kOutside};
    const std::size_t unique_tag = kFlowCount + ++packet_count_ % (UINT16_MAX - kFlowCount);
    write_be16(input.bytes, kTagOffset, is_unusual ? unique_tag : flow_index);
    write_be16(input.bytes, kErrorTagOffset, unique_tag);
    nat::TranslationResult result = reference_.translate(input.bytes, input.side);
    // A late reply to an earlier owner of the port is refused for another reason from now on.
    const Endpoint external = find_outbound_row(reference_nat_, spec).get_local_endpoint(Side::kOutside);
    for (Flow& other : flows_)
      other.has_ended_burst |= other.is_replying && other.reply && other.reply->destination == external;
    if (is_unusual || !result.drops.empty()) return result;
    if (flow.is_replying) {
      flow.has_reply_passed = true;
    } else {
      const PacketSpec sent = read_translation(spec, result.frames.at(0).bytes);
      flow.reply = make_reply(make_request(sent.protocol, sent.source, sent.destination));
    }
    return result;
  }

  const std::uint64_t seed_ = GetParam();
  const nat::NatLayout layout_ = {.max_connections = 1000};
  const nat::NatSettings settings_ = {.inside_prefixes = {make_prefix("100.64.0.0/24")},
                                      .external_prefixes = {make_prefix("203.0.113.0/30")},
                                      .filtering = static_cast<nat::Filtering>(seed_ % 3),
                                      .max_connections_per_subscriber = seed_ % 2 == 0 ? 40U : 400U,
                                      .inside_mtu = 1440,
                                      .outside_mtu = 1400};
  std::mt19937_64 random_{seed_};
  std::array<Flow, kFlowCount> flows_;
  std::uint16_t last_port_ = 1024;
  std::size_t packet_count_ = 0;
  std::uint64_t error_credit_ms_ = 1000;  // What the token bucket of one destination has at least.
  nat::StandaloneNat reference_nat_{layout_, settings_, seed_};
  nat::StandaloneNat burst_nat_{layout_, settings_, seed_};
  nat::OfflineTranslator reference_{reference_nat_, seed_};
  nat::OfflineTranslator burst_clock_{burst_nat_, seed_};  // Expires state at the same times as reference_.
  BurstTranslator bursts_{resume_on_first_node(burst_nat_), seed_, seed_ >= 6};
};

TEST_P(BurstProperty, ABurstEqualsItsPacketsOneAtATime) {
  for (int burst = 0; burst < kBurstCount; ++burst)
    ASSERT_NO_FATAL_FAILURE(check_burst()) << "burst " << burst;
  EXPECT_GT(emitted_count, 10'000U);
  EXPECT_GT(unheld_count, 2000U);
  EXPECT_GE(drop_reasons.size(), 6U);
}

INSTANTIATE_TEST_SUITE_P(Conformance, BurstProperty, testing::Range<std::uint64_t>(0, 12));
// It has an inbound segment that only the segments before it in its burst bring into the window.
INSTANTIATE_TEST_SUITE_P(LateWindow, BurstProperty, testing::Values(308));

}  // namespace
}  // namespace ftnat::test
