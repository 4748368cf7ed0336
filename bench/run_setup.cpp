#include "bench/run_setup.h"

#include <fmt/format.h>

#include "bench/faults/fault_plan.h"
#include "bench/group/group_config.h"
#include "bench/group/memory_check.h"
#include "bench/max_rate_search.h"
#include "bench/progress.h"

namespace ftnat::bench {
namespace {

constexpr double kExpectedWorkerRatePps = 3e6;
// The entries that a search leaves at once are about as many as it opens in this time at its final rate.
constexpr double kSearchEntryLifetimeS = 15;

// Trials send no bursts. These two only make the rings, the checker and the table large enough for the rate
// that the search is likely to reach, within half of the available memory.
void add_search_capacity(Workload& workload, bool holds_connection_rate) {
  const std::size_t cpu_count = std::max<std::size_t>(get_allowed_cpus().size() / 2, 1);
  const double rate_pps = kExpectedWorkerRatePps * std::min<double>(workload.nat.worker_count, cpu_count);
  workload.bursts = {{.duration_s = kTrialDurationS, .kind = BurstKind::kPackets, .rate = rate_pps}};
  if (holds_connection_rate) return;
  const double entry_count =
      kSearchEntryLifetimeS * rate_pps * workload.connections_per_second / workload.packets_per_second;
  const double affordable_count =
      static_cast<double>(get_available_memory_bytes()) / 2 / kGroupSize / kNodeBytesPerEntry -
      static_cast<double>(estimate_table_entries(workload, {}));
  workload.bursts.push_back(
      {.duration_s = kSearchEntryLifetimeS,
       .kind = BurstKind::kConnections,
       .rate = std::max(0.0, std::min(entry_count, affordable_count)) / kSearchEntryLifetimeS});
}

}  // namespace

RunSetup plan_setup(const BenchOptions& options, TrafficPlan plan, const RunDirectory& directory) {
  RunSetup setup{.plan = std::move(plan)};
  Workload& workload = setup.plan.workload;
  TrafficOptions& traffic = setup.plan.traffic;
  const std::vector<std::string> overrides = options.get_config_overrides();
  // The CPU plan and the ring depend on the worker count, which an override may set.
  const config::DatapathConfig datapath =
      override_config(build_workload_config(workload, traffic), overrides).datapath;
  workload.nat.worker_count = datapath.worker_count;
  const auto divide_cpus = datapath.port == config::PortKind::kTunnel ? plan_tunnel_cpus : plan_cpus;
  std::optional<double> peak_rate_pps;
  if (!options.finds_max_rate) peak_rate_pps = estimate_peak_packet_rate(workload, traffic);
  setup.cpus = divide_cpus(get_allowed_cpus(), {.worker_count = workload.nat.worker_count,
                                                .generator_thread_count = options.generator_thread_count,
                                                .allows_pinning = !options.is_pinning_disabled,
                                                .peak_rate_pps = peak_rate_pps});
  traffic.thread_count = setup.cpus.generator_thread_count;
  traffic.cpus = setup.cpus.generator_cpus;
  traffic.is_busy_polling = setup.cpus.is_pinned();
  if (options.finds_max_rate) add_search_capacity(workload, options.holds_connection_rate);

  config::Config& config = setup.config = build_workload_config(workload, traffic);
  add_local_nodes(config, directory.get_path(), setup.cpus);
  config.datapath.ring_file = directory.get_shared_memory_path() / "ring";
  if (std::ranges::count(list_all_faults(workload), FaultPhase::kSnapshot, &Fault::during) > 0) {
    config.replication.disk_snapshot_interval_s = 1;
  }
  config = override_config(config, overrides);
  return setup;
}

Report describe_setup(const BenchOptions& options, const RunSetup& setup) {
  const config::Config& config = setup.config;
  const config::ReplicationConfig& replication = config.replication;
  return {{"workload", options.workload_path.filename()},
          {"scale", options.scale},
          {"overrides", options.overrides},
          {"subscriber_count", setup.plan.workload.subscriber_count},
          {"worker_count", config.datapath.worker_count},
          {"max_connections", config.layout.max_connections},
          {"node_count", config.nodes.size()},
          {"output_commit", replication.output_commit == config::OutputCommit::kAll ? "all" : "dependency"},
          {"standby", replication.standby == config::Standby::kCold ? "cold" : "hot"},
          {"lease_ms", replication.lease_ms},
          {"port", config.datapath.port == config::PortKind::kTunnel ? "tunnel" : "ring"},
          {"is_headers_only", options.is_headers_only},
          {"is_pinned", setup.cpus.is_pinned()},
          {"cpus", to_string(setup.cpus)},
          {"version", FTNAT_VERSION}};
}

void print_setup(const BenchOptions& options, const RunSetup& setup) {
  const Workload& workload = setup.plan.workload;
  const config::Config& config = setup.config;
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
