// The report as tables of text.
#include <fmt/format.h>

#include <algorithm>

#include "bench/report/report.h"
#include "bench/traffic/outage_detector.h"

namespace ftnat::bench {
namespace {

constexpr std::size_t kMaxListedOutageCount = 10;

// A count, a figure with three significant digits, text, or "-" for null.
std::string format_value(const Report& value) {
  if (value.is_null()) return "-";
  if (value.is_string()) return value;
  if (!value.is_number()) return value.dump();
  const auto number = value.get<double>();
  return value.is_number_integer() || std::abs(number) >= 100 ? format_count(number)
                                                              : fmt::format("{:.3g}", number);
}

// One row for each key of `keys` that `object` has.
ReportTable tabulate_keys(const std::string& title, const Report& object,
                          const std::vector<std::string>& keys) {
  ReportTable table{title, {{title, ""}}};
  for (const std::string& key : keys) {
    if (object.contains(key)) table.rows.push_back({key, format_value(object[key])});
  }
  return table;
}

ReportTable tabulate_scalars(const std::string& title, const Report& object) {
  std::vector<std::string> keys;
  for (const auto& [key, value] : object.items()) {
    if (!value.is_structured()) keys.push_back(key);
  }
  return tabulate_keys(title, object, keys);
}

// One row for each element of `objects`, labelled by get_label(key, element).
template <class GetLabel>
ReportTable tabulate_objects(const std::string& title, const Report& objects,
                             const std::vector<std::string>& columns, GetLabel get_label) {
  ReportTable table{title, {{title}}};
  table.rows[0].insert(table.rows[0].end(), columns.begin(), columns.end());
  for (const auto& [key, object] : objects.items()) {
    std::vector<std::string>& row = table.rows.emplace_back(1, get_label(key, object));
    for (const std::string& column : columns) row.push_back(format_value(object.value(column, Report())));
  }
  return table;
}

std::string get_outage_label(const std::string& index, const Report& outage) {
  std::string label = fmt::format("{}.", std::stoul(index) + 1);
  for (const char* key : {"action", "target", "node"}) {
    if (outage.contains(key)) label += " " + format_value(outage[key]);
  }
  for (const char* key : {"during", "disk", "delay_ms", "offset_s", "cuts_one_peer", "duration_s", "error"}) {
    if (outage.contains(key)) label += fmt::format(", {} {}", key, format_value(outage[key]));
  }
  return outage["has_service_resumed"] == true ? label : label + " (service did not resume)";
}

// The delays with the longest waits.
ReportTable tabulate_delays(const Report& delays) {
  std::vector<Report> worst(std::min(delays.size(), kMaxListedOutageCount));
  std::partial_sort_copy(
      delays.begin(), delays.end(), worst.begin(), worst.end(),
      [](const Report& left, const Report& right) { return left["max_us"] > right["max_us"]; });
  return tabulate_objects(
      fmt::format("Delays outside outages: {}", delays.size()), worst,
      {"duration_ms", "max_us", "max_steady_us"}, [](const std::string& /*index*/, const Report& delay) {
        return fmt::format("at {:.3f} s {}", delay["at_s"].get<double>(), delay.value("target", ""));
      });
}

std::string format_table(const ReportTable& table) {
  std::vector<std::size_t> widths(table.rows.front().size());
  for (const auto& row : table.rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  constexpr std::size_t kMinLabelWidth = 28;
  std::string text;
  for (const auto& row : table.rows) {
    const bool is_header = &row == &table.rows.front();
    text += fmt::format("{:<{}}", (is_header ? "" : "  ") + row[0], std::max(widths[0] + 2, kMinLabelWidth));
    for (std::size_t column = 1; column < row.size(); ++column) {
      text += fmt::format("  {:>{}}", row[column], widths[column]);
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

// Of an odd count the middle value, and of an even count the mean of the middle two.
double get_median(const Report& faults, const char* key) {
  std::vector<double> values;
  for (const Report& fault : faults) values.push_back(fault[key]);
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

// Each fault's outage and loss, in order. Of a long list, those with the most losses and the longest outages.
std::string format_fault_costs(const Report& faults) {
  constexpr std::size_t kMaxListedFaultCount = 60;
  std::vector<std::pair<std::uint64_t, double>> costs;
  double longest_outage_ms = 0;
  std::uint64_t survivor_count = 0;
  std::size_t wrong_role_count = 0;
  for (const Report& fault : faults) {
    costs.emplace_back(fault["lost_packets"], fault["outage_ms"]);
    longest_outage_ms = std::max(longest_outage_ms, costs.back().second);
    if (fault.value("lost_at_survivors", Report()).is_number())
      survivor_count += fault["lost_at_survivors"].get<std::uint64_t>();
    if (fault.contains("was_primary"))  // A fleet's outages have neither key.
      wrong_role_count += fault["target"] == (fault["was_primary"] == true ? "replica" : "primary");
  }
  std::string text =
      fmt::format(", longest outage {:.1f} ms, median {:.1f} ms and {} packets", longest_outage_ms,
                  get_median(faults, "outage_ms"), format_count(get_median(faults, "lost_packets")));
  if (faults.front().value("lost_at_survivors", Report()).is_number())
    text += fmt::format(", {} lost at survivors", survivor_count);
  if (wrong_role_count > 0) text += fmt::format(", {} faults hit another role", wrong_role_count);
  text += "; ms/packets of ";
  if (costs.size() > kMaxListedFaultCount) {
    std::ranges::sort(costs, std::greater());
    costs.resize(kMaxListedOutageCount);
    text += fmt::format("the worst of {} faults:", faults.size());
  } else {
    text += "each fault:";
  }
  for (const auto& [lost_count, outage_ms] : costs) text += fmt::format(" {:.1f}/{}", outage_ms, lost_count);
  return text;
}

}  // namespace

std::string format_count(double count) {
  return fmt::format("{}{}", count < 0 ? "-" : "", fmt::group_digits(std::llround(std::abs(count))));
}

std::vector<ReportTable> build_tables(const Report& report) {
  const auto get_key = [](const std::string& key, const Report& /*object*/) { return key; };
  const Report& outages = report["unplanned_outages"];
  const auto listed_outage_count = static_cast<int>(std::min(outages.size(), kMaxListedOutageCount));
  std::vector<ReportTable> tables = {
      tabulate_keys("Traffic", report,
                    {"max_rate_pps", "max_trial_rate_pps", "max_rate_limit", "offered_pps", "delivered_pps",
                     "delivered_gbps", "connections_per_second", "live_connections", "checked_packets",
                     "probed_connections", "lost_packets", "lost_established_packets", "full_queue_packets",
                     "max_generator_lag_ms", "reordered_packets", "refused_packets", "refused_connections",
                     "slow_threshold_us"}),
      tabulate_objects("Latency (us)", report["latency_us"], {"p50", "p99", "p999", "max"}, get_key),
      tabulate_objects("Worker's burst (us)", report["burst_us"], {"p50", "p99", "p999", "max"}, get_key),
      tabulate_scalars("Emitted packets by node", report["emitted_packets_by_node"]),
      tabulate_scalars("Nodes", report["nodes"]),
      tabulate_scalars("Drops by reason", report["nodes"]["drops"]),
      tabulate_objects("Faults", report["faults"],
                       {"at_s", "election_ms", "outage_ms", "loss_ms", "lost_packets", "lost_at_survivors",
                        "redundancy_restored_s"},
                       get_outage_label),
      tabulate_objects(fmt::format("Outages without a fault: {}", outages.size()),
                       Report(outages.begin(), outages.begin() + listed_outage_count),
                       {"at_s", "outage_ms", "lost_packets"}, get_outage_label),
      tabulate_delays(report["delays"]),
      tabulate_scalars("Subscribers' counters", report.value("counters", Report::object())),
      tabulate_scalars("Violations", report["violations"])};
  std::erase_if(tables, [](const ReportTable& table) { return table.rows.size() == 1; });
  return tables;
}

std::string format_verdict(const Report& report) {
  std::string text = fmt::format("{} broken connections of {} probed",
                                 format_value(report["violations"]["broken_connections"]),
                                 format_value(report["probed_connections"]));
  if (report.contains("max_rate_pps")) {
    text += fmt::format(", {} packets/s held ({} for 2 s), {} connections/s on {} cores",
                        format_value(report["max_rate_pps"]), format_value(report["max_trial_rate_pps"]),
                        format_value(report["connections_per_second"]),
                        format_value(report["nodes"].value("total_cores", Report())));
  }
  if (report["is_overloaded_on_purpose"] == true) {
    text += fmt::format(", {} connections/s, established p99 {} us, replay lag {} ms",
                        format_value(report["connections_per_second"]),
                        format_value(report["latency_us"]["established"]["p99"]),
                        format_value(report["nodes"].value("max_replay_lag_ms", Report())));
  }
  if (report["slow_threshold_us"] > OutageDetector::kMinSlowLatencyUs) {
    text += fmt::format(", slow_threshold_us rose to {}, so outages are understated",
                        format_value(report["slow_threshold_us"]));
  }
  if (!report["faults"].empty()) text += format_fault_costs(report["faults"]);
  if (report["passed"] == true) return "PASSED: no violations, " + text;
  const std::vector<std::string> failures = report["failures"];
  return fmt::format("FAILED: {} ({})", fmt::join(failures, "; "), text);
}

std::string format_summary(const Report& report) {
  std::string text;
  for (const ReportTable& table : build_tables(report)) text += "\n" + format_table(table);
  for (const Report& example : report["violation_examples"]) text += "  " + format_value(example) + "\n";
  return text + "\n" + format_verdict(report) + "\n";
}

}  // namespace ftnat::bench
