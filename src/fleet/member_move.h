// The planned move of a live member, as a pure function of the contents of etcd.
//
//   kProposed    The three members' agents read their nodes' status again, and the new member's agent writes
//                its files. Nothing else changes. The move ends here unless the shard can spare the member.
//   kCopying     The other two members talk to the new one. The old one keeps running, without peers or
//                traffic. It is retired once the new one is a voter.
//   kCancelling  The other two have lost their quorum, or the new member makes no progress. Its agent stops
//                it, unless it is a voter by now. The old member then returns as a voter
//                (group/membership.h).
//
// The group protocol is safe whatever these steps do. They decide only whether the shard keeps a quorum.
#pragma once

#include "fleet/state.h"

namespace ftnat::fleet {

// Why the target of the shard's proposed move cannot take the member. Empty if it can, or has not answered.
std::string explain_unfit_target(const FleetState& state, const std::string& shard);

// Takes at most one step of the move of `shard` in `next`, which has that shard as state.placement does.
// has_timed_out: the move's phase has lasted too long.
void advance_move(const FleetState& state, const std::string& shard, bool has_timed_out, Placement& next);

}  // namespace ftnat::fleet
