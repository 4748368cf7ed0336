// One activity of a node, without a thread. src/node runs each task on a thread of its own, and the simulator
// runs the tasks of three nodes on one thread, in simulated time.
#pragma once

#include "base/event.h"
#include "base/types.h"

namespace ftnat {

class Task {
 public:
  virtual ~Task() = default;

  // Does a bounded amount of work, and returns the time of the next step; now_ns means at once. A step may
  // come earlier or later than that. It never sleeps, never waits for another task's step, and holds no lock
  // when it returns. Only a call of an injected file system, traffic port or peer network may block it.
  virtual MonotonicNs step(MonotonicNs now_ns) = 0;

  // The thread of a task sleeps here between two steps, for at most timeout_ns. The simulator never calls it.
  // A task overrides it to wait for a socket instead of wake(), and then requests its steps at short
  // intervals.
  virtual void wait_for_work(MonotonicNs timeout_ns) {
    wakeup_.wait_for(std::chrono::microseconds(convert_to_whole_us(timeout_ns + 999)));
  }

  // Requests a step at once. Any thread may call it.
  void wake() { wakeup_.signal(); }
  // For whoever runs the task.
  [[nodiscard]] Event& get_wakeup() { return wakeup_; }

 private:
  Event wakeup_;
};

}  // namespace ftnat
