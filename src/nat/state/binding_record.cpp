#include "nat/state/binding_record.h"

#include "nat/state/row_links.h"

namespace ftnat::nat {
namespace {

constexpr std::size_t kBindingRowOffset = sizeof(RowRecordHeader) + sizeof(std::uint32_t);

template <class Row>
std::optional<BindingChange<Row>> decode_binding(RowRecordView record) {
  const Bytes bytes = record.get_bytes();
  const RowRecordHeader& header = record.get_header();
  if (bytes.size() < kBindingRowOffset + sizeof(Row) || std::bit_cast<std::uint16_t>(header.parts) != 0)
    return std::nullopt;
  return BindingChange<Row>{header.subscriber, load_unaligned<std::uint32_t>(&bytes[sizeof header]),
                            load_unaligned<Row>(&bytes[kBindingRowOffset])};
}

bool fits_state(const NatState& state, const BindingChange<PrefixRow>& change) {
  const auto& prefixes = state.bindings.prefixes;
  if (change.slot == kNoSlot || change.slot != state.get_policy().find_prefix_slot(change.subscriber) ||
      prefixes.load(change.slot).row.is_used() == change.row.is_used())
    return false;
  return change.row.is_used() ? is_valid_row(change.row)
                              : log::is_unused_row(change.row) && state.is_idle_prefix(change.subscriber);
}

bool fits_state(const NatState& state, const BindingChange<HostRow>& change) {
  if (change.slot == kNoSlot || change.slot >= state.get_policy().get_host_end_slot()) return false;
  const HostRow before = state.bindings.hosts.load(change.slot).row;
  if (change.row.sequence != before.sequence + 1 || change.row.is_used() == before.is_used()) return false;
  return change.row.is_used()
             ? change.row.owner == change.subscriber + 1 && is_in_own_prefix(state, change.row)
             : before.owner == change.subscriber + 1 && state.bindings.get_reference_count(change.slot) == 0;
}

template <class Row>
bool load_binding(NatState& state, RowRecordView record, BatchIndex batch, std::size_t writer) {
  const std::lock_guard guard(state.subscribers.get_derived(record.get_header().subscriber).lock);
  const auto change = decode_binding<Row>(record);
  if (!change || !fits_state(state, *change)) return false;
  apply_binding_change(state, *change, batch, writer);
  return true;
}

void store_binding(NatState& state, const BindingChange<PrefixRow>& change, BatchIndex batch,
                   std::size_t writer) {
  Bindings& bindings = state.bindings;
  if (!change.row.is_used()) bindings.unlink_prefix(change.slot, bindings.prefixes.load(change.slot).row);
  bindings.prefixes.store(change.slot, change.row, batch, writer);
  if (change.row.is_used()) bindings.link_prefix(change.slot, change.row);
}

void store_binding(NatState& state, const BindingChange<HostRow>& change, BatchIndex batch,
                   std::size_t writer) {
  Bindings& bindings = state.bindings;
  const std::uint32_t prefix_slot = state.get_policy().find_prefix_slot(change.subscriber);
  if (!change.row.is_used())
    bindings.unlink_host(change.slot, bindings.hosts.load(change.slot).row, prefix_slot);
  bindings.hosts.store(change.slot, change.row, batch, writer);
  if (change.row.is_used()) bindings.link_host(change.slot, change.row, prefix_slot);
}

}  // namespace

template <class Row>
Bytes encode_binding_record(const NatState& state, const BindingChange<Row>& change, GroupTimeMs time_ms,
                            StateRecordBuffer& buffer) {
  RowRecordHeader header{};
  header.subscriber = change.subscriber;
  header.subscriber_sequence = state.subscribers.load(change.subscriber).row.sequence;
  std::memcpy(buffer.data(), &header, sizeof header);
  std::memcpy(&buffer[sizeof header], &change.slot, sizeof change.slot);
  std::memcpy(&buffer[kBindingRowOffset], &change.row, sizeof change.row);
  return finish_state_record(
      std::same_as<Row, HostRow> ? RecordType::kHostBinding : RecordType::kPrefixBinding, time_ms,
      kBindingRowOffset + sizeof(Row), buffer);
}

template <class Row>
void apply_binding_change(NatState& state, const BindingChange<Row>& change, BatchIndex batch,
                          std::size_t writer) {
  store_binding(state, change, batch, writer);
  SubscriberRow row = state.subscribers.load(change.subscriber).row;
  ++row.sequence;
  state.subscribers.store(change.subscriber, row, batch, writer);
}

template Bytes encode_binding_record(const NatState&, const BindingChange<PrefixRow>&, GroupTimeMs,
                                     StateRecordBuffer&);
template Bytes encode_binding_record(const NatState&, const BindingChange<HostRow>&, GroupTimeMs,
                                     StateRecordBuffer&);
template void apply_binding_change(NatState&, const BindingChange<PrefixRow>&, BatchIndex, std::size_t);
template void apply_binding_change(NatState&, const BindingChange<HostRow>&, BatchIndex, std::size_t);

bool is_binding_slot_ready(const NatState& state, RowRecordView record) {
  // A prefix slot belongs to one subscriber index, whose sequence orders it.
  if (record.get_header().type != static_cast<std::uint8_t>(RecordType::kHostBinding)) return true;
  const auto change = decode_binding<HostRow>(record);
  if (!change || change->slot >= state.bindings.hosts.get_slot_count()) return true;
  const std::uint32_t sequence = state.bindings.hosts.load(change->slot).row.sequence;
  return static_cast<std::int32_t>(change->row.sequence - sequence) <= 1;
}

bool load_binding_record(NatState& state, RowRecordView record, BatchIndex batch, std::size_t writer) {
  return record.get_header().type == static_cast<std::uint8_t>(RecordType::kHostBinding)
             ? load_binding<HostRow>(state, record, batch, writer)
             : load_binding<PrefixRow>(state, record, batch, writer);
}

}  // namespace ftnat::nat
