#include "audit/connection_lookup.h"

#include <fmt/format.h>

#include "audit/request_members.h"

namespace ftnat::audit {
namespace {

// The files next to the query's time show whether the batches at its ends are complete. A batch whose time is
// wrong by more is not found, and so leaves a gap.
constexpr WallTimeMs kNeighbourFileMarginMs = kConnectionFileDurationMs;
// For this long around a clock step, it is unknown on which side of it the clock was right.
constexpr WallTimeMs kStepSearchMarginMs = 86'400'000;
constexpr std::size_t kMaxGapWarningCount = 10;

// Consecutive batches that were searched. Every batch whose true time is between the two times is one of
// them. After a clock error, the first may be the later one.
struct SearchedSpan {
  BatchRange batches;
  WallTimeRange time;

  // `other` has the same branch, and overlaps or touches it.
  void join_span(const SearchedSpan& other) {
    batches = {batches.branch_id, std::min(batches.first, other.batches.first),
               std::max(batches.last, other.batches.last)};
    time = {std::min(time.first_ms, other.time.first_ms), std::max(time.last_ms, other.time.last_ms)};
  }
};

// Sorts them, and joins those of one branch that overlap or touch.
std::vector<SearchedSpan> merge_spans(std::vector<SearchedSpan> spans) {
  std::ranges::sort(spans, {}, [](const SearchedSpan& span) { return span.batches.get_first(); });
  std::vector<SearchedSpan> merged;
  for (const SearchedSpan& span : spans) {
    if (merged.empty() || merged.back().batches.branch_id != span.batches.branch_id ||
        merged.back().batches.last + 1 < span.batches.first) {
      merged.push_back(span);
      continue;
    }
    merged.back().join_span(span);
  }
  return merged;
}

std::vector<std::uint64_t> list_filter_keys(const ConnectionQuery& query) {
  std::vector<std::uint64_t> keys;
  const Ipv4Prefix& remote = query.remote.prefix;
  if (remote.length == 32 && query.external.prefix.length == 32)
    keys.push_back(get_address_pair_key(query.external.prefix.address, remote.address));
  if (remote.length == 32) keys.push_back(get_remote_key(remote.address));
  if (query.subscriber && !query.subscriber->is_ipv6())
    keys.push_back(get_subscriber_key(query.subscriber->get_address().value));
  if (query.subscriber && query.subscriber->get_prefix().length >= 32)
    keys.push_back(get_subscriber_key(query.subscriber->get_prefix().address.high >> 32));
  return keys;
}

nat::SubscriberName get_event_subscriber(const nat::ConnectionEvent& event) {
  if (!event.is_ipv6()) return event.inside.address;
  return Ipv6Prefix{mask_address(event.ipv6_host, event.prefix_length), event.prefix_length};
}

nlohmann::json describe_connection(const nat::ConnectionEvent& event) {
  const std::string host = nat::format_inside_address(event);
  return {{"opened_at", format_wall_time(event.wall_time_ms)},
          {"subscriber", nat::format_event_subscriber(event)},
          {"protocol", packet::get_name(event.protocol)},
          {"direction", event.is_inbound ? "inbound" : "outbound"},
          {"inside", fmt::format("{}:{}", event.is_ipv6() ? "[" + host + "]" : host, event.inside.port)},
          {"external", to_string(event.external)},
          {"remote", to_string(event.remote)}};
}

std::string describe_time_error(WallTimeMs error_ms) {
  return fmt::format(
      "the nodes' clocks disagreed or stepped, so the time of a record is known only to within {:.3f} s",
      static_cast<double>(error_ms.get_value()) / 1000);
}

class DirectorySearch {
 public:
  explicit DirectorySearch(const ConnectionQuery& query) : query_(query), keys_(list_filter_keys(query)) {}

  // Precedes search_file(). The size of a step counts as an error of every time.
  void read_clock_step(const std::filesystem::path& directory, const ConnectionFileName& name) {
    if (const auto header = ConnectionFileReader(directory, name).read_header(0))
      step_ms_ = std::max(step_ms_, get_max_error_ms(header->get_context().clock_step));
  }

  // The newest file comes first.
  void search_file(const std::filesystem::path& directory, const ConnectionFileName& name) {
    const ConnectionFileReader reader(directory, name);
    const auto blocks = reader.list_blocks();
    const auto report_damage = [&] {
      errors.push_back(fmt::format("{} is damaged", (directory / name.format()).string()));
    };
    if (!name.is_open && (blocks.empty() || blocks.back().second.batches.last != name.batches.last))
      report_damage();
    const std::vector<bool> is_logged = find_logged_blocks(reader, blocks);
    for (std::size_t index = blocks.size(); index-- > 0 && !is_full();) {
      const auto& [offset, header] = blocks[index];
      const BlockContext context = header.get_context();
      const WallTimeMs error_ms = get_max_error_ms(context.clock_error) + step_ms_;
      const bool may_overlap = get_widened_time(error_ms).overlaps(header.time);
      if (may_overlap) max_error_ms = std::max(max_error_ms, error_ms);
      if (may_overlap && !search_block(reader, offset, header, error_ms)) {
        report_damage();
      } else if (!is_logged[index]) {
        has_unlogged_subscribers |= may_overlap;
      } else if (header.batches.branch_id.get_value() < kMinUnconfirmedBranchId) {
        // After a start, release 0.5.0 gave a file's first block the time of earlier batches than it has.
        const WallTimeMs first_ms =
            offset == 0 && header.packed_context == 0 ? header.time.last_ms : header.time.first_ms;
        add_span({header.batches, {first_ms + error_ms, header.time.last_ms - error_ms}});
        if (context.unlogged_start_ms != 0 && context.unlogged_start_ms < query_.search_start_ms - step_ms_)
          logging_start_ms = std::max(logging_start_ms, header.time.first_ms + error_ms);
      }
    }
  }
  [[nodiscard]] bool is_full() const { return events.size() > query_.limit; }

  std::vector<nat::ConnectionEvent> events;
  std::vector<SearchedSpan> spans;
  std::vector<std::string> errors;
  WallTimeMs logging_start_ms = 0;   // No class was logged from the start of the search until then.
  WallTimeMs max_error_ms = 0;       // Of the blocks that may be within the query's time.
  WallTimeMs doubtful_error_ms = 0;  // Of the events that may also be outside it.
  bool has_unlogged_subscribers = false;

 private:
  [[nodiscard]] WallTimeRange get_widened_time(WallTimeMs margin_ms) const {
    return {query_.search_start_ms - margin_ms, query_.time.last_ms + margin_ms};
  }

  // For each block: whether it has the records of every subscriber that the query selects.
  std::vector<bool> find_logged_blocks(
      const ConnectionFileReader& reader,
      const std::vector<std::pair<std::uint64_t, ConnectionBlockHeader>>& blocks) {
    std::vector<bool> is_logged;
    bool is_subscriber_logged = false;
    for (const auto& [offset, header] : blocks) {
      const BlockContext context = header.get_context();
      if (context.lists_unlogged_ranges && query_.subscriber) {
        const SubscriberRange selected = get_subscriber_range(*query_.subscriber);
        is_subscriber_logged =
            reader.read_block(offset, header, block_) &&
            std::ranges::none_of(block_.extract_unlogged_ranges(),
                                 [&](const SubscriberRange& range) { return range.overlaps(selected); });
      }
      is_logged.push_back(!context.has_unlogged_subscribers || is_subscriber_logged);
    }
    return is_logged;
  }

  // Joins it to the span that follows it, since a month has 26 million blocks.
  void add_span(const SearchedSpan& span) {
    if (spans.empty() ||
        spans.back().batches.get_first() != LogPosition{span.batches.branch_id, span.batches.last + 1})
      return spans.push_back(span);
    spans.back().join_span(span);
  }

  // Returns false if it is damaged.
  bool search_block(const ConnectionFileReader& reader, std::uint64_t offset,
                    const ConnectionBlockHeader& header, WallTimeMs error_ms) {
    const auto may_have_key = [&](std::uint64_t key) { return reader.may_have_key(offset, header, key); };
    if (header.record_count == 0 || !std::ranges::all_of(keys_, may_have_key)) return true;
    if (!reader.read_block(offset, header, block_)) return false;
    const std::size_t event_count = events.size();
    for (auto record = block_.records.rbegin(); record != block_.records.rend() && !is_full(); ++record) {
      if (!query_.remote.prefix.contains(record->remote_address) ||
          !query_.external.prefix.contains(record->external_address))
        continue;
      const nat::ConnectionEvent event = block_.get_event(*record);
      const WallTimeRange time{event.wall_time_ms, event.wall_time_ms};
      if (!query_.matches(event) || !get_widened_time(error_ms).contains(time)) continue;
      // A copied file may overlap another, and a duplicate must not count toward the limit.
      if (searched_batches_.contains({header.batches.branch_id, header.batches.first + record->batch_offset}))
        continue;
      events.push_back(event);
      if (!get_widened_time(-error_ms).contains(time))
        doubtful_error_ms = std::max(doubtful_error_ms, error_ms);
    }
    if (events.size() != event_count) searched_batches_.add_range(header.batches);
    return true;
  }

  const ConnectionQuery& query_;
  const std::vector<std::uint64_t> keys_;
  WallTimeMs step_ms_ = 0;
  ConnectionBlock block_;
  BatchSet searched_batches_;  // Of the blocks of `events`.
};

// The parts of `time` that no span covers.
std::vector<WallTimeRange> find_gaps(std::vector<SearchedSpan> spans, WallTimeRange time) {
  std::ranges::sort(spans, {}, [](const SearchedSpan& span) { return span.time.first_ms; });
  std::vector<WallTimeRange> gaps;
  for (const SearchedSpan& span : spans) {
    if (span.time.last_ms <= time.first_ms || time.first_ms > time.last_ms ||
        span.time.first_ms > span.time.last_ms)
      continue;
    if (span.time.first_ms >= time.first_ms)
      gaps.push_back({time.first_ms, std::min(span.time.first_ms, time.last_ms)});
    time.first_ms = span.time.last_ms;
  }
  if (time.first_ms <= time.last_ms) gaps.push_back(time);
  return gaps;
}

}  // namespace

ConnectionQuery ConnectionQuery::parse(const nlohmann::json& request) {
  constexpr std::uint64_t kMaxLookbackS = std::uint64_t{366} * 86'400;
  constexpr std::uint64_t kMaxLimit = 100'000;
  ConnectionQuery query{.remote = EndpointFilter::parse(request.value("remote", "")),
                        .external = EndpointFilter::parse(request.value("external", "")),
                        .protocol = parse_protocol_member(request),
                        .time = parse_wall_time(request.value("at", "")),
                        .limit = parse_integer_member(request, "limit", kDefaultLimit, 1, kMaxLimit)};
  for (const EndpointFilter& filter : {query.remote, query.external})
    check_protocol_port(query.protocol, filter.port.value_or(0));
  if (request.contains("until")) query.time.last_ms = parse_wall_time(request["until"]).last_ms;
  if (query.time.last_ms < query.time.first_ms) throw InputError("--until is before --at");
  const std::uint64_t lookback_s =
      parse_integer_member(request, "lookback", kDefaultLookbackS, 0, kMaxLookbackS);
  query.search_start_ms = query.time.first_ms - WallTimeMs{static_cast<std::int64_t>(lookback_s * 1000)};
  if (const std::string text = request.value("subscriber", ""); !text.empty()) {
    query.subscriber = nat::parse_subscriber_name(text);
    if (!query.subscriber)
      throw InputError(
          fmt::format("expected a subscriber's address or IPv6 prefix, found \"{:.100}\"", text));
  }
  return query;
}

// A day takes about 1 s of CPU time, at the lowest priority.
MonotonicNs ConnectionQuery::get_search_timeout_ns() const {
  constexpr std::int64_t kDayDurationMs = 86'400'000;
  constexpr std::int64_t kMaxDayCount = 8640;
  return std::min((time.last_ms - search_start_ms).get_value() / kDayDurationMs, kMaxDayCount) * 10 *
         kSecondNs;
}

bool ConnectionQuery::matches(const nat::ConnectionEvent& event) const {
  return remote.matches(event.remote) && external.matches(event.external) &&
         (protocol == packet::Protocol::kNone || protocol == event.protocol) &&
         (!subscriber || subscriber->overlaps(get_event_subscriber(event)));
}

nlohmann::json search_connection_files(const std::filesystem::path& directory, const ConnectionQuery& query,
                                       const std::stop_token& stop_token) {
  DirectorySearch search(query);
  const auto report_errors = [&](const std::function<void()>& read) {
    try {
      read();
    } catch (const std::system_error& error) {
      search.errors.emplace_back(error.what());
    }
  };
  std::vector<ConnectionFileName> names;
  report_errors([&] { names = list_connection_files(directory); });
  const auto visit_files = [&](WallTimeMs margin_ms, auto visit_file) {
    const WallTimeRange time{query.search_start_ms - margin_ms, query.time.last_ms + margin_ms};
    for (auto name = names.rbegin(); name != names.rend() && !search.is_full(); ++name) {
      if (stop_token.stop_requested()) throw std::runtime_error("the search was abandoned");
      if (time.overlaps({name->start_ms, name->start_ms + kConnectionFileDurationMs}))
        report_errors([&] { (search.*visit_file)(directory, *name); });
    }
  };
  visit_files(kStepSearchMarginMs, &DirectorySearch::read_clock_step);
  if (!names.empty()) search.errors.clear();  // The search reports the files that it needs.
  visit_files(kNeighbourFileMarginMs, &DirectorySearch::search_file);
  nlohmann::json result = {{"connections", nlohmann::json::array()}, {"spans", nlohmann::json::array()}};
  for (const nat::ConnectionEvent& event : search.events)
    result["connections"].push_back(describe_connection(event));
  for (const auto& [batches, span_time] : merge_spans(search.spans)) {
    result["spans"].push_back(
        {batches.branch_id, batches.first, batches.last, span_time.first_ms, span_time.last_ms});
  }
  search.errors.erase(std::unique(search.errors.begin(), search.errors.end()), search.errors.end());
  search.errors.resize(std::min(search.errors.size(), kMaxGapWarningCount));
  if (search.max_error_ms != 0) search.errors.push_back(describe_time_error(search.max_error_ms));
  if (search.has_unlogged_subscribers) {
    search.errors.emplace_back(query.subscriber
                                   ? "the subscriber's class may not have had log_connections"
                                   : "a class may not have had log_connections; give a subscriber");
  }
  result["doubtful_error_ms"] = search.doubtful_error_ms;
  result["logging_start_ms"] = search.logging_start_ms;
  result["errors"] = search.errors;
  return result;
}

nlohmann::json merge_connection_results(const std::vector<nlohmann::json>& results,
                                        const ConnectionQuery& query) {
  std::map<std::string, const nlohmann::json*> connections;  // Without duplicates, and sorted by time.
  std::vector<SearchedSpan> spans;
  std::vector<std::string> errors;
  WallTimeMs logging_start_ms = 0;
  WallTimeMs doubtful_error_ms = 0;
  for (const nlohmann::json& result : results) {
    // A node of release 0.5.0 does not send it.
    doubtful_error_ms = std::max(doubtful_error_ms, result.value("doubtful_error_ms", WallTimeMs{0}));
    logging_start_ms = std::max(logging_start_ms, result.at("logging_start_ms").get<WallTimeMs>());
    for (const nlohmann::json& connection : result.at("connections"))
      connections.emplace(connection.at("opened_at").get<std::string>() + connection.dump(), &connection);
    for (const nlohmann::json& span : result.at("spans")) {
      spans.push_back({{span.at(0).get<Epoch>(), span.at(1).get<BatchIndex>(), span.at(2).get<BatchIndex>()},
                       {span.at(3).get<WallTimeMs>(), span.at(4).get<WallTimeMs>()}});
    }
    for (const std::string error : result.at("errors")) {
      if (std::ranges::count(errors, error) == 0) errors.push_back(error);
    }
  }
  std::vector<WallTimeRange> gaps =
      find_gaps(merge_spans(spans), {query.search_start_ms, query.time.last_ms});
  // Logging, or the group, may have begun during the lookback.
  WallTimeMs start_ms = query.search_start_ms;
  if (!gaps.empty() && gaps.front().first_ms == start_ms && gaps.front().last_ms <= logging_start_ms &&
      gaps.front().last_ms < query.time.first_ms) {
    start_ms = gaps.front().last_ms;
    gaps.erase(gaps.begin());
  }
  std::vector<std::string> warnings;
  if (connections.size() > query.limit) {
    warnings.push_back(
        fmt::format("more than {} connections match, and these are the newest; narrow the query "
                    "or raise its limit",
                    query.limit));
    connections.erase(connections.begin(),
                      std::prev(connections.end(), static_cast<std::ptrdiff_t>(query.limit)));
  } else if (!gaps.empty()) {
    gaps.resize(std::min(gaps.size(), kMaxGapWarningCount));
    for (const WallTimeRange& gap : gaps) {
      warnings.push_back(fmt::format("no connection records cover {} to {}", format_wall_time(gap.first_ms),
                                     format_wall_time(gap.last_ms)));
    }
    // An error matters only if no other node has that time.
    warnings.insert(warnings.end(), errors.begin(), errors.end());
  } else if (doubtful_error_ms != 0) {
    warnings.push_back(describe_time_error(doubtful_error_ms));
  }
  nlohmann::json listed = nlohmann::json::array();
  for (const auto& [key, connection] : connections) listed.push_back(*connection);
  return {{"connections", std::move(listed)},
          {"is_certain", warnings.empty()},
          {"warnings", warnings},
          {"searched_from", format_wall_time(start_ms)},
          {"query_start", format_wall_time(query.time.first_ms)},
          {"query_end", format_wall_time(query.time.last_ms)}};
}

}  // namespace ftnat::audit
