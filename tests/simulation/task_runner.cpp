#include "tests/simulation/task_runner.h"

#include <pthread.h>

#include <thread>

#include "base/errors.h"

namespace ftnat::simulation {
namespace {

constexpr MonotonicNs kMaxSwitchNs = 2 * kMicrosecondNs;
constexpr MonotonicNs kMaxWaitNs = 3600 * kSecondNs;
// A task that keeps asking for a step at once polls. Its steps are then spaced out, which saves events.
constexpr std::uint32_t kPollingStepCount = 100;
constexpr MonotonicNs kPollingStepNs = 50 * kMicrosecondNs;
constexpr MonotonicNs kMaxSpinNs = 2 * kSecondNs;
constexpr std::uint32_t kMaxBusyLinkStepCount = 1000;  // 45 ms or more.
// LinkPacer polls while the log grows by this much in every 8 ms, and for up to 32 ms afterwards.
constexpr std::uint64_t kBusyLogBytes = 32'000;

const std::thread::id kSchedulerThread = std::this_thread::get_id();
thread_local TaskRunner* active_runner = nullptr;  // Whose thread is running.

}  // namespace

void TaskRunner::finish_threads() {
  exit();
  // A thread that waits for a lock needs another turn after its holder.
  while (!std::ranges::all_of(threads_, [](const Thread& thread) { return thread.fiber.has_finished(); })) {
    for (Thread& thread : threads_) {
      if (!thread.fiber.has_finished()) run_thread(thread);
    }
  }
}

void TaskRunner::start_task(std::string name, Task& task) {
  start_thread(std::move(name), [this, &task] {
    run_task_until(task, [this] { return current_thread_->is_stop_requested; });
  });
  threads_.back().is_task = true;
}

void TaskRunner::start_thread(std::string name, std::function<void()> body) {
  Thread& thread = threads_.emplace_back(std::move(name), [this, body = std::move(body)] {
    try {
      if (!has_exited_) body();
    } catch (const Violation&) {
      if (!has_exited_) throw;
    } catch (const std::exception& error) {
      if (!has_exited_)
        throw Violation("an exception ends the thread " + current_thread_->name + ": " + error.what());
    }
  });
  thread.stall_end_ns = pause_end_ns_;
  schedule_thread(thread, draw_switch_ns());
}

void TaskRunner::exit() {
  has_exited_ = true;
  for (Thread& thread : threads_) {
    if (const auto timer = std::exchange(thread.timer, std::nullopt)) scheduler_.cancel(*timer);
  }
}

std::vector<std::string> TaskRunner::get_task_names() const {
  std::vector<std::string> names;
  for (const Thread& thread : threads_) {
    if (thread.is_task) names.push_back(thread.name);
  }
  return names;
}

void TaskRunner::stall_threads(std::string_view prefix, MonotonicNs duration_ns) {
  const MonotonicNs end_ns = scheduler_.get_time_ns() + duration_ns;
  if (prefix.empty()) pause_end_ns_ = std::max(pause_end_ns_, end_ns);
  for (Thread& thread : threads_) {
    if (thread.name.starts_with(prefix)) thread.stall_end_ns = std::max(thread.stall_end_ns, end_ns);
  }
}

void TaskRunner::deliver_wakeups() {
  for (const Thread& thread : threads_) {
    if (thread.idle_task != nullptr && thread.idle_task->get_wakeup().take_signal()) notify(thread.idle_task);
  }
}

void TaskRunner::notify(const void* address) {
  for (Thread& thread : threads_) {
    if (thread.awaited_address != address) continue;
    thread.awaited_address = nullptr;
    schedule_thread(thread, draw_switch_ns());
  }
}

void TaskRunner::wait_for(const void* address, MonotonicNs timeout_ns) {
  Thread& thread = *current_thread_;
  if (address != nullptr) thread.busy_step_count = 0;
  thread.awaited_address = address;
  schedule_thread(thread, std::min(timeout_ns, kMaxWaitNs));
  thread.fiber.suspend();
  thread.awaited_address = nullptr;
}

void TaskRunner::run_task_until(Task& task, const std::function<bool()>& is_finished) {
  Thread& thread = *current_thread_;
  while (!has_exited_ && !is_finished()) {
    const MonotonicNs next_step_ns = task.step(clock_.get_monotonic_ns());
    if (is_finished()) return;
    const MonotonicNs delay_ns = std::min(next_step_ns - clock_.peek_ns(), kMaxWaitNs);
    if (delay_ns > 0 && !task.get_wakeup().take_signal()) {
      thread.idle_task = &task;
      wait_for(&task, clock_.convert_to_world_duration(delay_ns));
      thread.idle_task = nullptr;
      continue;
    }
    if (++thread.busy_step_count % kPollingStepCount == 0 && thread.name == "link") check_link_spin(thread);
    sleep_for(thread.busy_step_count < kPollingStepCount ? draw_switch_ns() : kPollingStepNs);
  }
}

void TaskRunner::check_link_spin(Thread& thread) {
  const std::uint64_t log_bytes = get_log_bytes_();
  if (thread.busy_step_count == kPollingStepCount) {
    thread.spin_start_step = 0;
    thread.spin_start_log_bytes = log_bytes;
  } else if (log_bytes >= thread.spin_start_log_bytes + kBusyLogBytes) {
    thread.spin_start_step = thread.busy_step_count;
    thread.spin_start_log_bytes = log_bytes;
  } else if (thread.busy_step_count - thread.spin_start_step >= kMaxBusyLinkStepCount) {
    throw Violation("the link thread spins");
  }
}

void TaskRunner::stop_tasks(std::string_view prefix) {
  for (Thread& thread : threads_) {
    if (!thread.name.starts_with(prefix)) continue;
    thread.is_stop_requested = true;
    if (thread.idle_task != nullptr) notify(thread.idle_task);
    while (!thread.fiber.has_finished()) wait_for(&thread, kMaxWaitNs);
  }
}

void TaskRunner::acquire_lock(const void* lock, const std::function<int()>& try_lock) {
  if (active_runner != nullptr) active_runner->at_lock_();
  while (try_lock() != 0) {
    TaskRunner* runner = active_runner;
    if (runner == nullptr) {
      FTNAT_ASSERT(std::this_thread::get_id() != kSchedulerThread);  // A schedule cannot wait for a fiber.
      std::this_thread::yield();  // A helper thread that commits a large log's memory.
      continue;
    }
    ++runner->lock_waiter_count_;
    runner->wait_for(lock, kMaxWaitNs);
    --runner->lock_waiter_count_;
  }
}

void TaskRunner::handle_unlock(const void* lock) {
  if (active_runner == nullptr) return;
  if (active_runner->lock_waiter_count_ > 0) active_runner->notify(lock);
  active_runner->at_lock_();
}

void TaskRunner::handle_yield() {
  if (active_runner == nullptr) return;
  Thread& thread = *active_runner->current_thread_;
  if (++thread.busy_step_count > kMaxSpinNs / kPollingStepNs)
    throw Violation("P5: the thread " + thread.name + " spins without end");
  active_runner->sleep_for(kPollingStepNs);
}

void TaskRunner::handle_record() {
  if (active_runner != nullptr && !active_runner->has_exited_) active_runner->before_record_();
}

void TaskRunner::schedule_thread(Thread& thread, MonotonicNs delay_ns) {
  if (has_exited_) return;
  if (thread.timer) scheduler_.cancel(*thread.timer);
  thread.timer = scheduler_.schedule(delay_ns, [this, &thread] {
    thread.timer.reset();
    const MonotonicNs stall_ns = thread.stall_end_ns - scheduler_.get_time_ns();
    if (stall_ns > 0) return schedule_thread(thread, stall_ns + draw_switch_ns());
    run_thread(thread);
    if (has_exited_) return;
    if (thread.fiber.has_finished()) notify(&thread);
    deliver_wakeups();
    after_run_();
  });
}

void TaskRunner::run_thread(Thread& thread) {
  const auto leave_thread = [previous_runner = std::exchange(active_runner, this)](TaskRunner* runner) {
    runner->current_thread_ = nullptr;
    active_runner = previous_runner;
  };
  const std::unique_ptr<TaskRunner, decltype(leave_thread)> guard(this, leave_thread);
  current_thread_ = &thread;
  thread.fiber.resume();
}

MonotonicNs TaskRunner::draw_switch_ns() { return scheduler_.draw_between(1, kMaxSwitchNs); }

}  // namespace ftnat::simulation

// See --wrap in CMakeLists.txt.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

int __real_sched_yield();
int __real_pthread_mutex_unlock(pthread_mutex_t* mutex);
int __real_pthread_rwlock_unlock(pthread_rwlock_t* lock);

int __wrap_sched_yield() {
  ftnat::simulation::TaskRunner::handle_yield();
  return __real_sched_yield();
}

int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  ftnat::simulation::TaskRunner::acquire_lock(mutex, [mutex] { return pthread_mutex_trylock(mutex); });
  return 0;
}

int __wrap_pthread_rwlock_rdlock(pthread_rwlock_t* lock) {
  ftnat::simulation::TaskRunner::acquire_lock(lock, [lock] { return pthread_rwlock_tryrdlock(lock); });
  return 0;
}

int __wrap_pthread_rwlock_wrlock(pthread_rwlock_t* lock) {
  ftnat::simulation::TaskRunner::acquire_lock(lock, [lock] { return pthread_rwlock_trywrlock(lock); });
  return 0;
}

int __wrap_pthread_mutex_unlock(pthread_mutex_t* mutex) {
  const int result = __real_pthread_mutex_unlock(mutex);
  ftnat::simulation::TaskRunner::handle_unlock(mutex);
  return result;
}

int __wrap_pthread_rwlock_unlock(pthread_rwlock_t* lock) {
  const int result = __real_pthread_rwlock_unlock(lock);
  ftnat::simulation::TaskRunner::handle_unlock(lock);
  return result;
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
