// The time by which the primary judges packets and stamps batches. Each epoch continues it from the last
// batch of the log, so it never steps back and does not count an outage.
#pragma once

#include <atomic>

#include "base/types.h"

namespace ftnat::datapath {

// The LogWriter sets it; all other users hold a const reference. It has a cache line to itself, since every
// worker reads it for every burst.
class alignas(kCacheLineBytes) GroupClock {
 public:
  [[nodiscard]] GroupTimeMs get_time(MonotonicNs now_ns) const { return (now_ns + offset_ns_) / kNsPerMs; }
  // Makes get_time(now_ns) the millisecond after last_time_ms. The workers have stopped.
  void continue_after(GroupTimeMs last_time_ms, MonotonicNs now_ns) {
    offset_ns_ = static_cast<MonotonicNs>(last_time_ms + 1) * kNsPerMs - now_ns;
  }

 private:
  static constexpr MonotonicNs kNsPerMs = 1'000'000;

  // Sequentially consistent: a worker that sees the command to run sees its epoch's offset.
  std::atomic<MonotonicNs> offset_ns_{0};
};

}  // namespace ftnat::datapath
