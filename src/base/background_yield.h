// Keeps bulk work, such as a load or an index rebuild, from delaying a polling thread on the same CPU, which
// may be another process's (journal/background-threads.md).
//
// No nice value, scheduling class or time slice does that: once the kernel has picked a thread, it runs until
// the next timer tick, up to 4 ms later. So the bulk thread yields every few microseconds, which costs it
// little on a CPU of its own, and leaves a CPU on which a yield took long.
#pragma once

#include "base/types.h"

namespace ftnat {

// For each iteration of a bulk loop, at most about 50 us apart. The caller must hold no lock that a worker or
// the link thread takes. A call that is not due costs one reading of the clock.
void yield_to_foreground();

// Judges one thread's yields. On a machine without an idle CPU, threads that yield would get almost no time.
class StarvationDetector {
 public:
  // For a yield from start_ns to end_ns that gave the CPU away. Meanwhile the process's other bulk threads
  // worked for progress_ns in all. Returns whether the bulk threads starve.
  bool record_wait(MonotonicNs start_ns, MonotonicNs end_ns, MonotonicNs progress_ns);

 private:
  MonotonicNs last_end_ns_ = 0;
  // Totals of the latest waits between which the thread hardly ran.
  MonotonicNs wait_ns_ = 0;
  MonotonicNs progress_ns_ = 0;
};

}  // namespace ftnat
