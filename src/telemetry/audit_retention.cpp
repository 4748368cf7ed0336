#include "telemetry/audit_retention.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/clock.h"
#include "telemetry/audit_holdings.h"

namespace ftnat {
namespace {

// Bounds the memory of one pass. Later passes take the remaining files.
constexpr std::size_t kMaxFoldedFileCount = 4;

// Folds the records up to baseline.last into a new baseline file.
void write_baseline(const std::filesystem::path& directory, const std::vector<AuditFile>& all_files,
                    AuditSpan baseline) {
  std::vector<AuditFile> files;
  for (const AuditFile& file : all_files) {
    if (file.spans.empty() || file.spans.front().get_first() > baseline.last) continue;
    files.push_back(read_audit_file(file.path, kAllAddresses));
    std::erase_if(files.back().spans,
                  [&](const AuditSpan& span) { return span.get_first() > baseline.last; });
  }
  const AuditCoverage coverage = compute_coverage(files);
  if (!coverage.contains(baseline)) baseline.flags |= AuditSpan::kIncomplete;
  if (const AuditSpan* previous = coverage.find_baseline()) baseline.flags |= previous->flags;
  std::vector<PositionedEvent> events = collect_events(files, coverage);
  std::erase_if(events, [&](const PositionedEvent& entry) { return entry.position > baseline.last; });
  AuditFile output{.path = make_audit_path(directory, baseline), .spans = {baseline}};
  for (const Holding& holding : build_holdings(events, coverage)) {
    if (holding.end_ms == INT64_MAX) output.records.push_back({baseline.last.batch, holding.allocation});
  }
  write_sealed_audit_file(std::move(output));
}

// The baseline that can replace the oldest files, if any has expired.
std::optional<AuditSpan> choose_baseline(const std::vector<AuditFile>& files, const AuditCoverage& coverage,
                                         const AuditTime& horizon) {
  const LogPosition start = coverage.find_baseline() ? coverage.find_baseline()->last : LogPosition();
  std::vector<AuditSpan> last_spans;
  for (const AuditFile& file : files) {
    if (file.spans.empty() || !file.is_sealed) continue;
    if (file.spans.back().last > start) last_spans.push_back(file.spans.back());
  }
  std::ranges::sort(last_spans, {}, &AuditSpan::last);
  std::optional<AuditSpan> baseline;
  std::size_t file_count = 0;
  for (const AuditSpan& span : last_spans) {
    if (span.last_time.wall_ms >= horizon.wall_ms || span.last_time.group_ms >= horizon.group_ms) break;
    if (++file_count > kMaxFoldedFileCount && baseline) break;
    // A later epoch that resumed from before span.last still needs the records that it undoes.
    const bool is_rolled_back = std::ranges::any_of(coverage.get_spans(), [&](const AuditSpan& later) {
      return later.last.epoch > span.last.epoch && later.predecessor < span.last;
    });
    if (is_rolled_back) continue;
    baseline = {{}, span.last, coverage.get_spans().front().first_time, span.last_time, AuditSpan::kBaseline};
  }
  return baseline;
}

void remove_expired_archives(const std::filesystem::path& directory, std::int64_t horizon_ms) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (!entry.is_directory()) continue;
    const AuditCoverage coverage = compute_coverage(read_audit_directory(entry.path(), kNoAddresses));
    if (!coverage.get_spans().empty() && coverage.get_spans().back().last_time.wall_ms < horizon_ms) {
      std::filesystem::remove_all(entry.path());
    }
  }
}

}  // namespace

void apply_audit_retention(const std::filesystem::path& directory, std::int64_t retention_ms,
                           std::int64_t now_ms) {
  const std::vector<AuditFile> files = read_audit_directory(directory, kNoAddresses);
  const AuditCoverage coverage = compute_coverage(files);
  if (coverage.get_spans().empty()) return;
  const AuditTime horizon{now_ms - retention_ms,
                          coverage.get_spans().back().last_time.group_ms - retention_ms};
  if (coverage.get_spans().front().first_time.group_ms < horizon.group_ms) {
    remove_expired_archives(directory, horizon.wall_ms);
  }
  const std::optional<AuditSpan> baseline = choose_baseline(files, coverage, horizon);
  if (!baseline) return;
  write_baseline(directory, files, *baseline);
  for (const AuditFile& file : files) {
    if (file.is_sealed && !file.spans.empty() && file.spans.back().last <= baseline->last) {
      std::filesystem::remove(file.path);
    }
  }
}

void archive_audit_files(const std::filesystem::path& directory) {
  const std::filesystem::path archive = directory / fmt::format("before-{:015}", get_wall_time_ms());
  for (const std::filesystem::path& path : list_audit_files(directory)) {
    std::filesystem::create_directories(archive);
    std::filesystem::rename(path, archive / path.filename());
  }
}

}  // namespace ftnat
