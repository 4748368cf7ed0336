#include "datapath/hold_queue.h"

#include "base/prefetch_list.h"

namespace ftnat::datapath {

HeldFrame** HoldQueue::find_last(std::uint64_t flow_hash) {
  HeldFrame** link = &buckets_[flow_hash % kBucketCount];
  while (*link != nullptr && (*link)->flow_hash_ != flow_hash) link = &(*link)->next_in_bucket_;
  return link;
}

HeldFrame* HoldQueue::add_frame(std::uint64_t flow_hash) {
  if (get_frame_count() >= capacity_) return nullptr;
  ++added_count_;
  return append_frame(flow_hash);
}

HeldFrame* HoldQueue::add_refusal(std::uint64_t flow_hash, Frame frame) {
  if (refusal_count_ == kMaxRefusalCount) return nullptr;
  ++refusal_count_;
  return append_copy(flow_hash, frame, /*is_overflow=*/false);
}

HeldFrame* HoldQueue::add_overflow(std::uint64_t flow_hash, Frame frame) {
  if (overflow_bytes_ + count_overflow_bytes(frame) > kMaxOverflowBytes) return nullptr;
  ++added_overflow_count_;
  overflow_bytes_ += count_overflow_bytes(frame);
  return append_copy(flow_hash, frame, /*is_overflow=*/true);
}

HeldFrame* HoldQueue::append_copy(std::uint64_t flow_hash, Frame frame, bool is_overflow) {
  ++copy_count_;
  HeldFrame* const held = append_frame(flow_hash);
  held->is_overflow_ = is_overflow;
  held->copy_.assign(frame.data, frame.data + frame.length);
  held->frame = {held->copy_.data(), frame.handle, frame.length, frame.side};
  return held;
}

void HoldQueue::restore_copy(HeldFrame& held, Frame buffer) {
  std::ranges::copy(held.copy_, buffer.data);
  free_copy(held);
  held.frame.data = buffer.data;
  held.frame.handle = buffer.handle;
}

void HoldQueue::free_copy(HeldFrame& held) {
  // Most openings fit, so that an overload allocates no memory for each refusal.
  constexpr std::size_t kMaxReusedBytes = 128;
  held.copy_.clear();
  if (held.copy_.capacity() > kMaxReusedBytes) held.copy_.shrink_to_fit();
  --copy_count_;
  if (held.is_overflow_) {
    overflow_bytes_ -= count_overflow_bytes(held.frame);
  } else {
    --refusal_count_;
  }
}

HeldFrame* HoldQueue::append_frame(std::uint64_t flow_hash) {
  if (free_frames_.empty()) free_frames_.push_back(&frames_.emplace_back());
  HeldFrame* const held = free_frames_.back();
  free_frames_.pop_back();
  if (free_frames_.size() >= 2) free_frames_.end()[-2]->prefetch_lines();
  HeldFrame* previous = nullptr;
  if (may_have_flow(flow_hash)) {
    previous = std::exchange(*find_last(flow_hash), held);
  } else {
    buckets_[flow_hash % kBucketCount] = held;  // A load would miss the cache.
  }
  held->flow_hash_ = flow_hash;
  held->next_of_flow_ = nullptr;
  held->next_in_bucket_ = previous != nullptr ? previous->next_in_bucket_ : nullptr;
  held->is_first_of_flow_ = previous == nullptr;
  held->previous_of_flow_ = previous;
  held->request_arrival_ns = previous != nullptr ? previous->request_arrival_ns : std::nullopt;
  held->is_decided_ = held->is_provisional = held->has_request = false;
  if (previous != nullptr) previous->next_of_flow_ = held;
  bucket_bits_[flow_hash % kBitmapBytes] |= get_bucket_bit(flow_hash);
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
  if (held->is_copy()) free_copy(*held);
  if (HeldFrame* const next = held->next_of_flow_) {
    next->is_first_of_flow_ = true;
    if (next->is_decided_) releasable_.push_back(next);
    return;
  }
  *find_last(held->flow_hash_) = held->next_in_bucket_;
  if (buckets_[held->flow_hash_ % kBucketCount] == nullptr)
    bucket_bits_[held->flow_hash_ % kBitmapBytes] &= ~get_bucket_bit(held->flow_hash_);
}

}  // namespace ftnat::datapath
