// Keeps what a machine has stored for an earlier fleet apart from its new fleet's data. `lookup` knows a
// trail's shard only by the directory's name, and two fleets may use the same one.
#pragma once

#include "fleet/desired_state.h"

namespace ftnat::fleet {

constexpr std::string_view kOtherFleetPrefix = ".fleet-";

// Moves the shards' directories, the catalog and the copy of `desired` from agent_directory to
// .fleet-<id>/<machine>/ in it, so that .fleet-<id>/ has the layout of a fleet's data directory. Throws
// std::system_error, and a repetition continues.
void archive_other_fleet(const std::filesystem::path& agent_directory, const DesiredState& desired);

}  // namespace ftnat::fleet
