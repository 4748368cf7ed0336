// What a Member is started with, and what it leaves on disk at a clean stop.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>

#include "base/forwarding.h"
#include "group/run_record.h"
#include "group/state_summary.h"

namespace ftnat::group {

// Trivially copyable and without padding: the host stores its bytes with a version and a checksum.
struct CleanStopState {
  Epoch adopted_epoch = 0;
  LogPosition position;
  Incarnations incarnations;
  // The bit of the one peer whose answer admits the next run. With the bits of both, either does if the
  // RunRecord names this stop. With none, the next run needs both.
  std::uint64_t witness_mask = 0;
  Epoch recovery_epoch = 0;  // See Membership::is_recovery().
  // The bit of the node that stopped. A file from before format version 4 has all three bits instead.
  std::uint64_t node_mask = 0;
};
static_assert(sizeof(CleanStopState) == 96);

struct MemberOptions {
  NodeIndex self = 0;
  std::uint32_t election_timeout_ms = 0;  // 0: it follows the measured delays.
  ForwardingLimits limits;
  std::uint32_t disk_sync_interval_ms = 0;  // A disk that lags by this long is not slow.
  bool waits_for_disk = false;              // Packets wait for each sync, so it is announced early.
  bool is_replicated = true;  // False: this node is the primary alone, and every sealed batch is committed.
  bool bootstrap = false;     // Starts a new group if all three nodes are empty.
  bool has_gateway = false;   // The fence's epoch is then known once the traffic path has no fault.
  std::uint64_t nonce = 0;    // Random, and different at every start.
  std::uint8_t priority = 0;  // A primary hands over to a steady node with a higher one.
  bool recovers_automatically = false;  // See group/automatic_recovery.h.
  bool is_successor = false;            // In a planned move, so the earlier incarnation may still be a voter.
  RunRecord* run_record = nullptr;      // May be null. It outlives the Member, which reads and rewrites it.
  // Present if the last run stopped cleanly. Ignored unless the loaded log ends at its position. Without it,
  // a loaded state (any log position but 0, 0) is used only by a recovery.
  std::optional<CleanStopState> clean_stop;
  // These three are of the loaded state.
  log::History history;
  LogPosition committed_position;
  std::uint64_t state_flags = 0;  // See StateSummary::flags.
  bool has_read_error = false;    // An empty log then does not show that the disk is empty.
  // How far the peers' disks have been, as this node's disk recorded it.
  std::array<SyncedPosition, kGroupSize> peer_synced_positions{};
  // Gets each later position of a peer's disk, with the nonce of its incarnation. It must not block.
  std::function<void(NodeIndex, std::uint64_t, const SyncedPosition&)> record_peer_position;
  // The size of the policy that StateHost::seal_batch() is about to append, or 0.
  std::function<std::size_t()> read_pending_policy_bytes = [] { return std::size_t{0}; };
  std::function<MonotonicNs()> read_clock;
  std::function<WallTimeMs()> read_wall_clock = [] { return WallTimeMs{0}; };
  // When the last batch that the host has loaded or dispatched was sealed, roughly, or 0.
  std::function<WallTimeMs()> read_commit_time = [] { return WallTimeMs{0}; };
  std::array<std::string, kGroupSize> node_names = {"node 0", "node 1", "node 2"};
};

}  // namespace ftnat::group
