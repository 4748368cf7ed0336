// Judges each automatic recovery by what really happened to the machines, and tells the LogChecker what it
// may lose. It shares no logic with src/group/automatic_recovery.cpp.
#pragma once

#include "tests/simulation/log_checker.h"

namespace ftnat::simulation {

class World;

class RecoveryChecker {
 public:
  explicit RecoveryChecker(World& world) : world_(world) {}

  // For the schedules whose faults all lie within the failure model.
  void forbid_recoveries() { are_recoveries_forbidden_ = true; }
  // `node` starts from another disk than the one that its last process left, if is_disk_changed.
  void record_start(NodeIndex node, bool is_disk_changed);
  void record_clean_stop(NodeIndex node, LogPosition position) { stop_positions_[node] = position; }
  // `node` has committed a batch, and its disk has that log.
  void record_synced_disk(NodeIndex node) { is_disk_changed_[node] = false; }
  // `node` starts `epoch` as an automatic recovery from `origin`.
  void check_recovery(NodeIndex node, Epoch epoch, LogPosition origin);

  [[nodiscard]] std::uint64_t get_recovery_count() const { return recovery_count_; }
  // The disks that a fault has changed, and that their nodes have not rewritten since.
  [[nodiscard]] std::size_t count_changed_disks() const { return std::ranges::count(is_disk_changed_, true); }

 private:
  World& world_;
  bool are_recoveries_forbidden_ = false;
  std::array<bool, kGroupSize> is_disk_changed_{};
  std::array<LogPosition, kGroupSize> stop_positions_;  // Of the nodes that are down after a clean stop.
  std::uint64_t recovery_count_ = 0;
};

}  // namespace ftnat::simulation
