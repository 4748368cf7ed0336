// `ftnat bench` on one machine: three node processes, and the generator in this process.
#pragma once

#include "bench/bench_options.h"
#include "bench/report/report.h"

namespace ftnat::bench {

struct BenchResult {
  Report report;
  std::vector<PortSample> port_samples;
};

// Throws InputError before anything starts, or std::runtime_error if a node ends by itself.
BenchResult run_bench(const BenchOptions& options);

// Throws InputError if a file that `options` names for output cannot be written.
void check_output_files(const BenchOptions& options);
// --write-trace: the connections of the workload, synthetic or read from a trace, in ftnat's format.
void write_workload_trace(const BenchOptions& options);
// Prints the summary and writes the files that `options` names.
void write_result(const BenchResult& result, const BenchOptions& options);

}  // namespace ftnat::bench
