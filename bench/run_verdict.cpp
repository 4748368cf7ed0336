#include "bench/run_verdict.h"

#include <fmt/format.h>

#include "bench/faults/fault_plan.h"
#include "bench/group/counter_reader.h"
#include "bench/group/group_config.h"
#include "bench/report/verdict.h"
#include "bench/workload_file.h"

namespace ftnat::bench {
namespace {

// How long after a fault a takeover or a snapshot fetch may follow from it.
MonotonicNs get_grace_ns(const config::Config& config) {
  constexpr double kGraceS = 3;  // Plus two election timeouts.
  return convert_s_to_ns(kGraceS + 2 * config.replication.lease_ms / 1000.0);
}

bool is_overloaded_on_purpose(const Workload& workload, const Measurement& measurement) {
  return workload.is_overload || std::ranges::any_of(measurement.faults, [](const FaultRecord& record) {
           return record.fault.action == FaultAction::kSlowWorkers;
         });
}

// A fault that did not happen as the workload says must not look like one that was survived.
void check_faults(Report& report, const Workload& workload, const std::vector<FaultRecord>& records) {
  const std::size_t planned_count = list_all_faults(workload).size();
  if (records.size() < planned_count) {
    add_failure(report, "faults",
                fmt::format("{} of {} faults did not start before the end of the period",
                            planned_count - records.size(), planned_count));
  }
  for (const FaultRecord& record : records) {
    if (!record.error.empty())
      add_failure(report, "faults",
                  fmt::format("the {} failed: {}", get_name(record.fault.action), record.error));
  }
}

// An overload may leave a replica so far behind that it needs a snapshot, and so may the warm-up.
void check_states(Report& report, const Measurement& measurement, GroupHistory history, bool has_overload,
                  bool is_strict, const config::Config& config) {
  if (history.divergence_count > 0) {
    add_failure(report, "replay",
                fmt::format("a node's state diverged from the log {} times", history.divergence_count));
  }
  std::vector<MonotonicNs>& times = history.snapshot_fetch_times;
  std::erase_if(times, [&](MonotonicNs time) { return has_overload || time < measurement.start_ns; });
  const auto may_cause_fetch = [&](const Fault& fault) {
    if (config.replication.standby == config::Standby::kCold) return true;
    return is_strict ? is_restart(fault) : !is_false_alarm(fault);
  };
  if (const std::size_t count =
          count_unexplained_fetches(times, measurement.faults, get_grace_ns(config), may_cause_fetch)) {
    add_failure(report, "snapshot_fetch",
                fmt::format("a node discarded its state {} times with no fault that explains it", count));
  }
}

void check_group_counters(Report& report, const Measurement& measurement, const RunResult& totals,
                          const GroupHistory& history, LocalGroup& group) {
  const CounterAllowance allowance =
      compute_counter_allowance(measurement, totals, history.refusals,
                                group.get_config().replication.output_commit == config::OutputCommit::kAll);
  try {
    check_counters(report, compare_group_counters(group, totals.emitted_traffic, allowance), allowance);
  } catch (const std::runtime_error& error) {
    add_failure(report, "counters", fmt::format("cannot read the subscribers' counters: {}", error.what()));
  }
}

}  // namespace

Report judge_run(const BenchOptions& options, const Workload& workload, Measurement measurement,
                 const RunResult& totals, LocalGroup& group) {
  const config::Config& config = group.get_config();
  const GroupHistory history = group.get_monitor().get_history();
  const std::vector<MonotonicNs> takeover_times = group.get_monitor().get_takeover_times();
  measurement.takeover_count = takeover_times.size();
  measurement.unplanned_takeover_count =
      count_unplanned_takeovers(takeover_times, measurement.faults, get_grace_ns(config));
  measurement.is_overloaded_on_purpose =
      !options.finds_max_rate && is_overloaded_on_purpose(workload, measurement);
  measurement.is_rate_search = options.finds_max_rate;
  measurement.refusals = history.refusals;
  measurement.role_changes = group.list_role_changes();
  for (const config::NodeConfig& node : config.nodes) measurement.node_names.push_back(node.name);
  measurement.is_pinned = !config.nodes.front().link_cpus.empty();
  measurement.identifies_nodes = config.datapath.port != config::PortKind::kTunnel;

  Report report = build_report(measurement, totals);
  for (std::size_t index = 0; index < measurement.faults.size(); ++index) {
    report["faults"][index]["is_single_failure"] =
        is_single_failure(measurement.faults, index, measurement.period.faults[index].outage_ms,
                          config.replication.wait_for_disk);
  }
  check_faults(report, workload, measurement.faults);
  check_service(report, report, {.max_outage_ms = options.max_outage_ms});
  if (!measurement.is_overloaded_on_purpose && !options.finds_max_rate && workload.bursts.empty())
    check_pool(report);
  if (config.replication.enabled) {
    check_avoidable_losses(report, measurement,
                           {.is_strict = workload.is_strict,
                            .has_hot_standby = config.replication.standby == config::Standby::kHot,
                            .is_spread = count_forwarding_nodes(config) > 1});
  }
  check_states(report, measurement, history, measurement.is_overloaded_on_purpose || options.finds_max_rate,
               workload.is_strict, config);
  check_group_counters(report, measurement, totals, history, group);
  return report;
}

}  // namespace ftnat::bench
