// A DeviceSet on DPDK's ring driver, which lets a test be the wire.
#pragma once

#include <arpa/inet.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <rte_eth_ring.h>

#include "dpdk/device_set.h"

namespace ftnat::dpdk {

using WireFrame = std::vector<std::uint8_t>;

constexpr port::MacAddress kOwnMac = {2, 0, 0, 0, 0, 9};
constexpr std::array<std::uint16_t, 2> kVlanIds = {101, 102};
constexpr std::uint32_t kHostAddress = 0xC6120001;
constexpr std::size_t kWorkerCount = 2;
constexpr std::size_t kTrafficQueueCount = 4;
constexpr std::size_t kBufferCount = 2048;
constexpr std::size_t kRingSize = 64;
constexpr MonotonicNs kNeverNs = std::numeric_limits<MonotonicNs>::max();

// An IPv4 frame, with `number` as its source address.
inline WireFrame build_frame(std::uint16_t vlan_id, std::uint32_t number, std::size_t size_bytes = 64,
                             std::uint32_t destination = 0xC0000201,
                             std::uint16_t ether_type = RTE_ETHER_TYPE_IPV4) {
  WireFrame frame(kOwnMac.begin(), kOwnMac.end());
  const auto append = [&](std::uint32_t value, int byte_count) {
    while (byte_count-- > 0) frame.push_back(value >> 8 * byte_count);
  };
  frame.resize(port::kEtherTypeOffset, 2);
  if (vlan_id != 0) append(port::make_vlan_tag(port::kEtherTypeVlan, vlan_id), 4);
  append(ether_type, 2);
  for (const std::uint32_t word : {0x45000000U, 0U, 0x40110000U, number, destination}) append(word, 4);
  frame.resize(size_bytes + (vlan_id != 0 ? port::kVlanTagBytes : 0), 0x5A);
  return frame;
}

inline WireFrame copy_frame(const Frame& frame) { return {frame.data, frame.data + frame.length}; }

// One trunk, whose rings the test fills and empties.
class DeviceSetTest : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    start_eal({.uses_huge_pages = false, .memory_bytes = std::size_t{2} << 30, .cpu = sched_getcpu()});
    wire_pool = create_pool({.buffer_count = 8192, .frame_bytes = 9216});
  }

  void create_ring_device() {
    static int device_count = 0;
    const std::string name = std::to_string(device_count++);
    for (std::size_t queue = 0; queue <= kTrafficQueueCount; ++queue) {
      const auto create_ring = [&](char direction, std::size_t size) {
        return rte_ring_create(fmt::format("{}{}{}", name, direction, queue).c_str(), size, SOCKET_ID_ANY,
                               RING_F_EXACT_SZ);
      };
      receive_rings.push_back(create_ring('r', 4096));
      transmit_rings.push_back(create_ring('t', kRingSize));
    }
    ASSERT_GE(rte_eth_from_rings(name.c_str(), receive_rings.data(), receive_rings.size(),
                                 transmit_rings.data(), transmit_rings.size(), 0),
              0);
    settings = {.mtu = 9000,
                .queue_count = kTrafficQueueCount,
                .ring_size = kRingSize,
                .buffer_count = kBufferCount,
                .uses_huge_pages = false};
    settings.sides[0].device = settings.sides[1].device = "net_ring_" + name;
  }

  void start_device(port::DpdkControl control, bool erases_late_frames = false) {
    create_ring_device();
    settings.control = control;
    devices.emplace(settings, kWorkerCount);
    create_queues(erases_late_frames);
  }

  void create_queues(bool erases_late_frames) {
    queues = {};
    SteeringConstants constants{};
    for (std::size_t side = 0; side < kVlanIds.size(); ++side) {
      constants.side_tags[side] = port::make_vlan_tag(port::kEtherTypeVlan, kVlanIds[side]);
      std::ranges::copy(kOwnMac, constants.macs[side]);
      constants.host_addresses[side][0] = htonl(kHostAddress);
    }
    queues = devices->create_queues({&constants, 1}, erases_late_frames);
  }

  // Every test also checks that no buffer is lost.
  void TearDown() override {
    queues = {};
    for (const std::vector<rte_ring*>& rings : {receive_rings, transmit_rings}) {
      for (rte_ring* ring : rings) take_frames(ring);
    }
    rte_mempool_walk([](rte_mempool* pool,
                        void* /*unused*/) { EXPECT_EQ(rte_mempool_in_use_count(pool), 0) << pool->name; },
                     nullptr);
  }

  void inject_frame(std::size_t queue, const WireFrame& frame) {
    rte_mbuf* mbuf = rte_pktmbuf_alloc(wire_pool);
    ASSERT_NE(mbuf, nullptr);
    std::ranges::copy(frame, rte_pktmbuf_append(mbuf, frame.size()));
    ASSERT_EQ(rte_ring_enqueue(receive_rings[queue], mbuf), 0);
  }
  void inject_numbered_frames(std::size_t queue, std::uint32_t count) {
    for (std::uint32_t number = 0; number < count; ++number)
      inject_frame(queue, build_frame(kVlanIds[0], number));
  }
  static std::vector<WireFrame> take_frames(rte_ring* ring) {
    std::vector<WireFrame> frames;
    for (void* object = nullptr; rte_ring_dequeue(ring, &object) == 0;) {
      auto* mbuf = static_cast<rte_mbuf*>(object);
      frames.push_back(copy_frame({rte_pktmbuf_mtod(mbuf, std::uint8_t*), 0, mbuf->data_len}));
      rte_pktmbuf_free(mbuf);
    }
    return frames;
  }
  std::vector<Frame> receive_frames(std::size_t worker, std::size_t max_count = 256) {
    std::vector<Frame> frames(max_count);
    frames.resize(queues.workers[worker]->receive(frames));
    return frames;
  }
  std::vector<Frame> receive_all_frames(std::size_t worker) {
    std::vector<Frame> frames;
    for (std::vector<Frame> burst; !(burst = receive_frames(worker)).empty();)
      frames.insert(frames.end(), burst.begin(), burst.end());
    return frames;
  }
  std::vector<WireFrame> take_control_frames() {
    std::vector<WireFrame> frames;
    while (queues.controls[0]->receive_frames(
        [&](Bytes frame) { frames.emplace_back(frame.begin(), frame.end()); }))
      continue;
    return frames;
  }

  static inline rte_mempool* wire_pool = nullptr;
  std::vector<rte_ring*> receive_rings;
  std::vector<rte_ring*> transmit_rings;
  port::DpdkSettings settings;
  std::optional<DeviceSet> devices;
  port::DpdkQueues queues;
};

}  // namespace ftnat::dpdk
