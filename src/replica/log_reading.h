// What the two tasks that read the log, ReplayDriver and CommitDispatcher, have in common.
#pragma once

#include <vector>

#include "base/overload_detector.h"
#include "base/threads.h"
#include "log/batch_log.h"
#include "replica/step_mutex.h"

namespace ftnat::replica {

// Consecutive batches of a log, valid until the log releases them.
struct BatchRange {
  std::vector<log::BatchView> batches;
  std::size_t size_bytes = 0;
};

// The batches in (after, last]. It stops at the first one that brings their size to max_bytes. A policy
// batch is a range of its own.
inline BatchRange read_batches(const log::BatchLog& log, BatchIndex after, BatchIndex last,
                               std::size_t max_bytes) {
  BatchRange range;
  for (BatchIndex index = after + 1; index <= last && range.size_bytes < max_bytes; ++index) {
    const log::BatchView batch = log.get_batch(index);
    const bool is_policy = batch.get_header().kind == log::BatchKind::kPolicy;
    if (is_policy && !range.batches.empty()) break;
    range.batches.push_back(batch);
    range.size_bytes += batch.get_bytes().size();
    if (is_policy) break;
  }
  return range;
}

// Whether a task that reads the log wants new connections to be refused.
class LogBackpressure {
 public:
  // For the task, after each step. See OverloadDetector::update().
  void update(MonotonicNs now_ns, double served, bool has_backlog, double backlog) {
    // A stalled task would gain nothing from refusals, so its request lapses.
    constexpr MonotonicNs kLifetimeNs = 20 * kMillisecondNs;
    const bool is_shedding = detector_.update(now_ns, served, has_backlog, [backlog] { return backlog; });
    end_ns_.set(is_shedding ? now_ns + kLifetimeNs : 0);
  }
  // For the task. Whether an overload lasts, even if the backlog is too short to refuse anything now.
  [[nodiscard]] bool is_overloaded(MonotonicNs now_ns) const { return detector_.is_overloaded(now_ns); }
  // For any thread.
  [[nodiscard]] bool is_active(MonotonicNs now_ns) const { return now_ns < end_ns_.get(); }

 private:
  OverloadDetector detector_;
  Relaxed<MonotonicNs> end_ns_;
};

constexpr MonotonicNs kIdlePollDelayNs = 10 * kMillisecondNs;
// Lets a waiter take the mutex of a task that has more work.
constexpr MonotonicNs kFairnessDelayNs = 100 * kMicrosecondNs;

// The delay after a step that has read size_bytes of the log and released `mutex`.
inline MonotonicNs choose_poll_delay_ns(std::size_t size_bytes, const StepMutex& mutex) {
  constexpr std::size_t kBacklogBytes = std::size_t{256} << 10;
  constexpr MonotonicNs kBusyDelayNs = kMillisecondNs;
  if (size_bytes == 0) return kIdlePollDelayNs;
  if (size_bytes < kBacklogBytes) return kBusyDelayNs;
  return mutex.has_waiters() ? kFairnessDelayNs : 0;
}

}  // namespace ftnat::replica
