// The command lines of ftnat-bench. Each define_* function gives `command` its options and its callback.
#pragma once

#include "bench/fleet/fleet_bench.h"
#include "cli/command_line.h"

namespace ftnat::bench {

// `ftnat bench`.
void define_run_command(CLI::App& command);
// `ftnat fleet merge-reports`.
void define_merge_command(CLI::App& command);
// The processes that a run starts: kNodeCommand and kCleanupCommand.
void define_node_command(CLI::App& command);
void define_cleanup_command(CLI::App& command);

// The options of `ftnat bench` that concern a fleet.
void add_fleet_bench_options(CLI::App& command, FleetBenchOptions& options);
// Returns false, having done nothing, if fleet_options select no fleet mode.
bool run_fleet_bench_command(const BenchOptions& options, const FleetBenchOptions& fleet_options);

}  // namespace ftnat::bench
