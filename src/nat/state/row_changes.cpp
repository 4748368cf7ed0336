#include "nat/state/row_changes.h"

#include "base/errors.h"

namespace ftnat::nat {
namespace {

void apply_quarantine_change(NatState& state, std::uint32_t subscriber, const BlockChange& change,
                             BatchIndex batch, std::size_t writer) {
  PortPool& pool = state.pool;
  const Policy& policy = state.get_policy();
  const Reservations reservations = state.load_reservations(subscriber).row;
  const std::uint32_t end_group = pool.get_first_group(change.block + 1);
  FTNAT_ASSERT(end_group <= pool.get_quarantined_group_count());
  for (std::uint32_t group = pool.get_first_group(change.block); group < end_group; ++group) {
    const PortMasks used = change.quarantines_used_ports
                               ? pool.get_used_masks(group, reservations.get_ports(group))
                               : PortMasks{};
    const std::uint64_t old_bits = pool.quarantined_ports.load(group).row.bits;
    std::uint64_t bits = (change.clears_quarantine ? 0 : old_bits) | used.all_bits;
    if (has_ownerless_masks(policy)) {
      PortMasks masks = change.clears_quarantine ? PortMasks{} : pool.get_recorded_masks(policy, group);
      masks.add_ports(used);
      bits = masks.all_bits;
      const QuarantineDetailRow old_row = pool.quarantine_details.load(group).row;
      QuarantineDetailRow row{bits & ~masks.tcp_bits, old_row.short_end_tick, old_row.end_tick};
      if (used.all_bits != 0 || old_row.end_tick == kNoTick)
        row = {row.short_bits, policy.get_recovery().get_early_end_tick(), policy.get_recovery().end_tick};
      if (bits == 0) row = {};
      if (row != old_row) pool.quarantine_details.store(group, row, batch, writer);
    }
    if (bits != old_bits) pool.quarantined_ports.store(group, {bits}, batch, writer);
  }
}

void apply_subscriber_change(NatState& state, const RowChanges& changes, BatchIndex batch,
                             std::size_t writer) {
  SubscriberRow row = changes.subscriber;
  const auto get_set = [&](std::size_t index) {
    ReservedPorts set = changes.reservations.sets[index];
    if (index >= changes.first_new_set && set.bits != 0)
      set.batch_low_bits = static_cast<std::uint32_t>(batch.get_value());
    return set;
  };
  if (changes.changes_reservations) row.first_set = get_set(0);
  const bool changes_second_set = changes.changes_reservations && !changes.has_only_first_set;
  const bool changes_rate = changes.rate_arrivals_us != changes.old_rate_arrivals_us;
  const bool has_unsynced_port = changes.changes_reservations && changes.has_unsynced_port;
  if (changes_second_set || changes_rate || has_unsynced_port) {
    SubscriberDetailRow details = state.subscriber_details.load(changes.subscriber_index).row;
    if (changes_second_set) {
      details.second_set = get_set(1);
      details.active_tick = changes.reservations.active_tick;
      details.has_reported_spare_blocks = changes.reservations.has_reported_spare_blocks;
      row.has_second_set = details.second_set.bits != 0;
    }
    if (changes_rate) details.rate_arrivals_us = changes.rate_arrivals_us;
    if (has_unsynced_port) details.unsynced_batch = batch;
    state.subscriber_details.store(changes.subscriber_index, details, batch, writer);
  }
  state.subscribers.store(changes.subscriber_index, row, batch, writer);
}

}  // namespace

void apply_block_change(NatState& state, std::uint32_t subscriber, std::uint32_t block, BlockRow row,
                        BatchIndex batch, std::size_t writer) {
  PortPool& pool = state.pool;
  SubscriberUsage& usage = state.subscribers.get_derived(subscriber);
  const bool is_taken = pool.get_owner(block) == kNoIndex;
  const bool is_returned = row.owner == 0;
  if (is_returned) pool.unlink_block(usage, block);
  pool.blocks.store(block, row, batch, writer);
  if (is_taken) pool.link_block(usage, block);
  if (!is_returned) pool.update_block(usage, block);
  if (row.quarantine_end_tick != kNoTick) pool.quarantines.schedule(block, row.quarantine_end_tick);
}

// A quarantine takes the ports as they were before the change. A block is taken before its port is bound, and
// scheduled for release only after its last port is freed, since the sweeper forgets a block that is in use.
void apply_row_changes(NatState& state, const RowChanges& changes, BatchIndex batch, std::size_t writer) {
  for (const BlockChange& change : changes.get_blocks()) {
    if (change.clears_quarantine || change.quarantines_used_ports)
      apply_quarantine_change(state, changes.subscriber_index, change, batch, writer);
  }
  if (changes.connection_change == ConnectionChange::kRemove)
    apply_connection_removal(state, changes.slot, changes.old_connection, batch, writer, changes.is_replayed);
  for (const BlockChange& change : changes.get_blocks())
    apply_block_change(state, changes.subscriber_index, change.block, change.row, batch, writer);
  if (changes.address_index != kNoIndex) {
    const AddressRow row{state.pool.addresses.load(changes.address_index).row.sequence + 1};
    state.pool.addresses.store(changes.address_index, row, batch, writer);
  }
  if (changes.connection_change == ConnectionChange::kInsert) {
    apply_connection_insertion(state, changes.slot, changes.connection, batch, writer, changes.is_replayed);
  } else if (changes.connection_change == ConnectionChange::kUpdate) {
    apply_connection_update(state, changes.slot, changes.old_connection, changes.connection, batch, writer,
                            changes.is_replayed);
    if (changes.connection.filtering != changes.old_connection.filtering &&
        changes.connection.flags == changes.old_connection.flags) [[unlikely]]
      state.update_flag_state(changes.old_connection, changes.connection);
  }
  if (!changes.is_ordered_by_row) apply_subscriber_change(state, changes, batch, writer);
}

BlockChange& RowChanges::edit_block(const PortPool& pool, std::uint32_t block) {
  for (BlockChange& change : std::span(blocks).first(block_count)) {
    if (change.block == block) return change;
  }
  FTNAT_ASSERT(block_count < blocks.size());
  return blocks[block_count++] = {.block = block, .row = pool.blocks.load(block).row};
}

}  // namespace ftnat::nat
