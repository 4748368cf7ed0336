// What the encoder and the decoder of row records share: the parts that follow a record's key.
#pragma once

#include "nat/state/row_changes.h"

namespace ftnat::nat {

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

inline const std::uint8_t* locate_words(const Connection& connection) {
  return &get_object_bytes(connection)[kConnectionWordsOffset];
}

inline Reservations remove_reserved_port(Reservations row, std::uint16_t port,
                                         std::uint32_t port_block_size) {
  row.sets[0].bits &= ~(std::uint64_t{1} << (port - kFirstDynamicPort) % port_block_size % 64);
  row.remove_empty_sets();
  return row;
}

}  // namespace ftnat::nat
