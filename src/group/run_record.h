// What a node's process leaves in its machine's memory for the next one. The record survives a crash of the
// process, but no reboot, and it is not on the volume of state/. So it shows whether that volume was rolled
// back, which the volume itself cannot. Without a record, a node knows less, and waits for more peers.
#pragma once

#include "group/incarnation.h"
#include "log/history.h"

namespace ftnat::group {

// Trivially copyable and without padding. All zeroes are no record. A crash may interrupt a write, and any
// mix of old and new words is safe: no peer has heard of the new ones.
struct RunRecord {
  // As the last admitted run knew them. It writes them before it announces them.
  Incarnations incarnations;
  // Of the incarnation whose clean stop no run has used yet, or 0.
  std::uint64_t clean_stop_nonce = 0;
  // The remaining members describe what the disk had when it last synced a batch.
  std::uint64_t group_id = 0;
  std::uint64_t recovery_count = 0;
  BatchIndex synced_batch = 0;
  Epoch adopted_epoch = 0;  // As of the last step, if that was in group_id.

  // Whether a state that was loaded with `history` and last_batch lacks batches that the disk has had.
  [[nodiscard]] bool shows_rollback(const log::History& history, BatchIndex last_batch) const {
    return group_id != 0 && group_id == history.group_id &&
           std::pair(std::uint64_t{history.recovery_count}, last_batch) <
               std::pair(recovery_count, synced_batch);
  }
};
static_assert(sizeof(RunRecord) == 88 && std::has_unique_object_representations_v<RunRecord>);

}  // namespace ftnat::group
