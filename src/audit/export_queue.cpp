#include "audit/export_queue.h"

#include <algorithm>

namespace ftnat::audit {
namespace {

constexpr MonotonicNs kAcknowledgmentSampleIntervalNs = kSecondNs;

// The first element of `entries` whose batch is at least `batch`.
auto find_first_entry(auto& entries, BatchIndex batch) {
  return std::partition_point(entries.begin(), entries.end(),
                              [batch](const auto& entry) { return entry.batch < batch; });
}

// Adds a sample, and returns the newest one that is at least age_ns old, or else an empty set.
BatchSet add_and_age_samples(std::deque<std::pair<MonotonicNs, BatchSet>>& samples, MonotonicNs time_ns,
                             BatchSet batches, MonotonicNs age_ns) {
  samples.emplace_back(time_ns, std::move(batches));
  while (samples.size() > 1 && time_ns - samples[1].first >= age_ns) samples.pop_front();
  return time_ns - samples[0].first >= age_ns ? samples[0].second : BatchSet();
}

}  // namespace

void ExportQueue::append_batch(LogPosition position, std::span<const nat::NatEvent> events,
                               const QuotaLimits& limits) {
  const std::scoped_lock lock(mutex_);
  progress_.first = std::min(progress_.first, position);
  if (queued_.contains(position) || progress_.settled.contains(position)) return;
  queued_.add_range({position.epoch, position.batch, position.batch});
  for (const nat::NatEvent& event : events) {
    if (nat::is_reservation_event(event.kind)) continue;
    std::deque<Entry>& entries = entries_[position.epoch];
    const bool is_last = entries.empty() || entries.back().batch <= position.batch;
    entries.insert(is_last ? entries.end() : find_first_entry(entries, position.batch + 1),
                   {position.batch, {event, limits.get_limit(event.kind)}});
    ++entry_count_;
  }
  enforce_capacity();
}

void ExportQueue::merge_progress(const ExportProgress& progress) {
  const std::scoped_lock lock(mutex_);
  progress_.first = std::min(progress_.first, progress.first);
  progress_.acknowledged |= progress.acknowledged;
  progress_.settled |= progress.settled;
  remove_batches(progress.settled);
}

void ExportQueue::merge_batches(const ExportBatches& source) {
  const std::scoped_lock lock(mutex_);
  LogPosition first_new_position = ExportProgress::kNoPosition;
  for (const BatchRange& range : (source.batches - queued_ - sent_ - progress_.settled).list_ranges()) {
    queued_.add_range(range);
    std::vector<Entry> new_entries;
    for (auto queued = std::ranges::lower_bound(source.events, LogPosition{range.branch_id, range.first}, {},
                                                &QueuedEvent::position);
         queued != source.events.end() && queued->position <= LogPosition{range.branch_id, range.last};
         ++queued)
      new_entries.push_back({queued->position.batch, queued->event});
    if (new_entries.empty()) continue;
    std::deque<Entry>& entries = entries_[range.branch_id];
    entries.insert(find_first_entry(entries, range.first), new_entries.begin(), new_entries.end());
    entry_count_ += new_entries.size();
    first_new_position = std::min(first_new_position, LogPosition{range.branch_id, range.first});
  }
  if (is_over_capacity()) {
    remove_batches(sent_);
    return enforce_capacity();
  }
  // Repeats the later batches, so that the last event that the collector gets for a block is its newest one.
  for (BatchRange range : queued_.list_ranges()) {
    if (LogPosition{range.branch_id, range.last} < first_new_position) continue;
    if (range.branch_id == first_new_position.epoch)
      range.first = std::max(range.first, first_new_position.batch);
    sent_.remove_range(range);
  }
}

void ExportQueue::mark_expired(const BatchSet& batches) {
  const std::scoped_lock lock(mutex_);
  expired_ |= batches;
}

ExportProgress ExportQueue::get_progress() const {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

BatchSet ExportQueue::get_known_batches() const {
  const std::scoped_lock lock(mutex_);
  BatchSet batches = progress_.settled;
  batches |= queued_;
  batches |= sent_;
  return batches;
}

// With a trail, half of the capacity stays free for the log, whose batches would otherwise evict the merged
// ones at once. Without one, a peer's copy may be the only one.
std::size_t ExportQueue::get_free_event_count() const {
  const std::scoped_lock lock(mutex_);
  const std::size_t max_count = has_trail_ ? capacity_ / 2 : capacity_;
  return max_count - std::min(max_count, count_events(queued_ - sent_));
}

ExportBatches ExportQueue::copy_batches(const BatchSet& excluded, std::size_t max_event_count) const {
  const std::scoped_lock lock(mutex_);
  return collect_events(queued_ - excluded, max_event_count);
}

std::size_t ExportQueue::count_unacknowledged_events(const BatchSet& excluded) const {
  const std::scoped_lock lock(mutex_);
  return count_events(queued_ - progress_.acknowledged - excluded);
}

ExportBatches ExportQueue::copy_due_batches(std::size_t max_event_count) const {
  const std::scoped_lock lock(mutex_);
  return collect_events(queued_ - sent_, max_event_count);
}

void ExportQueue::mark_sent(const BatchSet& batches, bool is_read) {
  const std::scoped_lock lock(mutex_);
  sent_ |= batches;
  progress_.acknowledged |= batches;
  if (is_read) read_ |= batches;
}

void ExportQueue::mark_read(const BatchSet& batches) {
  const std::scoped_lock lock(mutex_);
  read_ |= batches;
}

bool ExportQueue::settle_batches(MonotonicNs now_ns) {
  const std::scoped_lock lock(mutex_);
  const bool is_first_sample = sent_samples_.empty();
  if (sent_.is_empty() ||
      (!is_first_sample && now_ns - sent_samples_.back().first < kAcknowledgmentSampleIntervalNs))
    return false;
  const BatchSet batches =
      add_and_age_samples(sent_samples_, now_ns, sent_ - progress_.settled, repetition_ns_);
  progress_.settled |= batches & read_;
  remove_batches(batches & read_);
  return !(batches - progress_.settled).is_empty();
}

bool ExportQueue::are_sent_batches_settled() const {
  const std::scoped_lock lock(mutex_);
  return (sent_ - progress_.settled).is_empty();
}

void ExportQueue::reset_connection() {
  const std::scoped_lock lock(mutex_);
  sent_ = read_ = {};
  sent_samples_.clear();
}

ExportBatches ExportQueue::collect_events(const BatchSet& batches, std::size_t max_event_count) const {
  ExportBatches result;
  for (BatchRange range : batches.list_ranges()) {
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

std::size_t ExportQueue::count_events(const BatchSet& batches) const {
  std::size_t count = 0;
  for (const BatchRange& range : batches.list_ranges()) {
    if (const auto branch = entries_.find(range.branch_id); branch != entries_.end())
      count +=
          find_first_entry(branch->second, range.last + 1) - find_first_entry(branch->second, range.first);
  }
  return count;
}

bool ExportQueue::is_over_capacity() const {
  if (entry_count_ <= capacity_) return false;
  const std::deque<Entry>& entries = entries_.rbegin()->second;
  return entry_count_ - static_cast<std::size_t>(find_first_entry(entries, 1) - entries.begin()) > capacity_;
}

void ExportQueue::remove_batches(const BatchSet& batches) {
  entry_count_ -= count_events(batches);
  for (const BatchRange& range : batches.list_ranges()) {
    queued_.remove_range(range);
    const auto branch = entries_.find(range.branch_id);
    if (branch == entries_.end()) continue;
    std::deque<Entry>& entries = branch->second;
    entries.erase(find_first_entry(entries, range.first), find_first_entry(entries, range.last + 1));
    if (entries.empty()) entries_.erase(branch);
  }
}

void ExportQueue::enforce_capacity() {
  while (is_over_capacity()) {
    auto& [branch_id, entries] = *entries_.begin();
    const LogPosition position{branch_id, entries.front().batch};
    const bool is_acknowledged = progress_.acknowledged.contains(position);
    const bool is_in_trail = has_trail_ && !expired_.contains(position);
    for (; !entries.empty() && entries.front().batch == position.batch; entries.pop_front(), --entry_count_) {
      if (!is_acknowledged && !(is_in_trail && nat::is_port_event(entries.front().event.kind)))
        ++statistics_.dropped_event_count;
    }
    queued_.remove_range({position.epoch, 0, position.batch});
    if (entries.empty()) entries_.erase(entries_.begin());
  }
}

}  // namespace ftnat::audit
