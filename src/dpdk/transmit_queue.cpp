#include "dpdk/transmit_queue.h"

#include <utility>

namespace ftnat::dpdk {
namespace {

// A ring that accepts nothing for so long has no working link.
constexpr MonotonicNs kBlockedTimeoutNs = 20 * kMillisecondNs;

}  // namespace

TransmitQueue::~TransmitQueue() {
  drop_waiting_frames();
  release_sent_frames(std::numeric_limits<MonotonicNs>::max());
}

std::size_t TransmitQueue::flush(MonotonicNs now_ns) {
  const std::size_t old_count = get_waiting_count();
  release_sent_frames(now_ns);
  if (erases_late_frames_) drop_expired_frames(now_ns);
  const std::size_t unsent_count = get_waiting_count();
  while (get_waiting_count() != 0 && send_burst()) continue;
  if (get_waiting_count() < unsent_count || blocked_end_ns_ == 0)
    blocked_end_ns_ = now_ns + kBlockedTimeoutNs;
  if (now_ns >= blocked_end_ns_) drop_expired_frames(now_ns);
  if (get_waiting_count() == 0) blocked_end_ns_ = 0;
  // Moves each frame a bounded number of times.
  if (first_index_ >= get_waiting_count()) {
    const auto count = static_cast<std::ptrdiff_t>(std::exchange(first_index_, 0));
    mbufs_.erase(mbufs_.begin(), mbufs_.begin() + count);
    expiry_times_ns_.erase(expiry_times_ns_.begin(), expiry_times_ns_.begin() + count);
  }
  return old_count - get_waiting_count();
}

void TransmitQueue::drop_expired_frames(MonotonicNs now_ns) {
  while (get_waiting_count() != 0 && expiry_times_ns_[first_index_] <= now_ns)
    rte_pktmbuf_free(mbufs_[first_index_++]);
}

bool TransmitQueue::send_burst() {
  constexpr std::size_t kMaxTransmitBurstSize = 128;
  const std::size_t count = std::min(get_waiting_count(), kMaxTransmitBurstSize);
  const std::span burst(&mbufs_[first_index_], count);
  if (erases_late_frames_) {
    const std::uint64_t no_inline_flag = get_no_inline_flag();  // No erasure would reach such a copy.
    for (rte_mbuf* mbuf : burst) {
      rte_mbuf_refcnt_set(mbuf, 2);
      mbuf->ol_flags |= no_inline_flag;
    }
  }
  const std::size_t sent_count = rte_eth_tx_burst(address_.port_id, address_.queue_id, burst.data(), count);
  if (erases_late_frames_) {
    for (std::size_t index = 0; index < sent_count; ++index)
      sent_frames_.push_back({burst[index], expiry_times_ns_[first_index_ + index]});
    for (rte_mbuf* mbuf : burst.subspan(sent_count)) rte_mbuf_refcnt_set(mbuf, 1);
  }
  first_index_ += sent_count;
  return sent_count == count;
}

// A driver may keep a frame long after it has left, and erasing that one does no harm.
void TransmitQueue::release_sent_frames(MonotonicNs now_ns) {
  for (; !sent_frames_.empty(); sent_frames_.pop_front()) {
    const auto [mbuf, expiry_ns] = sent_frames_.front();
    if (rte_mbuf_refcnt_read(mbuf) != 1) {
      if (now_ns < expiry_ns) return;
      port::erase_frame({rte_pktmbuf_mtod(mbuf, std::uint8_t*), mbuf->data_len});
    }
    rte_pktmbuf_free(mbuf);
  }
}

void TransmitQueue::drop_waiting_frames() {
  rte_pktmbuf_free_bulk(mbufs_.data() + first_index_, get_waiting_count());
  mbufs_.clear();
  expiry_times_ns_.clear();
  first_index_ = 0;
  blocked_end_ns_ = 0;
}

}  // namespace ftnat::dpdk
