// Answers "who connected to this server" from the connection records of one or more nodes.
#pragma once

#include <nlohmann/json.hpp>
#include <stop_token>

#include "audit/connection_file.h"
#include "base/endpoint_filter.h"
#include "nat/events.h"

namespace ftnat::audit {

struct ConnectionQuery {
  static constexpr std::uint64_t kDefaultLookbackS = 300;
  static constexpr std::uint64_t kDefaultLimit = 1000;

  // From the members of a `lookup` request with "remote". Throws InputError.
  static ConnectionQuery parse(const nlohmann::json& request);
  // What a search of its period may take beyond the timeout of any other request.
  [[nodiscard]] MonotonicNs get_search_timeout_ns() const;
  // Ignores the time.
  [[nodiscard]] bool matches(const nat::ConnectionEvent& event) const;

  EndpointFilter remote;
  EndpointFilter external;
  std::optional<nat::SubscriberName> subscriber;  // As in LookupQuery.
  packet::Protocol protocol = packet::Protocol::kNone;
  WallTimeRange time;
  // A record has only the time of the opening, so a connection that was open at time.first_ms may have one
  // from here on.
  WallTimeMs search_start_ms = 0;
  std::uint64_t limit = kDefaultLimit;
};

// What one directory has, in the form in which nodes exchange it: "connections", newest first and at most one
// more than the limit; "spans", the batches that were searched and prove something; "logging_start_ms";
// "doubtful_error_ms", if a connection may be of another time; and "errors", which explain a gap. Throws
// std::runtime_error before the next file once stop_token has a stop request.
nlohmann::json search_connection_files(const std::filesystem::path& directory, const ConnectionQuery& query,
                                       const std::stop_token& stop_token = {});

// The answer from such results: "connections", oldest first, "is_certain", "warnings" and the times.
nlohmann::json merge_connection_results(const std::vector<nlohmann::json>& results,
                                        const ConnectionQuery& query);

}  // namespace ftnat::audit
