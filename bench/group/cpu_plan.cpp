#include "bench/group/cpu_plan.h"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <map>
#include <sstream>
#include <utility>

#include "base/errors.h"

namespace ftnat::bench {
namespace {

constexpr std::size_t kMinServiceCpuCount = 2;
constexpr std::size_t kMaxServiceCpuCount = 4;
constexpr std::size_t kWorkersPerGeneratorThread = 4;  // At most, if pinned.
constexpr std::size_t kMaxUnpinnedGeneratorThreadCount = 4;
// Enough to saturate a worker. Each further thread shortens the workers' bursts and takes a hardware thread.
constexpr std::size_t kMaxGeneratorThreadsPerWorker = 3;
constexpr std::size_t kMaxGeneratorThreadCount = 20;
// Enough for a quick warm-up. The nodes' replay gets the CPUs that the workload's rate does not need.
constexpr std::size_t kWarmUpThreadCount = 6;
constexpr double kGeneratorThreadRatePps = 0.8e6;  // Leaves a thread the time to send each packet when due.
constexpr double kMaxGeneratorThreadRatePps = 1.5e6;  // If replay needs the CPUs.
// A third of what a CPU replays. On a machine whose CPUs are hardware threads, a busy one halves the speed of
// another, so a CPU that is idle most of the time is worth more than another generator thread.
constexpr double kReplayCpuConnectionRate = 0.34e6;
// From this many new connections for each packet, half as many generator threads saturate a worker.
constexpr double kMinCostlyConnectionShare = 0.1;
// What the CPUs that replay shares with the service threads carry of one replica, with time to spare.
constexpr double kMaxSharedCpuConnectionRate = 0.4e6;
// A worker's time for a packet, and for a connection beyond its packets (journal/largest-loads.md).
constexpr double kPacketCostS = 0.19e-6;
constexpr double kConnectionCostS = 2e-6;
constexpr double kMaxWorkerLoad = 0.65;

std::size_t count_useful_generator_threads(const CpuDemand& demand) {
  const std::size_t saturating_count =
      kMaxGeneratorThreadsPerWorker * demand.get_worker_cpu_count() /
          (demand.connections_per_packet >= kMinCostlyConnectionShare ? 2 : 1) +
      1;
  if (!demand.peak_rate_pps) return saturating_count;
  return std::max(std::min(saturating_count, kWarmUpThreadCount),
                  static_cast<std::size_t>(std::ceil(*demand.peak_rate_pps / kGeneratorThreadRatePps)));
}

std::size_t count_useful_replay_cpus(const CpuDemand& demand) {
  if (demand.replay_cpu_count > 0) return 0;  // They are counted with the workers' CPUs.
  return (kGroupSize - 1) * static_cast<std::size_t>(std::max(
                                1.0, std::ceil(demand.peak_connection_rate / kReplayCpuConnectionRate)));
}

// spare_count CPUs are for the generator, replay and the service threads.
std::size_t count_generator_cpus(const CpuDemand& demand, std::size_t spare_count, std::size_t min_count) {
  const std::size_t service_count = std::clamp(std::min(spare_count / 3, spare_count - min_count),
                                               kMinServiceCpuCount, kMaxServiceCpuCount);
  const std::size_t count = std::min(
      {spare_count - service_count, count_useful_generator_threads(demand), kMaxGeneratorThreadCount});
  if (!demand.peak_rate_pps) return count;
  const std::size_t reserved_count =
      std::min(spare_count, kMaxServiceCpuCount + count_useful_replay_cpus(demand));
  const auto required_count =
      static_cast<std::size_t>(std::ceil(*demand.peak_rate_pps / kMaxGeneratorThreadRatePps));
  return std::min(count, std::max({spare_count - reserved_count, required_count, min_count}));
}

std::string format_cpus(const std::vector<int>& cpus) {
  const bool is_range =
      cpus.size() > 2 && cpus.back() - cpus.front() + 1 == std::ssize(cpus) && std::ranges::is_sorted(cpus);
  return is_range ? fmt::format("{}-{}", cpus.front(), cpus.back()) : fmt::to_string(fmt::join(cpus, ","));
}

std::string format_node_cpus(const std::array<std::vector<int>, kGroupSize>& cpus) {
  if (cpus[0] == cpus[1]) return format_cpus(cpus[0]);
  return fmt::format("{} / {} / {}", format_cpus(cpus[0]), format_cpus(cpus[1]), format_cpus(cpus[2]));
}

}  // namespace

std::vector<int> order_by_interrupts(std::vector<int> cpus, std::istream& interrupts) {
  std::string line;
  std::getline(interrupts, line);
  std::istringstream header(line);
  std::vector<int> column_cpus;
  for (std::string name; header >> name;) column_cpus.push_back(std::stoi(name.substr(std::size("CPU") - 1)));
  std::map<int, std::uint64_t> counts;
  std::uint64_t total_count = 0;
  while (std::getline(interrupts, line)) {
    std::istringstream row(line);
    // Only the interrupt of a device has a number.
    if (int number = 0; !(row >> number) || row.get() != ':') continue;
    for (const int cpu : column_cpus) {
      std::uint64_t count = 0;
      row >> count;
      counts[cpu] += count;
      total_count += count;
    }
  }
  std::stable_partition(cpus.begin(), cpus.end(), [&](int cpu) { return counts[cpu] * 10 > total_count; });
  return cpus;
}

std::vector<int> get_allowed_cpus() {
  cpu_set_t allowed;
  check_system_call(::sched_getaffinity(0, sizeof allowed, &allowed), "sched_getaffinity");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
  }
  std::ifstream interrupts("/proc/interrupts");
  return order_by_interrupts(std::move(cpus), interrupts);
}

CpuPlan plan_cpus(const std::vector<int>& allowed_cpus, const CpuDemand& demand) {
  const std::size_t requested_count = demand.generator_thread_count;
  const std::size_t min_generator_count =
      requested_count > 0 ? requested_count
                          : 1 + (demand.get_worker_cpu_count() - 1) / kWorkersPerGeneratorThread;
  const std::size_t node_cpu_count =
      demand.get_worker_cpu_count() + kGroupSize * (1 + demand.replay_cpu_count);
  if (!demand.allows_pinning ||
      allowed_cpus.size() < node_cpu_count + min_generator_count + kMinServiceCpuCount) {
    const std::size_t default_count =
        std::clamp<std::size_t>(std::min(allowed_cpus.size() / 4, demand.get_worker_cpu_count() / 2), 1,
                                kMaxUnpinnedGeneratorThreadCount);
    return {.generator_thread_count = requested_count > 0 ? requested_count : default_count};
  }

  const std::size_t spare_count = allowed_cpus.size() - node_cpu_count;
  const std::size_t generator_count =
      requested_count > 0 ? requested_count : count_generator_cpus(demand, spare_count, min_generator_count);
  auto next_cpu = allowed_cpus.begin();
  const auto take_cpus = [&](std::size_t count) {
    const auto first = std::exchange(next_cpu, next_cpu + static_cast<std::ptrdiff_t>(count));
    return std::vector<int>(first, next_cpu);
  };
  // Replay may use the service threads' CPUs too, but they may not use the rest of its CPUs.
  const std::vector<int> shared_cpus = take_cpus(spare_count - generator_count);
  CpuPlan plan{.service_cpus = shared_cpus, .generator_thread_count = generator_count};
  if (demand.replay_cpu_count == 0) {
    const std::size_t replay_count = std::min(shared_cpus.size(), count_useful_replay_cpus(demand));
    plan.service_cpus.resize(
        std::max({shared_cpus.size() - replay_count, shared_cpus.size() / 2, kMinServiceCpuCount}));
  }
  for (std::vector<int>& cpus : plan.replay_cpus)
    cpus = demand.replay_cpu_count == 0 ? shared_cpus : take_cpus(demand.replay_cpu_count);
  plan.link_cpus = take_cpus(kGroupSize);
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    plan.worker_cpus[node] =
        node < demand.forwarding_node_count ? take_cpus(demand.worker_count) : plan.worker_cpus[0];
  }
  plan.generator_cpus = take_cpus(generator_count);
  return plan;
}

std::size_t fit_worker_count(const std::vector<int>& allowed_cpus, CpuDemand demand) {
  if (!demand.peak_rate_pps || demand.replay_cpu_count > 0 || demand.forwarding_node_count > 1 ||
      !plan_cpus(allowed_cpus, demand).is_pinned())
    return demand.worker_count;
  const double min_worker_count =
      (*demand.peak_rate_pps * kPacketCostS + demand.peak_connection_rate * kConnectionCostS) /
      kMaxWorkerLoad;
  const double replay_cpu_count =
      (kGroupSize - 1) * demand.peak_connection_rate / kMaxSharedCpuConnectionRate;
  while (demand.worker_count > 1 && static_cast<double>(demand.worker_count - 1) >= min_worker_count &&
         static_cast<double>(plan_cpus(allowed_cpus, demand).replay_cpus[0].size()) < replay_cpu_count)
    --demand.worker_count;
  return demand.worker_count;
}

CpuPlan plan_tunnel_cpus(const std::vector<int>& allowed_cpus, const CpuDemand& demand) {
  const std::size_t default_count = plan_cpus(allowed_cpus, demand).generator_thread_count / 2;
  const std::size_t count = demand.generator_thread_count > 0
                                ? demand.generator_thread_count
                                : std::clamp<std::size_t>(default_count, 1, demand.worker_count);
  CpuDemand total_demand = demand;
  total_demand.generator_thread_count = 2 * count;
  CpuPlan plan = plan_cpus(allowed_cpus, total_demand);
  plan.generator_thread_count = plan.gateway_thread_count = count;
  if (!plan.is_pinned()) return plan;
  plan.gateway_cpus.assign(plan.generator_cpus.begin() + static_cast<std::ptrdiff_t>(count),
                           plan.generator_cpus.end());
  plan.generator_cpus.resize(count);
  return plan;
}

std::string to_string(const CpuPlan& plan) {
  if (!plan.is_pinned()) return fmt::format("not pinned; generator threads: {}", plan.generator_thread_count);
  return fmt::format(
      "workers on {}, link threads on {}, replay on {}, other node threads on {}, generator on {}{}",
      format_node_cpus(plan.worker_cpus), format_cpus(plan.link_cpus), format_node_cpus(plan.replay_cpus),
      format_cpus(plan.service_cpus), format_cpus(plan.generator_cpus),
      plan.gateway_cpus.empty() ? "" : ", gateway on " + format_cpus(plan.gateway_cpus));
}

}  // namespace ftnat::bench
