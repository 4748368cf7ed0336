// The state records that bind or free an IPv6 prefix or host (bindings.h). Each has the slot's whole new row,
// and no rule chooses that, so replay stores it in every mode.
//
//   RowRecordHeader, without parts | slot | PrefixRow or HostRow
#pragma once

#include "nat/records.h"
#include "nat/state/state.h"

namespace ftnat::nat {

template <class Row>
struct BindingChange {
  std::uint32_t subscriber;
  std::uint32_t slot;
  Row row;
};

inline bool is_binding_record(RowRecordView record) {
  const auto type = static_cast<RecordType>(record.get_header().type);
  return type == RecordType::kPrefixBinding || type == RecordType::kHostBinding;
}

// For PrefixRow and HostRow. The caller holds the subscriber's lock.
template <class Row>
Bytes encode_binding_record(const NatState& state, const BindingChange<Row>& change, GroupTimeMs time_ms,
                            StateRecordBuffer& buffer);
template <class Row>
void apply_binding_change(NatState& state, const BindingChange<Row>& change, BatchIndex batch,
                          std::size_t writer);

// Whether the earlier records of its slot have run, or it is invalid.
bool is_binding_slot_ready(const NatState& state, RowRecordView record);
// Returns false, and changes nothing, if the record does not fit the state.
bool load_binding_record(NatState& state, RowRecordView record, BatchIndex batch, std::size_t writer);

}  // namespace ftnat::nat
