#include "audit/audit_lookup.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "audit/audit_port_history.h"
#include "log/batch.h"

namespace ftnat::audit {
namespace {

// The files of one group: the current one or an archive.
struct GroupTrail {
  AuditGroup group;
  std::vector<AuditFile> files;  // Only those with records that the query needs.
  std::vector<AuditHistory> histories;
  bool has_queried_address = false;
  bool has_conflicts = false;                // See has_conflicting_spans().
  std::set<std::size_t> concurrent_indexes;  // Of the trails of other groups that served at the same time.
};

// The files that a lookup reads.
struct TrailSource {
  std::filesystem::path directory;
  std::stop_token stop_token;
  WallTimeMs max_baseline_end_ms{INT64_MAX};  // It ignores the baselines that end later.
  // Results of the reads so far.
  std::vector<AuditFile> defective_files;
  WallTimeMs last_baseline_end_ms{INT64_MIN};
};

// The answer of one history.
struct Answer {
  LookupResult result;
  WallTimeRange extent;
  WallTimeMs last_service_ms = 0;
  bool is_proven = false;  // It is certain, by clocks whose error was measured.
  std::size_t trail_index = 0;
  bool has_gap_at_query = false;

  [[nodiscard]] bool is_certain() const { return result.warnings.empty(); }
};

// Prefers a certain answer. Otherwise it prefers a history that has the whole query, then one that has part
// of it, then the last one before it, and then the first one after it.
auto get_rank(const Answer& answer, const WallTimeRange& time) {
  const WallTimeRange& extent = answer.extent;
  if (answer.result.warnings.empty()) return std::pair(answer.is_proven ? 0 : 1, WallTimeMs{0});
  if (extent.overlaps(time)) return std::pair(extent.contains(time) ? 2 : 3, -extent.first_ms);
  return extent.last_ms < time.first_ms ? std::pair(4, -extent.last_ms) : std::pair(5, extent.first_ms);
}

// Two histories of one pool never serve at once, so only a wrong clock makes both claim a time.
bool is_contradicted(const Answer& best, const Answer& other, const WallTimeRange& time) {
  const bool claims_time =
      other.result.warnings.empty() ||
      (other.extent.overlaps(time) && !other.extent.contains(time) && !other.result.holdings.empty());
  return (best.is_proven ? other.is_proven : claims_time) &&
         get_subscribers(other.result.holdings) != get_subscribers(best.result.holdings);
}

// A disk that comes from an unrelated group brings that group's trail. Its "no subscriber" says nothing about
// another group's pool, so this removes it wherever another group may have served.
void discard_unrelated_denials(const std::vector<GroupTrail>& trails, const WallTimeRange& time,
                               std::vector<Answer>& answers) {
  std::set<std::size_t> certain_indexes;
  for (const Answer& answer : answers) {
    if (answer.is_certain()) certain_indexes.insert(answer.trail_index);
  }
  std::set<std::size_t> discarded_indexes;
  for (Answer& denial : answers) {
    if (!denial.is_certain() || !denial.result.holdings.empty()) continue;
    const GroupTrail& trail = trails[denial.trail_index];
    for (const Answer& other : answers) {
      // An unrelated archive ends when its disk left that group, which must not put later answers in doubt.
      const bool counts_after_end = denial.trail_index != 0 &&
                                    (other.trail_index == 0 || trails[other.trail_index].has_queried_address);
      const bool is_concurrent =
          trail.concurrent_indexes.contains(other.trail_index) &&
          (counts_after_end ? other.extent.first_ms <= time.last_ms : other.extent.overlaps(time));
      if (!certain_indexes.contains(other.trail_index)) {
        if (is_concurrent || other.has_gap_at_query) discarded_indexes.insert(denial.trail_index);
      } else if (is_concurrent && other.is_certain() && !other.result.holdings.empty() &&
                 !trail.has_queried_address) {
        // Unless the holder is proven, a wrong clock explains the two answers too.
        denial.is_proven = false;
        if (other.is_proven) discarded_indexes.insert(denial.trail_index);
      }
    }
  }
  std::erase_if(answers,
                [&](const Answer& answer) { return discarded_indexes.contains(answer.trail_index); });
}

// A history that ends in a lost tail lacks the later releases.
void copy_releases(const std::vector<Holding>& sources, std::vector<Holding>& holdings) {
  for (Holding& holding : holdings) {
    for (const Holding& source : sources) {
      if (source.start == holding.start && source.start_ms == holding.start_ms &&
          source.allocation.protocol == holding.allocation.protocol &&
          source.allocation.remote_address == holding.allocation.remote_address &&
          holding.end_ms == INT64_MAX) {
        holding.end_ms = source.end_ms;
        holding.is_end_inexact = source.is_end_inexact;
      }
    }
  }
}

LookupResult combine_answers(const std::vector<Answer>& answers, const LookupQuery& query) {
  const WallTimeRange& time = query.time;
  if (answers.empty()) return {.warnings = {"the audit trail is empty"}, .is_after_end = true};
  const Answer& best =
      *std::ranges::min_element(answers, {}, [&](const Answer& answer) { return get_rank(answer, time); });
  LookupResult result = best.result;
  if (!query.is_listing() && get_subscribers(result.holdings).size() > 1)
    result.warnings.emplace_back("several subscribers match; a more exact time or a protocol may decide");
  for (const Answer& other : answers) {
    copy_releases(other.result.holdings, result.holdings);
    if (is_contradicted(best, other, time)) {
      result.warnings.push_back(
          "the trail from another bootstrap or saved state covers this time too; by it the holder was " +
          format_subscribers(other.result.holdings));
    }
    if (query.is_listing()) {
      if (!best.result.warnings.empty() && other.extent.overlaps(time))
        std::ranges::copy(other.result.holdings, std::back_inserter(result.holdings));
      continue;
    }
    // A history that served while the best one did not supplies candidates.
    if (best.result.warnings.empty() || best.last_service_ms >= time.last_ms ||
        !other.extent.overlaps({best.last_service_ms, time.last_ms}))
      continue;
    for (const Holding& holding : other.result.holdings) {
      if (!get_subscribers(result.holdings).contains(holding.allocation.get_subscriber()))
        result.holdings.insert(result.holdings.begin(), holding);
    }
  }
  return result;
}

// A defective file leaves a gap, so a subscriber is certain without it. "No subscriber" and a listing need
// every file.
void report_defects(const std::vector<AuditFile>& defective_files, const LookupQuery& query,
                    LookupResult& result) {
  if (defective_files.empty() || (!query.is_listing() && result.warnings.empty() && !result.holdings.empty()))
    return;
  const AuditFile& file = *std::ranges::max_element(defective_files, {}, &AuditFile::defect);
  result.has_unreadable_file = file.defect == FileDefect::kUnreadable;
  result.warnings.push_back(defective_files.size() == 1
                                ? file.error
                                : fmt::format("{}, and {} more files are damaged or unreadable", file.error,
                                              defective_files.size() - 1));
}

void find_concurrent_trails(std::vector<GroupTrail>& trails) {
  std::vector<std::pair<const AuditSpan*, std::size_t>> spans;
  for (std::size_t index = 0; index < trails.size(); ++index) {
    for (const AuditHistory& history : trails[index].histories) {
      for (const AuditSpan& span : history.spans) spans.emplace_back(&span, index);
    }
  }
  std::ranges::sort(spans, {}, [](const auto& entry) { return entry.first->first_time.wall_ms; });
  std::map<std::size_t, const AuditSpan*> last_ending_spans;  // By trail index.
  for (const auto& [span, index] : spans) {
    for (const auto& [other_index, other] : last_ending_spans) {
      if (other_index == index || other->last_time.wall_ms <= span->first_time.wall_ms) continue;
      trails[index].concurrent_indexes.insert(other_index);
      trails[other_index].concurrent_indexes.insert(index);
    }
    const AuditSpan*& last_ending = last_ending_spans.try_emplace(index, span).first->second;
    if (span->last_time.wall_ms > last_ending->last_time.wall_ms) last_ending = span;
  }
  // In a backup, two directories can have files of one group. They then share a branch.
  std::map<Epoch, std::set<std::size_t>> indexes_by_branch;
  for (const auto& [span, index] : spans) {
    if (span->last.epoch >= Epoch{log::kMinBranchId}) indexes_by_branch[span->last.epoch].insert(index);
  }
  for (const auto& [branch_id, indexes] : indexes_by_branch) {
    for (const std::size_t index : indexes) {
      for (const std::size_t other_index : indexes) trails[index].concurrent_indexes.erase(other_index);
    }
  }
}

// A backup that spans a bootstrap has the earlier group's files at its top level too. Those without branch
// IDs would pass for the current group's batches.
void discard_archived_copies(const std::vector<GroupPaths>& groups, GroupTrail& current) {
  std::set<std::filesystem::path> archived_names;
  for (const GroupPaths& archive : std::span(groups).subspan(1)) {
    if (archive.id == current.group.id) continue;
    for (const std::filesystem::path& path : archive.paths) archived_names.insert(path.filename());
  }
  std::erase_if(current.files, [&](const AuditFile& file) {
    return !file.spans.empty() && file.spans[0].last.epoch < Epoch{log::kMinBranchId} &&
           archived_names.contains(file.path.filename());
  });
}

// Replaces each record of a deterministic pool by one for each of its subscribers that `filter` selects.
void split_assignments(const AddressFilter& filter, std::vector<AuditRecord>& records) {
  for (const AuditRecord& record : std::exchange(records, {})) {
    const std::uint32_t block_size = record.event.assigned_block_size;
    if (block_size == 0) {
      records.push_back(record);
      continue;
    }
    AuditRecord part = record;
    for (std::uint32_t port = record.event.first_port; port + block_size - 1 <= record.event.last_port;
         port += block_size, ++part.event.inside_address.value) {
      part.event.first_port = port;
      part.event.last_port = port + block_size - 1;
      if ((!filter.port || *filter.port - port < block_size) &&
          (!filter.subscriber || part.event.has_subscriber(*filter.subscriber)))
        records.push_back(part);
    }
  }
}

std::vector<GroupTrail> read_trails(TrailSource& source, const AddressFilter& filter) {
  std::vector<GroupTrail> trails;
  const std::vector<GroupPaths> groups = list_group_paths(source.directory);
  for (const GroupPaths& group : groups) {
    GroupTrail& trail = trails.emplace_back();
    trail.files = read_audit_files(group.paths, filter, source.stop_token);
    for (AuditFile& file : trail.files) {
      split_assignments(filter, file.records);
      if (file.defect != FileDefect::kNone &&
          std::ranges::count(source.defective_files, file.path, &AuditFile::path) == 0)
        source.defective_files.push_back(file);
      if (file.spans.empty() || !file.spans[0].has_flag(AuditSpan::kBaseline)) continue;
      const WallTimeMs end_ms = file.spans[0].last_time.wall_ms;
      source.last_baseline_end_ms = std::max(source.last_baseline_end_ms, end_ms);
      if (end_ms > source.max_baseline_end_ms) file = {};
    }
    trail.group = group.label.value_or(AuditGroup());
    if (trails.size() == 1) discard_archived_copies(groups, trail);
    trail.histories = list_histories(compute_coverage(trail.files));
    trail.has_conflicts = has_conflicting_spans(collect_spans(trail.files));
    trail.has_queried_address = std::ranges::any_of(trail.files, &AuditFile::has_filtered_address);
    std::erase_if(trail.files, [](const AuditFile& file) { return file.records.empty(); });
  }
  if (trails.size() > 1) find_concurrent_trails(trails);
  return trails;
}

void visit_events(const std::vector<GroupTrail>& trails, const auto& visit_event) {
  for (const GroupTrail& trail : trails) {
    for (const AuditFile& file : trail.files) {
      for (const AuditRecord& record : file.records) visit_event(record.event);
    }
  }
}

std::vector<AuditFile> select_port_records(const std::vector<AuditFile>& files, std::uint16_t port) {
  std::vector<AuditFile> selected_files;
  for (const AuditFile& file : files) {
    std::vector<AuditRecord> records;
    std::ranges::copy_if(file.records, std::back_inserter(records), [&](const AuditRecord& record) {
      return record.event.first_port <= port && port <= record.event.last_port;
    });
    if (!records.empty()) selected_files.push_back({.spans = file.spans, .records = std::move(records)});
  }
  return selected_files;
}

// Answers for the port query.external, whatever the scope. `trails` has only records of its address.
LookupResult find_port_holdings(const std::vector<GroupTrail>& trails, const LookupQuery& query) {
  std::vector<Answer> answers;
  const auto overlaps_query = [&](const AuditGap& gap) {
    return query.time.overlaps({gap.start_ms, gap.end_ms});
  };
  for (std::size_t index = 0; index < trails.size(); ++index) {
    const GroupTrail& trail = trails[index];
    const std::vector<AuditFile> files = select_port_records(trail.files, query.external.port);
    for (const AuditHistory& history : trail.histories) {
      const PortHistory port(files, history, trail.group, query);
      Answer& answer = answers.emplace_back(
          Answer{port.look_up(trail.has_conflicts), port.get_extent(), port.get_last_service_ms()});
      answer.is_proven = answer.is_certain() && port.has_measured_query();
      answer.trail_index = index;
      answer.result.source = {
          trail.group.id,
          {history.spans.front().first_time.wall_ms, history.spans.back().last_time.wall_ms},
          trail.has_queried_address};
      for (const AuditSpan& span : history.spans) {
        if (span.has_flag(AuditSpan::kFollowsRecovery) && span.first_time.wall_ms <= query.time.last_ms)
          answer.result.source.recovery_ms = span.first_time.wall_ms;
      }
      answer.has_gap_at_query = std::ranges::any_of(history.find_gaps(), overlaps_query);
    }
  }
  discard_unrelated_denials(trails, query.time, answers);
  return combine_answers(answers, query);
}

// One port of each range in which all ports have the same records, and so the same answer.
std::set<std::uint16_t> select_representative_ports(const std::vector<GroupTrail>& trails,
                                                    const LookupQuery& query) {
  if (query.scope == LookupScope::kPort) return {query.external.port};
  std::set<std::uint16_t> ports = {0, nat::kFirstDynamicPort};
  // After port 65535 the sum wraps to 0.
  const auto add_range = [&](std::uint16_t first_port, std::uint16_t last_port) {
    ports.insert({first_port, static_cast<std::uint16_t>(last_port + 1)});
  };
  visit_events(trails, [&](const nat::NatEvent& event) {
    const bool is_static = event.protocol != packet::Protocol::kNone;
    if (query.scope == LookupScope::kAddress || is_static ||
        query.subscriber.overlaps(event.get_subscriber()))
      add_range(event.first_port, event.last_port);
  });
  for (const GroupTrail& trail : trails) {
    for (const StaticPorts& range : trail.group.static_ports) {
      if (range.first.address == query.external.address) add_range(range.first.port, range.get_last_port());
    }
  }
  return ports;
}

// Of the copies of a holding from several ports or histories, keeps the one with the earliest release.
void sort_and_deduplicate(std::vector<Holding>& holdings) {
  std::ranges::sort(holdings, {}, [](const Holding& holding) {
    return std::pair(get_holding_key(holding), holding.end_ms);
  });
  const auto is_copy = [](const Holding& left, const Holding& right) {
    return get_holding_key(left) == get_holding_key(right);
  };
  holdings.erase(std::unique(holdings.begin(), holdings.end(), is_copy), holdings.end());
}

void add_to_listing(const LookupResult& port_result, const LookupQuery& query, LookupResult& listing) {
  std::ranges::copy_if(port_result.holdings, std::back_inserter(listing.holdings),
                       [&](const Holding& holding) {
                         return query.scope != LookupScope::kSubscriber ||
                                query.subscriber.overlaps(holding.allocation.get_subscriber());
                       });
  for (const std::string& warning : port_result.warnings) {
    if (std::ranges::count(listing.warnings, warning) == 0) listing.warnings.push_back(warning);
  }
  listing.is_after_end |= port_result.is_after_end;
  listing.is_before_start |= port_result.is_before_start;
  if (query.scope != LookupScope::kSubscriber || query.external.address == Ipv4Address{})
    listing.source = port_result.source;
}

// A listing is the union of the answers for its ports, so it has every warning that one of them has.
LookupResult list_holdings(TrailSource& source, LookupQuery query) {
  std::set<Ipv4Address> addresses = {query.external.address};
  if (query.scope == LookupScope::kSubscriber) {
    // 0.0.0.0 has no records. It stands for the addresses on which a gap may hide those of the subscriber.
    addresses = {Ipv4Address{}};
    AddressFilter filter = kAllAddresses;
    filter.subscriber = query.subscriber;
    visit_events(read_trails(source, filter),
                 [&](const nat::NatEvent& event) { addresses.insert(event.external_address); });
  }
  LookupResult listing;
  for (const Ipv4Address address : addresses) {
    query.external.address = address;
    const std::vector<GroupTrail> trails = read_trails(source, {address, address});
    for (const std::uint16_t port : select_representative_ports(trails, query)) {
      check_search_stop(query.stop_token);
      query.external.port = port;
      add_to_listing(find_port_holdings(trails, query), query, listing);
    }
  }
  sort_and_deduplicate(listing.holdings);
  return listing;
}

LookupResult look_up_in_source(TrailSource& source, const LookupQuery& query) {
  const AddressFilter filter{query.external.address, query.external.address, query.external.port};
  LookupResult result = query.is_listing() ? list_holdings(source, query)
                                           : find_port_holdings(read_trails(source, filter), query);
  report_defects(source.defective_files, query, result);
  return result;
}

}  // namespace

LookupResult look_up_port(const std::filesystem::path& directory, const LookupQuery& query) {
  TrailSource source{directory, query.stop_token};
  LookupResult result = look_up_in_source(source, query);
  // A backup may still have the files that a baseline has replaced.
  source.max_baseline_end_ms = query.time.first_ms - kMaxStampLeadMs - kMaxEmissionDelayMs;
  if (result.warnings.empty() || source.last_baseline_end_ms <= source.max_baseline_end_ms) return result;
  LookupResult unfolded = look_up_in_source(source, query);
  const bool is_better = unfolded.warnings.empty() || (result.holdings.empty() && !unfolded.holdings.empty());
  return is_better ? unfolded : result;
}

}  // namespace ftnat::audit
