// The options of `ftnat bench`, and the workload that they describe.
#pragma once

#include "bench/dpdk/dpdk_plan.h"
#include "bench/traffic/traffic_run.h"

namespace ftnat::bench {

struct BenchOptions {
  std::filesystem::path workload_path;
  double scale = 1;
  std::optional<std::uint32_t> worker_count;
  std::optional<double> duration_s;
  // "table.key=value" for the nodes' configuration, or "workload.table.key=value" for the workload.
  std::vector<std::string> overrides;
  std::optional<double> max_outage_ms;
  bool uses_dpdk = false;
  DpdkDeviceKind dpdk_device = DpdkDeviceKind::kMemif;
  bool finds_max_rate = false;
  bool holds_connection_rate = false;
  bool is_pinning_disabled = false;
  bool is_headers_only = false;
  std::uint32_t generator_thread_count = 0;  // 0: as many as there are CPUs for.
  std::uint32_t replay_cpu_count = 0;        // For each node. 0: the nodes share the CPUs that are left.
  std::filesystem::path directory;           // Empty: a temporary one.
  bool keeps_directory = false;
  std::filesystem::path report_path;
  std::filesystem::path html_path;
  std::filesystem::path trace_output_path;
  std::filesystem::path samples_path;
  std::uint32_t sample_count = 10'000;
  // For nodes on other machines: see tunnel/remote_group.h.
  std::filesystem::path group_path;
  std::vector<std::string> node_addresses;
  std::string gateway_address;

  [[nodiscard]] std::vector<std::string> get_config_overrides() const;
};

struct TrafficPlan {
  Workload workload;          // duration_s is the longest that the run may measure.
  double min_duration_s = 0;  // Sequential faults extend the period beyond this.
  TrafficOptions traffic;     // Without its threads and CPUs.
};

// Reads the workload and its trace, and applies the options. Throws InputError.
TrafficPlan load_traffic_plan(const BenchOptions& options);

}  // namespace ftnat::bench
