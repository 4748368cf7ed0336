#include "nat/state/row_record.h"

#include "nat/state/row_record_parts.h"

namespace ftnat::nat {
namespace {

// RowRecordHeader::subscriber and the bits above it.
std::uint32_t pack_subscriber_word(std::uint32_t subscriber, unsigned word_mask, bool has_slot,
                                   bool is_connection_event, bool has_host_id = false) {
  const unsigned bits = word_mask >> kFirstAddedWord | unsigned{has_host_id} << 2 |
                        unsigned{is_connection_event} << 3 | unsigned{has_slot} << 5;
  return subscriber | bits << kSubscriberBitCount;
}

StoredReservations get_stored_form(const Reservations& row) {
  return {{row.sets[0].bits, row.sets[1].bits},
          {row.sets[0].group, row.sets[1].group},
          row.active_tick,
          row.has_reported_spare_blocks};
}

bool has_same_stored_form(const Reservations& left, const Reservations& right) {
  return (left.sets[0].bits == right.sets[0].bits) & (left.sets[1].bits == right.sets[1].bits) &
         (left.sets[0].group == right.sets[0].group) & (left.sets[1].group == right.sets[1].group) &
         (left.active_tick == right.active_tick) &
         (left.has_reported_spare_blocks == right.has_reported_spare_blocks);
}

class PartWriter {
 public:
  explicit PartWriter(std::uint8_t* output) : output_(output) {}

  // Always writes, and keeps the bytes only if is_present: the packets' mix would mispredict a branch.
  template <class Value>
  bool write_part(const Value& value, bool is_present = true) {
    std::memcpy(output_, &value, sizeof value);
    output_ += std::size_t{is_present} * sizeof value;
    return is_present;
  }
  // For a struct that is built here: copying it whole would wait for the narrow stores that had just built
  // it.
  template <class... Fields>
  void write_fields(Fields... fields) {
    (write_part(fields), ...);
  }
  // Writes the elements in which two Arrays differ, and returns their mask. It reads them in place.
  template <class Array>
  [[gnu::always_inline]] unsigned write_differences(const void* old_array, const void* array) {
    using Value = typename Array::value_type;
    unsigned mask = 0;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < std::tuple_size_v<Array>; ++index) {
      const auto load_element = [index](const void* data) {
        return load_unaligned<Value>(static_cast<const std::uint8_t*>(data) + index * sizeof(Value));
      };
      mask |= unsigned{write_part(load_element(array), load_element(array) != load_element(old_array))}
              << index;
    }
    return mask;
  }
  void write_slot(std::uint32_t slot, std::uint16_t order, std::uint8_t flags, bool is_ordered_by_row) {
    write_fields(slot, order, flags, std::uint8_t{is_ordered_by_row});
  }
  // A StoredKey and the external address.
  void write_key(const Connection& row) {
    write_fields(row.remote_address, row.remote_port, row.protocol, row.flags, row.local_ports[0],
                 row.local_ports[1], row.get_local_endpoint(Side::kOutside).address);
  }
  // Returns the mask of the ConnectionWords.
  [[gnu::always_inline]] unsigned write_words(const Connection& before, const Connection& after) {
    return write_differences<ConnectionWords>(locate_words(before), locate_words(after));
  }
  [[nodiscard]] const std::uint8_t* get_end() const { return output_; }

 private:
  std::uint8_t* output_;
};

}  // namespace

std::size_t encode_row_record(const RowChanges& changes, Side key_side, const PoolAccess* pool_access,
                              std::uint32_t port_block_size, std::uint8_t* output) {
  PartWriter writer(output + sizeof(RowRecordHeader));
  if (pool_access != nullptr) writer.write_part(*pool_access);
  const Connection& connection = changes.connection;
  const Endpoint external = connection.get_local_endpoint(Side::kOutside);
  const bool is_insertion = changes.connection_change == ConnectionChange::kInsert;
  unsigned connection_word_mask = 0;
  const bool has_slot = changes.connection_change != ConnectionChange::kNone;
  if (has_slot) {
    writer.write_slot(changes.slot, is_insertion ? changes.slot_age : changes.old_connection.sequence,
                      connection.flags, changes.is_ordered_by_row);
    if (is_insertion || changes.is_connection_event) writer.write_key(connection);
  }
  const bool has_host_id = changes.identity.prefix_length != 0;
  if (has_host_id) [[unlikely]] {
    writer.write_part(connection.get_local_endpoint(Side::kInside).address);
    writer.write_part(changes.identity, pool_access != nullptr || changes.is_connection_event);
  } else {
    writer.write_part(connection.get_local_endpoint(Side::kInside).address, changes.is_connection_event);
  }
  if (has_slot) connection_word_mask = writer.write_words(changes.old_connection, connection);
  const SubscriberRow& subscriber = changes.subscriber;
  const SubscriberRow& old_subscriber = changes.old_subscriber;
  const bool has_paired_address = subscriber.paired_address != old_subscriber.paired_address;
  if (has_paired_address) writer.write_part(std::uint32_t{subscriber.paired_address});
  const unsigned rate_arrival_mask =
      writer.write_differences<RateArrivals>(&changes.old_rate_arrivals_us, &changes.rate_arrivals_us);
  const bool takes_reserved_port =
      changes.changes_reservations && is_insertion &&
      (changes.old_reservations.sets[0].bits == 0 ||
       !has_same_stored_form(changes.old_reservations, changes.reservations)) &&
      has_same_stored_form(remove_reserved_port(changes.old_reservations, external.port, port_block_size),
                           changes.reservations);
  const bool has_reservations = changes.changes_reservations && !takes_reserved_port;
  if (has_reservations) writer.write_part(get_stored_form(changes.reservations));
  for (const BlockChange& change : changes.get_blocks()) {
    writer.write_part(StoredBlock{change.block, change.row, change.clears_quarantine,
                                  change.quarantines_used_ports, &change != &changes.get_blocks().back()});
  }
  const RowRecordParts parts{.has_pool_access = pool_access != nullptr,
                             .connection_change = changes.connection_change,
                             .has_outside_key = key_side == Side::kOutside,
                             .connection_word_mask = static_cast<std::uint16_t>(connection_word_mask),
                             .has_paired_address = has_paired_address,
                             .rate_arrival_mask = static_cast<std::uint16_t>(rate_arrival_mask),
                             .takes_reserved_port = takes_reserved_port,
                             .has_reservations = has_reservations,
                             .has_blocks = changes.block_count != 0};
  PartWriter(output + offsetof(RowRecordHeader, parts))
      .write_fields(parts,
                    pack_subscriber_word(changes.subscriber_index, connection_word_mask, has_slot,
                                         changes.is_connection_event, has_host_id),
                    changes.is_ordered_by_row ? 0 : changes.old_subscriber.sequence);
  return writer.get_end() - output;
}

std::size_t encode_update_row_record(const Connection& before, const Connection& after, Side key_side,
                                     std::uint32_t slot, std::uint8_t* output) {
  PartWriter writer(output + sizeof(RowRecordHeader));
  writer.write_slot(slot, before.sequence, after.flags, /*is_ordered_by_row=*/true);
  const unsigned word_mask = writer.write_words(before, after);
  if (word_mask == 0) return 0;
  const RowRecordParts parts{.connection_change = ConnectionChange::kUpdate,
                             .has_outside_key = key_side == Side::kOutside,
                             .connection_word_mask = static_cast<std::uint16_t>(word_mask)};
  PartWriter(output + offsetof(RowRecordHeader, parts))
      .write_fields(parts, pack_subscriber_word(after.subscriber, word_mask, true, false), std::uint32_t{0});
  return writer.get_end() - output;
}

[[gnu::flatten]] std::size_t encode_insertion_row_record(const PlainInsertion& insertion,
                                                         std::uint8_t* output) {
  static constexpr Connection kUnusedRow{};
  const Connection& connection = insertion.connection;
  PartWriter writer(output + sizeof(RowRecordHeader));
  writer.write_slot(insertion.slot, insertion.slot_age, connection.flags, /*is_ordered_by_row=*/false);
  writer.write_key(connection);
  const bool has_host_id = connection.has_flag(Connection::kExtended);
  writer.write_part(connection.get_local_endpoint(Side::kInside).address, connection.is_logged | has_host_id);
  const unsigned word_mask = writer.write_words(kUnusedRow, connection);
  const bool has_rate_arrival = writer.write_part(insertion.rate_arrival_us, insertion.rate_arrival_us != 0);
  const RowRecordParts parts{
      .connection_change = ConnectionChange::kInsert,
      .connection_word_mask = static_cast<std::uint16_t>(word_mask),
      .rate_arrival_mask = static_cast<std::uint16_t>(has_rate_arrival << to_index(Side::kInside)),
      .takes_reserved_port = insertion.takes_reserved_port};
  PartWriter(output + offsetof(RowRecordHeader, parts))
      .write_fields(
          parts,
          pack_subscriber_word(connection.subscriber, word_mask, true, connection.is_logged, has_host_id),
          insertion.subscriber_sequence);
  return writer.get_end() - output;
}

[[gnu::flatten]] std::size_t encode_removal_row_record(const PlainRemoval& removal, std::uint8_t* output) {
  const Connection& connection = removal.connection;
  PartWriter writer(output + sizeof(RowRecordHeader));
  writer.write_slot(removal.slot, connection.sequence, connection.flags, /*is_ordered_by_row=*/false);
  const bool has_block =
      writer.write_part(StoredBlock{removal.block, removal.block_row}, removal.block != kNoIndex);
  const RowRecordParts parts{.connection_change = ConnectionChange::kRemove, .has_blocks = has_block};
  PartWriter(output + offsetof(RowRecordHeader, parts))
      .write_fields(parts, pack_subscriber_word(connection.subscriber, 0, true, false),
                    removal.subscriber_sequence);
  return writer.get_end() - output;
}

}  // namespace ftnat::nat
