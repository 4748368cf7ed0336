// The task that turns the recent RSTs of established connections into unconfirmed ones
// (nat/state/reset_reclaim.h), after a node has failed that may have passed a segment which refutes one. Such
// a connection survives if its hosts kept it.
//
// From format level 1 it also *pins* the rows whose RST is in a failure's window, which then stay even if
// room is short. Evidence ends a pin: a segment of the connection, or the failed node's own reports.
// So does a *census* of the table, if the pins of several crashes take too much room (pin_census.h).
#pragma once

#include <span>
#include <vector>

#include "group/state_host.h"
#include "primary/log_writer.h"
#include "primary/pin_census.h"

namespace ftnat::primary {

class ResetDemoter final : public Task {
 public:
  static constexpr MonotonicNs kMaxStepIntervalNs = 100 * kMillisecondNs;

  explicit ResetDemoter(LogWriter& writer) : writer_(writer) {}

  // For one other thread. Requests a scan for the rows that have changed since first_batch.
  void request_scan(BatchIndex first_batch, std::span<const group::FailureWindow> windows);
  // Scans a part of the table.
  MonotonicNs step(MonotonicNs now_ns) override;
  // For any thread. A stalled scan demotes nothing, and may hold the lock that the operator's tasks need.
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
  struct Census {
    Epoch epoch = 0;
    std::uint32_t next_slot = 0;
    bool is_counted = false;
    std::optional<GroupTimeMs> min_delay_ms;  // Until a pin is overdue. Empty if no row is pinned.
    PinCensus pins;
  };

  // Returns false if the slot must be visited again.
  static bool visit_slot(const Scan& scan, nat::Executor& executor, GroupTimeMs now_ms);
  // These two return whether their part of `census` is complete.
  static bool count_pins(Census& census, const nat::NatState& state, GroupTimeMs now_ms);
  static bool end_excess_pins(Census& census, nat::Executor& executor, GroupTimeMs now_ms);
  MonotonicNs step_census(MonotonicNs now_ns);

  LogWriter& writer_;
  std::atomic<BatchIndex> requested_batch_{0};  // 0: none. A later request covers an earlier one.
  WatchedMutex windows_mutex_;                  // Held only for a copy.
  std::vector<group::FailureWindow> requested_windows_ GUARDED_BY(windows_mutex_);
  std::optional<Scan> scan_;
  std::optional<Census> census_;  // A scan suspends it.
  Epoch census_epoch_ = 0;        // Of the last census. 0 if a scan may have added pins since its start.
  MonotonicNs last_census_ns_ = 0;
  MonotonicNs next_census_ns_ = 0;  // Applies in census_epoch_.
  Counter step_count_;
};

}  // namespace ftnat::primary
