// Runs searches of a node's files one at a time, each on a thread with the lowest priority, since it may read
// many files beside the node's own threads. No caller waits for a read that hangs.
#pragma once

#include <atomic>
#include <ctime>
#include <functional>
#include <stop_token>

#include "base/types.h"

namespace ftnat::admin {

// A search can outlive its caller, so a slot must have static storage duration.
class SearchSlot {
 public:
  constexpr explicit SearchSlot(MonotonicNs stall_timeout_ns = 10 * kSecondNs)
      : stall_timeout_ns_(stall_timeout_ns) {}

  // Waits for the slot, calls `search`, and rethrows its exception. `search` must own what it uses. Meanwhile
  // it calls check_request(), and throws if that does, or if the running search has used no CPU time for
  // stall_timeout_ns. `search` then gets a stop request.
  void run_search(std::function<void(const std::stop_token&)> search,
                  const std::function<void()>& check_request);

 private:
  void wait_for_condition(const std::function<bool()>& poll_condition,
                          const std::function<void()>& check_request) const;

  const MonotonicNs stall_timeout_ns_;
  std::atomic<bool> is_taken_ = false;
  std::atomic<clockid_t> cpu_clock_ = CLOCK_MONOTONIC;  // Of the running search's thread.
};

}  // namespace ftnat::admin
