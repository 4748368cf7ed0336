// All three machines lose power, and a recovery resumes from their disks. By default the last
// connections may break, but no port is bound twice. With wait_for_disk no connection breaks.
#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

constexpr std::uint64_t kPowerLossCount = 3;  // The last one follows long faults of the disks.
constexpr MonotonicNs kMaxDiskStallNs = 350 * kMillisecondNs;
constexpr MonotonicNs kMaxDiskFaultNs = 2 * kSecondNs;

void crash_all_nodes(World& world) {
  for (Machine& machine : world.machines) machine.process->crash_at_any_step();
  for (NodeIndex node = 0; node < kGroupSize; ++node) wait_for_exit(world, node);
}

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
  crash_all_nodes(world);
}

// Any number of disks hang, fail, fill up or slow down, for many flow timeouts. Returns the last batch that
// must survive: one that a disk has synced, or that of a confirmed reload.
BatchIndex cut_power_after_disk_faults(World& world, RunResult& result) {
  Scheduler& scheduler = world.scheduler;
  if (scheduler.draw_percent(30)) world.sync_delay_ns = scheduler.draw_between(0, kSecondNs);
  const std::uint64_t full_percent = 50 * scheduler.draw_below(3);
  for (Machine& machine : world.machines) {
    if (scheduler.draw_percent(full_percent)) {
      const std::size_t reserve_bytes = scheduler.draw_size(1, 100'000);
      world.trace("the disk of node {} is full, with a reserve of {} bytes", machine.process->get_node(),
                  reserve_bytes);
      machine.process->get_disk().fill_disk(reserve_bytes);
    } else if (scheduler.draw_percent(80)) {
      inject_disk_fault(world, *machine.process, 2 * kMaxDiskFaultNs);
    }
  }
  const std::uint64_t operation_count = result.operation_count;
  Process* primary = world.find_primary();
  // The first with the present settings. The primary logs further ones by itself, which nobody confirms.
  auto reloaded_policy = primary != nullptr ? primary->get_components().state.share_policy() : nullptr;
  if (primary != nullptr && scheduler.draw_percent(50)) start_reload(world, *primary, result);
  BatchIndex required_batch = 0;
  BatchIndex stored_batch = 0;  // On two disks.
  bool is_reload_confirmed = false;
  const auto record_synced_batches = [&] {
    if (primary != nullptr && !is_reload_confirmed) {
      const auto policy = primary->get_components().state.share_policy();
      if (policy && policy->get_settings() != reloaded_policy->get_settings()) reloaded_policy = policy;
      is_reload_confirmed = result.operation_count != operation_count;
      if (is_reload_confirmed) required_batch = std::max(required_batch, reloaded_policy->get_batch());
    }
    std::array<BatchIndex, kGroupSize> synced_batches;
    for (NodeIndex node = 0; node < kGroupSize; ++node)
      synced_batches[node] = world.machines[node].process->get_host().get_last_synced_batch();
    std::ranges::sort(synced_batches, std::greater());
    required_batch = std::max(required_batch, synced_batches[0]);
    stored_batch = std::max(stored_batch, synced_batches[1]);
    for (Machine& machine : world.machines) {
      if (const BatchIndex batch = machine.process->get_host().get_durable_batch(); batch > stored_batch)
        throw Violation(
            fmt::format("P3: the ports of batch {} may be used, but two disks do not have it", batch));
    }
    return false;
  };
  world.run_until(record_synced_batches, scheduler.draw_between(0, kMaxDiskFaultNs));
  crash_all_nodes(world);
  world.sync_delay_ns = 0;
  return required_batch;
}

void check_loaded_batch(World& world, BatchIndex required_batch) {
  const auto has_batch = [&](const Machine& machine) {
    return machine.process->get_components().log.get_last_batch() >= required_batch;
  };
  if (std::ranges::none_of(world.machines, has_batch))
    throw Violation(fmt::format("P2: no disk has batch {}, which was synced or confirmed", required_batch));
}

// A write error leaves a gap.
bool needs_operator(const World& world, bool have_disks_failed) {
  return have_disks_failed &&
         world.describe_nodes().find("no automatic recovery: fewer") != std::string::npos;
}

}  // namespace

void run_power_losses(World& world, RunResult& result) {
  Scheduler& scheduler = world.scheduler;
  world.settings.waits_for_disk = scheduler.draw_percent(50);
  const Loss loss = world.settings.waits_for_disk ? Loss::kUnusedBatches : Loss::kConnections;
  bootstrap_group(world);
  for (; result.fault_count < kPowerLossCount; ++result.fault_count) {
    scheduler.run_for(scheduler.draw_scale(kMillisecondNs, kSecondNs));
    BatchIndex required_batch = 0;
    if (result.fault_count + 1 < kPowerLossCount) {
      cut_power(world, result);
    } else {
      required_batch = cut_power_after_disk_faults(world, result);
    }
    for (NodeIndex node = 0; node < kGroupSize; ++node) world.start_process(node);
    check_loaded_batch(world, required_batch);
    scheduler.run_for(2 * kRoundNs);
    wait_for_automatic_recovery(world);
    if (!world.settings.recovers_automatically ||
        needs_operator(world, result.fault_count + 1 == kPowerLossCount)) {
      Process& process = *world.machines[scheduler.draw_below(kGroupSize)].process;
      if (const auto refusal = request_recovery(world, process, result, loss))
        throw Violation("P5: a recovery is refused: " + *refusal);
    }
    wait_for_protection(world);
  }
  scheduler.run_for(8 * kRoundNs);
  if (world.settings.waits_for_disk && world.settings.holds_all_packets) check_traffic_counts(world);
  check_equal_counters(world);
}

}  // namespace ftnat::simulation
