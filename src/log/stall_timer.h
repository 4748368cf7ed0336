// Adds the duration of a scope, which takes well under a microsecond unless it faults or blocks, to a total
// of the calling thread.
//
// Among millions of such scopes some always contain an interrupt or a preemption, and the longest wall time
// measures only those (journal/snapshots.md). So a scope counts for at most kMaxRunningNs, unless the thread
// had a page fault or blocked during it or in the millisecond before. Then all of its wall time counts.
#pragma once

#include "base/types.h"

namespace ftnat::log {

class StallTimer {
 public:
  static constexpr MonotonicNs kMaxRunningNs = 10 * kMicrosecondNs;

  StallTimer();
  StallTimer(const StallTimer&) = delete;
  StallTimer& operator=(const StallTimer&) = delete;
  ~StallTimer();

  // The calling thread's total since its last call.
  static MonotonicNs take_total_ns();

 private:
  MonotonicNs start_ns_;
};

}  // namespace ftnat::log
