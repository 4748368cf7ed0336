#include "port/ethernet/ethernet_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/clock.h"
#include "tests/port/memory_port.h"

namespace ftnat::port {
namespace {

class MemoryDevice final : public DeviceQueue {
 public:
  explicit MemoryDevice(MemoryQueue& queue) : queue_(queue) {}

  std::size_t receive(std::span<Frame> frames) override { return queue_.receive(frames); }
  bool enqueue(Frame frame, std::uint32_t /*flow_hash*/, MonotonicNs /*expiry_ns*/) override {
    return frame.side != queue_.full_side && queue_.transmit({&frame, 1}, {}) == 1;
  }
  void flush() override {}
  void release(std::span<const Frame> frames) override { queue_.release(frames); }
  std::optional<Frame> allocate() override { return queue_.allocate(); }
  void wait_for_frames(std::uint32_t /*timeout_us*/) override {}
  void wake() override {}
  [[nodiscard]] double measure_backlog() const override { return queue_.measure_backlog(); }
  [[nodiscard]] std::size_t get_buffer_count() const override { return 64; }
  [[nodiscard]] std::uint64_t count_overflow_frames() const override { return 0; }

 private:
  MemoryQueue& queue_;
};

struct FixedResolver final : NextHopResolver {
  [[nodiscard]] std::shared_ptr<const RouteTable> get_routes() const override {
    return std::make_shared<RouteTable>(Routes{{Ipv4Prefix{}, {Ipv4Address{1}}}});
  }
  std::optional<MacAddress> resolve_neighbour(const NextHop& /*hop*/) override { return MacAddress{2}; }
  [[nodiscard]] std::uint64_t get_version() const override { return 1; }
  SourceMac& get_source_mac() override { return source_mac; }

  SourceMac source_mac{{}, {}, 0};
};

class EthernetQueueTest : public testing::Test {
 protected:
  EthernetQueueTest() {
    resolver_.source_mac.add_virtual_mac(0);
    receive_frames();
  }

  // IPv4 frames for the virtual MAC of claim 0.
  void add_frames(std::size_t frame_count, Side side = Side::kOutside) {
    TestFrame frame{std::vector<std::uint8_t>(64), side};
    std::ranges::copy(resolver_.source_mac.make_virtual_address(0), frame.bytes.begin());
    frame.bytes[kEtherTypeOffset] = 0x08;
    while (frame_count-- > 0) network_.add_input(frame);
  }
  std::vector<Frame> receive_frames() {
    std::vector<Frame> frames(8);
    frames.resize(queue_.receive(frames));
    return frames;
  }
  std::size_t count_received_frames(int burst_count) {
    std::size_t frame_count = 0;
    while (burst_count-- > 0) frame_count += receive_frames().size();
    return frame_count;
  }

  MemoryQueue network_;
  FixedResolver resolver_;
  EthernetQueue queue_{std::make_unique<MemoryDevice>(network_), {&resolver_, &resolver_}};
};

TEST_F(EthernetQueueTest, KeepsOnlyTheFramesThatArrivedBeforeTheLossOfTheirClaim) {
  add_frames(20);
  network_.max_burst_size = 3;
  resolver_.source_mac.retain_virtual_macs(0);
  EXPECT_EQ(count_received_frames(7), 20);
  add_frames(20);
  EXPECT_EQ(count_received_frames(7), 0);
}

// The queue cannot tell it from a frame that arrived before the loss, so the claim's owner emits it too.
TEST_F(EthernetQueueTest, ExpectedFailureAFrameFloodedBeforeTheRingIsEmptyIsForwarded) {
  resolver_.source_mac.retain_virtual_macs(0);
  add_frames(1);
  const std::size_t frame_count = count_received_frames(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(frame_count, 0), "frame_count");
}

TEST_F(EthernetQueueTest, AQueueThatIsNeverEmptyLosesAClaimToo) {
  add_frames(200);
  resolver_.source_mac.retain_virtual_macs(0);
  EXPECT_EQ(count_received_frames(25), queue_.get_buffer_count());
}

TEST_F(EthernetQueueTest, AFullRingRefusesNoFrameOfTheOtherSide) {
  network_.full_side = Side::kOutside;
  for (const Side side : {Side::kOutside, Side::kInside, Side::kOutside, Side::kInside}) add_frames(1, side);
  const std::vector<Frame> frames = receive_frames();
  // The token does not expire if this thread is descheduled.
  EXPECT_EQ(queue_.transmit(frames, queue_.take_fence_token(get_monotonic_ns() + 3600 * kSecondNs)), 2);
  const std::span<const std::size_t> indexes = queue_.get_refused_indexes();
  EXPECT_THAT(std::vector(indexes.begin(), indexes.end()), testing::ElementsAre(0, 2));
  EXPECT_EQ(network_.get_output().size(), 2);
  EXPECT_EQ(network_.get_owned_count(), 0);
}

}  // namespace
}  // namespace ftnat::port
