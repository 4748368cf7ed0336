// One worker's queue on the DPDK devices. A frame is rewritten in its mbuf, and leaves on the *path* by which
// it came: the queue with the same number, on the device of its new side. So a flow stays in order.
//
// Received frames first enter a backlog in memory. It outlasts a stall that the rings would not, and unlike
// theirs, its length is known with every driver.
#pragma once

#include "dpdk/receiver.h"
#include "dpdk/transmit_queue.h"

namespace ftnat::dpdk {

struct WorkerQueueOptions {
  std::size_t worker_index = 0;
  std::shared_ptr<Receiver> receiver;
  std::vector<rte_mempool*> pools;
  std::size_t buffer_count = 0;  // The most frames in the backlog, at the worker and waiting to leave.
  std::array<std::uint32_t, 2> vlan_tags{};  // By Side, as Interface::vlan_tag.
  // By device, and then by path. The last device has the outside.
  std::vector<std::vector<QueueAddress>> transmit_rings;
  bool erases_late_frames = false;
  std::vector<const EthernetDevice*> counted_devices;  // Whose missed frames this worker reports.
};

class alignas(2 * kCacheLineBytes) WorkerQueue final : public port::DeviceQueue {
 public:
  explicit WorkerQueue(WorkerQueueOptions options);
  ~WorkerQueue() override;

  std::size_t receive(std::span<Frame> frames) override;
  bool enqueue(Frame frame, std::uint32_t flow_hash, MonotonicNs expiry_ns) override;
  void flush() override;
  void release(std::span<const Frame> frames) override;
  std::optional<Frame> allocate() override;
  void inherit_path(Frame& buffer, std::uint32_t received_handle) override;
  void wait_for_frames(std::uint32_t timeout_us) override;
  void wake() override { waker_.wake(); }
  [[nodiscard]] double measure_backlog() const override {
    const std::size_t frame_count = backlog_.size() + (are_rings_empty_ ? 0 : 1);
    return static_cast<double>(frame_count) / static_cast<double>(options_.buffer_count);
  }
  [[nodiscard]] std::size_t get_buffer_count() const override { return options_.buffer_count; }
  [[nodiscard]] std::uint64_t count_overflow_frames() const override;

 private:
  // How many more buffers may be in use, if the backlog were empty.
  [[nodiscard]] std::size_t count_unused_buffers() const { return free_slots_.size() - waiting_count_; }
  // Returns the frame's handle.
  std::uint32_t lend_buffer(rte_mbuf* mbuf, std::uint32_t path_index);
  rte_mbuf* take_buffer(const Frame& frame);

  const WorkerQueueOptions options_;
  const std::size_t path_count_;
  boost::circular_buffer<ReceivedFrame> backlog_;
  // A frame's handle is its path above the index of its slot, which is null unless the worker has the frame.
  std::vector<rte_mbuf*> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::vector<std::unique_ptr<TransmitQueue>> transmit_queues_;  // By device, and then by path.
  std::size_t waiting_count_ = 0;                                // In all of transmit_queues_.
  std::size_t next_pool_index_ = 0;
  bool are_rings_empty_ = true;  // As of the last receive().
  std::uint32_t sleep_us_ = 0;
  PollWaker waker_;
};

}  // namespace ftnat::dpdk
