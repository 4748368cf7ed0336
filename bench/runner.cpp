#include "bench/runner.h"

#include <fmt/format.h>

#include "base/clock.h"
#include "base/threads.h"
#include "bench/faults/fault_injector.h"
#include "bench/faults/fault_plan.h"
#include "bench/group/memory_check.h"
#include "bench/period_runner.h"
#include "bench/progress.h"
#include "bench/run_setup.h"
#include "bench/time_units.h"

namespace ftnat::bench {
namespace {

constexpr double kTakeoverGraceS = 3;  // Plus two leases.

void count_takeovers(Measurement& measurement, LocalGroup& group) {
  const std::vector<MonotonicNs> times = group.get_monitor().get_takeover_times();
  const double grace_s = kTakeoverGraceS + 2 * group.get_config().replication.lease_ms / 1000.0;
  measurement.takeover_count = times.size();
  measurement.unplanned_takeover_count =
      count_unplanned_takeovers(times, measurement.faults, convert_to_ns(grace_s));
}

// A fault that did not happen as the workload says must not look like one that was survived.
void check_faults(Report& report, const Workload& workload, const std::vector<FaultRecord>& records) {
  const std::size_t planned_count = list_all_faults(workload).size();
  if (records.size() < planned_count) {
    add_failure(report, fmt::format("{} of {} faults did not start before the end of the period",
                                    planned_count - records.size(), planned_count));
  }
  for (const FaultRecord& record : records) {
    if (!record.error.empty()) add_failure(report, "the switchover was refused: " + record.error);
  }
}

void check_outages(Report& report, const Measurement& measurement, double max_outage_ms) {
  std::vector<Outage> outages = measurement.period.unmarked_outages;
  for (std::size_t index = 0; index < measurement.faults.size(); ++index) {
    if (!is_multiple_failure(measurement.faults[index].fault))
      outages.push_back(measurement.period.faults[index]);
  }
  for (const Outage& outage : outages) {
    if (outage.outage_ms <= max_outage_ms) continue;
    add_failure(report, fmt::format("an outage of {:.0f} ms at {:.1f} s", outage.outage_ms, outage.start_s));
  }
}

BenchResult measure_group(const BenchOptions& options, const TrafficPlan& plan, TrafficRun& traffic,
                          LocalGroup& group) {
  const auto check_processes = [&] { group.check_processes(); };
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
  count_takeovers(measurement, group);

  Report report = build_report(measurement, totals);
  check_faults(report, plan.workload, measurement.faults);
  if (options.max_outage_ms) check_outages(report, measurement, *options.max_outage_ms);
  if (search) add_search_result(report, *search);
  return {std::move(report), std::move(totals.port_samples)};
}

}  // namespace

BenchResult run_bench(const BenchOptions& options) {
  TrafficPlan loaded_plan = load_traffic_plan(options);
  const RunDirectory directory(options.directory, options.keeps_directory);
  const RunSetup setup = plan_setup(options, std::move(loaded_plan), directory);
  const TrafficPlan& plan = setup.plan;
  RingLayout layout = plan_ring_layout(plan.workload, plan.traffic);
  if (setup.config.datapath.port == PortKind::kTunnel) layout = adapt_ring_layout(layout);
  check_memory(setup.config, estimate_memory_bytes(plan.workload, plan.traffic), layout);
  print_setup(options, setup);

  RingNetwork ring(setup.config.datapath.ring_file, layout);
  // The generator touches its memory, on any CPU, while the nodes touch theirs.
  auto pending_traffic = std::async(
      std::launch::async, [&] { return std::make_unique<TrafficRun>(plan.workload, ring, plan.traffic); });
  configure_thread("ftnat", setup.cpus.service_cpus);
  LocalGroup group(setup.config);
  prepare_group(list_all_faults(plan.workload), group);
  group.bootstrap_nodes();
  BenchResult result = measure_group(options, plan, *pending_traffic.get(), group);
  result.report["setup"] = describe_setup(options, setup);
  return result;
}

}  // namespace ftnat::bench
