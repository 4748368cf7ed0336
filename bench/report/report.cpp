#include "bench/report/report.h"

#include <fmt/format.h>

#include "base/clock.h"
#include "bench/workload_file.h"

namespace ftnat::bench {
namespace {

// Three decimals keep a long time series short.
double round_figure(double value) { return std::round(value * 1000) / 1000; }

Report get_interval_s(const std::optional<MonotonicNs>& start, const std::optional<MonotonicNs>& end) {
  return start && end ? Report(round_figure(convert_to_s(*end - *start))) : Report();
}

Report describe_latency(const LatencyHistogram& histogram) {
  return {{"p50", histogram.get_quantile_us(0.5)},
          {"p99", histogram.get_quantile_us(0.99)},
          {"p999", histogram.get_quantile_us(0.999)},
          {"max", histogram.get_max_us()}};
}

Report describe_outage(const Outage& outage) {
  return {{"at_s", round_figure(outage.start_s)},
          {"outage_ms", round_figure(outage.outage_ms)},
          {"lost_packets", outage.lost_packets},
          {"loss_ms", round_figure(outage.loss_ms)},
          {"has_service_resumed", outage.has_ended}};
}

Report describe_delays(const std::vector<Delay>& delays) {
  Report result = Report::array();
  for (const Delay& delay : delays) {
    result.push_back({{"at_s", delay.start_s},
                      {"duration_ms", delay.duration_ms},
                      {"max_us", delay.max_latency_us},
                      {"max_steady_us", delay.max_steady_latency_us}});
  }
  return result;
}

// The role changes that started an epoch from start_ns until end_ns.
std::vector<RoleChange> list_elections(const Measurement& measurement, MonotonicNs start_ns,
                                       MonotonicNs end_ns) {
  std::vector<RoleChange> elections;
  Epoch max_epoch = 0;
  for (const RoleChange& change : measurement.role_changes) {
    if (change.epoch <= max_epoch) continue;
    max_epoch = change.epoch;
    if (change.time_ns >= start_ns && change.time_ns < end_ns) elections.push_back(change);
  }
  return elections;
}

MonotonicNs get_period_end_ns(const Measurement& measurement) {
  return measurement.start_ns + convert_s_to_ns(measurement.period.duration_s);
}

Report describe_elections(const Measurement& measurement) {
  Report elections = Report::array();
  for (const RoleChange& election :
       list_elections(measurement, measurement.start_ns, get_period_end_ns(measurement))) {
    elections.push_back({{"at_s", get_interval_s(measurement.start_ns, election.time_ns)},
                         {"epoch", election.epoch.get_value()},
                         {"node", measurement.node_names.at(election.node)}});
  }
  return elections;
}

Report describe_roles(const Measurement& measurement, const FaultRecord& record) {
  const std::optional<NodeIndex> primary = find_primary_at(measurement.role_changes, record.started_at);
  const std::vector<RoleChange> elections = list_elections(
      measurement, record.started_at, record.protected_at.value_or(get_period_end_ns(measurement)));
  return {{"was_primary", primary && record.node_mask[*primary]},
          {"elections", elections.size()},
          {"election_ms",
           elections.empty()
               ? Report()
               : Report(round_figure(convert_to_s(elections.front().time_ns - record.started_at) * 1000))}};
}

Report count_survivor_losses(const Measurement& measurement, const FaultRecord& record,
                             const Outage& outage) {
  if (!measurement.identifies_nodes) return {};
  std::uint64_t count = 0;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (!record.node_mask[node]) count += outage.lost_packets_by_node[node];
  }
  return count;
}

Report describe_fault(const Measurement& measurement, const FaultRecord& record, const Outage& outage) {
  const Fault& fault = record.fault;
  Report result = {
      {"action", get_name(fault.action)}, {"target", get_name(fault.target)}, {"node", record.node}};
  if (fault.duration_s && fault.action != FaultAction::kSwitchover) result["duration_s"] = *fault.duration_s;
  if (fault.change != FaultChange::kNone) result["change"] = get_name(fault.change);
  if (fault.disk != FaultDisk::kKept) result["disk"] = get_name(fault.disk);
  if (fault.during != FaultPhase::kAny) result["during"] = get_name(fault.during);
  if (fault.delay_ms != 0) result["delay_ms"] = fault.delay_ms;
  if (fault.offset_s != 0) result["offset_s"] = fault.offset_s;
  if (fault.cuts_one_peer) result["cuts_one_peer"] = true;
  result.update(describe_roles(measurement, record));
  result.update(describe_outage(outage));
  result["lost_established_packets"] = outage.lost_established_packets;
  result["lost_at_survivors"] = count_survivor_losses(measurement, record, outage);
  result["redundancy_restored_s"] = get_interval_s(record.started_at, record.protected_at);
  result["catch_up_s"] = get_interval_s(record.healed_at, record.protected_at);
  if (!record.error.empty()) result["error"] = record.error;
  return result;
}

// A refusal by a quota or the pool shows in an ICMP answer and in a node's counters.
std::uint64_t count_unexplained_refusals(const Measurement& measurement, const RunResult& totals) {
  if (measurement.is_rate_search) return totals.silent_warm_up_refusals;
  const std::uint64_t silent_count = totals.silent_warm_up_refusals + totals.silent_period_refusals;
  if (!measurement.refusals) return silent_count;
  std::uint64_t counted_count = 0;
  bool is_count_complete = true;
  for (const RefusalWindow& window : *measurement.refusals) {
    counted_count += window.count.value_or(0);
    is_count_complete &= window.count.has_value();
  }
  // A failed node's last counts are unknown.
  if (counted_count > 0 && !is_count_complete) return silent_count;
  return std::max(silent_count,
                  totals.refused_connections - std::min(totals.refused_connections, counted_count));
}

Report describe_nodes(const Measurement& measurement) {
  const GroupUsage& usage = measurement.usage;
  const double connection_rate = measurement.period.connections_per_second;
  return {{"takeovers", measurement.takeover_count},
          {"unplanned_takeovers", measurement.unplanned_takeover_count},
          {"elections", describe_elections(measurement).size()},
          {"snapshot_fetches", usage.snapshot_fetches},
          {"created_connections", usage.created_connections},
          {"disk_waits", usage.disk_waits},
          {"served_requests", usage.served_requests},
          {"max_replay_lag_ms", round_figure(usage.max_replay_lag_ms)},
          {"total_cores", round_figure(usage.total_cores)},
          {"cpu_us_per_connection",
           connection_rate > 0 ? Report(round_figure(usage.total_cores / connection_rate * 1e6)) : Report()},
          {"primary_cores", round_figure(usage.primary_cores)},
          {"replica_cores", round_figure(usage.replica_cores)},
          {"table_entries", usage.table_entries},
          {"resident_bytes", usage.resident_bytes},
          {"log_bytes_per_second", std::llround(usage.log_bytes_per_second)},
          {"drops", usage.drops}};
}

Report describe_time_series(const PeriodResult& period) {
  const auto get_column = [&](auto TimeSample::*member) {
    Report column = Report::array();
    for (const TimeSample& sample : period.time_series) {
      if constexpr (std::is_same_v<decltype(member), float TimeSample::*>) {
        column.push_back(round_figure(sample.*member));
      } else {
        column.push_back(sample.*member);
      }
    }
    return column;
  };
  return {{"interval_ms", period.sample_interval_ms},
          {"offered_packets", get_column(&TimeSample::offered_packets)},
          {"delivered_packets", get_column(&TimeSample::delivered_packets)},
          {"lost_packets", get_column(&TimeSample::lost_packets)},
          {"mean_latency_us", get_column(&TimeSample::mean_latency_us)},
          {"max_latency_us", get_column(&TimeSample::max_latency_us)}};
}

}  // namespace

std::uint64_t count_refusals(const Measurement& measurement) {
  const auto& drops = measurement.usage.drops;
  return measurement.period.refusal_packets + (drops.contains("overload") ? drops.at("overload") : 0);
}

Report build_report(const Measurement& measurement, const RunResult& totals) {
  const PeriodResult& period = measurement.period;
  Report report = {{"format_version", kReportFormatVersion},
                   {"passed", true},
                   {"failures", Report::array()},
                   {"failed_checks", Report::array()},
                   {"setup", Report::object()},
                   {"violations", Report::object()},
                   {"violation_examples", totals.violation_examples},
                   {"start_wall_time_ms",
                    get_wall_time_ms() - (get_monotonic_ns() - measurement.start_ns) / kMillisecondNs},
                   {"duration_s", round_figure(period.duration_s)},
                   {"offered_pps", round_figure(period.offered_pps)},
                   {"delivered_pps", round_figure(period.delivered_pps)},
                   {"delivered_gbps", period.delivered_gbps},
                   {"connections_per_second", round_figure(period.connections_per_second)},
                   {"live_connections", period.live_connections},
                   {"checked_packets", totals.checked_packets},
                   {"probed_connections", totals.probed_connections},
                   {"is_probe_complete", totals.is_probe_complete},
                   {"valid_packets", period.valid_packets},
                   {"lost_packets", period.lost_packets},
                   {"lost_first_packets", period.lost_first_packets},
                   {"lost_established_packets", period.lost_established_packets},
                   {"full_queue_packets", period.full_queue_packets},
                   {"reordered_packets", period.reordered_packets},
                   {"fenced_packets", totals.fenced_packets},
                   {"emitted_packets_by_node", Report::object()},
                   {"refused_packets", period.refusal_packets},
                   {"refused_connections", totals.refused_connections},
                   {"unexplained_refused_connections", count_unexplained_refusals(measurement, totals)},
                   {"is_overloaded_on_purpose", measurement.is_overloaded_on_purpose},
                   {"slow_threshold_us", period.slow_threshold_us},
                   {"is_generator_behind", period.is_generator_behind},
                   {"max_generator_lag_ms", round_figure(period.max_generator_lag_ms)},
                   {"latency_us",
                    {{"all", describe_latency(period.latency_all)},
                     {"first_packet", describe_latency(period.latency_first_packet)},
                     {"established", describe_latency(period.latency_established)}}},
                   {"burst_us",
                    {{"without_snapshot", describe_latency(measurement.usage.burst_durations[0])},
                     {"with_snapshot", describe_latency(measurement.usage.burst_durations[1])}}},
                   {"elections", describe_elections(measurement)},
                   {"faults", Report::array()},
                   {"unplanned_outages", Report::array()},
                   {"delays", describe_delays(period.delays)},
                   {"nodes", describe_nodes(measurement)},
                   {"time_series", describe_time_series(period)}};
  for (std::size_t index = 0; index < kViolationNames.size(); ++index) {
    const std::uint64_t count = totals.violations[index];
    report["violations"][kViolationNames[index]] = count;
    if (count > 0) add_failure(report, "violations", fmt::format("{} = {}", kViolationNames[index], count));
  }
  if (period.is_generator_behind) {
    add_failure(report, "generator",
                fmt::format("the generator fell {:.0f} ms behind; lower --scale, or use --no-pin if "
                            "other work shares the CPUs",
                            period.max_generator_lag_ms));
  }
  for (std::size_t index = 0; index < measurement.faults.size(); ++index) {
    report["faults"].push_back(
        describe_fault(measurement, measurement.faults[index], period.faults.at(index)));
  }
  for (NodeIndex node = 0; measurement.identifies_nodes && node < measurement.node_names.size(); ++node)
    report["emitted_packets_by_node"][measurement.node_names[node]] = period.emitted_packets_by_node[node];
  for (const Outage& outage : period.unmarked_outages) {
    report["unplanned_outages"].push_back(describe_outage(outage));
  }
  return report;
}

void add_failure(Report& report, const std::string& check, const std::string& reason) {
  report["passed"] = false;
  report["failures"].push_back(reason);
  Report& checks = report["failed_checks"];
  if (std::find(checks.begin(), checks.end(), check) == checks.end()) checks.push_back(check);
}

}  // namespace ftnat::bench
