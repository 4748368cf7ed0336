#include "port/ring/ring_port.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>
#include <random>

#include "base/errors.h"
#include "port/ring/ring_network.h"
#include "tests/mutants/mutant_switch.h"
#include "tests/port/heartbeats.h"

namespace ftnat::port {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class RingPortTest : public testing::Test {
 protected:
  static constexpr RingLayout kLayout{
      .queue_count = 2, .buffer_count = 64, .node_buffer_count = 4, .lane_count = 3};

  // Returns a port that has sent one heartbeat.
  TrafficPort create_port(NodeIndex node = 0, Epoch primary_epoch = 0,
                          MonotonicNs timeout_ns = kLongTimeoutNs) {
    TrafficPort port = create_ring_port(path, kLayout.queue_count, node);
    port.steering->send_heartbeat(create_heartbeat(node, Health::kHealthy, primary_epoch, timeout_ns),
                                  get_monotonic_ns());
    return port;
  }

  // Sends a frame whose first bytes are `value`.
  bool send(std::uint32_t value, std::uint32_t queue_index = 0) {
    OfferedFrame offered{{.length = 60, .side = Side::kOutside}, queue_index};
    link.acquire({&offered, 1});
    if (offered.frame.data != nullptr) std::memcpy(offered.frame.data, &value, sizeof value);
    link.send({&offered, 1});
    return offered.frame.data != nullptr;
  }

  std::uint32_t fill_queue() {
    std::uint32_t count = 0;
    while (send(count)) ++count;
    return count;
  }

  static std::vector<Frame> receive_frames(const TrafficPort& port, std::size_t max_count = 64) {
    std::vector<Frame> frames(max_count);
    frames.resize(port.queues->get_queue(0).receive(frames));
    return frames;
  }

  // The value and node of each emitted frame, from every lane.
  std::vector<std::pair<std::uint32_t, NodeIndex>> collect_emitted() {
    std::vector<std::pair<std::uint32_t, NodeIndex>> emitted;
    for (int poll = 0; poll < 32; ++poll) {
      for (const auto& [frame, node] : link.receive())
        emitted.emplace_back(load_unaligned<std::uint32_t>(frame.data), node);
    }
    return emitted;
  }

  const std::filesystem::path path = fmt::format("/dev/shm/ftnat-ring-test-{}", getpid());
  RingNetwork network{path, kLayout};
  NetworkLink& link = network.get_link(0);
};

TEST_F(RingPortTest, NothingIsSentBeforeTheFirstHeartbeat) {
  const auto port = create_ring_port(path, kLayout.queue_count, 0);
  EXPECT_FALSE(send(1));
  EXPECT_FALSE(network.get_last_heartbeat(0));
}

TEST_F(RingPortTest, FramesCompleteInAnyOrderOverManyLaps) {
  const auto port = create_port();
  std::minstd_rand random(1);
  for (int round = 0; round < 50; ++round) {
    ASSERT_EQ(fill_queue(), 64U);
    std::vector<Frame> frames = receive_frames(port);
    ASSERT_EQ(frames.size(), 64U);
    EXPECT_EQ(frames[0].side, Side::kOutside);
    std::ranges::shuffle(frames, random);
    const std::span emitted = std::span(frames).first(random() % 64);
    std::vector<std::pair<std::uint32_t, NodeIndex>> expected;
    for (const Frame& frame : emitted) expected.emplace_back(load_unaligned<std::uint32_t>(frame.data), 0);
    port.queues->get_queue(0).release(std::span(frames).subspan(emitted.size()));
    EXPECT_EQ(transmit_frames(port.queues->get_queue(0), emitted), emitted.size());
    EXPECT_EQ(collect_emitted(), expected);
  }
}

TEST_F(RingPortTest, EitherEndMayMoveTheStartOfAFrame) {
  const auto port = create_port();
  PortQueue& queue = port.queues->get_queue(0);
  std::uint32_t value = 0;
  const auto move_and_write = [&](Frame& frame, int offset) {
    frame.data += offset;
    std::memset(frame.data, 0xFF, kRingFrameBytes - offset);
    std::memcpy(frame.data, &++value, sizeof value);
  };
  for (const int offset : {0, -20, -28, -48, 20, 1000}) {
    OfferedFrame offered{{.length = 60}};
    link.acquire({&offered, 1});
    move_and_write(offered.frame, offset);
    link.send({&offered, 1});
    std::array frames = {receive_frames(port).at(0), queue.allocate().value()};
    EXPECT_EQ(load_unaligned<std::uint32_t>(frames[0].data), value);
    frames[0].data -= offset;
    move_and_write(frames[0], offset == 0 ? -20 : 0);
    move_and_write(frames[1], offset);
    queue.transmit(frames, queue.take_fence_token(get_monotonic_ns()));
    EXPECT_THAT(collect_emitted(), ElementsAre(Pair(value - 1, 0), Pair(value, 0))) << offset;
  }
}

TEST_F(RingPortTest, OwnBuffersAreFreeAgainOnceTheNetworkHasReadThem) {
  const auto port = create_port();
  PortQueue& queue = port.queues->get_queue(1);
  std::vector<Frame> frames;
  while (const std::optional<Frame> frame = queue.allocate()) frames.push_back(*frame);
  ASSERT_EQ(frames.size(), 4U);
  EXPECT_GE(frames[0].length, 1514);
  transmit_frames(queue, frames);
  EXPECT_FALSE(queue.allocate());
  EXPECT_EQ(collect_emitted().size(), 4U);
  EXPECT_TRUE(queue.allocate());
}

TEST_F(RingPortTest, TheNextProcessReclaimsOnlyTheBuffersThatACrashLeftUnpublished) {
  const pid_t child = fork();
  if (child == 0) {
    std::signal(SIGSEGV, [](int) { _exit(0); });
    const auto port = create_port();
    PortQueue& queue = port.queues->get_queue(0);
    std::vector<Frame> frames;
    while (const std::optional<Frame> frame = queue.allocate()) frames.push_back(*frame);
    transmit_frames(queue, std::span(frames).first(1));
    // The last element of the span is on an inaccessible page.
    auto* pages = static_cast<Frame*>(mmap(nullptr, 8192, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    mprotect(pages, 4096, PROT_READ | PROT_WRITE);
    Frame* first = std::copy_backward(frames.begin() + 1, frames.end() - 1, pages + 4096 / sizeof(Frame));
    transmit_frames(queue, {first, frames.size() - 1});
    _exit(1);
  }
  int status = -1;
  waitpid(child, &status, 0);
  ASSERT_EQ(status, 0);
  const auto port = create_port();
  PortQueue& queue = port.queues->get_queue(0);
  std::size_t buffer_count = 0;
  while (queue.allocate()) ++buffer_count;
  EXPECT_EQ(buffer_count, kLayout.node_buffer_count - 1);
  EXPECT_EQ(collect_emitted().size(), 1U);
  EXPECT_TRUE(queue.allocate());
}

TEST_F(RingPortTest, APausedNodeServesLateButCannotUseAnExpiredToken) {
  const pid_t child = fork();
  if (child == 0) {
    const auto port = create_port(1, 1);
    PortQueue& queue = port.queues->get_queue(0);
    raise(SIGSTOP);
    const std::vector<Frame> frames = receive_frames(port);
    const FenceToken token = queue.take_fence_token(get_monotonic_ns());
    raise(SIGSTOP);  // Its lease check has passed.
    queue.transmit(frames, token);
    transmit_frames(queue, receive_frames(port));
    _exit(0);
  }
  waitpid(child, nullptr, WUNTRACED);
  send(10);
  kill(child, SIGCONT);
  waitpid(child, nullptr, WUNTRACED);
  send(20);
  poll_until([] { return false; }, 500);
  kill(child, SIGCONT);
  waitpid(child, nullptr, 0);
  EXPECT_THAT(collect_emitted(), ElementsAre(Pair(20, 1)));
  EXPECT_EQ(network.get_fenced_frame_count(), 1);
}

TEST_F(RingPortTest, OnlyTheFenceStopsAFrameWithAnExpiredToken) {
  const auto port = create_port();
  PortQueue& queue = port.queues->get_queue(0);
  const auto count_emitted_frames = [&] {
    send(10);
    queue.transmit(receive_frames(port),
                   queue.take_fence_token(get_monotonic_ns() - ForwardingLimits().read_lease_ns));
    return collect_emitted().size();
  };
  EXPECT_EQ(count_emitted_frames(), 0);
  const mutants::ScopedMutant mutant("ring_ignores_fence");
  EXPECT_EQ(count_emitted_frames(), 1);
}

TEST_F(RingPortTest, OnlyMissingHeartbeatsRevealACrash) {
  const auto replica = create_port(2);
  const MonotonicNs start_ns = get_monotonic_ns();
  create_port(1, 5, 500 * kMillisecondNs);  // Destroyed at once.
  fill_queue();
  EXPECT_TRUE(poll_until([&] { return !link.is_backlogged(); }));
  EXPECT_GT(get_monotonic_ns() - start_ns, 500 * kMillisecondNs);
  send(100);
  transmit_frames(replica.queues->get_queue(0), receive_frames(replica));
  EXPECT_THAT(collect_emitted(), ElementsAre(Pair(100, 2)));
  EXPECT_EQ(network.get_last_heartbeat(1).value().primary_epoch, 5);
  EXPECT_EQ(replica.steering->get_fence_epoch(), 5);
}

TEST_F(RingPortTest, TrafficMovesToANewPrimaryWhileTheOldOneEmits) {
  const auto old_primary = create_port(0, 1);
  send(10);
  const auto new_primary = create_port(1, 2);
  send(20);
  for (const TrafficPort& port : {new_primary, old_primary})
    transmit_frames(port.queues->get_queue(0), receive_frames(port));
  EXPECT_THAT(collect_emitted(), testing::UnorderedElementsAre(Pair(10, 0), Pair(20, 1)));
}

TEST_F(RingPortTest, ANodeIsReachedInTheLaneOfItsLatestHeartbeat) {
  auto first_lane_port = create_port(1);
  const auto old_incarnation = create_port(0, 1);
  first_lane_port = {};
  first_lane_port = create_port(0);
  send(10);
  EXPECT_EQ(receive_frames(first_lane_port).size(), 1);
}

TEST_F(RingPortTest, SpreadFramesReachTheNodeThatAcquireNames) {
  RingNetwork spread_network(path, kLayout, SteeringMode::kSpread);
  const std::array ports = {create_port(0, 1), create_port(1), create_port(2)};
  std::vector<OfferedFrame> frames;
  for (std::uint16_t flow = 0; flow < 60; ++flow)
    frames.push_back({.frame = {.length = flow}, .flow_hash = flow});
  spread_network.get_link(0).acquire(frames);
  spread_network.get_link(0).send(frames);
  std::size_t frame_count = 0;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const std::vector<Frame> received = receive_frames(ports.at(node));
    EXPECT_GE(received.size(), 10);
    frame_count += received.size();
    for (const Frame& frame : received) EXPECT_EQ(frames.at(frame.length).node, node);
  }
  EXPECT_EQ(frame_count, frames.size());
}

TEST_F(RingPortTest, WakeEndsAWait) { EXPECT_TRUE(can_wake_queue(create_port().queues->get_queue(0))); }

TEST_F(RingPortTest, RecycledLaneHasAllBuffersAndNoOldFrames) {
  auto port = create_port();
  fill_queue();
  transmit_frames(port.queues->get_queue(0), std::span<const Frame>(receive_frames(port, 8)).first(1));
  port = {};
  port = create_port();
  EXPECT_THAT(receive_frames(port), IsEmpty());
  EXPECT_THAT(collect_emitted(), ElementsAre(Pair(0, 0)));
  EXPECT_EQ(fill_queue(), 64U);
  EXPECT_EQ(receive_frames(port).size(), 64U);
}

TEST_F(RingPortTest, TheBacklogIsWhatTheLastReceiveLeftWaiting) {
  const auto port = create_port();
  const PortQueue& queue = port.queues->get_queue(0);
  const auto count_waiting_frames = [&] {
    return queue.measure_backlog() * static_cast<double>(queue.get_buffer_count());
  };
  ASSERT_EQ(fill_queue(), 64U);
  EXPECT_TRUE(link.is_backlogged());
  receive_frames(port, 1);
  EXPECT_EQ(count_waiting_frames(), 63);
  receive_frames(port, 39);
  EXPECT_EQ(count_waiting_frames(), 24);
  receive_frames(port, 24);
  EXPECT_EQ(count_waiting_frames(), 0);
}

TEST_F(RingPortTest, SendWakesABlockedWorker) {
  const auto port = create_port();
  std::future<void> wait =
      std::async(std::launch::async, [&] { port.queues->get_queue(1).wait_for_frames(60'000'000); });
  EXPECT_EQ(wait.wait_for(std::chrono::milliseconds(30)), std::future_status::timeout);
  send(1, 1);
  EXPECT_EQ(wait.wait_for(std::chrono::seconds(30)), std::future_status::ready);
}

TEST_F(RingPortTest, UnusableFilesAreRefused) {
  EXPECT_THROW(create_ring_port(path, 3, 0), InputError);
  const std::array ports = {create_port(), create_port(), create_port()};
  EXPECT_THROW(create_port(), InputError);
  std::filesystem::remove(path);
  EXPECT_THROW(create_port(), InputError);
  std::ofstream(path) << std::string(100, 'x');
  EXPECT_THROW(create_port(), InputError);
  EXPECT_THROW(RingNetwork(path, {.link_count = 65}), InputError);
}

}  // namespace

}  // namespace ftnat::port
