// One generator thread's part of the DPDK switch: steering, egress buffers and the fence. The devices copy
// every byte of a frame into the node's memory, and out of it again.
#pragma once

#include "bench/dpdk/switch_state.h"
#include "port/router.h"

namespace ftnat::bench {

class alignas(2 * kCacheLineBytes) SwitchLink final : public port::NetworkLink {
 public:
  // `layout` gives the egress buffers for one node, as it gives those of a lane.
  SwitchLink(SwitchState& state, const port::RingLayout& layout, std::size_t link_index,
             SteeringMode steering);

  void acquire(std::span<port::OfferedFrame> frames) override;
  void send(std::span<const port::OfferedFrame> frames) override;
  std::span<const port::EmittedFrame> receive() override;
  [[nodiscard]] bool is_backlogged() override;

 private:
  // The frames that wait for room in one queue of a node.
  struct EgressQueue {
    // These two have them from first_index on.
    std::vector<Frame> frames;
    std::vector<MonotonicNs> expiry_times_ns;
    std::size_t first_index = 0;

    [[nodiscard]] std::span<const Frame> get_waiting_frames() const {
      return std::span(frames).subspan(first_index);
    }
  };

  struct NodePort {
    std::vector<EgressQueue> queues;  // By worker.
    std::uint64_t waiting_mask = 0;   // The queues that have frames.
    std::size_t waiting_count = 0;
    MonotonicNs heartbeat_ns = 0;  // The arrival of the last heartbeat that router_ has handled.
    bool has_emitted = false;      // In its last poll.
  };

  port::ForwarderSet update_steering(MonotonicNs now_ns);
  // Frees the first `count` frames of a queue, and those after them that have expired.
  void remove_frames(NodePort& port, std::size_t worker_index, std::size_t count, MonotonicNs now_ns);
  // These two need the link's device lock.
  void flush_queues(MonotonicNs now_ns);
  void collect_frames(NodeIndex node);

  SwitchState& state_;
  const port::RingLayout layout_;
  const std::size_t first_queue_index_;  // Of the devices' queues that are this link's.
  SpinLock& device_lock_;
  port::Router router_;
  MonotonicNs next_steering_ns_ = 0;
  std::vector<NodePort> ports_;  // By node.
  LargeArray<std::uint8_t> buffers_;
  std::vector<std::uint32_t> free_buffers_;  // A stack: the buffer used last is still in the cache.
  std::vector<SwitchDevice::Burst> bursts_;
  ReceivedCopies copies_;
  std::vector<port::EmittedFrame> received_;
  std::uint32_t poll_count_ = 0;
};

}  // namespace ftnat::bench
