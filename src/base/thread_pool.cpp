#include "base/thread_pool.h"

#include <algorithm>

namespace ftnat {

void ThreadPool::run_tasks(std::size_t task_count, std::size_t thread_count, std::span<const int> cpus,
                           const TaskFunction& run_task) {
  thread_count = std::min(thread_count, task_count);
  if (thread_count > 1 && (threads_.size() + 1 < thread_count || !std::ranges::equal(cpus, cpus_))) {
    while (threads_.size() + 1 < thread_count)
      threads_.emplace_back(std::bind_front(&ThreadPool::serve_tasks, this), threads_.size() + 1);
    cpus_.assign(cpus.begin(), cpus.end());
    for (std::jthread& thread : threads_) pin_thread(thread.native_handle(), cpus);
  }
  std::unique_lock lock(mutex_);
  run_task_ = &run_task;
  task_count_ = task_count;
  thread_count_ = thread_count;
  started_count_ = finished_count_ = 0;
  if (thread_count > 1) {
    lock.unlock();
    tasks_added_.notify_all();
    lock.lock();
  }
  run_unstarted_tasks(lock, 0);
  tasks_finished_.wait(lock, [this] { return finished_count_ == task_count_; });
}

void ThreadPool::serve_tasks(const std::stop_token& stop_token, std::size_t thread_index) {
  std::unique_lock lock(mutex_);
  while (tasks_added_.wait(lock, stop_token, [&] { return has_task_for(thread_index); }))
    run_unstarted_tasks(lock, thread_index);
}

void ThreadPool::run_unstarted_tasks(std::unique_lock<std::mutex>& lock, std::size_t thread_index) {
  while (has_task_for(thread_index)) {
    const std::size_t task_index = started_count_++;
    const TaskFunction& run_task = *run_task_;
    lock.unlock();
    run_task(task_index, thread_index);
    lock.lock();
    if (++finished_count_ == task_count_) tasks_finished_.notify_one();
  }
}

}  // namespace ftnat
