#include "dpdk/control_queue.h"

#include "base/clock.h"
#include "dpdk/eal.h"

namespace ftnat::dpdk {

void transmit_copy(QueueAddress queue, rte_mempool* pool, Bytes frame) {
  register_thread();
  rte_mbuf* mbuf = rte_pktmbuf_alloc(pool);
  if (mbuf == nullptr) return;
  char* data = rte_pktmbuf_append(mbuf, frame.size());
  if (data != nullptr) std::memcpy(data, frame.data(), frame.size());
  if (data == nullptr || rte_eth_tx_burst(queue.port_id, queue.queue_id, &mbuf, 1) == 0)
    rte_pktmbuf_free(mbuf);
}

bool consume_burst(QueueAddress queue, const std::function<void(Bytes)>& handle_frame) {
  register_thread();
  std::array<rte_mbuf*, Receiver::kRingBurstSize> mbufs;
  const std::size_t count = rte_eth_rx_burst(queue.port_id, queue.queue_id, mbufs.data(), mbufs.size());
  for (rte_mbuf* mbuf : std::span(mbufs).first(count)) {
    if (mbuf->nb_segs == 1) handle_frame({rte_pktmbuf_mtod(mbuf, const std::uint8_t*), mbuf->data_len});
    rte_pktmbuf_free(mbuf);
  }
  return count != 0;
}

DeviceControlQueue::DeviceControlQueue(const EthernetDevice& device, std::size_t device_index,
                                       QueueAddress address, rte_mempool* pool,
                                       std::shared_ptr<std::deque<DeviceInput>> inputs,
                                       std::vector<std::shared_ptr<Receiver>> receivers)
    : device_(device),
      device_index_(device_index),
      address_(address),
      pool_(pool),
      inputs_(std::move(inputs)),
      input_((*inputs_)[device_index]) {
  for (std::shared_ptr<Receiver>& receiver : receivers) workers_.push_back({std::move(receiver)});
}

bool DeviceControlQueue::receive_frames(const std::function<void(Bytes)>& handle_frame) {
  if (input_.has_control_frames_in_traffic) poll_for_stalled_workers();
  bool has_frames = !input_.has_traffic_in_control_queue && consume_burst(address_, handle_frame);
  for (const WatchedWorker& worker : workers_)
    has_frames |= worker.receiver->take_control_frames(device_index_, handle_frame);
  return has_frames;
}

// A worker that has not started yet counts as stalled at once.
void DeviceControlQueue::poll_for_stalled_workers() {
  constexpr MonotonicNs kStallTimeoutNs = 10 * kMillisecondNs;
  register_thread();
  const MonotonicNs now_ns = get_monotonic_ns();
  for (WatchedWorker& worker : workers_) {
    if (now_ns < worker.stall_ns) continue;
    const std::uint64_t count = worker.receiver->poll_for_stalled_worker(worker.poll_count);
    if (std::exchange(worker.poll_count, count) != count) worker.stall_ns = now_ns + kStallTimeoutNs;
  }
}

// A worker wakes this thread, but a ring does not.
void DeviceControlQueue::wait_for_frames(int descriptor) {
  constexpr MonotonicNs kRingPollIntervalNs = 250 * kMicrosecondNs;
  constexpr MonotonicNs kStallPollIntervalNs = 2 * kMillisecondNs;
  std::array descriptors = {pollfd{descriptor, POLLIN, 0}, input_.waker.create_poll_entry()};
  input_.waker.wait(descriptors,
                    input_.has_traffic_in_control_queue ? kStallPollIntervalNs : kRingPollIntervalNs);
}

}  // namespace ftnat::dpdk
