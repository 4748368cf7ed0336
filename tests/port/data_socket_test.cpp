#include "port/tunnel/data_socket.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "tests/port/memory_port.h"

namespace ftnat::port {
namespace {

class DataSocketTest : public testing::Test {
 protected:
  void send_datagrams(int count) {
    const std::array<std::uint8_t, sizeof(DataHeader)> datagram{};
    for (int index = 0; index < count; ++index)
      send_datagram_to(sender_, datagram, {{INADDR_LOOPBACK}, socket_.get_port()});
    pollfd entry{socket_.get_descriptor(), POLLIN};
    ASSERT_EQ(poll(&entry, 1, 60'000), 1);
  }
  // Reads up to 16 datagrams, after more than one backlog period.
  void read_after_delay() {
    std::this_thread::sleep_for(std::chrono::milliseconds(51));
    std::array<Frame, 1> frames{};
    socket_.receive_frames(frames);
  }

  MemoryQueue buffers_;
  DataSocket socket_{{"127.0.0.1"}, buffers_, [](const DataHeader&, MutableBytes) { return false; }};
  FileDescriptor sender_ = create_socket(SOCK_DGRAM);
};

TEST_F(DataSocketTest, AContinuousBacklogIsAHostFault) {
  send_datagrams(100);
  for (const unsigned expected_count : {0, 1, 2}) {
    read_after_delay();
    EXPECT_EQ(socket_.count_host_faults(), expected_count);
  }
  EXPECT_EQ(socket_.count_drops(), 0);
}

TEST_F(DataSocketTest, BacklogsThatEndAreNoHostFault) {
  for (int index = 0; index < 3; ++index) {
    send_datagrams(20);
    read_after_delay();
    read_after_delay();
  }
  EXPECT_EQ(socket_.count_host_faults(), 0);
}

}  // namespace
}  // namespace ftnat::port
