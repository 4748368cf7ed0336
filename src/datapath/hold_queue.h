// One worker's frames that wait, unmodified: for the primary's answer, for a read barrier, or behind an
// earlier frame of their flow and direction. No frame waits for one of another flow.
//
// The frames of a flow form a chain in the order of their arrival, and a hash table finds each chain's end.
//
// Two kinds of frames are *copies*, which keep no buffer of the port: *refusals* of an overload that wait for
// a read barrier, and the *overflow* beyond the queue's capacity.
#pragma once

#include <deque>
#include <memory_resource>

#include "base/memory.h"
#include "base/ring_queue.h"
#include "datapath/messages.h"
#include "packet/parse.h"

namespace ftnat::datapath {

// Most frames are *plain*: their request has only their packet's input and plain_flags, and its answer one
// leg. They use only the first two cache lines, until expand() fills in the rest.
class alignas(kCacheLineBytes) HeldFrame {
  friend class HoldQueue;

 public:
  // Whether `frame` points to a copy of the bytes. Its handle is then that of the freed buffer.
  [[nodiscard]] bool is_copy() const { return is_copy_; }
  [[nodiscard]] bool is_first_of_flow() const { return is_first_of_flow_; }
  // Whether it waits in an OpeningQueue. False for a free frame.
  [[nodiscard]] bool is_deferred() const {
    return is_plain && (plain_flags & nat::RouteRequest::kMayCreate) != 0 && !has_request;
  }
  // Afterwards the frame is not plain.
  void expand() {
    if (!is_plain) return;
    request = {.input = packet.flow, .flags = plain_flags};
    route = {};
    if (is_decided_) (frame.side == Side::kInside ? route.outbound : route.inbound) = leg;
    request_arrival_ns = arrival_ns;
    is_plain = false;
  }
  void prefetch_lines() const {
    prefetch_for_write(&frame);
    prefetch_for_write(&lease_end_ns);
  }

  Frame frame;
  packet::Packet packet;
  MonotonicNs arrival_ns = 0;
  MonotonicNs lease_end_ns = 0;  // Of the read lease at its arrival.
  nat::Route::Leg leg;           // Of a plain frame, once it is decided.
  std::uint32_t predicted_slot = nat::kNoSlot;

 private:
  std::uint64_t flow_hash_ = 0;
  HeldFrame* next_of_flow_ = nullptr;
  HeldFrame* next_in_bucket_ = nullptr;    // While this frame is the last of its flow.
  HeldFrame* previous_of_flow_ = nullptr;  // Unless this frame is the first of its flow.
  bool is_first_of_flow_ = false;
  bool is_decided_ = false;
  bool is_copy_ = false;
  bool is_overflow_ = false;  // While it is a copy.

 public:
  bool is_plain = false;
  // `route` is from this node's rows, which the earlier frames of its flow may yet change.
  bool is_provisional = false;
  bool has_request = false;
  std::uint8_t plain_flags = 0;  // At most RouteRequest::kMayCreate and kHasHost.

  // The rest are not for a plain frame.
  alignas(kCacheLineBytes) nat::RouteRequest request;
  Ipv6Address host;  // With RouteRequest::kHasHost, also for a plain frame.
  nat::Route route;  // Complete once the frame is decided.
  // Of the latest frame up to this one in its flow that needed the primary when it arrived.
  std::optional<MonotonicNs> request_arrival_ns;

 private:
  std::vector<std::uint8_t> copy_;
};

class HoldQueue {
 public:
  static constexpr std::size_t kMaxRefusalCount = 8192;
  // Each frame counts as at least kMinOverflowFrameBytes, so there are about as many buckets as frames.
  static constexpr std::size_t kMaxOverflowBytes = std::size_t{32} << 20;
  static constexpr std::size_t kMinOverflowFrameBytes = 1024;

  explicit HoldQueue(std::size_t capacity);

  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }
  // Without the copies, which do not count toward the capacity.
  [[nodiscard]] std::size_t get_frame_count() const { return held_count_ - copy_count_; }
  [[nodiscard]] std::size_t get_refusal_count() const { return refusal_count_; }
  [[nodiscard]] std::size_t get_overflow_bytes() const { return overflow_bytes_; }
  [[nodiscard]] std::uint64_t get_added_count() const { return added_count_; }
  [[nodiscard]] std::uint64_t get_added_overflow_count() const { return added_overflow_count_; }
  [[nodiscard]] bool is_empty() const { return held_count_ == 0; }
  // A flow's keyed 64-bit hash identifies it. A collision would only order two flows with each other.
  // False only if no frame of the flow is held. It reads one bit.
  [[nodiscard]] bool may_have_flow(std::uint64_t flow_hash) const {
    return (bucket_bits_[flow_hash % kBitmapBytes] & get_bucket_bit(flow_hash)) != 0;
  }
  [[nodiscard]] bool has_flow(std::uint64_t flow_hash) const { return find_last_frame(flow_hash) != nullptr; }
  // Null if no frame of the flow is held.
  [[nodiscard]] HeldFrame* find_last_frame(std::uint64_t flow_hash) const {
    HeldFrame* held = may_have_flow(flow_hash) ? buckets_[flow_hash % kBucketCount] : nullptr;
    while (held != nullptr && held->flow_hash_ != flow_hash) held = held->next_in_bucket_;
    return held;
  }
  // The line that adding a frame of the flow writes.
  void prefetch_bucket(std::uint64_t flow_hash) const {
    prefetch_for_write(&buckets_[flow_hash % kBucketCount]);
  }

  // Appends a frame to its flow, for the caller to fill in. Null if the queue is full.
  HeldFrame* add_frame(std::uint64_t flow_hash);
  // The same for a plain frame, unless has_flow().
  HeldFrame* add_plain_frame(std::uint64_t flow_hash) {
    if (get_frame_count() >= capacity_) return nullptr;
    ++added_count_;
    HeldFrame*& bucket = buckets_[flow_hash % kBucketCount];
    HeldFrame* const held = allocate_frame(flow_hash, nullptr);
    held->next_in_bucket_ = std::exchange(bucket, held);
    held->is_plain = true;
    return held;
  }
  // These two are like add_frame(), with a copy of `frame` filled in. The caller frees the original.
  HeldFrame* add_refusal(std::uint64_t flow_hash, Frame frame);
  HeldFrame* add_overflow(std::uint64_t flow_hash, Frame frame);
  // Moves a copy into `buffer`, which has room for it.
  void restore_copy(HeldFrame& held, Frame buffer);
  // A held frame is decided exactly once, unless its provisional verdict is revoked.
  void mark_decided(HeldFrame& held) {
    FTNAT_ASSERT(!held.is_decided_);
    held.is_decided_ = true;
    if (held.is_first_of_flow_) releasable_.push_back(&held);
  }
  void refuse_frame(HeldFrame& held, packet::DropReason reason) {
    held.expand();
    held.route = {.drop_reason = reason};
    mark_decided(held);
  }
  // A decided frame that is the first of its flow, or null.
  [[nodiscard]] HeldFrame* get_releasable() const {
    return releasable_.empty() ? nullptr : releasable_.front();
  }
  void pop_releasable() { remove_frame(take_releasable()); }
  // The result is no longer releasable, and blocks its flow until remove_frame().
  HeldFrame& take_releasable() {
    HeldFrame* const held = releasable_.front();
    FTNAT_ASSERT(held->is_decided_ && held->is_first_of_flow_);
    releasable_.pop_front();
    return *held;
  }
  void return_releasable(HeldFrame& taken) { releasable_.push_back(&taken); }
  void remove_frame(HeldFrame& first_of_flow);
  // These two revoke provisional verdicts, and call visit(frame) for each, oldest first.
  // Those between `held`, its flow's last frame, and the previous one that has a request.
  template <class Visitor>
  static void revoke_verdicts_before(HeldFrame& held, Visitor visit) {
    HeldFrame* start = &held;
    while (!start->is_first_of_flow_ && !start->has_request) start = start->previous_of_flow_;
    revoke_verdicts(start->next_of_flow_, visit);
  }
  // That of get_releasable(), and those up to the next frame of its flow that has a request.
  template <class Visitor>
  void revoke_releasable(Visitor visit) {
    revoke_verdicts(&take_releasable(), visit);
  }
  // Prefetches what the release of the next max_count frames needs, which a round trip's work has evicted.
  // Calls visit(frame) for each.
  template <class Visitor>
  void prefetch_releasable(std::size_t max_count, Visitor visit) const {
    const std::size_t count = std::min(max_count, releasable_.size());
    for (std::size_t index = 0; index < count; ++index) {
      const HeldFrame& held = *releasable_[index];
      prefetch_for_write(held.frame.data);
      prefetch_bucket(held.flow_hash_);
      visit(held);
    }
  }

 private:
  static constexpr std::size_t kBitmapBytes = 4096;
  static constexpr std::size_t kBucketCount = 8 * kBitmapBytes;

  static unsigned get_bucket_bit(std::uint64_t flow_hash) { return 1U << flow_hash / kBitmapBytes % 8; }
  static std::size_t count_overflow_bytes(Frame frame) {
    return std::max<std::size_t>(frame.length, kMinOverflowFrameBytes);
  }
  // The link to the flow's last frame, or the null link at the end of its bucket.
  HeldFrame** find_last(std::uint64_t flow_hash) {
    HeldFrame** link = &buckets_[flow_hash % kBucketCount];
    while (*link != nullptr && (*link)->flow_hash_ != flow_hash) link = &(*link)->next_in_bucket_;
    return link;
  }
  // A frame behind `previous`, which is the last of its flow or null. The caller links it into its bucket.
  HeldFrame* allocate_frame(std::uint64_t flow_hash, HeldFrame* previous);
  void add_free_frame();
  HeldFrame* append_frame(std::uint64_t flow_hash);
  HeldFrame* append_copy(std::uint64_t flow_hash, Frame frame, bool is_overflow);
  void free_copy(HeldFrame& held);
  template <class Visitor>
  static void revoke_verdicts(HeldFrame* held, Visitor visit) {
    for (; held != nullptr && !held->has_request; held = held->next_of_flow_) {
      if (!std::exchange(held->is_provisional, false)) continue;
      held->is_decided_ = false;
      held->route = {};
      visit(*held);
    }
  }

  const std::size_t capacity_;
  std::size_t held_count_ = 0;  // With the copies.
  std::size_t copy_count_ = 0;
  std::size_t refusal_count_ = 0;
  std::size_t overflow_bytes_ = 0;
  std::uint64_t added_overflow_count_ = 0;
  std::uint64_t added_count_ = 0;                         // Without the copies.
  std::array<std::uint8_t, kBitmapBytes> bucket_bits_{};  // 1 for each bucket that is not empty.
  // One huge page has the buckets and the first 6,000 frames, since the tables evict small ones from the TLB.
  MemoryRegion page_{std::size_t{2} << 20};
  std::pmr::monotonic_buffer_resource arena_;
  std::pmr::deque<HeldFrame> frames_{&arena_};  // Grows to the most that were held at once.
  // Those from held_count_ on are the free frames, as a stack: the one freed last is still in the cache.
  std::vector<HeldFrame*> free_frames_;
  RingQueue<HeldFrame*> releasable_;
  std::pmr::vector<HeldFrame*> buckets_{kBucketCount, &arena_};
};

[[gnu::always_inline]] inline HeldFrame* HoldQueue::allocate_frame(std::uint64_t flow_hash,
                                                                   HeldFrame* previous) {
  constexpr std::size_t kPrefetchDistance = 4;
  while (held_count_ + kPrefetchDistance >= free_frames_.size()) [[unlikely]] add_free_frame();
  free_frames_[held_count_ + kPrefetchDistance]->prefetch_lines();
  HeldFrame* const held = free_frames_[held_count_++];
  held->flow_hash_ = flow_hash;
  held->next_of_flow_ = nullptr;
  held->next_in_bucket_ = previous != nullptr ? previous->next_in_bucket_ : nullptr;
  held->previous_of_flow_ = previous;
  held->is_first_of_flow_ = previous == nullptr;
  held->is_decided_ = held->is_plain = held->is_provisional = held->has_request = false;
  bucket_bits_[flow_hash % kBitmapBytes] |= get_bucket_bit(flow_hash);
  return held;
}

inline void HoldQueue::remove_frame(HeldFrame& first_of_flow) {
  HeldFrame* const held = &first_of_flow;
  free_frames_[--held_count_] = held;
  if (held->is_copy()) [[unlikely]]
    free_copy(*held);
  if (HeldFrame* const next = held->next_of_flow_) {
    next->is_first_of_flow_ = true;
    if (next->is_decided_) releasable_.push_back(next);
    return;
  }
  const std::uint64_t flow_hash = held->flow_hash_;
  *find_last(flow_hash) = held->next_in_bucket_;
  if (buckets_[flow_hash % kBucketCount] == nullptr)
    bucket_bits_[flow_hash % kBitmapBytes] &= ~get_bucket_bit(flow_hash);
}

}  // namespace ftnat::datapath
