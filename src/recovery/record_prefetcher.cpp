#include "recovery/record_prefetcher.h"

#include "base/errors.h"
#include "nat/state/state.h"

namespace ftnat::recovery {
namespace {

// One key of a record's connection.
struct Lookup {
  std::uint64_t hash;
  std::uint32_t slot;
  nat::ConnectionChange change;
  bool is_tcp;
};

void add_pool_prefetches(const nat::NatState& state, const nat::PoolAccess& access, PrefetchList& list) {
  const nat::PortPool& pool = state.pool;
  const std::uint32_t block =
      pool.find_block(state.get_policy(), {access.external_address, access.first_port});
  if (block == nat::kNoIndex) return;
  list.add_write(pool.blocks.locate(block));
  pool.add_allocation_prefetches(block, list);
}

}  // namespace

// Each level reads the lines that the level before it has fetched for the whole group.
void prefetch_records(const nat::NatState& state, std::span<const nat::RowRecordView> records,
                      std::size_t writer) {
  FTNAT_ASSERT(records.size() <= nat::kPrefetchGroupSize);
  PrefetchList list;
  std::array<Lookup, 2 * nat::kPrefetchGroupSize> lookup_buffer;
  std::size_t lookup_count = 0;
  const auto add_lookup = [&](const packet::FlowKey& key, nat::ConnectionChange change) {
    const std::uint64_t hash = state.flow_index.compute_hash(key);
    lookup_buffer[lookup_count++] = {hash, nat::kNoSlot, change, key.protocol == packet::Protocol::kTcp};
    return hash;
  };
  std::size_t insertion_count = 0;
  for (const nat::RowRecordView record : records) {
    const nat::RowRecordHeader header = record.get_header();
    if (header.parts.takes_reserved_port || header.parts.has_reservations)
      list.add_write(state.reservations.locate(header.subscriber));
    if (header.parts.has_pool_access) add_pool_prefetches(state, record.get_pool_access(), list);
    const nat::ConnectionChange change = header.parts.connection_change;
    if (change == nat::ConnectionChange::kInsert) {
      const nat::Connection connection = record.get_inserted_keys(state.numbering);
      state.add_link_prefetches(connection, list);
      for (const Side side : {Side::kInside, Side::kOutside}) add_lookup(connection.get_key(side), change);
      state.add_new_slot_prefetches(writer, insertion_count++, list);
      continue;
    }
    list.add_write(state.subscribers.locate(header.subscriber));
    if (change != nat::ConnectionChange::kNone)
      list.add_read(state.flow_index.locate(add_lookup(record.get_key(state.numbering), change)));
  }
  list.issue();

  const auto lookups = std::span(lookup_buffer).first(lookup_count);
  for (const Lookup& lookup : lookups) {
    if (const void* bucket = state.flow_index.locate_spill(lookup.hash)) list.add_read(bucket);
  }
  for (const nat::RowRecordView record : records) {
    const nat::RowRecordHeader header = record.get_header();
    if (header.parts.takes_reserved_port || header.parts.has_reservations)
      state.add_open_block_prefetches(header.subscriber, list);
  }
  list.issue();

  for (Lookup& lookup : lookups) {
    if (lookup.change == nat::ConnectionChange::kInsert) continue;
    lookup.slot = state.flow_index.find(lookup.hash, [](std::uint32_t /*slot*/) { return true; });
    if (lookup.slot == nat::kNoSlot) continue;
    list.add_write(state.connections.locate(lookup.slot));
    if (lookup.is_tcp) state.expiries.add_prefetches(lookup.slot, list);  // For a close.
  }
  list.issue();

  for (const Lookup& lookup : lookups) {
    if (lookup.change == nat::ConnectionChange::kRemove && lookup.slot != nat::kNoSlot)
      state.add_link_prefetches(state.connections.load(lookup.slot).row, list);
  }
  list.issue();
}

}  // namespace ftnat::recovery
