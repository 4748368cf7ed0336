// Lets a test check that its log has every part of the row record format.
#pragma once

#include "nat/records.h"

namespace ftnat {

constexpr std::uint16_t kAllRecordParts = UINT16_MAX;

// The union of the RowRecordParts of the state records.
inline std::uint16_t collect_record_parts(log::BatchView batch) {
  std::uint16_t parts = 0;
  batch.visit_segments([&](Bytes segment) {
    log::visit_records(segment, [&](std::uint8_t type, Bytes record) {
      if (nat::is_state_record(type))
        parts |= load_unaligned<std::uint16_t>(&record[offsetof(nat::RowRecordHeader, parts)]);
    });
  });
  return parts;
}

// Calls visit(nat::RowRecordView) for each record that has a slot.
template <class Visitor>
void visit_slot_records(log::BatchView batch, Visitor visit) {
  batch.visit_segments([&](Bytes segment) {
    log::visit_records(segment, [&](std::uint8_t type, Bytes bytes) {
      if (!nat::is_state_record(type)) return;
      if (const auto record = nat::RowRecordView::parse(bytes).value(); record.get_header().has_slot)
        visit(record);
    });
  });
}

}  // namespace ftnat
