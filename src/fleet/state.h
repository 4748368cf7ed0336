// What etcd holds about a running fleet, and the health of a shard as it follows from that.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "base/types.h"
#include "fleet/address_ledger.h"

namespace ftnat::fleet {

struct MemberPlacement {
  MemberId id = 0;
  std::string machine;
  std::uint32_t slot = 0;
  bool may_bootstrap = false;  // It is one of the shard's first three members.
  bool operator==(const MemberPlacement&) const = default;
};

struct ShardPlacement {
  std::array<MemberPlacement, kGroupSize> members;
  Epoch switchover_epoch = 0;  // If not 0, the primary of this epoch hands over to switchover_target.
  NodeIndex switchover_target = 0;
  GroupId group_id = 0;

  // Grows with each replacement of a member.
  [[nodiscard]] MemberId get_generation() const {
    return std::ranges::max(members, {}, &MemberPlacement::id).id;
  }
  bool operator==(const ShardPlacement&) const = default;
};

// Written only by the controller.
struct Placement {
  MemberId last_member_id = 0;
  std::map<std::string, ShardPlacement> shards;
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
  std::int64_t file_version = 0;  // On a primary: of the fleet file whose settings are in force.
  std::array<bool, kGroupSize> is_peer_caught_up{};  // On a primary.
  std::string reason;                                // On a primary: why the group is not protected.
  AddressSet pool;    // On a primary: the active and draining addresses. Empty if they are not known.
  std::string error;  // Why the agent could not start or reload the node.
  bool operator==(const MemberReport&) const = default;
};

// By shard name. Written by the machine's agent, and removed by etcd when the agent's lease expires.
using MachineReport = std::map<std::string, MemberReport>;

// kForced also replaces the members of a lost machine whose groups have no primary.
enum class Drain : std::uint8_t { kSafe, kForced };

struct FleetState {
  Placement placement;
  AddressLedger ledger;
  std::map<std::string, MachineReport> reports;       // By machine name. A machine without one is lost.
  std::map<std::string, std::string> ledger_digests;  // By machine name, of the ledger on its disk.
  std::map<std::string, Drain> drains;                // By machine name.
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
  // A failing disk ends the protection, which only a move of that member restores.
  [[nodiscard]] bool can_spare_member(NodeIndex index) const {
    return is_protected() ||
           (std::ranges::count(is_confirmed, true) == kGroupSize && reports[index]->is_disk_failing);
  }
  // The active and draining addresses, if a primary reports them.
  [[nodiscard]] std::optional<AddressSet> find_pool() const {
    return primary && !reports[*primary]->pool.is_empty() ? std::optional(reports[*primary]->pool)
                                                          : std::nullopt;
  }
};

// `shard` is in state.placement. The result points into state.reports.
ShardHealth get_shard_health(const FleetState& state, const std::string& shard);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberPlacement, id, machine, slot, may_bootstrap)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ShardPlacement, members, switchover_epoch, switchover_target,
                                                group_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Placement, last_member_id, shards)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberReport, id, group_id, generation, ledger_digest, role,
                                                epoch, is_serving, is_protected, is_disk_failing,
                                                file_version, is_peer_caught_up, reason, pool, error)

}  // namespace ftnat::fleet
