#include "audit/audit_lookup.h"

#include <fmt/format.h>

#include <algorithm>

#include "audit/audit_port_history.h"

namespace ftnat::audit {
namespace {

// The answer of one history.
struct Answer {
  LookupResult result;
  WallTimeRange extent;
  WallTimeMs last_service_ms = 0;
  bool is_proven = false;  // It is certain, by clocks whose error was measured.
};

// Prefers a certain answer. Otherwise it prefers a history that has the whole query, then one that has part
// of it, then the last one before it, and then the first one after it.
auto get_rank(const Answer& answer, const WallTimeRange& time) {
  const WallTimeRange& extent = answer.extent;
  if (answer.result.warnings.empty()) return std::pair(answer.is_proven ? 0 : 1, WallTimeMs{0});
  if (extent.overlaps(time)) return std::pair(extent.contains(time) ? 2 : 3, -extent.first_ms);
  return extent.last_ms < time.first_ms ? std::pair(4, -extent.last_ms) : std::pair(5, extent.first_ms);
}

// Two histories never serve at once, so only a wrong clock makes both claim a time.
bool is_contradicted(const Answer& best, const Answer& other, const WallTimeRange& time) {
  const bool claims_time =
      other.result.warnings.empty() ||
      (other.extent.overlaps(time) && !other.extent.contains(time) && !other.result.holdings.empty());
  return (best.is_proven ? other.is_proven : claims_time) &&
         get_subscribers(other.result.holdings) != get_subscribers(best.result.holdings);
}

// A history that ends in a lost tail lacks the later releases.
void copy_releases(const std::vector<Holding>& sources, std::vector<Holding>& holdings) {
  for (Holding& holding : holdings) {
    for (const Holding& source : sources) {
      if (source.start == holding.start && source.start_ms == holding.start_ms &&
          source.allocation.protocol == holding.allocation.protocol && holding.end_ms == INT64_MAX)
        holding.end_ms = source.end_ms;
    }
  }
}

LookupResult combine_answers(const std::vector<Answer>& answers, const WallTimeRange& time) {
  if (answers.empty()) return {.warnings = {"the audit trail is empty"}, .is_after_end = true};
  const Answer& best =
      *std::ranges::min_element(answers, {}, [&](const Answer& answer) { return get_rank(answer, time); });
  LookupResult result = best.result;
  if (get_subscribers(result.holdings).size() > 1)
    result.warnings.emplace_back("several subscribers match; a more exact time or a protocol may decide");
  for (const Answer& other : answers) {
    copy_releases(other.result.holdings, result.holdings);
    if (is_contradicted(best, other, time)) {
      result.warnings.push_back(
          "the trail from another bootstrap or saved state covers this time too; by it the holder was " +
          format_subscribers(other.result.holdings));
    }
    // A history that served while the best one did not supplies candidates.
    if (best.result.warnings.empty() || best.last_service_ms >= time.last_ms ||
        !other.extent.overlaps({best.last_service_ms, time.last_ms}))
      continue;
    for (const Holding& holding : other.result.holdings) {
      if (!get_subscribers(result.holdings).contains(holding.allocation.inside_address))
        result.holdings.insert(result.holdings.begin(), holding);
    }
  }
  return result;
}

// A defective file leaves a gap, so a subscriber is certain without it. "No subscriber" needs every file.
void report_defects(const std::vector<AuditFile>& defective_files, LookupResult& result) {
  if (defective_files.empty() || (result.warnings.empty() && !result.holdings.empty())) return;
  const AuditFile& file = *std::ranges::max_element(defective_files, {}, &AuditFile::defect);
  result.has_unreadable_file = file.defect == FileDefect::kUnreadable;
  result.warnings.push_back(defective_files.size() == 1
                                ? file.error
                                : fmt::format("{}, and {} more files are damaged or unreadable", file.error,
                                              defective_files.size() - 1));
}

}  // namespace

LookupResult look_up_port(const std::filesystem::path& directory, const LookupQuery& query) {
  const AddressFilter filter{query.external.address, query.external.address, query.external.port};
  std::vector<Answer> answers;
  std::vector<AuditFile> defective_files;
  for (const std::filesystem::path& path : list_group_directories(directory)) {
    const std::vector<AuditFile> files = read_audit_directory(path, filter);
    std::ranges::copy_if(files, std::back_inserter(defective_files),
                         [](const AuditFile& file) { return file.defect != FileDefect::kNone; });
    const AuditGroup group = read_group_label(path).value_or(AuditGroup());
    for (AuditHistory& history : list_histories(compute_coverage(files))) {
      const PortHistory port(files, std::move(history), group, query);
      answers.push_back({port.look_up(), port.get_extent(), port.get_last_service_ms()});
      answers.back().is_proven = answers.back().result.warnings.empty() && port.has_measured_query();
    }
  }
  LookupResult result = combine_answers(answers, query.time);
  report_defects(defective_files, result);
  return result;
}

}  // namespace ftnat::audit
