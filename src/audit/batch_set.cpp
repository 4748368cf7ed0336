#include "audit/batch_set.h"

namespace ftnat::audit {

void BatchSet::add_range(BatchRange range) {
  auto entry = first_batches_.lower_bound({range.branch_id, std::max<BatchIndex>(range.first, 1) - 1});
  for (; entry != first_batches_.end() && entry->first.epoch == range.branch_id &&
         entry->second <= range.last + 1;
       entry = first_batches_.erase(entry)) {
    range.first = std::min(range.first, entry->second);
    range.last = std::max(range.last, entry->first.batch);
  }
  first_batches_.emplace_hint(entry, LogPosition{range.branch_id, range.last}, range.first);
}

void BatchSet::remove_range(const BatchRange& range) {
  auto entry = first_batches_.lower_bound({range.branch_id, range.first});
  while (entry != first_batches_.end() && entry->first.epoch == range.branch_id &&
         entry->second <= range.last) {
    if (entry->second < range.first)
      first_batches_.emplace(LogPosition{range.branch_id, range.first - 1}, entry->second);
    if (entry->first.batch > range.last) {
      entry->second = range.last + 1;
      return;
    }
    entry = first_batches_.erase(entry);
  }
}

BatchSet& BatchSet::operator|=(const BatchSet& other) {
  for (const BatchRange& range : other.list_ranges()) add_range(range);
  return *this;
}

BatchSet BatchSet::operator-(const BatchSet& other) const {
  BatchSet difference = *this;
  for (const BatchRange& range : other.list_ranges()) difference.remove_range(range);
  return difference;
}

BatchSet BatchSet::select_from(LogPosition first) const {
  BatchSet selected;
  selected.first_batches_.insert(first_batches_.lower_bound(first), first_batches_.end());
  if (const auto entry = selected.first_batches_.begin();
      entry != selected.first_batches_.end() && entry->first.epoch == first.epoch)
    entry->second = std::max(entry->second, first.batch);
  return selected;
}

bool BatchSet::contains(LogPosition position) const {
  const auto entry = first_batches_.lower_bound(position);
  return entry != first_batches_.end() && entry->first.epoch == position.epoch &&
         entry->second <= position.batch;
}

std::vector<BatchRange> BatchSet::list_ranges() const {
  std::vector<BatchRange> ranges;
  ranges.reserve(first_batches_.size());
  for (const auto& [last, first] : first_batches_) ranges.push_back({last.epoch, first, last.batch});
  return ranges;
}

}  // namespace ftnat::audit
