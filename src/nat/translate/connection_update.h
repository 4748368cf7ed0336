// The commonest transaction, without a Transaction's set-up: a packet changes only the row of its live
// connection, and not its flags. It touches nothing of the subscriber's, so the row alone locks and orders
// it. The record and the result are those of a Transaction, so either can replay the other.
#pragma once

#include "nat/records.h"
#include "nat/state/row_changes.h"

namespace ftnat::nat {

// Whether Connection::advance() alone judges the packet `input` on the row `before`.
inline bool reads_only_its_row(const packet::FlowInput& input, GroupTimeMs time_ms,
                               const Connection& before) {
  return !TcpTracker::is_opening_segment(input.tcp) && !before.has_flag(Connection::kWaitsForDisk) &&
         before.is_live(time_ms);
}
inline bool reads_only_its_row(const StateRecord& record, const Connection& before) {
  return record.type == RecordType::kPacket && reads_only_its_row(record.input, record.time_ms, before);
}

// Sets `after`, and writes the record to `output`. Returns its size, or 0 if `input` is no such update of the
// row `before`, which is in `slot`.
[[gnu::always_inline]] inline std::size_t plan_connection_update(const Policy& policy,
                                                                 const packet::FlowInput& input,
                                                                 GroupTimeMs time_ms, std::uint32_t slot,
                                                                 const Connection& before, Connection& after,
                                                                 std::uint8_t* output) {
  if (!before.has_key(input.key) || !reads_only_its_row(input, time_ms, before)) return 0;
  after = before;
  if (after.advance(input, time_ms, policy.get_timeouts(before)) != packet::DropReason::kNone ||
      after.flags != before.flags)
    return 0;
  return encode_update_record(input, time_ms, slot, before, after, output);
}

// log_record(bytes, dependency, connection) returns the record's batch, or 0 to cancel. Returns false if
// nothing was changed; the input then needs a Transaction.
template <bool kIsReplay = false, class LogRecord>
[[gnu::always_inline]] inline bool try_update_connection(NatState& state, std::size_t writer,
                                                         const StateRecord& record,
                                                         const LogRecord& log_record) {
  if (record.predicted_slot == kNoSlot) return false;
  log::RowLock guard(state.connections);
  if (!kIsReplay) guard.lock(record.predicted_slot);  // In replay, one thread has all records of a row.
  auto version = state.connections.load(record.predicted_slot);
  const Connection& before = version.row;
  if (record.type != RecordType::kPacket || before.subscriber != record.subscriber) return false;
  Connection after;
  StateRecordBuffer buffer;
  const Bytes bytes(buffer.data(),
                    plan_connection_update(state.get_policy(), record.input, record.time_ms,
                                           record.predicted_slot, before, after, buffer.data()));
  if (bytes.empty()) return false;
  const BatchIndex batch =
      log_record(bytes, get_later_batch(version.batch, state.get_policy().get_batch()), after);
  if (batch == 0) return false;
  apply_connection_update(state, record.predicted_slot, before, after, batch, writer, kIsReplay);
  return true;
}

}  // namespace ftnat::nat
