// The traffic counts that a holder has no room to queue, added up by counter. So its memory is bounded by the
// number of subscribers, however long the primary answers nothing.
#pragma once

#include <deque>

#include "nat/records.h"
#include "nat/state/counter_table.h"

namespace ftnat::datapath {

class CountTotals {
 public:
  [[nodiscard]] bool is_empty() const { return counters_.empty(); }

  void add_record(const nat::TrafficRecord& record) {
    for (Bytes rest = record.get_entries(); !rest.empty(); rest = rest.subspan(nat::kTrafficEntryBytes)) {
      const auto counter = load_unaligned<std::uint32_t>(rest.data());
      if (totals_[counter].packet_count++ == 0) counters_.push_back(counter);
      totals_[counter].byte_count += load_unaligned<std::uint16_t>(rest.data() + sizeof counter);
    }
  }
  // Moves counts to `record` until it is full. An entry is one packet, so each gets the mean length.
  void fill_record(nat::TrafficRecord& record) {
    while (!is_empty() && !record.is_full()) {
      nat::CounterRow& total = totals_[counters_.front()];
      const auto ip_length = static_cast<std::uint16_t>(total.byte_count / total.packet_count);
      record.add_entry(counters_.front(), ip_length);
      total.byte_count -= ip_length;
      if (--total.packet_count == 0) counters_.pop_front();
    }
  }

 private:
  // Only the pages of used counters are committed.
  LargeArray<nat::CounterRow> totals_{nat::get_traffic_counter(nat::kMaxSubscriberCount, Side::kInside)};
  std::deque<std::uint32_t> counters_;  // Those with a packet.
};

}  // namespace ftnat::datapath
