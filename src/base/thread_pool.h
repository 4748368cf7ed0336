// Divides a millisecond of one caller's work among threads that already exist: the pool's own, and any other
// that has time to spare.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "base/event.h"
#include "base/threads.h"
#include "base/types.h"

namespace ftnat {

class ThreadPool {
 public:
  // Tasks that run at the same time have different thread indexes, below max_thread_count.
  using TaskFunction = std::function<void(std::size_t task_index, std::size_t thread_index)>;

  // max_thread_count is at least 1. At most 64 threads run tasks at a time.
  ThreadPool(std::string thread_name, std::size_t max_thread_count)
      : thread_name_(std::move(thread_name)),
        free_indexes_(UINT64_MAX >> (64 - std::min<std::size_t>(max_thread_count, 64)) & ~std::uint64_t{1}) {}

  // Calls run_task for each index below task_count. The caller has thread index 0, and wakes thread_count - 1
  // of the pool's threads, which run on `cpus` if there are any. It waits only for tasks that have started,
  // so a thread that gets no CPU delays nothing.
  // It also wakes borrowed_count threads on borrowed_cpus, which a polling thread may be using. Those yield
  // before each task, so they take tasks mostly while their CPUs are otherwise idle.
  void run_tasks(std::size_t task_count, std::size_t thread_count, std::span<const int> cpus,
                 const TaskFunction& run_task, std::size_t borrowed_count = 0,
                 std::span<const int> borrowed_cpus = {});
  // For any thread. Runs one task of the current run_tasks(), if one is left. Never blocks.
  bool try_run_task();
  // For any thread.
  [[nodiscard]] std::size_t get_unfinished_count() const { return unfinished_count_; }

 private:
  struct PoolThread {
    Event wakeup;
    std::jthread thread;
  };

  struct ThreadSet {
    const bool is_borrowed;
    std::vector<int> cpus;
    std::deque<PoolThread> threads;
  };

  bool try_run_task_as(std::size_t thread_index);
  void wake_threads(ThreadSet& set, std::size_t count, std::span<const int> cpus);
  void serve_tasks(Event& wakeup, bool is_borrowed, const std::stop_token& stop_token);

  const std::string thread_name_;
  // These three are sequentially consistent: they pass run_task_, and the tasks' data, between threads.
  alignas(kCacheLineBytes) std::atomic<std::size_t> unstarted_count_{0};
  std::atomic<std::size_t> unfinished_count_{0};
  std::atomic<std::uint64_t> free_indexes_;
  const TaskFunction* run_task_ = nullptr;
  // These two are last, so that their threads end first.
  alignas(kCacheLineBytes) ThreadSet own_threads_{.is_borrowed = false};
  ThreadSet borrowed_threads_{.is_borrowed = true};
};

}  // namespace ftnat
