#include "group/lease_repeater.h"

namespace ftnat::group {

// If the lock is busy an older request stays, whose copies the peer ignores.
void LeaseRepeater::record_heartbeat(NodeIndex peer, const Heartbeat& heartbeat) {
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) requests_[peer] = {heartbeat};
}

MonotonicNs LeaseRepeater::send_due_copies(MonotonicNs now_ns) {
  MonotonicNs next_copy_ns = now_ns + 2 * interval_ns_;
  for (NodeIndex peer = 0; peer < kGroupSize; ++peer) {
    std::unique_lock lock(mutex_);
    auto& [heartbeat, copy_count] = requests_[peer];
    const auto due_count =
        static_cast<std::uint64_t>(std::max<MonotonicNs>(now_ns - heartbeat.sent_ns, 0) / interval_ns_);
    if (heartbeat.state.requests_lease && due_count < kMaxCopyCount) {
      next_copy_ns =
          std::min(next_copy_ns, heartbeat.sent_ns + static_cast<std::int64_t>(due_count + 1) * interval_ns_);
    }
    if (!heartbeat.state.requests_lease || due_count <= copy_count || due_count > kMaxCopyCount) continue;
    copy_count = due_count;
    ++heartbeat.sequence;
    const Heartbeat copy = heartbeat;
    lock.unlock();
    network_.send_datagram(peer, get_object_bytes(copy));
  }
  return next_copy_ns;
}

}  // namespace ftnat::group
