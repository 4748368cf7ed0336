#include "recovery/state_copy.h"

#include <fmt/format.h>

#include "nat/state/row_links.h"

namespace ftnat::recovery {

void copy_state(nat::NatState& source, nat::NatState& destination, const ReplayOptions& options) {
  const std::uint64_t connection_count = source.slots.get_used_count();
  if (connection_count > destination.layout.max_connections) {
    throw TableTooSmallError(fmt::format(
        "the saved state has {} connections, more than nat.max_connections = {}, and no peer is a primary "
        "with "
        "that value; raise it, or remove the directory \"state\" in the data directory to start without them",
        connection_count, destination.layout.max_connections));
  }
  const auto policy = source.share_policy();
  if (!policy) return;
  destination.install_policy(policy);
  destination.rule_stage.set_rules(source.rule_stage.get_rules());
  destination.extend_loaded_slots(connection_count + 1);
  for (std::uint32_t index = 0; index < source.counters.get_slot_count(); ++index)
    destination.counters.restore(index, source.counters.load(index));
  for (const nat::TableIndex table_index : nat::kLinkOrder) {
    source.visit_table(table_index, [&]<class Table>(const Table& table, std::uint32_t end_slot) {
      destination.visit_table(table_index, [&]<class Copy>(Copy& copy, std::uint32_t) {
        if constexpr (std::same_as<Table, Copy> && !std::same_as<Table, nat::CounterTable>) {
          std::uint32_t last_connection_slot = nat::kNoSlot;
          for (std::uint32_t slot = 0; slot < end_slot; ++slot) {
            const auto [row, batch] = table.load(slot);
            if (!log::is_unused_row(row))
              copy.restore(table_index == nat::kConnectionTable ? ++last_connection_slot : slot, row, batch);
          }
        }
      });
    });
  }
  FTNAT_ASSERT(destination.rebuild_derived_state(options.thread_count, options.cpus));
}

}  // namespace ftnat::recovery
