#include "dpdk/receiver.h"

#include "base/memory.h"

namespace ftnat::dpdk {
namespace {

constexpr std::size_t kControlBufferBytes = 1 << 20;
// Twice what a worker judges in a step, so that a backlog moves from the rings to where it can be measured.
constexpr std::size_t kMaxPolledCount = 512;

}  // namespace

Receiver::Receiver(std::vector<ReceiveRing> rings, std::shared_ptr<std::deque<DeviceInput>> inputs)
    : rings_(std::move(rings)), inputs_(std::move(inputs)) {
  for (std::size_t index = 0; index < inputs_->size(); ++index)
    control_frames_.emplace_back(kControlBufferBytes);
  busy_rings_.reserve(rings_.size());
  polled_bursts_.reserve(2 * rings_.size() + kMaxPolledCount / kRingBurstSize);
  polled_frames_.resize(2 * rings_.size() * kRingBurstSize + kMaxPolledCount);
}

Receiver::~Receiver() {
  for (const ReceivedFrame& frame : deferred_) rte_pktmbuf_free(frame.mbuf);
}

bool Receiver::poll_rings(boost::circular_buffer<ReceivedFrame>& frames, std::size_t max_count) {
  poll_count_.add();
  const std::unique_lock lock(lock_, std::try_to_lock);
  if (!lock) return false;
  for (; !deferred_.empty() && frames.size() < max_count; deferred_.pop_front())
    frames.push_back(deferred_.front());
  read_rings(frames, max_count);
  return deferred_.empty() && busy_rings_.empty() && !has_skipped_ring_;
}

std::uint64_t Receiver::poll_for_stalled_worker(std::uint64_t last_poll_count) {
  constexpr int kRoundCount = 16;
  if (const std::uint64_t count = poll_count_.get(); count != last_poll_count) return count;
  const std::unique_lock lock(lock_, std::try_to_lock);
  for (int round = 0; lock && round < kRoundCount; ++round) {
    read_rings(deferred_, kMaxDeferredCount);
    if (busy_rings_.empty()) break;
  }
  return last_poll_count;
}

[[gnu::always_inline]] inline void Receiver::accept_frame(rte_mbuf* mbuf, const ReceiveRing& ring,
                                                          const DeviceInput& input,
                                                          boost::circular_buffer<ReceivedFrame>& frames,
                                                          std::size_t max_count) {
  auto* data = rte_pktmbuf_mtod(mbuf, std::uint8_t*);
  const FrameVerdict verdict = classify_frame(&input.constants, data, data + mbuf->data_len);
  if (verdict.kind == kNatFrame && mbuf->nb_segs == 1 && frames.size() < max_count) [[likely]]
    return frames.push_back(
        {mbuf, data, mbuf->data_len, verdict.side == 0 ? Side::kInside : Side::kOutside, ring.path_index});
  if (verdict.kind == kNatFrame) {
    dropped_count_.add();
  } else if (verdict.kind != kForeignFrame && mbuf->nb_segs == 1 && input.has_control_thread) {
    pass_control_frame(ring.device_index, {data, mbuf->data_len}, verdict.kind == kHostFrame);
  }
  rte_pktmbuf_free(mbuf);
}

// Leaves the rings that may have more in busy_rings_.
void Receiver::read_rings(boost::circular_buffer<ReceivedFrame>& frames, std::size_t max_count) {
  busy_rings_.clear();
  has_skipped_ring_ = false;
  if (++first_ring_index_ == rings_.size()) first_ring_index_ = 0;
  for (std::size_t step = 0, index = first_ring_index_; step < rings_.size(); ++step) {
    if (read_ring(rings_[index], frames.size(), max_count)) busy_rings_.push_back(&rings_[index]);
    if (++index == rings_.size()) index = 0;
  }
  for (std::size_t count = busy_rings_.size() * kRingBurstSize;
       !busy_rings_.empty() && count < kMaxPolledCount; count += busy_rings_.size() * kRingBurstSize) {
    std::erase_if(busy_rings_,
                  [&](const ReceiveRing* ring) { return !read_ring(*ring, frames.size(), max_count); });
  }
  std::size_t index = 0;
  for (const auto& [ring, end_index] : polled_bursts_) {
    const DeviceInput& input = (*inputs_)[ring->device_index];
    for (; index < end_index; ++index) accept_frame(polled_frames_[index], *ring, input, frames, max_count);
  }
  polled_bursts_.clear();
  polled_count_ = 0;
}

// Returns whether the ring may have more. A vector driver returns at most 32 frames, or none if asked for
// few.
bool Receiver::read_ring(const ReceiveRing& ring, std::size_t frame_count, std::size_t max_count) {
  if (frame_count + polled_count_ + kRingBurstSize > max_count &&
      !(*inputs_)[ring.device_index].has_control_frames_in_traffic) {
    has_skipped_ring_ = true;
    return false;
  }
  const std::span mbufs = std::span(polled_frames_).subspan(polled_count_, kRingBurstSize);
  const std::size_t count =
      rte_eth_rx_burst(ring.address.port_id, ring.address.queue_id, mbufs.data(), mbufs.size());
  if (count == 0) return false;
  for (rte_mbuf* mbuf : mbufs.first(count)) prefetch_for_write(rte_pktmbuf_mtod(mbuf, void*));
  polled_bursts_.emplace_back(&ring, polled_count_ += count);
  return count >= kRingBurstSize / 2;
}

// A flood of ARP or multicast leaves half of the buffer to BFD and BGP.
void Receiver::pass_control_frame(std::size_t device_index, Bytes frame, bool is_for_host) {
  ControlFrames& queue = control_frames_[device_index];
  const auto length = static_cast<std::uint16_t>(frame.size());
  if (queue.write_available() < sizeof length + length + (is_for_host ? 0 : kControlBufferBytes / 2)) return;
  record_.resize(sizeof length);
  std::memcpy(record_.data(), &length, sizeof length);
  record_.insert(record_.end(), frame.begin(), frame.end());
  queue.push(record_.data(), record_.size());
  (*inputs_)[device_index].waker.wake();
}

bool Receiver::take_control_frames(std::size_t device_index, const std::function<void(Bytes)>& handle_frame) {
  ControlFrames& queue = control_frames_[device_index];
  std::vector<std::uint8_t> frame;
  std::array<std::uint8_t, sizeof(std::uint16_t)> length;
  std::size_t count = 0;
  for (; count < kRingBurstSize && queue.pop(length.data(), length.size()) != 0; ++count) {
    frame.resize(load_unaligned<std::uint16_t>(length.data()));
    queue.pop(frame.data(), frame.size());
    handle_frame(frame);
  }
  return count != 0;
}

}  // namespace ftnat::dpdk
