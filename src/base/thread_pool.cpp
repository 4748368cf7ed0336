#include "base/thread_pool.h"

#include <algorithm>
#include <bit>

#include "base/clock.h"

namespace ftnat {
namespace {

// The next run_tasks() often follows within a task's duration, and a sleep with its wake-up costs about this
// much CPU time in a virtual machine.
constexpr MonotonicNs kSignalPollNs = 50 * kMicrosecondNs;

// Returns whether there was a signal within kSignalPollNs.
bool poll_signal(Event& wakeup) {
  const MonotonicNs end_ns = get_monotonic_ns() + kSignalPollNs;
  for (SpinWait wait; !wakeup.take_signal(); wait.pause()) {
    if (get_monotonic_ns() >= end_ns) return false;
  }
  return true;
}

}  // namespace

void ThreadPool::run_tasks(std::size_t task_count, std::size_t thread_count, std::span<const int> cpus,
                           const TaskFunction& run_task, std::size_t borrowed_count,
                           std::span<const int> borrowed_cpus) {
  if (task_count == 1) return run_task(0, 0);
  run_task_ = &run_task;
  unfinished_count_ = task_count;
  unstarted_count_ = task_count;
  if (thread_count > 1) wake_threads(own_threads_, thread_count - 1, cpus);
  wake_threads(borrowed_threads_, borrowed_count, borrowed_cpus);
  while (try_run_task_as(0)) {
  }
  for (SpinWait wait; unfinished_count_ != 0;) wait.pause();
}

bool ThreadPool::try_run_task() {
  if (unstarted_count_ == 0) return false;
  std::uint64_t indexes = free_indexes_;
  do {
    if (indexes == 0) return false;
  } while (!free_indexes_.compare_exchange_weak(indexes, indexes & (indexes - 1)));
  const int thread_index = std::countr_zero(indexes);
  const bool has_run = try_run_task_as(thread_index);
  free_indexes_ |= std::uint64_t{1} << thread_index;
  return has_run;
}

bool ThreadPool::try_run_task_as(std::size_t thread_index) {
  std::size_t count = unstarted_count_;
  do {
    if (count == 0) return false;
  } while (!unstarted_count_.compare_exchange_weak(count, count - 1));
  (*run_task_)(count - 1, thread_index);
  --unfinished_count_;
  return true;
}

void ThreadPool::wake_threads(ThreadSet& set, std::size_t count, std::span<const int> cpus) {
  if (count == 0) return;
  if (set.threads.size() < count || !std::ranges::equal(cpus, set.cpus)) {
    while (set.threads.size() < count) {
      PoolThread& added = set.threads.emplace_back();
      added.thread = std::jthread(
          std::bind_front(&ThreadPool::serve_tasks, this, std::ref(added.wakeup), set.is_borrowed));
    }
    set.cpus.assign(cpus.begin(), cpus.end());
    for (PoolThread& entry : set.threads) pin_thread(entry.thread.native_handle(), cpus);
  }
  for (std::size_t index = 0; index < count; ++index) set.threads[index].wakeup.signal();
}

void ThreadPool::serve_tasks(Event& wakeup, bool is_borrowed, const std::stop_token& stop_token) {
  configure_thread(thread_name_, {});
  const std::stop_callback on_stop(stop_token, [&wakeup] { wakeup.signal(); });
  while (!stop_token.stop_requested()) {
    if (is_borrowed || !poll_signal(wakeup)) wakeup.wait_for(std::chrono::hours(1));
    do {
      if (is_borrowed) std::this_thread::yield();
    } while (try_run_task());
  }
}

}  // namespace ftnat
