// What a node's process leaves in its machine's memory for the next one. The record survives a crash of the
// process, but no reboot, and it is not on the volume of state/. So it shows whether that volume was rolled
// back, which the volume itself cannot. Without a record, a node knows less, and waits for more peers.
#pragma once

#include "group/incarnation.h"
#include "log/history.h"

namespace ftnat::group {

// How far a node's disk has been.
struct SyncedPosition {
  std::uint64_t group_id = 0;  // 0: unknown.
  std::uint64_t recovery_count = 0;
  BatchIndex batch = 0;

  // For a batch of a log that has `history`.
  static SyncedPosition create(log::History history, BatchIndex batch) {
    history.remove_recoveries_after(batch, {});
    return {history.group_id, history.recovery_count, batch};
  }
  // Whether a state that was loaded with `history` and last_batch lacks batches that the disk has had.
  [[nodiscard]] bool shows_rollback(const log::History& history, BatchIndex last_batch) const {
    return group_id != 0 && group_id == history.group_id &&
           std::pair(std::uint64_t{history.recovery_count}, last_batch) < std::pair(recovery_count, batch);
  }
};

// A peer's SyncedPosition. It has the name, since the order of the nodes can change between two runs.
struct PeerDiskRecord {
  std::uint64_t name_hash = 0;
  SyncedPosition position;
};

// Trivially copyable and without padding. All zeroes are no record. A crash may interrupt a write, and any
// mix of old and new words is safe: no peer has heard of the new ones. A member may be appended, since a
// shorter record is extended with zeroes.
struct RunRecord {
  // As the last admitted run knew them. It writes them before it announces them.
  Incarnations incarnations;
  // Of the incarnation whose clean stop no run has used yet, or 0.
  std::uint64_t clean_stop_nonce = 0;
  SyncedPosition synced;    // At the last sync.
  Epoch adopted_epoch = 0;  // As of the last step, if that was in synced.group_id.
  // Not 0: `synced` is of a log that this machine has fetched or extended since its boot. Otherwise it only
  // repeats what the disk had at the first start.
  std::uint64_t is_verified = 0;
  BatchIndex migrated_batch = 0;  // The last batch of the newest state of an older format that was loaded.
  std::array<PeerDiskRecord, kGroupSize> peer_disks{};  // See node/peer_disk_recorder.h.

  // For a state of an older format that ends at last_batch. If that is later than one migrated before, the
  // older release has run since, without updating the record, which then describes an abandoned log.
  void record_migration(BatchIndex last_batch) {
    if (last_batch <= migrated_batch) return;
    if (migrated_batch != 0) *this = {};
    migrated_batch = last_batch;
  }

  // Whether a state with `history` has every batch that its node has synced, unless `synced` shows a
  // rollback.
  [[nodiscard]] bool can_verify(const log::History& history) const {
    return is_verified != 0 && synced.group_id == history.group_id;
  }
};
static_assert(sizeof(RunRecord) == 200 && std::has_unique_object_representations_v<RunRecord>);

}  // namespace ftnat::group
