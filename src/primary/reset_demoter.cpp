#include "primary/reset_demoter.h"

#include <algorithm>
#include <mutex>

#include "nat/translate/connection_update.h"

namespace ftnat::primary {
namespace {

// About 100 us, for which the end of the epoch waits.
constexpr std::uint32_t kScannedSlotsPerStep = 8192;
// Leaves the CPU and the operator's stream to others. 20 million slots take half a second.
constexpr MonotonicNs kScanStepIntervalNs = 200 * kMicrosecondNs;
// No request concerns an older RST, although its row may have changed since.
constexpr GroupTimeMs kMaxResetAgeMs = 10'000;

GroupTimeMs get_reset_time(const nat::Policy& policy, const nat::Connection& connection, GroupTimeMs now_ms) {
  if (connection.has_unconfirmed_reset) return nat::kTickMs * connection.auxiliary;
  const std::uint64_t timeout_ms = policy.get_timeouts(connection).timeouts_ms[connection.timeout_class];
  const GroupTimeMs deadline_ms{connection.deadline_ms};
  return std::min(now_ms, deadline_ms - std::min(deadline_ms, GroupTimeMs{timeout_ms + timeout_ms / 8}));
}

// Logs the demotion as of reset_ms. Returns false if the stream is full, or the row in `slot` no longer
// equals `connection`.
bool demote_reset(nat::Executor& executor, std::uint32_t slot, const nat::Connection& connection,
                  bool pins_row, GroupTimeMs reset_ms) {
  if (!executor.get_stream().has_space(nat::kMaxStateRecordBytes)) return false;
  nat::NatState& state = executor.get_state();
  const auto log_record = [&](Bytes bytes, BatchIndex dependency, const nat::Connection& /*after*/) {
    if (state.connections.load(slot).row != connection) return BatchIndex{0};
    return executor.get_stream().append(bytes, dependency);
  };
  return nat::try_update_connection(state, executor.get_writer(),
                                    {.subscriber = connection.subscriber,
                                     .input = connection.make_reset_demotion(pins_row),
                                     .predicted_slot = slot,
                                     .time_ms = reset_ms},
                                    log_record) ||
         state.connections.load(slot).row == connection;
}

}  // namespace

void ResetDemoter::request_scan(BatchIndex first_batch, std::span<const group::FailureWindow> windows) {
  {
    const std::lock_guard guard(windows_mutex_);
    requested_windows_.assign(windows.begin(), windows.end());
  }
  requested_batch_ = first_batch;
  wake();
}

bool ResetDemoter::visit_slot(Scan& scan, nat::Executor& executor, GroupTimeMs now_ms) {
  const auto [row, batch] = executor.get_state().connections.load(scan.next_slot);
  if ((batch < scan.first_batch && !row.is_pinned) || row.protocol != packet::Protocol::kTcp ||
      row.kind != nat::ConnectionKind::kFlow || !row.tcp.has_refutable_reset() || !row.is_live(now_ms))
    return true;
  const nat::Policy& policy = executor.get_policy();
  const GroupTimeMs reset_ms = get_reset_time(policy, row, now_ms);
  if (row.has_unconfirmed_reset && !row.is_pinned && reset_ms + kMaxResetAgeMs < now_ms) return true;
  const nat::Tick tick = nat::get_current_tick(reset_ms);
  // The batch does not date a RST: a repeated request may come much later, and a snapshot's rows have its
  // batch.
  const auto contains_reset = [&](const group::FailureWindow& window) {
    return window.first_ms <= reset_ms && reset_ms <= window.last_ms;
  };
  const bool pins_row =
      policy.get_data().format_level >= 1 && tick >= scan.min_tick &&
      (row.is_pinned || std::any_of(scan.windows.begin(), scan.windows.end(), contains_reset));
  if (pins_row && scan.pinned_ticks.insert(tick).second && scan.pinned_ticks.size() > kMaxPinnedTickCount) {
    scan.pinned_ticks.erase(scan.pinned_ticks.begin());
    scan.next_min_tick = *scan.pinned_ticks.begin();
  }
  return (row.has_unconfirmed_reset && row.is_pinned == pins_row) ||
         demote_reset(executor, scan.next_slot, row, pins_row, reset_ms);
}

MonotonicNs ResetDemoter::step(MonotonicNs now_ns) {
  step_count_.add();
  if (const BatchIndex first_batch = requested_batch_.exchange(0); first_batch != 0) {
    Scan next_scan{writer_.get_epoch(), scan_ ? std::min(first_batch, scan_->first_batch) : first_batch};
    if (scan_) next_scan.windows = std::move(scan_->windows);
    const std::lock_guard guard(windows_mutex_);
    for (const group::FailureWindow& window : requested_windows_) {
      if (std::find(next_scan.windows.begin(), next_scan.windows.end(), window) == next_scan.windows.end())
        next_scan.windows.push_back(window);
    }
    scan_ = std::move(next_scan);
  }
  if (!scan_) return now_ns + kMaxStepIntervalNs;
  Scan& scan = *scan_;
  bool is_finished = false;
  const auto scan_slots = [&](nat::Executor& executor, GroupTimeMs now_ms) {
    const std::uint32_t end_slot = executor.get_state().get_connection_end_slot();
    for (std::uint32_t count = 0; count < kScannedSlotsPerStep && scan.next_slot < end_slot; ++count) {
      if (!visit_slot(scan, executor, now_ms)) return;
      ++scan.next_slot;
    }
    if (scan.next_slot < end_slot) return;
    // A further pass unpins the rows beyond the limit.
    is_finished = scan.next_min_tick == 0;
    scan = {.epoch = scan.epoch, .first_batch = kMaxBatchIndex, .min_tick = scan.next_min_tick};
  };
  if (writer_.run_operator_inputs(scan.epoch, scan_slots, /*needs_cleanup=*/false) && !is_finished)
    return now_ns + kScanStepIntervalNs;
  scan_.reset();
  return now_ns + kMaxStepIntervalNs;
}

}  // namespace ftnat::primary
