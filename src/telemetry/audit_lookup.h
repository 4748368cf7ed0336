// Answers "which subscriber held this external port at this time" from the files of an audit directory.
#pragma once

#include "telemetry/audit_holdings.h"
#include "telemetry/wall_time.h"

namespace ftnat {

struct LookupQuery {
  Endpoint external;
  Protocol protocol = Protocol::kNone;  // kNone: any.
  WallTimeRange time;
};

struct LookupResult {
  std::vector<Holding> holdings;
  // Why `holdings` may be wrong or incomplete. If empty, all holdings belong to one subscriber.
  std::vector<std::string> warnings;
  bool is_after_end = false;  // The trail has not reached the query's time. One of the warnings says so.
};

// Also searches the directory's archives (see archive_audit_files()).
LookupResult look_up_port(const std::filesystem::path& directory, const LookupQuery& query);

}  // namespace ftnat
