#include "datapath/output_queue.h"

#include <algorithm>

namespace ftnat::datapath {

OutputQueue::OutputQueue(port::PortQueue& port, PacketCounters& counters, const RandomSource& random)
    : port_(port),
      counters_(counters),
      hold_capacity_(port.get_buffer_count() / 2),
      disk_waits_(*this, random) {
  ready_.reserve(port.get_buffer_count());
  discarded_.reserve(port.get_buffer_count());
  held_.reserve(hold_capacity_);
}

void OutputQueue::hold(Frame frame, BatchIndex required_batch) {
  if (held_.size() == hold_capacity_) return drop(frame, packet::DropReason::kHoldQueueFull);
  held_.push_back({frame, required_batch, burst_time_ms_});
}

void OutputQueue::begin_burst(GroupTimeMs now, bool holds_all) {
  burst_time_ms_ = ready_time_ms_ = now;
  burst_start_ = held_.size();
  passing_batch_ = holds_all ? 0 : committed_batch_;
}

BatchIndex OutputQueue::get_burst_dependency() const {
  BatchIndex batch = 0;
  for (const HeldFrame& held : std::span(held_).subspan(burst_start_))
    batch = get_later_batch(batch, held.required_batch);
  return batch;
}

void OutputQueue::raise_burst_dependency(BatchIndex batch) {
  for (HeldFrame& held : std::span(held_).subspan(burst_start_))
    held.required_batch = get_later_batch(held.required_batch, batch);
}

void OutputQueue::release_committed(BatchIndex committed_batch, GroupTimeMs now) {
  const bool has_advanced = committed_batch > committed_batch_;
  const bool has_passable_frame = burst_start_ < held_.size() && passing_batch_ < committed_batch_;
  burst_start_ = SIZE_MAX;
  if (!has_advanced && !has_passable_frame) return;
  committed_batch_ = get_later_batch(committed_batch_, committed_batch);
  drop_expired_held(now);  // The ready frames expire together, with their oldest.
  if (ready_.empty()) ready_time_ms_ = now;
  std::erase_if(held_, [this](const HeldFrame& held) {
    if (held.required_batch > committed_batch_) return false;
    ready_.push_back(held.frame);
    // On plain integers, std::min needs no branch.
    ready_time_ms_ = GroupTimeMs{std::min(ready_time_ms_.get_value(), held.time_ms.get_value())};
    return true;
  });
}

void OutputQueue::drop_expired_held(GroupTimeMs now) {
  auto end = held_.begin();
  for (; end != held_.end() && now >= end->time_ms + kHoldLimitMs; ++end)
    drop(end->frame, packet::DropReason::kHoldTimeout);
  held_.erase(held_.begin(), end);
}

void OutputQueue::drop_expired(GroupTimeMs now) {
  if (now >= ready_time_ms_ + kHoldLimitMs) drop_ready(packet::DropReason::kHoldTimeout);
  drop_expired_held(now);
  disk_waits_.drop_expired(now);
  release_discarded();
}

void OutputQueue::transmit(Epoch epoch) {
  const std::size_t emitted_count = port_.transmit(ready_, epoch);
  counters_.emitted.add(emitted_count);
  counters_.drops[static_cast<std::size_t>(packet::DropReason::kTransmitFailed)].add(ready_.size() -
                                                                                     emitted_count);
  ready_.clear();
}

void OutputQueue::drop_all(packet::DropReason reason) {
  drop_ready(reason);
  for (const HeldFrame& held : held_) drop(held.frame, reason);
  held_.clear();
  disk_waits_.drop_all(reason);
  committed_batch_ = 0;
  release_discarded();
}

void OutputQueue::drop_ready(packet::DropReason reason) {
  for (const Frame frame : ready_) drop(frame, reason);
  ready_.clear();
}

void OutputQueue::release_discarded() {
  if (discarded_.empty()) return;
  port_.release(discarded_);
  discarded_.clear();
}

}  // namespace ftnat::datapath
