// RowRecordView::decode_changes().
#include "nat/state/row_record_parts.h"

namespace ftnat::nat {
namespace {

Reservations get_row(const StoredReservations& stored) {
  return {.sets = {{{stored.bits[0], stored.groups[0]}, {stored.bits[1], stored.groups[1]}}},
          .active_tick = stored.active_tick,
          .has_reported_spare_blocks = stored.has_reported_spare_blocks};
}

// A set whose ports were all reserved before keeps its batch, so that they need not wait for the disks again.
void keep_old_batches(RowChanges& changes) {
  for (ReservedPorts& set : changes.reservations.sets) {
    const auto& old_sets = changes.old_reservations.sets;
    const auto* old_set = std::ranges::find_if(old_sets, [&set](const ReservedPorts& candidate) {
      return candidate.group == set.group && (set.bits & ~candidate.bits) == 0;
    });
    if (set.bits == 0 || old_set == old_sets.end()) return;
    set.batch_low_bits = old_set->batch_low_bits;
    ++changes.first_new_set;
  }
}

class PartReader {
 public:
  explicit PartReader(Bytes bytes) : rest_(bytes) {}

  // Returns zeros beyond the end.
  template <class Value>
  Value read_part() {
    has_overrun_ |= rest_.size() < sizeof(Value);
    if (has_overrun_) return {};
    return load_unaligned<Value>(std::exchange(rest_, rest_.subspan(sizeof(Value))).data());
  }
  template <class Value, std::size_t Count>
  void read_differences(unsigned mask, std::array<Value, Count>& values) {
    for (; mask != 0; mask &= mask - 1) values[std::countr_zero(mask)] = read_part<Value>();
  }
  [[nodiscard]] bool has_overrun() const { return has_overrun_; }

 private:
  Bytes rest_;
  bool has_overrun_ = false;
};

}  // namespace

// All but the words that the record stores.
bool RowRecordView::decode_connection(const NatState& state, RowChanges& changes) const {
  const RowRecordHeader& header = get_header();
  const bool is_insertion = changes.connection_change == ConnectionChange::kInsert;
  if (header.has_slot) {
    changes.slot = get_slot_part().slot;
    changes.is_replayed = true;
    changes.is_ordered_by_row = get_slot_part().is_ordered_by_row != 0;
  } else if (!is_insertion) {
    changes.slot = state.find_connection(get_key(state.get_numbering())).slot;
  }
  changes.old_connection = state.connections.load(changes.slot).row;
  if (is_insertion) {
    changes.connection = get_inserted_keys(state.get_numbering());
  } else {
    changes.connection = changes.old_connection;
    changes.connection.flags = header.has_slot
                                   ? get_slot_part().flags
                                   : load_unaligned<StoredKey>(data_ + header.get_key_offset()).flags;
  }
  return is_insertion == (changes.old_connection.protocol == packet::Protocol::kNone);
}

bool RowRecordView::decode_changes(const NatState& state, RowChanges& changes) const {
  const RowRecordHeader& header = get_header();
  Connection& connection = changes.connection;
  changes.connection_change = header.parts.connection_change;
  if (changes.connection_change != ConnectionChange::kNone && !decode_connection(state, changes))
    return false;
  const std::size_t word_bytes = count_word_bytes(header.get_word_mask());
  if (header.get_key_end_offset() + word_bytes > get_bytes().size()) return false;
  read_connection_words(data_ + header.get_key_end_offset(), header.get_word_mask(), connection);
  PartReader reader(get_bytes().subspan(header.get_key_end_offset() + word_bytes));

  changes.subscriber_index = header.subscriber;
  if (changes.is_ordered_by_row) {
    return changes.connection_change == ConnectionChange::kUpdate && is_plain() &&
           connection.flags == changes.old_connection.flags;
  }
  changes.subscriber = changes.old_subscriber = state.subscribers.load(header.subscriber).row;
  changes.subscriber.sequence = header.subscriber_sequence + 1;
  if (header.parts.has_paired_address) changes.subscriber.paired_address = reader.read_part<std::uint32_t>();
  if (header.parts.rate_arrival_mask != 0) {
    changes.rate_arrivals_us = changes.old_rate_arrivals_us =
        state.subscriber_details.load(header.subscriber).row.rate_arrivals_us;
    reader.read_differences(header.parts.rate_arrival_mask, changes.rate_arrivals_us);
  }

  // The flag is younger than the records without a slot.
  changes.has_unsynced_port = changes.connection_change == ConnectionChange::kInsert &&
                              (connection.has_flag(Connection::kWaitsForDisk) || !header.has_slot);
  const std::uint64_t first_bits = changes.subscriber.first_set.bits;
  if (header.has_slot && header.parts.takes_reserved_port && !header.parts.has_reservations &&
      (first_bits & (first_bits - 1)) != 0) {
    changes.load_first_set();
    if (!take_port_from_first_set(state, connection, changes.reservations.sets[0])) return false;
  } else if (header.parts.takes_reserved_port || header.parts.has_reservations) {
    changes.changes_reservations = true;
    changes.old_reservations = state.load_reservations(header.subscriber).row;
    changes.reservations =
        header.parts.has_reservations
            ? get_row(reader.read_part<StoredReservations>())
            : remove_reserved_port(changes.old_reservations,
                                   connection.get_local_endpoint(Side::kOutside).port,
                                   state.pool.get_group_block_size(changes.old_subscriber.first_set.group));
    keep_old_batches(changes);
  }
  for (bool has_next = header.parts.has_blocks; has_next;) {
    if (changes.block_count == changes.blocks.size()) return false;
    const auto stored = reader.read_part<StoredBlock>();
    changes.blocks[changes.block_count++] = {stored.block, stored.row, stored.clears_quarantine != 0,
                                             stored.quarantines_used_ports != 0};
    has_next = stored.has_next != 0;
  }
  return !reader.has_overrun();
}

}  // namespace ftnat::nat
