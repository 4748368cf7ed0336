// A subscriber has two rows. The first shares a cache line with the lock and the counts, and has all that
// most new connections need. The second has the rest (journal/subscriber-line.md).
#pragma once

#include "log/row_table.h"
#include "nat/policy/block_layout.h"
#include "nat/state/expiry_schedule.h"

namespace ftnat::nat {

// An index in zero-filled memory, where zero means kNoIndex.
class OptionalIndex {
 public:
  [[nodiscard]] std::uint32_t get() const { return successor_.get() - 1; }
  void set(std::uint32_t index) { successor_.set(index + 1); }

 private:
  Relaxed<std::uint32_t> successor_;
};

// A count for each protocol, in one word. One thread at a time changes it, and the sum is below 2^21.
class ProtocolCounts {
 public:
  [[nodiscard]] std::uint32_t get() const {
    constexpr std::uint64_t kEveryField =
        1 | std::uint64_t{1} << kBitCount | std::uint64_t{1} << 2 * kBitCount;
    return word_.get() * kEveryField >> 2 * kBitCount & kMask;
  }
  [[nodiscard]] std::uint32_t get(packet::Protocol protocol) const {
    return word_.get() >> to_quota_index(protocol) * kBitCount & kMask;
  }
  void add(packet::Protocol protocol, std::int64_t change) {
    word_.add(static_cast<std::uint64_t>(change) << to_quota_index(protocol) * kBitCount);
  }

 private:
  static constexpr unsigned kBitCount = 21;
  static constexpr std::uint32_t kMask = (1U << kBitCount) - 1;

  Relaxed<std::uint64_t> word_;
};

// One set of a subscriber's Reservations.
struct ReservedPorts {
  std::uint64_t bits;  // Ports of the group. 0: the set is empty.
  std::uint32_t group;
  std::uint32_t batch_low_bits;  // Of the batch that reserved them.

  // A batch that is not before the one that reserved them. row_batch is that of the SubscriberRow.
  [[nodiscard]] BatchIndex get_batch(BatchIndex row_batch) const {
    return row_batch - static_cast<std::uint32_t>((row_batch - batch_low_bits).get_value());
  }
};

struct SubscriberRow {
  std::uint32_t sequence;  // The number of records that it has ordered, modulo 2^32.
  // 1 + the index of the address for new mappings (RFC 6888 REQ-2); 0: none. Without a mapping it may change.
  std::uint32_t paired_address : 31;
  std::uint32_t has_second_set : 1;
  ReservedPorts first_set;

  // kNoIndex if there is none.
  [[nodiscard]] std::uint32_t get_paired_index() const { return paired_address - 1U; }
};
static_assert(sizeof(SubscriberRow) == 24);

// The theoretical arrival time of the connection rate limit (GCRA), by the Side that opens the connection.
using RateArrivals = std::array<std::uint64_t, 2>;

// It changes only together with the SubscriberRow. See Reservations for the first four.
struct SubscriberDetailRow {
  ReservedPorts second_set;
  BatchIndex unsynced_batch;
  Tick active_tick;
  std::uint32_t has_reported_spare_blocks;
  RateArrivals rate_arrivals_us;
};
static_assert(sizeof(SubscriberDetailRow) == 48);

// `lock` covers the subscriber's rows, these fields, its port blocks and mappings, and the keys and flags of
// its connections. A connection's own lock, which is taken second, covers its whole row.
struct SubscriberUsage {
  SpinLock lock;
  Relaxed<std::uint32_t> connection_count;
  ProtocolCounts verified_count;            // Those of its connections without Connection::kUnverified.
  ProtocolCounts port_count;                // Its bound ports.
  Relaxed<std::uint32_t> terminated_count;  // Its connections with Connection::kTerminated.
  OptionalIndex root_block;                 // Of its BlockTree.

  [[nodiscard]] std::uint32_t count_unverified() const {
    return connection_count.get() - verified_count.get();
  }
};

// What few connections need. Under the subscriber's lock.
struct SubscriberDetailUsage {
  std::uint32_t next_tick;           // Rate-limits the events about its quota; decides nothing.
  std::uint32_t untranslated_count;  // Its rows with Connection::kExempt or ConnectionKind::kRemoteHostRest.
};

using SubscriberTable = log::RowTable<SubscriberRow, SubscriberUsage>;
using SubscriberDetailTable = log::RowTable<SubscriberDetailRow, SubscriberDetailUsage>;

// The tables of logged state, in the order that a snapshot scans them: those that need the most pre-images
// first.
enum TableIndex : std::uint8_t {
  kSubscriberTable,
  kSubscriberDetailTable,
  kAddressTable,
  kConnectionTable,
  kBlockTable,
  kQuarantineTable,
  kCounterTable,
  kPrefixTable,
  kHostTable,
  kQuarantineDetailTable,
  kTableCount
};

}  // namespace ftnat::nat
