// Each instruction set's stages against the general path's parser, look-up, rules and rewrite, on random rows
// and packets. Most are near a steady pair, so that each condition is alone in failing for some.
#include "datapath/packet_group.h"

#include <gtest/gtest.h>

#include <random>

#include "nat/policy/policy_change.h"
#include "nat/records.h"
#include "packet/rewrite.h"
#include "tests/packet/packet_builder.h"

namespace ftnat::datapath {
namespace {

class PacketGroupTest : public testing::TestWithParam<std::size_t> {
 protected:
  static constexpr std::uint32_t kFirstPoolAddress = 0xC6120000;  // Two prefixes, with a gap between them.
  static constexpr BatchIndex kReadableBatch = 1 << 14;           // Its stamp's low word is 0.

  PacketGroupTest() {
    state_.install_policy(
        nat::derive_policy(state_,
                           {.inside_prefixes = {{{0x64400000}, 24}},
                            .external_prefixes = {{{kFirstPoolAddress}, 30}, {{kFirstPoolAddress + 8}, 30}}},
                           {}));
    for (nat::TimeoutTable& table : timeouts_) {
      for (std::uint32_t& margin_ms : table.hint_margins_ms) margin_ms = 1000 + draw(1000);
      for (std::uint32_t& margin_ms : table.max_margins_ms) margin_ms = 3000 + draw(1000);
    }
  }

  std::uint32_t draw(std::uint64_t count = std::uint64_t{1} << 32) { return random_() % count; }
  bool is_rare() { return draw(16) == 0; }
  Endpoint draw_endpoint() { return {{draw()}, static_cast<std::uint16_t>(draw())}; }
  void flip_bit(MutableBytes bytes) { bytes[draw(bytes.size())] ^= 1U << draw(8); }

  // Established, if it is TCP, with the watermarks at `sequences`.
  nat::Connection create_connection(const std::array<std::uint32_t, 2>& sequences) {
    nat::Connection row{.remote_address = {is_rare() ? kFirstPoolAddress - 1 + draw(14) : draw()},
                        .remote_port = static_cast<std::uint16_t>(draw()),
                        .protocol = is_rare()      ? packet::Protocol::kIcmp
                                    : draw(2) == 0 ? packet::Protocol::kTcp
                                                   : packet::Protocol::kUdp,
                        .flags = is_rare() ? std::uint8_t{0} : nat::Connection::kHasOutbound,
                        .subscriber = draw(1 << 26),
                        .timeout_class = draw(8),
                        .class_index = draw(256)};
    for (const Side side : {Side::kInside, Side::kOutside}) row.set_local_endpoint(side, draw_endpoint());
    const auto create_segment = [&](std::uint32_t sequence, std::uint32_t acknowledgment,
                                    std::uint8_t flags) {
      return packet::TcpSegment{sequence, acknowledgment, 0, flags, static_cast<std::uint8_t>(draw(9))};
    };
    nat::ChangeBudget budget(0, now_ms_);
    row.tcp = nat::TcpTracker::open(Side::kInside, create_segment(sequences[0], 0, packet::kTcpSyn));
    row.tcp.track(Side::kOutside,
                  create_segment(sequences[1], sequences[0] + 1, packet::kTcpSyn | packet::kTcpAck), false,
                  budget);
    row.tcp.track(Side::kInside, create_segment(sequences[0] + 1, sequences[1] + 1, packet::kTcpAck), false,
                  budget);
    const nat::TimeoutTable& table = timeouts_[row.class_index];
    const std::array<std::uint64_t, 4> boundaries_ms = {0, table.hint_margins_ms[row.timeout_class],
                                                        table.max_margins_ms[row.timeout_class],
                                                        (std::uint64_t{1} << 32) + 2500};
    row.deadline_ms = now_ms_.get_value() + (draw(4) == 0 ? boundaries_ms[draw(4)] + draw(3) - 1 : 2500);
    return row;
  }

  test::ByteVector create_frame(const nat::Connection& row, Side side,
                                const std::array<std::uint32_t, 2>& sequences) {
    // A quarter of the smallest window is 2^18.
    const auto draw_offset = [&] {
      return is_rare() ? ((draw(12) - 9) << (18 + draw(6))) - draw(2) : draw(1000);
    };
    test::PacketSpec spec{.protocol = row.protocol,
                          .source = row.get_local_endpoint(side),
                          .destination = {row.remote_address, row.remote_port},
                          .ttl = static_cast<std::uint8_t>(is_rare() ? draw(3) : draw()),
                          .identification = static_cast<std::uint16_t>(draw()),
                          .dont_fragment = draw(2) == 0,
                          .has_udp_checksum = !is_rare(),
                          .tcp_flags = static_cast<std::uint8_t>(is_rare() ? draw() : packet::kTcpAck),
                          .sequence = sequences[to_index(side)] + draw_offset(),
                          .acknowledgment = sequences[to_index(get_opposite(side))] + draw_offset(),
                          .vlan_ether_types = std::vector<std::uint16_t>(draw(4) == 0 ? draw(4) : 0, 0x8100),
                          .ip_options = test::ByteVector(is_rare() ? 4 : 0, 1),
                          .tcp_options = test::ByteVector(draw(2) * 12, 1),
                          .payload = test::make_payload(draw(40)),
                          .padding_bytes = draw(8)};
    if (side == Side::kOutside) std::swap(spec.source, spec.destination);
    test::ByteVector bytes = test::build_frame(spec);
    if (draw(4) == 0) flip_bit(bytes);
    if (is_rare()) bytes.resize(draw(bytes.size()));
    return {bytes.begin(), bytes.end()};  // Without spare capacity, for AddressSanitizer.
  }

  void store_row(std::uint32_t slot, const nat::Connection& row, Side side, BatchIndex batch) {
    state_.connections.restore(slot, row, batch);
    state_.flow_index.insert(state_.flow_index.compute_hash(row.get_key(side)), slot);
  }

  void run_stages() {
    const GroupContext context{state_, state_.get_policy(), timeouts_, kEgressMtus, now_ms_, kReadableBatch};
    group_->frames = frames_;
    for (const auto stage :
         {stages_.parse_frames, stages_.find_slots, stages_.find_spilled_slots, stages_.find_steady_packets})
      stage(context, *group_);
  }

  void fill_group(std::size_t frame_count) {
    // The low word of a deadline wraps in some groups.
    now_ms_ = GroupTimeMs{(std::uint64_t{1 + draw(100)} << 32) - draw(8000)};
    state_.flow_index.clear();
    frames_.clear();
    buffers_.clear();
    for (std::uint32_t slot = 1; slot <= frame_count; ++slot) {
      const std::array<std::uint32_t, 2> sequences = {draw(), draw()};
      const auto side = static_cast<Side>(draw(2));
      nat::Connection row = create_connection(sequences);
      test::ByteVector& bytes = buffers_.emplace_back(create_frame(row, side, sequences));
      frames_.push_back({bytes.data(), 0, static_cast<std::uint16_t>(bytes.size()), side});
      if (is_rare()) continue;
      const BatchIndex batch =
          is_rare() ? kReadableBatch + (std::uint64_t{1} << draw(20)) : kReadableBatch - draw(2);
      // Other tags fill the home bucket, so that the key spills.
      for (std::uint64_t count = draw(64) == 0 ? 10 : 0; count > 0; --count)
        state_.flow_index.insert(state_.flow_index.compute_hash(row.get_key(side)) ^ count << 4, slot);
      store_row(slot, row, side, batch);
      if (draw(4) != 0) continue;
      flip_bit({reinterpret_cast<std::uint8_t*>(&row), sizeof row});
      state_.connections.restore(slot, row, batch);
    }
  }

  // Returns whether the stages have found the packet steady.
  bool check_packet(std::size_t position) {
    Frame frame = frames_[position];
    const bool is_found_steady = (group_->steady_mask >> position & 1) != 0;
    packet::Packet packet;
    if (packet::parse_packet(frame, packet) != packet::DropReason::kNone) {
      EXPECT_FALSE(is_found_steady);
      return false;
    }
    const packet::FlowInput& input = packet.flow;
    const std::uint64_t hash = state_.flow_index.compute_hash(input.key);
    const std::uint32_t slot = state_.flow_index.find(hash, [](std::uint32_t /*slot*/) { return true; });
    EXPECT_EQ(group_->hashes[position], hash);
    EXPECT_EQ(group_->slots[position], slot);

    const auto [row, batch] = state_.connections.load(slot);
    const bool is_common =
        packet.kind == packet::PacketKind::kFlow && input.key.protocol != packet::Protocol::kIcmp &&
        packet.transport_offset - packet.ip_offset == 20 && frame.length - packet.ip_offset >= 40;
    const bool is_steady = is_common && packet.ttl > 1 &&
                           packet.ip_length <= kEgressMtus[to_index(frame.side)] && batch <= kReadableBatch &&
                           row.has_key(input.key) && !row.has_flag(nat::Connection::kExtended) &&
                           !state_.get_policy().is_external(row.remote_address) &&
                           row.is_steady_without_hint(input, now_ms_, timeouts_[row.class_index]);
    if (!is_steady || stages_.instruction_set == "none") {
      EXPECT_FALSE(is_found_steady);
      return false;
    }
    test::ByteVector expected = buffers_[position];
    frame.data = expected.data();
    packet::rewrite_local_endpoint(frame, packet, row.get_local_endpoint(get_opposite(frame.side)));
    if (!is_found_steady) {
      // A computed checksum of 0 is left to the general path. One that UDP lacks is computed all the same.
      const std::size_t offset =
          packet.transport_offset + packet::get_transport_layout(input.key.protocol).checksum_offset;
      EXPECT_EQ(test::read_be(expected, offset, 2) % 0xFFFF, 0U);
      ++deferred_count_;
      return false;
    }
    const Translation& translation = group_->translations[position];
    EXPECT_EQ(group_->ip_headers[position], &buffers_[position][packet.ip_offset]);
    translation.apply_to(&buffers_[position][packet.ip_offset]);
    EXPECT_EQ(buffers_[position], expected);
    EXPECT_EQ(translation.counter, nat::get_traffic_counter(row.subscriber, frame.side));
    EXPECT_EQ(translation.ip_length, packet.ip_length);
    const PassedSegment expected_segment{input.key, input.tcp, slot};
    const std::size_t compared_bytes =
        input.key.protocol == packet::Protocol::kTcp ? sizeof(PassedSegment) : sizeof(packet::FlowKey);
    EXPECT_EQ(std::memcmp(&group_->segments[position], &expected_segment, compared_bytes), 0);
    return true;
  }

  static constexpr std::array<std::uint16_t, 2> kEgressMtus = {85, 80};
  const GroupStages stages_ = list_group_stages()[GetParam()];
  std::mt19937_64 random_{1};
  nat::NatState state_{{.max_connections = 1000}, 1, std::mt19937_64(2)};
  nat::ClassTimeouts timeouts_{};
  GroupTimeMs now_ms_ = 0;
  std::deque<test::ByteVector> buffers_;
  std::vector<Frame> frames_;
  const std::unique_ptr<PacketGroup> group_ = std::make_unique<PacketGroup>();
  std::size_t deferred_count_ = 0;
};

TEST_P(PacketGroupTest, FindsTheSameSteadyPacketsAndBytesAsTheGeneralPath) {
  constexpr std::size_t kPacketCount = 200'000;
  std::size_t steady_count = 0;
  std::size_t spill_count = 0;
  for (std::size_t count = 0; count < kPacketCount && !HasFailure(); count += frames_.size()) {
    fill_group(1 + draw(PacketGroup::kMaxSize));
    run_stages();
    spill_count += std::popcount(group_->spill_mask);
    for (std::size_t position = 0; position < frames_.size(); ++position)
      steady_count += check_packet(position) ? 1 : 0;
    EXPECT_EQ(group_->steady_mask >> (frames_.size() - 1) >> 1, 0U);
  }
  EXPECT_GT(spill_count, 100U);
  EXPECT_LT(deferred_count_, 10U);
  EXPECT_EQ(steady_count > kPacketCount / 5, stages_.instruction_set != "none") << steady_count;
}

TEST_P(PacketGroupTest, EveryChecksumIsAdjustedAsByTheGeneralPath) {
  for (const packet::Protocol protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp}) {
    nat::Connection row = create_connection({1000, 0});
    row.protocol = protocol;
    row.remote_address = {1};
    row.flags = nat::Connection::kHasOutbound;
    row.deadline_ms = 2500;
    store_row(static_cast<std::uint32_t>(protocol), row, Side::kInside, kReadableBatch);
    test::ByteVector bytes = test::build_frame({.protocol = protocol,
                                                .source = row.get_local_endpoint(Side::kInside),
                                                .destination = {row.remote_address, row.remote_port},
                                                .tcp_flags = packet::kTcpAck,
                                                .payload = test::make_payload(12)});
    for (std::uint32_t checksum = 0; checksum <= UINT16_MAX && !HasFailure(); ++checksum) {
      test::write_be16(bytes, 14 + packet::kIpChecksumOffset, checksum);
      test::write_be16(bytes, 34 + packet::get_transport_layout(protocol).checksum_offset, checksum);
      buffers_ = {bytes};
      frames_ = {{buffers_[0].data(), 0, static_cast<std::uint16_t>(bytes.size()), Side::kInside}};
      run_stages();
      check_packet(0);
    }
  }
  EXPECT_EQ(deferred_count_, stages_.instruction_set == "none" ? 0U : 2U);
}

// Each version of the row has one number in its external address and in its subscriber, which are 16 bytes
// apart.
TEST_P(PacketGroupTest, NeverTranslatesByARowThatIsBeingWritten) {
  nat::Connection row{.remote_address = {1},
                      .protocol = packet::Protocol::kUdp,
                      .flags = nat::Connection::kHasOutbound,
                      .deadline_ms = 2500};
  store_row(1, row, Side::kInside, kReadableBatch);
  test::ByteVector bytes =
      test::build_frame({.destination = {row.remote_address}, .payload = test::make_payload(12)});
  frames_.assign(PacketGroup::kMaxSize,
                 {bytes.data(), 0, static_cast<std::uint16_t>(bytes.size()), Side::kInside});
  const std::jthread writer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      row.local_addresses[1].value = ++row.subscriber;
      state_.connections.restore(1, row, kReadableBatch);
      for (std::uint32_t count = row.subscriber % 16; count > 0; --count) _mm_pause();
    }
  });
  for (int round = 0; round < 20'000; ++round) {
    run_stages();
    for (std::uint64_t mask = group_->steady_mask; mask != 0; mask &= mask - 1) {
      const Translation& translation = group_->translations[std::countr_zero(mask)];
      ASSERT_EQ(translation.counter,
                nat::get_traffic_counter(__builtin_bswap32(translation.ttl_to_ports[1]), Side::kInside));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(InstructionSets, PacketGroupTest,
                         testing::Range<std::size_t>(0, list_group_stages().size()),
                         [](const auto& parameter) {
                           std::string name(list_group_stages()[parameter.param].instruction_set);
                           std::erase(name, '-');
                           return name;
                         });

}  // namespace
}  // namespace ftnat::datapath
