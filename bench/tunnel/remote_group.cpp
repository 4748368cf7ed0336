#include "bench/tunnel/remote_group.h"

#include <fmt/format.h>

#include "base/clock.h"
#include "base/errors.h"
#include "base/files.h"
#include "bench/faults/fault_plan.h"
#include "bench/group/group_config.h"
#include "bench/period_runner.h"
#include "bench/progress.h"
#include "bench/report/verdict.h"
#include "bench/run_setup.h"
#include "bench/tunnel/gateway_process.h"
#include "group/epoch.h"
#include "peer/shared_key.h"

namespace ftnat::bench {
namespace {

constexpr std::chrono::milliseconds kPollInterval(2);
constexpr MonotonicNs kPrimaryTimeoutNs = 300 * kSecondNs;

void check_workload_config(const config::Config& config, const TrafficPlan& plan) {
  const config::Config expected = build_workload_config(plan.workload, plan.traffic);
  const auto check_key = [&](std::string_view key, bool is_suitable) {
    if (is_suitable) return;
    throw InputError(
        fmt::format("{}: {} does not suit this workload, --scale and --duration; write the file with --nodes",
                    config.path.string(), key));
  };
  check_key("datapath.port", config.datapath.port == config::PortKind::kTunnel);
  check_key("nat.max_connections", config.layout.max_connections >= expected.layout.max_connections);
  check_key("nat.inside_prefixes", config.nat.inside_prefixes == expected.nat.inside_prefixes);
  check_key("nat.external_prefixes", config.nat.external_prefixes == expected.nat.external_prefixes);
}

// Gives the gateway a copy of the group's configuration whose network side is a ring in `directory`.
RunSetup plan_remote_setup(const BenchOptions& options, const RunDirectory& directory) {
  RunSetup setup{.plan = load_traffic_plan(options),
                 .config = config::load_config(options.group_path, options.get_config_overrides())};
  Workload& workload = setup.plan.workload;
  config::Config& config = setup.config;
  check_workload_config(config, setup.plan);
  if (!list_all_faults(workload).empty()) print_progress("--group leaves out the workload's faults");
  workload.faults.clear();
  workload.random_faults = {};
  workload.duration_s = setup.plan.min_duration_s;
  workload.nat.worker_count = config.datapath.worker_count;
  setup.cpus.generator_thread_count = std::max(options.generator_thread_count, 1U);
  setup.plan.traffic.forwarding_node_count = count_forwarding_nodes(config);
  setup.plan.traffic.thread_count = setup.cpus.generator_thread_count;
  setup.plan.traffic.is_busy_polling = !options.is_pinning_disabled;
  config.path = directory.get_path() / "ftnat.toml";
  config.datapath.ring_file = directory.get_shared_memory_path() / "ring";
  config.gateway.port = config::PortKind::kRing;
  replace_file(config.path, config::format_config(config));
  return setup;
}

void wait_for_primary(const config::Config& config, const port::RingNetwork& ring, GatewayProcess& gateway) {
  print_progress("waiting for a primary to reach the gateway at " + config.tunnel.gateways.front());
  const MonotonicNs deadline = get_monotonic_ns() + kPrimaryTimeoutNs;
  while (ring.get_fence_epoch() == 0) {
    gateway.check_process();
    if (get_monotonic_ns() > deadline)
      throw std::runtime_error("no primary reached the gateway within 300 s");
    std::this_thread::sleep_for(kPollInterval);
  }
}

// Appends each epoch that the gateway forwards to `epochs`, until the result is destroyed. The nodes' admin
// sockets are on other machines, so their status cannot name the primary.
std::jthread record_epochs(const config::Config& config, const port::RingNetwork& ring, Report& epochs) {
  return std::jthread([&](const std::stop_token& stop) {
    for (Epoch last_epoch = 0; !stop.stop_requested(); std::this_thread::sleep_for(kPollInterval)) {
      const Epoch epoch = ring.get_fence_epoch();
      if (std::exchange(last_epoch, epoch) == epoch) continue;
      epochs.push_back({{"epoch", epoch},
                        {"node", config.nodes[group::get_epoch_owner(epoch) % config.nodes.size()].name},
                        {"wall_time_ms", get_wall_time_ms()}});
    }
  });
}

}  // namespace

void write_remote_group(const BenchOptions& options) {
  const TrafficPlan plan = load_traffic_plan(options);
  config::Config config = build_workload_config(plan.workload, plan.traffic);
  config.path = options.group_path;
  config.datapath.port = config::PortKind::kTunnel;
  config.tunnel.gateways = {options.gateway_address};
  for (const std::string& address : options.node_addresses) {
    const auto host_port = parse_host_port(address);
    if (!host_port) throw InputError(fmt::format(R"(--nodes: expected "host:port", found "{}")", address));
    const std::string name(1, static_cast<char>('a' + config.nodes.size()));
    config.nodes.push_back({.name = name, .host = host_port->first, .port = host_port->second});
  }
  config = config::parse_config(config::format_config(config), config.path, options.get_config_overrides());
  if (!exists(config.replication.key_file)) peer::create_shared_key_file(config.replication.key_file);
  // Paths beside the file stay relative, so that it works in any directory of the other machines.
  const auto make_relative = [directory = config.path.parent_path()](std::filesystem::path& path) {
    if (const auto relative = path.lexically_relative(directory); *relative.begin() != "..") path = relative;
  };
  const std::filesystem::path key_file = config.replication.key_file;
  make_relative(config.replication.key_file);
  make_relative(config.datapath.ring_file);
  for (config::NodeConfig& node : config.nodes) {
    make_relative(node.data_directory);
    make_relative(node.admin_socket);
  }
  replace_file(config.path, config::format_config(config));
  fmt::print("Copy {} and {} to each machine, and start its node:\n", config.path.string(),
             key_file.string());
  for (const config::NodeConfig& node : config.nodes) {
    fmt::print("  {}: ftnat run --config {} --node {} --bootstrap\n", node.host,
               config.path.filename().string(), node.name);
  }
  fmt::print("Then repeat this command without --nodes and --gateway on the gateway's machine.\n");
}

BenchResult run_remote_bench(const BenchOptions& options) {
  const RunDirectory directory(options.directory, options.keeps_directory);
  const RunSetup setup = plan_remote_setup(options, directory);
  const TrafficPlan& plan = setup.plan;
  port::RingNetwork ring(setup.config.datapath.ring_file,
                         adapt_ring_layout(plan_ring_layout(plan.workload, plan.traffic)));
  GatewayProcess gateway(setup.config.path);
  gateway.start_process();
  TrafficRun traffic(plan.workload, ring, plan.traffic);
  wait_for_primary(setup.config, ring, gateway);
  Report epochs = Report::array();
  std::jthread epoch_recorder = record_epochs(setup.config, ring, epochs);
  int gateway_restart_count = 0;
  const auto check_gateway = [&] { gateway_restart_count += gateway.restart_if_killed() ? 1 : 0; };
  traffic.warm_up(make_progress_printer("warming up", check_gateway));

  const WallTimeMs ready_wall_time_ms = get_wall_time_ms();
  const MonotonicNs ready_ns = get_monotonic_ns();
  print_progress("the measured period starts");
  PeriodRunner runner(plan, traffic, check_gateway);
  std::optional<MaxRateResult> search;
  if (options.finds_max_rate) search = runner.find_max_rate(options.holds_connection_rate);
  Measurement measurement = search ? search->measurement : runner.run_load();
  measurement.is_overloaded_on_purpose = !search && plan.workload.is_overload;
  measurement.is_rate_search = search.has_value();
  RunResult totals = traffic.finish_run(make_progress_printer("probing", check_gateway));
  epoch_recorder = {};

  Report report = build_report(measurement, totals);
  check_service(report, report, {.max_outage_ms = options.max_outage_ms, .has_external_faults = true});
  if (search) add_search_result(report, *search);
  report["setup"] = describe_setup(options, setup);
  report["start_wall_time_ms"] = ready_wall_time_ms + (measurement.start_ns - ready_ns) / kMillisecondNs;
  report["gateway_restarts"] = gateway_restart_count;
  report["nodes"] = {{"takeovers", epochs.size() - 1},
                     {"elections", epochs.size() - 1},
                     {"epochs", epochs},
                     {"drops", Report::object()}};
  return {std::move(report), std::move(totals.port_samples)};
}

}  // namespace ftnat::bench
