// Keeps the derived state in step with rows that come from a snapshot, not from a Transaction.
//
// A slot changes from `before` to `after` in two steps: unlink_row() under the old policy, and link_row()
// once `after` is stored and the new policy is installed. Every unlink precedes every link, since a port may
// have moved from one slot to another. Both return false if the rows contradict each other; the state is then
// unusable. Threads may work on different slots of one table at the same time.
#pragma once

#include "base/background_yield.h"
#include "nat/state/state.h"

namespace ftnat::nat {

// Every table but the counters. A row refers only to earlier tables, so tables are unlinked in reverse.
inline constexpr std::array kLinkOrder = {
    kSubscriberTable,       kSubscriberDetailTable, kAddressTable, kBlockTable,     kQuarantineTable,
    kQuarantineDetailTable, kPrefixTable,           kHostTable,    kConnectionTable};

bool unlink_row(NatState& state, std::uint32_t slot, const BlockRow& before, const BlockRow& after);
bool link_row(NatState& state, std::uint32_t slot, const BlockRow& before, const BlockRow& after);
// Adds the lines that linking or unlinking `row` needs, if the slot's other version is `other`.
void add_row_prefetches(const NatState& state, const BlockRow& row, const BlockRow& other,
                        PrefetchList& list);

inline bool unlink_row(NatState&, std::uint32_t, const QuarantineRow&, const QuarantineRow&) { return true; }
bool link_row(NatState& state, std::uint32_t slot, const QuarantineRow& before, const QuarantineRow& after);
inline void add_row_prefetches(const NatState&, const QuarantineRow&, const QuarantineRow&, PrefetchList&) {}

inline bool unlink_row(NatState&, std::uint32_t, const QuarantineDetailRow&, const QuarantineDetailRow&) {
  return true;
}
bool link_row(NatState& state, std::uint32_t slot, const QuarantineDetailRow& before,
              const QuarantineDetailRow& after);
inline void add_row_prefetches(const NatState&, const QuarantineDetailRow&, const QuarantineDetailRow&,
                               PrefetchList&) {}

bool unlink_row(NatState& state, std::uint32_t slot, const PrefixRow& before, const PrefixRow& after);
bool link_row(NatState& state, std::uint32_t slot, const PrefixRow& before, const PrefixRow& after);
inline void add_row_prefetches(const NatState&, const PrefixRow&, const PrefixRow&, PrefetchList&) {}

bool unlink_row(NatState& state, std::uint32_t slot, const HostRow& before, const HostRow& after);
bool link_row(NatState& state, std::uint32_t slot, const HostRow& before, const HostRow& after);
void add_row_prefetches(const NatState& state, const HostRow& row, const HostRow& other, PrefetchList& list);

// These two are for used rows.
bool is_valid_row(const PrefixRow& row);
bool is_in_own_prefix(const NatState& state, const HostRow& row);

// False if it has a value that docs/internals/disk-format.md reserves for a later format level.
inline bool is_supported_row(const Connection& row) {
  return (row.kind <= ConnectionKind::kSharedPortless ||
          (row.kind == ConnectionKind::kPcpMapping && row.has_flag(Connection::kWaitsForDisk)) ||
          (row.kind == ConnectionKind::kRemoteHostRest && row.flags == Connection::kTerminated)) &&
         row.get_filtering() <= Filtering::kEndpointIndependent && row.is_pinned <= row.has_unconfirmed_reset;
}

// Release 0.5.0 rejects a record that changes a row's filtering.
inline bool can_change_filtering(const Policy& policy) { return policy.get_data().format_level >= 1; }

// Release 0.5.0 rejects a ConnectionKind::kRemoteHostRest.
inline bool has_rest_rows(const Policy& policy) { return policy.get_data().format_level >= 1; }

// Whether the two rows have the same entries in the flow index, the mappings and the pool.
inline bool is_same_flow(const Connection& left, const Connection& right) {
  constexpr std::uint8_t kMappingFlags = Connection::kStatic | Connection::kExempt | Connection::kExtended;
  return left.has_key(right.get_key(Side::kInside)) && left.has_key(right.get_key(Side::kOutside)) &&
         left.subscriber == right.subscriber && left.kind == right.kind &&
         ((left.flags ^ right.flags) & kMappingFlags) == 0;
}

// What a used row needs whatever the other connections are.
inline bool is_valid_in_slot(const NatState& state, std::uint32_t slot, const Connection& row) {
  return slot != kNoSlot && is_supported_row(row) &&
         state.find_subscriber(row.get_local_endpoint(Side::kInside).address) == row.subscriber;
}

bool is_valid_shared_portless(const NatState& state, const Connection& connection);

// Whether the connection's external endpoint is its inside endpoint's, and no other's (P3).
inline bool has_valid_mapping(const NatState& state, const Connection& connection,
                              std::uint32_t taken_block) {
  const Endpoint inside = connection.get_local_endpoint(Side::kInside);
  const Endpoint external = connection.get_local_endpoint(Side::kOutside);
  if (connection.holds_remote_host()) [[unlikely]]
    return is_valid_shared_portless(state, connection);
  if (connection.has_flag(Connection::kExempt)) return external == inside;
  const auto mapping = state.get_policy().find_static_mapping(Side::kInside, connection.protocol, inside);
  if (mapping || connection.has_flag(Connection::kStatic))
    return mapping && connection.has_flag(Connection::kStatic) && mapping->external == external;
  if (!packet::is_translated_protocol(connection.protocol)) return false;
  if (const auto existing = state.mappings.find(get_mapping_key(connection))) return *existing == external;
  const std::uint32_t block = state.get_policy().find_block(external);
  return block != kNoIndex &&
         (block == taken_block || state.pool.get_owner(block) == connection.subscriber) &&
         !state.pool.is_port_used(block, external.port);
}

// Whether the inside address is the ID of a host of the connection's subscriber exactly if it should be one.
inline bool has_valid_host(const NatState& state, const Connection& connection) {
  const Ipv4Address address = connection.get_local_endpoint(Side::kInside).address;
  if (!connection.has_flag(Connection::kExtended)) [[likely]]
    return !is_ipv6_id(address);
  return is_host_id(address) && state.find_subscriber(address) == connection.subscriber &&
         !connection.has_flag(Connection::kStatic | Connection::kExempt);
}

// Whether a new connection agrees with the other rows of its subscriber, whose lock the caller holds. The
// subscriber is about to own taken_block too.
inline bool can_link_connection(const NatState& state, const Connection& connection,
                                std::uint32_t taken_block = kNoIndex) {
  return connection.protocol != packet::Protocol::kNone &&
         state.subscribers.get_derived(connection.subscriber).connection_count.get() <
             kMaxConnectionsPerSubscriber &&
         has_valid_host(state, connection) && has_valid_mapping(state, connection, taken_block);
}

// The same for one that a record inserts: no other connection has its key either.
inline bool can_insert_connection(const NatState& state, const Connection& connection,
                                  std::uint32_t taken_block = kNoIndex) {
  return can_link_connection(state, connection, taken_block) &&
         state.find_connection(connection.get_key(Side::kInside)).slot == kNoSlot;
}

bool unlink_row(NatState& state, std::uint32_t slot, const Connection& before, const Connection& after);
bool link_row(NatState& state, std::uint32_t slot, const Connection& before, const Connection& after);
void add_row_prefetches(const NatState& state, const Connection& row, const Connection& other,
                        PrefetchList& list);

// The rows from which nothing is derived.
template <class Row>
concept UnlinkedRow = std::same_as<Row, SubscriberRow> || std::same_as<Row, SubscriberDetailRow> ||
    std::same_as<Row, AddressRow>;

template <class Table>
concept LinkedTable = !std::same_as<Table, CounterTable> && !UnlinkedRow<typename Table::RowType>;

// Calls prefetch(index, list), and later process(index, thread_index), for each index in [begin, end).
// Returns false once a process() does.
template <class Prefetch, class Process>
bool process_in_parallel(std::size_t begin, std::size_t end, std::size_t thread_count,
                         std::span<const int> cpus, Prefetch prefetch, Process process) {
  constexpr std::size_t kSliceSize = 2048;
  constexpr std::size_t kPrefetchCount = 128;  // Prefetched together.
  std::atomic<std::size_t> next_start = begin;
  std::atomic<bool> is_valid = true;
  run_on_threads(std::min(thread_count, (end - begin) / kSliceSize + 1), cpus, [&](std::size_t thread_index) {
    for (std::size_t start = 0; is_valid && (start = next_start.fetch_add(kSliceSize)) < end;) {
      const std::size_t slice_end = std::min(start + kSliceSize, end);
      PrefetchList list;
      for (std::size_t group = start; group < slice_end; group += kPrefetchCount) {
        yield_to_foreground();
        const std::size_t group_end = std::min(group + kPrefetchCount, slice_end);
        for (std::size_t index = group; index < group_end; ++index) prefetch(index, list);
        list.issue();
        for (std::size_t index = group; index < group_end; ++index) {
          if (!process(index, thread_index)) is_valid = false;
        }
      }
    }
  });
  return is_valid;
}

}  // namespace ftnat::nat
