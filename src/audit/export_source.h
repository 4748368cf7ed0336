// The events that a node can export, for all of its collectors. Any thread may call its functions.
//
// Allocations and releases come from the files of the trail. Three buffers add to those:
//
//   recent      A cache of the newest allocations and releases. A collector that keeps up causes no read, and
//               a disk that fails does not stop the export.
//   refusals    The other events of the log, which no trail stores.
//   unrecorded  Whole batches that are in no trail: the repeated allocations of a recovery, the implied
//               releases (implied_releases.h), and the events of an export state of version 1.
//
// The nodes save the last two, and copy them from each other.
#pragma once

#include <memory>
#include <mutex>

#include "audit/audit_file.h"
#include "audit/event_buffer.h"
#include "audit/export_cursor.h"
#include "base/clock.h"

namespace ftnat::audit {

class ExportSource {
 public:
  static constexpr std::size_t kDefaultCapacity = std::size_t{1} << 22;
  // A batch waits for the trail's write, so that a crash leaves no exported event off the record. It does not
  // if the trail has reported no write for so long.
  static constexpr MonotonicNs kMaxWriteIntervalNs = kSecondNs;

  template <class Value>
  struct SharedBuffers {
    Value refusals;
    Value unrecorded;
  };

  // `capacity` is the count of recent events, and also that of the refusals.
  explicit ExportSource(std::size_t capacity = kDefaultCapacity, const Clock& clock = kSystemClock)
      : capacity_(capacity), clock_(clock) {}

  // A committed batch of the log. Returns the refusals that had to go.
  ExportBatches append_batch(LogPosition position, std::span<const nat::NatEvent> events,
                             const QuotaLimits& limits = {}, ClockError clock_error = {});
  void add_unrecorded_batch(LogPosition position, std::span<const nat::NatEvent> events,
                            ClockError clock_error = {});
  // From a peer or the saved state.
  void merge_buffers(const SharedBuffers<ExportBatches>& buffers);
  // Replaces the last list. The files need not have their records.
  void set_trail_files(std::span<const AuditFile> files);
  // Replaces the batches that are never due, wherever their events are.
  void set_ignored_batches(BatchSet batches);
  // The trail has written and synced the batches up to `position`.
  void report_write(LogPosition position);
  void stop_waiting_for_writes();
  // Keeps in memory only the batches that `select_needed` returns for its argument.
  void trim_buffers(const std::function<BatchSet(const BatchSet&)>& select_needed);

  // The oldest batches that are due at `cursor`, up to the one that reaches max_event_count. It may wait for
  // the disk. `backlog` is the caller's cache of one file. A batch that has arrived late rewinds the cursor,
  // so that the last event that the collector gets for a block is the newest one.
  ExportBatches read_due_batches(ExportCursor& cursor, EventBuffer& backlog, std::size_t max_event_count);

  [[nodiscard]] BatchSet list_recent_batches() const;
  // Those that merge_buffers() would ignore.
  [[nodiscard]] SharedBuffers<BatchSet> list_known_batches() const;
  // The oldest batches of each buffer that are not `excluded`, up to the one that reaches max_event_count.
  [[nodiscard]] SharedBuffers<ExportBatches> copy_buffers(const SharedBuffers<BatchSet>& excluded,
                                                          std::size_t max_event_count) const;

 private:
  struct TrailFile {
    std::filesystem::path path;
    BatchSet batches;
  };

  void set_listed_files(std::vector<TrailFile> files);
  // The caller holds mutex_.
  [[nodiscard]] BatchSet list_ready_batches() const;
  // Fills `backlog` from a file that has `position`, or else stops listing that file.
  void load_backlog(LogPosition position, const ExportCursor& cursor, EventBuffer& backlog);

  const std::size_t capacity_;
  const Clock& clock_;

  mutable std::mutex mutex_;
  EventBuffer recent_;
  EventBuffer refusals_;
  EventBuffer unrecorded_;
  std::shared_ptr<const std::vector<TrailFile>> files_ = std::make_shared<std::vector<TrailFile>>();
  BatchSet file_batches_;
  BatchSet ignored_batches_;
  LogPosition written_position_;
  std::optional<MonotonicNs> write_ns_;
};

// The batches of which `file` has every record.
BatchSet list_file_batches(const AuditFile& file);
// The allocations and releases of a file that was read with its records.
ExportBatches collect_file_events(const AuditFile& file, const BatchSet& batches);

}  // namespace ftnat::audit
