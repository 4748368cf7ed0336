#include "datapath/hold_queue.h"

namespace ftnat::datapath {

namespace {

// The first touch decides the size of the page.
void* prefault_region(const MemoryRegion& region) {
  region.prefault(region.size());
  return region.data();
}

}  // namespace

HoldQueue::HoldQueue(std::size_t capacity)
    : capacity_(capacity), arena_(prefault_region(page_), page_.size()) {}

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
  // Copies come in long runs. allocate_frame() leaves four free frames.
  prefetch_for_write(&free_frames_[held_count_ + 3]->copy_);
  prefetch_for_write(free_frames_[held_count_ + 1]->copy_.data());
  held->is_copy_ = true;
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
  held.is_copy_ = false;
  held.copy_.clear();
  if (held.copy_.capacity() > kMaxReusedBytes) held.copy_.shrink_to_fit();
  --copy_count_;
  if (held.is_overflow_) {
    overflow_bytes_ -= count_overflow_bytes(held.frame);
  } else {
    --refusal_count_;
  }
}

void HoldQueue::add_free_frame() { free_frames_.push_back(&frames_.emplace_back()); }

HeldFrame* HoldQueue::append_frame(std::uint64_t flow_hash) {
  // Without its bit the bucket is empty, and a load would miss the cache.
  const bool has_bucket = may_have_flow(flow_hash);
  HeldFrame** const link = has_bucket ? find_last(flow_hash) : &buckets_[flow_hash % kBucketCount];
  HeldFrame* const previous = has_bucket ? *link : nullptr;
  HeldFrame* const held = *link = allocate_frame(flow_hash, previous);
  held->request_arrival_ns.reset();
  if (previous != nullptr) {
    previous->next_of_flow_ = held;
    held->request_arrival_ns = previous->is_plain ? previous->arrival_ns : previous->request_arrival_ns;
  }
  return held;
}

}  // namespace ftnat::datapath
