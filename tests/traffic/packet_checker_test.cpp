#include "bench/traffic/packet_checker.h"

#include <gmock/gmock.h>

#include "port/ring/ring_port.h"
#include "tests/traffic/port_helpers.h"

namespace ftnat::bench {
namespace {

// The test plays a NAT whose translation is the identity.
class PacketCheckerTest : public testing::Test {
 protected:
  PacketCheckerTest() { steer_to(0); }

  void steer_to(NodeIndex node) {
    attract_traffic(ports[node], steered_node = node, ++epoch);
    std::this_thread::sleep_for(
        std::chrono::milliseconds(2));  // The network end reads heartbeats periodically.
  }

  port::PortQueue& get_queue(NodeIndex node) { return ports[node].queues->get_queue(0); }

  // Sends an inbound packet and returns the frame that a correct NAT would emit for it.
  Frame pass_packet(std::uint16_t length, PacketClass packet_class = PacketClass::kOrdinary) {
    PacketRecord& record = checker.stage(scheduled_ns);
    record.spec.length = length;
    record.packet_class = packet_class;
    record.is_from_outside = 1;
    record.connection_id = 1;
    checker.send_staged(0, 0);
    Frame frame;
    EXPECT_EQ(get_queue(steered_node).receive({&frame, 1}), 1U);
    build_frame({.length = length}, read_tag(frame.data), kInitialTtl - 1, frame.data);
    frame.side = Side::kInside;
    return frame;
  }

  bool is_accepted(const Frame& frame, NodeIndex node = 0) {
    transmit_frames(get_queue(node), {&frame, 1});
    return poll_link(0, 32) == 1;
  }

  // Polls until a delivery, and returns the count of deliveries. All packets are of one flow.
  std::size_t poll_link(MonotonicNs now_ns, int max_poll_count = 200) {
    std::span<const Delivery> deliveries;
    while (deliveries.empty() && max_poll_count-- > 0) deliveries = checker.receive(now_ns);
    for (const Delivery& delivery : deliveries) checker.check_order(delivery, last_sequence);
    return deliveries.size();
  }

  std::uint64_t get_count(Violation violation) {
    return checker.get_totals().violations[static_cast<std::size_t>(violation)];
  }

  const std::filesystem::path path = fmt::format("/dev/shm/ftnat-checker-test-{}", getpid());
  port::RingNetwork network{path, {.lane_count = 2}};
  std::array<port::TrafficPort, 2> ports = {port::create_ring_port(path, 1, 0),
                                            port::create_ring_port(path, 1, 1)};
  MonotonicNs scheduled_ns = 0;
  NodeIndex steered_node = 0;
  Epoch epoch = 0;
  std::uint16_t last_sequence = 0;
  Scenario scenario{
      {.subscriber_count = 1, .live_connections = 1, .packets_per_second = 1, .connections_per_second = 0},
      {.identifies_nodes = true},
      network};
  PacketChecker checker{scenario, 0, network.get_link(0)};
};

TEST_F(PacketCheckerTest, ChangeOfAnyByteIsCorrupt) {
  std::uint64_t changed_count = 0;
  for (const std::uint16_t length : {60, 63, 64, 71, 73, 135, 136, 192, 193, 1514}) {
    for (std::size_t offset = 0; offset < length; ++offset, ++changed_count) {
      const Frame frame = pass_packet(length);
      frame.data[offset] ^= 0x80;
      ASSERT_FALSE(is_accepted(frame)) << "length " << length << ", offset " << offset;
      ASSERT_TRUE(is_accepted(pass_packet(length)));
    }
  }
  // A changed tag may be that of an earlier packet.
  const ViolationCounts& counts = checker.get_totals().violations;
  EXPECT_EQ(counts[static_cast<std::size_t>(Violation::kCorruptPackets)] +
                counts[static_cast<std::size_t>(Violation::kDuplicatePackets)],
            changed_count);
}

TEST_F(PacketCheckerTest, PacketThatIsEmittedVeryLateIsRecognized) {
  const Frame late_frame = pass_packet(60);
  for (std::size_t count = get_packet_record_count(scenario.workload, {}); count != 0; --count) {
    const Frame frame = pass_packet(60, PacketClass::kForbidden);
    get_queue(0).release({&frame, 1});
    checker.receive(0);
  }
  EXPECT_TRUE(is_accepted(late_frame));
  EXPECT_THAT(checker.get_totals().violation_examples, testing::IsEmpty());
}

TEST_F(PacketCheckerTest, ReorderingIsAViolationOnlyWithinANode) {
  PeriodRecorder recorder(get_monotonic_ns(), 1);
  checker.set_period(&recorder, scheduled_ns = get_monotonic_ns(), MonotonicNs{INT64_MAX});
  const std::array frames = {pass_packet(60), pass_packet(60), pass_packet(60), pass_packet(60)};
  EXPECT_TRUE(is_accepted(frames[1]) && is_accepted(frames[0]));
  EXPECT_EQ(get_count(Violation::kMisorderedPackets), 1U);
  steer_to(1);
  for (int count = 0; count < 70'000; ++count) ASSERT_TRUE(is_accepted(pass_packet(60), 1));
  EXPECT_TRUE(is_accepted(frames[3]));
  EXPECT_EQ(get_count(Violation::kMisorderedPackets), 1U);
  EXPECT_TRUE(is_accepted(frames[2]));
  EXPECT_EQ(get_count(Violation::kMisorderedPackets), 2U);
  EXPECT_EQ(recorder.analyze(1, {}, {}).reordered_packets, 1U);
}

TEST_F(PacketCheckerTest, FrameIsLateOnlyIfItArrivedBeforeTheLimit) {
  const std::array frames = {pass_packet(60), pass_packet(60), pass_packet(60), pass_packet(60)};
  EXPECT_TRUE(is_accepted(frames[2]));
  poll_link(1000 * kMillisecondNs);
  poll_link(2240 * kMillisecondNs);
  EXPECT_TRUE(is_accepted(frames[0]));
  poll_link(2260 * kMillisecondNs);
  EXPECT_TRUE(is_accepted(frames[3])) << "it may have waited in the receive ring";
  EXPECT_EQ(get_count(Violation::kLatePackets), 0U);
  EXPECT_TRUE(is_accepted(frames[1]));
  EXPECT_EQ(get_count(Violation::kLatePackets), 1U);
}

TEST_F(PacketCheckerTest, FrameFromANodeThatMustBeSilentIsAViolation) {
  std::atomic<MonotonicNs> silence_start_ns{2 * kSecondNs};
  const auto count_violations_at = [&](NodeIndex node, MonotonicNs now_ns) {
    steer_to(node);
    poll_link(now_ns);
    const Frame frame = pass_packet(60);
    transmit_frames(get_queue(node), {&frame, 1});
    EXPECT_EQ(poll_link(now_ns), 1U);
    return get_count(Violation::kStaleEpochPackets);
  };
  scenario.silence_start_times[0] = &silence_start_ns;
  EXPECT_EQ(count_violations_at(0, kSecondNs), 0U);
  EXPECT_EQ(count_violations_at(1, 3 * kSecondNs), 0U);
  EXPECT_EQ(count_violations_at(0, 3 * kSecondNs), 1U);
  silence_start_ns = 0;
  EXPECT_EQ(count_violations_at(0, 4 * kSecondNs), 1U);
}

TEST(ReceiveHash, SelectsTheNodesOfTheTwoDirectionsIndependently) {
  const auto select_node = [](const Tuple& tuple, PacketForm form) {
    return scale_bits(compute_receive_hash({.tuple = tuple, .form = form}) >> 32, kGroupSize);
  };
  int equal_count = 0;
  for (std::uint16_t port = 0; port < 9000; ++port) {
    equal_count +=
        select_node({1, 2, port, 443}, PacketForm::kTcp) == select_node({2, 1, 443, port}, PacketForm::kTcp);
    ASSERT_EQ(select_node({1, 2, port, 443}, PacketForm::kFirstFragment),
              select_node({1, 2, 0, 0}, PacketForm::kLastFragment));
  }
  EXPECT_NEAR(equal_count, 3000, 200);
}

}  // namespace
}  // namespace ftnat::bench
