#include "bench/bench_options.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "bench/faults/fault_plan.h"
#include "bench/max_rate_search.h"
#include "bench/progress.h"
#include "bench/trace/trace_file.h"
#include "bench/workload_file.h"

namespace ftnat::bench {
namespace {

constexpr std::string_view kWorkloadPrefix = "workload.";
constexpr double kMaxSequentialFaultDurationS = 30;  // On average, until the group is protected again.

void limit_duration(Workload& workload, double duration_s) {
  workload.duration_s = duration_s;
  const auto is_late = [&](const auto& event) { return event.at_s >= duration_s; };
  const std::size_t count = std::erase_if(workload.faults, is_late) + std::erase_if(workload.bursts, is_late);
  if (count > 0) print_progress(fmt::format("--duration leaves out {} later faults and bursts", count));
}

void prepare_search(TrafficPlan& plan) {
  Workload& workload = plan.workload;
  if (!plan.traffic.trace.empty() || workload.packets_per_second == 0) {
    throw InputError("--find-max-rate needs a synthetic workload with packets_per_second above 0");
  }
  if (!workload.bursts.empty() || !list_all_faults(workload).empty()) {
    print_progress("--find-max-rate leaves out the workload's faults and bursts");
  }
  workload.bursts.clear();
  workload.faults.clear();
  workload.fault_sequence.clear();
  workload.random_faults = {};
  workload.duration_s = kMaxSearchDurationS;
}

}  // namespace

std::vector<std::string> BenchOptions::get_config_overrides() const {
  std::vector<std::string> result = overrides;
  std::erase_if(result, [](const std::string& text) { return text.starts_with(kWorkloadPrefix); });
  return result;
}

TrafficPlan load_traffic_plan(const BenchOptions& options) {
  std::vector<std::string> overrides;
  for (const std::string& text : options.overrides) {
    if (text.starts_with(kWorkloadPrefix)) overrides.push_back(text.substr(kWorkloadPrefix.size()));
  }
  TrafficPlan plan{.workload =
                       scale_workload(load_workload(options.workload_path, overrides), options.scale)};
  Workload& workload = plan.workload;
  workload.nat.worker_count = options.worker_count.value_or(workload.nat.worker_count);
  if (workload.ipv6_share > 0 && (options.uses_dpdk || !options.group_path.empty()))
    throw InputError("a workload with ipv6_share above 0 needs the ring port, and local nodes");
  if (options.duration_s) limit_duration(workload, *options.duration_s);
  plan.traffic.is_headers_only = options.is_headers_only;
  plan.traffic.port_sample_count = options.samples_path.empty() ? 0 : options.sample_count;
  if (!workload.trace.empty()) {
    Trace trace = scale_trace(load_trace(workload.trace), options.scale);
    print_progress(describe_trace(trace));
    workload.subscriber_count = trace.subscriber_count;
    workload.server_count = trace.server_count;
    plan.traffic.trace = std::move(trace.flows);
  }
  if (options.finds_max_rate) prepare_search(plan);
  plan.min_duration_s = workload.duration_s;
  for (const Fault& fault : list_sequential_faults(workload)) {
    workload.duration_s += fault.after_s.value_or(workload.fault_interval_s) + fault.duration_s.value_or(0) +
                           kMaxSequentialFaultDurationS;
  }
  workload.duration_s = std::min(workload.duration_s, kMaxWorkloadDurationS);
  return plan;
}

}  // namespace ftnat::bench
