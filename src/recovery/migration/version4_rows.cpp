#include "recovery/migration/version4_rows.h"

#include "nat/state/row_links.h"

namespace ftnat::recovery::version4 {

namespace {

struct SubscriberRow {
  std::uint32_t sequence;
  std::uint32_t paired_address;
  nat::RateArrivals rate_arrivals_us;
};

struct ReservationRow {
  std::array<nat::ReservedPorts, 2> sets;
  BatchIndex unsynced_batch;
  nat::Tick active_tick;
  std::uint32_t has_reported_spare_blocks;
};

// Either old row has parts of both new ones, and another thread may have the other.
void restore_subscriber_part(nat::NatState& state, bool is_first_table, std::uint32_t index,
                             const std::uint8_t* bytes, BatchIndex batch) {
  const std::lock_guard guard(state.subscribers.get_derived(index).lock);
  nat::SubscriberRow row = state.subscribers.load(index).row;
  nat::SubscriberDetailRow details = state.subscriber_details.load(index).row;
  if (is_first_table) {
    const auto old_row = load_unaligned<SubscriberRow>(bytes);
    row.sequence = old_row.sequence;
    row.paired_address = old_row.paired_address;
    details.rate_arrivals_us = old_row.rate_arrivals_us;
  } else {
    const auto old_row = load_unaligned<ReservationRow>(bytes);
    row.first_set = old_row.sets[0];
    row.has_second_set = old_row.sets[1].bits != 0;
    details = {old_row.sets[1], old_row.unsynced_batch, old_row.active_tick,
               old_row.has_reported_spare_blocks, details.rate_arrivals_us};
  }
  state.subscribers.restore(index, row, batch);
  state.subscriber_details.restore(index, details, batch);
}

}  // namespace

bool restore_rows(nat::NatState& state, Bytes payload, BatchIndex batch) {
  constexpr std::size_t kRowOffset = 5;
  constexpr std::array<std::size_t, 7> kRowSizes{24, 48, 8, 48, 8, 8, 16};  // By table.
  while (!payload.empty()) {
    const std::uint8_t table_index = payload[0];
    if (table_index >= kRowSizes.size() || payload.size() < kRowOffset + kRowSizes[table_index]) return false;
    const auto slot = load_unaligned<std::uint32_t>(&payload[1]);
    std::array<std::uint8_t, log::kMaxRowBytes> row{};
    std::memcpy(row.data(), &payload[kRowOffset], kRowSizes[table_index]);
    payload = payload.subspan(kRowOffset + kRowSizes[table_index]);
    bool is_valid = false;
    state.visit_table(table_index, [&]<class Table>(Table& table, std::uint32_t end_slot) {
      is_valid = slot < end_slot;
      if (is_valid && table_index <= nat::kSubscriberDetailTable) {
        restore_subscriber_part(state, table_index == nat::kSubscriberTable, slot, row.data(), batch);
      } else if (is_valid && table_index == nat::kConnectionTable) {
        state.connections.restore(slot, add_filtering(state, load_unaligned<nat::Connection>(row.data())),
                                  batch);
      } else if (is_valid) {
        table.restore(slot, load_unaligned<typename Table::RowType>(row.data()), batch);
      }
    });
    if (!is_valid) return false;
  }
  return true;
}

bool count_connections(nat::NatState& state, std::size_t thread_count) {
  const nat::AddressRanges& numbering = state.get_numbering();
  const auto add_prefetch = [&](std::uint32_t slot, PrefetchList& list) {
    if (const std::uint32_t index = state.connections.load(slot).row.subscriber;
        index < numbering.get_count())
      list.add_write(state.subscribers.locate(index));
  };
  const auto count_row = [&](std::uint32_t slot, std::size_t /*thread_index*/) {
    const nat::Connection row = state.connections.load(slot).row;
    if (row.protocol == packet::Protocol::kNone) return true;
    if (numbering.find_index(row.get_local_endpoint(Side::kInside).address) != row.subscriber) return false;
    nat::SubscriberUsage& usage = state.subscribers.get_derived(row.subscriber);
    const std::lock_guard guard(usage.lock);
    usage.connection_count.add();
    return usage.connection_count.get() <= nat::kMaxConnectionsPerSubscriber;
  };
  if (!nat::process_in_parallel(0, state.get_connection_end_slot(), thread_count, {}, add_prefetch,
                                count_row))
    return false;
  std::uint32_t used_count = 0;
  for (std::uint32_t index = 0; index < numbering.get_count(); ++index)
    used_count += state.subscribers.get_derived(index).connection_count.get();
  state.slots.reset(state.get_connection_end_slot(), used_count);
  return true;
}

}  // namespace ftnat::recovery::version4
