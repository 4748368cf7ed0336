// Finds the durable batch: the last batch of this node's log that is synced on two nodes' disks.
//
// Failed disks never stop service. A disk is current unless it lags by 500 ms or its node has failed.
// While only one disk is current, its synced batch counts as durable, and
// while none is, the committed batch does. Every node tracks it, so a takeover loses nothing.
#pragma once

#include "group/lag_detector.h"
#include "group/membership.h"

namespace ftnat::group {

class DurabilityTracker {
 public:
  DurabilityTracker(GroupContext& context, const Membership& membership);

  // Reads the synced batches, and calls StateHost::set_durable_batch() if the result has changed. The result
  // falls only with the commit index, that is when a fetch has replaced the log.
  void advance();
  // Names the disks that lag if fewer than two are current. Empty otherwise.
  [[nodiscard]] std::string explain_lagging_disks() const;

 private:
  // 0 if `node` has reported nothing about this log.
  [[nodiscard]] BatchIndex get_synced_batch(NodeIndex node) const;
  [[nodiscard]] bool is_disk_current(NodeIndex node) const;

  GroupContext& context_;
  const Membership& membership_;
  std::array<LagDetector, kGroupSize> disk_lags_;  // Behind the commit index, by node.
  BatchIndex durable_batch_ = 0;
  BatchIndex newest_synced_batch_ = 0;
};

}  // namespace ftnat::group
