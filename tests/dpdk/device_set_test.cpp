#include "dpdk/device_set.h"

#include <gmock/gmock.h>

#include <latch>
#include <semaphore>
#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "dpdk/transmit_queue.h"
#include "tests/dpdk/device_set_fixture.h"

namespace ftnat::dpdk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

TEST_F(DeviceSetTest, AJumboFrameChangesItsVlanAndLeavesOnTheQueueOfItsArrival) {
  start_device(port::DpdkControl::kNone);
  inject_frame(3, build_frame(kVlanIds[0], 7, 9014));
  EXPECT_THAT(receive_frames(0), IsEmpty());
  std::vector<Frame> frames = receive_frames(1);
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(frames[0].side, Side::kInside);
  EXPECT_EQ(copy_frame(frames[0]), build_frame(0, 7, 9014));
  frames[0].side = Side::kOutside;
  ASSERT_TRUE(queues.workers[1]->enqueue(frames[0], 0, kNeverNs));
  queues.workers[1]->flush();
  EXPECT_THAT(take_frames(transmit_rings[3]), ElementsAre(build_frame(kVlanIds[1], 7, 9014)));
}

TEST_F(DeviceSetTest, ACopyHoldsAJumboFrameAndTakesThePathOfItsOriginal) {
  start_device(port::DpdkControl::kNone);
  inject_frame(2, build_frame(kVlanIds[1], 1));
  const std::vector<Frame> frames = receive_frames(0);
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(frames[0].side, Side::kOutside);
  port::DeviceQueue& queue = *queues.workers[0];
  queue.release(frames);
  Frame copy = queue.allocate().value();
  ASSERT_GE(copy.length, 9014);
  copy.length = std::ranges::copy(build_frame(0, 2, 9014), copy.data).out - copy.data;
  queue.inherit_path(copy, frames[0].handle);
  ASSERT_TRUE(queue.enqueue(copy, 0, kNeverNs));
  queue.flush();
  EXPECT_THAT(take_frames(transmit_rings[2]), ElementsAre(build_frame(kVlanIds[0], 2, 9014)));
}

TEST_F(DeviceSetTest, OnlyNatTrafficReachesAWorker) {
  start_device(port::DpdkControl::kTap);
  WireFrame foreign = build_frame(kVlanIds[0], 1);
  foreign[5] ^= 1;
  const std::vector<WireFrame> control_frames = {build_frame(kVlanIds[0], 2, 64, kHostAddress),
                                                 build_frame(kVlanIds[1], 3, 64, 0, RTE_ETHER_TYPE_ARP),
                                                 build_frame(999, 4)};
  inject_frame(0, foreign);
  inject_frame(0, WireFrame(kOwnMac.begin(), kOwnMac.end()));
  for (const WireFrame& frame : control_frames) inject_frame(0, frame);
  // A device without flow rules may put traffic into the control queue.
  inject_frame(kTrafficQueueCount, build_frame(kVlanIds[0], 5));
  const std::vector<Frame> frames = receive_frames(0);
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(copy_frame(frames[0]), build_frame(0, 5));
  EXPECT_EQ(take_control_frames(), control_frames);
  queues.controls[0]->send_frame(control_frames[0]);
  EXPECT_THAT(take_frames(transmit_rings[kTrafficQueueCount]), ElementsAre(control_frames[0]));
}

TEST_F(DeviceSetTest, SessionPacketsPassAWorkerWhoseBuffersAreAllInUse) {
  start_device(port::DpdkControl::kTap);
  inject_numbered_frames(0, 4000);
  const WireFrame session_frame = build_frame(kVlanIds[0], 0, 64, kHostAddress);
  inject_frame(0, session_frame);
  std::size_t held_count = 0;
  while (!rte_ring_empty(receive_rings[0])) held_count += receive_frames(0).size();
  EXPECT_THAT(take_control_frames(), ElementsAre(session_frame));
  held_count += receive_all_frames(0).size();
  EXPECT_LT(held_count, kBufferCount);
  EXPECT_EQ(queues.workers[0]->count_overflow_frames(), 4000 - held_count);
  EXPECT_TRUE(queues.workers[0]->allocate());
}

TEST_F(DeviceSetTest, SessionPacketsPassAStalledWorkerWhichLaterGetsItsFramesInOrder) {
  start_device(port::DpdkControl::kTap);
  inject_numbered_frames(1, 1000);
  const WireFrame session_frame = build_frame(kVlanIds[1], 0, 64, kHostAddress);
  inject_frame(1, session_frame);
  EXPECT_THAT(take_control_frames(), ElementsAre(session_frame));
  inject_frame(1, build_frame(kVlanIds[0], 1000));
  const std::vector<Frame> frames = receive_all_frames(1);
  ASSERT_EQ(frames.size(), 1001);
  for (std::uint32_t number = 0; number < frames.size(); ++number)
    ASSERT_EQ(copy_frame(frames[number]), build_frame(0, number));
}

TEST_F(DeviceSetTest, AnArpFloodLeavesRoomForSessionPackets) {
  start_device(port::DpdkControl::kTap);
  for (int count = 0; count < 2000; ++count)
    inject_frame(0, build_frame(kVlanIds[0], 0, 1000, 0, RTE_ETHER_TYPE_ARP));
  const WireFrame session_frame = build_frame(kVlanIds[0], 0, 1500, kHostAddress);
  inject_frame(0, session_frame);
  while (!rte_ring_empty(receive_rings[0])) receive_frames(0);
  const std::vector<WireFrame> frames = take_control_frames();
  ASSERT_LT(frames.size(), 2000);
  EXPECT_EQ(frames.back(), session_frame);
}

TEST_F(DeviceSetTest, TheBacklogIsMeasuredAndWhatExceedsItStaysInTheRing) {
  start_device(port::DpdkControl::kHeartbeat);
  port::DeviceQueue& queue = *queues.workers[0];
  inject_numbered_frames(0, 4000);
  std::uint32_t number = 0;
  double max_backlog = 0;
  for (std::vector<Frame> frames; !(frames = receive_frames(0, 32)).empty(); queue.release(frames)) {
    for (const Frame& frame : frames) ASSERT_EQ(copy_frame(frame), build_frame(0, number++));
    max_backlog = std::max(max_backlog, queue.measure_backlog());
  }
  EXPECT_EQ(number, 4000);
  EXPECT_GT(max_backlog, 0.8);
  EXPECT_EQ(queue.measure_backlog(), 0);
}

TEST_F(DeviceSetTest, AnEmptyBurstReportsTheFramesBehindControlFrames) {
  start_device(port::DpdkControl::kTap);
  for (int count = 0; count < 1024; ++count)
    inject_frame(0, build_frame(kVlanIds[0], 1, 64, 0, RTE_ETHER_TYPE_ARP));
  inject_numbered_frames(0, 1);
  EXPECT_THAT(receive_frames(0), IsEmpty());
  std::size_t frame_count = 0;
  for (int call = 0; call < 100 && queues.workers[0]->measure_backlog() > 0; ++call)
    frame_count += receive_frames(0).size();
  EXPECT_EQ(frame_count, 1);
  EXPECT_EQ(queues.workers[0]->measure_backlog(), 0);
}

TEST_F(DeviceSetTest, FramesWaitInOrderForAFullRingUpToALimit) {
  start_device(port::DpdkControl::kNone);
  port::DeviceQueue& queue = *queues.workers[0];
  inject_numbered_frames(0, 1500);
  std::uint32_t accepted_count = 0;
  for (const Frame& frame : receive_all_frames(0)) {
    if (!queue.enqueue(frame, 0, kNeverNs)) break;
    ++accepted_count;
    queue.flush();
  }
  EXPECT_EQ(accepted_count, kRingSize + kBufferCount / 2);
  std::uint32_t number = 0;
  for (std::vector<WireFrame> frames; !(frames = take_frames(transmit_rings[0])).empty(); queue.flush()) {
    for (const WireFrame& frame : frames) ASSERT_EQ(frame, build_frame(kVlanIds[0], number++));
  }
  EXPECT_EQ(number, accepted_count);
}

// A link that is down leaves frames in its ring.
TEST_F(DeviceSetTest, NoFrameLeavesAfterItsExpiry) {
  start_device(port::DpdkControl::kNone, /*erases_late_frames=*/true);
  inject_numbered_frames(0, kRingSize + 10);
  port::DeviceQueue& queue = *queues.workers[0];
  const std::vector<Frame> frames = receive_all_frames(0);
  // A stall of the test only makes the frames expire before they enter the ring.
  const MonotonicNs expiry_ns = get_monotonic_ns() + 20 * kMillisecondNs;
  for (const Frame& frame : std::span(frames).first(frames.size() - 1))
    ASSERT_TRUE(queue.enqueue(frame, 0, expiry_ns));
  ASSERT_TRUE(queue.enqueue(frames.back(), 0, kNeverNs));
  queue.flush();
  while (get_monotonic_ns() < expiry_ns) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  queue.flush();
  std::vector<WireFrame> emitted = take_frames(transmit_rings[0]);
  queue.flush();
  std::ranges::copy(take_frames(transmit_rings[0]), std::back_inserter(emitted));
  WireFrame erased = build_frame(kVlanIds[0], 0);
  port::erase_frame(erased);
  std::erase(emitted, erased);
  EXPECT_THAT(emitted, ElementsAre(build_frame(kVlanIds[0], frames.size() - 1)));
}

// A node that must load its disk starts again in the same process.
TEST_F(DeviceSetTest, AWorkerThatMovesBetweenThreadsKeepsAllOfItsBuffers) {
  start_device(port::DpdkControl::kHeartbeat);
  const auto count_buffers = [&] {
    receive_frames(1);
    std::vector<Frame> frames;
    while (const std::optional<Frame> frame = queues.workers[1]->allocate()) frames.push_back(*frame);
    queues.workers[1]->release(frames);
    return frames.size();
  };
  std::binary_semaphore step_end(0);
  std::latch test_end(1);  // A thread that ends would return the buffers in its caches.
  std::vector<std::jthread> threads;
  for (int index = 0; index < 16; ++index) {
    threads.emplace_back([&] {
      EXPECT_EQ(count_buffers(), kBufferCount) << index;
      step_end.release();
      test_end.wait();
    });
    step_end.acquire();
  }
  test_end.count_down();
}

TEST_F(DeviceSetTest, TheNextIncarnationHasAllBuffersAgain) {
  start_device(port::DpdkControl::kNone);
  for (int incarnation = 0; incarnation < 4; ++incarnation) {
    std::thread([&] {
      std::size_t count = receive_frames(0).size();
      while (queues.workers[0]->allocate()) ++count;
      EXPECT_EQ(count, kBufferCount) << incarnation;
    }).join();
    create_queues(/*erases_late_frames=*/false);
  }
}

// The node has counted it, so only the fence's count of dropped frames can explain its loss.
TEST_F(DeviceSetTest, AnExpiredFrameWithATokenIsLeftToTheFenceUnlessTheRingHasStopped) {
  start_device(port::DpdkControl::kHeartbeat);
  QueueAddress address;
  ASSERT_EQ(rte_eth_dev_get_port_by_name(settings.sides[0].device.c_str(), &address.port_id), 0);
  TransmitQueue queue(address, /*erases_late_frames=*/false);
  for (std::size_t count = 0; count < 2 * kRingSize + 10; ++count)
    queue.push_frame(rte_pktmbuf_alloc(wire_pool), /*expiry_ns=*/0);
  queue.flush(kSecondNs);
  queue.flush(kSecondNs + 19 * kMillisecondNs);
  EXPECT_EQ(take_frames(transmit_rings[0]).size(), kRingSize);
  queue.flush(2 * kSecondNs);  // After a pause.
  EXPECT_EQ(queue.get_waiting_count(), 10);
  queue.flush(2 * kSecondNs + 20 * kMillisecondNs);
  EXPECT_EQ(queue.get_waiting_count(), 0);
  EXPECT_EQ(take_frames(transmit_rings[0]).size(), kRingSize);
}

TEST_F(DeviceSetTest, AMissingDeviceOrQueueIsNamed) {
  start_device(port::DpdkControl::kTap);
  const DeviceShape shape{
      .pools = std::vector(9, wire_pool), .traffic_queue_count = 8, .ring_size = kRingSize, .mtu = 1500};
  EXPECT_THAT([&] { EthernetDevice("net_absent0,key=1", shape); },
              ThrowsMessage<std::runtime_error>(HasSubstr("DPDK cannot use device net_absent0,key=1")));
  EXPECT_THAT([&] { EthernetDevice(settings.sides[0].device, shape); },
              ThrowsMessage<InputError>(HasSubstr("has 5 queue(s), and needs 9")));
}

TEST(Eal, ProbesOnlyTheNamedDevices) {
  using testing::Contains;
  EXPECT_THAT(list_eal_arguments({.devices = {"net_memif0,id=1"}}),
              testing::IsSupersetOf({"--no-pci", "--vdev=net_memif0,id=1"}));
  EXPECT_THAT(list_eal_arguments({.devices = {"0000:3b:00.0", "net_memif0"}}),
              testing::AllOf(Contains("--allow=0000:3b:00.0"), testing::Not(Contains("--no-pci"))));
}

TEST(Eal, TooFewHugePagesAreReportedWithTheRemedy) {
  EXPECT_THAT([] { check_huge_pages(std::size_t{1} << 50); },
              ThrowsMessage<std::runtime_error>(testing::AllOf(
                  HasSubstr("needs 1073741824 MiB of huge pages"), HasSubstr("vm.nr_hugepages"))));
}

}  // namespace
}  // namespace ftnat::dpdk
