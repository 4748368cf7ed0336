#include "dpdk/worker_queue.h"

#include <numeric>

#include "base/clock.h"
#include "base/memory.h"
#include "dpdk/eal.h"

namespace ftnat::dpdk {
namespace {

constexpr unsigned kPathShift = 24;
constexpr std::uint32_t kSlotMask = (1U << kPathShift) - 1;
constexpr std::size_t kAllocationReserveCount = 256;  // Buffers that a full backlog leaves to allocate().
// No interrupt ends a sleep, so it bounds the delay of a frame after a silence. It grows with that silence.
constexpr std::uint32_t kMinSleepUs = 20;
constexpr std::uint32_t kMaxSleepUs = 500;

}  // namespace

WorkerQueue::WorkerQueue(WorkerQueueOptions options)
    : options_(std::move(options)),
      path_count_(options_.transmit_rings.front().size()),
      backlog_(options_.buffer_count),
      slots_(options_.buffer_count),
      free_slots_(options_.buffer_count) {
  std::iota(free_slots_.rbegin(), free_slots_.rend(), 0);
  for (const std::vector<QueueAddress>& rings : options_.transmit_rings) {
    for (const QueueAddress ring : rings)
      transmit_queues_.push_back(std::make_unique<TransmitQueue>(ring, options_.erases_late_frames));
  }
}

WorkerQueue::~WorkerQueue() {
  for (const ReceivedFrame& frame : backlog_) rte_pktmbuf_free(frame.mbuf);
  for (rte_mbuf* mbuf : slots_) rte_pktmbuf_free(mbuf);
}

inline std::uint32_t WorkerQueue::lend_buffer(rte_mbuf* mbuf, std::uint32_t path_index) {
  const std::uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = mbuf;
  return path_index << kPathShift | slot;
}

inline rte_mbuf* WorkerQueue::take_buffer(const Frame& frame) {
  free_slots_.push_back(frame.handle & kSlotMask);
  return std::exchange(slots_[frame.handle & kSlotMask], nullptr);
}

std::size_t WorkerQueue::receive(std::span<Frame> frames) {
  use_worker_caches(options_.worker_index);
  flush();
  const std::size_t unused_count = count_unused_buffers();
  // Frames that have waited are no longer in the cache.
  for (std::size_t index = 0; index < std::min(frames.size(), backlog_.size()); ++index) {
    prefetch_for_write(backlog_[index].mbuf);
    prefetch_for_write(backlog_[index].data);
  }
  are_rings_empty_ =
      options_.receiver->poll_rings(backlog_, unused_count - std::min(unused_count, kAllocationReserveCount));
  const std::size_t count = std::min(frames.size(), backlog_.size());
  for (Frame& frame : frames.first(count)) {
    const ReceivedFrame& received = backlog_.front();
    frame.data = received.data;
    frame.handle = lend_buffer(received.mbuf, received.path_index);
    frame.length = received.length;
    frame.side = received.side;
    if (options_.vlan_tags[to_index(received.side)] != 0) port::remove_vlan_tag(frame);
    backlog_.pop_front();
  }
  if (count != 0) sleep_us_ = 0;
  return count;
}

// A ring that accepts nothing may take only part of the buffers from the others.
bool WorkerQueue::enqueue(Frame frame, std::uint32_t /*flow_hash*/, MonotonicNs expiry_ns) {
  const std::size_t first_index = frame.side == Side::kInside ? 0 : transmit_queues_.size() - path_count_;
  TransmitQueue& queue = *transmit_queues_[first_index + (frame.handle >> kPathShift)];
  if (queue.get_waiting_count() >= options_.buffer_count / 2) return false;
  rte_mbuf* mbuf = take_buffer(frame);
  if (const std::uint32_t tag = options_.vlan_tags[to_index(frame.side)]) port::insert_vlan_tag(frame, tag);
  mbuf->data_off = frame.data - static_cast<std::uint8_t*>(mbuf->buf_addr);
  mbuf->pkt_len = mbuf->data_len = frame.length;
  mbuf->ol_flags &= RTE_MBUF_F_EXTERNAL | RTE_MBUF_F_INDIRECT;  // These say who owns the buffer.
  prefetch_for_write(&mbuf->cacheline1);  // The driver reads it when it frees the buffer.
  queue.push_frame(mbuf, expiry_ns);
  ++waiting_count_;
  return true;
}

void WorkerQueue::flush() {
  use_worker_caches(options_.worker_index);
  MonotonicNs now_ns = 0;
  for (const std::unique_ptr<TransmitQueue>& queue : transmit_queues_) {
    if (queue->is_idle()) continue;
    // Read for each ring that may send, since a pause usually begins as a driver's system call returns.
    if (now_ns == 0 || options_.erases_late_frames) now_ns = get_monotonic_ns();
    waiting_count_ -= queue->flush(now_ns);
  }
}

void WorkerQueue::release(std::span<const Frame> frames) {
  use_worker_caches(options_.worker_index);
  for (const Frame& frame : frames) rte_pktmbuf_free(take_buffer(frame));
}

std::optional<Frame> WorkerQueue::allocate() {
  use_worker_caches(options_.worker_index);
  if (count_unused_buffers() <= backlog_.size()) return std::nullopt;
  rte_mbuf* mbuf = nullptr;
  for (std::size_t attempt = 0; mbuf == nullptr && attempt < options_.pools.size(); ++attempt)
    mbuf = rte_pktmbuf_alloc(options_.pools[next_pool_index_++ % options_.pools.size()]);
  if (mbuf == nullptr) return std::nullopt;
  return Frame{rte_pktmbuf_mtod(mbuf, std::uint8_t*), lend_buffer(mbuf, 0), rte_pktmbuf_tailroom(mbuf)};
}

void WorkerQueue::inherit_path(Frame& buffer, std::uint32_t received_handle) {
  buffer.handle = (received_handle & ~kSlotMask) | (buffer.handle & kSlotMask);
}

void WorkerQueue::wait_for_frames(std::uint32_t timeout_us) {
  if (!backlog_.empty()) return;
  sleep_us_ =
      waiting_count_ != 0 ? kMinSleepUs : std::clamp(sleep_us_ + sleep_us_ / 8, kMinSleepUs, kMaxSleepUs);
  std::array descriptors = {waker_.create_poll_entry()};
  waker_.wait(descriptors, convert_us_to_ns(std::min(timeout_us, sleep_us_)));
}

std::uint64_t WorkerQueue::count_overflow_frames() const {
  std::uint64_t count = options_.receiver->get_dropped_count();
  for (const EthernetDevice* device : options_.counted_devices) count += device->count_missed_frames();
  return count;
}

}  // namespace ftnat::dpdk
