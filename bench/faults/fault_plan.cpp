#include "bench/faults/fault_plan.h"

#include <random>

namespace ftnat::bench {
namespace {

// A kill is listed once for each kind of disk.
const std::vector<FaultAction> kDefaultActions = {FaultAction::kKill,
                                                  FaultAction::kKill,
                                                  FaultAction::kKill,
                                                  FaultAction::kKill,
                                                  FaultAction::kPause,
                                                  FaultAction::kPause,
                                                  FaultAction::kPartition,
                                                  FaultAction::kPartitionOneWay,
                                                  FaultAction::kPartitionInbound,
                                                  FaultAction::kSlowLink,
                                                  FaultAction::kLossyLink,
                                                  FaultAction::kSmallMtu,
                                                  FaultAction::kThrottledLink,
                                                  FaultAction::kSwitchover,
                                                  FaultAction::kStop,
                                                  FaultAction::kFullDisk,
                                                  FaultAction::kSlowDisk,
                                                  FaultAction::kClockJump,
                                                  FaultAction::kStallWorker};

template <class Value>
Value draw_one(std::mt19937_64& random, const std::vector<Value>& values) {
  return values[random() % values.size()];
}

Fault draw_fault(std::mt19937_64& random, FaultAction action, const Workload& workload) {
  using enum FaultPhase;
  const bool needs_primary = action == FaultAction::kSwitchover || action == FaultAction::kStallWorker ||
                             action == FaultAction::kForceElection;
  const bool is_primary = random() % 3 != 0 || needs_primary;
  // From about the election timeout to well above the read lease.
  Fault fault{.target = is_primary ? FaultTarget::kPrimary : FaultTarget::kReplica,
              .action = action,
              .duration_s = draw_one<double>(random, {0.005, 0.02, 0.03, 0.1, 0.25, 0.6, 1.2})};
  if (action == FaultAction::kKill) {
    fault.disk = draw_one<FaultDisk>(
        random, {FaultDisk::kKept, FaultDisk::kEmpty, FaultDisk::kStale, FaultDisk::kCorrupt});
    fault.during = draw_one<FaultPhase>(random, {kAny, kAny, kAny, kCatchUp});
  }
  if (action == FaultAction::kPause && is_primary)
    fault.during = draw_one<FaultPhase>(random, {kAny, kTransmit});
  if (action == FaultAction::kSlowLink) fault.delay_ms = draw_one<double>(random, {1, 5, 12, 30, 150});
  if (action == FaultAction::kLossyLink) fault.loss_percent = draw_one<double>(random, {1, 5, 20, 50});
  if (action == FaultAction::kSmallMtu) fault.mtu_bytes = draw_one<std::uint32_t>(random, {300, 600, 1400});
  // 1, 10 or 100 Mbit/s at the reference load.
  if (action == FaultAction::kThrottledLink)
    fault.rate_mbit_s = draw_one<double>(random, {1, 10, 100}) *
                        std::max(workload.connections_per_second, 1.0) / Workload().connections_per_second;
  if (action == FaultAction::kSlowWorkers) fault.delay_ms = draw_one<double>(random, {0.001, 0.01, 0.1});
  if (action == FaultAction::kSlowDisk) fault.delay_ms = draw_one<double>(random, {50, 500, 2000});
  if (action == FaultAction::kClockJump) fault.offset_s = draw_one<double>(random, {-86'400, -5, 5, 86'400});
  if (action == FaultAction::kIntermittentPause) {
    fault.pause_ms = draw_one<double>(random, {1, 5, 15});
    fault.period_ms = fault.pause_ms + 2;
  }
  return fault;
}

}  // namespace

std::vector<Fault> list_sequential_faults(const Workload& workload) {
  const RandomFaults& options = workload.random_faults;
  std::mt19937_64 random(options.seed.value_or(workload.seed));
  std::vector<Fault> faults;
  for (std::uint32_t round = 0; round < workload.fault_sequence_count; ++round) {
    for (const Fault& fault : workload.fault_sequence) faults.insert(faults.end(), fault.count, fault);
  }
  for (std::uint32_t index = 0; index < options.count; ++index) {
    faults.push_back(draw_fault(
        random, draw_one(random, options.actions.empty() ? kDefaultActions : options.actions), workload));
  }
  return faults;
}

std::vector<Fault> list_all_faults(const Workload& workload) {
  std::vector<Fault> faults = list_sequential_faults(workload);
  faults.insert(faults.begin(), workload.faults.begin(), workload.faults.end());
  return faults;
}

}  // namespace ftnat::bench
