// What `ftnat fleet status` shows.
#pragma once

#include "fleet/fleet.h"
#include "fleet/state.h"

namespace ftnat::fleet {

// docs/fleet.md lists the keys.
nlohmann::json make_fleet_status(const Fleet& fleet, const FleetState& state, const std::string& controller);

}  // namespace ftnat::fleet
