#include "audit/former_trail.h"

#include <algorithm>

namespace ftnat::audit {

FormerTrail::FormerTrail(std::filesystem::path directory)
    : directory_(std::move(directory)), groups_(AuditStore(directory_).list_groups()) {
  std::erase_if(groups_, [](const GroupFiles& group) { return group.coverage.get_spans().empty(); });
}

std::vector<GroupFiles> FormerTrail::join_groups(std::vector<GroupFiles> groups) const {
  for (const GroupFiles& former : groups_) {
    const auto group = std::ranges::find(groups, former.id, &GroupFiles::id);
    if (!former.id || group == groups.end()) {
      groups.push_back(former);
      continue;
    }
    group->files.insert(group->files.end(), former.files.begin(), former.files.end());
    std::ranges::stable_sort(group->files, {}, [](const AuditFile& file) { return file.path.filename(); });
    group->coverage = compute_coverage(group->files);
  }
  return groups;
}

bool FormerTrail::is_superseded_by(const GroupFiles& current) const {
  const std::vector<AuditSpan>& spans = current.coverage.get_spans();
  return std::ranges::all_of(groups_, [&](const GroupFiles& former) {
    const AuditSpan& last = former.coverage.get_spans().back();
    return std::ranges::any_of(spans, [&](const AuditSpan& span) {
      return former.id == current.id ? span.has_flag(AuditSpan::kBaseline) && span.last >= last.last
                                     : span.last_time.wall_ms > last.last_time.wall_ms;
    });
  });
}

void FormerTrail::remove_directory() {
  groups_.clear();
  std::filesystem::remove_all(directory_);
}

}  // namespace ftnat::audit
