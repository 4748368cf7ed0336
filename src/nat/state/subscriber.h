#pragma once

#include "log/row_table.h"

namespace ftnat::nat {

constexpr std::uint32_t kNoIndex = UINT32_MAX;

// An index in zero-filled memory, where zero means kNoIndex.
class OptionalIndex {
 public:
  [[nodiscard]] std::uint32_t get() const { return successor_.get() - 1; }
  void set(std::uint32_t index) { successor_.set(index + 1); }

 private:
  Relaxed<std::uint32_t> successor_;
};

struct SubscriberRow {
  std::uint32_t sequence;  // The number of records that it has ordered, modulo 2^32.
  // 1 + the index of the address for new mappings (RFC 6888 REQ-2); 0: none. Without a mapping it may change.
  std::uint32_t paired_address;
  // The theoretical arrival time of the connection rate limit (GCRA), by the Side that opens the connection.
  std::array<std::uint64_t, 2> rate_arrivals_us;
};

// `lock` covers the subscriber's row, these fields, its port blocks and mappings, and the keys and flags of
// its connections. A connection's own lock, which is taken second, covers its whole row.
struct SubscriberUsage {
  SpinLock lock;
  Relaxed<std::uint32_t> connection_count;
  Relaxed<std::uint32_t> unverified_count;  // Those of its connections with Connection::kUnverified.
  Relaxed<std::uint32_t> terminated_count;  // Those with Connection::kTerminated.
  Relaxed<std::uint32_t> port_count;
  Relaxed<std::uint32_t> block_count;
  OptionalIndex root_block;        // Of its BlockTree.
  std::uint32_t next_notice_tick;  // Rate-limits the events about its quota; decides nothing.
};

using SubscriberTable = log::RowTable<SubscriberRow, SubscriberUsage>;

// The tables of logged state, in the order that a snapshot scans them: those that need the most pre-images
// first.
enum TableIndex : std::uint8_t {
  kSubscriberTable,
  kReservationTable,
  kAddressTable,
  kConnectionTable,
  kBlockTable,
  kQuarantineTable,
  kCounterTable
};

}  // namespace ftnat::nat
