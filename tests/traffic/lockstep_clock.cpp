#include "tests/traffic/lockstep_clock.h"

#include <unistd.h>

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>

namespace ftnat::bench {

// The linker's --wrap=clock_gettime gives these two their meaning.
int read_host_clock(clockid_t clock, timespec* time) asm("__real_clock_gettime");
int read_test_clock(clockid_t clock, timespec* time) asm("__wrap_clock_gettime");

namespace {

constexpr MonotonicNs kMaxReadingGapNs = 5 * kMillisecondNs;

struct LockstepClock {
  // The caller holds `mutex`.
  MonotonicNs advance_time() {
    timespec time{};
    read_host_clock(CLOCK_MONOTONIC_RAW, &time);
    const MonotonicNs host_ns = convert_s_to_ns(time.tv_sec) + time.tv_nsec;
    MonotonicNs next_ns = now_ns + host_ns - std::exchange(last_host_ns, host_ns);
    for (const auto& [thread, reading_ns] : last_readings_ns)
      next_ns = std::min(next_ns, reading_ns + kMaxReadingGapNs);
    // As on the host, no two readings are equal. PacketChecker::is_settled() relies on that.
    return now_ns = std::max(next_ns, now_ns + 1);
  }

  std::mutex mutex;
  MonotonicNs now_ns = 0;
  MonotonicNs last_host_ns = 0;
  std::map<std::thread::id, MonotonicNs> last_readings_ns;  // Of the polling threads.
};

LockstepClock& get_lockstep_clock() {
  static LockstepClock clock;
  return clock;
}

MonotonicNs read_lockstep_clock_ns() {
  thread_local const auto scope = gettid() == getpid() ? nullptr : std::make_unique<PollingScope>();
  LockstepClock& clock = get_lockstep_clock();
  const std::lock_guard lock(clock.mutex);
  const MonotonicNs now_ns = clock.advance_time();
  if (const auto reading = clock.last_readings_ns.find(std::this_thread::get_id());
      reading != clock.last_readings_ns.end())
    reading->second = now_ns;
  return now_ns;
}

}  // namespace

int read_test_clock(clockid_t clock, timespec* time) {
  if (clock != CLOCK_MONOTONIC_RAW) return read_host_clock(clock, time);
  const std::int64_t now_ns = read_lockstep_clock_ns().get_value();
  *time = {now_ns / kSecondNs.get_value(), now_ns % kSecondNs.get_value()};
  return 0;
}

PollingScope::PollingScope() {
  LockstepClock& clock = get_lockstep_clock();
  const std::lock_guard lock(clock.mutex);
  clock.last_readings_ns.emplace(std::this_thread::get_id(), clock.advance_time());
}

PollingScope::~PollingScope() {
  LockstepClock& clock = get_lockstep_clock();
  const std::lock_guard lock(clock.mutex);
  clock.last_readings_ns.erase(std::this_thread::get_id());
}

void poll_clock_for(std::chrono::milliseconds duration) {
  const MonotonicNs end_ns = get_monotonic_ns() + convert_ms_to_ns(duration.count());
  while (get_monotonic_ns() < end_ns) std::this_thread::sleep_for(std::chrono::microseconds(200));
}

}  // namespace ftnat::bench
