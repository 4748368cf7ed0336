// Faults during the first fetches after a clean stop of the group. Only one node may crash.
#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

void start_stopped_nodes(World& world) {
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (!world.machines[node].process) world.start_process(node);
  }
}

void inject_start_fault(World& world, NodeIndex last_node, bool may_crash) {
  Scheduler& scheduler = world.scheduler;
  const NodeIndex node = scheduler.draw_percent(60) ? last_node : scheduler.draw_below(kGroupSize);
  const std::shared_ptr<Process> process = world.machines[node].process;
  if (!process) return world.start_process(node);
  const std::uint64_t choice = scheduler.draw_below(6);
  world.trace("node {} has start fault {}", node, choice);
  if (choice == 0) process->pause_at_any_step(scheduler.draw_between(0, 2 * kSecondNs));
  if (choice == 1)
    world.change_links(node, true, scheduler.draw_percent(50), [](Link& link) { link.is_cut = true; });
  if (choice == 2) world.change_links(node, true, true, [](Link& link) { link.is_cut = false; });
  if (choice == 3) world.change_links(node, true, true, [](Link& link) { link = {}; });
  if (choice == 4) world.change_links(node, true, true, [](Link& link) { link.is_bulk_stalled = true; });
  if (choice == 5 && node == last_node && may_crash) process->crash_at_any_step();
}

}  // namespace

void run_start_faults(World& world, RunResult& result) {
  Scheduler& scheduler = world.scheduler;
  world.recovery_checker.forbid_recoveries();
  bootstrap_group(world);
  scheduler.run_for(4 * kRoundNs);
  // The last node's traffic counts are in an uncommitted tail.
  world.count_checker.allow_any_loss();
  const NodeIndex last_node = scheduler.draw_below(kGroupSize);
  const NodeIndex step = 1 + scheduler.draw_below(2);
  for (const NodeIndex offset : {1, 2, 3}) {
    const NodeIndex node = (last_node + offset * step) % kGroupSize;
    world.machines[node].process->stop_cleanly();
    if (scheduler.draw_percent(80)) scheduler.run_for(scheduler.draw_between(0, 8 * kRoundNs));
  }
  scheduler.run_for(2 * kSecondNs);
  for (NodeIndex node = 0; node < kGroupSize; ++node) wait_for_exit(world, node);
  world.change_links(last_node, true, true, [](Link& link) { link.is_bulk_stalled = true; });
  start_stopped_nodes(world);
  scheduler.run_for(12 * kRoundNs);
  const bool may_crash = scheduler.draw_percent(50);
  for (std::uint64_t count = 1 + scheduler.draw_below(6); count > 0; --count) {
    ++result.fault_count;
    inject_start_fault(world, last_node, may_crash);
    scheduler.run_for(scheduler.draw_between(0, 2 * kSecondNs));
  }
  world.links = {};
  scheduler.run_for(2 * kSecondNs);
  start_stopped_nodes(world);
  scheduler.run_for(2 * kSecondNs);
  restore_service(world, result, /*may_need_recovery=*/false);
}

}  // namespace ftnat::simulation
