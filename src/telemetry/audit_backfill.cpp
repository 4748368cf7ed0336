#include "telemetry/audit_backfill.h"

#include <algorithm>
#include <utility>

namespace ftnat {
namespace {

constexpr std::size_t kMessageRecordCount = 32768;
constexpr std::size_t kMaxFileRecordCount = std::size_t{1} << 28;
constexpr std::size_t kRequestHeaderBytes = 1 + sizeof(LogPosition);

void send_block(BulkChannel& channel, const AuditBlock& block, std::vector<std::uint8_t> message = {}) {
  encode_audit_block(block, message);
  channel.send(message);
}

AuditBlock decode_message(Bytes message) {
  std::optional<AuditBlock> block = decode_audit_block(message);
  if (!block) throw std::runtime_error("an audit backfill message is invalid or has another format version");
  return *std::move(block);
}

void send_file(BulkChannel& channel, const AuditFile& file) {
  const AuditCoverage coverage(file.spans);
  AuditBlock block;
  for (const AuditRecord& record : file.records) {
    if (coverage.contains(LogPosition{coverage.get_end().epoch, record.batch}))
      block.records.push_back(record);
    if (block.records.size() == kMessageRecordCount) send_block(channel, std::exchange(block, {}));
  }
  block.spans = coverage.get_spans();
  send_block(channel, block);
}

}  // namespace

std::size_t fetch_audit_records(BulkChannel& channel, const std::filesystem::path& directory,
                                LogPosition limit, const std::stop_token& stop_token) {
  const AuditCoverage coverage = compute_coverage(read_audit_directory(directory, kNoAddresses));
  limit = std::max(limit, coverage.get_end());
  std::vector<std::uint8_t> request(kRequestHeaderBytes, kAuditChannelTag);
  std::ranges::copy(get_object_bytes(limit), request.begin() + 1);
  send_block(channel, {.spans = coverage.get_spans()}, request);
  std::size_t file_count = 0;
  std::vector<AuditRecord> records;
  while (!stop_token.stop_requested()) {
    const AuditBlock block = decode_message(channel.receive());
    if (block.is_index) break;
    records.insert(records.end(), block.records.begin(), block.records.end());
    if (records.size() > kMaxFileRecordCount) throw std::runtime_error("a peer's audit file is too long");
    if (block.spans.empty()) continue;
    write_sealed_audit_file(
        {make_audit_path(directory, block.spans.front()), block.spans, std::exchange(records, {})});
    ++file_count;
  }
  return file_count;
}

void serve_audit_records(BulkChannel& channel, const std::filesystem::path& directory, Bytes request) {
  AuditCoverage coverage(
      decode_message(request.subspan(std::min(request.size(), kRequestHeaderBytes))).spans);
  const auto limit = load_unaligned<LogPosition>(&request[1]);
  // The requester writes the batches after `limit` itself.
  const auto is_unneeded = [&](AuditSpan span) {
    if (span.get_first() > limit) return true;
    if (!span.has_flag(AuditSpan::kBaseline)) span.last = std::min(span.last, limit);
    return coverage.contains(span);
  };
  for (const std::filesystem::path& path : list_audit_files(directory)) {
    send_block(channel, {});
    if (std::ranges::all_of(read_audit_file(path, kNoAddresses).spans, is_unneeded)) continue;
    AuditFile file = read_audit_file(path, kAllAddresses);
    std::erase_if(file.spans, is_unneeded);
    send_file(channel, file);
    file.spans.insert(file.spans.end(), coverage.get_spans().begin(), coverage.get_spans().end());
    coverage = AuditCoverage(std::move(file.spans));
  }
  send_block(channel, {.is_index = true});
}

}  // namespace ftnat
