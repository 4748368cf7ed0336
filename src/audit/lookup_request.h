// A lookup as a user writes it, and its answer in JSON. The command and the admin protocol share them.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "audit/audit_lookup.h"

namespace ftnat::audit {

struct LookupRequest {
  std::string endpoint;  // "ADDRESS:PORT" or "ADDRESS". Empty with `subscriber`.
  std::string subscriber;
  std::string time;
  std::optional<std::string> end_time;
  packet::Protocol protocol = packet::Protocol::kNone;
};

// Throws InputError.
LookupQuery parse_lookup_query(const LookupRequest& request);
// look_up_port(), with an error as a warning.
LookupResult look_up_in_directory(const std::filesystem::path& directory, const LookupQuery& query);
// Sleeps and returns true if a running process may be about to write what covers the query's time.
bool wait_for_recent_records(const LookupQuery& query);

nlohmann::json describe_holding(const Holding& holding);
// `holdings` is an array of describe_holding().
nlohmann::json describe_answer(const LookupResult& result, const nlohmann::json& holdings,
                               const LookupQuery& query);

}  // namespace ftnat::audit
