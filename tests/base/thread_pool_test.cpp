#include "base/thread_pool.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <algorithm>
#include <latch>
#include <numeric>
#include <random>

#include "base/thread_cpu_clock.h"
#include "tests/base/test_support.h"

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

// As when a former primary, whose takeover used worker_cpus, replays without replay_cpus.
TEST(ThreadPool, AnEmptyCpuListEndsAnEarlierRestriction) {
  ThreadPool pool("test", 2);
  const auto count_cpus_by_thread = [&pool](const std::vector<int>& cpus) {
    std::latch all_started(2);
    std::vector<int> cpu_counts(2);
    pool.run_tasks(2, 2, cpus, [&](std::size_t /*task_index*/, std::size_t thread_index) {
      all_started.arrive_and_wait();
      cpu_set_t cpu_set{};
      sched_getaffinity(0, sizeof cpu_set, &cpu_set);
      cpu_counts.at(thread_index) = CPU_COUNT(&cpu_set);
    });
    return cpu_counts;
  };
  cpu_set_t allowed_cpus{};
  ASSERT_EQ(sched_getaffinity(0, sizeof allowed_cpus, &allowed_cpus), 0);
  int first_cpu = 0;
  while (!CPU_ISSET(first_cpu, &allowed_cpus)) ++first_cpu;
  EXPECT_EQ(count_cpus_by_thread({first_cpu})[1], 1);
  const std::vector<int> cpu_counts = count_cpus_by_thread({});
  EXPECT_EQ(cpu_counts[1], cpu_counts[0]);
}

TEST(ThreadPool, OnlyBorrowedThreadsRunOnTheBorrowedCpus) {
  cpu_set_t allowed_cpus{};
  ASSERT_EQ(sched_getaffinity(0, sizeof allowed_cpus, &allowed_cpus), 0);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed_cpus)) cpus.push_back(cpu);
  }
  constexpr std::size_t kThreadCount = 4;
  std::latch all_started(kThreadCount);
  std::vector<int> thread_cpus(kThreadCount);
  const auto record_cpu = [&](std::size_t /*task_index*/, std::size_t thread_index) {
    all_started.arrive_and_wait();
    thread_cpus.at(thread_index) = sched_getcpu();
  };
  ThreadPool("test", kThreadCount)
      .run_tasks(kThreadCount, 2, std::span(cpus).first(1), record_cpu, 2, std::span(cpus).last(1));
  std::sort(thread_cpus.begin() + 1, thread_cpus.end());
  EXPECT_EQ(thread_cpus, (std::vector{thread_cpus[0], cpus.front(), cpus.back(), cpus.back()}));
}

TEST(ThreadPool, WaitingForAStalledThreadIsNoProgress) {
  ThreadCpuClock clock;
  ThreadPool pool("test", 2);
  std::latch started_tasks(2);
  std::latch stall_end(1);
  const std::jthread caller([&] {
    clock.bind_calling_thread();
    pool.run_tasks(2, 2, {}, [&](std::size_t /*task_index*/, std::size_t thread_index) {
      started_tasks.arrive_and_wait();
      if (thread_index != 0) stall_end.wait();
    });
  });
  started_tasks.wait();
  EXPECT_TRUE(wait_until([&] { return clock.read_ns() == 0; }));
  stall_end.count_down();
}

// 64 workers and the operator are 65 writers.
TEST(ThreadPool, SharesItsTasksAboveSixtyFourThreads) {
  for (const std::size_t max_thread_count : {64, 65}) {
    ThreadPool pool("test", max_thread_count);
    std::vector<std::size_t> thread_indexes;
    pool.run_tasks(2, 1, {}, [&](std::size_t /*task_index*/, std::size_t thread_index) {
      thread_indexes.push_back(thread_index);
      pool.try_run_task();
    });
    EXPECT_EQ(thread_indexes, (std::vector<std::size_t>{0, 1})) << max_thread_count;
  }
}

}  // namespace
}  // namespace ftnat
