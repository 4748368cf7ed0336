// Postpones a takeover while only the primary's link thread is late, as when a hypervisor preempts one CPU.
//
// Another thread sends copies of the last lease request, under sequence numbers that were left free for them.
// To a replica a copy is a request that the network delayed: it extends the grant. The primary still counts
// its lease from the original, so it stops emitting as early as without the copies. A machine that crashed,
// paused or was cut off sends none, and is replaced after one lease (journal/lease-repetition.md).
#pragma once

#include <mutex>

#include "base/threads.h"
#include "group/messages.h"
#include "group/peer_network.h"

namespace ftnat::group {

class LeaseRepeater {
 public:
  // Half a lease apart, so the link thread may be late by up to 2.5 leases.
  static constexpr std::uint64_t kMaxCopyCount = 3;

  LeaseRepeater(PeerNetwork& network, MonotonicNs lease_ns) : network_(network), interval_ns_(lease_ns / 2) {}

  // The link thread has sent `heartbeat`, and skips the next kMaxCopyCount sequence numbers. Never blocks.
  void record_heartbeat(NodeIndex peer, const Heartbeat& heartbeat);
  // Returns when the next copy is due, or a lease after now_ns if none will be.
  MonotonicNs send_due_copies(MonotonicNs now_ns);

 private:
  struct Request {
    Heartbeat heartbeat;
    std::uint64_t copy_count = 0;
  };

  PeerNetwork& network_;
  const MonotonicNs interval_ns_;
  std::mutex mutex_;
  std::array<Request, kGroupSize> requests_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::group
