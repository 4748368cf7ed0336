#include "bench/run_setup.h"

#include <fmt/format.h>

#include "base/errors.h"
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
void add_search_capacity(Workload& workload, std::uint32_t forwarding_node_count,
                         bool holds_connection_rate) {
  const std::size_t cpu_count = std::max<std::size_t>(get_allowed_cpus().size() / 2, 1);
  const double rate_pps =
      kExpectedWorkerRatePps * std::min<double>(workload.nat.worker_count * forwarding_node_count, cpu_count);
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

// Also sets the workload's worker_count, which an override may change, to that of each node.
CpuPlan divide_cpus(const BenchOptions& options, TrafficPlan& plan, const config::Config& config) {
  Workload& workload = plan.workload;
  const auto plan_demand = [&](const CpuDemand& demand) {
    return (config.datapath.port == config::PortKind::kTunnel ? plan_tunnel_cpus : plan_cpus)(
        get_allowed_cpus(), demand);
  };
  CpuDemand demand{.worker_count = config.datapath.worker_count,
                   .generator_thread_count = options.generator_thread_count,
                   .peak_connection_rate = estimate_peak_connection_rate(workload),
                   .forwarding_node_count = count_forwarding_nodes(config),
                   .replay_cpu_count = options.replay_cpu_count};
  if (!options.finds_max_rate) demand.peak_rate_pps = estimate_peak_packet_rate(workload, plan.traffic);
  if (options.finds_max_rate && !options.holds_connection_rate)
    demand.connections_per_packet = workload.connections_per_second / workload.packets_per_second;
  const bool is_count_explicit =
      options.worker_count || std::ranges::any_of(options.overrides, [](const std::string& text) {
        return text.starts_with("datapath.worker_count");
      });
  const std::size_t divided_count =
      std::max<std::size_t>(demand.worker_count / demand.forwarding_node_count, 1);
  if (!is_count_explicit && divided_count != demand.worker_count && !plan_demand(demand).is_pinned()) {
    print_progress(fmt::format("{} workers on each node do not fit this host, so each node gets {}",
                               demand.worker_count, divided_count));
    demand.worker_count = divided_count;
  }
  demand.allows_pinning = !options.is_pinning_disabled;
  if (const std::size_t count = fit_worker_count(get_allowed_cpus(), demand);
      !is_count_explicit && count != demand.worker_count) {
    print_progress(fmt::format("{} workers leave replay too few CPUs on this host, so each node gets {}",
                               demand.worker_count, count));
    demand.worker_count = count;
  }
  workload.nat.worker_count = demand.worker_count;
  CpuPlan cpus = plan_demand(demand);
  if (options.replay_cpu_count > 0 && !cpus.is_pinned())
    throw InputError("--replay-cpus needs a CPU for every busy thread, and excludes --no-pin");
  return cpus;
}

}  // namespace

RunSetup plan_setup(const BenchOptions& options, TrafficPlan plan, const RunDirectory& directory) {
  RunSetup setup{.plan = std::move(plan)};
  Workload& workload = setup.plan.workload;
  TrafficOptions& traffic = setup.plan.traffic;
  const std::vector<std::string> overrides = options.get_config_overrides();
  const config::Config requested = override_config(build_workload_config(workload, traffic), overrides);
  setup.cpus = divide_cpus(options, setup.plan, requested);
  traffic.identifies_nodes = requested.datapath.port != config::PortKind::kTunnel;
  traffic.forwarding_node_count = count_forwarding_nodes(requested);
  traffic.thread_count = setup.cpus.generator_thread_count;
  traffic.cpus = setup.cpus.generator_cpus;
  traffic.is_busy_polling = setup.cpus.is_pinned();
  if (options.finds_max_rate)
    add_search_capacity(workload, count_forwarding_nodes(requested), options.holds_connection_rate);

  config::Config& config = setup.config = build_workload_config(workload, traffic);
  add_local_nodes(config, directory.get_path(), setup.cpus);
  config.datapath.ring_file = directory.get_shared_memory_path() / "ring";
  if (std::ranges::count(list_all_faults(workload), FaultPhase::kSnapshot, &Fault::during) > 0) {
    config.replication.disk_snapshot_interval_s = 1;
  }
  if (options.uses_dpdk)
    configure_dpdk_port(config, options.dpdk_device, plan_ring_layout(workload, traffic));
  config = override_config(config, overrides);
  if (options.uses_dpdk) name_dpdk_devices(config, options.dpdk_device);
  return setup;
}

Report describe_setup(const BenchOptions& options, const RunSetup& setup) {
  const config::Config& config = setup.config;
  const config::ReplicationConfig& replication = config.replication;
  return {{"workload", options.workload_path.filename()},
          {"scale", options.scale},
          {"overrides", options.overrides},
          {"subscriber_count", setup.plan.workload.subscriber_count},
          {"ipv6_share", setup.plan.workload.ipv6_share},
          {"worker_count", config.datapath.worker_count},
          {"max_connections", config.layout.max_connections},
          {"node_count", config.nodes.size()},
          {"output_commit", replication.output_commit == config::OutputCommit::kAll ? "all" : "dependency"},
          {"standby", replication.standby == config::Standby::kCold ? "cold" : "hot"},
          {"steering", config.datapath.steering == SteeringMode::kSpread ? "spread" : "primary"},
          {"lease_ms", replication.lease_ms},
          {"port", config.datapath.port == config::PortKind::kTunnel ? "tunnel"
                   : options.uses_dpdk                               ? "dpdk"
                                                                     : "ring"},
          {"dpdk_device", options.uses_dpdk
                              ? Report(options.dpdk_device == DpdkDeviceKind::kMemif ? "memif" : "vhost")
                              : Report()},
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
  print_progress(
      fmt::format("{}: nothing is pinned, so outages and latencies are longer than on dedicated CPUs",
                  options.is_pinning_disabled ? "--no-pin" : "too few CPUs for one each"));
}

}  // namespace ftnat::bench
