// The bench report. The JSON form is the source of the summary table and of the HTML page.
// bench/README.md describes each key.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/faults/fault_record.h"
#include "bench/group/group_monitor.h"
#include "bench/traffic/results.h"

namespace ftnat::bench {

using Report = nlohmann::ordered_json;

constexpr int kReportFormatVersion = 1;

// One measured period, as the checker and the nodes saw it.
struct Measurement {
  PeriodResult period;
  std::vector<FaultRecord> faults;  // One for each element of period.faults.
  GroupUsage usage;
  std::size_t takeover_count = 0;
  std::size_t unplanned_takeover_count = 0;
  MonotonicNs start_ns = 0;
  bool is_overloaded_on_purpose = false;
  bool is_rate_search = false;  // Its other trials overload the NAT on purpose.
  // Of the whole run, if the bench reads the nodes' counters.
  std::optional<std::vector<RefusalWindow>> refusals;
  std::vector<RoleChange> role_changes;  // Of the whole run, in order.
  std::vector<std::string> node_names;
  bool identifies_nodes = false;  // See TrafficOptions.
  bool is_pinned = true;
};

// The first packets that a quota, the pool or an overload refused.
std::uint64_t count_refusals(const Measurement& measurement);

// "failures" lists the violations, and a generator that fell behind. verdict.h has the other checks.
Report build_report(const Measurement& measurement, const RunResult& totals);
// Adds `reason` to "failures" and the name of its check to "failed_checks", and clears "passed".
void add_failure(Report& report, const std::string& check, const std::string& reason);

// A table of text. The first row is the header.
struct ReportTable {
  std::string title;
  std::vector<std::vector<std::string>> rows;
};
std::vector<ReportTable> build_tables(const Report& report);
// "PASSED: ..." or "FAILED: ...".
std::string format_verdict(const Report& report);

std::string format_summary(const Report& report);
// A page with no scripts and no external resources.
std::string format_html(const Report& report);

// 1234567 gives "1,234,567".
std::string format_count(double count);

}  // namespace ftnat::bench
