// The procedures of docs/operate/upgrades.md as faults. Each stop with a `change` restarts one node that
// still lacks it, so three in a row are a rolling restart.
#pragma once

#include <bitset>

#include "bench/group/local_group.h"
#include "bench/workload.h"

namespace ftnat::bench {

// Any thread may call its functions.
class RollingChange {
 public:
  explicit RollingChange(LocalGroup& group) : group_(group), file_(group.get_config()) {}

  // Throws InputError if the group cannot have the change of `fault`.
  static void check_fault(const Fault& fault, const config::Config& config);

  // Returns a running node that lacks the change, the primary last, and prepares its next start. The first
  // call of a round edits the group's file.
  std::optional<NodeIndex> take_node(const Fault& fault);
  // False while the group lacks the limit of a round that has ended.
  bool is_in_force();
  // Runs `ftnat upgrade finalize` on `node`. Throws std::runtime_error if that fails.
  void finalize_upgrade(NodeIndex node);
  // Edits the group's file, and runs `ftnat reload` on `node`. Throws std::runtime_error if that fails.
  void reload_change(FaultChange change, NodeIndex node);

 private:
  void edit_file(FaultChange change);

  LocalGroup& group_;
  std::mutex mutex_;
  config::Config file_;
  FaultChange change_ = FaultChange::kNone;  // Of the current round.
  std::bitset<kGroupSize> pending_nodes_;
  int key_count_ = 0;
};

}  // namespace ftnat::bench
