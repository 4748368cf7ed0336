// The commonest transaction, without a Transaction's set-up: a packet changes only the row of its live
// connection. The record and the result are those of a Transaction, so either can replay the other.
#pragma once

#include <mutex>

#include "nat/records.h"
#include "nat/state/row_changes.h"

namespace ftnat::nat {

// `record` is a packet's, with a subscriber in range. log_record(bytes, dependency, connection) returns the
// record's batch, or 0 to cancel. Returns false if nothing was changed; the input then needs a Transaction.
template <class LogRecord>
[[gnu::always_inline]] inline bool try_update_connection(NatState& state, std::size_t writer,
                                                         const StateRecord& record,
                                                         const LogRecord& log_record) {
  if (record.predicted_slot == kNoSlot || TcpTracker::is_opening_segment(record.input.tcp)) return false;
  const std::lock_guard guard(state.subscribers.get_derived(record.subscriber).lock);
  auto version = state.connections.load(record.predicted_slot);
  const Connection& before = version.row;
  if (!before.has_key(record.input.key) || before.subscriber != record.subscriber ||
      before.has_flag(Connection::kWaitsForDisk) || !before.is_live(record.time_ms))
    return false;
  Connection after = before;
  if (after.advance(record.input, record.time_ms, state.get_policy().get_timeouts()) !=
      packet::DropReason::kNone)
    return false;
  auto [subscriber, subscriber_batch] = state.subscribers.load(record.subscriber);
  StateRecordBuffer buffer;
  const Bytes bytes = encode_update_record(record, subscriber.sequence++, before, after, buffer);
  if (bytes.empty()) return false;
  const BatchIndex batch =
      log_record(bytes, get_later_batch(subscriber_batch, state.get_policy().get_batch()), after);
  if (batch == 0) return false;
  apply_connection_update(state, record.predicted_slot, before, after, batch, writer);
  state.subscribers.store(record.subscriber, subscriber, batch, writer);
  return true;
}

}  // namespace ftnat::nat
