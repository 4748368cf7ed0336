// `ftnat bench --fleet`: one generator process of many. The workload is the load of one shard. For each of
// its shards the process runs a generator and checker, and behind a ring the shard's gateway.
#pragma once

#include "bench/bench_options.h"
#include "bench/report/report.h"

namespace ftnat::bench {

struct FleetBenchOptions {
  std::filesystem::path fleet_path;
  std::vector<std::string> shards;   // Empty: all.
  std::optional<double> start_at_s;  // Wall time since 1970. Empty: as soon as the warm-up has ended.
  bool records_redundancy = false;
  std::uint32_t printed_shard_count = 0;
  std::vector<std::string> gateway_hosts = {"127.0.0.1"};
  std::uint16_t first_gateway_port = 7500;
};

// The [nat], [firewall] and [[shard]] tables of a fleet file for the workload. Shard i has its gateway on
// gateway_hosts[i modulo the size].
std::string format_bench_shards(const BenchOptions& options, const FleetBenchOptions& fleet_options);

// Returns a fleet report (fleet_report.h). SIGINT or SIGTERM ends the measured period early.
Report run_fleet_bench(const BenchOptions& options, const FleetBenchOptions& fleet_options);

}  // namespace ftnat::bench
