// What a Member reports about itself and its peers.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "base/forwarding.h"
#include "log/history.h"

namespace ftnat::group {

enum class Role : std::uint8_t {
  kWaiting,     // Has no primary: waits for its peers, a bootstrap or a recovery.
  kJoining,     // Catches up from a primary.
  kReplica,     // Stores the primary's log.
  kCandidate,   // Asks for a vote.
  kPrimary,     // Owns the epoch.
  kStopped,     // After request_stop(). Final.
  kSuperseded,  // The peers know a later incarnation of this node. Final: the process should exit.
};

// "waiting", "joining", "replica", "candidate", "primary", "stopped" or "superseded".
std::string_view get_role_name(Role role);
// The inverse. Throws std::runtime_error for any other name.
Role parse_role(std::string_view name);

// The latest request_switchover() or request_recover() that this node accepted.
struct OperationStatus {
  enum class State : std::uint8_t { kNone, kRunning, kSucceeded, kFailed };
  State state = State::kNone;
  std::string error;                           // With kFailed.
  std::optional<NodeIndex> switchover_target;  // Empty for a recovery, which may replace a running operation.
  // These two are of a recovery that has succeeded. This node may not reach that primary.
  Epoch epoch = 0;
  NodeIndex primary = 0;
  // Of a recovery: the end of each peer's log before it. Empty for a peer that took no part.
  std::array<std::optional<LogPosition>, kGroupSize> peer_positions{};
  std::uint32_t other_history_mask = 0;  // Those peers whose positions are not comparable with this node's.
  // With kFailed: a node has begun to load its disk, after which the recovery must be requested again.
  bool awaits_disk_load = false;
};

struct PeerStatus {
  bool is_reachable = false;  // A round trip to it completed within the peer timeout.
  bool is_caught_up = false;
  std::uint64_t lag_batches = 0;
  LogPosition position;     // From its last heartbeat.
  bool is_loading = false;  // It runs, and is not reachable because it still loads its state.
};

// The members that `ftnat status` reports too, under these names.
struct RoleStatus {
  Role role = Role::kWaiting;
  Epoch epoch = 0;          // Of the primary that this node is or follows; otherwise of its last batch.
  bool is_serving = false;  // This node is the primary, has a quorum and runs requests.
  Health health = Health::kWithdrawn;
  bool can_take_over = false;        // This node is a replica that could serve within a second.
  bool is_protected = false;         // Any one node of the group may fail.
  std::string reason;                // Why is_protected is false.
  std::uint64_t takeover_count = 0;  // The epochs that this process started as the primary.
};

// RoleStatus::reason with MemberStatus::must_load_disk.
constexpr std::string_view kMustLoadDiskReason = "the node starts again, to load its disk for an election";

struct MemberStatus : RoleStatus {
  NodeIndex primary = 0;  // The node that is or was the primary of `epoch`, unless that is 0.
  Epoch adopted_epoch = 0;
  std::uint64_t incarnation = 0;
  LogPosition position;
  BatchIndex committed_batch = 0;
  MonotonicNs election_timeout_ns = 0;
  std::array<PeerStatus, kGroupSize> peers;  // By node index. This node's element is unused.
  OperationStatus operation;
  bool has_quorum = false;  // This node is or follows a primary with one.
  log::History history;     // Of the log. Its last recovery may not be committed yet.
  // An election needs the state that a fetch has left only on this node's disk. The host must start the node
  // again: after a clean stop if must_stop_cleanly, and for a recovery as after a crash. The peers wait for
  // that.
  bool must_load_disk = false;
  bool must_stop_cleanly = false;

  [[nodiscard]] bool has_primary() const {
    return role == Role::kPrimary || role == Role::kReplica || role == Role::kJoining;
  }
};

}  // namespace ftnat::group
