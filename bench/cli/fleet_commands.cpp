#include <fmt/format.h>

#include "bench/cli/commands.h"
#include "bench/fleet/fleet_report.h"
#include "bench/runner.h"
#include "fleet/fleet_file.h"

namespace ftnat::bench {
namespace {

struct MergeArguments {
  std::filesystem::path fleet_path;
  std::vector<std::filesystem::path> part_paths;
  std::filesystem::path report_path;
  std::optional<double> max_outage_ms;
};

void merge_reports(const MergeArguments& arguments) {
  const fleet::Fleet fleet = fleet::load_fleet(arguments.fleet_path, fleet::FileUse::kInUse);
  std::vector<Report> parts;
  std::ranges::transform(arguments.part_paths, std::back_inserter(parts), load_fleet_report);
  std::vector<std::string> shards;
  for (const auto& [name, shard] : fleet.shards) shards.push_back(name);
  const Report report = merge_fleet_reports(parts, shards, arguments.max_outage_ms);
  write_fleet_report(report, arguments.report_path);
  if (report["passed"] != true) throw CLI::RuntimeError(1);
}

}  // namespace

void define_merge_command(CLI::App& command) {
  const auto arguments = std::make_shared<MergeArguments>();
  command.name("ftnat fleet merge-reports")->description(cli::kMergeReportsDescription);
  command.add_option("--config", arguments->fleet_path, "The fleet file")->required();
  command.add_option("REPORT", arguments->part_paths, "One report from each generator")->required();
  command.add_option("--report", arguments->report_path, "Writes the merged report as JSON");
  command.add_option("--max-outage-ms", arguments->max_outage_ms, "Fails on a longer outage");
  command.callback([arguments] { merge_reports(*arguments); });
}

void add_fleet_bench_options(CLI::App& command, FleetBenchOptions& options) {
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

bool run_fleet_bench_command(const BenchOptions& options, const FleetBenchOptions& fleet_options) {
  if (fleet_options.printed_shard_count != 0) {
    fmt::print("{}", format_bench_shards(options, fleet_options));
    return true;
  }
  if (fleet_options.fleet_path.empty()) return false;
  check_output_files(options);
  const Report report = run_fleet_bench(options, fleet_options);
  write_fleet_report(report, options.report_path);
  if (report["passed"] != true) throw CLI::RuntimeError(1);
  return true;
}

}  // namespace ftnat::bench
