#include "telemetry/audit_lookup.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace ftnat {
namespace {

// A clock step casts doubt on the times this close to it, plus the size of the step.
constexpr std::int64_t kClockStepHorizonMs = 86'400'000;
// A long trail has tens of thousands of files, and an SSD serves many reads at once.
constexpr std::size_t kReaderThreadCount = 16;

std::set<std::string> get_subscribers(const std::vector<Holding>& holdings) {
  std::set<std::string> subscribers;
  for (const Holding& holding : holdings) subscribers.insert(to_string(holding.allocation.inside_address));
  return subscribers;
}

// One port's records in one directory. `files` has no others.
class PortHistory {
 public:
  PortHistory(const std::vector<AuditFile>& files, const LookupQuery& query)
      : query_(query), coverage_(compute_coverage(files)), events_(collect_events(files, coverage_)) {
    std::erase_if(events_, [&](const PositionedEvent& entry) {
      const NatEvent& event = entry.event;
      return event.protocol != Protocol::kNone && query.protocol != Protocol::kNone &&
             event.protocol != query.protocol;
    });
    holdings_ = build_holdings(events_, coverage_);
  }

  [[nodiscard]] bool is_empty() const { return coverage_.get_spans().empty(); }

  [[nodiscard]] bool starts_after_query() const {
    return std::ranges::all_of(coverage_.get_spans(), [&](const AuditSpan& span) {
      return span.first_time.wall_ms > query_.time.last_ms;
    });
  }

  [[nodiscard]] LookupResult look_up() const {
    LookupResult result{.holdings = find_holdings(0, 0, 0)};
    check_ends(result);
    check_gaps(result);
    check_recoveries(result);
    check_clock_steps(result);
    return result;
  }

 private:
  // The clock step between the span and its predecessor.
  [[nodiscard]] std::int64_t get_step_ms(std::size_t index) const {
    const std::vector<AuditSpan>& spans = coverage_.get_spans();
    const std::int64_t step_ms = get_clock_step_ms(spans[index - 1].last_time, spans[index].first_time);
    return step_ms > 0 && spans[index].has_flag(AuditSpan::kFollowsDowntime) ? 0 : step_ms;
  }

  // The time of the next span's first batch, by this span's clock.
  [[nodiscard]] std::int64_t get_span_end_ms(std::size_t index) const {
    const std::vector<AuditSpan>& spans = coverage_.get_spans();
    if (index + 1 == spans.size()) return INT64_MAX;
    return std::max(spans[index].last_time.wall_ms,
                    spans[index + 1].first_time.wall_ms - get_step_ms(index + 1));
  }

  [[nodiscard]] bool is_held_in_span(const Holding& holding, std::size_t index, std::int64_t shift_ms) const {
    const AuditSpan& span = coverage_.get_spans()[index];
    if (holding.start > span.last || holding.end < span.get_first()) return false;
    // The millisecond of a release belongs to the next holder.
    const bool starts_in_span = holding.start >= span.get_first() || span.has_flag(AuditSpan::kBaseline);
    const auto [first_ms, last_ms] =
        std::minmax({starts_in_span ? holding.allocation.wall_time_ms : span.first_time.wall_ms,
                     holding.end <= span.last ? holding.end_ms - 1 : get_span_end_ms(index)});
    return first_ms <= query_.time.last_ms + shift_ms && last_ms >= query_.time.first_ms + shift_ms;
  }

  // The holdings at the query's time, if the clock of the spans from first_span to before end_span was ahead
  // by error_ms.
  [[nodiscard]] std::vector<Holding> find_holdings(std::size_t first_span, std::size_t end_span,
                                                   std::int64_t error_ms) const {
    std::vector<Holding> matches;
    std::ranges::copy_if(holdings_, std::back_inserter(matches), [&](const Holding& holding) {
      for (std::size_t index = 0; index < coverage_.get_spans().size(); ++index) {
        if (is_held_in_span(holding, index, index >= first_span && index < end_span ? error_ms : 0))
          return true;
      }
      return false;
    });
    // A static mapping takes precedence over a block around its port.
    const auto is_block = [](const Holding& holding) {
      return holding.allocation.protocol == Protocol::kNone;
    };
    if (query_.protocol != Protocol::kNone && !std::ranges::all_of(matches, is_block)) {
      std::erase_if(matches, is_block);
    }
    return matches;
  }

  // Whether a record after `position` and before the query's time determines the holder.
  [[nodiscard]] bool has_record_since(LogPosition position) const {
    return std::ranges::any_of(events_, [&](const PositionedEvent& entry) {
      return entry.position > position && entry.event.wall_time_ms <= query_.time.first_ms;
    });
  }

  void check_ends(LookupResult& result) const {
    const std::int64_t end_ms = coverage_.get_spans().back().last_time.wall_ms;
    result.is_after_end = query_.time.first_ms > end_ms;
    if (result.is_after_end) result.warnings.push_back("the audit trail ends at " + format_wall_time(end_ms));
    const AuditSpan* baseline = coverage_.find_baseline();
    if (!baseline) return;
    const std::string horizon = format_wall_time(baseline->last_time.wall_ms);
    if (query_.time.first_ms < baseline->last_time.wall_ms && result.holdings.empty()) {
      result.warnings.push_back("retention has removed the records before " + horizon);
    }
    if (baseline->has_flag(AuditSpan::kIncomplete) && !has_record_since(baseline->last)) {
      result.warnings.push_back("the audit trail had a gap before " + horizon);
    }
  }

  void check_gaps(LookupResult& result) const {
    for (const AuditGap& gap : coverage_.find_gaps()) {
      if (std::min(gap.start_ms, gap.end_ms) > query_.time.last_ms) continue;
      if (std::max(gap.start_ms, gap.end_ms) < query_.time.first_ms && has_record_since(gap.end)) continue;
      const std::string start = gap.start_ms == INT64_MIN ? "its start" : format_wall_time(gap.start_ms);
      result.warnings.push_back(
          fmt::format("the audit trail has a gap from {} to {}", start, format_wall_time(gap.end_ms)));
    }
  }

  // Blocks may have changed hands after the last batch that any trail has. The recovery ended those holdings.
  void check_recoveries(LookupResult& result) const {
    const std::vector<AuditSpan>& spans = coverage_.get_spans();
    for (std::size_t index = 1; index < spans.size(); ++index) {
      const std::int64_t start_ms = spans[index - 1].last_time.wall_ms;
      const std::int64_t end_ms = spans[index].first_time.wall_ms;
      if (!is_recovery(spans[index].predecessor, spans[index].last.epoch) || query_.time.last_ms < start_ms ||
          query_.time.first_ms >= end_ms)
        continue;
      result.warnings.push_back(fmt::format("records from {} until the recovery at {} may be lost",
                                            format_wall_time(start_ms), format_wall_time(end_ms)));
    }
  }

  // Either the clock before a step or the clock after it was wrong. Repeats the query under each assumption.
  void check_clock_steps(LookupResult& result) const {
    const std::vector<AuditSpan>& spans = coverage_.get_spans();
    const std::set<std::string> recorded_subscribers = get_subscribers(result.holdings);
    for (std::size_t index = 1; index < spans.size(); ++index) {
      const AuditTime before = spans[index - 1].last_time;
      const std::int64_t step_ms = get_step_ms(index);
      const std::int64_t distance_ms = std::abs(query_.time.first_ms - before.wall_ms);
      if (step_ms == 0 || distance_ms > std::abs(step_ms) + kClockStepHorizonMs) continue;
      const auto compare_holdings = [&](const std::vector<Holding>& holdings, std::string_view side) {
        const std::set<std::string> subscribers = get_subscribers(holdings);
        if (subscribers == recorded_subscribers) return;
        result.warnings.push_back(fmt::format(
            "the recorded time stepped by {:+.3f} s at {}; if it was wrong {} the step, the holder was {}",
            step_ms / 1000.0, format_wall_time(before.wall_ms), side,
            subscribers.empty() ? "no subscriber" : fmt::format("{}", fmt::join(subscribers, " or "))));
      };
      compare_holdings(find_holdings(0, index, -step_ms), "before");
      compare_holdings(find_holdings(index, spans.size(), step_ms), "after");
    }
  }

  const LookupQuery& query_;
  AuditCoverage coverage_;
  std::vector<PositionedEvent> events_;
  std::vector<Holding> holdings_;
};

// The directory itself, then its archives from the newest to the oldest.
std::vector<std::filesystem::path> list_histories(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> histories;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.is_directory()) histories.push_back(entry.path());
  }
  std::ranges::sort(histories, std::greater());
  histories.insert(histories.begin(), directory);
  return histories;
}

}  // namespace

LookupResult look_up_port(const std::filesystem::path& directory, const LookupQuery& query) {
  std::optional<LookupResult> result;
  for (const std::filesystem::path& path : list_histories(directory)) {
    const AddressFilter filter{query.external.address, query.external.address, query.external.port};
    const PortHistory history(read_audit_directory(path, filter, kReaderThreadCount), query);
    if (history.is_empty()) continue;
    if (!result || !history.starts_after_query()) result = history.look_up();
    if (!history.starts_after_query()) break;
  }
  if (!result) return {.warnings = {"the audit trail is empty"}, .is_after_end = true};
  if (get_subscribers(result->holdings).size() > 1) {
    result->warnings.emplace_back("several subscribers match; a more exact time or a protocol may decide");
  }
  return *result;
}

}  // namespace ftnat
