#include "recovery/row_loader.h"

#include "nat/state/binding_record.h"
#include "nat/state/row_changes.h"
#include "nat/state/row_links.h"
#include "recovery/migration/version4_rows.h"

namespace ftnat::recovery {
namespace {

// Only pool_block, which may be kNoIndex, can change its owner, since only that one is ordered by its
// address.
bool has_valid_blocks(const nat::NatState& state, const nat::RowChanges& changes, std::uint32_t pool_block) {
  const nat::PortPool& pool = state.pool;
  const std::uint32_t own_number = changes.subscriber_index + 1;
  const auto blocks = changes.get_blocks();
  const auto is_valid = [&](const nat::BlockChange& change) {
    if (change.block >= pool.get_block_count() ||
        std::ranges::count(blocks, change.block, &nat::BlockChange::block) != 1)
      return false;
    if ((change.clears_quarantine || change.quarantines_used_ports) &&
        pool.get_first_group(change.block + 1) > pool.get_quarantined_group_count()) {
      return false;
    }
    const std::uint32_t old_number = pool.get_owner(change.block) + 1;
    const nat::BlockUsage& usage = pool.blocks.get_derived(change.block);
    if (old_number == own_number && change.row.owner == own_number) return true;
    if (change.block != pool_block) return false;
    if (old_number == 0)
      return change.row.owner == own_number && !usage.is_reserved &&
             state.get_policy().may_own_block(changes.subscriber_index, change.block);
    return old_number == own_number && log::is_unused_row(change.row) &&
           pool.count_bound_ports(change.block) == 0 &&
           changes.connection_change == nat::ConnectionChange::kNone;
  };
  return std::ranges::all_of(blocks, is_valid) &&
         (pool_block == nat::kNoIndex || pool.get_owner(pool_block) == changes.subscriber_index ||
          std::ranges::count(blocks, pool_block, &nat::BlockChange::block) == 1);
}

bool has_valid_connection(const nat::NatState& state, const nat::RowChanges& changes,
                          std::uint32_t taken_block) {
  const nat::Connection& connection = changes.connection;
  if (changes.connection_change == nat::ConnectionChange::kNone) return true;
  if (!nat::is_supported_row(connection) || connection.sequence != changes.old_connection.sequence)
    return false;
  // Only the address orders these among the other subscribers' records.
  if (connection.kind == nat::ConnectionKind::kSharedPortless &&
      changes.connection_change != nat::ConnectionChange::kUpdate &&
      state.get_policy().find_address_index(connection.get_local_endpoint(Side::kOutside).address) !=
          changes.address_index)
    return false;
  if (changes.connection_change != nat::ConnectionChange::kInsert &&
      connection.filtering != changes.old_connection.filtering &&
      (changes.is_ordered_by_row || !nat::can_change_filtering(state.get_policy())))
    return false;
  if (changes.connection_change != nat::ConnectionChange::kInsert)
    return connection.subscriber == changes.subscriber_index &&
           nat::is_same_flow(changes.old_connection, connection);
  return nat::can_insert_connection(state, connection, taken_block);
}

}  // namespace

bool load_row_record(nat::NatState& state, const LoggedRecord& logged, std::size_t writer) {
  const nat::RowRecordView record = logged.view;
  if (nat::is_binding_record(record)) return nat::load_binding_record(state, record, logged.batch, writer);
  const nat::PortPool& pool = state.pool;
  std::unique_lock subscriber_guard(state.subscribers.get_derived(record.get_header().subscriber).lock,
                                    std::defer_lock);
  if (!record.is_ordered_by_row()) subscriber_guard.lock();
  std::unique_lock<SpinLock> address_guard;
  nat::RowChanges changes;
  std::uint32_t pool_block = nat::kNoIndex;
  if (record.get_header().parts.has_pool_access) {
    const nat::PoolAccess access = record.get_pool_access();
    pool_block = state.get_policy().find_block({access.external_address, access.first_port});
    const std::uint32_t address_index =
        state.get_policy().find_address_index(access.external_address).value_or(nat::kNoIndex);
    if (address_index == nat::kNoIndex || (pool_block == nat::kNoIndex) != access.is_portless()) return false;
    changes.address_index = address_index;
    address_guard = std::unique_lock(pool.addresses.get_derived(address_index).lock);
    if (static_cast<std::uint32_t>(pool.addresses.load(address_index).row.sequence) !=
        access.address_sequence)
      return false;
  }
  if (!record.decode_changes(state, changes) || !has_valid_blocks(state, changes, pool_block) ||
      !has_valid_connection(state, changes, pool_block)) {
    return false;
  }
  log::RowLock connection_guard(state.connections);
  if (!record.get_header().has_slot && changes.connection_change == nat::ConnectionChange::kInsert) {
    changes.connection = version4::add_filtering(state, changes.connection);
    changes.slot = state.slots.allocate(writer, state.connections.get_slot_count() - 1, kMaxBatchIndex);
    if (changes.slot == nat::kNoSlot) return false;
    connection_guard.adopt(changes.slot);
  } else if (!record.get_header().has_slot && changes.slot != nat::kNoSlot) {
    connection_guard.lock(changes.slot);  // Another thread's allocation may try it.
  }
  nat::apply_row_changes(state, changes, logged.batch, writer);
  return true;
}

}  // namespace ftnat::recovery
