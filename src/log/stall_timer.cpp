#include "log/stall_timer.h"

#include <sys/resource.h>

#include <utility>

#include "base/clock.h"

namespace ftnat::log {
namespace {

// The system call takes longer than a timed scope, so the scopes of this interval share one.
constexpr MonotonicNs kSampleIntervalNs = kMillisecondNs;

thread_local MonotonicNs total_ns = 0;
thread_local MonotonicNs next_sample_ns = 0;
thread_local long sampled_wait_count = 0;

// The calling thread's page faults and voluntary context switches.
long get_wait_count() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt + usage.ru_majflt + usage.ru_nvcsw;
}

}  // namespace

StallTimer::StallTimer() : start_ns_(get_monotonic_ns()) {
  if (start_ns_ < next_sample_ns) return;
  next_sample_ns = start_ns_ + kSampleIntervalNs;
  sampled_wait_count = get_wait_count();
}

StallTimer::~StallTimer() {
  const MonotonicNs duration_ns = get_monotonic_ns() - start_ns_;
  const bool was_interrupted = duration_ns > kMaxRunningNs && get_wait_count() == sampled_wait_count;
  total_ns += was_interrupted ? kMaxRunningNs : duration_ns;
}

MonotonicNs StallTimer::take_total_ns() { return std::exchange(total_ns, {}); }

}  // namespace ftnat::log
