// A node's queue, and a gateway's data socket whose clock the test shifts.
#include <gtest/gtest.h>

#include "port/tunnel/tunnel_queue.h"
#include "tests/port/heartbeats.h"
#include "tests/port/memory_port.h"

namespace ftnat::port {
namespace {

class TunnelClockTest : public testing::Test {
 protected:
  void SetUp() override { start_session(); }

  void start_session() {
    queue_.get_connection(0).set_path({.destination = {{INADDR_LOOPBACK}, gateway_.get_port()}, .mtu = 1500});
    exchange_probe();
  }

  // Returns once the node has received the answer to a new probe, and a frame.
  void exchange_probe() {
    std::array<Frame, 1> frames;
    was_probed_ = false;
    ASSERT_TRUE(poll_until([&] {
      queue_.receive(frames);
      gateway_.receive_frames(frames);
      return was_probed_;
    }));
    std::array<std::uint8_t, 60> bytes{};
    gateway_.send_frames(std::array{Frame{bytes.data(), 0, bytes.size()}}, channel_, create_header());
    gateway_.flush_frames(channel_, create_header());
    ASSERT_TRUE(poll_until([&] { return queue_.receive(frames) == 1; }));
  }

  bool can_transmit() { return transmit_frames(queue_, std::array{queue_.allocate().value()}) == 1; }

  MonotonicNs gateway_offset_ns_ = 100 * kSecondNs;

 private:
  [[nodiscard]] DataHeader create_header() const {
    return {.time_ns = get_monotonic_ns() + gateway_offset_ns_};
  }

  bool answer_probe(const DataHeader& header, MutableBytes datagram) {
    if (const std::optional<DataProbe> probe = parse_data_probe(header, datagram)) {
      gateway_.send_probe(channel_, create_header(), *probe);
      was_probed_ = true;
    }
    return false;
  }

  TunnelQueue queue_{{.gateways = {{"127.0.0.1", 1}}, .encrypt_frames = false}, 0, 2048};
  MemoryQueue buffers_;
  DataSocket gateway_{{"127.0.0.1", 1}, buffers_, std::bind_front(&TunnelClockTest::answer_probe, this)};
  DataChannel channel_{{.destination = {{INADDR_LOOPBACK}, queue_.get_connection(0).get_port()}, .mtu = 1500},
                       false};
  bool was_probed_ = false;
};

TEST_F(TunnelClockTest, ANodeWhoseClockStoppedSendsNothingUntilItsLeaseAndHeldFramesHaveExpired) {
  EXPECT_TRUE(can_transmit());
  const MonotonicNs resume_ns = get_monotonic_ns();
  gateway_offset_ns_ += 30 * kSecondNs;
  EXPECT_TRUE(poll_until([&] {
    exchange_probe();
    return can_transmit();
  }));
  EXPECT_GE(get_monotonic_ns() - resume_ns, ForwardingLimits().hold_limit_ns);
}

TEST_F(TunnelClockTest, ANewSessionHidesNoSuspension) {
  start_session();
  EXPECT_TRUE(can_transmit()) << "a restart on the same machine costs nothing";
  for (const MonotonicNs jump_ns : {30 * kSecondNs, -60 * kSecondNs}) {
    const MonotonicNs resume_ns = get_monotonic_ns();
    gateway_offset_ns_ += jump_ns;
    start_session();
    EXPECT_TRUE(poll_until([&] {
      exchange_probe();
      return can_transmit();
    }));
    EXPECT_GE(get_monotonic_ns() - resume_ns, ForwardingLimits().hold_limit_ns);
  }
}

TEST_F(TunnelClockTest, FramesPassAfterTheGatewaysClockHasStopped) {
  gateway_offset_ns_ -= 30 * kSecondNs;
  exchange_probe();
  EXPECT_TRUE(can_transmit());
}

TEST(SuspensionDetector, ToleratesDriftOverALongSilence) {
  SuspensionDetector detector;
  detector.add_upper_bound(kSecondNs, 0);
  detector.check_lower_bound(1021 * kSecondNs, 1000 * kSecondNs);
  EXPECT_FALSE(detector.was_suspended(1000 * kSecondNs));
}

}  // namespace
}  // namespace ftnat::port
