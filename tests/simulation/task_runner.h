// The threads of one simulated process. Each is a fiber that the scheduler resumes, so a thread can block in
// the middle of a step, on a disk, a port or a mutex, while the others go on.
//
// The linker redirects the pthread lock functions to task_runner.cpp. A fiber that finds a mutex locked is
// suspended until the holder unlocks it.
#pragma once

#include <list>

#include "base/task.h"
#include "tests/simulation/fiber.h"
#include "tests/simulation/simulated_clock.h"

namespace ftnat::simulation {

class TaskRunner {
 public:
  // after_run() is called whenever a thread gives up the CPU, and at_lock() before it locks a mutex and after
  // it unlocks one. get_log_bytes() returns the process's BatchLog::get_appended_bytes().
  TaskRunner(Scheduler& scheduler, const SimulatedClock& clock, std::function<void()> after_run,
             std::function<void()> at_lock, std::function<void()> before_record,
             std::function<std::uint64_t()> get_log_bytes)
      : scheduler_(scheduler),
        clock_(clock),
        after_run_(std::move(after_run)),
        at_lock_(std::move(at_lock)),
        before_record_(std::move(before_record)),
        get_log_bytes_(std::move(get_log_bytes)) {}

  // Steps `task` as node::start_task_thread() does.
  void start_task(std::string name, Task& task);
  void start_thread(std::string name, std::function<void()> body);
  // No thread runs again before finish_threads().
  void exit();
  // Must precede destruction. Lets each thread finish its step, in which every wait returns at once.
  void finish_threads();
  [[nodiscard]] bool has_exited() const { return has_exited_; }
  [[nodiscard]] std::vector<std::string> get_task_names() const;

  // The threads whose names start with `prefix` do not run for duration_ns.
  void stall_threads(std::string_view prefix, MonotonicNs duration_ns);
  // Whether all threads are stalled.
  [[nodiscard]] bool is_paused() const { return scheduler_.get_time_ns() < pause_end_ns_; }
  // Resumes the idle tasks that have had a Task::wake().
  void deliver_wakeups();
  // Ends the waits for `address`.
  void notify(const void* address);

  // Only a thread of this runner calls the rest.
  [[nodiscard]] bool is_on_thread() const { return current_thread_ != nullptr; }
  // Blocks until notify(address), for timeout_ns of simulated time at most.
  void wait_for(const void* address, MonotonicNs timeout_ns);
  void sleep_for(MonotonicNs duration_ns) { wait_for(nullptr, duration_ns); }
  void run_task_until(Task& task, const std::function<bool()>& is_finished);
  // Returns once the tasks whose names start with `prefix` have finished their last step.
  void stop_tasks(std::string_view prefix);
  [[nodiscard]] const std::string& get_thread_name() const { return current_thread_->name; }
  void note_clock_reading() { current_thread_->last_reading_ns = clock_.peek_ns(); }
  [[nodiscard]] MonotonicNs get_last_reading_ns() const { return current_thread_->last_reading_ns; }
  // These three replace the pthread functions. try_lock() returns 0 on success.
  static void acquire_lock(const void* lock, const std::function<int()>& try_lock);
  static void handle_unlock(const void* lock);
  static void handle_yield();
  // Precedes the changes of each record. See observed_records.cpp.
  static void handle_record();

 private:
  struct Thread {
    Thread(std::string thread_name, std::function<void()> body)
        : name(std::move(thread_name)), fiber(std::move(body)) {}

    std::string name;
    Fiber fiber;
    bool is_task = false;
    bool is_stop_requested = false;
    Task* idle_task = nullptr;  // Set between two steps.
    const void* awaited_address = nullptr;
    std::optional<Scheduler::EventId> timer;
    MonotonicNs stall_end_ns = 0;
    MonotonicNs last_reading_ns = 0;
    std::uint32_t busy_step_count = 0;  // Since it last blocked.
    // These two are from the last time that it blocked, or that the log was seen to be busy.
    std::uint32_t spin_start_step = 0;
    std::uint64_t spin_start_log_bytes = 0;
  };

  void schedule_thread(Thread& thread, MonotonicNs delay_ns);
  void run_thread(Thread& thread);
  void check_link_spin(Thread& thread);
  [[nodiscard]] MonotonicNs draw_switch_ns();

  Scheduler& scheduler_;
  const SimulatedClock& clock_;
  std::function<void()> after_run_;
  std::function<void()> at_lock_;
  std::function<void()> before_record_;
  std::function<std::uint64_t()> get_log_bytes_;
  std::list<Thread> threads_;
  Thread* current_thread_ = nullptr;
  std::size_t lock_waiter_count_ = 0;
  MonotonicNs pause_end_ns_ = 0;  // Of a stall of all threads, which includes those that start during it.
  bool has_exited_ = false;
};

}  // namespace ftnat::simulation
