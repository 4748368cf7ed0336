#include "audit/audit_format.h"

#include <xxhash.h>

#include <algorithm>

namespace ftnat::audit {
namespace {

constexpr std::uint32_t kMagic = 0x55415446;  // "FTAU"
// Sums of a few times cannot overflow.
constexpr std::int64_t kMaxTimeMs = std::int64_t{1} << 56;

struct BlockHeader {
  std::uint64_t checksum = 0;  // XXH3 of the rest of the block.
  std::uint32_t magic = kMagic;
  std::uint16_t version = kAuditFormatVersion;
  std::uint16_t is_index = 0;
  std::uint32_t span_count = 0;
  std::uint32_t page_count = 0;
  std::uint32_t record_count = 0;
  // Readers accept every revision of their version. Revision 1 adds AuditSpan::kFollowsRecovery,
  // revision 2 the records of spare blocks, and revision 3 those of IPv6 subscribers and of deterministic
  // pools.
  std::uint32_t revision = 3;
};
static_assert(sizeof(BlockHeader) == kAuditBlockHeaderBytes);

struct StoredAuditRecord {
  BatchIndex batch;
  nat::PackedEvent event;
};
static_assert(sizeof(StoredAuditRecord) == kAuditRecordBytes);

std::uint64_t compute_checksum(Bytes block) {
  const Bytes covered = block.subspan(sizeof BlockHeader::checksum);
  return XXH3_64bits(covered.data(), covered.size());
}

bool is_valid_time(std::int64_t time_ms) { return time_ms > -kMaxTimeMs && time_ms < kMaxTimeMs; }

bool is_valid_span(const AuditSpan& span) {
  const auto times = {span.first_time.wall_ms.get_value(), span.first_time.group_ms,
                      span.last_time.wall_ms.get_value(), span.last_time.group_ms};
  return span.predecessor.batch < span.last.batch &&
         (span.predecessor.batch == 0 || !span.has_flag(AuditSpan::kBaseline)) &&
         span.clock_error <= ClockError::kUnbounded && std::ranges::all_of(times, is_valid_time);
}

// In revision 0, the only trace of a recovery is that it skipped epochs.
void infer_recovery_flag(AuditSpan& span) {
  constexpr Epoch kRevision0RecoveryEpochGap = 1000;
  if (span.predecessor.batch != 0 && span.last.epoch >= span.predecessor.epoch + kRevision0RecoveryEpochGap)
    span.flags |= AuditSpan::kFollowsRecovery;
}

bool is_valid_record(const AuditRecord& record) {
  const nat::NatEvent& event = record.event;
  return nat::is_port_event(event.kind) && event.first_port <= event.last_port &&
         is_valid_time(event.wall_time_ms.get_value());
}

}  // namespace

void encode_audit_block(const AuditBlock& block, std::vector<std::uint8_t>& output) {
  const std::size_t offset = output.size();
  const BlockHeader header{.is_index = block.is_index,
                           .span_count = static_cast<std::uint32_t>(block.spans.size()),
                           .page_count = static_cast<std::uint32_t>(block.page_addresses.size()),
                           .record_count = static_cast<std::uint32_t>(block.records.size())};
  append_elements(std::vector{header}, output);
  append_elements(block.spans, output);
  append_elements(block.page_addresses, output);
  std::vector<StoredAuditRecord> records;
  records.reserve(block.records.size());
  for (const AuditRecord& record : block.records)
    records.push_back({record.batch, nat::pack_event(record.event)});
  append_elements(records, output);
  const std::uint64_t checksum = compute_checksum(Bytes(output).subspan(offset));
  std::memcpy(&output[offset], &checksum, sizeof checksum);
}

std::optional<std::size_t> get_audit_block_size(Bytes header_bytes) {
  if (header_bytes.size() < sizeof(BlockHeader)) return std::nullopt;
  const auto header = load_unaligned<BlockHeader>(header_bytes.data());
  if (header.magic != kMagic) return std::nullopt;
  return sizeof header + header.span_count * sizeof(AuditSpan) + header.page_count * sizeof(Ipv4Address) +
         header.record_count * kAuditRecordBytes;
}

bool is_audit_index(Bytes header) { return load_unaligned<BlockHeader>(header.data()).is_index != 0; }

std::optional<std::uint16_t> get_audit_block_version(Bytes bytes) {
  if (get_audit_block_size(bytes) != bytes.size()) return std::nullopt;
  const auto header = load_unaligned<BlockHeader>(bytes.data());
  return header.checksum == compute_checksum(bytes) ? std::optional(header.version) : std::nullopt;
}

std::optional<AuditBlock> decode_audit_block(Bytes bytes) {
  if (get_audit_block_version(bytes) != kAuditFormatVersion) return std::nullopt;
  const auto header = load_unaligned<BlockHeader>(bytes.data());
  Bytes rest = bytes.subspan(sizeof header);
  AuditBlock block{.spans = consume_elements<AuditSpan>(rest, header.span_count),
                   .page_addresses = consume_elements<Ipv4Address>(rest, header.page_count),
                   .is_index = header.is_index != 0};
  block.records.reserve(header.record_count);
  for (const StoredAuditRecord& record : consume_elements<StoredAuditRecord>(rest, header.record_count))
    block.records.push_back({record.batch, nat::unpack_event(record.event)});
  if (header.revision == 0) std::ranges::for_each(block.spans, infer_recovery_flag);
  const bool is_valid = std::ranges::all_of(block.spans, is_valid_span) &&
                        std::ranges::all_of(block.records, is_valid_record) &&
                        std::ranges::is_sorted(block.page_addresses);
  return is_valid ? std::optional(std::move(block)) : std::nullopt;
}

}  // namespace ftnat::audit
