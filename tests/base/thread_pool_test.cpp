#include "base/thread_pool.h"

#include <gtest/gtest.h>

#include <latch>
#include <numeric>
#include <random>

namespace ftnat {
namespace {

TEST(ThreadPool, RunsEachTaskOnceWhileTheCountsChange) {
  ThreadPool pool("test", 3);
  const std::jthread helper([&pool](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      if (!pool.try_run_task()) std::this_thread::yield();
    }
  });
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    std::vector<int> task_run_counts(random() % 20);
    std::vector<std::size_t> thread_run_counts(3);
    pool.run_tasks(task_run_counts.size(), 1 + random() % 4, {},
                   [&](std::size_t task_index, std::size_t thread_index) {
                     ++task_run_counts.at(task_index);
                     ++thread_run_counts.at(thread_index);
                   });
    ASSERT_EQ(task_run_counts, std::vector(task_run_counts.size(), 1));
    ASSERT_EQ(std::reduce(thread_run_counts.begin(), thread_run_counts.end()), task_run_counts.size());
  }
}

TEST(ThreadPool, RunsTasksAtTheSameTime) {
  constexpr std::size_t kThreadCount = 3;
  std::latch all_started(kThreadCount);
  std::vector<int> thread_run_counts(kThreadCount);
  ThreadPool("test", kThreadCount)
      .run_tasks(kThreadCount, kThreadCount, {}, [&](std::size_t /*task_index*/, std::size_t thread_index) {
        ++thread_run_counts.at(thread_index);
        all_started.arrive_and_wait();
      });
  EXPECT_EQ(thread_run_counts, std::vector(kThreadCount, 1));
}

}  // namespace
}  // namespace ftnat
