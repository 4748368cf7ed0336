#include "nat/records.h"

#include "nat/policy/policy.h"

namespace ftnat::nat {
namespace {

void extract_static_mapping_events(log::BatchView batch, std::vector<NatEvent>& events) {
  const auto policy = decode_policy_differences(batch.get_body());
  if (!policy) return;
  const auto add_events = [&](const std::vector<StaticMapping>& mappings, NatEventKind kind) {
    for (const auto& [protocol, inside, external] : mappings) {
      events.push_back({batch.get_header().wall_time_ms, inside.address, external.address, external.port,
                        external.port, kind, protocol});
    }
  };
  add_events(policy->removed_mappings, NatEventKind::kPortsReleased);
  add_events(policy->added_mappings, NatEventKind::kPortsAllocated);
}

}  // namespace

bool StateRecord::decode(Bytes bytes) {
  if (bytes.size() == sizeof *this) {
    *this = load_unaligned<StateRecord>(bytes.data());
  } else if (bytes.size() == offsetof(StateRecord, pool)) {
    std::memcpy(static_cast<void*>(this), bytes.data(), offsetof(StateRecord, pool));
    pool = {};
  } else {
    return false;
  }
  return true;
}

bool StateRecord::read_waits_for_disk(Bytes bytes) {
  // The flag is the top bit of the last word before the pool access.
  return bytes.size() >= offsetof(StateRecord, pool) && bytes[offsetof(StateRecord, pool) - 1] >> 7 != 0;
}

void extract_events(log::BatchView batch, std::vector<NatEvent>& events) {
  const log::BatchHeader header = batch.get_header();
  if (header.kind == log::BatchKind::kBarrier) return extract_static_mapping_events(batch, events);
  std::vector<StateRecord> pool_records;
  batch.visit_segments([&](Bytes segment) {
    log::visit_records(segment, [&](std::uint8_t type, Bytes bytes) {
      if (is_state_record(type) && bytes.size() == sizeof(StateRecord)) {
        pool_records.push_back(load_unaligned<StateRecord>(bytes.data()));
      } else if (type == static_cast<std::uint8_t>(RecordType::kNotice)) {
        const auto notice = load_unaligned<NoticeRecord>(bytes.data());
        events.push_back({.wall_time_ms = header.wall_time_ms,
                          .inside_address = notice.inside_address,
                          .kind = notice.kind});
      }
    });
  });
  // Streams are not ordered inside a batch, and a spare block can change hands several times in one.
  std::ranges::sort(pool_records, [](const StateRecord& left, const StateRecord& right) {
    if (left.pool.external_address != right.pool.external_address)
      return left.pool.external_address < right.pool.external_address;
    return static_cast<std::int32_t>(left.pool.address_sequence - right.pool.address_sequence) < 0;
  });
  for (const StateRecord& record : pool_records) {
    const auto kind = record.type == RecordType::kBlockRelease ? NatEventKind::kPortsReleased
                                                               : NatEventKind::kPortsAllocated;
    events.push_back({header.wall_time_ms, record.pool.inside_address, record.pool.external_address,
                      record.pool.first_port, record.pool.last_port, kind});
  }
}

bool append_state_records(log::BatchView batch, std::vector<std::uint8_t>& output, bool keeps_counts) {
  const auto append = [&output](Bytes bytes) { output.insert(output.end(), bytes.begin(), bytes.end()); };
  if (batch.get_header().kind == log::BatchKind::kBarrier) {
    append(batch.get_bytes());
    return false;
  }
  bool is_awaited = false;
  const std::size_t batch_offset = output.size();
  output.resize(batch_offset + sizeof(log::BatchHeader));
  batch.visit_segments([&](Bytes segment) {
    const std::size_t segment_offset = output.size();
    auto header = load_unaligned<log::SegmentHeader>(segment.data() - sizeof(log::SegmentHeader));
    append(get_object_bytes(header));
    const std::uint8_t* run_start = segment.data();  // Adjacent records are copied together.
    log::visit_records(segment, [&](std::uint8_t type, Bytes record) {
      if (is_state_record(type)) {
        is_awaited |= StateRecord::read_waits_for_disk(record);
      } else if (!keeps_counts && type != static_cast<std::uint8_t>(RecordType::kRuleBytes)) {
        append({std::exchange(run_start, record.data() + record.size()), record.data()});
      }
    });
    append({run_start, segment.data() + segment.size()});
    header.size_bytes = output.size() - segment_offset - sizeof header;
    std::memcpy(&output[segment_offset], &header, sizeof header);
    if (header.size_bytes == 0) output.resize(segment_offset);
  });
  log::finish_batch(batch.get_header(), MutableBytes(output).subspan(batch_offset));
  return is_awaited;
}

}  // namespace ftnat::nat
