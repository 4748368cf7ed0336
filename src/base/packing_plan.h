// Decides which threads run which PolledTasks (journal/idle-cores.md).
//
// A plan is a mask of the threads that run. Thread i runs task i and the following ones, up to the next
// thread in the mask. With eight tasks, 0b00100001 gives tasks 0-4 to thread 0, and tasks 5-7 to thread 5. In
// kUnpackedPlan each thread runs its own task, and blocks while that has no input.
#pragma once

#include <algorithm>
#include <bit>
#include <span>

#include "base/types.h"

namespace ftnat {

using PackingPlan = std::uint64_t;
constexpr PackingPlan kUnpackedPlan = 0;
constexpr std::size_t kMaxPackedTaskCount = 64;

// What one task did in a window of time.
struct TaskLoad {
  double busy_share = 0;             // Of the window, in any step.
  double work_steps_per_second = 0;  // The steps that found work.
};

// The index after the last task of `thread`, which is in `plan`.
constexpr std::size_t find_task_end(PackingPlan plan, std::size_t thread, std::size_t task_count) {
  return std::min<std::size_t>(thread + 1 + std::countr_zero(plan >> thread >> 1), task_count);
}

constexpr std::size_t count_threads(PackingPlan plan, std::size_t task_count) {
  return plan == kUnpackedPlan ? task_count : std::popcount(plan);
}

// `plan` with a thread for each task from first_task up to end_task.
constexpr PackingPlan spread_tasks(PackingPlan plan, std::size_t first_task, std::size_t end_task) {
  return plan | (~PackingPlan{0} >> (kMaxPackedTaskCount - (end_task - first_task))) << first_task;
}

// The plan with the fewest threads that can carry `loads`, which were measured under `plan`. It keeps `plan`
// if that is as good, since a task that moves loses its caches.
PackingPlan choose_plan(PackingPlan plan, std::span<const TaskLoad> loads);

}  // namespace ftnat
