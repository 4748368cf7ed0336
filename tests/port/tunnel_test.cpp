#include <gmock/gmock.h>

#include <numeric>

#include "base/clock.h"
#include "port/tunnel/gateway.h"
#include "port/tunnel/tunnel_port.h"
#include "tests/base/free_port.h"
#include "tests/peer/recording_relay.h"
#include "tests/port/memory_port.h"

namespace ftnat::port {
namespace {

using testing::ElementsAre;

TestFrame create_frame(std::size_t size, Epoch epoch = 0) {
  TestFrame frame{std::vector<std::uint8_t>(size), size % 2 == 0 ? Side::kInside : Side::kOutside, epoch};
  std::iota(frame.bytes.begin(), frame.bytes.end(), size);
  return frame;
}

// A gateway on two threads, and the ports of three nodes, which the test's thread drives.
class TunnelTest : public testing::Test {
 protected:
  void start_gateway() {
    threads_.clear();
    gateway_.emplace(GatewayOptions{.tunnel = options_, .thread_count = 2, .busy_poll_us = 0},
                     TrafficPort{network_, network_, network_});
    threads_ = gateway_->start_threads();
  }

  void start_group() {
    start_gateway();
    for (NodeIndex node = 0; node < kGroupSize; ++node) ports_[node] = create_tunnel_port(options_, node);
    take_over(0, 3);
    // The nodes obtain their sessions independently of each other.
    for (const TrafficPort& port : ports_)
      ASSERT_TRUE(maintain_until([&] { return port.fence->get_fence_epoch() == 3; }));
  }

  bool maintain_until(const std::function<bool()>& condition, int timeout_ms = 20'000) {
    for (const MonotonicNs end_ns = get_monotonic_ns() + convert_ms_to_ns(timeout_ms);
         get_monotonic_ns() < end_ns;) {
      for (NodeIndex node = 0; node < kGroupSize; ++node) {
        if (ports_[node].steering && !is_paused_[node])
          ports_[node].steering->maintain(adopted_epochs_[node]);
      }
      if (condition()) return true;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return false;
  }

  void take_over(NodeIndex primary, Epoch epoch) {
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      if (!is_paused_[node]) adopted_epochs_[node] = epoch;
    }
    ASSERT_TRUE(maintain_until([&] { return ports_[primary].fence->raise_fence(epoch); }));
  }

  std::vector<Frame> receive_frames(NodeIndex node, std::size_t count, std::size_t queue = 0) {
    std::vector<Frame> frames(count);
    std::size_t size = 0;
    EXPECT_TRUE(maintain_until([&] {
      size += ports_[node].queues->get_queue(queue).receive(std::span(frames).subspan(size));
      return size == count;
    }));
    frames.resize(size);
    return frames;
  }

  void transmit_frame(NodeIndex node, std::size_t size, Epoch epoch) {
    PortQueue& queue = ports_[node].queues->get_queue(0);
    const TestFrame source = create_frame(size);
    Frame frame = queue.allocate().value();
    std::ranges::copy(source.bytes, frame.data);
    frame.length = size;
    frame.side = source.side;
    queue.transmit({&frame, 1}, epoch);
  }

  std::vector<TestFrame> wait_for_output(std::size_t count, std::size_t queue = 0) {
    EXPECT_TRUE(maintain_until([&] { return network_->queues[queue].get_output().size() >= count; }));
    return network_->queues[queue].get_output();
  }

  bool wait_for_counter(const std::string& name, std::uint64_t value) {
    return maintain_until([&] { return gateway_->get_counters().at(name) == value; });
  }

  TunnelOptions options_{.gateway = find_free_address(),
                         .key = peer::generate_shared_key(),
                         .nodes = {{"a", 1}, {"b", 1}, {"c", 1}},
                         .queue_count = 2};
  const std::shared_ptr<MemoryPort> network_ = std::make_shared<MemoryPort>();
  std::optional<Gateway> gateway_;
  std::vector<std::jthread> threads_;
  std::array<TrafficPort, kGroupSize> ports_;
  std::array<Epoch, kGroupSize> adopted_epochs_{};
  std::array<bool, kGroupSize> is_paused_{};
};

class TunnelMtuTest : public TunnelTest, public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(TunnelMtuTest, CarriesFramesOfAnySizeInOrderOnTheirQueue) {
  std::tie(options_.max_mtu, options_.encrypt_frames) = GetParam();
  start_group();
  std::vector<TestFrame> expected;
  for (std::size_t size = 1514; size > 14; size -= 15) expected.push_back(create_frame(size, 3));
  for (const TestFrame& frame : expected) network_->queues[1].add_input(frame);
  const std::vector<Frame> frames = receive_frames(0, expected.size(), 1);
  EXPECT_EQ(ports_[0].queues->get_queue(1).transmit(frames, 3), expected.size());
  EXPECT_TRUE(wait_for_output(expected.size(), 1) == expected);
  EXPECT_TRUE(network_->queues[0].get_output().empty());
}

INSTANTIATE_TEST_SUITE_P(Mtus, TunnelMtuTest,
                         testing::Combine(testing::Values(576, 1500, 9000, 65535), testing::Bool()));

TEST_F(TunnelTest, FencesAPrimaryThatPausedBetweenLeaseCheckAndTransmit) {
  start_group();
  network_->queues[0].add_input(create_frame(100));
  const std::vector<Frame> held_frames = receive_frames(0, 1);
  is_paused_[0] = true;
  take_over(1, 4);

  is_paused_[0] = false;
  ports_[0].queues->get_queue(0).transmit(held_frames, 3);
  EXPECT_FALSE(maintain_until(
      [&] { return ports_[0].fence->get_fence_epoch() == 4 && ports_[0].fence->raise_fence(3); }, 30));
  EXPECT_TRUE(wait_for_counter("fenced_datagrams", 1));
  network_->queues[0].add_input(create_frame(200));
  ports_[1].queues->get_queue(0).transmit(receive_frames(1, 1), 4);
  EXPECT_THAT(wait_for_output(1), ElementsAre(create_frame(200, 4)));
}

TEST_F(TunnelTest, ARestartedGatewayNeedsTwoNodesBeforeItForwards) {
  start_group();
  is_paused_[0] = true;
  take_over(1, 4);

  is_paused_ = {false, true, false};
  adopted_epochs_[2] = 0;  // Node 2 has restarted, and has not learned its epoch again.
  ports_[2] = create_tunnel_port(options_, 2);
  start_gateway();
  const auto is_stale_frame_fenced = [&] {
    ports_[0].fence->raise_fence(3);
    transmit_frame(0, 100, 3);
    return gateway_->get_counters().at("fenced_datagrams") >= 20;
  };
  EXPECT_TRUE(maintain_until(is_stale_frame_fenced));
  adopted_epochs_[2] = 4;
  EXPECT_TRUE(
      maintain_until([&] { return is_stale_frame_fenced() && ports_[0].fence->get_fence_epoch() == 4; }));

  is_paused_[1] = false;  // Its periodic reports alone restore the steering.
  EXPECT_TRUE(maintain_until([&] { return gateway_->get_steering() == SteeringState{4, 4, 1}; }));
  network_->queues[0].add_input(create_frame(200));
  ports_[1].queues->get_queue(0).transmit(receive_frames(1, 1), 4);
  EXPECT_THAT(wait_for_output(1), ElementsAre(create_frame(200, 4)));
}

TEST_F(TunnelTest, ASwitchoverLosesNoFrame) {
  start_group();
  network_->queues[0].add_input(create_frame(100));
  const std::vector<Frame> old_frames = receive_frames(0, 1);
  ASSERT_TRUE(maintain_until([&] { return ports_[1].steering->advertise_next_hop(3); }));
  network_->queues[0].add_input(create_frame(200));
  ASSERT_TRUE(wait_for_counter("frames_to_nodes", 2));

  threads_.clear();  // The last frame of epoch 3 and the new fence reach a gateway that is behind.
  ports_[0].queues->get_queue(0).transmit(old_frames, 3);
  ports_[0].steering->withdraw();
  EXPECT_FALSE(ports_[1].fence->raise_fence(4));
  threads_ = gateway_->start_threads();
  take_over(1, 4);
  ports_[1].queues->get_queue(0).transmit(receive_frames(1, 1), 4);
  EXPECT_THAT(wait_for_output(2), ElementsAre(create_frame(100, 3), create_frame(200, 4)));
}

TEST_F(TunnelTest, OnlyThePrimaryStepsDownForASilentGateway) {
  options_.silence_timeout_ms = 20;
  start_group();
  threads_.clear();
  EXPECT_TRUE(maintain_until([&] { return !ports_[0].steering->has_carrier(); }));
  EXPECT_TRUE(ports_[1].steering->has_carrier() && ports_[2].steering->has_carrier());
  start_gateway();
  EXPECT_TRUE(maintain_until([&] { return ports_[0].steering->has_carrier(); }));
}

TEST_F(TunnelTest, ThreeNodesObtainSessionsOverARoundTripOf400Milliseconds) {
  start_gateway();
  // The datagrams bypass the relay, because it has the gateway's host.
  HostPort relay_address = options_.gateway;
  relay_address.port = find_free_address().port;
  if (relay_address == options_.gateway) ++relay_address.port;
  const peer::RecordingRelay relay(std::exchange(options_.gateway, relay_address), relay_address,
                                   200'000'000);
  for (NodeIndex node = 0; node < kGroupSize; ++node) ports_[node] = create_tunnel_port(options_, node);
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    ASSERT_NO_FATAL_FAILURE(take_over(node, Epoch{3 + node}));
}

TEST_F(TunnelTest, RefusesAnotherKeyAndAReplacedNode) {
  start_group();
  TunnelOptions other_options = options_;
  other_options.key = peer::generate_shared_key();
  ports_[2] = create_tunnel_port(other_options, 2);
  options_.nodes[1] = {"d", 1};
  gateway_->set_node_address(1, options_.nodes[1]);
  EXPECT_FALSE(
      maintain_until([&] { return ports_[1].fence->raise_fence(4) || ports_[2].fence->raise_fence(5); }, 50));
  transmit_frame(1, 100, 3);
  EXPECT_TRUE(wait_for_counter("unauthenticated_datagrams", 1));
  EXPECT_EQ(gateway_->get_steering(), (SteeringState{3, 3, 0}));

  ports_[1] = create_tunnel_port(options_, 1);
  take_over(1, 4);
  EXPECT_TRUE(network_->queues[0].get_output().empty());
}

}  // namespace
}  // namespace ftnat::port
