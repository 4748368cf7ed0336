// One worker's frames that wait, unmodified: for the primary's answer, for a read barrier, or behind an
// earlier frame of their flow and direction. No frame waits for one of another flow.
//
// The frames of a flow form a chain in the order of their arrival, and a hash table finds each chain's end.
#pragma once

#include <deque>

#include "datapath/messages.h"
#include "packet/parse.h"

namespace ftnat::datapath {

class HeldFrame {
 public:
  Frame frame;
  packet::Packet packet;
  MonotonicNs arrival_ns = 0;
  Request request;
  nat::Route route;  // Complete once the frame is decided.

  void prefetch_lines() const {
    const Bytes bytes(reinterpret_cast<const std::uint8_t*>(this), sizeof *this);
    for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes)
      prefetch_for_write(&bytes[offset]);
    prefetch_for_write(&bytes.back());
  }

 private:
  friend class HoldQueue;

  std::uint64_t flow_hash_ = 0;
  HeldFrame* next_of_flow_ = nullptr;
  HeldFrame* next_in_bucket_ = nullptr;  // While this frame is the last of its flow.
  bool is_first_of_flow_ = false;
  bool is_decided_ = false;
};

class HoldQueue {
 public:
  explicit HoldQueue(std::size_t capacity) : capacity_(capacity) {}

  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }
  [[nodiscard]] std::size_t get_frame_count() const { return frames_.size() - free_frames_.size(); }
  // A flow's keyed 64-bit hash identifies it. A collision would only order two flows with each other.
  // False only if no frame of the flow is held. It reads one bit.
  [[nodiscard]] bool may_have_flow(std::uint64_t flow_hash) const {
    return (bucket_filters_[flow_hash % kBucketCount] & get_filter_bit(flow_hash)) != 0;
  }
  [[nodiscard]] bool has_flow(std::uint64_t flow_hash) {
    return may_have_flow(flow_hash) && *find_last(flow_hash) != nullptr;
  }

  // Appends a frame to its flow, for the caller to fill in. Null if the queue is full.
  HeldFrame* add_frame(std::uint64_t flow_hash);
  // Each held frame is decided exactly once.
  void mark_decided(HeldFrame& held);
  void refuse_frame(HeldFrame& held, packet::DropReason reason) {
    held.route = {.drop_reason = reason};
    mark_decided(held);
  }
  // A decided frame that is the first of its flow, or null.
  [[nodiscard]] const HeldFrame* get_releasable() const {
    return releasable_.empty() ? nullptr : releasable_.front();
  }
  void pop_releasable();
  // Prefetches what the release of the next max_count frames needs, which a round trip's work has evicted.
  void prefetch_releasable(std::size_t max_count) const;

 private:
  static constexpr std::size_t kBucketCount = 4096;

  static unsigned get_filter_bit(std::uint64_t flow_hash) { return 1U << flow_hash / kBucketCount % 8; }
  // The link to the flow's last frame, or the null link at the end of its bucket.
  HeldFrame** find_last(std::uint64_t flow_hash);

  const std::size_t capacity_;
  std::array<std::uint8_t, kBucketCount> bucket_filters_{};  // The filter bits of each bucket's flows.
  std::deque<HeldFrame> frames_;                             // Grows to the most that were held at once.
  std::vector<HeldFrame*> free_frames_;  // A stack: the one freed last is still in the cache.
  std::deque<HeldFrame*> releasable_;
  std::array<HeldFrame*, kBucketCount> buckets_{};
};

}  // namespace ftnat::datapath
