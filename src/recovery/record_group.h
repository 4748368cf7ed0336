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
    // One byte of each record's header in each array, so that a vector instruction collects 16 bits of a set.
    std::array<ByteColumn, 4> columns{};
    auto& [first_parts, last_parts, subscriber_flags, row_orders] = columns;
    RecordSet bit = 1;
    for (std::size_t index = 0; index < records.size(); ++index, bit *= 2) {
      const nat::RowRecordView view = records[index].view;
      const auto header = load_unaligned<std::uint64_t>(view.get_bytes().data());
      const bool is_ordered_by_row = view.is_ordered_by_row();
      const std::uint32_t subscriber = view.get_header().subscriber;
      first_parts[index] = header >> 16;
      last_parts[index] = header >> 24;
      subscriber_flags[index] = header >> 56;
      row_orders[index] = is_ordered_by_row ? 1 : 0;
      independent |= bit * pending_subscribers.insert(subscriber);
    }
    const RecordSet first_change_bits = collect_bits(first_parts, 1);
    const RecordSet second_change_bits = collect_bits(first_parts, 2);
    all = UINT64_MAX >> (64 - records.size());
    updates = first_change_bits & ~second_change_bits;
    insertions = ~first_change_bits & second_change_bits;
    removals = first_change_bits & second_change_bits;
    with_slot = collect_bits(subscriber_flags, 7);
    ordered_by_row = collect_bits(row_orders, 0);
    pool_changes = collect_bits(first_parts, 0) | collect_bits(last_parts, 6) | collect_bits(last_parts, 7);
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
  RecordSet independent = 0;

 private:
  using ByteColumn = std::array<std::uint8_t, std::numeric_limits<RecordSet>::digits>;

  static RecordSet collect_bits(const ByteColumn& column, int bit_index) {
    RecordSet set = 0;
    for (std::size_t index = 0; index < column.size(); index += sizeof(__m128i)) {
      const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&column[index]));
      set |= RecordSet{static_cast<std::uint16_t>(_mm_movemask_epi8(_mm_slli_epi16(bytes, 7 - bit_index)))}
             << index;
    }
    return set;
  }
};

}  // namespace ftnat::recovery
