// The time by which the primary judges packets and stamps batches. It never steps back, and does not count an
// outage: each epoch continues it from the last batch of the log, and within an epoch it stops at a limit
// that only released batches extend.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/types.h"

namespace ftnat::datapath {

// The LogWriter sets it; all other users hold a const reference. It has a cache line to itself, since every
// worker reads it for every burst.
class alignas(kCacheLineBytes) GroupClock {
 public:
  [[nodiscard]] MonotonicNs get_time_ns(MonotonicNs now_ns) const {
    // In the reverse order of extend_limit()'s stores.
    const MonotonicNs limit_ns = limit_ns_;
    const MonotonicNs time_ns = std::min(now_ns + offset_ns_.load(), limit_ns);
    return std::max(time_ns, resume_time_ns_.load());
  }
  [[nodiscard]] GroupTimeMs get_time(MonotonicNs now_ns) const {
    return GroupTimeMs{convert_to_whole_ms(get_time_ns(now_ns))};
  }
  // Whether the clock has stopped because no batch is released.
  [[nodiscard]] bool awaits_release(MonotonicNs now_ns) const {
    return get_time_ns(now_ns) == limit_ns_.load() && now_ns >= suspension_end_ns_.load();
  }
  // Makes get_time(now_ns) the millisecond after last_time_ms. It stays there until extend_limit(). No worker
  // is writing.
  void continue_after(GroupTimeMs last_time_ms, MonotonicNs now_ns) {
    const MonotonicNs time_ns = convert_ms_to_ns(last_time_ms.get_value() + 1);
    resume_at(time_ns, now_ns);
    limit_ns_ = time_ns;
  }
  // Lets the clock run for duration_ns from now_ns, or up to an eighth longer, so that the workers seldom
  // lose the cache line. A stopped clock resumes where it stopped.
  void extend_limit(MonotonicNs now_ns, MonotonicNs duration_ns) {
    const MonotonicNs time_ns = get_time_ns(now_ns);
    if (time_ns + duration_ns <= limit_ns_.load()) return;
    if (time_ns == limit_ns_.load()) resume_at(time_ns, now_ns);
    limit_ns_ = time_ns + duration_ns + duration_ns / 8;
  }
  // Instead of extend_limit(), for a released batch that must not let the clock run.
  void suspend_for(MonotonicNs now_ns, MonotonicNs duration_ns) {
    if (now_ns + duration_ns > suspension_end_ns_.load())
      suspension_end_ns_ = now_ns + duration_ns + duration_ns / 8;
  }

 private:
  void resume_at(MonotonicNs time_ns, MonotonicNs now_ns) {
    resume_time_ns_ = time_ns;
    offset_ns_ = time_ns - now_ns;
  }

  // Sequentially consistent: a worker that sees an epoch or a limit sees its offset.
  std::atomic<MonotonicNs> offset_ns_{0};
  std::atomic<MonotonicNs> limit_ns_{MonotonicNs{INT64_MAX}};
  // The least result, since a descheduled worker's now_ns may precede the offset.
  std::atomic<MonotonicNs> resume_time_ns_{0};
  std::atomic<MonotonicNs> suspension_end_ns_{0};  // On the monotonic clock.
};

}  // namespace ftnat::datapath
