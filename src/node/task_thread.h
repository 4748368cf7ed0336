// Runs one task in real time.
#pragma once

#include <vector>

#include "base/clock.h"
#include "base/task.h"
#include "base/threads.h"

namespace ftnat::node {

// Runs `task` on the calling thread until is_finished(). No other thread may run it meanwhile.
inline void run_task_until(Task& task, const std::function<bool()>& is_finished) {
  // So that the deadline of a task that only waits for wake() does not overflow.
  constexpr MonotonicNs kMaxWaitNs = 3600 * kSecondNs;
  while (!is_finished()) {
    const MonotonicNs now_ns = get_monotonic_ns();
    const MonotonicNs next_step_ns = task.step(now_ns);
    if (next_step_ns <= now_ns || is_finished()) continue;
    const MonotonicNs delay_ns = std::min(next_step_ns - get_monotonic_ns(), kMaxWaitNs);
    if (delay_ns > 0) task.wait_for_work(delay_ns);
  }
}

// Runs `task` until the thread is destroyed. prepare_thread() runs on the thread before the first step.
inline std::jthread start_task_thread(Task& task, std::string name, std::vector<int> cpus = {},
                                      std::function<void()> prepare_thread = {}) {
  return std::jthread([&task, name = std::move(name), cpus = std::move(cpus),
                       prepare_thread = std::move(prepare_thread)](const std::stop_token& stop_token) {
    configure_thread(name, cpus);
    if (prepare_thread) prepare_thread();
    const std::stop_callback on_stop(stop_token, [&task] { task.wake(); });
    run_task_until(task, [&] { return stop_token.stop_requested(); });
  });
}

}  // namespace ftnat::node
