#include "recovery/undo.h"

#include "base/errors.h"
#include "nat/state/row_links.h"

namespace ftnat::recovery {
namespace {

// Calls visit(table, slot, present row, restored row, restored batch) for the pre-images of one table.
template <class Visitor>
void visit_pre_images(nat::NatState& state, std::span<const log::UndoLog::Entry> pre_images,
                      nat::TableIndex table_index, Visitor visit) {
  state.visit_table(table_index, [&]<class Table>(Table& table, std::uint32_t) {
    if constexpr (!std::same_as<Table, nat::CounterTable>) {
      for (const log::UndoLog::Entry& entry : pre_images) {
        const auto slot = static_cast<std::uint32_t>(entry.address);
        if (table.get_address(slot) != entry.address) continue;
        visit(table, slot, table.load(slot).row, load_unaligned<typename Table::RowType>(entry.row.data()),
              entry.old_batch);
      }
    }
  });
}

void restore_replaced_policy(nat::NatState& state) {
  nat::PolicyUndo::Entry entry = state.policy_undo.take_entry();
  FTNAT_ASSERT(entry.replaced && entry.installed == state.share_policy());
  state.install_policy(entry.replaced);
  // A later primary may have the policy batch after all. The copy outlives the SettingsChange, which removes
  // its own buffer from the stage.
  nat::StagedRules& rules = entry.staged_rules;
  if (rules.buffer) rules.buffer = std::make_shared<std::vector<std::uint8_t>>(*rules.buffer);
  state.rule_stage.set_rules(std::move(rules));
}

}  // namespace

bool undo_batches_after(nat::NatState& state, BatchIndex last_batch) {
  const std::vector<log::UndoLog::Entry> pre_images = state.captures.undo_log.take_pre_images(last_batch);
  bool is_valid = true;
  const auto unlink_row = [&]<class Table>(Table&, [[maybe_unused]] std::uint32_t slot, const auto& present,
                                           const auto& restored, BatchIndex) {
    if constexpr (nat::LinkedTable<Table>)
      is_valid = is_valid && nat::unlink_row(state, slot, present, restored);
  };
  const auto restore_row = [&]<class Table>(Table& table, std::uint32_t slot, const auto& present,
                                            const auto& restored, BatchIndex batch) {
    table.restore(slot, restored, batch);
    if constexpr (nat::LinkedTable<Table>)
      is_valid = is_valid && nat::link_row(state, slot, present, restored);
    if constexpr (std::same_as<typename Table::RowType, nat::Connection>) {
      if (log::is_unused_row(present) != log::is_unused_row(restored))
        state.slots.record_change(0, slot, !log::is_unused_row(restored));
    }
  };
  for (std::size_t index = nat::kLinkOrder.size(); index-- > 0;)
    visit_pre_images(state, pre_images, nat::kLinkOrder[index], unlink_row);
  const auto policy = state.share_policy();
  const bool has_lost_policy = policy && policy->get_batch() > last_batch;
  if (has_lost_policy) restore_replaced_policy(state);
  for (const nat::TableIndex table_index : nat::kLinkOrder)
    visit_pre_images(state, pre_images, table_index, restore_row);
  if (has_lost_policy) state.pool.remove_added_addresses();
  return is_valid;
}

}  // namespace ftnat::recovery
