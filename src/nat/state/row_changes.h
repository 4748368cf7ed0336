// What one input does to the rows, and the one function that writes rows while the NAT runs.
//
// The rules (Transaction) only read, and describe their result as RowChanges. Live traffic and replay then
// apply it, and so does a restart, which reads it from the log on disk (row_record.h) and runs no rule.
#pragma once

#include "nat/state/row_record.h"
#include "nat/state/state.h"

namespace ftnat::nat {

struct BlockChange {
  std::uint32_t block;
  BlockRow row;
  // A block has up to 1,008 quarantine rows, so their change is two set operations, in this order: remove
  // every port, and add the ports that are bound or reserved. From format level 1, the second also drops the
  // ports of ended quarantines.
  bool clears_quarantine;
  bool quarantines_used_ports;
};

struct RowChanges {
  // The blocks of the old and the new reserved ports, and one that is bound, taken or returned.
  static constexpr std::size_t kMaxBlockCount = 5;

  // The element of `blocks` for `block`. A new one starts with the block's present row.
  BlockChange& edit_block(const PortPool& pool, std::uint32_t block);
  [[nodiscard]] std::span<const BlockChange> get_blocks() const { return {blocks.data(), block_count}; }

  // Sets old_reservations and `reservations` for has_only_first_set, from old_subscriber.
  void load_first_set() {
    changes_reservations = has_only_first_set = true;
    first_new_set = 2;
    reservations = old_reservations = {.sets = {old_subscriber.first_set}};
  }

  // Every row below is this subscriber's, before or after the change.
  std::uint32_t subscriber_index;
  SubscriberRow old_subscriber;
  SubscriberRow subscriber;             // apply_row_changes() takes its reserved ports from `reservations`.
  RateArrivals old_rate_arrivals_us{};  // Both are zero unless the input has read them.
  RateArrivals rate_arrivals_us{};
  Ipv6Identity identity;  // Only for the record, and only if that has a key or a pool access.

  ConnectionChange connection_change = ConnectionChange::kNone;
  std::uint32_t slot = kNoSlot;
  // The slot and the deadline come from a record. Otherwise this node has chosen them, an insertion's slot is
  // already allocated, and the allocator and the expiry schedule stay complete.
  bool is_replayed = false;
  bool is_ordered_by_row = false;    // See SlotPart.
  bool is_connection_event = false;  // See RowRecordHeader.
  std::uint16_t slot_age = 0;        // See SlotPart::order.
  Connection old_connection{};       // Zero for an insertion.
  Connection connection{};           // Equal to old_connection for a removal.

  bool changes_reservations = false;
  // A port leaves the first set, which has more. The two Reservations have nothing else.
  bool has_only_first_set = false;
  // The batch is not known until the record is logged, so apply_row_changes() writes it: to the sets from
  // first_new_set on, and with has_unsynced_port to Reservations::unsynced_batch.
  std::uint8_t first_new_set = 0;
  bool has_unsynced_port = false;
  Reservations old_reservations;
  Reservations reservations;

  // The address of the record's PoolAccess, whose sequence number advances. Only that block changes its
  // owner.
  std::uint32_t address_index = kNoIndex;
  std::size_t block_count = 0;
  std::array<BlockChange, kMaxBlockCount> blocks;
};

// Stores the rows as of `batch`, and keeps the derived state in step. The caller holds the subscriber's lock,
// that of changes.address_index and, on the primary, that of the connection.
void apply_row_changes(NatState& state, const RowChanges& changes, BatchIndex batch, std::size_t writer);

// Keeps the batch of a block's row from preceding that of any implicit reservation in it (port_pool.h).
// `block` may be kNoIndex.
[[gnu::always_inline]] inline void record_implicit_reservation(NatState& state, std::uint32_t block,
                                                               BatchIndex batch, std::size_t writer) {
  if (block == kNoIndex) return;
  BlockRow row;
  state.pool.blocks.load_locked(block, row);
  state.pool.blocks.store(block, row, batch, writer);
}

// The part of apply_row_changes() for ConnectionChange::kInsert.
[[gnu::always_inline]] inline void apply_connection_insertion(NatState& state, std::uint32_t slot,
                                                              const Connection& connection, BatchIndex batch,
                                                              std::size_t writer, bool is_replayed) {
  if (is_replayed) state.slots.record_change(writer, slot, /*is_used=*/true);
  state.connections.store(slot, connection, batch, writer);
  record_implicit_reservation(state, state.link_connection(slot, connection), batch, writer);
  if (is_replayed) {
    state.expiries.mark_incomplete(slot);
  } else {
    state.expiries.schedule(slot, connection.get_sweep_tick());
  }
}

// Its part for ConnectionChange::kRemove.
[[gnu::always_inline]] inline void apply_connection_removal(NatState& state, std::uint32_t slot,
                                                            const Connection& connection, BatchIndex batch,
                                                            std::size_t writer, bool is_replayed) {
  record_implicit_reservation(state, state.unlink_connection(slot, connection), batch, writer);
  state.connections.store(slot, {}, batch, writer);
  if (is_replayed) {
    state.slots.record_change(writer, slot, /*is_used=*/false);
  } else {
    state.slots.release(writer, slot);
  }
}

// Its part for one element of RowChanges::blocks, without the quarantine rows.
void apply_block_change(NatState& state, std::uint32_t subscriber, std::uint32_t block, BlockRow row,
                        BatchIndex batch, std::size_t writer);

// apply_connection_update(), for an `after` that has its new sequence number.
[[gnu::always_inline]] inline void store_connection_update(NatState& state, std::uint32_t slot,
                                                           const Connection& before, const Connection& after,
                                                           BatchIndex batch, std::size_t writer,
                                                           bool is_replayed) {
  state.connections.store(slot, after, batch, writer);
  if (after.flags != before.flags) state.update_flag_state(before, after);
  if (is_replayed) {
    state.expiries.mark_incomplete(slot);
  } else if (after.deadline_ms < before.deadline_ms ||
             after.has_unconfirmed_reset > before.has_unconfirmed_reset) {
    state.expiries.schedule(slot, after.get_sweep_tick());
  }
}

// The part of apply_row_changes() for ConnectionChange::kUpdate. If the flags are equal it needs no
// subscriber's lock, and the filtering must be equal too.
[[gnu::always_inline]] inline void apply_connection_update(NatState& state, std::uint32_t slot,
                                                           const Connection& before, Connection after,
                                                           BatchIndex batch, std::size_t writer,
                                                           bool is_replayed) {
  after.sequence = before.sequence + 1;
  store_connection_update(state, slot, before, after, batch, writer, is_replayed);
}

}  // namespace ftnat::nat
