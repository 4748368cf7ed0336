// The controller's decisions, as a pure function of the fleet file and the contents of etcd.
//
// In order of priority, it places new shards, replaces failed members, empties drained machines, evens out
// the members, and evens out the primaries. It changes a member only while the other two are confirmed, so
// no group has two members changing at once. Only a forced drain overrides that. A live member is not
// replaced, but moved (member_move.h).
#pragma once

#include <set>

#include "fleet/fleet.h"
#include "fleet/state.h"

namespace ftnat::fleet {

// What the controller derives from the passage of time.
struct ExpiredTimers {
  bool may_place_without_lost_machines = false;  // New shards have waited machine_timeout_s for them.
  bool may_rebalance = false;                    // No switchover and no new member for rebalance_delay_s.
  std::set<MemberId> stalled_members;            // Not caught up for member_timeout_s.
  std::set<std::string> stalled_moves;           // The shards whose move has been in its phase for too long.
  std::set<std::string>
      stalled_bootstraps;  // The shards whose members have had no epoch for machine_timeout_s.
  std::set<std::string> avoided_machines;  // A move to each has recently stalled.
  std::set<LedgerEntryId> rested_claims;   // The resting claims whose duration has passed.
};

// The next placement. Every member of state.placement is in a slot of a machine of `fleet`, unless its shard
// has been removed from `fleet`. The new shards in blocked_shards are not placed.
Placement plan_placement(const Fleet& fleet, const FleetState& state, const ExpiredTimers& timers,
                         const std::set<std::string>& blocked_shards = {});

}  // namespace ftnat::fleet
