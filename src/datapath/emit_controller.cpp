#include "datapath/emit_controller.h"

#include "base/errors.h"

namespace ftnat::datapath {

EmitController::EmitController(const config::ReplicationConfig& config)
    : waits_for_commit_(config.enabled || config.wait_for_disk), waits_for_disk_(config.wait_for_disk) {}

void EmitController::begin_epoch(Epoch epoch) {
  FTNAT_ASSERT(!is_primary_ && epoch != 0);
  is_primary_ = true;
  committed_batch_ = synced_batch_ = 0;
  permission_.released_batch_ = BatchIndex{waits_for_commit_ ? 0 : UINT64_MAX};
  permission_.epoch_ = epoch;
}

void EmitController::end_epoch() {
  is_primary_ = false;
  set_lease_deadline(0);
}

void EmitController::set_committed_batch(BatchIndex batch) {
  committed_batch_ = batch;
  release_batches();
}

void EmitController::set_synced_batch(BatchIndex batch) {
  // `batch` falls when another disk starts to count, but a released batch stays released.
  synced_batch_ = std::max(batch, permission_.get_released_batch());
  release_batches();
}

void EmitController::release_batches() {
  if (!is_primary_ || !waits_for_commit_) return;
  const BatchIndex batch = waits_for_disk_ ? std::min(committed_batch_, synced_batch_) : committed_batch_;
  // A store of the same value would still take the cache line from the workers.
  if (batch != permission_.get_released_batch()) permission_.released_batch_ = batch;
}

}  // namespace ftnat::datapath
