#include "admin/search_slot.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/clock.h"

namespace ftnat::admin {
namespace {

constexpr std::chrono::milliseconds kSlotPollInterval(1);
constexpr MonotonicNs kRequestCheckIntervalNs = 50 * kMillisecondNs;
constexpr std::chrono::milliseconds kSearchStopTimeout(200);

}  // namespace

void SearchSlot::run_search(std::function<void(const std::stop_token&)> search,
                            const std::function<void()>& check_request) {
  check_request();
  wait_for_condition(
      [this] {
        if (!is_taken_.exchange(true)) return true;
        std::this_thread::sleep_for(kSlotPollInterval);
        return false;
      },
      check_request);
  // The slot is free once the thread has ended, or has failed to start.
  std::shared_ptr<void> slot_guard(nullptr, [this](void* /*unused*/) {
    cpu_clock_ = CLOCK_MONOTONIC;
    is_taken_ = false;
  });
  std::packaged_task<void(std::stop_token)> task(std::move(search));
  std::future<void> result = task.get_future();
  std::jthread thread([this, slot_guard = std::move(slot_guard),
                       task = std::move(task)](const std::stop_token& stop_token) mutable {
    setpriority(PRIO_PROCESS, gettid(), PRIO_MAX);
    if (clockid_t clock = 0; pthread_getcpuclockid(pthread_self(), &clock) == 0) cpu_clock_ = clock;
    task(stop_token);
  });
  try {
    wait_for_condition([&] { return result.wait_for(kSlotPollInterval) == std::future_status::ready; },
                       check_request);
  } catch (const std::exception&) {
    thread.request_stop();
    if (result.wait_for(kSearchStopTimeout) != std::future_status::ready) thread.detach();
    throw;
  }
  thread.join();
  result.get();
}

void SearchSlot::wait_for_condition(const std::function<bool()>& poll_condition,
                                    const std::function<void()>& check_request) const {
  MonotonicNs check_ns = get_monotonic_ns();
  MonotonicNs progress_ns = check_ns;
  timespec last_cpu_time{};
  while (!poll_condition()) {
    const MonotonicNs now_ns = get_monotonic_ns();
    if (now_ns - check_ns < kRequestCheckIntervalNs) continue;
    check_ns = now_ns;
    check_request();
    timespec cpu_time{};
    clock_gettime(cpu_clock_, &cpu_time);
    if (cpu_time.tv_sec != last_cpu_time.tv_sec || cpu_time.tv_nsec != last_cpu_time.tv_nsec)
      progress_ns = now_ns;
    last_cpu_time = cpu_time;
    if (now_ns - progress_ns >= stall_timeout_ns_) {
      throw std::runtime_error(
          fmt::format("a search of its files has made no progress for {} ms; its disk may hang",
                      convert_to_whole_ms(stall_timeout_ns_)));
    }
  }
}

}  // namespace ftnat::admin
