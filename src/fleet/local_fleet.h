// `ftnat fleet up`: a whole fleet on one host.
#pragma once

#include "fleet/fleet.h"

namespace ftnat::fleet {

// Starts one etcd member for each endpoint, with its peer port one above its client port, one agent for
// each machine, and each gateway that has Linux interfaces. Each process NAME has NAME.log and NAME.pid in
// the data directory. One that ends is not restarted, so killing an agent simulates the loss of its machine.
// Returns after SIGTERM or SIGINT.
void run_local_fleet(const Fleet& fleet);

}  // namespace ftnat::fleet
