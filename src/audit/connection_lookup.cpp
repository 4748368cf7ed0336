#include "audit/connection_lookup.h"

#include <fmt/format.h>

#include "audit/request_members.h"

namespace ftnat::audit {
namespace {

// The files next to the query's time show whether the batches at its ends are complete.
constexpr WallTimeMs kNeighbourFileMarginMs = 10'000;
constexpr std::size_t kMaxGapWarningCount = 10;

// Consecutive batches that were searched. Every batch between the two times is one of them.
struct SearchedSpan {
  BatchRange batches;
  WallTimeRange time;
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
    merged.back().batches.last = std::max(merged.back().batches.last, span.batches.last);
    merged.back().time.last_ms = std::max(merged.back().time.last_ms, span.time.last_ms);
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

class DirectorySearch {
 public:
  explicit DirectorySearch(const ConnectionQuery& query) : query_(query), keys_(list_filter_keys(query)) {}

  // The newest file comes first.
  void search_file(const std::filesystem::path& directory, const ConnectionFileName& name) {
    const ConnectionFileReader reader(directory, name);
    const auto blocks = reader.list_blocks();
    if (!name.is_open && (blocks.empty() || blocks.back().second.batches.last != name.batches.last))
      errors.push_back(fmt::format("{} is damaged", (directory / name.format()).string()));
    for (auto block = blocks.rbegin(); block != blocks.rend() && !is_full(); ++block) {
      const auto& [offset, header] = *block;
      if (!search_block(reader, offset, header)) {
        errors.push_back(fmt::format("{} is damaged", (directory / name.format()).string()));
      } else if (header.batches.branch_id.get_value() < kMinUnconfirmedBranchId) {
        add_span({header.batches, header.time});
        if (header.unlogged_start_ms != 0 && header.unlogged_start_ms < query_.search_start_ms)
          logging_start_ms = std::max(logging_start_ms, header.time.first_ms);
      }
    }
  }
  [[nodiscard]] bool is_full() const { return events.size() > query_.limit; }

  std::vector<nat::ConnectionEvent> events;
  std::vector<SearchedSpan> spans;
  std::vector<std::string> errors;
  WallTimeMs logging_start_ms = 0;  // No class was logged from the start of the search until then.

 private:
  // Joins it to the span that follows it, since a month has 26 million blocks.
  void add_span(const SearchedSpan& span) {
    if (spans.empty() ||
        spans.back().batches.get_first() != LogPosition{span.batches.branch_id, span.batches.last + 1})
      return spans.push_back(span);
    SearchedSpan& next = spans.back();
    next.batches.first = span.batches.first;
    next.time = {span.time.first_ms, std::max(span.time.last_ms, next.time.last_ms)};
  }

  // Returns false if it is damaged.
  bool search_block(const ConnectionFileReader& reader, std::uint64_t offset,
                    const ConnectionBlockHeader& header) {
    const auto may_have_key = [&](std::uint64_t key) { return reader.may_have_key(offset, header, key); };
    if (header.record_count == 0 || !header.time.overlaps({query_.search_start_ms, query_.time.last_ms}) ||
        !std::ranges::all_of(keys_, may_have_key))
      return true;
    if (!reader.read_block(offset, header, block_)) return false;
    for (auto record = block_.records.rbegin(); record != block_.records.rend() && !is_full(); ++record) {
      if (!query_.remote.prefix.contains(record->remote_address) ||
          !query_.external.prefix.contains(record->external_address))
        continue;
      if (const nat::ConnectionEvent event = block_.get_event(*record); query_.matches(event))
        events.push_back(event);
    }
    return true;
  }

  const ConnectionQuery& query_;
  const std::vector<std::uint64_t> keys_;
  ConnectionBlock block_;
};

// The parts of `time` that no span covers.
std::vector<WallTimeRange> find_gaps(std::vector<SearchedSpan> spans, WallTimeRange time) {
  std::ranges::sort(spans, {}, [](const SearchedSpan& span) { return span.time.first_ms; });
  std::vector<WallTimeRange> gaps;
  for (const SearchedSpan& span : spans) {
    if (span.time.last_ms <= time.first_ms || time.first_ms > time.last_ms) continue;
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

bool ConnectionQuery::matches(const nat::ConnectionEvent& event) const {
  return remote.matches(event.remote) && external.matches(event.external) &&
         (protocol == packet::Protocol::kNone || protocol == event.protocol) &&
         event.wall_time_ms >= search_start_ms && event.wall_time_ms <= time.last_ms &&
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
  const WallTimeRange time{query.search_start_ms - kNeighbourFileMarginMs,
                           query.time.last_ms + kNeighbourFileMarginMs};
  for (auto name = names.rbegin(); name != names.rend() && !search.is_full(); ++name) {
    if (stop_token.stop_requested()) throw std::runtime_error("the search was abandoned");
    if (time.overlaps({name->start_ms, name->start_ms + kConnectionFileDurationMs}))
      report_errors([&] { search.search_file(directory, *name); });
  }
  nlohmann::json result = {{"connections", nlohmann::json::array()}, {"spans", nlohmann::json::array()}};
  for (const nat::ConnectionEvent& event : search.events)
    result["connections"].push_back(describe_connection(event));
  for (const auto& [batches, span_time] : merge_spans(search.spans)) {
    result["spans"].push_back(
        {batches.branch_id, batches.first, batches.last, span_time.first_ms, span_time.last_ms});
  }
  search.errors.erase(std::unique(search.errors.begin(), search.errors.end()), search.errors.end());
  search.errors.resize(std::min(search.errors.size(), kMaxGapWarningCount));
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
  for (const nlohmann::json& result : results) {
    logging_start_ms = std::max(logging_start_ms, result.at("logging_start_ms").get<WallTimeMs>());
    for (const nlohmann::json& connection : result.at("connections"))
      connections.emplace(connection.at("opened_at").get<std::string>() + connection.dump(), &connection);
    for (const nlohmann::json& span : result.at("spans")) {
      spans.push_back({{span.at(0).get<Epoch>(), span.at(1).get<BatchIndex>(), span.at(2).get<BatchIndex>()},
                       {span.at(3).get<WallTimeMs>(), span.at(4).get<WallTimeMs>()}});
    }
    for (const nlohmann::json& error : result.at("errors")) errors.push_back(error);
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
