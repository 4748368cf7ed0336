// Divides one machine's CPUs among three nodes and the generator.
//
// Only the primary's workers run, so all nodes share worker_cpus. With 16 workers on CPUs 0 to 31:
//   0-3 every other thread | 4-6 one link thread each | 7-22 workers | 23-31 generator
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace ftnat::bench {

// The lists are empty if nothing is pinned.
struct CpuPlan {
  std::vector<int> service_cpus;  // The lowest-numbered CPUs, since CPU 0 takes most interrupts.
  std::vector<int> link_cpus;     // One for each node.
  std::vector<int> worker_cpus;
  std::vector<int> generator_cpus;
  std::size_t generator_thread_count = 1;
  std::vector<int> gateway_cpus;
  std::size_t gateway_thread_count = 0;

  [[nodiscard]] bool is_pinned() const { return !worker_cpus.empty(); }
};

struct CpuDemand {
  std::size_t worker_count = 1;
  std::size_t generator_thread_count = 0;  // 0: from the CPUs left, worker_count and peak_rate_pps.
  bool allows_pinning = true;
  std::optional<double> peak_rate_pps;  // Empty: enough to saturate the workers.
};

// The CPUs that this process may run on.
std::vector<int> get_allowed_cpus();

// Pins only if every worker, link thread and generator thread can have a CPU of its own.
CpuPlan plan_cpus(const std::vector<int>& allowed_cpus, const CpuDemand& demand);

// The same with a gateway, which gets as many CPUs as the generator.
CpuPlan plan_tunnel_cpus(const std::vector<int>& allowed_cpus, const CpuDemand& demand);

std::string to_string(const CpuPlan& plan);

}  // namespace ftnat::bench
