// `ftnat bench` against nodes that the user starts on other machines. The generator and the gateway run here.
#pragma once

#include "bench/runner.h"

namespace ftnat::bench {

// Writes options.group_path, the configuration that the workload needs for options.node_addresses and
// options.gateway_address, and a new key file beside it unless one exists. Throws InputError.
void write_remote_group(const BenchOptions& options);

// Runs the workload, without its faults, against the group that options.group_path describes. Whatever
// happens to the nodes appears in the report as "unplanned_outages" and "nodes.epochs".
BenchResult run_remote_bench(const BenchOptions& options);

}  // namespace ftnat::bench
