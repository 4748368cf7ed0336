#include "audit/audit_holdings.h"

#include <algorithm>
#include <tuple>

namespace ftnat::audit {
namespace {

auto get_port_key(const nat::NatEvent& event) {
  return std::tuple(event.external_address, event.first_port, event.last_port, event.protocol,
                    event.remote_address);
}

// The holding that `release` ends, whose allocation lies in the last gap before it.
Holding infer_holding(const AuditRecord& release, const std::vector<AuditGap>& gaps) {
  const auto next_gap = std::ranges::lower_bound(gaps, release.batch, {}, &AuditGap::end);
  const AuditGap gap =
      next_gap == gaps.begin() ? AuditGap{.end_ms = WallTimeMs{INT64_MIN}} : *std::prev(next_gap);
  Holding holding{release.event, gap.end_ms, release.event.wall_time_ms, gap.end, release.batch};
  holding.allocation.kind = nat::NatEventKind::kPortsAllocated;
  holding.allocation.wall_time_ms = WallTimeMs{INT64_MIN};
  return holding;
}

}  // namespace

std::vector<AuditRecord> collect_records(const std::vector<AuditFile>& files, const AuditHistory& history) {
  const AuditSpan* baseline = history.find_baseline();
  struct Entry {
    AuditRecord record;
    const AuditFile* file;
  };
  std::vector<Entry> entries;
  for (const AuditFile& file : files) {
    if (file.spans.empty()) continue;
    const AuditSpan& span = file.spans.front();
    for (const AuditRecord& record : file.records) {
      if (span.has_flag(AuditSpan::kBaseline) ? baseline != nullptr && span == *baseline
                                              : history.contains({span.last.epoch, record.batch}))
        entries.push_back({record, &file});
    }
  }
  const auto get_sort_key = [](const Entry& entry) {
    return std::pair(get_port_key(entry.record.event), entry.record.batch);
  };
  std::ranges::stable_sort(entries, {}, get_sort_key);
  // A file has all of a batch's records or none, so the first file that has the batch supplies them.
  std::vector<AuditRecord> records;
  const Entry* first_copy = nullptr;
  for (const Entry& entry : entries) {
    if (!first_copy || get_sort_key(*first_copy) != get_sort_key(entry)) first_copy = &entry;
    if (entry.file == first_copy->file) records.push_back(entry.record);
  }
  return records;
}

std::vector<Holding> build_holdings(std::span<const AuditRecord> records, const AuditHistory& history) {
  const std::vector<AuditGap> gaps = history.find_gaps();
  const AuditSpan* baseline = history.find_baseline();
  const BatchIndex incomplete_batch =
      baseline != nullptr && baseline->has_flag(AuditSpan::kIncomplete) ? baseline->last.batch : 0;
  std::vector<Holding> holdings;
  for (const AuditRecord& record : records) {
    const nat::NatEvent& event = record.event;
    const bool is_held = !holdings.empty() && holdings.back().end_ms == INT64_MAX &&
                         get_port_key(holdings.back().allocation) == get_port_key(event);
    const bool lacks_allocation = event.kind == nat::NatEventKind::kPortsReleased &&
                                  (!is_held || holdings.back().is_reserved() ||
                                   holdings.back().allocation.get_subscriber() != event.get_subscriber());
    const Holding next =
        lacks_allocation
            ? infer_holding(record, gaps)
            : Holding{.allocation = event, .start_ms = event.wall_time_ms, .start = record.batch};
    if (is_held) {
      Holding& last = holdings.back();
      const auto gap = std::ranges::lower_bound(gaps, last.start, {}, &AuditGap::start);
      const bool is_end_inexact =
          (gap != gaps.end() && gap->end < record.batch) || last.start <= incomplete_batch;
      // The daily report of an assignment continues its holding.
      if (event.assigned_block_size != 0 && event.kind == nat::NatEventKind::kPortsAllocated &&
          !is_end_inexact && last.allocation.inside_address == event.inside_address)
        continue;
      last.end = next.start;
      last.end_ms = next.start_ms;
      last.is_end_inexact = is_end_inexact;
    }
    if (next.allocation.kind == nat::NatEventKind::kPortsAllocated || next.is_reserved())
      holdings.push_back(next);
  }
  return holdings;
}

}  // namespace ftnat::audit
