#include "primary/reset_demoter.h"

#include <algorithm>
#include <mutex>

#include "group/context.h"
#include "nat/translate/connection_update.h"

namespace ftnat::primary {
namespace {

// About 100 us, for which a WorkerPause waits.
constexpr std::uint32_t kScannedSlotsPerStep = 8192;
// Leaves the CPU and the operator's stream to others. 20 million slots take half a second.
constexpr MonotonicNs kScanStepIntervalNs = 200 * kMicrosecondNs;
// A census's work on a pinned row takes as long as the scan of that many slots.
constexpr std::uint32_t kPinCostInSlots = 32;
// Their records are then fewer than the sweepers' expiries may be.
constexpr std::uint32_t kEndedPinsPerStep = 64;
// Meanwhile the sweeper removes the ended rows, whose room the next census then finds free.
constexpr MonotonicNs kCensusIntervalNs = 6 * kSecondNs;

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

bool is_live_pin(const nat::Connection& row, GroupTimeMs now_ms) {
  return row.protocol == packet::Protocol::kTcp && row.kind == nat::ConnectionKind::kFlow && row.is_pinned &&
         row.is_live(now_ms);
}

GroupTimeMs get_delay_until_overdue(const nat::NatState& state, const nat::Connection& row,
                                    GroupTimeMs now_ms) {
  const GroupTimeMs reclaim_ms = nat::kTickMs * row.get_reclaim_tick(state.get_policy().get_timeouts(row));
  return std::max(reclaim_ms, now_ms) - now_ms;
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

bool ResetDemoter::visit_slot(const Scan& scan, nat::Executor& executor, GroupTimeMs now_ms) {
  const auto [row, batch] = executor.get_state().connections.load(scan.next_slot);
  if ((batch < scan.first_batch && !row.is_pinned) || row.protocol != packet::Protocol::kTcp ||
      row.kind != nat::ConnectionKind::kFlow || !row.tcp.has_refutable_reset() || !row.is_live(now_ms))
    return true;
  const nat::Policy& policy = executor.get_policy();
  const GroupTimeMs reset_ms = row.get_reset_time(now_ms, policy.get_timeouts(row));
  // A primary of release 0.5.0 leaves the stored time of an earlier RST, so the deadline is a second source.
  nat::Connection undated_row = row;
  undated_row.auxiliary = 0;
  const GroupTimeMs latest_reset_ms =
      std::max(reset_ms, undated_row.get_reset_time(now_ms, policy.get_timeouts(row)));
  // The batch does not date a RST: a repeated request may come much later, and a snapshot's rows have its
  // batch.
  const auto is_in_window = [&](bool is_reported) {
    return std::any_of(scan.windows.begin(), scan.windows.end(), [&](const group::FailureWindow& window) {
      return window.is_reported == is_reported && window.contains(reset_ms);
    });
  };
  const bool pins_row = policy.get_data().format_level >= 1 && !is_in_window(/*is_reported=*/true) &&
                        (row.is_pinned || is_in_window(/*is_reported=*/false));
  return (row.has_unconfirmed_reset && row.is_pinned == pins_row) ||
         demote_reset(executor, scan.next_slot, row, pins_row, latest_reset_ms);
}

bool ResetDemoter::count_pins(Census& census, const nat::NatState& state, GroupTimeMs now_ms) {
  if (state.get_policy().get_data().format_level == 0) return true;
  const std::uint32_t end_slot = state.get_connection_end_slot();
  for (std::uint32_t cost = 0; cost < kScannedSlotsPerStep && census.next_slot < end_slot;
       ++cost, ++census.next_slot) {
    const nat::Connection row = state.connections.load(census.next_slot).row;
    if (!is_live_pin(row, now_ms)) continue;
    cost += kPinCostInSlots;
    const GroupTimeMs delay_ms = get_delay_until_overdue(state, row, now_ms);
    census.min_delay_ms = std::min(delay_ms, census.min_delay_ms.value_or(delay_ms));
    if (delay_ms == 0) census.pins.add_pin(state, census.next_slot, row);
  }
  return census.next_slot >= end_slot;
}

bool ResetDemoter::end_excess_pins(Census& census, nat::Executor& executor, GroupTimeMs now_ms) {
  const nat::NatState& state = executor.get_state();
  for (std::uint32_t count = 0; count < kEndedPinsPerStep; ++count) {
    if (!executor.get_stream().has_space(nat::kMaxStateRecordBytes)) return false;
    const std::optional<std::uint32_t> slot = census.pins.pop_oldest_slot();
    if (!slot) return true;
    const nat::Connection row = state.connections.load(*slot).row;
    if (!is_live_pin(row, now_ms) || get_delay_until_overdue(state, row, now_ms) != 0 ||
        !census.pins.select_pin(state, row))
      continue;
    // A repeated scan would pin an unpinned row again. If the row has changed, the next census decides.
    executor.terminate_if_unchanged(*slot, row, now_ms);
  }
  return false;
}

MonotonicNs ResetDemoter::step_census(MonotonicNs now_ns) {
  const Epoch epoch = writer_.get_epoch();
  if (census_ && census_->epoch != epoch) census_.reset();
  if (!census_) {
    const MonotonicNs start_ns =
        epoch == census_epoch_ ? next_census_ns_ : last_census_ns_ + kCensusIntervalNs;
    if (!writer_.is_epoch_open(epoch) || now_ns < start_ns) return now_ns + kMaxStepIntervalNs;
    census_ = Census{.epoch = epoch};
    census_epoch_ = epoch;
  }
  Census& census = *census_;
  bool is_finished = false;
  const auto advance_census = [&](nat::Executor& executor, GroupTimeMs now_ms) {
    census.is_counted = census.is_counted || count_pins(census, executor.get_state(), now_ms);
    is_finished = census.is_counted && end_excess_pins(census, executor, now_ms);
  };
  if (!writer_.run_scan_inputs(epoch, advance_census)) return now_ns + kMaxStepIntervalNs;
  if (!is_finished) return now_ns + kScanStepIntervalNs;
  last_census_ns_ = now_ns;
  next_census_ns_ =
      census.min_delay_ms
          ? now_ns + std::max(kCensusIntervalNs, convert_ms_to_ns(census.min_delay_ms->get_value()))
          : group::kNeverNs;
  census_.reset();
  return now_ns + kMaxStepIntervalNs;
}

MonotonicNs ResetDemoter::step(MonotonicNs now_ns) {
  step_count_.add();
  if (const BatchIndex first_batch = requested_batch_.exchange(0); first_batch != 0) {
    Scan next_scan{writer_.get_epoch(), scan_ ? std::min(first_batch, scan_->first_batch) : first_batch};
    if (scan_) {
      next_scan.next_slot = next_scan.wrap_slot = scan_->next_slot;
      next_scan.windows = std::move(scan_->windows);
      // Each request has the latest reported window.
      std::erase_if(next_scan.windows, [](const group::FailureWindow& window) { return window.is_reported; });
    }
    const std::lock_guard guard(windows_mutex_);
    for (const group::FailureWindow& window : requested_windows_) {
      if (std::find(next_scan.windows.begin(), next_scan.windows.end(), window) == next_scan.windows.end())
        next_scan.windows.push_back(window);
    }
    scan_ = std::move(next_scan);
  }
  if (!scan_) return step_census(now_ns);
  census_epoch_ = 0;
  Scan& scan = *scan_;
  bool is_finished = false;
  const auto scan_slots = [&](nat::Executor& executor, GroupTimeMs now_ms) {
    const std::uint32_t end_slot = std::min(scan.end_slot, executor.get_state().get_connection_end_slot());
    for (std::uint32_t count = 0; count < kScannedSlotsPerStep && scan.next_slot < end_slot; ++count) {
      if (!visit_slot(scan, executor, now_ms)) return;
      ++scan.next_slot;
    }
    if (scan.next_slot < end_slot) return;
    scan.next_slot = 0;
    scan.end_slot = std::exchange(scan.wrap_slot, 0);
    is_finished = scan.end_slot == 0;
  };
  if (writer_.run_scan_inputs(scan.epoch, scan_slots) && !is_finished) return now_ns + kScanStepIntervalNs;
  scan_.reset();
  return now_ns + kMaxStepIntervalNs;
}

}  // namespace ftnat::primary
