// The report of a fleet: one bench report for each shard under "shards", and totals that follow from them.
// bench/fleet/README.md describes each key.
#pragma once

#include "bench/report/report.h"

namespace ftnat::bench {

// A bench report, with what merging needs: the latency buckets and the external addresses that were seen.
Report build_shard_report(const PeriodResult& period, const RunResult& totals, WallTimeMs start_wall_time_ms);

// Each part has "shards", and may have "unprotected_intervals". Counts an external address that two shards
// used as a double-bound port. Fails the report if it does not have exactly expected_shards, or has an outage
// above max_outage_ms.
Report merge_fleet_reports(const std::vector<Report>& parts, const std::vector<std::string>& expected_shards,
                           std::optional<double> max_outage_ms);

// Throws InputError.
Report load_fleet_report(const std::filesystem::path& path);
// Prints the summary, and writes the JSON unless `path` is empty.
void write_fleet_report(const Report& report, const std::filesystem::path& path);

}  // namespace ftnat::bench
