#include "datapath/opening_queue.h"

namespace ftnat::datapath {
namespace {

// About 150 us of work.
constexpr std::size_t kRequestsPerSpareStep = 2 * nat::kPrefetchGroupSize;
// Longer than the backlog at the onset of an overload takes, and far below a client's retransmission timeout.
constexpr MonotonicNs kMaxDeferralNs = 100 * kMillisecondNs;
constexpr std::size_t kPrefetchDistance = 8;

}  // namespace

// The LoadShedder drops nothing for a HoldQueue that is under 5/8 full.
OpeningQueue::OpeningQueue(HoldQueue& held_frames, RequestClient& client)
    : held_frames_(held_frames), client_(client), max_frame_count_(held_frames.get_capacity() / 2) {}

bool OpeningQueue::is_exhausted(MonotonicNs now_ns) const {
  return entries_.size() >= max_frame_count_ * 15 / 16 ||
         (!entries_.empty() && now_ns - entries_.front().arrival_ns >= kMaxDeferralNs * 15 / 16);
}

void OpeningQueue::request_flow(std::uint64_t flow_hash) {
  HeldFrame* const held = held_frames_.find_last_frame(flow_hash);
  if (held != nullptr && held->is_deferred()) client_.add_request(*held);
}

bool OpeningQueue::request_frames(bool has_spare_time, bool is_overloaded, MonotonicNs now_ns,
                                  MonotonicNs min_arrival_ns) {
  const std::size_t spare_count = has_spare_time ? kRequestsPerSpareStep : 0;
  const MonotonicNs due_arrival_ns = std::max(now_ns - kMaxDeferralNs, min_arrival_ns);
  std::size_t count = 0;
  for (; !entries_.empty() && (count < spare_count || entries_.size() > max_frame_count_ ||
                               entries_.front().arrival_ns < due_arrival_ns);
       entries_.pop_front(), ++count) {
    if (entries_.size() > kPrefetchDistance) entries_[kPrefetchDistance].held->prefetch_lines();
    HeldFrame& held = *entries_.front().held;
    if (!held.is_deferred()) continue;
    if (held.arrival_ns < min_arrival_ns) {
      held_frames_.refuse_frame(held, packet::DropReason::kHoldTimeout);
    } else {
      // Only the primary can tell that the connection is new.
      if (is_overloaded && entries_.size() > kMaxOverloadFrameCount)
        held.plain_flags &= ~nat::RouteRequest::kMayCreate;
      client_.add_request(held);
    }
  }
  removed_count_ += count;
  return count > 0;
}

}  // namespace ftnat::datapath
