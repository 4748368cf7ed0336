#include "recovery/state_copy.h"

#include <fmt/format.h>

#include "nat/state/row_links.h"
#include "recovery/slot_numbering.h"
#include "recovery/snapshot_format.h"
#include "recovery/snapshot_scanner.h"

namespace ftnat::recovery {

bool copy_state(nat::NatState& source, LogPosition position, nat::NatState& destination,
                const ReplayOptions& options) {
  const std::uint64_t connection_count = source.slots.get_used_count();
  if (connection_count > destination.layout.max_connections) {
    throw TableTooSmallError(
        fmt::format("the saved state has {} connections, more than nat.max_connections = {}",
                    connection_count, destination.layout.max_connections),
        source.layout.max_connections);
  }
  if (!source.share_policy()) return false;
  // Not the end slot, which differs between nodes.
  std::uint32_t used_end_slot = source.get_connection_end_slot();
  while (used_end_slot > 1 && log::is_unused_row(source.connections.load(used_end_slot - 1).row))
    --used_end_slot;
  const bool needs_other_slots = used_end_slot > destination.connections.get_slot_count();
  if (needs_other_slots) renumber_slots(source, position, options);
  const auto policy = source.get_policy().copy_with(destination.layout, [](nat::PolicyData&) {});
  policy->set_batch(source.get_policy().get_batch());
  destination.install_policy(policy);
  destination.rule_stage.set_rules(source.rule_stage.get_rules());
  destination.slots.extend_to(needs_other_slots ? connection_count + 1 : used_end_slot);
  for (std::uint32_t index = 0; index < source.counters.get_slot_count(); ++index)
    destination.counters.restore(index, source.counters.load(index));
  for (const nat::TableIndex table_index : nat::kLinkOrder) {
    source.visit_table(table_index, [&]<class Table>(const Table& table, std::uint32_t end_slot) {
      destination.visit_table(table_index, [&]<class Copy>(Copy& copy, std::uint32_t) {
        if constexpr (std::same_as<Table, Copy> && !std::same_as<Table, nat::CounterTable>) {
          for (std::uint32_t slot = 0; slot < end_slot; ++slot) {
            const auto [row, batch] = table.load(slot);
            if (!log::is_unused_row(row)) copy.restore(slot, row, batch);
          }
        }
      });
    });
  }
  destination.bindings.snapshot_batch.set(source.bindings.snapshot_batch.get());
  if (!destination.rebuild_derived_state(options.thread_count, options.cpus))
    throw SnapshotError("its rows contradict each other");
  return needs_other_slots;
}

}  // namespace ftnat::recovery
