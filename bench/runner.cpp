#include "bench/runner.h"

#include "base/threads.h"
#include "bench/faults/fault_injector.h"
#include "bench/faults/fault_plan.h"
#include "bench/group/memory_check.h"
#include "bench/period_runner.h"
#include "bench/progress.h"
#include "bench/run_setup.h"
#include "bench/run_verdict.h"
#include "bench/traffic/ipv6_network.h"

namespace ftnat::bench {
namespace {

BenchResult measure_group(const BenchOptions& options, const TrafficPlan& plan, TrafficRun& traffic,
                          LocalGroup& group) {
  const auto check_processes = [&] { group.check_processes(); };
  for (NodeIndex node = 0; plan.traffic.identifies_nodes && node < group.get_node_count(); ++node)
    traffic.watch_silence(node, group.get_control(node).silence_start_ns);
  group.wait_until_protected();
  traffic.warm_up(make_progress_printer("warming up", check_processes));
  group.wait_until_protected();

  PeriodRunner runner(plan, traffic, check_processes, &group.get_monitor());
  std::optional<MaxRateResult> search;
  if (options.finds_max_rate) {
    search = runner.find_max_rate(options.holds_connection_rate, [&] { group.wait_until_protected(); });
  }
  Measurement measurement = search ? search->measurement : runner.run_workload(group);
  RunResult totals = traffic.finish_run(make_progress_printer("probing", check_processes));
  // Behind a gateway, only the node's own process can tell which frames it emitted.
  for (NodeIndex node = 0; !plan.traffic.identifies_nodes && node < group.get_node_count(); ++node) {
    totals.violations[static_cast<std::size_t>(Violation::kStaleEpochPackets)] +=
        group.get_control(node).observations.unleased_frame_count;
  }

  Report report = judge_run(options, plan.workload, std::move(measurement), totals, group);
  if (search) add_search_result(report, *search);
  return {std::move(report), std::move(totals.port_samples)};
}

}  // namespace

BenchResult run_bench(const BenchOptions& options) {
  TrafficPlan loaded_plan = load_traffic_plan(options);
  const RunDirectory directory(options.directory, options.keeps_directory);
  const RunSetup setup = plan_setup(options, std::move(loaded_plan), directory);
  const TrafficPlan& plan = setup.plan;
  port::RingLayout layout = plan_ring_layout(plan.workload, plan.traffic);
  if (setup.config.datapath.port == config::PortKind::kTunnel) layout = adapt_ring_layout(layout);
  check_memory(setup.config, estimate_memory_bytes(plan.workload, plan.traffic), layout);
  print_setup(options, setup);

  std::optional<port::RingNetwork> ring;
  std::optional<Ipv6Network> ipv6_network;
  std::optional<DpdkSwitch> dpdk_switch;
  port::NetworkEnd* network = nullptr;
  if (options.uses_dpdk) {
    network = &dpdk_switch.emplace(setup.config, options.dpdk_device, layout);
  } else {
    network = &ring.emplace(setup.config.datapath.ring_file, layout, setup.config.datapath.steering);
    if (plan.workload.ipv6_share > 0)
      network = &ipv6_network.emplace(*ring, layout.link_count, Ipv6Plan(plan.workload.ipv6_share));
  }
  // The generator touches its memory, on any CPU, while the nodes touch theirs.
  auto pending_traffic = std::async(std::launch::async, [&] {
    return std::make_unique<TrafficRun>(plan.workload, *network, plan.traffic);
  });
  configure_thread("ftnat", setup.cpus.service_cpus);
  LocalGroup group(setup.config, dpdk_switch ? &*dpdk_switch : nullptr);
  prepare_group(list_all_faults(plan.workload), group);
  group.bootstrap_nodes();
  BenchResult result = measure_group(options, plan, *pending_traffic.get(), group);
  result.report["setup"] = describe_setup(options, setup);
  return result;
}

}  // namespace ftnat::bench
