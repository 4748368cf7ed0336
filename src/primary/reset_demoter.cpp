#include "primary/reset_demoter.h"

#include "nat/translate/connection_update.h"

namespace ftnat::primary {
namespace {

// About 100 us, for which the end of the epoch waits.
constexpr std::uint32_t kScannedSlotsPerStep = 8192;
// Leaves the CPU and the operator's stream to others. 20 million slots take half a second.
constexpr MonotonicNs kScanStepIntervalNs = 200 * kMicrosecondNs;
constexpr MonotonicNs kIdleScanDelayNs = 10 * kSecondNs;

// Logs `input` if the row in `slot` still equals `connection`, which then becomes the new row.
bool apply_segment(nat::Executor& executor, std::uint32_t slot, nat::Connection& connection,
                   const packet::FlowInput& input, GroupTimeMs time_ms) {
  nat::NatState& state = executor.get_state();
  const auto log_record = [&](Bytes bytes, BatchIndex dependency, const nat::Connection& after) {
    if (state.connections.load(slot).row != connection) return BatchIndex{0};
    connection = after;
    ++connection.sequence;
    return executor.get_stream().append(bytes, dependency);
  };
  return nat::try_update_connection(
      state, executor.get_writer(),
      {.subscriber = connection.subscriber, .input = input, .predicted_slot = slot, .time_ms = time_ms},
      log_record);
}

// Returns false if a packet has changed the row meanwhile.
bool demote_reset(nat::Executor& executor, std::uint32_t slot, nat::Connection connection,
                  GroupTimeMs now_ms) {
  const std::uint64_t timeout_ms =
      executor.get_policy().get_timeouts(connection).timeouts_ms[connection.timeout_class];
  const GroupTimeMs deadline_ms{connection.deadline_ms};
  const GroupTimeMs reset_ms =
      std::min(now_ms, deadline_ms - std::min(deadline_ms, GroupTimeMs{timeout_ms + timeout_ms / 8}));
  const nat::Connection before = connection;
  if (!apply_segment(executor, slot, connection,
                     {before.get_key(Side::kInside), before.tcp.make_challenge_ack()}, reset_ms))
    return executor.get_state().connections.load(slot).row == before;
  // If this fails, a packet has shown that the connection lives, or has reset it again.
  return apply_segment(executor, slot, connection,
                       {before.get_key(Side::kOutside), before.tcp.make_unconfirmed_reset()}, reset_ms) ||
         executor.get_state().connections.load(slot).row == connection;
}

}  // namespace

MonotonicNs ResetDemoter::step(MonotonicNs now_ns) {
  if (const BatchIndex first_batch = requested_batch_.exchange(0); first_batch != 0)
    scan_ = {writer_.get_epoch(), scan_ ? std::min(first_batch, scan_->first_batch) : first_batch};
  if (!scan_) return now_ns + kIdleScanDelayNs;
  Scan& scan = *scan_;
  bool is_finished = false;
  const auto scan_slots = [&](nat::Executor& executor, GroupTimeMs now_ms) {
    const nat::NatState& state = executor.get_state();
    const std::uint32_t end_slot = state.get_connection_end_slot();
    for (std::uint32_t count = 0; count < kScannedSlotsPerStep && scan.next_slot < end_slot; ++count) {
      const auto [row, batch] = state.connections.load(scan.next_slot);
      const bool is_candidate = batch >= scan.first_batch && row.protocol == packet::Protocol::kTcp &&
                                row.kind == nat::ConnectionKind::kFlow && row.tcp.has_refutable_reset() &&
                                !row.has_unconfirmed_reset && row.is_live(now_ms);
      if (is_candidate && !executor.get_stream().has_space(2 * nat::kMaxStateRecordBytes)) return;
      if (!is_candidate || demote_reset(executor, scan.next_slot, row, now_ms)) ++scan.next_slot;
    }
    is_finished = scan.next_slot >= end_slot;
  };
  if (writer_.run_operator_inputs(scan.epoch, scan_slots, /*needs_cleanup=*/false) && !is_finished)
    return now_ns + kScanStepIntervalNs;
  scan_.reset();
  return now_ns + kIdleScanDelayNs;
}

}  // namespace ftnat::primary
