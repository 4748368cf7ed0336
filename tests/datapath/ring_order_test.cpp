// One worker on a ring port, which has few buffers of its own, and several links with an order each.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "nat/policy/policy_change.h"
#include "port/ring/ring_network.h"
#include "port/ring/ring_port.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/worker_node.h"
#include "tests/packet/packet_builder.h"
#include "tests/packet/pcp_builder.h"
#include "tests/port/heartbeats.h"

namespace ftnat::datapath {
namespace {

class RingOrderTest : public testing::Test {
 protected:
  static constexpr Endpoint kClient{{0x64400000}, 1000};
  static constexpr Endpoint kServer{{0xC0000201}, 1000};
  static constexpr std::size_t kPacketCount = 8;

  RingOrderTest() {
    const auto policy = nat::derive_policy(state_,
                                           {.inside_prefixes = {{kClient.address, 24}},
                                            .external_prefixes = {{{0xCB007100}, 30}},
                                            .outside_mtu = 1000,
                                            .pcp = true},
                                           {});
    sequencer_.open_batch(1);
    nat::append_policy(state_, sequencer_, log_, header_, policy, nat::encode_policy(policy->get_data()));
    node_.commit_batches(1);
    node_.controller.set_writable_epoch(3);
    node_.controller.set_durable_batch(kMaxBatchIndex);
    clock_.now_ns = get_monotonic_ns();  // The fence reads the host's clock.
    port_.steering->send_heartbeat(port::create_heartbeat(0, Health::kHealthy), clock_.now_ns);
    node_.renew_lease();
    node_.run_until_idle();
  }

  // A worker that waits for buffers polls, and so is never idle.
  void run_worker() {
    for (int step = 0; step < 1000 && node_.run_step(); ++step) {
    }
  }
  void send_packet(const test::PacketSpec& spec) {
    const auto bytes = test::build_frame(spec);
    port::OfferedFrame offered{{.length = static_cast<std::uint16_t>(bytes.size()), .side = Side::kInside}};
    link_.acquire({&offered, 1});
    ASSERT_NE(offered.frame.data, nullptr);
    std::ranges::copy(bytes, offered.frame.data);
    link_.send({&offered, 1});
    ++clock_.now_ns;
    run_worker();
  }
  void commit_batch() {
    ASSERT_TRUE(sequencer_.seal_batch(header_, log_));
    node_.commit_batches(log_.get_last_batch());
    node_.renew_lease();
    run_worker();
  }

  const std::filesystem::path path_ = fmt::format("/dev/shm/ftnat-ring-order-test-{}", getpid());
  port::RingNetwork network_{
      path_, {.link_count = 4, .lane_count = 1}, SteeringMode::kPrimary, {.read_lease_ns = 3600 * kSecondNs}};
  port::NetworkLink& link_ = network_.get_link(2);
  port::TrafficPort port_ = port::create_ring_port(path_, 1, 0);
  const log::BatchHeader header_{.position = {3, 0}};
  nat::NatState state_{{.max_connections = 1000}, 1};
  log::BatchLog log_{std::size_t{16} << 20};
  log::Sequencer sequencer_{1, std::size_t{512} << 10};
  ManualClock clock_;
  test::WorkerNode node_{0, state_, sequencer_, log_, *port_.queues, clock_};
};

TEST_F(RingOrderTest, CopiesThatAnOverloadHeldLeaveByTheLinkOfTheirFlow) {
  node_.controller.set_log_overloaded(true);
  for (std::size_t count = 0; count < kPacketCount; ++count)
    send_packet({.source = kClient, .destination = kServer});
  node_.controller.set_writable_epoch(0);  // The executor stands in for the replay of a successor's batch.
  node_.worker.get_server().get_executor().process(
      {packet::make_flow_key(kClient, kServer, packet::Protocol::kUdp, Side::kInside)},
      node_.group_clock.get_time(clock_.now_ns), true, nat::kNoSlot);
  commit_batch();
  EXPECT_EQ(link_.receive().size(), kPacketCount);
}

TEST_F(RingOrderTest, FragmentsLeaveByTheLinkOfTheirPacket) {
  for (std::size_t count = 0; count < kPacketCount; ++count)
    send_packet({.source = kClient, .destination = kServer, .payload = test::ByteVector(1200)});
  commit_batch();
  EXPECT_EQ(link_.receive().size(), 2 * kPacketCount);
}

// The link receives nothing during a flood, so no buffer returns.
class RingBufferShortage : public RingOrderTest {
 protected:
  static constexpr Endpoint kOtherClient{{kClient.address.value + 1}, 1000};
  static constexpr std::uint16_t kFloodCount = 200;

  RingBufferShortage() {
    send_packet({.source = kOtherClient, .destination = kServer});
    commit_batch();
    EXPECT_EQ(link_.receive().size(), 1U);
  }

  void send_oversized_packets(std::size_t count) {
    for (; count > 0; --count) {
      send_packet({.source = kOtherClient,
                   .destination = kServer,
                   .dont_fragment = true,
                   .payload = test::ByteVector(1200)});
    }
  }
  std::size_t count_icmp_errors() {
    constexpr std::size_t kProtocolOffset = packet::kEthernetHeaderBytes + 9;
    std::size_t count = 0;
    for (std::size_t index = 0; index < 4; ++index) {
      for (std::span<const port::EmittedFrame> frames;
           !(frames = network_.get_link(index).receive()).empty();) {
        count += std::ranges::count_if(frames, [](const port::EmittedFrame& emitted) {
          return emitted.frame.data[kProtocolOffset] == static_cast<std::uint8_t>(packet::Protocol::kIcmp);
        });
      }
    }
    return count;
  }
  [[nodiscard]] std::uint64_t count_buffer_drops() const {
    return node_.worker.get_counters().drops[static_cast<std::size_t>(packet::DropReason::kNoBuffer)].get();
  }
  void check_errors_use_the_reserve() {
    commit_batch();
    send_oversized_packets(port::kErrorBufferCount);
    EXPECT_EQ(count_buffer_drops(), 0U);
    send_oversized_packets(3);
    EXPECT_EQ(count_buffer_drops(), 3U);
    EXPECT_EQ(count_icmp_errors(), port::kErrorBufferCount);
  }
};

TEST_F(RingBufferShortage, PcpResponsesLeaveBuffersForIcmpErrors) {
  for (std::uint16_t index = 0; index < kFloodCount; ++index)
    send_packet(
        test::make_pcp_request({.inside = {kClient.address, static_cast<std::uint16_t>(2000 + index)}}));
  check_errors_use_the_reserve();
}

TEST_F(RingBufferShortage, FragmentsLeaveBuffersForIcmpErrors) {
  for (std::uint16_t index = 0; index < kFloodCount; ++index)
    send_packet({.source = kClient, .destination = kServer, .payload = test::ByteVector(1200)});
  check_errors_use_the_reserve();
}

}  // namespace
}  // namespace ftnat::datapath
