#pragma once

#include <vector>

#include "base/clock.h"
#include "base/task.h"
#include "base/threads.h"
#include "datapath/worker_pool.h"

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
      if (delay_ns > 0) task.wait_for_work(delay_ns);
    }
  });
}

// Runs `task` on the calling thread until is_finished(). No other thread may run it meanwhile.
inline void run_task_until(Task& task, const std::function<bool()>& is_finished) {
  while (!is_finished()) {
    const MonotonicNs now_ns = get_monotonic_ns();
    const MonotonicNs delay_ns = task.step(now_ns) - now_ns;
    if (delay_ns > 0 && !is_finished()) task.wait_for_work(delay_ns);
  }
}

// Returns when the worker's next step is due, or after delay_ns.
inline void wait_for_worker_step(datapath::Worker& worker, MonotonicNs delay_ns) {
  const auto delay_us = static_cast<std::uint32_t>(delay_ns / 1000);
  switch (worker.get_wait_reason()) {
    case datapath::WaitReason::kNone:
      break;
    case datapath::WaitReason::kBusyPoll:
      _mm_pause();
      break;
    case datapath::WaitReason::kPause:
      std::this_thread::yield();
      break;
    case datapath::WaitReason::kFrames:
      worker.get_queue().wait_for_frames(delay_us);
      break;
    case datapath::WaitReason::kCommand:
      worker.get_wakeup().wait_for(std::chrono::microseconds(delay_us));
      break;
  }
}

// Runs each worker until its thread is destroyed, on one of `cpus` if there are any.
inline std::vector<std::jthread> start_worker_threads(datapath::WorkerPool& workers,
                                                      std::span<const int> cpus) {
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < workers.get_worker_count(); ++index) {
    threads.emplace_back(
        [&worker = workers.get_worker(index), index, cpus](const std::stop_token& stop_token) {
          configure_thread("worker-" + std::to_string(index),
                           cpus.empty() ? cpus : cpus.subspan(index % cpus.size(), 1));
          const std::stop_callback on_stop(stop_token, [&worker] { worker.wake(); });
          while (!stop_token.stop_requested()) {
            const MonotonicNs now_ns = get_monotonic_ns();
            wait_for_worker_step(worker, worker.step(now_ns) - now_ns);
          }
        });
  }
  return threads;
}

}  // namespace ftnat::node
