// Parses a snapshot for a given state, without changing the state. Invalid input throws SnapshotError.
#pragma once

#include "recovery/snapshot_scanner.h"

namespace ftnat::recovery {

SnapshotError describe_invalid_chunk(std::uint64_t index);

// Parses a start chunk, and checks that the snapshot fits the tables of `state`.
SnapshotInfo read_snapshot_info(const nat::NatState& state, Bytes start_chunk);
// Compiles the policy of a start chunk that read_snapshot_info() has accepted.
std::shared_ptr<nat::Policy> read_snapshot_policy(const nat::NatState& state, Bytes start_chunk);
nat::StagedRules read_staged_rules(Bytes start_chunk);

// Calls read_rows(payload) for each rows chunk of a whole snapshot, on several threads. It returns false if
// the payload is invalid.
void read_row_chunks(Bytes snapshot, std::size_t thread_count, std::span<const int> cpus,
                     const std::function<bool(Bytes)>& read_rows);

// Calls visit(table_index, table, end_slot, slot, row_bytes) for each entry of a rows chunk. Returns false if
// an entry is truncated or of no table, or once visit() does.
template <class Visitor>
bool visit_entries(nat::NatState& state, Bytes payload, Visitor visit) {
  constexpr std::size_t kRowOffset = 1 + sizeof(std::uint32_t);
  while (!payload.empty()) {
    const std::uint8_t table_index = payload[0];
    std::size_t run_bytes = 0;  // Of the consecutive entries of this table.
    state.visit_table(table_index, [&]<class Table>(Table& table, std::uint32_t end_slot) {
      constexpr std::size_t kEntryBytes = kRowOffset + sizeof(typename Table::RowType);
      const std::uint8_t* entry = payload.data();
      for (std::size_t count = payload.size() / kEntryBytes; count != 0 && entry[0] == table_index;
           --count, entry += kEntryBytes) {
        if (!visit(table_index, table, end_slot, load_unaligned<std::uint32_t>(entry + 1),
                   entry + kRowOffset))
          return;
      }
      run_bytes = entry - payload.data();
    });
    if (run_bytes == 0) return false;
    payload = payload.subspan(run_bytes);
  }
  return true;
}

}  // namespace ftnat::recovery
