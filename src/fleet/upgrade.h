// A fleet's format level, which `ftnat fleet upgrade finalize` raises in etcd once every agent supports it.
//
// It covers the keys in etcd and the fleet file as a group's level covers its log: no agent writes anything
// above it, and one that does not support it exits. The agent of each primary then finalizes its shard.
#pragma once

#include "fleet/store.h"

namespace ftnat::fleet {

// Has "format_level", "machines", each with "machine" and, if it has a report, "version" and "newest_level",
// and "pending_shards", those that are not known to have the level.
nlohmann::json describe_upgrade(const Fleet& fleet, const FleetState& state);

// Returns the fleet's level, which is unchanged if no agent supports a later one. Throws std::runtime_error
// if only some do, or if a machine that is not declared dead has no report.
nat::FormatLevel raise_format_level(FleetStore& store);

}  // namespace ftnat::fleet
