// A mutex for short critical sections that the link thread, or a takeover, needs only now and then. A thread
// that stalls inside one would otherwise go unnoticed until the next failure, and then stop this node too.
#pragma once

#include <mutex>

#include "base/types.h"

namespace ftnat {

class WatchedMutex : public std::mutex {
 public:
  static constexpr MonotonicNs kProbeIntervalNs = 20 * kMillisecondNs;

  WatchedMutex();
  ~WatchedMutex();

  // Tries to lock every WatchedMutex of the process, at most once in kProbeIntervalNs. Returns the longest
  // time for which one has failed every probe. Never blocks.
  static MonotonicNs measure_stall_ns(MonotonicNs now_ns);

 private:
  std::int64_t failed_probe_count_ = 0;  // Guarded by the registry's mutex.
};

}  // namespace ftnat
