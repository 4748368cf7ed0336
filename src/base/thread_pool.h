// Threads that help one caller with a millisecond of work, for which starting them would take too long.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "base/threads.h"

namespace ftnat {

class ThreadPool {
 public:
  using TaskFunction = std::function<void(std::size_t task_index, std::size_t thread_index)>;

  // Calls run_task for each index below task_count, on at most thread_count threads, of which the caller is
  // number 0. The others run on `cpus`, if there are any. The caller waits only for tasks that have started,
  // so a thread that gets no CPU delays nothing.
  void run_tasks(std::size_t task_count, std::size_t thread_count, std::span<const int> cpus,
                 const TaskFunction& run_task);

 private:
  [[nodiscard]] bool has_task_for(std::size_t thread_index) const {
    return started_count_ < task_count_ && thread_index < thread_count_;
  }
  void serve_tasks(const std::stop_token& stop_token, std::size_t thread_index);
  void run_unstarted_tasks(std::unique_lock<std::mutex>& lock, std::size_t thread_index);

  std::mutex mutex_;
  std::condition_variable_any tasks_added_;
  std::condition_variable tasks_finished_;
  const TaskFunction* run_task_ GUARDED_BY(mutex_) = nullptr;
  std::size_t task_count_ GUARDED_BY(mutex_) = 0;
  std::size_t thread_count_ GUARDED_BY(mutex_) = 0;
  std::size_t started_count_ GUARDED_BY(mutex_) = 0;
  std::size_t finished_count_ GUARDED_BY(mutex_) = 0;
  std::vector<int> cpus_;              // Of threads_.
  std::vector<std::jthread> threads_;  // Last, so that they end first.
};

}  // namespace ftnat
