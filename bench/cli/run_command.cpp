#include "base/errors.h"
#include "bench/cli/commands.h"
#include "bench/runner.h"
#include "bench/tunnel/remote_group.h"
#include "bench/workload_file.h"
#include "config/config.h"

namespace ftnat::bench {
namespace {

void add_workload_options(CLI::App& command, BenchOptions& options) {
  command.add_option("WORKLOAD", options.workload_path, "Workload file (TOML)")->required();
  command.add_option("--scale", options.scale, "Multiplies subscribers, connections, addresses and rates");
  command.add_option("--workers", options.worker_count, "The workers of each node. Default: the workload's")
      ->check(CLI::Range(1U, config::kMaxWorkerCount));
  command.add_option("--duration", options.duration_s, "Overrides duration_s and leaves out later faults")
      ->check(CLI::Range(0.001, kMaxWorkloadDurationS));
  command
      .add_option("--set", options.overrides,
                  "Overrides a key of the nodes' configuration or, as workload.KEY=VALUE, of the workload")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

void add_port_options(CLI::App& command, BenchOptions& options) {
  command
      .add_option_function<std::string>(
          "--port",
          [&](const std::string& port) {
            options.uses_dpdk = port == "dpdk";
            if (!options.uses_dpdk) options.overrides.push_back("datapath.port=" + port);
          },
          "How frames reach the nodes: shared-memory rings, a gateway and the UDP tunnel, or virtual DPDK "
          "devices")
      ->check(CLI::IsMember({"ring", "tunnel", "dpdk"}));
  command
      .add_option_function<std::string>(
          "--dpdk-device",
          [&](const std::string& kind) {
            options.dpdk_device = kind == "vhost" ? DpdkDeviceKind::kVhost : DpdkDeviceKind::kMemif;
          },
          "With --port dpdk: memif (the default; it needs huge pages) or vhost")
      ->check(CLI::IsMember({"memif", "vhost"}));
}

void add_tunnel_options(CLI::App& command, BenchOptions& options) {
  CLI::Option* group =
      command.add_option("--group", options.group_path,
                         "Starts no nodes: uses those of this configuration file, through the tunnel");
  CLI::Option* gateway =
      command.add_option("--gateway", options.gateway_address, "With --nodes: this machine's HOST:PORT");
  CLI::Option* nodes =
      command.add_option("--nodes", options.node_addresses,
                         "Only writes the --group file, for these HOST:PORT,HOST:PORT,HOST:PORT");
  nodes->delimiter(',')->allow_extra_args(false)->needs(group, gateway);
  gateway->needs(nodes);
}

}  // namespace

void define_run_command(CLI::App& command) {
  const auto options = std::make_shared<BenchOptions>();
  command.name("ftnat bench")->description(cli::kBenchDescription);
  add_workload_options(command, *options);
  command.add_option("--report", options->report_path, "Writes the report as JSON");
  command.add_option("--html", options->html_path, "Writes the report as a page with plots");
  command.add_option("--max-outage-ms", options->max_outage_ms,
                     "Fails the run on a longer outage after a single failure (default 1000)");
  CLI::Option* find_max_rate = command.add_flag("--find-max-rate", options->finds_max_rate,
                                                "Searches for the highest rate that holds for 20 s");
  command.add_flag("--hold-connection-rate", options->holds_connection_rate, "Raises only the packet rate")
      ->needs(find_max_rate);
  command.add_flag("--no-pin", options->is_pinning_disabled,
                   "For a machine with other work: no CPU pinning and no busy polling");
  command
      .add_option("--generator-threads", options->generator_thread_count,
                  "Default: from the CPUs left over and the worker count")
      ->check(CLI::Range(std::size_t{1}, std::size_t{port::kMaxRingLinkCount}));
  command
      .add_option("--replay-cpus", options->replay_cpu_count, "Confines each node's replay to this many CPUs")
      ->check(CLI::Range(1, 64));
  command.add_flag("--headers-only", options->is_headers_only, "Sends every data packet at the least size");
  command.add_option("--directory", options->directory,
                     "Keeps the group's files in this new directory; its configuration is ftnat.toml");
  command.add_flag("--keep-directory", options->keeps_directory, "Keeps the temporary directory");
  command.add_option("--samples", options->samples_path,
                     "Writes sampled (external endpoint, time, subscriber) rows as CSV");
  command.add_option("--sample-count", options->sample_count, "The most rows for --samples")
      ->check(CLI::Range(1, 100'000'000));
  add_port_options(command, *options);
  add_tunnel_options(command, *options);
  command.add_option("--write-trace", options->trace_output_path,
                     "Writes the workload's connections as a flow trace and runs nothing");
  const auto fleet_options = std::make_shared<FleetBenchOptions>();
  add_fleet_bench_options(command, *fleet_options);
  command.callback([&command, options, fleet_options] {
    if (!options->uses_dpdk && command.count("--dpdk-device") != 0)
      throw InputError("--dpdk-device needs --port dpdk");
    if (options->uses_dpdk && command.count("--group") + command.count("--fleet") != 0)
      throw InputError("--port dpdk starts its own nodes, and excludes --group and --fleet");
    if (!options->trace_output_path.empty()) return write_workload_trace(*options);
    if (run_fleet_bench_command(*options, *fleet_options)) return;
    if (!options->node_addresses.empty()) return write_remote_group(*options);
    check_output_files(*options);
    const BenchResult result = options->group_path.empty() ? run_bench(*options) : run_remote_bench(*options);
    write_result(result, *options);
    if (result.report["passed"] != true) throw CLI::RuntimeError(1);
  });
}

}  // namespace ftnat::bench
