#include "nat/records.h"

#include "base/copy_bytes.h"
#include "nat/record_index.h"
#include "nat/state/state.h"
#include "packet/wire.h"

namespace ftnat::nat {
namespace {

// The last word of a state record.
struct InputTrailer {
  std::uint64_t time_ms : 50;
  std::uint64_t is_hint : 1;
  std::uint64_t has_acknowledgment : 1;
  std::uint64_t waits_for_disk : 1;
  std::uint64_t row_record_bytes : 11;  // Without padding.
};
static_assert(sizeof(InputTrailer) == log::kLogWordBytes && log::kMaxRecordBytes < 1 << 11);

// A TcpSegment is stored as its first and its last word, and then its acknowledgment number unless that is 0.
using SegmentWords = std::array<std::uint32_t, 3>;
static_assert(offsetof(packet::TcpSegment, acknowledgment) == sizeof(std::uint32_t));

std::size_t get_segment_bytes(const InputTrailer& trailer) {
  return (2 + trailer.has_acknowledgment) * sizeof(std::uint32_t);
}

InputTrailer get_trailer(Bytes record) {
  return load_unaligned<InputTrailer>(record.last(sizeof(InputTrailer)).data());
}

bool has_tcp_segment(RecordType type, const packet::FlowInput& input) {
  return ((type == RecordType::kPacket) & (input.key.protocol == packet::Protocol::kTcp)) |
         (type == RecordType::kPcpMap) | (type == RecordType::kPcpPeer);
}

// Appends zeros to the size_bytes at `data`, which has room for another word. Returns the number of words.
std::size_t pad_to_word(std::uint8_t* data, std::size_t size_bytes) {
  std::memset(data + size_bytes, 0, log::kLogWordBytes);
  return (size_bytes + log::kLogWordBytes - 1) / log::kLogWordBytes;
}

// Completes the state record whose row record is at `output`, and returns its size.
[[gnu::always_inline]] inline std::size_t append_input(RecordType type, const packet::FlowInput& input,
                                                       GroupTimeMs time_ms, bool waits_for_disk,
                                                       std::size_t row_record_bytes, std::uint8_t* output) {
  const auto [sequence, acknowledgment, last_word] = std::bit_cast<SegmentWords>(input.tcp);
  const bool has_segment = has_tcp_segment(type, input);
  const bool has_acknowledgment = has_segment & (acknowledgment != 0);
  const InputTrailer trailer{time_ms.get_value(), input.is_hint, has_acknowledgment, waits_for_disk,
                             row_record_bytes};
  packet::store_unaligned(&output[row_record_bytes], sequence);
  packet::store_unaligned(&output[row_record_bytes + sizeof sequence], last_word);
  packet::store_unaligned(&output[row_record_bytes + 2 * sizeof sequence], acknowledgment);
  const std::size_t word_count =
      pad_to_word(output, row_record_bytes + std::size_t{has_segment} * get_segment_bytes(trailer));
  std::memcpy(&output[word_count * log::kLogWordBytes], &trailer, sizeof trailer);
  const log::RecordHeader header{static_cast<std::uint8_t>(type), static_cast<std::uint8_t>(word_count + 1)};
  std::memcpy(output, &header, sizeof header);
  return (word_count + 1) * log::kLogWordBytes;
}

// Copies the row record of a state record to `output`, and returns its size. readable_bytes counts the
// record and whatever follows it in its batch.
std::size_t copy_row_record(Bytes record, std::size_t readable_bytes, std::uint8_t* output) {
  const std::size_t size_bytes =
      std::clamp<std::size_t>(get_trailer(record).row_record_bytes, log::kLogWordBytes, record.size());
  if (size_bytes <= kTypicalStateRecordBytes && readable_bytes >= kTypicalStateRecordBytes) {
    std::memcpy(output, record.data(),
                kTypicalStateRecordBytes);  // A fixed size needs no call and no branch.
  } else {
    std::memcpy(output, record.data(), size_bytes);
  }
  const std::size_t word_count = pad_to_word(output, size_bytes);
  output[offsetof(log::RecordHeader, word_count)] = word_count;
  return word_count * log::kLogWordBytes;
}

// For a record with a pool access.
std::optional<NatEventKind> get_block_event(RecordType type) {
  switch (type) {
    case RecordType::kPacket:
    case RecordType::kPcpMap:
    case RecordType::kReportedReservation:
      return NatEventKind::kPortsAllocated;
    case RecordType::kBlockRelease:
    case RecordType::kExpiry:
      return NatEventKind::kPortsReleased;
    case RecordType::kReservation:
      return NatEventKind::kPortsReserved;
    case RecordType::kSpareRelease:
      return NatEventKind::kReservationEnded;
    default:
      return std::nullopt;
  }
}

void extract_policy_events(log::BatchView batch, std::vector<NatEvent>& events) {
  const auto policy = decode_policy_differences(batch.get_body());
  if (!policy) return;
  const auto add_events = [&](const std::vector<StaticMapping>& mappings, NatEventKind kind) {
    for (const StaticMapping& mapping : mappings)
      events.push_back(make_mapping_event(mapping, kind, batch.get_header().wall_time_ms));
  };
  const auto add_assignment_events = [&](const std::vector<Assignment>& assignments, NatEventKind kind) {
    for (const Assignment& assignment : assignments)
      AssignmentFormula(assignment).append_events(kind, batch.get_header().wall_time_ms, events);
  };
  add_events(policy->removed_mappings, NatEventKind::kPortsReleased);
  add_assignment_events(policy->retired_assignments, NatEventKind::kPortsReleased);
  add_assignment_events(policy->reported_assignments, NatEventKind::kPortsAllocated);
  add_events(policy->added_mappings, NatEventKind::kPortsAllocated);
}

}  // namespace

Bytes encode_state_record(const StateRecord& record, const RowChanges& changes, std::uint32_t port_block_size,
                          StateRecordBuffer& buffer) {
  const std::size_t row_record_bytes =
      encode_row_record(changes, record.input.key.side, record.has_pool_access ? &record.pool : nullptr,
                        port_block_size, buffer.data());
  return {buffer.data(), append_input(record.type, record.input, record.time_ms, record.waits_for_disk,
                                      row_record_bytes, buffer.data())};
}

std::size_t encode_update_record(const packet::FlowInput& input, GroupTimeMs time_ms, std::uint32_t slot,
                                 const Connection& before, const Connection& after, std::uint8_t* output) {
  const std::size_t size_bytes = encode_update_row_record(before, after, input.key.side, slot, output);
  return size_bytes == 0 ? 0 : append_input(RecordType::kPacket, input, time_ms, false, size_bytes, output);
}

std::size_t encode_opening_record(const packet::FlowInput& input, GroupTimeMs time_ms,
                                  const PlainInsertion& insertion, std::uint8_t* output) {
  return append_input(RecordType::kPacket, input, time_ms, false,
                      encode_insertion_row_record(insertion, output), output);
}

std::size_t encode_expiry_record(GroupTimeMs time_ms, const PlainRemoval& removal, std::uint8_t* output) {
  return append_input(RecordType::kExpiry, {}, time_ms, false, encode_removal_row_record(removal, output),
                      output);
}

Bytes finish_state_record(RecordType type, GroupTimeMs time_ms, std::size_t row_record_bytes,
                          StateRecordBuffer& buffer) {
  return {buffer.data(), append_input(type, {}, time_ms, false, row_record_bytes, buffer.data())};
}

[[gnu::flatten]] bool decode_state_record(RowRecordView view, const NatState& state, StateRecord& record) {
  const RowRecordHeader& header = view.get_header();
  const Bytes bytes = view.get_bytes();
  const InputTrailer trailer = get_trailer(bytes);
  record.type = static_cast<RecordType>(header.type);
  record.waits_for_disk = trailer.waits_for_disk;
  record.has_pool_access = header.parts.has_pool_access;
  record.subscriber = header.subscriber;
  record.time_ms = GroupTimeMs{trailer.time_ms};
  if (record.has_pool_access) record.pool = view.get_pool_access();
  if (!has_flow(record.type)) return true;
  if (!header.has_slot) return false;
  const SlotPart part = view.get_slot_part();
  record.predicted_slot = part.slot;
  record.slot_age = part.order;
  record.input.is_hint = trailer.is_hint;
  record.input.key =
      header.has_key()
          ? view.get_key(state.get_numbering())
          : state.connections.load(part.slot).row.get_key(static_cast<Side>(header.parts.has_outside_key));
  if (!has_tcp_segment(record.type, record.input)) {
    return packet::has_valid_protocol(record.input.key) ||
           ((record.type == RecordType::kRemoteHostRest || record.type == RecordType::kExpiry) &&
            packet::is_shareable_protocol(record.input.key.protocol));
  }
  if (trailer.row_record_bytes + get_segment_bytes(trailer) + sizeof trailer > bytes.size()) return false;
  const auto [sequence, last_word, acknowledgment] =
      load_unaligned<SegmentWords>(&bytes[trailer.row_record_bytes]);
  record.input.tcp = std::bit_cast<packet::TcpSegment>(
      SegmentWords{sequence, trailer.has_acknowledgment ? acknowledgment : 0, last_word});
  return true;
}

void TrafficRecord::set_entries(Bytes entries) {
  entry_count_ = std::min(entries.size() / kTrafficEntryBytes, kMaxTrafficEntryCount);
  copy_bytes(entries.first(entry_count_ * kTrafficEntryBytes), &bytes_[sizeof(TrafficHeader)]);
}

Bytes TrafficRecord::finish_record() {
  const TrafficHeader header{.word_count = static_cast<std::uint8_t>(
                                 pad_to_word(bytes_.data(), sizeof header + get_entries().size())),
                             .entry_count = static_cast<std::uint16_t>(entry_count_)};
  std::memcpy(bytes_.data(), &header, sizeof header);
  return Bytes(bytes_).first(header.word_count * log::kLogWordBytes);
}

void extract_events(log::BatchView batch, std::vector<NatEvent>& events) {
  extract_events(batch, {}, events);
}

void extract_events(log::BatchView batch, const RecordIndex& index, std::vector<NatEvent>& events) {
  const log::BatchHeader header = batch.get_header();
  if (header.kind == log::BatchKind::kPolicy) return extract_policy_events(batch, events);
  struct PoolRecord {
    PoolAccess access;
    NatEventKind kind;
    Ipv6Prefix prefix;
    StoredKey key;  // Only if access.is_portless().
  };
  std::vector<PoolRecord> pool_records;
  index.visit_side_records(batch, [&](std::uint8_t type, Bytes bytes) {
    if (is_state_record(type)) {
      const auto kind = get_block_event(static_cast<RecordType>(type));
      if (const auto view = RowRecordView::parse(bytes);
          view && kind && view->get_header().parts.has_pool_access)
        pool_records.push_back({view->get_pool_access(), *kind, view->get_ipv6_identity().get_prefix(),
                                view->get_header().has_key() ? view->get_stored_key() : StoredKey{}});
    } else if (type == static_cast<std::uint8_t>(RecordType::kNotice)) {
      NoticeRecord notice;
      std::memcpy(&notice, bytes.data(), std::min(bytes.size(), sizeof notice));
      events.push_back({.wall_time_ms = header.wall_time_ms,
                        .inside_address = notice.inside_address,
                        .external_address = notice.external_address,
                        .first_port = static_cast<std::uint16_t>(notice.own_limit >> 16),
                        .last_port = static_cast<std::uint16_t>(notice.own_limit),
                        .kind = notice.kind,
                        .protocol = notice.protocol,
                        .prefix_length = static_cast<std::uint8_t>(notice.prefix_length),
                        .prefix_bits = notice.prefix_bits});
    }
  });
  // Streams are not ordered inside a batch, and a spare block can change hands several times in one.
  const auto is_earlier = [](const PoolAccess& left, const PoolAccess& right) {
    if (left.external_address != right.external_address)
      return left.external_address < right.external_address;
    return static_cast<std::int32_t>(left.address_sequence - right.address_sequence) < 0;
  };
  std::ranges::sort(pool_records, is_earlier, &PoolRecord::access);
  for (const auto& [pool, kind, prefix, key] : pool_records) {
    if (pool.last_port == PoolAccess::kAssignedBlock && !pool.is_portless()) continue;
    events.push_back({header.wall_time_ms, pool.inside_address, pool.external_address, pool.first_port,
                      pool.last_port, kind});
    if (prefix.length != 0) events.back().set_subscriber(prefix);
    if (!pool.is_portless()) continue;
    events.back().protocol = key.protocol;
    events.back().remote_address = key.remote_address;
  }
}

// The streams become one segment. Records collect in a small buffer, so that `output` grows in large steps.
bool append_disk_batch(log::BatchView batch, std::vector<std::uint8_t>& output, bool keeps_counts,
                       RecordIndex* index) {
  const Bytes bytes = batch.get_bytes();
  if (index != nullptr) index->begin_batch(batch.get_header().position.batch);
  if (batch.get_header().kind == log::BatchKind::kPolicy) {
    output.insert(output.end(), bytes.begin(), bytes.end());
    return false;
  }
  const std::size_t batch_offset = output.size();
  const std::size_t records_offset = batch_offset + sizeof(log::BatchHeader) + sizeof(log::SegmentHeader);
  output.resize(records_offset);
  std::array<std::uint8_t, 4 * log::kMaxRecordBytes> buffer;
  std::size_t buffered_bytes = 0;
  const auto flush_buffer = [&] {
    output.insert(output.end(), buffer.begin(), buffer.begin() + std::exchange(buffered_bytes, 0));
  };
  bool is_awaited = false;
  batch.visit_segments([&](Bytes segment) {
    log::visit_records(segment, [&](std::uint8_t type, Bytes record) {
      if (is_side_record(type, record) && index != nullptr) index->add_record(record);
      if (is_state_record(type)) {
        is_awaited |= get_trailer(record).waits_for_disk != 0;
        buffered_bytes +=
            copy_row_record(record, bytes.data() + bytes.size() - record.data(), &buffer[buffered_bytes]);
      } else if ((keeps_counts && type != static_cast<std::uint8_t>(RecordType::kAnswers)) ||
                 type == static_cast<std::uint8_t>(RecordType::kRuleBytes)) {
        copy_bytes(record, &buffer[buffered_bytes]);
        buffered_bytes += record.size();
      }
      if (buffered_bytes > buffer.size() / 2) flush_buffer();
    });
  });
  flush_buffer();
  const log::SegmentHeader header{static_cast<std::uint32_t>(output.size() - records_offset),
                                  batch.get_slot_numbering_id().value_or(0)};
  std::memcpy(&output[records_offset - sizeof header], &header, sizeof header);
  if (header.size_bytes == 0) output.resize(records_offset - sizeof header);
  log::finish_batch(batch.get_header(), MutableBytes(output).subspan(batch_offset));
  return is_awaited;
}

}  // namespace ftnat::nat
