#include "audit/event_buffer.h"

#include <algorithm>

namespace ftnat::audit {
namespace {

// The first element of `entries` whose batch is at least `batch`.
auto find_first_entry(auto& entries, BatchIndex batch) {
  if (entries.empty() || entries.back().batch < batch) return entries.end();
  return std::partition_point(entries.begin(), entries.end(),
                              [batch](const auto& entry) { return entry.batch < batch; });
}

}  // namespace

void ExportBatches::add_batches(const ExportBatches& other) {
  batches |= other.batches;
  const auto middle = events.insert(events.end(), other.events.begin(), other.events.end());
  if (middle != events.begin() && middle != events.end() && middle->position < middle[-1].position)
    std::ranges::inplace_merge(events, middle, {}, &PositionedEvent::position);
}

void EventBuffer::add_batch(LogPosition position, std::span<const ExportedEvent> events) {
  if (added_batches_.contains(position)) return;
  added_batches_.add_batch(position);
  batches_.add_batch(position);
  if (events.empty()) return;
  std::deque<Entry>& entries = entries_[position.epoch];
  auto next = find_first_entry(entries, position.batch);
  for (const ExportedEvent& event : events) next = entries.insert(next, {position.batch, event}) + 1;
  event_count_ += events.size();
}

void EventBuffer::add_batches(const ExportBatches& source) {
  for (const BatchRange& range : (source.batches - added_batches_).list_ranges()) {
    added_batches_.add_range(range);
    batches_.add_range(range);
    std::vector<Entry> new_entries;
    for (auto event =
             std::ranges::lower_bound(source.events, range.get_first(), {}, &PositionedEvent::position);
         event != source.events.end() && event->position <= range.get_last(); ++event)
      new_entries.push_back({event->position.batch, event->event});
    if (new_entries.empty()) continue;
    std::deque<Entry>& entries = entries_[range.branch_id];
    entries.insert(find_first_entry(entries, range.first), new_entries.begin(), new_entries.end());
    event_count_ += new_entries.size();
  }
}

void EventBuffer::remove_batches(const BatchSet& batches) {
  event_count_ -= count_events(batches);
  for (const BatchRange& range : batches.list_ranges()) {
    batches_.remove_range(range);
    const auto branch = entries_.find(range.branch_id);
    if (branch == entries_.end()) continue;
    std::deque<Entry>& entries = branch->second;
    entries.erase(find_first_entry(entries, range.first), find_first_entry(entries, range.last + 1));
    if (entries.empty()) entries_.erase(branch);
  }
}

ExportBatches EventBuffer::copy_batches(const BatchSet& batches, std::size_t max_event_count) const {
  ExportBatches result;
  for (BatchRange range : (batches & batches_).list_ranges()) {
    if (result.events.size() >= max_event_count) break;
    if (const auto branch = entries_.find(range.branch_id); branch != entries_.end()) {
      for (auto entry = find_first_entry(branch->second, range.first);
           entry != branch->second.end() && entry->batch <= range.last; ++entry) {
        result.events.push_back({{range.branch_id, entry->batch}, entry->event});
        if (result.events.size() == max_event_count) range.last = entry->batch;
      }
    }
    result.batches.add_range(range);
  }
  return result;
}

BatchSet EventBuffer::find_excess_batches(std::size_t max_event_count) const {
  if (event_count_ <= max_event_count) return {};
  std::size_t index = event_count_ - max_event_count - 1;
  auto branch = entries_.begin();
  for (; index >= branch->second.size(); ++branch) index -= branch->second.size();
  return batches_ - batches_.select_from({branch->first, branch->second[index].batch + 1});
}

std::size_t EventBuffer::count_events(const BatchSet& batches) const {
  std::size_t count = 0;
  for (const BatchRange& range : batches.list_ranges()) {
    if (const auto branch = entries_.find(range.branch_id); branch != entries_.end())
      count +=
          find_first_entry(branch->second, range.last + 1) - find_first_entry(branch->second, range.first);
  }
  return count;
}

}  // namespace ftnat::audit
