// A device's control queue: its last transmit ring, and its control frames from wherever they arrive.
#pragma once

#include "dpdk/receiver.h"

namespace ftnat::dpdk {

// Copies `frame` into a buffer of `pool` and transmits it, or drops it if anything lacks room.
void transmit_copy(QueueAddress queue, rte_mempool* pool, Bytes frame);
// Passes one burst of frames to handle_frame and frees them. Returns whether there were any.
bool consume_burst(QueueAddress queue, const std::function<void(Bytes)>& handle_frame);

class DeviceControlQueue final : public port::ControlQueue {
 public:
  // `inputs` is by device. Unless its element has_traffic_in_control_queue, no worker polls `address`.
  DeviceControlQueue(const EthernetDevice& device, std::size_t device_index, QueueAddress address,
                     rte_mempool* pool, std::shared_ptr<std::deque<DeviceInput>> inputs,
                     std::vector<std::shared_ptr<Receiver>> receivers);

  bool receive_frames(const std::function<void(Bytes)>& handle_frame) override;
  void send_frame(Bytes frame) override { transmit_copy(address_, pool_, frame); }
  void wait_for_frames(int descriptor) override;
  [[nodiscard]] bool is_link_up() const override { return device_.is_link_up(); }

 private:
  struct WatchedWorker {
    std::shared_ptr<Receiver> receiver;
    std::uint64_t poll_count = 0;
    MonotonicNs stall_ns = 0;  // From then on, unless poll_count has changed, this thread polls its rings.
  };

  void poll_for_stalled_workers();

  const EthernetDevice& device_;
  const std::size_t device_index_;
  const QueueAddress address_;
  rte_mempool* const pool_;
  const std::shared_ptr<std::deque<DeviceInput>> inputs_;
  DeviceInput& input_;
  std::vector<WatchedWorker> workers_;
};

}  // namespace ftnat::dpdk
