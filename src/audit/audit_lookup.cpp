#include "audit/audit_lookup.h"

#include <fmt/format.h>

#include <algorithm>

#include "audit/audit_port_history.h"

namespace ftnat::audit {
namespace {

// The answer of one group's files.
struct GroupAnswer {
  LookupResult result;
  WallTimeRange extent;
};

// Prefers a group that has the whole query, then one that has part of it, then the last one before it, and
// then the first one after it.
auto get_rank(const GroupAnswer& answer, const WallTimeRange& time) {
  const WallTimeRange& extent = answer.extent;
  if (extent.overlaps(time)) return std::pair(extent.contains(time) ? 0 : 1, WallTimeMs{0});
  return extent.last_ms < time.first_ms ? std::pair(2, -extent.last_ms) : std::pair(3, extent.first_ms);
}

LookupResult combine_answers(const std::vector<GroupAnswer>& answers, const WallTimeRange& time) {
  if (answers.empty()) return {.warnings = {"the audit trail is empty"}, .is_after_end = true};
  const auto best = std::ranges::min_element(
      answers, {}, [&](const GroupAnswer& answer) { return get_rank(answer, time); });
  LookupResult result = best->result;
  for (const auto& [other, extent] : answers) {
    const bool is_credible = other.warnings.empty() || (!extent.contains(time) && !other.holdings.empty());
    if (extent.overlaps(time) && is_credible &&
        get_subscribers(other.holdings) != get_subscribers(result.holdings)) {
      result.warnings.push_back(
          "the trail from another bootstrap covers this time too; by it the holder was " +
          format_subscribers(other.holdings));
    }
  }
  if (get_subscribers(result.holdings).size() > 1)
    result.warnings.emplace_back("several subscribers match; a more exact time or a protocol may decide");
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
  std::vector<GroupAnswer> answers;
  std::vector<AuditFile> defective_files;
  for (const std::filesystem::path& path : list_group_directories(directory)) {
    const std::vector<AuditFile> files = read_audit_directory(path, filter);
    std::ranges::copy_if(files, std::back_inserter(defective_files),
                         [](const AuditFile& file) { return file.defect != FileDefect::kNone; });
    const PortHistory history(files, read_group_label(path).value_or(AuditGroup()), query);
    if (history.is_empty()) continue;
    answers.push_back({history.look_up(), history.get_extent()});
    // Two groups never serve at once, so only a wrong clock makes another one claim this time.
    if (answers.back().result.warnings.empty() && history.has_measured_query()) {
      answers = {answers.back()};
      break;
    }
  }
  LookupResult result = combine_answers(answers, query.time);
  report_defects(defective_files, result);
  return result;
}

}  // namespace ftnat::audit
