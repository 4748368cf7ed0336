#include "datapath/hold_queue.h"

#include "base/prefetch_list.h"

namespace ftnat::datapath {

HeldFrame** HoldQueue::find_last(std::uint64_t flow_hash) {
  HeldFrame** link = &buckets_[flow_hash % kBucketCount];
  while (*link != nullptr && (*link)->flow_hash_ != flow_hash) link = &(*link)->next_in_bucket_;
  return link;
}

HeldFrame* HoldQueue::add_frame(std::uint64_t flow_hash) {
  ++added_count_;
  return get_frame_count() < capacity_ ? append_frame(flow_hash) : nullptr;
}

HeldFrame* HoldQueue::add_copy(std::uint64_t flow_hash, Frame frame) {
  if (copy_count_ == kMaxCopyCount) return nullptr;
  ++copy_count_;
  HeldFrame* const held = append_frame(flow_hash);
  held->copy_.assign(frame.data, frame.data + frame.length);
  held->frame = {held->copy_.data(), frame.handle, frame.length, frame.side};
  return held;
}

void HoldQueue::restore_copy(HeldFrame& held, Frame buffer) {
  std::ranges::copy(std::exchange(held.copy_, {}), buffer.data);
  held.frame.data = buffer.data;
  held.frame.handle = buffer.handle;
  --copy_count_;
}

HeldFrame* HoldQueue::append_frame(std::uint64_t flow_hash) {
  if (free_frames_.empty()) free_frames_.push_back(&frames_.emplace_back());
  HeldFrame* const held = free_frames_.back();
  free_frames_.pop_back();
  if (free_frames_.size() >= 2) free_frames_.end()[-2]->prefetch_lines();
  HeldFrame* const previous = std::exchange(*find_last(flow_hash), held);
  held->flow_hash_ = flow_hash;
  held->next_of_flow_ = nullptr;
  held->next_in_bucket_ = previous != nullptr ? previous->next_in_bucket_ : nullptr;
  held->is_first_of_flow_ = previous == nullptr;
  held->previous_of_flow_ = previous;
  held->request_arrival_ns = previous != nullptr ? previous->request_arrival_ns : std::nullopt;
  held->is_decided_ = held->is_provisional = held->has_request = false;
  if (previous != nullptr) previous->next_of_flow_ = held;
  bucket_filters_[flow_hash % kBucketCount] |= get_filter_bit(flow_hash);
  return held;
}

void HoldQueue::mark_decided(HeldFrame& held) {
  FTNAT_ASSERT(!held.is_decided_);
  held.is_decided_ = true;
  if (held.is_first_of_flow_) releasable_.push_back(&held);
}

void HoldQueue::prefetch_releasable(std::size_t max_count) const {
  const std::size_t count = std::min(max_count, releasable_.size());
  std::for_each_n(releasable_.begin(), count, [](const HeldFrame* held) { held->prefetch_lines(); });
  PrefetchList list;
  std::for_each_n(releasable_.begin(), count, [&](const HeldFrame* held) {
    list.add_write(held->frame.data);
    list.add_write(&buckets_[held->flow_hash_ % kBucketCount]);
  });
  list.issue();
}

HeldFrame& HoldQueue::take_releasable() {
  HeldFrame* const held = releasable_.front();
  FTNAT_ASSERT(held->is_decided_ && held->is_first_of_flow_);
  releasable_.pop_front();
  return *held;
}

void HoldQueue::remove_frame(HeldFrame& first_of_flow) {
  HeldFrame* const held = &first_of_flow;
  free_frames_.push_back(held);
  if (held->is_copy()) {
    held->copy_ = std::vector<std::uint8_t>();  // Frees its memory.
    --copy_count_;
  }
  if (HeldFrame* const next = held->next_of_flow_) {
    next->is_first_of_flow_ = true;
    if (next->is_decided_) releasable_.push_back(next);
    return;
  }
  *find_last(held->flow_hash_) = held->next_in_bucket_;
  const std::size_t bucket = held->flow_hash_ % kBucketCount;
  unsigned filter = 0;
  for (const HeldFrame* other = buckets_[bucket]; other != nullptr; other = other->next_in_bucket_)
    filter |= get_filter_bit(other->flow_hash_);
  bucket_filters_[bucket] = filter;
}

}  // namespace ftnat::datapath
