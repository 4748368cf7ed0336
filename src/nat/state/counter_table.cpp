#include "nat/state/counter_table.h"

#include <algorithm>

#include "nat/records.h"

namespace ftnat::nat {
namespace {

constexpr std::uint32_t kDeltaPacket = 1U << 22;
// The top bit of each of a delta's two fields. Below it, a field has room for any packet.
constexpr std::uint32_t kCarryMask = 1U << 31 | kDeltaPacket / 2;
static_assert(UINT16_MAX < kDeltaPacket / 2);
constexpr std::size_t kPrefetchEntryCount = 64;

std::uint32_t get_counter(Bytes entries, std::size_t index) {
  return load_unaligned<std::uint32_t>(&entries[index * kTrafficEntryBytes]);
}

std::uint16_t get_ip_length(Bytes entries, std::size_t index) {
  return load_unaligned<std::uint16_t>(&entries[index * kTrafficEntryBytes + sizeof(std::uint32_t)]);
}

// Subtracting 1 makes the absent cut, 0, the greatest.
bool is_cut_before(BatchIndex cut, BatchIndex batch) { return cut - 1 < batch - 1; }

}  // namespace

void CounterTable::prefault(std::size_t end_slot, std::size_t first_slot) const {
  deltas_.prefault(end_slot, first_slot);
  totals_.prefault(end_slot, first_slot);
}

void CounterTable::clear() const {
  deltas_.clear(get_slot_count());
  totals_.clear(get_slot_count());
}

CounterRow CounterTable::add_delta(std::uint32_t index, std::uint32_t delta) const {
  return {(totals_[index].packet_count.get() & kPacketCountMask) + delta / kDeltaPacket,
          totals_[index].byte_count.get() + delta % kDeltaPacket};
}

CounterRow CounterTable::load(std::uint32_t index) const {
  for (SpinWait wait;; wait.pause()) {
    const std::uint64_t version = carry_version_.get();
    const CounterRow row = add_delta(index, deltas_[index].get());
    if (version % 2 == 0 && carry_version_.get() == version) return row;
  }
}

bool CounterTable::has_valid_parity(std::uint32_t index) const {
  if (get_parity_error(index) == 0) [[likely]]
    return true;
  for (SpinWait wait;; wait.pause()) {
    const std::uint64_t version = carry_version_.get();
    const bool is_valid = get_parity_error(index) == 0;
    if (version % 2 == 0 && carry_version_.get() == version) return is_valid;
  }
}

void CounterTable::carry_row(std::uint32_t index, const CounterRow& row) {
  const std::uint64_t version = carry_version_.get();
  carry_version_.set(version + 1);
  store_row(index, row, get_parity_error(index));
  carry_version_.set(version + 2);
}

void CounterTable::add_entries(Bytes entries) {
  // Local copies, which the compiler need not reload after each store.
  Delta* const deltas = deltas_.data();
  const std::size_t slot_count = get_slot_count();
  const std::size_t entry_count = entries.size() / kTrafficEntryBytes;
  const auto prefetch_entry = [&](std::size_t index) {
    prefetch_to_second_level(deltas + std::min<std::size_t>(get_counter(entries, index), slot_count));
  };
  for (std::size_t index = 0; index < std::min(entry_count, kPrefetchEntryCount); ++index)
    prefetch_entry(index);
  for (std::size_t index = 0; index < entry_count; ++index) {
    if (index + kPrefetchEntryCount < entry_count) prefetch_entry(index + kPrefetchEntryCount);
    const std::uint32_t counter = get_counter(entries, index);
    if (counter >= slot_count) [[unlikely]]
      continue;
    const std::uint32_t delta = deltas[counter].get() + kDeltaPacket + get_ip_length(entries, index);
    if ((delta & kCarryMask) != 0) [[unlikely]] {
      carry_row(counter, add_delta(counter, delta));
    } else {
      deltas[counter].set(delta);
    }
  }
}

void CounterTable::subtract_entries(Bytes entries) {
  for (std::size_t index = 0; index < entries.size() / kTrafficEntryBytes; ++index) {
    const std::uint32_t counter = get_counter(entries, index);
    if (counter >= get_slot_count()) continue;
    const CounterRow row = load(counter);
    carry_row(counter, {row.packet_count - 1, row.byte_count - get_ip_length(entries, index)});
  }
}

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
  Copy& copy = copies_[capture_index];
  const std::lock_guard guard(copy.mutex);
  copy.filled_row_count = 0;
  copy.pending_cut = cut;
}

bool CounterTable::has_cut_before(BatchIndex batch) const {
  return std::ranges::any_of(copies_,
                             [batch](const Copy& copy) { return is_cut_before(copy.pending_cut, batch); });
}

void CounterTable::copy_cuts_before(BatchIndex batch) { continue_copies_before(batch, SIZE_MAX); }

void CounterTable::continue_copies_before(BatchIndex batch, std::size_t max_row_count) {
  for (Copy& copy : copies_) {
    if (is_cut_before(copy.pending_cut, batch)) fill_copy(copy, batch, max_row_count);
  }
}

std::span<const CounterRow> CounterTable::get_copy(std::size_t capture_index) {
  Copy& copy = copies_[capture_index];
  fill_copy(copy, BatchIndex{UINT64_MAX}, SIZE_MAX);
  return {copy.rows.data(), copy.rows.size()};
}

void CounterTable::fill_copy(Copy& copy, BatchIndex end_batch, std::size_t max_row_count) const {
  const std::lock_guard guard(copy.mutex);
  if (!is_cut_before(copy.pending_cut, end_batch)) return;
  const std::size_t slot_count = get_slot_count();
  const std::size_t end_index =
      copy.filled_row_count + std::min(max_row_count, slot_count - copy.filled_row_count);
  for (std::uint32_t index = copy.filled_row_count; index < end_index; ++index)
    copy.rows[index] = add_delta(index, deltas_[index].get());
  copy.filled_row_count = end_index;
  if (end_index == slot_count) copy.pending_cut = 0;
}

}  // namespace ftnat::nat
