#pragma once

#include <vector>

#include "base/clock.h"
#include "base/task.h"
#include "base/threads.h"

namespace ftnat::node {

// Runs `task` until the thread is destroyed. prepare_thread() runs on the thread before the first step.
inline std::jthread start_task_thread(Task& task, std::string name, std::vector<int> cpus = {},
                                      std::function<void()> prepare_thread = {}) {
  return std::jthread([&task, name = std::move(name), cpus = std::move(cpus),
                       prepare_thread = std::move(prepare_thread)](const std::stop_token& stop_token) {
    configure_thread(name, cpus);
    if (prepare_thread) prepare_thread();
    const std::stop_callback on_stop(stop_token, [&task] { task.wake(); });
    while (!stop_token.stop_requested()) {
      const MonotonicNs next_step_ns = task.step(get_monotonic_ns());
      // At most an hour, so that the deadline of a task that only waits for wake() does not overflow.
      const MonotonicNs delay_ns =
          std::min<MonotonicNs>(next_step_ns - get_monotonic_ns(), 3'600'000'000'000);
      if (delay_ns > 0) task.get_wakeup().wait_for(std::chrono::microseconds((delay_ns + 999) / 1000));
    }
  });
}

}  // namespace ftnat::node
