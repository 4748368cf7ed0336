// The owner of the EmitPermission. It is told of leases, commits, disk syncs and the fence, and decides which
// batches are released:
//
//   replication.enabled   wait_for_disk   A batch is released
//   false                 false           at once
//   true                  false           when it is committed in this node's epoch
//   either                true            when it is also on a disk
#pragma once

#include "attach/port_controller.h"
#include "config/config.h"
#include "datapath/emit_permission.h"

namespace ftnat::datapath {

// The link task makes every call but those of FenceClient. The port controller makes those directly, so that
// a takeover does not wait for another step of the link task.
class EmitController final : public attach::FenceClient {
 public:
  explicit EmitController(const config::ReplicationConfig& config);

  [[nodiscard]] const EmitPermission& get_permission() const { return permission_; }

  // This node has won `epoch`. Nothing is emitted before it has a lease and the fence is confirmed.
  void begin_epoch(Epoch epoch);
  // Gives up the lease, and releases no further batch: later commits may be of another primary's log.
  void end_epoch();
  void set_lease_deadline(MonotonicNs deadline_ns) { permission_.lease_deadline_ns_ = deadline_ns; }
  void set_committed_batch(BatchIndex batch);
  // Only wait_for_disk needs it: a disk has the log up to `batch`.
  void set_synced_batch(BatchIndex batch);
  void set_durable_batch(BatchIndex batch) { permission_.durable_batch_ = batch; }

  [[nodiscard]] bool has_lease(MonotonicNs now_ns) const override { return permission_.has_lease(now_ns); }
  void confirm_fence(Epoch epoch) override { permission_.fenced_epoch_ = epoch; }

 private:
  void release_batches();

  EmitPermission permission_;
  const bool waits_for_commit_;
  const bool waits_for_disk_;
  bool is_primary_ = false;
  BatchIndex committed_batch_ = 0;  // 0 until a batch commits in this epoch.
  BatchIndex synced_batch_ = 0;
};

}  // namespace ftnat::datapath
