// Consecutive records of one lane, which are prefetched together and sorted into sets by kind. A loop over
// one set has few unpredictable branches.
#pragma once

#include "nat/state/row_record.h"
#include "nat/state/state.h"

namespace ftnat::recovery {

struct LoggedRecord {
  nat::RowRecordView view;  // Its subscriber and its slot are in range.
  BatchIndex batch = 0;
};

// Bit i stands for record i of a group.
using RecordSet = std::uint64_t;
static_assert(nat::kPrefetchGroupSize <= std::numeric_limits<RecordSet>::digits);

// A set of subscribers, which may also seem to contain others.
class SubscriberFilter {
 public:
  // Returns whether the subscriber was certainly absent.
  bool insert(std::uint32_t subscriber) {
    const std::uint32_t hash = subscriber * 0x85EBCA6BU >> 20;
    const std::uint64_t old_word = words_[hash / 64];
    words_[hash / 64] = old_word | std::uint64_t{1} << hash % 64;
    return (old_word >> hash % 64 & 1) == 0;
  }

 private:
  std::array<std::uint64_t, 64> words_{};
};

struct RecordGroup {
  // There are 1 to nat::kPrefetchGroupSize records. pending_subscribers have earlier ones that have not run.
  RecordGroup(std::span<const LoggedRecord> group_records, SubscriberFilter pending_subscribers)
      : records(group_records) {
    // The sets are built from the last record, since that needs only constant shifts.
    RecordSet first_bits = 0;
    RecordSet second_bits = 0;
    RecordSet slotted = 0;
    RecordSet row_ordered = 0;
    RecordSet pool_changing = 0;
    for (std::size_t index = records.size(); index-- > 0;) {
      const nat::RowRecordView view = records[index].view;
      const nat::RowRecordHeader& header = view.get_header();
      const auto change = static_cast<unsigned>(header.parts.connection_change);
      first_bits = 2 * first_bits + (change & 1);
      second_bits = 2 * second_bits + (change >> 1);
      slotted = 2 * slotted + header.has_slot;
      row_ordered = 2 * row_ordered + (view.is_ordered_by_row() ? 1 : 0);
      pool_changing = 2 * pool_changing + (view.changes_pool() ? 1 : 0);
    }
    RecordSet first = 0;
    for (RecordSet bit = 1; const LoggedRecord& record : records) {
      first |= pending_subscribers.insert(record.view.get_header().subscriber) ? bit : 0;
      bit *= 2;
    }
    all = UINT64_MAX >> (64 - records.size());
    updates = first_bits & ~second_bits;
    insertions = ~first_bits & second_bits;
    removals = first_bits & second_bits;
    with_slot = slotted;
    ordered_by_row = row_ordered;
    pool_changes = pool_changing;
    independent = first;
  }

  template <class Visitor>
  [[gnu::always_inline]] void visit_records(RecordSet set, Visitor visit) const {
    for (; set != 0; set &= set - 1) visit(records[std::countr_zero(set)]);
  }
  // The records of `set` for which predicate(record) is true.
  template <class Predicate>
  [[gnu::always_inline]] RecordSet select_records(RecordSet set, Predicate predicate) const {
    RecordSet selected = 0;
    for (; set != 0; set &= set - 1) {
      if (predicate(records[std::countr_zero(set)])) selected |= set & -set;
    }
    return selected;
  }

  std::span<const LoggedRecord> records;
  RecordSet all;
  RecordSet updates;
  RecordSet insertions;
  RecordSet removals;
  RecordSet with_slot;
  RecordSet ordered_by_row;
  RecordSet pool_changes;  // See RowRecordView::changes_pool().
  // No earlier record of their subscribers is left to run, so they have no row or port in common with one.
  RecordSet independent;
};

}  // namespace ftnat::recovery
