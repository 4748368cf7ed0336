// What the two tasks that read the log, ReplayDriver and CommitDispatcher, have in common. They poll it, so
// that the link task makes no system call for a batch.
#pragma once

#include <vector>

#include "log/batch_log.h"
#include "replica/step_mutex.h"

namespace ftnat::replica {

// Consecutive batches of a log, valid until the log releases them.
struct BatchRange {
  std::vector<log::BatchView> batches;
  std::size_t size_bytes = 0;
};

// The batches in (after, last]. It stops at the first one that brings their size to max_bytes.
inline BatchRange read_batches(const log::BatchLog& log, BatchIndex after, BatchIndex last,
                               std::size_t max_bytes) {
  BatchRange range;
  for (BatchIndex index = after + 1; index <= last && range.size_bytes < max_bytes; ++index) {
    range.batches.push_back(log.get_batch(index));
    range.size_bytes += range.batches.back().get_bytes().size();
  }
  return range;
}

constexpr MonotonicNs kIdlePollDelayNs = 10 * kMillisecondNs;

// The delay after a step that has read size_bytes of the log and released `mutex`.
inline MonotonicNs choose_poll_delay_ns(std::size_t size_bytes, const StepMutex& mutex) {
  constexpr std::size_t kBacklogBytes = std::size_t{256} << 10;
  constexpr MonotonicNs kBusyDelayNs = kMillisecondNs;
  constexpr MonotonicNs kFairnessDelayNs = 100 * kMicrosecondNs;
  if (size_bytes == 0) return kIdlePollDelayNs;
  if (size_bytes < kBacklogBytes) return kBusyDelayNs;
  return mutex.has_waiters() ? kFairnessDelayNs : 0;
}

}  // namespace ftnat::replica
