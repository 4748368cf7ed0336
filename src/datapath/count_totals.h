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

  // A total keeps the count batch (datapath/late_count_filter.h) of its first entry.
  void add_record(const nat::TrafficRecord& record, BatchIndex count_batch) {
    for (Bytes rest = record.get_entries(); !rest.empty(); rest = rest.subspan(nat::kTrafficEntryBytes)) {
      const auto counter = load_unaligned<std::uint32_t>(rest.data());
      if (totals_[counter].packet_count++ == 0) counters_.push_back({counter, count_batch});
      totals_[counter].byte_count += load_unaligned<std::uint16_t>(rest.data() + sizeof counter);
    }
  }
  // Moves counts of one count batch to `record` until it is full, and returns that batch. An entry is one
  // packet, so each gets the mean length. The totals are not empty.
  BatchIndex fill_record(nat::TrafficRecord& record) {
    const BatchIndex count_batch = counters_.front().count_batch;
    while (!is_empty() && !record.is_full() && counters_.front().count_batch == count_batch) {
      nat::CounterRow& total = totals_[counters_.front().index];
      const auto ip_length = static_cast<std::uint16_t>(total.byte_count / total.packet_count);
      record.add_entry(counters_.front().index, ip_length);
      total.byte_count -= ip_length;
      if (--total.packet_count == 0) counters_.pop_front();
    }
    return count_batch;
  }

 private:
  struct UsedCounter {
    std::uint32_t index;
    BatchIndex count_batch;
  };

  // Only the pages of used counters are committed.
  LargeArray<nat::CounterRow> totals_{nat::get_traffic_counter(nat::kMaxSubscriberCount, Side::kInside)};
  std::deque<UsedCounter> counters_;  // Those with a packet.
};

}  // namespace ftnat::datapath
