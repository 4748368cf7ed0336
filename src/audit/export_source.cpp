#include "audit/export_source.h"

#include <algorithm>

#include "base/logging.h"

namespace ftnat::audit {
namespace {

// Beyond this share of the capacity, the cache keeps only the batches that no listed file has.
constexpr std::size_t kCachedCapacityDivisor = 16;

// The beginning of `range` that `batches` has. They have its first batch.
BatchSet select_prefix(const BatchRange& range, const BatchSet& batches) {
  return BatchSet((BatchSet(range) & batches).list_ranges().front());
}

}  // namespace

BatchSet list_file_batches(const AuditFile& file) {
  BatchSet batches;
  for (const AuditSpan& span : file.spans) {
    if (!span.has_flag(AuditSpan::kBaseline))
      batches.add_range({span.last.epoch, span.get_first().batch, span.last.batch});
  }
  return batches;
}

ExportBatches collect_file_events(const AuditFile& file, const BatchSet& batches) {
  ExportBatches result{.batches = list_file_batches(file) & batches};
  for (const AuditRecord& record : file.records) {
    const LogPosition position{file.spans.at(0).last.epoch, record.batch};
    if (!nat::is_reservation_event(record.event.kind) && result.batches.contains(position))
      result.events.push_back({position, {record.event, 0, file.find_clock_error(record.batch)}});
  }
  // Stable, as is the sealing, so the events of one address stay in the order of the log.
  std::ranges::stable_sort(result.events, {}, &PositionedEvent::position);
  return result;
}

ExportBatches ExportSource::append_batch(LogPosition position, std::span<const nat::NatEvent> events,
                                         const QuotaLimits& limits, ClockError clock_error) {
  std::vector<ExportedEvent> port_events;
  std::vector<ExportedEvent> refusals;
  for (const nat::NatEvent& event : events) {
    if (!nat::is_reservation_event(event.kind))
      (nat::is_port_event(event.kind) ? port_events : refusals)
          .push_back({event, limits.get_limit(event), clock_error});
  }
  const std::scoped_lock lock(mutex_);
  recent_.add_batch(position, port_events);
  recent_.remove_batches(recent_.find_excess_batches(capacity_));
  refusals_.add_batch(position, refusals);
  ExportBatches evicted = refusals_.copy_batches(refusals_.find_excess_batches(capacity_), SIZE_MAX);
  refusals_.remove_batches(evicted.batches);
  return evicted;
}

void ExportSource::add_unrecorded_batch(LogPosition position, std::span<const nat::NatEvent> events,
                                        ClockError clock_error) {
  std::vector<ExportedEvent> exported_events;
  exported_events.reserve(events.size());
  for (const nat::NatEvent& event : events) exported_events.push_back({event, 0, clock_error});
  const std::scoped_lock lock(mutex_);
  unrecorded_.add_batch(position, exported_events);
}

void ExportSource::merge_buffers(const SharedBuffers<ExportBatches>& buffers) {
  const std::scoped_lock lock(mutex_);
  refusals_.add_batches(buffers.refusals);
  unrecorded_.add_batches(buffers.unrecorded);
}

void ExportSource::set_trail_files(std::span<const AuditFile> files) {
  std::vector<TrailFile> listed_files;
  listed_files.reserve(files.size());
  for (const AuditFile& file : files) listed_files.push_back({file.path, list_file_batches(file)});
  set_listed_files(std::move(listed_files));
}

void ExportSource::set_listed_files(std::vector<TrailFile> files) {
  BatchSet batches;
  for (const TrailFile& file : files) batches |= file.batches;
  auto shared_files = std::make_shared<const std::vector<TrailFile>>(std::move(files));
  const std::scoped_lock lock(mutex_);
  files_.swap(shared_files);
  file_batches_ = std::move(batches);
  recent_.remove_batches(recent_.find_excess_batches(capacity_ / kCachedCapacityDivisor) & file_batches_);
}

void ExportSource::set_ignored_batches(BatchSet batches) {
  const std::scoped_lock lock(mutex_);
  ignored_batches_ = std::move(batches);
}

void ExportSource::report_write(LogPosition position) {
  const std::scoped_lock lock(mutex_);
  written_position_ = position;
  write_ns_ = clock_.get_monotonic_ns();
}

void ExportSource::stop_waiting_for_writes() {
  const std::scoped_lock lock(mutex_);
  write_ns_.reset();
}

void ExportSource::trim_buffers(const std::function<BatchSet(const BatchSet&)>& select_needed) {
  const std::scoped_lock lock(mutex_);
  for (EventBuffer* buffer : {&recent_, &refusals_, &unrecorded_})
    buffer->remove_batches(buffer->get_batches() - select_needed(buffer->get_batches()));
}

BatchSet ExportSource::list_ready_batches() const {
  BatchSet batches = recent_.get_batches();
  if (write_ns_ && clock_.get_monotonic_ns() - *write_ns_ < kMaxWriteIntervalNs)
    batches = batches - batches.select_from({written_position_.epoch, written_position_.batch + 1});
  return (batches | file_batches_ | unrecorded_.get_batches()) - ignored_batches_;
}

ExportBatches ExportSource::read_due_batches(ExportCursor& cursor, EventBuffer& backlog,
                                             std::size_t max_event_count) {
  ExportBatches round;
  while (round.events.size() < max_event_count) {
    std::unique_lock lock(mutex_);
    const BatchSet due = cursor.select_due(list_ready_batches()) - round.batches;
    if (cursor.select_due(backlog.get_batches()).is_empty()) backlog = {};
    if (due.is_empty()) break;
    const BatchRange range = due.list_ranges().front();
    const auto buffers = {&unrecorded_, &recent_, &backlog};
    const auto* const buffer = std::ranges::find_if(
        buffers, [&](const EventBuffer* entry) { return entry->get_batches().contains(range.get_first()); });
    if (buffer == buffers.end()) {
      if (!round.events.empty()) break;
      lock.unlock();
      load_backlog(range.get_first(), cursor, backlog);
      continue;
    }
    // The refusals count toward the round's size, and may end it earlier.
    const std::size_t free_count = max_event_count - round.events.size();
    BatchSet batches = select_prefix(range, (*buffer)->get_batches());
    if (const ExportBatches refusals = refusals_.copy_batches(batches, free_count);
        refusals.events.size() >= free_count) {
      const LogPosition last = refusals.events.back().position;
      batches = batches - batches.select_from({last.epoch, last.batch + 1});
    }
    ExportBatches part = (*buffer)->copy_batches(batches, free_count);
    if (*buffer != &recent_ && !part.events.empty()) cursor.rewind_to(part.events.front().position);
    part.add_batches(refusals_.copy_batches(part.batches, SIZE_MAX));
    round.add_batches(part);
  }
  return round;
}

void ExportSource::load_backlog(LogPosition position, const ExportCursor& cursor, EventBuffer& backlog) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const std::vector<TrailFile>> files = files_;
  lock.unlock();
  const auto listed =
      std::ranges::find_if(*files, [&](const TrailFile& file) { return file.batches.contains(position); });
  if (listed == files->end()) return;
  const AuditFile file = read_audit_file(listed->path, kAllAddresses);
  backlog = {};
  backlog.add_batches(collect_file_events(file, cursor.select_unsettled(list_file_batches(file))));
  if (list_file_batches(file).contains(position)) return;
  // The next list has its batches again, from an archive or from the backfill.
  if (!file.error.empty()) log_warning("the export skips a file for now: {}", file.error);
  lock.lock();
  std::vector<TrailFile> other_files = *files_;
  lock.unlock();
  std::erase_if(other_files, [&](const TrailFile& other) { return other.path == file.path; });
  set_listed_files(std::move(other_files));
}

BatchSet ExportSource::list_recent_batches() const {
  const std::scoped_lock lock(mutex_);
  return recent_.get_batches();
}

ExportSource::SharedBuffers<BatchSet> ExportSource::list_known_batches() const {
  const std::scoped_lock lock(mutex_);
  return {refusals_.get_added_batches(), unrecorded_.get_added_batches()};
}

ExportSource::SharedBuffers<ExportBatches> ExportSource::copy_buffers(const SharedBuffers<BatchSet>& excluded,
                                                                      std::size_t max_event_count) const {
  const std::scoped_lock lock(mutex_);
  return {refusals_.copy_batches(refusals_.get_batches() - excluded.refusals, max_event_count),
          unrecorded_.copy_batches(unrecorded_.get_batches() - excluded.unrecorded, max_event_count)};
}

}  // namespace ftnat::audit
