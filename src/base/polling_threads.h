// Runs PolledTasks on as few threads as their load needs. Each task has a thread, but may run on another's.
//
// While input is rare, each thread blocks until its own task has some. Above that, a wake-up would cost more
// than the work, so the tasks are packed (base/packing_plan.h): a thread steps each of its tasks once in a
// *round*, starts a round every 25 us, and pauses for the rest of that time. A thread that finds no time to
// pause gives its tasks back to their own threads. Where a sleep is expensive, a light load gets longer
// rounds.
//
// One thread at a time runs a task, and each step sees the effects of the one before.
#pragma once

#include <deque>
#include <vector>

#include "base/packing_plan.h"
#include "base/polled_task.h"
#include "base/threads.h"

namespace ftnat {

class PollingThreads {
 public:
  struct Options {
    std::string name;       // Thread i is named NAME-i.
    std::vector<int> cpus;  // Thread i runs on one of them, if there are any.
    bool may_pack = true;
    MonotonicNs sleep_cost_ns = 0;       // See measure_sleep_cost_ns().
    std::size_t heap_reserve_bytes = 0;  // For each thread. See HeapReserve.
  };

  // There are 1 to kMaxPackedTaskCount tasks.
  PollingThreads(std::span<PolledTask* const> tasks, Options options);
  ~PollingThreads();

  // The threads end in parallel.
  void request_stop();
  [[nodiscard]] PackingPlan get_plan() const { return plan_; }

 private:
  struct alignas(kCacheLineBytes) Slot {
    PolledTask* task = nullptr;
    SpinLock lock;  // Held while the task steps or waits.
    // Totals, written under `lock`.
    Relaxed<MonotonicNs> busy_ns;
    Counter work_step_count;
    Event plan_change;  // For the thread with this index, while the plan leaves it out.
  };
  // What one thread keeps between its steps.
  struct Pacing {
    MonotonicNs pause_ns = 0;  // When it last had time for a pause.
    MonotonicNs next_yield_ns = 0;
    MonotonicNs poll_end_ns = 0;  // In kUnpackedPlan, it does not block before this time.
  };
  struct Totals {
    MonotonicNs busy_ns = 0;
    std::uint64_t work_step_count = 0;
  };

  void run_thread(std::size_t index);
  void run_own_task(Slot& slot, Pacing& pacing) const;
  void run_round(PackingPlan plan, std::size_t index, Pacing& pacing);
  // Advances now_ns to the end of the step, and returns the time of the next one.
  static MonotonicNs run_step(Slot& slot, MonotonicNs& now_ns);
  static void yield_if_due(Pacing& pacing, MonotonicNs now_ns);
  void update_plan();
  // Does nothing if another thread has replaced old_plan.
  void replace_plan(PackingPlan old_plan, PackingPlan new_plan);

  const Options options_;
  std::deque<Slot> slots_;
  // Thread 0's: the start of the window that the next plan is chosen from, and each slot's totals then.
  MonotonicNs window_start_ns_ = 0;
  std::vector<Totals> window_totals_;
  bool is_load_light_ = false;   // In the last window. Also thread 0's.
  int shrink_window_count_ = 0;  // The latest windows in which fewer threads sufficed. Also thread 0's.
  // Sequentially consistent: a thread that is woken for a change of these two sees it.
  alignas(kCacheLineBytes) std::atomic<PackingPlan> plan_{kUnpackedPlan};
  std::atomic<bool> is_stopping_{false};
  std::vector<std::jthread> threads_;
};

}  // namespace ftnat
