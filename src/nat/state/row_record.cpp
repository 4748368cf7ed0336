#include "nat/state/row_record.h"

#include "nat/state/row_changes.h"

namespace ftnat::nat {
namespace {

// Without the batches, which a reader replaces with the record's.
struct StoredReservations {
  std::array<std::uint64_t, 2> bits;
  std::array<std::uint32_t, 2> groups;
  Tick active_tick;
  std::uint32_t has_reported_spare_blocks;
};

struct StoredBlock {
  std::uint32_t block;
  BlockRow row;
  std::uint8_t clears_quarantine;
  std::uint8_t quarantines_used_ports;
  std::uint16_t has_next;
};

// The row from its deadline on.
using ConnectionWords = std::array<std::uint32_t, 8>;
constexpr unsigned kFirstAddedWord = 6;
constexpr std::size_t kConnectionWordsOffset = sizeof(Connection) - sizeof(ConnectionWords);

static_assert(kConnectionWordsOffset == offsetof(Connection, subscriber) + sizeof(Connection::subscriber));
static_assert(sizeof(StoredKey) == 12 && sizeof(StoredReservations) == 32 && sizeof(StoredBlock) == 16);
static_assert(kMaxRowRecordBytes == sizeof(RowRecordHeader) + sizeof(PoolAccess) + sizeof(SlotPart) +
                                        sizeof(StoredKey) + sizeof(Ipv4Address) + sizeof(ConnectionWords) +
                                        sizeof(std::uint32_t) + sizeof(RateArrivals) +
                                        sizeof(StoredReservations) +
                                        RowChanges::kMaxBlockCount * sizeof(StoredBlock));

// RowRecordHeader::subscriber and the bits above it.
std::uint32_t pack_subscriber_word(std::uint32_t subscriber, unsigned word_mask, bool has_slot,
                                   bool is_connection_event) {
  const unsigned bits =
      word_mask >> kFirstAddedWord | unsigned{is_connection_event} << 3 | unsigned{has_slot} << 5;
  return subscriber | bits << kSubscriberBitCount;
}

const std::uint8_t* locate_words(const Connection& connection) {
  return &get_object_bytes(connection)[kConnectionWordsOffset];
}

Reservations remove_reserved_port(Reservations row, std::uint16_t port, std::uint32_t port_block_size) {
  row.sets[0].bits &= ~(std::uint64_t{1} << (port - kFirstDynamicPort) % port_block_size % 64);
  row.remove_empty_sets();
  return row;
}

StoredReservations get_stored_form(const Reservations& row) {
  return {{row.sets[0].bits, row.sets[1].bits},
          {row.sets[0].group, row.sets[1].group},
          row.active_tick,
          row.has_reported_spare_blocks};
}

Reservations get_row(const StoredReservations& stored) {
  return {.sets = {{{stored.bits[0], stored.groups[0]}, {stored.bits[1], stored.groups[1]}}},
          .active_tick = stored.active_tick,
          .has_reported_spare_blocks = stored.has_reported_spare_blocks};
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
    connection_word_mask = writer.write_words(changes.old_connection, connection);
  }
  const SubscriberRow& subscriber = changes.subscriber;
  const SubscriberRow& old_subscriber = changes.old_subscriber;
  const bool has_paired_address = subscriber.paired_address != old_subscriber.paired_address;
  if (has_paired_address) writer.write_part(std::uint32_t{subscriber.paired_address});
  const unsigned rate_arrival_mask =
      writer.write_differences<RateArrivals>(&changes.old_rate_arrivals_us, &changes.rate_arrivals_us);
  const bool takes_reserved_port =
      changes.changes_reservations && is_insertion &&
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
                                         changes.is_connection_event),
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
  PartReader reader(get_bytes().subspan(header.get_key_end_offset()));
  Connection& connection = changes.connection;
  changes.connection_change = header.parts.connection_change;
  if (changes.connection_change != ConnectionChange::kNone && !decode_connection(state, changes))
    return false;
  auto words = load_unaligned<ConnectionWords>(locate_words(connection));
  reader.read_differences(header.parts.connection_word_mask | header.added_word_mask << kFirstAddedWord,
                          words);
  std::memcpy(reinterpret_cast<std::uint8_t*>(&connection) + kConnectionWordsOffset, &words, sizeof words);

  changes.subscriber_index = header.subscriber;
  if (changes.is_ordered_by_row) {
    const RowRecordParts expected_parts{.connection_change = ConnectionChange::kUpdate,
                                        .has_outside_key = header.parts.has_outside_key,
                                        .connection_word_mask = header.parts.connection_word_mask};
    return std::memcmp(&header.parts, &expected_parts, sizeof expected_parts) == 0 &&
           connection.flags == changes.old_connection.flags && !reader.has_overrun();
  }
  changes.subscriber = changes.old_subscriber = state.subscribers.load(header.subscriber).row;
  changes.subscriber.sequence = header.subscriber_sequence + 1;
  if (header.parts.has_paired_address) changes.subscriber.paired_address = reader.read_part<std::uint32_t>();
  if (header.parts.rate_arrival_mask != 0) {
    changes.rate_arrivals_us = changes.old_rate_arrivals_us =
        state.subscriber_details.load(header.subscriber).row.rate_arrivals_us;
    reader.read_differences(header.parts.rate_arrival_mask, changes.rate_arrivals_us);
  }

  if (header.has_slot && header.parts.takes_reserved_port && !header.parts.has_reservations &&
      std::popcount(changes.subscriber.first_set.bits) > 1) {
    changes.load_first_set();
    changes.has_unsynced_port = connection.has_flag(Connection::kWaitsForDisk);
    changes.reservations =
        remove_reserved_port(changes.reservations, connection.get_local_endpoint(Side::kOutside).port,
                             state.layout.port_block_size);
  } else if (header.parts.takes_reserved_port || header.parts.has_reservations) {
    changes.changes_reservations = changes.has_unsynced_port = true;
    changes.old_reservations = state.load_reservations(header.subscriber).row;
    changes.reservations = header.parts.has_reservations
                               ? get_row(reader.read_part<StoredReservations>())
                               : remove_reserved_port(changes.old_reservations,
                                                      connection.get_local_endpoint(Side::kOutside).port,
                                                      state.layout.port_block_size);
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
