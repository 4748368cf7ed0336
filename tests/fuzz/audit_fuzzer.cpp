// Decodes an audit block, and derives coverage, holdings and an answer from spans and records that pass the
// decoder.
#include <xxhash.h>

#include "audit/audit_port_history.h"
#include "base/errors.h"

namespace ftnat {
namespace {

// Builds a block with a valid checksum and small field values, so that spans and records interact.
std::vector<std::uint8_t> build_block(Bytes input) {
  audit::AuditBlock block;
  for (; input.size() >= 6; input = input.subspan(6)) {
    if (input[0] % 2 == 0) {
      const LogPosition predecessor{Epoch{input[1] % 4U}, BatchIndex{input[2]}};
      const LogPosition last{Epoch{input[3] % 4U}, predecessor.batch + input[4] + 1};
      block.spans.push_back({predecessor,
                             last,
                             {WallTimeMs{input[5] * 100}, 0},
                             {0, input[3]},
                             input[0] / 16U,
                             static_cast<ClockError>(input[0] % 16)});
    } else {
      const auto kind = static_cast<nat::NatEventKind>(1 + input[2] % 2);
      block.records.push_back(
          {BatchIndex{input[1]}, {WallTimeMs{input[3]}, {input[4] % 4U}, {input[5] % 2U}, 0, 0, kind}});
    }
  }
  std::vector<std::uint8_t> bytes;
  audit::encode_audit_block(block, bytes);
  return bytes;
}

void process_block(Bytes bytes) {
  const std::optional<audit::AuditBlock> block = audit::decode_audit_block(bytes);
  if (!block) return;
  const std::vector<audit::AuditFile> files = {{.spans = block->spans, .records = block->records}};
  const audit::AuditCoverage coverage = audit::compute_coverage(files);
  for (const audit::AuditSpan& span : coverage.get_spans()) FTNAT_ASSERT(coverage.contains(span.last));
  for (const audit::AuditSpan& span : block->spans)
    FTNAT_ASSERT(coverage.contains(span.last) || coverage.contains(span));
  for (const audit::AuditHistory& history : audit::list_histories(coverage)) {
    for (const audit::Holding& holding :
         audit::build_holdings(audit::collect_records(files, history), history))
      FTNAT_ASSERT(holding.allocation.kind == nat::NatEventKind::kPortsAllocated);
    const audit::PortHistory port(files, history, {}, {.time = {100, 1099}});
    FTNAT_ASSERT(!port.look_up().warnings.empty() || port.get_extent().last_ms >= 1099);
  }
}

}  // namespace
}  // namespace ftnat

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::vector<std::uint8_t> bytes(data, data + size);
  if (size >= ftnat::audit::kAuditBlockHeaderBytes) {
    const std::uint64_t checksum = XXH3_64bits(data + sizeof checksum, size - sizeof checksum);
    std::memcpy(bytes.data(), &checksum, sizeof checksum);
  }
  ftnat::process_block(bytes);
  ftnat::process_block(ftnat::build_block({data, size}));
  return 0;
}
