// Lists the *side records* of consecutive batches: those with traffic counts or with events. They are few
// unless connections are logged, so the pass that copies a batch for the disk lists them, and the counters
// and the audit trail need no pass.
#pragma once

#include <vector>

#include "nat/records.h"

namespace ftnat::nat {

inline bool is_side_record(std::uint8_t type, Bytes record) {
  if (is_state_record(type)) {
    // has_pool_access and is_connection_event are in the first word, which every record has.
    constexpr std::uint64_t kMask = std::uint64_t{1} << 8 * offsetof(RowRecordHeader, parts) |
                                    std::uint64_t{1} << (32 + kSubscriberBitCount + 3);
    return (load_unaligned<std::uint64_t>(record.data()) & kMask) != 0;
  }
  return type == static_cast<std::uint8_t>(RecordType::kTraffic) ||
         type == static_cast<std::uint8_t>(RecordType::kNotice);
}

// It points into the batches, and knows them by their index alone.
class RecordIndex {
 public:
  void clear() {
    records_.clear();
    first_records_.clear();
  }
  // `batch` follows the last one since clear(). add_record() adds its side records.
  void begin_batch(BatchIndex batch) {
    if (first_records_.empty()) first_batch_ = batch;
    first_records_.push_back(records_.size());
  }
  void add_record(Bytes record) { records_.push_back(record); }

  // Calls visit(std::uint8_t type, Bytes record) for each side record. It scans a batch that is not listed.
  template <class Visitor>
  void visit_side_records(log::BatchView batch, Visitor visit) const {
    const std::uint64_t index = (batch.get_header().position.batch - first_batch_).get_value();
    if (index < first_records_.size()) {
      const std::size_t end = index + 1 < first_records_.size() ? first_records_[index + 1] : records_.size();
      for (const Bytes record : std::span(records_).first(end).subspan(first_records_[index]))
        visit(record.front(), record);
      return;
    }
    batch.visit_segments([&](Bytes segment) {
      log::visit_records(segment, [&](std::uint8_t type, Bytes record) {
        if (is_side_record(type, record)) visit(type, record);
      });
    });
  }

 private:
  BatchIndex first_batch_ = 0;
  std::vector<std::size_t> first_records_;  // By batch, in records_.
  std::vector<Bytes> records_;
};

}  // namespace ftnat::nat
