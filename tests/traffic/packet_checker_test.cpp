#include "bench/traffic/packet_checker.h"

#include <gmock/gmock.h>

#include "port/ring/ring_port.h"

namespace ftnat::bench {
namespace {

// The test plays a NAT whose translation is the identity.
class PacketCheckerTest : public testing::Test {
 protected:
  PacketCheckerTest() { port.fence->raise_fence(1); }

  // Sends an inbound packet and returns the frame that a correct NAT would emit for it.
  Frame pass_packet(std::uint16_t length, PacketClass packet_class = PacketClass::kOrdinary) {
    PacketRecord& record = checker.stage(0);
    record.spec.length = length;
    record.packet_class = packet_class;
    record.is_from_outside = 1;
    checker.send_staged(0, 0);
    Frame frame;
    EXPECT_EQ(queue.receive({&frame, 1}), 1U);
    build_frame({.length = length}, read_tag(frame.data), kInitialTtl - 1, frame.data);
    frame.side = Side::kInside;
    return frame;
  }

  bool is_accepted(const Frame& frame) {
    queue.transmit({&frame, 1}, 1);
    return checker.receive().size() == 1;
  }

  const std::filesystem::path path = fmt::format("/dev/shm/ftnat-checker-test-{}", getpid());
  port::RingNetwork network{path, {.lane_count = 1}};
  port::TrafficPort port = port::create_ring_port(path, 1);
  port::PortQueue& queue = port.queues->get_queue(0);
  Scenario scenario{
      {.subscriber_count = 1, .live_connections = 1, .packets_per_second = 1, .connections_per_second = 0},
      {},
      1};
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
    queue.release({&frame, 1});
    checker.receive();
  }
  EXPECT_TRUE(is_accepted(late_frame));
  EXPECT_THAT(checker.get_totals().violation_examples, testing::IsEmpty());
}

}  // namespace
}  // namespace ftnat::bench
