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
                                        sizeof(StoredKey) + 2 * sizeof(Ipv4Address) + sizeof(Ipv6Identity) +
                                        sizeof(ConnectionWords) + sizeof(std::uint32_t) +
                                        sizeof(RateArrivals) + sizeof(StoredReservations) +
                                        RowChanges::kMaxBlockCount * sizeof(StoredBlock));

inline const std::uint8_t* locate_words(const Connection& connection) {
  return &get_object_bytes(connection)[kConnectionWordsOffset];
}

// The size of the ConnectionWords in `mask`.
inline std::size_t count_word_bytes(unsigned mask) {
  constexpr std::uint64_t kBitCounts = 0x4332'3221'3221'2110;  // Of each 4-bit value.
  return ((kBitCounts >> mask % 16 * 4 & 15) + (kBitCounts >> mask / 16 * 4 & 15)) * sizeof(std::uint32_t);
}

// Replaces the ConnectionWords in `mask` with those at `data`, which is at least 8 bytes into a record. It
// has no branch, since the masks are unpredictable, and works on pairs of words, since the row is copied in
// those.
[[gnu::always_inline]] inline void read_connection_words(const std::uint8_t* data, unsigned mask,
                                                         Connection& connection) {
  struct PairChange {
    std::uint64_t changed_bits;
    std::uint32_t size_bytes;
    std::uint32_t shift;
  };
  static constexpr std::array<PairChange, 4> kChanges{
      {{0, 0, 0}, {UINT32_MAX, 4, 32}, {~std::uint64_t{UINT32_MAX}, 4, 0}, {UINT64_MAX, 8, 0}}};
  auto pairs = std::bit_cast<std::array<std::uint64_t, sizeof(Connection) / 8>>(connection);
#pragma GCC unroll 4
  for (std::size_t index = kConnectionWordsOffset / 8; index < pairs.size(); ++index, mask /= 4) {
    const PairChange& change = kChanges[mask % 4];
    data += change.size_bytes;
    const std::uint64_t pair = load_unaligned<std::uint64_t>(data - 8) >> change.shift;
    pairs[index] ^= (pairs[index] ^ pair) & change.changed_bits;
  }
  connection = std::bit_cast<Connection>(pairs);
}

// Removes the connection's external port from `set`. Returns false if that lacks it, or has no other.
inline bool take_port_from_first_set(const NatState& state, const Connection& connection,
                                     ReservedPorts& set) {
  const PortPool& pool = state.pool;
  const Endpoint external = connection.get_local_endpoint(Side::kOutside);
  const std::uint32_t block = state.get_policy().find_block(external);
  const std::uint32_t offset = (external.port - kFirstDynamicPort) % pool.get_block_size(block);
  const std::uint64_t old_bits = set.bits;
  set.bits &= ~(std::uint64_t{1} << offset % 64);
  return (block != kNoIndex) & (set.group == pool.get_first_group(block) + offset / 64) &
         (set.bits != old_bits) & (set.bits != 0);
}

inline Reservations remove_reserved_port(Reservations row, std::uint16_t port,
                                         std::uint32_t port_block_size) {
  row.sets[0].bits &= ~(std::uint64_t{1} << (port - kFirstDynamicPort) % port_block_size % 64);
  row.remove_empty_sets();
  return row;
}

}  // namespace ftnat::nat
