#include "bench/fleet/fleet_report.h"

#include <fmt/format.h>

#include <set>

#include "base/errors.h"
#include "base/files.h"
#include "bench/report/verdict.h"
#include "bench/runner.h"

namespace ftnat::bench {
namespace {

constexpr int kFleetReportFormatVersion = 3;
constexpr std::size_t kMaxReportBytes = std::size_t{1} << 30;
constexpr std::int64_t kMaxStartSkewMs = 1000;
constexpr std::array kLatencyKinds = {"all", "first_packet", "established"};

Report encode_histogram(const LatencyHistogram& histogram) {
  Report buckets = Report::object();
  for (std::size_t index = 0; index < histogram.counts.size(); ++index) {
    if (histogram.counts[index] != 0) buckets[std::to_string(index)] = histogram.counts[index];
  }
  return {{"max_ns", histogram.max_ns}, {"counts", buckets}};
}

LatencyHistogram decode_histogram(const Report& encoded) {
  LatencyHistogram histogram{.max_ns = encoded.at("max_ns")};
  for (const auto& [index, count] : encoded.at("counts").items())
    histogram.counts.at(std::stoul(index)) = count;
  return histogram;
}

template <class Number>
void add_figure(Number& total, const Report& figure) {
  total += figure.get<Number>();
}

void add_shard(PeriodResult& period, RunResult& totals, const std::string& name, const Report& shard) {
  period.duration_s = std::max(period.duration_s, shard.at("duration_s").get<double>());
  period.max_generator_lag_ms =
      std::max(period.max_generator_lag_ms, shard.at("max_generator_lag_ms").get<double>());
  period.is_generator_behind |= shard.at("is_generator_behind") == true;
  add_figure(period.offered_pps, shard.at("offered_pps"));
  add_figure(period.delivered_pps, shard.at("delivered_pps"));
  add_figure(period.delivered_gbps, shard.at("delivered_gbps"));
  add_figure(period.connections_per_second, shard.at("connections_per_second"));
  add_figure(period.live_connections, shard.at("live_connections"));
  add_figure(period.lost_packets, shard.at("lost_packets"));
  totals.is_probe_complete &= shard.at("is_probe_complete") == true;
  add_figure(period.lost_first_packets, shard.at("lost_first_packets"));
  add_figure(period.lost_established_packets, shard.at("lost_established_packets"));
  add_figure(period.full_queue_packets, shard.at("full_queue_packets"));
  add_figure(period.reordered_packets, shard.at("reordered_packets"));
  add_figure(period.valid_packets, shard.at("valid_packets"));
  add_figure(period.refusal_packets, shard.at("refused_packets"));
  period.slow_threshold_us = std::max(period.slow_threshold_us, shard.at("slow_threshold_us").get<double>());
  add_figure(totals.checked_packets, shard.at("checked_packets"));
  add_figure(totals.probed_connections, shard.at("probed_connections"));
  add_figure(totals.refused_connections, shard.at("refused_connections"));
  add_figure(totals.silent_period_refusals, shard.at("unexplained_refused_connections"));
  for (std::size_t index = 0; index < kViolationNames.size(); ++index) {
    add_figure(totals.violations[index], shard.at("violations").at(kViolationNames[index]));
  }
  for (const std::string example : shard.at("violation_examples")) {
    totals.violation_examples.push_back(fmt::format("{}: {}", name, example));
  }
  period.latency_all.merge(decode_histogram(shard.at("latency_buckets").at(kLatencyKinds[0])));
  period.latency_first_packet.merge(decode_histogram(shard.at("latency_buckets").at(kLatencyKinds[1])));
  period.latency_established.merge(decode_histogram(shard.at("latency_buckets").at(kLatencyKinds[2])));
}

// P3 across shards. Within a shard, its checker has tested every port of these addresses.
void check_external_addresses(RunResult& totals, const Report& shards) {
  constexpr std::uint64_t kMaxExampleCount = 5;
  std::uint64_t& count = totals.violations[static_cast<std::size_t>(Violation::kDoubleBoundPorts)];
  std::map<std::string, std::string> owners;
  for (const auto& [name, shard] : shards.items()) {
    for (const std::string address : shard.at("external_addresses")) {
      const std::string& owner = owners.try_emplace(address, name).first->second;
      if (owner != name && ++count <= kMaxExampleCount) {
        totals.violation_examples.push_back(
            fmt::format("shards {} and {} both used {}", owner, name, address));
      }
    }
  }
}

// The seconds from an outage's start until its shard was protected again, or null if nothing recorded that.
Report find_redundancy_time(const Report& intervals, const std::string& shard, double outage_wall_time_ms) {
  constexpr double kMaxDetectionMs = 5000;
  for (const Report& interval : intervals) {
    if (interval.at("shard") != shard || interval.at("end_wall_time_ms").is_null()) continue;
    const double end_ms = interval.at("end_wall_time_ms");
    if (end_ms > outage_wall_time_ms &&
        interval.at("start_wall_time_ms") < outage_wall_time_ms + kMaxDetectionMs) {
      return std::round(end_ms - outage_wall_time_ms) / 1000;
    }
  }
  return nullptr;
}

void add_outages(Report& report, const std::string& name, const Report& shard) {
  for (Report outage : shard.at("unplanned_outages")) {
    const double wall_time_ms =
        shard.at("start_wall_time_ms").get<double>() + outage.at("at_s").get<double>() * 1000;
    outage["target"] = name;
    outage["redundancy_restored_s"] =
        find_redundancy_time(report["unprotected_intervals"], name, wall_time_ms);
    report["faults"].push_back(std::move(outage));
  }
  for (Report delay : shard.at("delays")) {
    delay["target"] = name;
    report["delays"].push_back(std::move(delay));
  }
}

void check_completeness(Report& report, const std::vector<std::string>& expected_shards,
                        const std::multiset<std::string>& names) {
  for (const std::string& name : expected_shards) {
    if (names.count(name) != 1)
      add_failure(report, "shard_reports", fmt::format("shard {} has {} reports", name, names.count(name)));
  }
  if (names.size() > expected_shards.size())
    add_failure(report, "shard_reports", "there are more reports than shards");
  std::set<std::int64_t> start_times;
  for (const Report& shard : report["shards"])
    start_times.insert(shard.at("start_wall_time_ms").get<std::int64_t>());
  const std::int64_t skew_ms = start_times.empty() ? 0 : *start_times.rbegin() - *start_times.begin();
  if (skew_ms > kMaxStartSkewMs) {
    add_failure(report, "shard_reports",
                fmt::format("the periods started {} ms apart; give all the same --start-at", skew_ms));
  }
}

}  // namespace

Report build_shard_report(const PeriodResult& period, const RunResult& totals,
                          WallTimeMs start_wall_time_ms) {
  Report report = build_report({.period = period}, totals);
  for (const char* key : {"setup", "nodes", "time_series"}) report.erase(key);
  report["start_wall_time_ms"] = start_wall_time_ms;
  report["latency_buckets"] = {{kLatencyKinds[0], encode_histogram(period.latency_all)},
                               {kLatencyKinds[1], encode_histogram(period.latency_first_packet)},
                               {kLatencyKinds[2], encode_histogram(period.latency_established)}};
  Report& addresses = report["external_addresses"] = Report::array();
  for (const Ipv4Address address : totals.external_addresses) addresses.push_back(to_string(address));
  return report;
}

Report merge_fleet_reports(const std::vector<Report>& parts, const std::vector<std::string>& expected_shards,
                           std::optional<double> max_outage_ms) {
  Report shards = Report::object();
  Report intervals = Report::array();
  std::multiset<std::string> names;
  PeriodResult period;
  RunResult totals;
  for (const Report& part : parts) {
    for (const auto& [name, shard] : part.at("shards").items()) {
      names.insert(name);
      shards[name] = shard;
      add_shard(period, totals, name, shard);
    }
    for (const Report& interval : part.value("unprotected_intervals", Report::array()))
      intervals.push_back(interval);
  }
  check_external_addresses(totals, shards);
  Report report = build_report({.period = period}, totals);
  for (const char* key : {"setup", "time_series"}) report.erase(key);
  report["nodes"] = {{"drops", Report::object()}};
  report["fleet_format_version"] = kFleetReportFormatVersion;
  report["unprotected_intervals"] = intervals;
  for (const auto& [name, shard] : shards.items()) {
    if (name == shards.begin().key() || shard.at("start_wall_time_ms") < report["start_wall_time_ms"])
      report["start_wall_time_ms"] = shard.at("start_wall_time_ms");
    add_outages(report, name, shard);
    check_service(report, shard,
                  {.max_outage_ms = max_outage_ms, .has_external_faults = true, .subject = "shard " + name});
  }
  report["shards"] = std::move(shards);
  check_completeness(report, expected_shards, names);
  return report;
}

Report load_fleet_report(const std::filesystem::path& path) {
  Report report = Report::parse(read_input_file(path, kMaxReportBytes), nullptr, false);
  if (!report.is_object() || report["fleet_format_version"] != kFleetReportFormatVersion) {
    throw InputError(
        fmt::format("{}: expected a report of `ftnat bench --fleet` with fleet_format_version {}",
                    path.string(), kFleetReportFormatVersion));
  }
  return report;
}

void write_fleet_report(const Report& report, const std::filesystem::path& path) {
  fmt::print("Totals of {} shards\n", report.at("shards").size());
  write_result({report}, {.report_path = path});
}

}  // namespace ftnat::bench
