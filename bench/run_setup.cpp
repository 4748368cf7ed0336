#include "bench/run_setup.h"

#include <fmt/format.h>

#include "bench/faults/fault_plan.h"
#include "bench/group/group_config.h"
#include "bench/group/memory_check.h"
#include "bench/progress.h"

namespace ftnat::bench {
namespace {

// With a connection rate in proportion, the table must hold what a search at about this rate opens.
constexpr double kExpectedWorkerRatePps = 3e6;

// Uses at most half of the available memory.
std::uint32_t get_search_table_entries(const RunSetup& setup) {
  const Workload& workload = setup.plan.workload;
  const double connection_count = workload.connections_per_second / workload.packets_per_second *
                                  kExpectedWorkerRatePps * workload.nat.worker_count * workload.duration_s /
                                  2;
  const double entry_count = setup.config.layout.max_connections;
  const double memory_factor = static_cast<double>(get_available_memory_bytes()) /
                               static_cast<double>(2 * kGroupSize * estimate_node_bytes(setup.config));
  return static_cast<std::uint32_t>(
      std::clamp(std::min(entry_count + connection_count, entry_count * memory_factor), entry_count,
                 double{kMaxConnectionCount}));
}

}  // namespace

RunSetup plan_setup(const BenchOptions& options, TrafficPlan plan, const RunDirectory& directory) {
  RunSetup setup{.plan = std::move(plan)};
  Workload& workload = setup.plan.workload;
  TrafficOptions& traffic = setup.plan.traffic;
  const std::vector<std::string> overrides = options.get_config_overrides();
  // The CPU plan and the ring depend on the worker count, which an override may set.
  const DatapathConfig datapath =
      override_config(build_workload_config(workload, traffic), overrides).datapath;
  workload.nat.worker_count = datapath.worker_count;
  const auto divide_cpus = datapath.port == PortKind::kTunnel ? plan_tunnel_cpus : plan_cpus;
  setup.cpus = divide_cpus(get_allowed_cpus(), {.worker_count = workload.nat.worker_count,
                                                .generator_thread_count = options.generator_thread_count,
                                                .allows_pinning = !options.is_pinning_disabled});
  traffic.thread_count = setup.cpus.generator_thread_count;
  traffic.cpus = setup.cpus.generator_cpus;
  traffic.is_busy_polling = setup.cpus.is_pinned();

  Config& config = setup.config = build_workload_config(workload, traffic);
  add_local_nodes(config, directory.get_path(), setup.cpus);
  config.datapath.ring_file = directory.get_shared_memory_path() / "ring";
  if (options.finds_max_rate && !options.holds_connection_rate) {
    config.layout.max_connections = get_search_table_entries(setup);
  }
  if (std::ranges::count(list_all_faults(workload), FaultPhase::kSnapshot, &Fault::during) > 0) {
    config.replication.disk_snapshot_interval_s = 1;
  }
  config = override_config(config, overrides);
  return setup;
}

Report describe_setup(const BenchOptions& options, const RunSetup& setup) {
  const Config& config = setup.config;
  const ReplicationConfig& replication = config.replication;
  return {{"workload", options.workload_path.filename()},
          {"scale", options.scale},
          {"overrides", options.overrides},
          {"subscriber_count", setup.plan.workload.subscriber_count},
          {"worker_count", config.datapath.worker_count},
          {"max_connections", config.layout.max_connections},
          {"node_count", config.nodes.size()},
          {"output_commit", replication.output_commit == OutputCommit::kAll ? "all" : "dependency"},
          {"standby", replication.standby == Standby::kCold ? "cold" : "hot"},
          {"lease_ms", replication.lease_ms},
          {"port", config.datapath.port == PortKind::kTunnel ? "tunnel" : "ring"},
          {"is_headers_only", options.is_headers_only},
          {"is_pinned", setup.cpus.is_pinned()},
          {"cpus", to_string(setup.cpus)},
          {"version", FTNAT_VERSION}};
}

void print_setup(const BenchOptions& options, const RunSetup& setup) {
  const Workload& workload = setup.plan.workload;
  const Config& config = setup.config;
  if (workload.trace.empty()) {
    print_progress(fmt::format(
        "{} subscribers, {} live connections, {} packets/s, {} connections/s",
        format_count(workload.subscriber_count), format_count(workload.live_connections),
        format_count(workload.packets_per_second), format_count(workload.connections_per_second)));
  }
  print_progress(fmt::format("nodes: {}, with worker_count = {} and max_connections = {}, in {}",
                             config.nodes.size(), config.datapath.worker_count,
                             format_count(config.layout.max_connections),
                             config.path.parent_path().string()));
  print_progress("CPUs: " + to_string(setup.cpus));
  if (setup.cpus.is_pinned()) return;
  print_progress(fmt::format(
      "{}: busy_poll_us = {} and lease_ms = {}, so outages and latencies are longer than on dedicated CPUs",
      options.is_pinning_disabled ? "--no-pin" : "too few CPUs for one each", config.datapath.busy_poll_us,
      config.replication.lease_ms));
}

}  // namespace ftnat::bench
