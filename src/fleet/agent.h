// The process on each machine. It runs the members placed there, reports on them, and is a candidate for the
// controller. It keeps the last desired state on disk, so it needs etcd only to learn of changes.
#pragma once

#include "fleet/fleet.h"

namespace ftnat::fleet {

// Returns after SIGTERM or SIGINT, once the nodes have stopped. The nodes are killed if the agent is.
void run_agent(const Fleet& local_fleet, const std::string& machine);

}  // namespace ftnat::fleet
