#include "base/thread_pool.h"

#include <algorithm>
#include <bit>

namespace ftnat {

void ThreadPool::run_tasks(std::size_t task_count, std::size_t thread_count, std::span<const int> cpus,
                           const TaskFunction& run_task) {
  if (task_count == 1) return run_task(0, 0);
  run_task_ = &run_task;
  unfinished_count_ = task_count;
  unstarted_count_ = task_count;
  if (thread_count > 1) wake_threads(thread_count - 1, cpus);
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

void ThreadPool::wake_threads(std::size_t count, std::span<const int> cpus) {
  if (threads_.size() < count || !std::ranges::equal(cpus, cpus_)) {
    while (threads_.size() < count) {
      PoolThread& added = threads_.emplace_back();
      added.thread = std::jthread(std::bind_front(&ThreadPool::serve_tasks, this, std::ref(added.wakeup)));
    }
    cpus_.assign(cpus.begin(), cpus.end());
    for (PoolThread& entry : threads_) pin_thread(entry.thread.native_handle(), cpus);
  }
  for (std::size_t index = 0; index < count; ++index) threads_[index].wakeup.signal();
}

void ThreadPool::serve_tasks(Event& wakeup, const std::stop_token& stop_token) {
  configure_thread(thread_name_, {});
  const std::stop_callback on_stop(stop_token, [&wakeup] { wakeup.signal(); });
  while (!stop_token.stop_requested()) {
    wakeup.wait_for(std::chrono::hours(1));
    while (try_run_task()) {
    }
  }
}

}  // namespace ftnat
