// What the threads of the DPDK switch share: its devices, and the heartbeats that have arrived on them.
#pragma once

#include "bench/dpdk/switch_device.h"
#include "port/ring/ring_file.h"

namespace ftnat::bench {

class SwitchState {
 public:
  explicit SwitchState(const port::RingLayout& layout)
      : device_locks(layout.link_count + 1),
        control_lock_(device_locks.get_lock(layout.link_count)),
        control_queue_index_(std::size_t{layout.link_count} * layout.queue_count) {}

  // Answers the heartbeats in the control queues and records them, unless another thread is doing so or has
  // just done so.
  void answer_heartbeats(MonotonicNs now_ns);

  DeviceLocks device_locks;                            // By link. The last one is for the control queues.
  std::vector<std::unique_ptr<SwitchDevice>> devices;  // By node.
  // A thread calls a device only after it has read true here under its lock.
  std::array<std::atomic<bool>, kGroupSize> is_connected{};

  std::array<port::RingHeartbeat, kGroupSize> heartbeats;
  port::SharedWord<Epoch> highest_epoch{};
  Epoch durable_epoch = 0;  // The highest of any heartbeat. Only answer_heartbeat() uses it.
  port::SharedWord<std::uint64_t> fenced_frame_count{};

 private:
  static constexpr std::size_t kMaxControlFrameCount = 32;

  void answer_heartbeat(NodeIndex node, Bytes frame);

  SpinLock& control_lock_;
  const std::size_t control_queue_index_;
  port::SharedWord<MonotonicNs> next_answer_ns_{};
  ReceivedCopies control_frames_ GUARDED_BY(control_lock_){kMaxControlFrameCount};
};

}  // namespace ftnat::bench
