// Answers "which subscriber held this external port at this time" from the files of an audit directory.
#pragma once

#include <stop_token>

#include "audit/audit_group.h"
#include "audit/audit_holdings.h"
#include "audit/wall_time.h"

namespace ftnat::audit {

enum class LookupScope : std::uint8_t {
  kHolder,      // The one subscriber that held `external`. The other scopes are listings of every holding:
  kPort,        // Of `external`.
  kAddress,     // Of any port of external.address.
  kSubscriber,  // Of `subscriber`. This reads every record.
};

struct LookupQuery {
  Endpoint external;
  packet::Protocol protocol = packet::Protocol::kNone;  // kNone: any.
  WallTimeRange time;
  LookupScope scope = LookupScope::kHolder;
  nat::SubscriberName subscriber;  // An IPv6 prefix stands for every subscriber that it overlaps.
  std::stop_token stop_token;      // After a stop request, the search throws std::runtime_error.

  [[nodiscard]] bool is_listing() const { return scope != LookupScope::kHolder; }
};

// The history that gave an answer.
struct AnswerSource {
  GroupId group_id = 0;
  WallTimeRange recorded_time;            // Of its first and its last batch.
  bool has_queried_address = false;       // The group has a record of it. False for LookupScope::kSubscriber.
  std::optional<WallTimeMs> recovery_ms;  // Of its last recovery before the end of the query.
};

struct LookupResult {
  std::vector<Holding> holdings;
  // Why `holdings` may be wrong or incomplete. If empty, a listing is complete, and otherwise all holdings
  // belong to one subscriber.
  std::vector<std::string> warnings;
  // One of the warnings says so for each of these.
  bool is_after_end = false;  // The trail has not reached the end of the query's time.
  bool has_unreadable_file = false;
  bool is_before_start = false;  // The group was bootstrapped after the query's time.
  AnswerSource source;
};

// Also searches the directory's archives. Throws std::runtime_error if a directory is unreadable.
LookupResult look_up_port(const std::filesystem::path& directory, const LookupQuery& query);

}  // namespace ftnat::audit
