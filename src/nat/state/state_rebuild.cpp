// NatState::rebuild_derived_state(): validates loaded rows and links them into the indexes, in parallel.
#include "nat/state/connection_linker.h"
#include "nat/state/row_links.h"

namespace ftnat::nat {

bool NatState::rebuild_derived_state(std::size_t thread_count, std::span<const int> cpus) {
  slots.reset(get_connection_end_slot(), 0);
  if (policy_ == nullptr) return true;
  constexpr std::uint32_t kRowPrefetchDistance = 32;
  bool is_valid = true;
  const auto link_table = [&]<class Table>(Table& table, std::uint32_t table_end_slot) {
    if constexpr (std::same_as<Table, ConnectionTable>) {
      const std::optional<std::uint32_t> used_count = link_all_connections(*this, thread_count, cpus);
      is_valid = used_count.has_value();
      slots.reset(table_end_slot, used_count.value_or(0));
    } else if constexpr (LinkedTable<Table>) {
      is_valid = process_in_parallel(
          0, table_end_slot, thread_count, cpus,
          [&](std::uint32_t slot, PrefetchList& list) {
            prefetch_for_read(table.locate(std::min(slot + kRowPrefetchDistance, table_end_slot - 1)));
            add_row_prefetches(*this, table.load(slot).row, {}, list);
          },
          [&](std::uint32_t slot, std::size_t) { return link_row(*this, slot, {}, table.load(slot).row); });
    }
  };
  for (const TableIndex table_index : kLinkOrder) {
    visit_table(table_index, link_table);
    if (!is_valid) return false;
  }
  return true;
}

}  // namespace ftnat::nat
