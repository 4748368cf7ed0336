// Answers "which subscriber held this external port at this time" from the files of an audit directory.
#pragma once

#include "audit/audit_holdings.h"
#include "audit/wall_time.h"

namespace ftnat::audit {

struct LookupQuery {
  Endpoint external;
  packet::Protocol protocol = packet::Protocol::kNone;  // kNone: any.
  WallTimeRange time;
};

struct LookupResult {
  std::vector<Holding> holdings;
  // Why `holdings` may be wrong or incomplete. If empty, all holdings belong to one subscriber.
  std::vector<std::string> warnings;
  // One of the warnings says so for each of these.
  bool is_after_end = false;  // The trail has not reached the end of the query's time.
  bool has_unreadable_file = false;
};

// Also searches the directory's archives. Throws std::runtime_error if a directory is unreadable.
LookupResult look_up_port(const std::filesystem::path& directory, const LookupQuery& query);

}  // namespace ftnat::audit
