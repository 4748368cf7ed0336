// Divides one machine's CPUs among three nodes and the generator.
//
// If one node forwards at a time, all nodes share the workers' CPUs. With 16 workers on CPUs 0 to 31:
//   0-3 other threads and replay | 4-5 replay | 6-8 link threads | 9-24 workers | 25-31 generator
#pragma once

#include <array>
#include <istream>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace ftnat::bench {

// The lists are empty if nothing is pinned.
struct CpuPlan {
  std::vector<int> service_cpus;                         // The first of the allowed CPUs.
  std::vector<int> link_cpus;                            // One for each node.
  std::array<std::vector<int>, kGroupSize> worker_cpus;  // By node.
  std::array<std::vector<int>, kGroupSize> replay_cpus;
  std::vector<int> generator_cpus;
  std::size_t generator_thread_count = 1;
  std::vector<int> gateway_cpus;
  std::size_t gateway_thread_count = 0;

  [[nodiscard]] bool is_pinned() const { return !link_cpus.empty(); }
};

struct CpuDemand {
  std::size_t worker_count = 1;            // Of each node.
  std::size_t generator_thread_count = 0;  // 0: from the CPUs left, worker_count and peak_rate_pps.
  bool allows_pinning = true;
  std::optional<double> peak_rate_pps;  // Empty: enough to saturate the workers.
  double peak_connection_rate = 0;
  double connections_per_packet = 0;  // In a search for the highest rate.
  std::size_t forwarding_node_count = 1;
  std::size_t replay_cpu_count = 0;  // For each node alone. 0: the nodes share those that are left.

  [[nodiscard]] std::size_t get_worker_cpu_count() const { return worker_count * forwarding_node_count; }
};

// Moves the CPUs that take over a tenth of the devices' interrupts to the front, where no worker is.
// `interrupts` is the text of /proc/interrupts.
std::vector<int> order_by_interrupts(std::vector<int> cpus, std::istream& interrupts);
// The CPUs that this process may run on, in that order.
std::vector<int> get_allowed_cpus();

// Pins only if every worker, link thread and generator thread can have a CPU of its own.
CpuPlan plan_cpus(const std::vector<int>& allowed_cpus, const CpuDemand& demand);

// demand.worker_count, or fewer if replay would otherwise need the workers' CPUs and fewer carry the load.
// Three machines have no such conflict: there a replica's workers leave their CPUs idle.
std::size_t fit_worker_count(const std::vector<int>& allowed_cpus, CpuDemand demand);

// The same as plan_cpus() with a gateway, which gets as many CPUs as the generator.
CpuPlan plan_tunnel_cpus(const std::vector<int>& allowed_cpus, const CpuDemand& demand);

std::string to_string(const CpuPlan& plan);

}  // namespace ftnat::bench
