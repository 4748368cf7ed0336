#include "tests/simulation/recovery_checker.h"

#include "tests/simulation/process.h"

namespace ftnat::simulation {

void RecoveryChecker::record_start(NodeIndex node, bool is_disk_changed) {
  is_disk_changed_[node] |= is_disk_changed;
  stop_positions_[node] = {};
}

void RecoveryChecker::check_recovery(NodeIndex node, Epoch epoch, LogPosition origin) {
  world_.trace("node {} recovers automatically from ({}, {})", node, origin.epoch, origin.batch);
  ++recovery_count_;
  if (are_recoveries_forbidden_) throw Violation("P2: a single fault has caused a recovery");
  LogChecker& checker = world_.log_checker;
  const auto has_used_epoch = [&](const Machine& machine) {
    return machine.process && machine.process->get_components().log.get_position().epoch >= epoch;
  };
  if (world_.far_end.fence_epoch < epoch && std::ranges::none_of(world_.machines, has_used_epoch))
    checker.forget_epochs(epoch);
  for (NodeIndex other = 0; other < kGroupSize; ++other) {
    const std::shared_ptr<Process>& process = world_.machines[other].process;
    LogPosition kept = stop_positions_[other];
    if (process && process->get_host().has_committed_state())
      kept = process->get_components().log.get_position();
    while (!checker.is_prefix(kept, checker.get_committed_position()))
      kept = checker.find_position(kept, kept.batch - 1);
    if (!checker.is_prefix(kept, origin))
      throw Violation(fmt::format("P2: an automatic recovery discards a committed batch of node {}", other));
  }
  const Loss loss_of_tail = world_.settings.waits_for_disk ? Loss::kUnusedBatches : Loss::kConnections;
  checker.allow_epoch_loss(epoch, count_changed_disks() < 2 ? loss_of_tail : Loss::kEverything);
}

}  // namespace ftnat::simulation
