// Finds the durable batch: the last batch of this node's log that is synced on two nodes' disks.
//
// Any two nodes can recover, so only such a batch is certain to survive a power loss. The durable batch
// therefore stands still while fewer than two disks work. A node without replication needs only its own disk.
// Every node tracks it, so a takeover loses nothing, and tells its peers, since a failed disk reports no
// batch.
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
  // Of the durable batch, or 0 if the log no longer has that.
  [[nodiscard]] Epoch find_durable_epoch() const;
  [[nodiscard]] BatchIndex get_durable_batch() const { return durable_batch_; }
  // Names the disks that lag by 500 ms. Empty if none does.
  [[nodiscard]] std::string explain_lagging_disks() const;

 private:
  [[nodiscard]] bool has_same_log(NodeIndex peer) const;
  // 0 if `node` has reported nothing about this log.
  [[nodiscard]] BatchIndex get_synced_batch(NodeIndex node) const;

  GroupContext& context_;
  const Membership& membership_;
  std::array<LagDetector, kGroupSize> disk_lags_;  // Behind the commit index, by node.
  BatchIndex durable_batch_ = 0;
};

}  // namespace ftnat::group
