// Everything that is decided before a run on this machine starts.
#pragma once

#include "bench/bench_options.h"
#include "bench/group/cpu_plan.h"
#include "bench/group/run_directory.h"
#include "bench/report/report.h"
#include "config/config.h"

namespace ftnat::bench {

struct RunSetup {
  TrafficPlan plan;
  CpuPlan cpus;
  config::Config config;
};

// Throws InputError for a bad override.
RunSetup plan_setup(const BenchOptions& options, TrafficPlan plan, const RunDirectory& directory);
// The report's "setup".
Report describe_setup(const BenchOptions& options, const RunSetup& setup);
void print_setup(const BenchOptions& options, const RunSetup& setup);

}  // namespace ftnat::bench
