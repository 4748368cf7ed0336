#include "audit/unrelated_groups.h"

#include <algorithm>
#include <numeric>

namespace ftnat::audit {
namespace {

WallTimeMs get_end_ms(const GroupFiles& group) {
  const std::vector<AuditSpan>& ranges = group.coverage.get_ranges();
  return ranges.empty() ? 0 : ranges.back().last_time.wall_ms;
}

// Directories with a common branch ID may have parts of one group, so they are never concurrent.
bool are_concurrent(const GroupFiles& first, const GroupFiles& second) {
  bool has_overlap = false;
  for (const AuditSpan& one : first.coverage.get_ranges()) {
    for (const AuditSpan& other : second.coverage.get_ranges()) {
      if (one.last.epoch == other.last.epoch) return false;
      has_overlap |= std::max(one.first_time.wall_ms, other.first_time.wall_ms) <
                     std::min(one.last_time.wall_ms, other.last_time.wall_ms);
    }
  }
  return has_overlap;
}

}  // namespace

std::vector<std::size_t> list_own_groups(const std::vector<GroupFiles>& groups) {
  std::vector<std::size_t> indexes(groups.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, std::greater(), [&](std::size_t index) {
    return std::pair(index == 0, get_end_ms(groups[index]));
  });
  std::vector<std::size_t> own_indexes;
  for (const std::size_t index : indexes) {
    const auto is_concurrent = [&](std::size_t own) { return are_concurrent(groups[index], groups[own]); };
    if (std::ranges::none_of(own_indexes, is_concurrent)) own_indexes.push_back(index);
  }
  std::ranges::sort(own_indexes);
  return own_indexes;
}

BatchSet list_unrelated_batches(const std::vector<GroupFiles>& groups) {
  const std::vector<std::size_t> own_indexes = list_own_groups(groups);
  BatchSet own_batches;
  BatchSet other_batches;
  for (std::size_t index = 0; index < groups.size(); ++index) {
    BatchSet& batches = std::ranges::binary_search(own_indexes, index) ? own_batches : other_batches;
    for (const AuditSpan& range : groups[index].coverage.get_ranges())
      batches.add_range({range.last.epoch, 0, kMaxBatchIndex});
  }
  return other_batches - own_batches;
}

}  // namespace ftnat::audit
