#include "datapath/emit_controller.h"

#include "nat/events.h"
#include "nat/state/connection.h"

namespace ftnat::datapath {

// Logged rules depend on these, so they cannot follow a change of the limits.
constexpr ForwardingLimits kDefaultLimits;
static_assert(nat::kMaxRowStalenessMs > convert_to_whole_ms(kDefaultLimits.read_lease_ns));
static_assert(convert_ms_to_ns(nat::kRecoveryOverlapMs) >=
              kDefaultLimits.read_lease_ns + kDefaultLimits.get_max_emit_delay_ns());

EmitController::EmitController(const config::ReplicationConfig& config, ForwardingLimits limits,
                               const log::BatchLog& log)
    : limits_(limits), log_(log), is_replicated_(config.enabled), waits_for_disk_(config.wait_for_disk) {}

void EmitController::set_read_barrier(std::optional<group::ReadBarrier> barrier) {
  if (!barrier) return EmitPermission::store(permission_.lease_end_ns_, 0);
  EmitPermission::store(permission_.barrier_clock_ns_, std::max<MonotonicNs>(barrier->group_clock_ns, 0));
  EmitPermission::store(permission_.clock_offset_ns_,
                        barrier->group_clock_ns - EmitPermission::add_drift(barrier->start_ns));
  // The rows of a node that runs alone are never stale.
  constexpr MonotonicNs kEndOfTimeNs = std::numeric_limits<MonotonicNs>::max();
  EmitPermission::store(permission_.barrier_ns_, is_replicated_ ? barrier->start_ns : kEndOfTimeNs);
  EmitPermission::store(permission_.lease_end_ns_,
                        is_replicated_ ? barrier->start_ns + limits_.get_usable_lease_ns() : kEndOfTimeNs);
}

void EmitController::set_durable_batch(BatchIndex batch) {
  EmitPermission::store(permission_.durable_batch_, batch);
  durable_batch_ = batch;
}

void EmitController::release_batches(BatchIndex applied_batch) {
  const BatchIndex batch = get_released_batch();
  if (batch == 0) return;
  const bool waits = is_replicated_ || waits_for_disk_;
  EmitPermission::store(permission_.released_epoch_, log_.find_position(batch).epoch);
  EmitPermission::store(permission_.released_batch_, waits ? batch : kMaxBatchIndex);
  // The rows of a lost tail keep their batch indexes until the undo, and applied_batch stays below those.
  EmitPermission::store(permission_.readable_batch_, waits ? std::min(batch, applied_batch) : kMaxBatchIndex);
  EmitPermission::store(permission_.enforced_batch_, std::min(committed_batch_, applied_batch));
}

// One read lease after a batch's commit, every node that still has a lease has applied it. That holds across
// epochs, so frequent elections do not keep ports from being freed.
void EmitController::age_commits(MonotonicNs now_ns) {
  const MonotonicNs min_age_ns = limits_.read_lease_ns + limits_.get_max_emit_delay_ns();
  EmitPermission::store(permission_.reclaimable_batch_,
                        delayed_commit_.add_sample(committed_batch_, now_ns, min_age_ns));
}

void EmitController::revoke_all() {
  FTNAT_ASSERT(permission_.get_writable_epoch() == 0);
  set_read_barrier(std::nullopt);
  set_durable_batch(0);
  committed_batch_ = 0;
  delayed_commit_ = {};
  EmitPermission::store(permission_.released_batch_, 0);
  EmitPermission::store(permission_.readable_batch_, 0);
  EmitPermission::store(permission_.enforced_batch_, 0);
  EmitPermission::store(permission_.reclaimable_batch_, 0);
}

}  // namespace ftnat::datapath
