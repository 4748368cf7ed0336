// One generator thread's part of the DPDK switch: steering, egress buffers and the fence. The drivers copy
// every byte of a frame into the node's memory, and out of it again.
#pragma once

#include "bench/dpdk/switch_state.h"
#include "dpdk/eal.h"
#include "dpdk/transmit_queue.h"
#include "port/router.h"

namespace ftnat::bench {

class alignas(2 * kCacheLineBytes) SwitchLink final : public port::NetworkLink {
 public:
  static dpdk::PoolShape plan_transmit_pool(const port::RingLayout& layout);
  static dpdk::PoolShape plan_receive_pool(const port::RingLayout& layout);

  // `layout` gives the egress buffers for one node, as it gives those of a lane.
  SwitchLink(SwitchState& state, const port::RingLayout& layout, std::size_t link_index,
             SteeringMode steering);

  void acquire(std::span<port::OfferedFrame> frames) override;
  void send(std::span<const port::OfferedFrame> frames) override;
  std::span<const port::EmittedFrame> receive() override;
  [[nodiscard]] bool is_backlogged() override;

 private:
  struct NodePort {
    std::deque<dpdk::TransmitQueue> queues;  // By worker.
    std::uint64_t waiting_mask = 0;          // The queues that have frames.
    std::size_t waiting_count = 0;
    MonotonicNs heartbeat_ns = 0;  // The arrival of the last heartbeat that router_ has handled.
    bool has_emitted = false;      // In its last poll.
  };

  [[nodiscard]] dpdk::QueueAddress get_queue(NodeIndex node, std::size_t worker_index) const {
    return state_.devices[node].get_queue(link_index_ * layout_.queue_count + worker_index);
  }
  port::ForwarderSet update_steering(MonotonicNs now_ns);
  // These two need the link's device lock.
  void flush_queues(MonotonicNs now_ns);
  void collect_frames(NodeIndex node);

  SwitchState& state_;
  const port::RingLayout layout_;
  const std::size_t link_index_;
  SpinLock& device_lock_;
  rte_mempool* const pool_;  // Of the frames to the nodes.
  port::Router router_;
  MonotonicNs next_steering_ns_ = 0;
  std::deque<NodePort> ports_;             // By node.
  std::vector<rte_mbuf*> acquired_mbufs_;  // By Frame::handle.
  std::vector<rte_mbuf*> received_mbufs_;
  std::vector<port::EmittedFrame> received_;
  std::uint32_t poll_count_ = 0;
};

}  // namespace ftnat::bench
