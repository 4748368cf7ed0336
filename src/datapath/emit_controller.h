// The owner of the EmitPermission. The link task tells it of read barriers, commits, replay and disk syncs,
// and it decides which batches are released:
//
//   replication.enabled   wait_for_disk   A batch is released
//   false                 false           at once
//   true                  false           when it is committed
//   either                true            when it is also durable
#pragma once

#include "config/config.h"
#include "datapath/emit_permission.h"
#include "group/state_host.h"
#include "log/batch_log.h"
#include "log/delayed_batch.h"

namespace ftnat::datapath {

class EmitController {
 public:
  EmitController(const config::ReplicationConfig& config, ForwardingLimits limits, const log::BatchLog& log);

  [[nodiscard]] const EmitPermission& get_permission() const { return permission_; }
  // The last released batch of the log.
  [[nodiscard]] BatchIndex get_released_batch() const {
    return waits_for_disk_ ? std::min(committed_batch_, durable_batch_) : committed_batch_;
  }
  [[nodiscard]] BatchIndex get_committed_batch() const { return committed_batch_; }

  // See group::StateHost for these six.
  void set_read_barrier(std::optional<group::ReadBarrier> barrier);
  void set_committed_batch(BatchIndex batch) { committed_batch_ = batch; }
  void set_durable_batch(BatchIndex batch);
  void set_writable_epoch(Epoch epoch) { permission_.writable_epoch_ = epoch; }
  void set_log_overloaded(bool is_overloaded) {
    EmitPermission::store(permission_.is_log_overloaded_, is_overloaded);
  }
  void set_reserver_paused(bool is_paused) {
    EmitPermission::store(permission_.is_reserver_paused_, is_paused);
  }
  // Publishes the released and the readable batch. The rows contain the log up to applied_batch.
  void release_batches(BatchIndex applied_batch);
  // Advances the reclaimable batch. Call it at least every few milliseconds.
  void age_commits(MonotonicNs now_ns);
  // The log and the state are being replaced.
  void revoke_all();

 private:
  EmitPermission permission_;
  const ForwardingLimits limits_;
  const log::BatchLog& log_;
  const bool is_replicated_;
  const bool waits_for_disk_;
  BatchIndex committed_batch_ = 0;
  BatchIndex durable_batch_ = 0;
  log::DelayedBatch delayed_commit_;
};

}  // namespace ftnat::datapath
