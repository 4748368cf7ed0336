#include "audit/audit_port_history.h"

#include <fmt/format.h>

#include <algorithm>

namespace ftnat::audit {
namespace {

// Lookups within kClockStepHorizonMs plus step_ms of a clock step may be uncertain.
constexpr WallTimeMs kClockStepHorizonMs = 86'400'000;
constexpr std::uint16_t kFirstBlockPort = 1024;
// From the recorded removal of a static mapping to its last packet.
constexpr WallTimeMs kRemovalDelayMs = kMaxStampLeadMs + kMaxEmissionDelayMs;

bool is_block(const Holding& holding) { return holding.allocation.protocol == packet::Protocol::kNone; }

}  // namespace

std::set<nat::SubscriberName> get_subscribers(const std::vector<Holding>& holdings) {
  std::set<nat::SubscriberName> subscribers;
  for (const Holding& holding : holdings) subscribers.insert(holding.allocation.get_subscriber());
  return subscribers;
}

std::string format_subscribers(const std::vector<Holding>& holdings) {
  std::vector<std::string> names;
  for (const nat::SubscriberName subscriber : get_subscribers(holdings))
    names.push_back(format_subscriber_name(subscriber));
  return names.empty() ? "no subscriber" : fmt::format("{}", fmt::join(names, " or "));
}

PortHistory::PortHistory(const std::vector<AuditFile>& files, AuditHistory history, const AuditGroup& group,
                         const LookupQuery& query)
    : query_(query),
      history_(std::move(history)),
      timeline_(history_),
      records_(collect_records(files, history_)) {
  const auto is_queried = [&](packet::Protocol protocol) {
    return protocol == packet::Protocol::kNone || query.protocol == packet::Protocol::kNone ||
           protocol == query.protocol;
  };
  std::erase_if(records_, [&](const AuditRecord& entry) { return !is_queried(entry.event.protocol); });
  for (const Holding& holding : build_holdings(records_, history_))
    (holding.is_reserved() ? reserved_holdings_ : holdings_).push_back(holding);
  for (const AuditRecord& entry : records_) static_protocols_.insert(entry.event.protocol);
  static_protocols_.erase(packet::Protocol::kNone);
  for (const StaticPorts& range : group.static_ports) {
    if (range.first.address == query.external.address && range.first.port <= query.external.port &&
        query.external.port <= range.get_last_port() && is_queried(range.protocol))
      static_protocols_.insert(range.protocol);
  }
  // Without the label, any port may have had a static mapping whose allocation lies in a gap.
  for (const packet::Protocol protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp}) {
    if (group.id == 0 && is_queried(protocol)) static_protocols_.insert(protocol);
  }
}

WallTimeRange PortHistory::get_extent() const {
  WallTimeRange extent{WallTimeMs{INT64_MAX}, WallTimeMs{INT64_MIN}};
  for (const AuditSpan& span : history_.spans) {
    extent = {std::min(extent.first_ms, timeline_.get_first_bounds(span).first_ms),
              std::max(extent.last_ms, timeline_.get_last_bounds(span).last_ms)};
  }
  return extent;
}

bool PortHistory::has_measured_query() const {
  return std::ranges::any_of(timeline_.get_segments(), [&](const ClockSegment& segment) {
    return segment.is_measured && WallTimeRange{segment.start_ms, segment.end_ms}.contains(query_.time);
  });
}

WallTimeMs PortHistory::get_last_service_ms() const {
  WallTimeMs time_ms{INT64_MIN};
  for (const AuditSpan& span : history_.spans) {
    if (span.first_time.wall_ms <= query_.time.first_ms) time_ms = span.last_time.wall_ms;
  }
  return time_ms;
}

LookupResult PortHistory::look_up(bool has_conflicts) const {
  LookupResult result{.holdings = find_holdings({})};
  check_ends(result);
  check_baseline(result);
  check_gaps(result);
  if (has_conflicts) check_conflicts(result);
  check_removed_mappings(result);
  check_branches(result);
  check_clock_errors(result);
  check_clock_steps(result);
  return result;
}

bool PortHistory::is_held_in_segment(const Holding& holding, const ClockSegment& segment,
                                     WallTimeMs shift_ms) const {
  if (holding.start > segment.last || holding.end < segment.first) return false;
  const bool starts_in_segment = holding.start >= segment.first;
  const bool ends_in_segment = holding.end <= segment.last;
  const WallTimeMs start_ms =
      starts_in_segment ? timeline_.clamp_time(holding.start, holding.start_ms) : segment.start_ms;
  const WallTimeMs end_ms =
      ends_in_segment ? timeline_.clamp_time(holding.end, holding.end_ms) : segment.end_ms;
  // The millisecond of a release belongs to the next holder, so a holding may have none. Neither has one that
  // a deposed primary began after the takeover. Only an unmeasured clock can reverse a real holding
  // unnoticed.
  if (starts_in_segment && ends_in_segment && (segment.is_measured ? start_ms >= end_ms : start_ms == end_ms))
    return false;
  const auto [first_ms, last_ms] = std::minmax({start_ms, ends_in_segment ? end_ms - 1 : end_ms});
  return first_ms <= query_.time.last_ms + shift_ms && last_ms >= query_.time.first_ms + shift_ms;
}

std::vector<Holding> PortHistory::find_holdings(const ClockAssumption& assumption) const {
  const std::vector<ClockSegment>& segments = timeline_.get_segments();
  std::vector<Holding> matches;
  std::ranges::copy_if(holdings_, std::back_inserter(matches), [&](const Holding& holding) {
    for (std::size_t index = 0; index < segments.size(); ++index) {
      const bool is_shifted = index >= assumption.first_index && index < assumption.end_index &&
                              (assumption.includes_measured_segments || !segments[index].is_measured);
      if (is_held_in_segment(holding, segments[index], is_shifted ? assumption.error_ms : 0)) return true;
    }
    return false;
  });
  // A static mapping takes precedence over a block around its port, if it lasted for the whole query.
  const auto hides_blocks = [&](const Holding& holding) {
    return !is_block(holding) && WallTimeRange{holding.start_ms, holding.end_ms - 1}.contains(query_.time) &&
           !may_have_ended_in_gap(holding);
  };
  if (query_.protocol != packet::Protocol::kNone && std::ranges::any_of(matches, hides_blocks))
    std::erase_if(matches, is_block);
  return matches;
}

// Whether missing batches between its start and the query's time may have its release.
bool PortHistory::may_have_ended_in_gap(const Holding& holding) const {
  const AuditSpan* baseline = history_.find_baseline();
  if (baseline && baseline->has_flag(AuditSpan::kIncomplete) && holding.start <= baseline->last.batch)
    return true;
  return std::ranges::any_of(history_.find_gaps(), [&](const AuditGap& gap) {
    return holding.start <= gap.start && gap.start_ms <= query_.time.last_ms;
  });
}

// Whether the records after `batch` and before the query's time determine the holder.
bool PortHistory::is_determined_after(BatchIndex batch, const LookupResult& result) const {
  // Only a record of its own port range ends a holding, so the records of other ranges do not confirm it.
  if (std::ranges::any_of(result.holdings, [&](const Holding& holding) { return holding.start <= batch; }))
    return false;
  std::set<packet::Protocol> required = static_protocols_;
  const bool has_static_holder =
      query_.protocol != packet::Protocol::kNone && !std::ranges::all_of(result.holdings, is_block);
  if (required.empty() || (query_.external.port >= kFirstBlockPort && !has_static_holder))
    required.insert(packet::Protocol::kNone);
  for (const auto& [record_batch, event] : records_) {
    // The record of one remote address says nothing about the others.
    if (record_batch > batch && !event.has_remote() &&
        timeline_.get_bounds(record_batch, event.wall_time_ms).last_ms <= query_.time.first_ms)
      required.erase(event.protocol);
  }
  return required.empty();
}

void PortHistory::check_ends(LookupResult& result) const {
  const AuditSpan& first = history_.spans.front();
  const WallTimeMs start_ms = timeline_.get_first_bounds(first).last_ms;
  // If the trail starts with a gap, check_gaps() reports that.
  if (first.predecessor.batch == 0 && query_.time.first_ms < start_ms &&
      (query_.is_listing() || result.holdings.empty())) {
    result.warnings.push_back("the audit trail starts at " + format_wall_time(start_ms));
    result.is_before_start = query_.time.last_ms < timeline_.get_first_bounds(first).first_ms;
  }
  const WallTimeMs end_ms = timeline_.get_last_bounds(history_.spans.back()).first_ms;
  result.is_after_end = query_.time.last_ms > end_ms;
  if (result.is_after_end) result.warnings.push_back("the audit trail ends at " + format_wall_time(end_ms));
}

void PortHistory::check_baseline(LookupResult& result) const {
  const AuditSpan* baseline = history_.find_baseline();
  if (!baseline) return;
  // The baseline may hide the recent removal of a static mapping.
  const bool may_hide_removal = baseline->has_flag(AuditSpan::kLossy | AuditSpan::kIncomplete);
  const WallTimeMs horizon_ms =
      timeline_.get_last_bounds(*baseline).last_ms + (may_hide_removal ? kRemovalDelayMs : 0);
  const bool has_older_holding = std::ranges::any_of(result.holdings, [&](const Holding& holding) {
    return holding.start_ms <= query_.time.first_ms && !holding.allocation.has_remote();
  });
  // Without a protocol, or next to a block, a static mapping does not show who else had the port.
  const bool is_answered =
      has_older_holding && !baseline->has_flag(AuditSpan::kLossy) &&
      (query_.protocol != packet::Protocol::kNone || query_.external.port < kFirstBlockPort ||
       std::ranges::any_of(result.holdings, is_block));
  if (query_.time.first_ms < horizon_ms && !is_answered)
    result.warnings.push_back("retention has removed the records before " + format_wall_time(horizon_ms));
  if (baseline->has_flag(AuditSpan::kIncomplete) && !is_determined_after(baseline->last.batch, result))
    result.warnings.push_back("the audit trail had a gap before " + format_wall_time(horizon_ms));
}

void PortHistory::check_gaps(LookupResult& result) const {
  for (const AuditGap& gap : history_.find_gaps()) {
    const auto [start_ms, end_ms] = std::minmax({timeline_.get_bounds(gap.start, gap.start_ms).first_ms,
                                                 timeline_.get_bounds(gap.end, gap.end_ms).last_ms});
    if (start_ms > query_.time.last_ms) continue;
    const WallTimeMs delay_ms = static_protocols_.empty() ? 0 : kRemovalDelayMs;
    if (end_ms + delay_ms < query_.time.first_ms && is_determined_after(gap.end, result)) continue;
    result.warnings.push_back(fmt::format("the audit trail has a gap from {} to {}",
                                          start_ms == INT64_MIN ? "its start" : format_wall_time(start_ms),
                                          format_wall_time(end_ms)));
  }
}

// Any span without a branch ID may be another group's, so they count as a gap.
void PortHistory::check_conflicts(LookupResult& result) const {
  const AuditSpan* last = history_.find_last_span_without_branch_id();
  if (last == nullptr) return;
  const WallTimeMs end_ms = timeline_.get_last_bounds(*last).last_ms;
  if (end_ms + kRemovalDelayMs < query_.time.first_ms && is_determined_after(last->last.batch, result))
    return;
  result.warnings.push_back("the directory mixes the files of several groups until " +
                            format_wall_time(end_ms));
}

// Unlike a block's, a static mapping's holding ends before the quarantine in which its last packets leave.
void PortHistory::check_removed_mappings(LookupResult& result) const {
  for (const Holding& holding : holdings_) {
    const nat::SubscriberName subscriber = holding.allocation.get_subscriber();
    if (is_block(holding) || holding.allocation.has_remote() || holding.end_ms == INT64_MAX ||
        get_subscribers(result.holdings).contains(subscriber))
      continue;
    const WallTimeRange end = timeline_.get_bounds(holding.end, holding.end_ms);
    if (!query_.time.overlaps({end.first_ms, end.last_ms + kRemovalDelayMs})) continue;
    result.warnings.push_back(
        fmt::format("the static mapping of {} was removed at {}, and its last packets may have left later",
                    format_subscriber_name(subscriber), format_wall_time(holding.end_ms)));
  }
}

// Between two branches, packets may have left by batches that this history lacks: a lost tail, a branch from
// the same saved state, or another group.
void PortHistory::check_branches(LookupResult& result) const {
  for (std::size_t index = 1; index < history_.spans.size(); ++index) {
    const AuditSpan& previous = history_.spans[index - 1];
    const AuditSpan& span = history_.spans[index];
    const bool follows_fork_baseline =
        previous.has_flag(AuditSpan::kBaseline) && span.has_flag(AuditSpan::kFollowsRecovery);
    if (span.last.epoch == previous.last.epoch && !follows_fork_baseline) continue;
    const WallTimeMs start_ms = timeline_.get_last_bounds(previous).first_ms;
    const WallTimeMs end_ms = timeline_.get_first_bounds(span).last_ms;
    const bool is_truncated = previous.has_flag(AuditSpan::kTruncated);
    const bool has_lost_tail = is_truncated || span.has_flag(AuditSpan::kFollowsRecovery);
    // The history that has all of a truncated span answers for it.
    WallTimeMs first_ms = is_truncated ? timeline_.get_first_bounds(previous).first_ms
                                       : start_ms + (has_lost_tail ? 0 : kMaxEmissionDelayMs + 1);
    if (has_lost_tail) check_reservations({first_ms, end_ms + nat::kRecoveryOverlapMs}, result);
    if (first_ms >= end_ms) continue;
    // Another branch may have begun even while the last packets could leave. It had the same holders, until
    // they could expire.
    const auto is_continuing = [&](const Holding& holding) {
      return holding.end_ms > end_ms + kMaxEmissionDelayMs;
    };
    if (query_.is_listing() || std::ranges::none_of(result.holdings, is_continuing))
      first_ms = std::min(first_ms, start_ms + 1);
    if (!query_.time.overlaps({first_ms, end_ms - 1})) continue;
    const std::string start = format_wall_time(start_ms);
    const std::string end = format_wall_time(end_ms);
    result.warnings.push_back(
        has_lost_tail ? fmt::format("records from {} until the recovery at {} may be lost", start, end)
                      : fmt::format("the group was stopped from {} until {}", start, end));
  }
}

// A lost tail, whose packets left during `tail`, may have given a spare block its first mapping.
void PortHistory::check_reservations(const WallTimeRange& tail, LookupResult& result) const {
  if (!tail.overlaps(query_.time)) return;
  for (Holding holding : reserved_holdings_) {
    const WallTimeRange period{timeline_.get_bounds(holding.start, holding.start_ms).first_ms,
                               timeline_.get_bounds(holding.end, holding.end_ms).last_ms};
    const nat::SubscriberName subscriber = holding.allocation.get_subscriber();
    // A listing states when each holding began, so a later allocation does not stand for the lost one.
    const WallTimeMs first_use_ms = std::max({period.first_ms, tail.first_ms, query_.time.first_ms});
    const auto includes_use = [&](const Holding& other) {
      return other.allocation.get_subscriber() == subscriber &&
             (!query_.is_listing() || (other.start_ms <= first_use_ms && first_use_ms < other.end_ms));
    };
    if (!period.overlaps(tail) || !period.overlaps(query_.time) ||
        std::ranges::any_of(result.holdings, includes_use))
      continue;
    holding.allocation.wall_time_ms = WallTimeMs{INT64_MIN};
    result.holdings.push_back(holding);
    result.warnings.push_back(
        fmt::format("{} had reserved the port, and a recovery may have lost the record of its use",
                    format_subscriber_name(subscriber)));
  }
}

// The answer stands unless a holding or a segment may have begun or ended on either side of the query.
void PortHistory::check_clock_errors(LookupResult& result) const {
  WallTimeMs max_range_ms = 0;
  const auto check_time = [&](BatchIndex batch, WallTimeMs recorded_ms) {
    const WallTimeRange bounds = timeline_.get_bounds(batch, recorded_ms);
    if (bounds.overlaps(query_.time)) max_range_ms = std::max(max_range_ms, bounds.last_ms - bounds.first_ms);
    return bounds;
  };
  for (const ClockSegment& segment : std::span(timeline_.get_segments()).subspan(1))
    check_time(segment.first, segment.start_ms);
  std::vector<Holding> candidates;
  for (const Holding& holding : holdings_) {
    const WallTimeRange period{check_time(holding.start, holding.start_ms).first_ms,
                               check_time(holding.end, holding.end_ms).last_ms};
    if (period.overlaps(query_.time)) candidates.push_back(holding);
  }
  if (max_range_ms == 0) return;
  result.warnings.push_back(fmt::format(
      "the nodes' clocks disagreed, so the time of a record is known only to within {:.3f} s; the "
      "holder may have been {}",
      static_cast<double>(max_range_ms.get_value()) / 1000, format_subscribers(candidates)));
}

// Either the clock before a step or the clock after it was wrong. Repeats the query under each assumption.
void PortHistory::check_clock_steps(LookupResult& result) const {
  const std::vector<ClockSegment>& segments = timeline_.get_segments();
  const std::set<nat::SubscriberName> recorded_subscribers = get_subscribers(result.holdings);
  for (std::size_t index = 1; index < segments.size(); ++index) {
    const WallTimeMs step_ms = segments[index].step_ms;
    const WallTimeMs time_ms = segments[index - 1].end_ms;
    const WallTimeMs horizon_ms = kClockStepHorizonMs + std::abs(step_ms.get_value());
    if (step_ms == 0 || !query_.time.overlaps({time_ms - horizon_ms, time_ms + horizon_ms})) continue;
    const auto check_assumption = [&](const ClockAssumption& assumption, std::string_view side) {
      const std::vector<Holding> holdings = find_holdings(assumption);
      if (get_subscribers(holdings) == recorded_subscribers) return;
      result.warnings.push_back(fmt::format(
          "the recorded time stepped by {:+.3f} s at {}; if it was wrong {} the step, the holder was {}",
          static_cast<double>(step_ms.get_value()) / 1000, format_wall_time(time_ms), side,
          format_subscribers(holdings)));
    };
    // A measured time is in doubt only if two clocks jumped together.
    const bool is_measured = segments[index - 1].is_measured && segments[index].is_measured;
    check_assumption({0, index, -step_ms, is_measured}, "before");
    check_assumption({index, segments.size(), step_ms, is_measured}, "after");
  }
}

}  // namespace ftnat::audit
