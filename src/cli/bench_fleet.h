// The options of `ftnat bench` that concern a fleet.
#pragma once

#include "bench/fleet/fleet_bench.h"
#include "cli/command.h"

namespace ftnat::cli {

void add_fleet_bench_options(CLI::App& command, bench::FleetBenchOptions& options);

// Returns false, having done nothing, if fleet_options select no fleet mode.
bool run_fleet_bench_command(const bench::BenchOptions& options,
                             const bench::FleetBenchOptions& fleet_options);

}  // namespace ftnat::cli
