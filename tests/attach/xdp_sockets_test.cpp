// The settings for NICs, as far as a veth has what they use. It has no zero-copy mode and no RSS table.
#include "port/xdp/xdp_sockets.h"

#include <gmock/gmock.h>
#include <linux/if_packet.h>
#include <netinet/if_ether.h>
#include <netinet/ip.h>

#include "base/errors.h"
#include "packet/checksum.h"
#include "tests/attach/network_namespace.h"
#include "tests/port/heartbeats.h"

namespace ftnat::attach {
namespace {

class XdpSocketsTest : public NetworkNamespaceTest {
 protected:
  using Payload = std::vector<std::uint8_t>;

  void create_links(int queue_count, int mtu = 1500) {
    run_shell(fmt::format(R"(
      sysctl --quiet --ignore net.ipv6.conf.default.disable_ipv6=1
      options='mtu {1} numrxqueues {0} numtxqueues {0}'
      for link in in out; do
        ip link add $link up address 02:00:00:00:01:0${{#link}} $options type veth peer name to-$link $options
        ip link set to-$link up
      done
      until [ $(ip link | grep -c 'state UP') = 4 ]; do sleep 0.01; done)",
                          queue_count, mtu));
    sender_ = FileDescriptor(socket(AF_PACKET, SOCK_RAW, 0));
    const sockaddr_ll address{AF_PACKET, 0, port::find_interface_index("to-in")};
    ASSERT_EQ(bind(sender_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  }
  void open_sockets(const port::SocketSettings& settings) {
    sockets_.reset();
    devices_.reset();
    devices_.emplace(std::array{port::read_interface("in"), port::read_interface("out")}, 0,
                     settings.has_multi_buffer);
    sockets_.emplace(*devices_, 0, 1, settings);
  }
  // Returns the frame. `flow` selects its queue.
  Payload send_frame(std::size_t frame_bytes = 64, std::uint32_t flow = 0) {
    Payload frame(frame_bytes);
    for (std::size_t index = 0; index < frame.size(); ++index) frame[index] = index % 251;
    std::ranges::copy(devices_->get_interfaces()[0].mac, frame.begin());
    packet::store_be16(&frame[port::kEtherTypeOffset], ETHERTYPE_IP);
    const iphdr header{
        .ihl = 5, .version = 4, .tot_len = htons(frame_bytes - ETH_HLEN), .saddr = flow, .daddr = 1};
    std::memcpy(&frame[ETH_HLEN], &header, sizeof header);
    EXPECT_EQ(send(sender_.get(), frame.data(), frame.size(), 0), std::ssize(frame));
    return frame;
  }
  // Takes one buffer a call, so that a frame of several spans calls.
  Payload receive_frame() {
    Frame frame;
    if (!port::poll_until([&] { return sockets_->receive({&frame, 1}) == 1; })) return {};
    Payload payload(frame.data, frame.data + frame.length);
    sockets_->release({&frame, 1});
    return payload;
  }
  // Sends frames without receiving them, and then returns how many the rings have kept.
  std::size_t count_buffered_frames(std::size_t sent_count) {
    for (std::size_t index = 0; index < sent_count; ++index) {
      send_frame();
      if (index % 100 == 0)
        port::poll_until([] { return false; }, 1);  // The veth's own ring has 256 entries.
    }
    std::array<Frame, 64> frames;
    std::size_t received_count = 0;
    EXPECT_TRUE(port::poll_until([&] {
      const std::size_t count = sockets_->receive(frames);
      sockets_->release(std::span(frames).first(count));
      received_count += count;
      return received_count + sockets_->count_overflow_frames() == sent_count;
    }));
    return received_count;
  }
  std::size_t count_free_buffers() {
    std::vector<Frame> frames;
    while (const std::optional<Frame> frame = sockets_->allocate()) frames.push_back(*frame);
    sockets_->release(frames);
    return frames.size();
  }

  FileDescriptor sender_;
  std::optional<port::XdpDevices> devices_;
  std::optional<port::XdpSockets> sockets_;
};

TEST_F(XdpSocketsTest, RequiredZeroCopyIsAnErrorOnADriverWithoutIt) {
  create_links(1);
  EXPECT_THAT([&] { open_sockets({.requires_zero_copy = true}); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("require_zero_copy needs a driver")));
}

TEST_F(XdpSocketsTest, AControlQueueNeedsAnRssTable) {
  create_links(2);
  EXPECT_THAT([] { port::check_control_queue({.name = "in", .queue_count = 2}); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("has no RSS table")));
}

TEST_F(XdpSocketsTest, TheControlQueueHasNoSocket) {
  create_links(2);
  open_sockets({.has_control_queue = true});
  // The program drops NAT traffic on a queue without a socket.
  for (std::uint32_t flow = 0; flow < 100; ++flow) send_frame(64, flow);
  EXPECT_EQ(receive_frame().size(), 64);
  run_shell(R"sh(
    get_drops() { ethtool -S in | awk "/rx_queue_$1_xdp_drops/ { print \$2 }"; }
    timeout 120 sh -c "until ethtool -S in | grep -q 'rx_queue_1_xdp_drops: [1-9]'; do sleep 0.01; done"
    [ $(get_drops 0) = 0 ])sh");
}

TEST_F(XdpSocketsTest, ALargerReceiveRingKeepsALongerBurst) {
  create_links(1);
  open_sockets({});
  EXPECT_LE(count_buffered_frames(6000), 4096 + 256);
  open_sockets({.receive_ring_size = 8192});
  EXPECT_EQ(count_buffered_frames(6000), 6000);
}

TEST_F(XdpSocketsTest, MultiBufferKeepsXdpInTheDriverAndEachFrameInOneBuffer) {
  create_links(1, 9000);
  open_sockets({.has_multi_buffer = true, .receive_ring_size = 256});
  run_shell("ip link show in | grep -q ' xdp '");
  const std::size_t free_count = count_free_buffers();
  for (int round = 0; round < 100; ++round) {
    for (const std::size_t frame_bytes : {64, 3500, 3839, 3840, 3841, 9014}) {
      Payload expected = send_frame(frame_bytes);
      expected.resize(std::min<std::size_t>(frame_bytes, kMaxXdpFrameBytes));
      ASSERT_EQ(receive_frame(), expected) << frame_bytes;
    }
  }
  // The fill ring may lack some of its buffers.
  EXPECT_GE(count_free_buffers(), free_count);
}

TEST_F(XdpSocketsTest, TheExpiryOfAFrameThatHasLeftDoesNotEraseItsReusedBuffer) {
  create_links(1);
  open_sockets({});
  const auto allocate_frame = [&] {
    Frame frame = sockets_->allocate().value();
    frame.length = 64;
    frame.side = Side::kOutside;
    std::fill_n(frame.data, frame.length, 0x5A);
    return frame;
  };
  const auto transmit_expired_frame = [&](const Frame& frame) {
    const std::size_t free_count = count_free_buffers();
    ASSERT_TRUE(sockets_->enqueue(frame, 0, 0));
    ASSERT_TRUE(port::poll_until([&] {
      sockets_->flush();
      return count_free_buffers() == free_count + 1;
    }));
  };
  const Frame first = allocate_frame();
  const Frame second = allocate_frame();
  transmit_expired_frame(first);
  Frame reused = allocate_frame();
  while (reused.handle != first.handle) reused = allocate_frame();
  transmit_expired_frame(second);
  EXPECT_EQ(Payload(reused.data, reused.data + reused.length), Payload(64, 0x5A));
}

// The kernel cannot poll a veth, whose queues have no NAPI ID. So this shows only that it accepts the
// options.
TEST_F(XdpSocketsTest, FramesPassWithBusyPolling) {
  create_links(1);
  open_sockets({.busy_poll_budget = 64});
  send_frame();
  Frame frame;
  ASSERT_TRUE(port::poll_until([&] { return sockets_->receive({&frame, 1}) == 1; }));
  const std::size_t free_count = count_free_buffers();
  frame.side = Side::kOutside;
  ASSERT_TRUE(sockets_->enqueue(frame, 0, std::numeric_limits<MonotonicNs>::max()));
  sockets_->flush();
  run_shell("ip -statistics -json link show out | grep -q '\"tx\":{\"bytes\":64,\"packets\":1,'");
  EXPECT_TRUE(port::poll_until([&] {
    sockets_->flush();
    return count_free_buffers() == free_count + 1;
  }));
}

}  // namespace
}  // namespace ftnat::attach
