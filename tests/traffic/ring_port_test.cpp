#include "port/ring/ring_port.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>
#include <random>

#include "base/errors.h"
#include "bench/traffic/packet_checker.h"
#include "tests/mutants/mutant_switch.h"

namespace ftnat::port {
namespace {

const bench::Workload kTinyWorkload{
    .subscriber_count = 1, .live_connections = 1, .packets_per_second = 1, .connections_per_second = 0};

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class RingPortTest : public testing::Test {
 protected:
  static constexpr RingLayout kLayout{
      .queue_count = 2, .buffer_count = 64, .node_buffer_count = 4, .lane_count = 3};

  TrafficPort create_port() { return create_ring_port(path, kLayout.queue_count); }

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

  // The value and epoch of each emitted frame, from every lane.
  std::vector<std::pair<std::uint32_t, Epoch>> collect_emitted() {
    std::vector<std::pair<std::uint32_t, Epoch>> emitted;
    for (int poll = 0; poll < 32; ++poll) {
      for (const auto& [frame, epoch] : link.receive())
        emitted.emplace_back(load_unaligned<std::uint32_t>(frame.data), epoch);
    }
    return emitted;
  }

  // An old primary transmits after a new one has. Returns the checker's count of stale packets.
  std::uint64_t count_stale_packets() {
    bench::Scenario scenario(kTinyWorkload, {}, kLayout.queue_count);
    bench::PacketChecker checker(scenario, 0, link);
    const std::array ports = {create_port(), create_port()};
    std::array<std::vector<Frame>, 2> frames;
    for (const std::size_t index : {0, 1}) {
      ports[index].fence->raise_fence(Epoch{index + 1});
      send(0);
      frames[index] = receive_frames(ports[index]);
    }
    for (const std::size_t index : {1, 0}) {
      ports[index].queues->get_queue(0).transmit(frames[index], Epoch{index + 1});
      for (int poll = 0; poll < 32; ++poll) checker.receive();
    }
    return checker.get_totals().violations[static_cast<std::size_t>(bench::Violation::kStaleEpochPackets)];
  }

  const std::filesystem::path path = fmt::format("/dev/shm/ftnat-ring-test-{}", getpid());
  RingNetwork network{path, kLayout};
  NetworkLink& link = network.get_link(0);
};

TEST_F(RingPortTest, NothingIsSentBeforeTheFenceIsRaised) {
  const auto port = create_port();
  EXPECT_FALSE(send(1));
  EXPECT_EQ(port.fence->get_fence_epoch(), 0U);
}

TEST_F(RingPortTest, FramesCompleteInAnyOrderOverManyLaps) {
  const auto port = create_port();
  port.fence->raise_fence(3);
  std::minstd_rand random(1);
  for (int round = 0; round < 50; ++round) {
    ASSERT_EQ(fill_queue(), 64U);
    std::vector<Frame> frames = receive_frames(port);
    ASSERT_EQ(frames.size(), 64U);
    EXPECT_EQ(frames[0].side, Side::kOutside);
    std::ranges::shuffle(frames, random);
    const std::span emitted = std::span(frames).first(random() % 64);
    std::vector<std::pair<std::uint32_t, Epoch>> expected;
    for (const Frame& frame : emitted) expected.emplace_back(load_unaligned<std::uint32_t>(frame.data), 3);
    port.queues->get_queue(0).release(std::span(frames).subspan(emitted.size()));
    EXPECT_EQ(port.queues->get_queue(0).transmit(emitted, 3), emitted.size());
    EXPECT_EQ(collect_emitted(), expected);
  }
}

TEST_F(RingPortTest, OwnBuffersAreFreeAgainOnceTheNetworkHasReadThem) {
  const auto port = create_port();
  port.fence->raise_fence(1);
  PortQueue& queue = port.queues->get_queue(1);
  std::vector<Frame> frames;
  while (const std::optional<Frame> frame = queue.allocate()) frames.push_back(*frame);
  ASSERT_EQ(frames.size(), 4U);
  EXPECT_GE(frames[0].length, 1514);
  queue.transmit(frames, 1);
  EXPECT_FALSE(queue.allocate());
  EXPECT_EQ(collect_emitted().size(), 4U);
  EXPECT_TRUE(queue.allocate());
}

TEST_F(RingPortTest, PrimaryPausedBeforeItsTransmitPublishesNothing) {
  const auto new_primary = create_port();
  const pid_t child = fork();
  if (child == 0) {
    const auto old_primary = create_port();
    old_primary.fence->raise_fence(1);
    raise(SIGSTOP);
    const std::vector<Frame> frames = receive_frames(old_primary);
    raise(SIGSTOP);  // Its lease check has passed.
    _exit(frames.size() == 1 && old_primary.queues->get_queue(0).transmit(frames, 1) == 0 &&
                  !old_primary.fence->raise_fence(1)
              ? 0
              : 1);
  }
  int status = 0;
  waitpid(child, &status, WUNTRACED);
  send(10);
  kill(child, SIGCONT);
  waitpid(child, &status, WUNTRACED);
  EXPECT_TRUE(new_primary.fence->raise_fence(2));
  send(20);
  new_primary.queues->get_queue(0).transmit(receive_frames(new_primary), 2);
  kill(child, SIGCONT);
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_THAT(collect_emitted(), ElementsAre(Pair(20, Epoch{2})));
}

TEST_F(RingPortTest, FenceThatRacesWithTransmitsKeepsEpochsInOrder) {
  const std::array ports = {create_port(), create_port()};
  std::atomic<std::uint64_t> transmitted_count = 0;
  std::vector<std::jthread> nodes;
  for (const std::size_t index : {0, 1}) {
    nodes.emplace_back([&, index](const std::stop_token& stop) {
      PortQueue& queue = ports[index].queues->get_queue(0);
      for (Epoch epoch = Epoch{1 + index}; !stop.stop_requested(); epoch += 2) {
        ports[index].fence->raise_fence(epoch);
        for (int count = 0; count < 8; ++count) {
          if (const std::optional<Frame> frame = queue.allocate())
            transmitted_count += queue.transmit({&*frame, 1}, epoch);
        }
        epoch = std::max(epoch, ports[index].fence->get_fence_epoch() / 2 * 2 + 1 + index);
        std::this_thread::sleep_for(std::chrono::microseconds(1));
      }
    });
  }
  std::vector<Epoch> epochs;
  while (epochs.size() < 5000) {
    for (const auto& [value, epoch] : collect_emitted()) epochs.push_back(epoch);
  }
  nodes.clear();
  for (const auto& [value, epoch] : collect_emitted()) epochs.push_back(epoch);
  EXPECT_TRUE(std::ranges::is_sorted(epochs));
  EXPECT_EQ(epochs.size(), transmitted_count);
}

TEST_F(RingPortTest, CheckerSeesNoStalePacketBehindTheFence) { EXPECT_EQ(count_stale_packets(), 0U); }

TEST_F(RingPortTest, CheckerCountsAStalePacketWithoutTheFence) {
  const mutants::ScopedMutant mutant("ring_ignores_fence");
  EXPECT_EQ(count_stale_packets(), 1U);
}

TEST_F(RingPortTest, SwitchoverQueuesTrafficWhileTheOldPrimaryEmits) {
  const std::array ports = {create_port(), create_port()};
  ports[0].fence->raise_fence(1);
  send(10);
  EXPECT_TRUE(ports[1].steering->advertise_next_hop(1));
  send(20);
  EXPECT_EQ(ports[0].queues->get_queue(0).transmit(receive_frames(ports[0]), 1), 1U);
  ports[1].fence->raise_fence(2);
  ports[1].queues->get_queue(0).transmit(receive_frames(ports[1]), 2);
  EXPECT_THAT(collect_emitted(), ElementsAre(Pair(10, Epoch{1}), Pair(20, Epoch{2})));
  EXPECT_FALSE(ports[0].steering->advertise_next_hop(1));
}

TEST_F(RingPortTest, RecycledLaneHasAllBuffersAndNoOldFrames) {
  auto port = create_port();
  port.fence->raise_fence(1);
  fill_queue();
  port.queues->get_queue(0).transmit(std::span<const Frame>(receive_frames(port, 8)).first(1), 1);
  port = {};
  port = create_port();
  port.fence->raise_fence(4);
  EXPECT_THAT(receive_frames(port), IsEmpty());
  EXPECT_THAT(collect_emitted(), ElementsAre(Pair(0, Epoch{1})));
  EXPECT_EQ(fill_queue(), 64U);
  EXPECT_EQ(receive_frames(port).size(), 64U);
}

TEST_F(RingPortTest, CongestionStartsAtThreeQuartersOfTheQueue) {
  const auto port = create_port();
  port.fence->raise_fence(1);
  fill_queue();
  EXPECT_TRUE(link.is_backlogged());
  receive_frames(port, 1);
  EXPECT_TRUE(port.queues->get_queue(0).is_congested());
  receive_frames(port, 39);
  EXPECT_FALSE(port.queues->get_queue(0).is_congested());
}

TEST_F(RingPortTest, QueuesThatAreAllBackloggedAreCongestedAtTheirShare) {
  const auto port = create_port();
  port.fence->raise_fence(1);
  for (std::uint32_t count = 0; send(count, count % 2);) ++count;
  receive_frames(port, 1);
  EXPECT_TRUE(port.queues->get_queue(0).is_congested());
}

TEST_F(RingPortTest, SendWakesABlockedWorker) {
  const auto port = create_port();
  port.fence->raise_fence(1);
  std::future<void> wait =
      std::async(std::launch::async, [&] { port.queues->get_queue(1).wait_for_frames(60'000'000); });
  EXPECT_EQ(wait.wait_for(std::chrono::milliseconds(30)), std::future_status::timeout);
  send(1, 1);
  EXPECT_EQ(wait.wait_for(std::chrono::seconds(30)), std::future_status::ready);
}

TEST_F(RingPortTest, UnusableFilesAreRefused) {
  EXPECT_THROW(create_ring_port(path, 3), InputError);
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
