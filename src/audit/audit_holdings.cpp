#include "audit/audit_holdings.h"

#include <algorithm>
#include <tuple>

namespace ftnat::audit {
namespace {

auto get_port_key(const nat::NatEvent& event) {
  return std::tuple(event.external_address, event.first_port, event.last_port, event.protocol);
}

// Builds the holdings of one port range.
class HoldingBuilder {
 public:
  HoldingBuilder(const std::vector<AuditGap>& gaps, std::vector<Holding>& holdings)
      : gaps_(gaps), holdings_(holdings) {}

  void apply_event(const PositionedEvent& entry) {
    const nat::NatEvent& event = entry.event;
    const bool is_allocation_known = is_held_ && !holdings_.back().is_reserved() &&
                                     holdings_.back().allocation.inside_address == event.inside_address;
    if (event.kind == nat::NatEventKind::kPortsReleased && !is_allocation_known)
      begin_unrecorded_holding(entry);
    change_holder(entry);
    history_.push_back(entry);
  }

  // Restores the holder that the ports had at epoch_start.predecessor.
  void roll_back(const AuditSpan& epoch_start) {
    const auto is_undone = [&](const PositionedEvent& entry) {
      return entry.position > epoch_start.predecessor;
    };
    if (history_.empty() || !is_undone(history_.back())) return;
    std::erase_if(history_, is_undone);
    nat::NatEvent event =
        history_.empty() ? nat::NatEvent{.kind = nat::NatEventKind::kPortsReleased} : history_.back().event;
    event.wall_time_ms = epoch_start.first_time.wall_ms;
    change_holder({epoch_start.get_first(), event});
  }

 private:
  // The allocation that `release` ends lies in the last gap before it.
  void begin_unrecorded_holding(PositionedEvent release) {
    const auto next_gap = std::ranges::lower_bound(gaps_, release.position, {}, &AuditGap::end);
    const AuditGap gap =
        next_gap == gaps_.begin() ? AuditGap{.end_ms = WallTimeMs{INT64_MIN}} : *std::prev(next_gap);
    release.event.kind = nat::NatEventKind::kPortsAllocated;
    release.event.wall_time_ms = gap.end_ms;
    change_holder({gap.end, release.event});
    holdings_.back().allocation.wall_time_ms = WallTimeMs{INT64_MIN};
  }

  void change_holder(const PositionedEvent& entry) {
    if (is_held_) {
      holdings_.back().end = entry.position;
      holdings_.back().end_ms = entry.event.wall_time_ms;
    }
    is_held_ = entry.event.kind == nat::NatEventKind::kPortsAllocated ||
               entry.event.kind == nat::NatEventKind::kPortsReserved;
    if (is_held_)
      holdings_.push_back(
          {.allocation = entry.event, .start_ms = entry.event.wall_time_ms, .start = entry.position});
  }

  const std::vector<AuditGap>& gaps_;
  std::vector<Holding>& holdings_;
  std::vector<PositionedEvent> history_;
  bool is_held_ = false;
};

}  // namespace

std::vector<PositionedEvent> collect_events(const std::vector<AuditFile>& files,
                                            const AuditCoverage& coverage) {
  const AuditSpan* baseline = coverage.find_baseline();
  struct Entry {
    PositionedEvent value;
    const AuditFile* file;
  };
  std::vector<Entry> entries;
  for (const AuditFile& file : files) {
    if (file.spans.empty()) continue;
    const bool is_baseline = baseline && file.spans.front() == *baseline;
    for (const AuditRecord& record : file.records) {
      const LogPosition position{file.spans.front().last.epoch, record.batch};
      if (is_baseline || !baseline || position > baseline->last)
        entries.push_back({{position, record.event}, &file});
    }
  }
  const auto get_sort_key = [](const Entry& entry) {
    return std::pair(get_port_key(entry.value.event), entry.value.position);
  };
  std::ranges::stable_sort(entries, {}, get_sort_key);
  // A file has all of a batch's records or none, so the first file that has the batch supplies them.
  std::vector<PositionedEvent> events;
  const Entry* first_copy = nullptr;
  for (const Entry& entry : entries) {
    if (!first_copy || get_sort_key(*first_copy) != get_sort_key(entry)) first_copy = &entry;
    if (entry.file == first_copy->file) events.push_back(entry.value);
  }
  return events;
}

std::vector<Holding> build_holdings(std::span<const PositionedEvent> events, const AuditCoverage& coverage) {
  const std::vector<AuditGap> gaps = coverage.find_gaps();
  std::vector<AuditSpan> rollbacks;
  LogPosition previous_end;
  for (const AuditSpan& span : coverage.get_spans()) {
    if (span.predecessor < previous_end && span.last.epoch > previous_end.epoch) rollbacks.push_back(span);
    previous_end = span.last;
  }
  std::vector<Holding> holdings;
  for (auto entry = events.begin(); entry != events.end();) {
    HoldingBuilder builder(gaps, holdings);
    auto rollback = rollbacks.begin();
    for (const auto key = get_port_key(entry->event);
         entry != events.end() && get_port_key(entry->event) == key; ++entry) {
      while (rollback != rollbacks.end() && rollback->get_first() <= entry->position)
        builder.roll_back(*rollback++);
      builder.apply_event(*entry);
    }
    while (rollback != rollbacks.end()) builder.roll_back(*rollback++);
  }
  return holdings;
}

}  // namespace ftnat::audit
