// The report and the verdict of a run on a local group, whose nodes and faults the bench knows.
#pragma once

#include "bench/bench_options.h"
#include "bench/group/local_group.h"
#include "bench/report/report.h"

namespace ftnat::bench {

// Call it after the final probe, while the nodes still run.
Report judge_run(const BenchOptions& options, const Workload& workload, Measurement measurement,
                 const RunResult& totals, LocalGroup& group);

}  // namespace ftnat::bench
