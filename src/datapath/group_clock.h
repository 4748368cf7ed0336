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
  [[nodiscard]] MonotonicNs get_time_ns(MonotonicNs now_ns) const { return now_ns + offset_ns_; }
  [[nodiscard]] GroupTimeMs get_time(MonotonicNs now_ns) const {
    return GroupTimeMs{convert_to_whole_ms(get_time_ns(now_ns))};
  }
  // Makes get_time(now_ns) the millisecond after last_time_ms. No worker is writing.
  void continue_after(GroupTimeMs last_time_ms, MonotonicNs now_ns) {
    offset_ns_ = convert_ms_to_ns(last_time_ms.get_value() + 1) - now_ns;
  }

 private:
  // Sequentially consistent: a worker that sees an epoch sees its offset.
  std::atomic<MonotonicNs> offset_ns_{0};
};

}  // namespace ftnat::datapath
