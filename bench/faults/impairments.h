// The faults that only change a node's FaultControl or its process's limits, and the state of its disk.
#pragma once

#include <random>

#include "bench/group/local_group.h"

namespace ftnat::bench {

// Starts or ends what `fault` does to `node`, other than to stop its process or to send it a command.
void set_impairment(LocalGroup& group, const Fault& fault, NodeIndex node, bool is_active,
                    std::mt19937_64& random);
// Returns once the nodes have followed, or after 200 ms: one may be paused or down.
void set_log_blocked(LocalGroup& group, const std::vector<NodeIndex>& nodes, bool is_blocked);

// Copies the data directory for FaultDisk::kStale.
void save_stale_disk(const config::NodeConfig& node);
// Gives a node that is not running the data directory that `disk` names.
void replace_disk(const config::NodeConfig& node, FaultDisk disk, std::mt19937_64& random);

}  // namespace ftnat::bench
