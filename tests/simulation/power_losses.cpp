// All three machines lose power, and `ftnat recover` resumes from their disks. By default the last
// connections may break, but no port is bound twice. With wait_for_disk no connection breaks.
#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

constexpr std::uint64_t kPowerLossCount = 2;
// Below the 500 ms after which the group leaves a disk out.
constexpr MonotonicNs kMaxDiskStallNs = 350 * kMillisecondNs;

// Hanging disks lengthen the lost tail.
void cut_power(World& world, RunResult& result) {
  Scheduler& scheduler = world.scheduler;
  if (Process* primary = world.find_primary(); primary != nullptr && scheduler.draw_percent(20))
    start_reload(world, *primary, result);
  const MonotonicNs delay_ns = scheduler.draw_between(0, kMaxDiskStallNs);
  const std::uint64_t stall_percent = 50 * scheduler.draw_below(3);
  for (Machine& machine : world.machines) {
    if (scheduler.draw_percent(stall_percent)) machine.process->stall_disk(kSecondNs);
  }
  scheduler.run_for(delay_ns);
  for (Machine& machine : world.machines) machine.process->crash_at_any_step();
  for (NodeIndex node = 0; node < kGroupSize; ++node) wait_for_exit(world, node);
}

}  // namespace

void run_power_losses(World& world, RunResult& result) {
  Scheduler& scheduler = world.scheduler;
  world.settings.waits_for_disk = scheduler.draw_percent(50);
  const Loss loss = world.settings.waits_for_disk ? Loss::kUnusedBatches : Loss::kConnections;
  bootstrap_group(world);
  for (; result.fault_count < kPowerLossCount; ++result.fault_count) {
    scheduler.run_for(scheduler.draw_scale(kMillisecondNs, kSecondNs));
    cut_power(world, result);
    for (NodeIndex node = 0; node < kGroupSize; ++node) world.start_process(node);
    scheduler.run_for(2 * kRoundNs);
    Process& process = *world.machines[scheduler.draw_below(kGroupSize)].process;
    if (const auto refusal = request_recovery(world, process, result, loss))
      throw Violation("P5: a recovery is refused: " + *refusal);
    wait_for_protection(world);
  }
  scheduler.run_for(8 * kRoundNs);
  if (world.settings.waits_for_disk && world.settings.holds_all_packets) check_traffic_counts(world);
}

}  // namespace ftnat::simulation
