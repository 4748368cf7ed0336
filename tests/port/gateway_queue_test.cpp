// A gateway's queue that stalls. The test passes it times in the past, so it needs no sleep.
#include "port/tunnel/gateway_queue.h"

#include <gtest/gtest.h>

#include "tests/port/heartbeats.h"
#include "tests/port/memory_port.h"

namespace ftnat::port {
namespace {

class GatewayQueueTest : public testing::Test {
 protected:
  static constexpr MonotonicNs kHoldLimitNs = 3600 * kSecondNs;

  GatewayQueueTest() {
    queue_.set_paths({DataPath{.destination = {{INADDR_LOOPBACK}, node_.get_port()}, .mtu = 1500}});
    forwarders_.insert(0);
  }

  void add_frames(std::size_t frame_count) {
    while (frame_count-- > 0) network_.add_input({std::vector<std::uint8_t>(1000)});
  }
  // Returns the time in the next datagram that reaches the node.
  MonotonicNs receive_datagram_time() {
    EXPECT_TRUE(poll_until([&] {
      node_.receive_frames({});
      return !datagram_times_ns_.empty();
    }));
    return datagram_times_ns_.at(0);
  }

  MemoryQueue network_;
  GatewayQueue queue_{{.tunnel = {.gateways = {{"127.0.0.1", 1}}}, .limits = {.hold_limit_ns = kHoldLimitNs}},
                      network_};
  std::vector<MonotonicNs> datagram_times_ns_;
  DataSocket node_{{"127.0.0.1", 1}, network_, [this](const DataHeader& header, MutableBytes) {
                     datagram_times_ns_.push_back(header.time_ns);
                     return false;
                   }};
  ForwarderSet forwarders_;
  const MonotonicNs now_ns_ = get_monotonic_ns();
};

TEST_F(GatewayQueueTest, DropsEveryFrameThatWaitedDuringAStall) {
  queue_.forward_to_nodes(forwarders_, now_ns_ - kHoldLimitNs);
  add_frames(1000);
  network_.max_burst_size = 100;
  // The first call stalls after the reading of its time.
  queue_.forward_to_nodes(forwarders_, now_ns_ - kHoldLimitNs);
  for (int burst = 1; burst < 10; ++burst) queue_.forward_to_nodes(forwarders_, now_ns_);
  EXPECT_EQ(queue_.get_counters().frames_to_nodes.get(), 0);
  EXPECT_EQ(queue_.get_counters().expired_frames.get(), 1000);
  EXPECT_EQ(network_.get_owned_count(), 0);
  add_frames(1);
  queue_.forward_to_nodes(forwarders_, now_ns_);
  EXPECT_EQ(queue_.get_counters().frames_to_nodes.get(), 1);
}

TEST_F(GatewayQueueTest, APendingTrainKeepsTheTimeOfItsOldestFrame) {
  add_frames(1);
  queue_.forward_to_nodes(forwarders_, now_ns_);
  ASSERT_EQ(receive_datagram_time(), now_ns_);
  datagram_times_ns_.clear();
  add_frames(1);
  queue_.forward_to_nodes(forwarders_, now_ns_ + 1);  // Within batch_us.
  add_frames(1);
  queue_.forward_to_nodes(forwarders_, now_ns_ + 5 * kSecondNs);
  EXPECT_EQ(receive_datagram_time(), now_ns_ + 1);
}

TEST_F(GatewayQueueTest, TheTimeOfTheTrainsAdvancesWhileEveryBurstIsFull) {
  for (const MonotonicNs time_ns : {now_ns_, now_ns_ + kSecondNs}) {
    add_frames(128);
    ASSERT_TRUE(queue_.forward_to_nodes(forwarders_, time_ns));
    node_.receive_frames({});
  }
  queue_.forward_to_nodes(forwarders_, now_ns_ + 2 * kSecondNs);
  EXPECT_TRUE(poll_until([&] {
    node_.receive_frames({});
    return !datagram_times_ns_.empty() && datagram_times_ns_.back() == now_ns_ + kSecondNs;
  }));
}

TEST(StaleQueueDetector, AQueueThatIsNeverEmptyIsStaleForABoundedNumberOfFramesAfterEachStall) {
  const MemoryQueue queue;
  StaleQueueDetector detector(queue, kSecondNs);
  const std::size_t burst_size = queue.get_buffer_count();
  const auto count_stale_bursts = [&](MonotonicNs now_ns, int max_count) {
    int count = 0;
    while (count < max_count && detector.check_burst(burst_size, burst_size, now_ns, now_ns)) ++count;
    return count;
  };
  EXPECT_EQ(count_stale_bursts(2 * kSecondNs, 200), 200);
  EXPECT_EQ(count_stale_bursts(4 * kSecondNs, 1000), 256);
}

}  // namespace
}  // namespace ftnat::port
