// What etcd holds about a running fleet, and the health of a shard as it follows from that.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>

#include "base/types.h"
#include "fleet/address_ledger.h"
#include "group/abandoned_incarnation.h"
#include "nat/policy/format_level.h"

template <>
struct nlohmann::adl_serializer<ftnat::group::AbandonedIncarnation> {
  static void to_json(json& object, const ftnat::group::AbandonedIncarnation& incarnation) {
    object = {{"nonce", incarnation.nonce}, {"predecessor_nonce", incarnation.predecessor_nonce}};
  }
  static void from_json(const json& object, ftnat::group::AbandonedIncarnation& incarnation) {
    object.at("nonce").get_to(incarnation.nonce);
    object.at("predecessor_nonce").get_to(incarnation.predecessor_nonce);
  }
};

namespace ftnat::fleet {

struct MemberPlacement {
  MemberId id = 0;
  std::string machine;
  std::uint32_t slot = 0;
  bool operator==(const MemberPlacement&) const = default;
};

// See member_move.h. Stored as its number.
enum class MovePhase : std::uint8_t { kNone, kProposed, kCopying, kCancelling };

struct MemberMove {
  MovePhase phase = MovePhase::kNone;
  NodeIndex index = 0;
  MemberPlacement old_member;
  MemberPlacement new_member;

  // Whether new_member has replaced old_member in ShardPlacement::members.
  [[nodiscard]] bool has_started() const { return phase > MovePhase::kProposed; }
  // The one of the two that is not in ShardPlacement::members, and has a slot all the same. Null for kNone.
  [[nodiscard]] const MemberPlacement* find_extra_member() const {
    return phase == MovePhase::kNone ? nullptr : has_started() ? &old_member : &new_member;
  }
  bool operator==(const MemberMove&) const = default;
};

struct ShardPlacement {
  std::array<MemberPlacement, kGroupSize> members;
  Epoch switchover_epoch = 0;  // If not 0, the primary of this epoch hands over to switchover_target.
  NodeIndex switchover_target = 0;
  GroupId group_id = 0;
  std::uint64_t poll_id = 0;  // A new value asks the members' agents for reports that are newer than it.
  MemberMove move;
  MemberId rollback_generation = 0;                   // Of the last move that was rolled back.
  group::AbandonedIncarnation abandoned_incarnation;  // Of that move's new member. Zeroes if it is not known.
  std::int64_t restart_file_version = 0;  // The last file for whose StopKeys the members restarted.
  bool awaits_bootstrap = false;          // No member has reported an epoch yet.
  MemberId restarting_member_id = 0;      // If not 0, that member may restart with a larger table.

  // Grows with each change of `members`.
  [[nodiscard]] MemberId get_generation() const {
    return std::max(rollback_generation, std::ranges::max(members, {}, &MemberPlacement::id).id);
  }
  // `members`, and the extra member of a move.
  [[nodiscard]] std::vector<MemberPlacement> list_slot_owners() const;
  bool operator==(const ShardPlacement&) const = default;
};

// Written by the controller. Other agents only end moves, and `apply` only sets poll_id.
// `upgrade finalize` raises format_level.
struct Placement {
  MemberId last_member_id = 0;  // Also numbers the generations of rollbacks.
  std::map<std::string, ShardPlacement> shards;
  std::uint64_t last_poll_id = 0;
  // Of every shard, and of the keys in etcd. See fleet/upgrade.h.
  nat::FormatLevel format_level = 0;

  // Orders two placements. A poll after a restore of etcd must not outrank a member that etcd has lost.
  [[nodiscard]] std::pair<MemberId, std::uint64_t> get_version() const {
    return {last_member_id, last_poll_id};
  }
  bool operator==(const Placement&) const = default;
};

// The part of a node's status that changes only with an event, so that a steady fleet writes nothing to etcd.
struct MemberReport {
  MemberId id = 0;
  GroupId group_id = 0;
  MemberId generation = 0;    // Of the placement whose addresses the node uses.
  std::string ledger_digest;  // The node had a file that follows from this ledger before the rest was read.
  std::string role = "stopped";
  Epoch epoch = 0;
  bool is_serving = false;
  bool is_protected = false;  // On a replica: it could take over.
  bool is_disk_failing = false;
  bool is_export_failing = false;      // A TCP collector has failed recently, so events may be due.
  bool is_start_blocked = false;       // No node runs, and the agent cannot write its files.
  std::int64_t silence_timeout_s = 0;  // The agent renews its lease within this time. 0 if unknown.
  std::uint64_t memory_bytes = 0;      // Of the machine. 0 if unknown.
  std::uint32_t table_capacity =
      0;                      // Of the node. It may exceed a lowered nat.max_connections. 0 if unknown.
  bool is_withdrawn = false;  // The node answers, and does not forward.
  // Only while a move is proposed: what the node's state needs on a disk, and what the new member's has.
  std::uint64_t required_disk_bytes = 0;
  std::uint64_t free_disk_bytes = 0;
  std::int64_t file_version = 0;  // On a primary: of the fleet file whose settings are in force.
  std::array<bool, kGroupSize> is_peer_caught_up{};    // On a primary.
  std::array<bool, kGroupSize> is_peer_unreachable{};  // On a node that waits for the bootstrap.
  std::array<bool, kGroupSize> lacks_records_of{};     // It has yet to copy that peer's connection records.
  std::string reason;                                  // On a primary: why the group is not protected.
  AddressSet pool;  // On a primary: the active and draining addresses. Empty if they are not known.
  std::int64_t policy_file_version = 0;  // On a primary: in the shard's state, even without the whole pool.
  BatchIndex synced_policy_batch = 0;    // Of the node's own policy, once that is on its disk. Otherwise 0.
  std::uint64_t poll_id = 0;  // The agent had this ShardPlacement::poll_id before it read the rest.
  std::int64_t written_file_version = 0;  // Of the fleet file with which the node would start.
  bool needs_restart = false;             // That file has other StopKeys than the running node.
  bool needs_larger_table = false;        // It has a higher nat.max_connections.
  nat::FormatLevel format_level = 0;      // The group has at least this one.
  // The rest of the move's group has no quorum without the old member. The value is the new member's id.
  MemberId failed_move_id = 0;
  // On the new member of a cancelled move, one of these two is the answer.
  bool may_have_voted = false;
  bool is_abandoned = false;
  group::AbandonedIncarnation abandoned_incarnation;  // Zeroes if no process was running.
  bool is_hook_failing = false;                       // See RouteHook::is_failing().
  std::string
      hook_error;     // Of its last run. Not part of `error`: `withdraw` may fail just for lack of a route.
  std::string error;  // Why the agent could not start or reload the node.
  bool operator==(const MemberReport&) const = default;
};

// By shard name. Written by the machine's agent, and removed by etcd when the agent's lease expires.
using MachineReport = std::map<std::string, MemberReport>;

// kForced also replaces the members of a lost machine whose groups have no primary.
enum class Drain : std::uint8_t { kSafe, kForced };

struct AgentRelease {
  std::string version;
  nat::FormatLevel newest_level = 0;
};

struct FleetState {
  Placement placement;
  AddressLedger ledger;
  std::map<std::string, MachineReport> reports;       // By machine name. A machine without one is lost.
  std::map<std::string, std::string> ledger_digests;  // By machine name, of the ledger on its disk.
  std::map<std::string, Drain> drains;                // By machine name.
  std::map<std::string, AgentRelease> releases;       // By machine name.
  std::map<std::string, std::uint64_t> memory_bytes;  // By machine name, if known.
  // By machine name: see StrandedRecordFinder.
  std::map<std::string, std::set<std::string>> stranded_record_shards;

  [[nodiscard]] bool is_declared_dead(const std::string& machine) const {
    const auto drain = drains.find(machine);
    return drain != drains.end() && drain->second == Drain::kForced && !reports.contains(machine);
  }
};

struct ShardHealth {
  std::array<const MemberReport*, kGroupSize> reports{};  // Null if the machine does not report this member.
  std::optional<NodeIndex> primary;
  Epoch epoch = 0;          // The primary's.
  bool is_serving = false;  // The primary has a quorum, and runs requests.
  // The member is the primary, or the primary considers it caught up and its own report does not disagree.
  std::array<bool, kGroupSize> is_caught_up{};
  // The member is caught up, and its agent reports that it uses the current placement.
  std::array<bool, kGroupSize> is_confirmed{};

  // Every member is confirmed, and the primary finds nothing else wrong, such as a single audit trail.
  [[nodiscard]] bool is_protected() const {
    return std::ranges::count(is_confirmed, true) == kGroupSize && reports[*primary]->is_protected;
  }
  // A failing disk or a lossy link ends the protection, which only a move of that member restores.
  [[nodiscard]] bool can_spare_member(NodeIndex index) const;
  // All three wait for the bootstrap. The other two reach each other, and one of them does not reach it.
  [[nodiscard]] bool is_cut_off(NodeIndex index) const;
  // The active and draining addresses, if a primary reports them.
  [[nodiscard]] std::optional<AddressSet> find_pool() const {
    return primary && !reports[*primary]->pool.is_empty() ? std::optional(reports[*primary]->pool)
                                                          : std::nullopt;
  }
};

// For these three, `shard` is in state.placement. The results point into state.reports.
// Null if the member's machine does not report it.
const MemberReport* find_report(const FleetState& state, const std::string& shard,
                                const MemberPlacement& member);
// The machines of the shard's slot owners that have not answered its poll_id, and are not declared dead.
std::vector<std::string> find_unpolled_machines(const FleetState& state, const std::string& shard);
ShardHealth get_shard_health(const FleetState& state, const std::string& shard);
// Whether a move of member `index` must wait until its peers have copied its connection records.
bool is_record_source(const FleetState& state, const ShardPlacement& placement, const ShardHealth& health,
                      NodeIndex index);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberPlacement, id, machine, slot)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberMove, phase, index, old_member, new_member)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ShardPlacement, members, switchover_epoch, switchover_target,
                                                group_id, poll_id, move, rollback_generation,
                                                abandoned_incarnation, restart_file_version, awaits_bootstrap,
                                                restarting_member_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AgentRelease, version, newest_level)
// Omits a shard's keys that have their default values, since etcd limits the size of a request.
void to_json(nlohmann::json& value, const Placement& placement);
// Throws FormatLevelError unless this release supports the level.
void from_json(const nlohmann::json& value, Placement& placement);
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    MemberReport, id, group_id, generation, ledger_digest, role, epoch, is_serving, is_protected,
    is_disk_failing, file_version, is_peer_caught_up, reason, pool, policy_file_version, synced_policy_batch,
    poll_id, written_file_version, needs_restart, failed_move_id, may_have_voted, is_abandoned,
    abandoned_incarnation, is_hook_failing, hook_error, error, is_withdrawn, required_disk_bytes,
    free_disk_bytes, is_start_blocked, silence_timeout_s, is_export_failing, memory_bytes, needs_larger_table,
    format_level, lacks_records_of, is_peer_unreachable, table_capacity)

}  // namespace ftnat::fleet
