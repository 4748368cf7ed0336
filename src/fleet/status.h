// What `ftnat fleet status` shows.
#pragma once

#include "fleet/fleet.h"
#include "fleet/state.h"
#include "fleet/store.h"

namespace ftnat::fleet {

// Each member has the name of its JSON key. docs/operate/fleet-operations.md lists the values of each
// `state`.
struct PlacedMemberStatus {
  MemberId id = 0;
  std::string machine;
  std::uint32_t slot = 0;
  std::string role;
  bool is_caught_up = false;
};

struct ShardStatus {
  std::string state;
  Epoch epoch = 0;
  std::string primary;  // Its machine. Empty if there is none.
  std::vector<PlacedMemberStatus> members;
  std::string reason;
  std::uint16_t vlan = 0;
};

struct MachineStatus {
  std::string state;
  std::string host;
  std::string failure_domain;
  std::size_t slot_count = 0;
  std::size_t member_count = 0;
  std::size_t primary_count = 0;
};

struct FleetStatus {
  std::string name;
  std::string controller;  // Its machine. Empty if there is none.
  bool is_protected = false;
  std::map<std::string, MachineStatus> machines;
  std::map<std::string, ShardStatus> shards;
};

// The reports of silent_machines are too old to describe a shard.
FleetStatus make_fleet_status(const Fleet& fleet, const FleetState& state, const std::string& controller,
                              const std::set<std::string>& silent_machines = {});
// Returns nothing while FleetStore::find_silent_machines() does.
std::optional<FleetStatus> read_fleet_status(FleetStore& store);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlacedMemberStatus, id, machine, slot, role, is_caught_up)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShardStatus, state, epoch, primary, members, reason, vlan)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MachineStatus, state, host, failure_domain, slot_count, member_count,
                                   primary_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FleetStatus, name, controller, is_protected, machines, shards)

}  // namespace ftnat::fleet
