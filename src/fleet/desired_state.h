// What the agents and the gateways carry out. Each keeps a copy on disk, to start while etcd is down.
#pragma once

#include <memory>

#include "fleet/fleet.h"
#include "fleet/state.h"

namespace ftnat::fleet {

constexpr std::string_view kDesiredStateName = ".desired.json";  // In an agent's directory.

struct DesiredState {
  std::shared_ptr<const Fleet> fleet;  // Null until a file is stored in etcd.
  std::int64_t file_version = 0;  // Grows with each `ftnat fleet apply`. 0 for a file that an agent stored.
  Placement placement;
  AddressLedger ledger;

  [[nodiscard]] bool is_placed(const std::string& shard) const {
    return fleet && fleet->shards.contains(shard) && placement.shards.contains(shard);
  }
};

// By shard name, the node index of each member on `machine`, the extra members of moves included.
std::map<std::string, NodeIndex> find_local_members(const DesiredState& desired, const std::string& machine);

// The placed shards that must restart for `next`.
std::vector<std::string> find_restarted_shards(const DesiredState& current, const Fleet& next);

// Empty if `stored` has everything to keep from `known`, an agent's copy. Otherwise etcd has lost data, and
// the result is the state to write back: both ledgers, the newer placement, and the newest file that fits it.
std::optional<DesiredState> repair_desired_state(const DesiredState& known, const DesiredState& stored);

// Whether the copy `known` comes from another fleet than `stored`. The random IDs of a ledger identify its
// fleet. A new or emptied etcd has granted nothing; then its file, or else local_fleet, must share most hosts
// with the copy, and an external address if it has any.
bool is_from_other_fleet(const DesiredState& known, const DesiredState& stored, const Fleet& local_fleet);

// Whether that file has no shards and at most half of the copy's hosts, so that it may as well begin a new
// fleet. is_from_other_fleet() is false for the same arguments.
bool may_begin_new_fleet(const DesiredState& known, const DesiredState& stored, const Fleet& local_fleet);

enum class CopyOrigin : std::uint8_t { kSameFleet, kOtherFleet, kUnknown };

// is_from_other_fleet() for an agent, which acts on the result. A local file may be outdated, also one that
// an agent has stored, so it proves nothing against the copy of a placed or applied file. has_members:
// `known` places one on the agent's machine.
CopyOrigin find_copy_origin(const DesiredState& known, const DesiredState& stored, const Fleet& local_fleet,
                            bool has_members);

// `desired.fleet` is not null.
void save_desired_state(const std::filesystem::path& path, const DesiredState& desired);
// An absent or damaged copy gives an empty state, and one of a later format an InputError. fleet_path is the
// local fleet file.
DesiredState load_desired_state(const std::filesystem::path& path, const std::filesystem::path& fleet_path);

// The local file of an agent or a gateway. It may have an edit that `apply` has refused, so a process that
// has its copy at copy_name, in the data directory, needs only a valid [fleet].
Fleet load_fleet_or_copy(const std::filesystem::path& path, const std::filesystem::path& copy_name);
// In the data directory.
inline std::filesystem::path get_gateway_copy_name(const std::string& shard) {
  return std::filesystem::path(".gateways") / (shard + ".json");
}

}  // namespace ftnat::fleet
