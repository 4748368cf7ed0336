// The task that turns the recent RSTs of established connections into unconfirmed ones
// (nat/state/reset_reclaim.h), after a node has failed that may have passed a segment which refutes one. Such
// a connection survives if its hosts kept it.
//
// From format level 1 it also *pins* the rows whose RST is in a failure's window, which then stay even if
// room is short. Only evidence ends a pin: a segment of the connection, or the failed node's own reports.
#pragma once

#include <span>
#include <vector>

#include "group/state_host.h"
#include "primary/log_writer.h"

namespace ftnat::primary {

class ResetDemoter final : public Task {
 public:
  static constexpr MonotonicNs kMaxStepIntervalNs = 100 * kMillisecondNs;

  explicit ResetDemoter(LogWriter& writer) : writer_(writer) {}

  // For one other thread. Requests a scan for the rows that have changed since first_batch.
  void request_scan(BatchIndex first_batch, std::span<const group::FailureWindow> windows);
  // Scans a part of the table.
  MonotonicNs step(MonotonicNs now_ns) override;
  // For any thread. A stalled scan demotes nothing, and may hold the lock that the end of an epoch needs.
  [[nodiscard]] const Counter& get_step_counter() const { return step_count_; }

 private:
  struct Scan {
    Epoch epoch = 0;
    BatchIndex first_batch = 0;
    std::uint32_t next_slot = 0;
    // A request does not restart a running scan, which then ends with the slots below this one.
    std::uint32_t wrap_slot = 0;
    std::uint32_t end_slot = UINT32_MAX;
    std::vector<group::FailureWindow> windows;
  };

  // Returns false if the slot must be visited again.
  static bool visit_slot(const Scan& scan, nat::Executor& executor, GroupTimeMs now_ms);

  LogWriter& writer_;
  std::atomic<BatchIndex> requested_batch_{0};  // 0: none. A later request covers an earlier one.
  WatchedMutex windows_mutex_;                  // Held only for a copy.
  std::vector<group::FailureWindow> requested_windows_ GUARDED_BY(windows_mutex_);
  std::optional<Scan> scan_;
  Counter step_count_;
};

}  // namespace ftnat::primary
