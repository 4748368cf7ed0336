// What the threads of the DPDK switch share: its devices, and the heartbeats that have arrived on them.
#pragma once

#include <deque>

#include "dpdk/ethernet_device.h"
#include "port/ring/ring_file.h"

namespace ftnat::bench {

class SwitchState {
 public:
  // Answers the heartbeats in the control queues and records them, unless another thread is doing so.
  void answer_heartbeats();

  // Any thread reads `is_connected` and calls a device only while it holds one of `device_locks`.
  std::deque<dpdk::EthernetDevice> devices;  // By node.
  std::array<std::atomic<bool>, kGroupSize> is_connected{};
  struct alignas(2 * kCacheLineBytes) DeviceLock : SpinLock {};
  std::deque<DeviceLock> device_locks;  // By link. The last one is for the control queues.
  std::uint16_t control_queue_index = 0;
  rte_mempool* control_pool = nullptr;

  std::array<port::RingHeartbeat, kGroupSize> heartbeats;
  port::SharedWord<Epoch> highest_epoch{};
  port::SharedWord<std::uint64_t> fenced_frame_count{};
};

}  // namespace ftnat::bench
