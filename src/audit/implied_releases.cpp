#include "audit/implied_releases.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <unordered_map>

#include "audit/unrelated_groups.h"
#include "base/clock.h"

namespace ftnat::audit {
namespace {

// No log reaches this batch index.
constexpr BatchIndex kImpliedReleaseOffset{kMaxBatchIndex.get_value() / 2};

// The first and the last allocation or release of one block or static mapping.
struct PortRecords {
  AuditRecord first;
  AuditRecord last;
  ClockError last_clock_error = ClockError::kUnmeasured;
};
using PortKey = std::pair<std::uint64_t, std::uint64_t>;
using RecordsByPort = std::unordered_map<PortKey, PortRecords, boost::hash<PortKey>>;

PortKey pack_port_key(const nat::NatEvent& event) {
  return {std::uint64_t{event.external_address.value} << 32 | std::uint64_t{event.first_port} << 16 |
              static_cast<std::uint8_t>(event.protocol),
          std::uint64_t{event.last_port} << 32 | event.remote_address.value};
}

bool is_allocation(const AuditRecord& record) {
  return record.event.kind == nat::NatEventKind::kPortsAllocated;
}

// The records up to `batch` count, and those up to time_ms.
struct FoldEnd {
  BatchIndex batch = kMaxBatchIndex;
  WallTimeMs time_ms{INT64_MAX};
  bool includes_reservations = false;
};

// A recovery's branch begins with the batches that it has committed for the earlier one.
FoldEnd get_recovery_end(const EndedHistory& ended) {
  return {ended.next_position.batch - 1, ended.release_ms + 1};
}

// Of the records of `history` after start_batch and up to `end`. Files may overlap, and be in any order.
// It starts with the newest, so each entry's last record is right even if deadline_ns ends it early.
RecordsByPort fold_history(const GroupFiles& group, const AuditHistory& history, BatchIndex start_batch,
                           const FoldEnd& end, const std::stop_token& stop_token,
                           MonotonicNs deadline_ns = MonotonicNs{INT64_MAX}) {
  const AuditSpan* baseline = history.find_baseline();
  RecordsByPort records;
  for (auto entry = group.files.rbegin(); entry != group.files.rend() && get_monotonic_ns() < deadline_ns;
       ++entry) {
    const AuditFile& listed = *entry;
    if (stop_token.stop_requested()) throw std::runtime_error("the node is stopping");
    if (listed.spans.empty()) continue;
    const AuditSpan& span = listed.spans.front();
    const bool is_baseline = span.has_flag(AuditSpan::kBaseline);
    const auto has_branch = [&](const AuditSpan& other) { return other.last.epoch == span.last.epoch; };
    if (listed.spans.back().last.batch <= start_batch ||
        (span.predecessor.batch >= end.batch && span.first_time.wall_ms > end.time_ms) ||
        (is_baseline ? baseline == nullptr || span != *baseline
                     : std::ranges::none_of(history.spans, has_branch)))
      continue;
    const AuditFile file = read_audit_file(listed.path, kAllAddresses);
    if (file.spans.empty()) throw std::runtime_error(listed.path.string() + " is damaged or gone");
    for (const AuditRecord& record : file.records) {
      if ((nat::is_reservation_event(record.event.kind) && !end.includes_reservations) ||
          record.batch <= start_batch ||
          (record.batch > end.batch && record.event.wall_time_ms > end.time_ms) ||
          (!is_baseline && !history.contains({span.last.epoch, record.batch})))
        continue;
      PortRecords& port =
          records.try_emplace(pack_port_key(record.event), PortRecords{record, record}).first->second;
      if (record.batch < port.first.batch) port.first = record;
      if (record.batch < port.last.batch) continue;
      port.last = record;
      port.last_clock_error = is_baseline ? ClockError::kUnmeasured : file.find_clock_error(record.batch);
    }
  }
  return records;
}

void sort_by_time(auto& events) {
  std::ranges::sort(events, {}, [](const nat::NatEvent& event) {
    return std::pair(event.wall_time_ms, pack_port_key(event));
  });
}

// 0 if they have no batch in common.
BatchIndex find_fork_batch(const AuditHistory& first, const AuditHistory& second) {
  BatchIndex fork_batch = 0;
  for (std::size_t index = 0; index < std::min(first.spans.size(), second.spans.size()); ++index) {
    if (first.spans[index].get_first() != second.spans[index].get_first()) break;
    fork_batch = std::min(first.spans[index].last.batch, second.spans[index].last.batch);
  }
  return fork_batch;
}

EndedHistory describe_end(std::size_t group_index, const AuditHistory& history, const AuditSpan& next_span) {
  const LogPosition last = history.spans.back().last;
  return {.position = {last.epoch, kImpliedReleaseOffset + last.batch.get_value()},
          .next_position = next_span.get_first(),
          .release_ms = next_span.first_time.wall_ms - 1,
          .clock_error = next_span.clock_error,
          .group_index = group_index,
          .history = history};
}

// Nothing while the trail has too little of the successor to tell which holdings it has.
std::optional<EndedHistory> describe_abandoned_history(std::size_t group_index, const AuditCoverage& coverage,
                                                       const std::vector<AuditHistory>& histories,
                                                       const AuditHistory& history) {
  const std::vector<AuditSpan>& spans = coverage.get_spans();
  auto next_span = std::ranges::upper_bound(spans, history.spans.back().last.epoch, {},
                                            [](const AuditSpan& span) { return span.last.epoch; });
  // A branch may have a baseline of its fork.
  if (spans.end() - next_span > 1 && next_span->has_flag(AuditSpan::kBaseline) &&
      next_span->last == LogPosition{next_span[1].last.epoch, next_span[1].predecessor.batch})
    ++next_span;
  if (next_span == spans.end() || !next_span->has_flag(AuditSpan::kFollowsRecovery)) return std::nullopt;
  const auto successor = std::ranges::find_if(
      histories, [&](const AuditHistory& entry) { return entry.contains(next_span->get_first()); });
  if (successor == histories.end()) return std::nullopt;
  EndedHistory ended = describe_end(group_index, history, *next_span);
  ended.successor = *successor;
  ended.fork_batch = find_fork_batch(history, *successor);
  // No peer can supply a fork that retention has folded.
  if (const AuditSpan* baseline = history.find_baseline();
      ended.fork_batch == 0 && baseline != nullptr && baseline->last.batch > next_span->predecessor.batch)
    return ended;
  const auto hides_records = [&](const AuditGap& gap) {
    return gap.end > ended.fork_batch && gap.start <= next_span->predecessor.batch;
  };
  if (ended.fork_batch == 0 || std::ranges::any_of(successor->find_gaps(), hides_records))
    return std::nullopt;
  return ended;
}

// The end of the group among own_indexes that served last before that range of groups[next_index]. Nothing if
// that is groups[next_index] itself.
std::optional<EndedHistory> describe_previous_group(const std::vector<GroupFiles>& groups,
                                                    const std::vector<std::size_t>& own_indexes,
                                                    std::size_t next_index, std::size_t range_index) {
  const std::vector<AuditSpan>& ranges = groups[next_index].coverage.get_ranges();
  if (range_index == 0 && ranges[0].predecessor.batch != 0) return std::nullopt;
  std::size_t previous_index = 0;
  const AuditSpan* previous_range = nullptr;
  WallTimeMs previous_end_ms =
      range_index == 0 ? WallTimeMs{INT64_MIN} : ranges[range_index - 1].last_time.wall_ms;
  for (const std::size_t index : own_indexes) {
    if (groups[index].id == groups[next_index].id) continue;
    for (const AuditSpan& range : groups[index].coverage.get_ranges()) {
      const WallTimeMs end_ms = range.last_time.wall_ms;
      if (end_ms > ranges[range_index].first_time.wall_ms || end_ms <= previous_end_ms) continue;
      previous_index = index;
      previous_range = &range;
      previous_end_ms = end_ms;
    }
  }
  if (previous_range == nullptr) return std::nullopt;
  std::vector<AuditSpan> spans = groups[previous_index].coverage.get_spans();
  std::erase_if(spans, [&](const AuditSpan& span) { return span.last > previous_range->last; });
  return describe_end(previous_index, list_histories(AuditCoverage(std::move(spans))).front(),
                      ranges[range_index]);
}

}  // namespace

std::vector<EndedHistory> list_ended_histories(const std::vector<GroupFiles>& groups) {
  std::vector<EndedHistory> ended_histories;
  const std::vector<std::size_t> own_indexes = list_own_groups(groups);
  for (const std::size_t index : own_indexes) {
    const AuditCoverage& coverage = groups[index].coverage;
    const std::vector<AuditHistory> histories = list_histories(coverage);
    for (const AuditHistory& history : histories) {
      if (auto ended = describe_abandoned_history(index, coverage, histories, history))
        ended_histories.push_back(*std::move(ended));
    }
    // A later range follows another group if this one has resumed from a backup.
    for (std::size_t range_index = 0; range_index < coverage.get_ranges().size(); ++range_index) {
      if (auto ended = describe_previous_group(groups, own_indexes, index, range_index))
        ended_histories.push_back(*std::move(ended));
    }
  }
  // A group that several others seem to follow ends at the earlier time.
  std::ranges::sort(ended_histories, {},
                    [](const EndedHistory& ended) { return std::pair(ended.position, ended.release_ms); });
  return ended_histories;
}

bool has_later_end(const EndedHistory& ended, const BatchSet& exported_batches) {
  const BatchSet later_batches =
      exported_batches.select_from({ended.position.epoch, ended.position.batch + 1});
  return !ended.successor && std::ranges::any_of(later_batches.list_ranges(), [&](const BatchRange& range) {
    return range.first >= kImpliedReleaseOffset && range.get_first() < ended.next_position;
  });
}

std::vector<nat::NatEvent> derive_implied_releases(const std::vector<GroupFiles>& groups,
                                                   const EndedHistory& ended,
                                                   const std::stop_token& stop_token) {
  const GroupFiles& group = groups.at(ended.group_index);
  const RecordsByPort lost = fold_history(group, ended.history, ended.fork_batch, {}, stop_token);
  // Without a common batch, only a record that no gap follows shows that the successor has a holding. If it
  // has any other one, the recovery's repeats begin that again.
  BatchIndex kept_start_batch = ended.fork_batch;
  for (const AuditGap& gap : ended.successor ? ended.successor->find_gaps() : std::vector<AuditGap>()) {
    if (gap.end < ended.next_position.batch) kept_start_batch = std::max(kept_start_batch, gap.end);
  }
  const RecordsByPort kept = ended.successor ? fold_history(group, *ended.successor, kept_start_batch,
                                                            get_recovery_end(ended), stop_token)
                                             : RecordsByPort();
  std::vector<nat::NatEvent> releases;
  const auto add_release = [&](nat::NatEvent event) {
    event.kind = nat::NatEventKind::kPortsReleased;
    event.wall_time_ms = std::max(event.wall_time_ms, ended.release_ms);
    releases.push_back(event);
  };
  for (const auto& [key, port] : lost) {
    if (!is_allocation(port.last)) continue;
    // A first record that is a release names the holder at the fork.
    const auto kept_port = kept.find(key);
    const bool is_changed = kept_port != kept.end();
    const AuditRecord& record = is_changed ? kept_port->second.last : port.first;
    const bool is_held = is_changed ? is_allocation(record) : ended.fork_batch != 0 && !is_allocation(record);
    if (!is_held || record.event.get_subscriber() != port.last.event.get_subscriber())
      add_release(port.last.event);
  }
  sort_by_time(releases);
  return releases;
}

std::vector<nat::NatEvent> derive_recovered_allocations(const GroupFiles& group, AuditHistory history,
                                                        const EndedHistory& ended) {
  std::erase_if(history.spans, [&](const AuditSpan& span) {
    return span.predecessor.batch >= ended.next_position.batch &&
           span.last.epoch != ended.next_position.epoch;
  });
  std::vector<nat::NatEvent> allocations;
  for (auto [key, port] : fold_history(group, history, 0, get_recovery_end(ended), {})) {
    port.last.event.wall_time_ms = ended.release_ms + 1;
    if (is_allocation(port.last)) allocations.push_back(port.last.event);
  }
  sort_by_time(allocations);
  return allocations;
}

std::vector<ExportedEvent> list_open_holdings(const GroupFiles& group, const AuditHistory& history,
                                              MonotonicNs deadline_ns, bool includes_reservations,
                                              const std::stop_token& stop_token) {
  std::vector<ExportedEvent> allocations;
  for (const auto& [key, port] : fold_history(
           group, history, 0, {.includes_reservations = includes_reservations}, stop_token, deadline_ns)) {
    if (is_allocation(port.last) || port.last.event.kind == nat::NatEventKind::kPortsReserved)
      allocations.push_back({port.last.event, 0, port.last_clock_error});
  }
  sort_by_time(allocations);
  return allocations;
}

}  // namespace ftnat::audit
