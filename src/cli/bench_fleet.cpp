#include "cli/bench_fleet.h"

#include <fmt/format.h>

#include "bench/fleet/fleet_report.h"
#include "bench/runner.h"
#include "fleet/fleet.h"

namespace ftnat::cli {

void add_fleet_bench_options(CLI::App& command, bench::FleetBenchOptions& options) {
  CLI::Option* fleet = command.add_option("--fleet", options.fleet_path,
                                          "Drives shards of this running fleet; the workload is one shard's");
  for (const char* name : {"--find-max-rate", "--html", "--samples", "--directory", "--keep-directory"}) {
    fleet->excludes(name);
  }
  command.add_option("--shards", options.shards, "The shards whose gateway is on this host. Default: all")
      ->delimiter(',')
      ->needs(fleet);
  command
      .add_option("--start-at", options.start_at_s, "When the measured period starts, in seconds since 1970")
      ->needs(fleet);
  command
      .add_flag("--record-redundancy", options.records_redundancy,
                "Records when each shard of the fleet is unprotected; one generator is enough")
      ->needs(fleet);
  CLI::Option* print = command
                           .add_option("--print-shards", options.printed_shard_count,
                                       "Prints this many shards for a fleet file, and runs nothing")
                           ->check(CLI::Range(1U, fleet::kMaxShardCount))
                           ->excludes(fleet);
  command.add_option("--gateway-hosts", options.gateway_hosts, "The hosts of the generators, used in turn")
      ->delimiter(',')
      ->needs(print);
  command.add_option("--gateway-port", options.first_gateway_port, "The first gateway port on each of them")
      ->needs(print);
}

bool run_fleet_bench_command(const bench::BenchOptions& options,
                             const bench::FleetBenchOptions& fleet_options) {
  if (fleet_options.printed_shard_count != 0) {
    fmt::print("{}", bench::format_bench_shards(options, fleet_options));
    return true;
  }
  if (fleet_options.fleet_path.empty()) return false;
  bench::check_output_files(options);
  const bench::Report report = bench::run_fleet_bench(options, fleet_options);
  bench::write_fleet_report(report, options.report_path);
  if (report["passed"] != true) throw CLI::RuntimeError(1);
  return true;
}

}  // namespace ftnat::cli
