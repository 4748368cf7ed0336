#include "nat/state/counter_table.h"

#include <algorithm>

#include "nat/policy/settings.h"

namespace ftnat::nat {
namespace {

// Subtracting 1 makes the absent cut, 0, the greatest.
bool is_cut_before(BatchIndex cut, BatchIndex batch) { return cut - 1 < batch - 1; }

}  // namespace

void CounterTable::reset_rule_counters() {
  cleared_rule_counters_.clear();
  for (std::uint32_t rule = 0; rule < kMaxFirewallRuleCount; ++rule) {
    if (load(rule).packet_count == 0) continue;
    cleared_rule_counters_.emplace_back(rule, load(rule));
    restore(rule, {});
  }
}

void CounterTable::undo_rule_reset() {
  for (const auto& [rule, row] : cleared_rule_counters_) restore(rule, row);
}

void CounterTable::request_copy(std::size_t capture_index, BatchIndex cut) {
  copies_[capture_index].pending_cut = cut;
}

bool CounterTable::has_cut_before(BatchIndex batch) const {
  return std::ranges::any_of(copies_,
                             [batch](const Copy& copy) { return is_cut_before(copy.pending_cut, batch); });
}

void CounterTable::copy_cuts_before(BatchIndex batch) {
  for (Copy& copy : copies_) fill_copy(copy, batch);
}

std::span<const CounterRow> CounterTable::get_copy(std::size_t capture_index) {
  Copy& copy = copies_[capture_index];
  fill_copy(copy, BatchIndex{UINT64_MAX});
  return {copy.rows.data(), copy.rows.size()};
}

void CounterTable::fill_copy(Copy& copy, BatchIndex end_batch) const {
  const std::lock_guard guard(copy.mutex);
  BatchIndex cut = copy.pending_cut;
  if (!is_cut_before(cut, end_batch)) return;
  std::memcpy(copy.rows.data(), static_cast<const void*>(slots_.data()), get_slot_count() * sizeof(Slot));
  copy.pending_cut.compare_exchange_strong(cut, 0);  // Fails if a later snapshot has replaced this one.
}

}  // namespace ftnat::nat
