// What the group protocol needs from the node that it runs in. The link thread makes every call, and none
// blocks: the host does slow work on its own threads.
#pragma once

#include <optional>
#include <span>

#include "base/forwarding.h"
#include "log/history.h"

namespace ftnat::group {

enum class StateStatus : std::uint8_t {
  kMissing,  // The state does not match the log: a fetch failed, or replay diverged. Needs fetch_state().
  kLoading,  // A fetch is running, or replay has not caught up with the log since.
  kReady,    // The node can reach the state at the end of its log by replay.
};

// See StateHost::fetch_log_tail().
enum class TailStatus : std::uint8_t { kPending, kUnavailable, kStarted };

// Work that a node has not finished.
struct HostBacklog {
  // True if replaying the pending log would take longer than the 1 s takeover limit.
  bool has_replay_lag = false;
  // True until the audit records of the batches that a snapshot skipped are copied from a peer.
  bool lacks_audit_records = false;
  // True if the log has been reset during the running fetch.
  bool has_fetch_outlasted_log = false;
  // True if the link has held the running fetch below 1 MB/s for seconds.
  bool is_fetch_slow = false;
  // True until a snapshot has replaced the files of a migration, which no log extends.
  bool has_older_files = false;
};

// The group times, both inclusive, of the RSTs that a failed peer's unreported segments may refute.
struct FailureWindow {
  GroupTimeMs first_ms = 0;
  GroupTimeMs last_ms = 0;
  // The opposite: every node that ran then has reported its segments since. It overrides other windows.
  bool is_reported = false;

  [[nodiscard]] bool contains(GroupTimeMs time_ms) const { return first_ms <= time_ms && time_ms <= last_ms; }
  bool operator==(const FailureWindow&) const = default;
};

// The host's part of the answer to "could this node forward now?".
struct HostCondition {
  // What keeps it from forwarding, such as "a worker is stalled". Empty if nothing does.
  std::string_view fault;
  PathQuality path;
  MonotonicNs stall_ns = 0;              // Of the worker that is the most overdue.
  MonotonicNs request_delay_ns = 0;      // Of the oldest request to the primary.
  bool is_stall_nearly_a_fault = false;  // stall_ns has reached half of worker_stall_timeout_ms.
  bool is_cold_replica = false;          // Its rows do not follow the log, or soon will not.
  bool can_renew_lease = true;
  bool can_promote = true;              // False while it undoes a lost tail.
  bool is_replay_late = false;          // Its replay lag is high, whether or not it grows.
  bool is_replay_overloaded = false;    // Its replay lag keeps growing.
  bool is_dispatch_overloaded = false;  // Batches that wait for the counters or the disk fill its log.
};

// See group/read_lease.h.
struct ReadBarrier {
  MonotonicNs start_ns = 0;
  MonotonicNs group_clock_ns = 0;  // Not before the group clock's value at start_ns.
};

class StateHost {
 public:
  virtual ~StateHost() = default;

  [[nodiscard]] virtual StateStatus get_state_status() const = 0;
  [[nodiscard]] virtual HostCondition check_condition(MonotonicNs now_ns) = 0;
  [[nodiscard]] virtual HostBacklog get_backlog() const = 0;
  // This node now follows `primary`. Called before any batch from it is appended, and before fetch_state().
  virtual void follow_primary(NodeIndex primary) = 0;
  // Discards the state, resets the log to end at `position`, and starts to fetch a snapshot at or after
  // `position` from `primary`. The caller then appends the batches after `position` as they arrive.
  // Returns false, and must be repeated, while earlier work still uses the state or the log.
  virtual bool fetch_state(NodeIndex primary, LogPosition position) = 0;
  // A faster fetch_state() at recovery.origin, for a node whose loaded log `primary` proves to be a prefix of
  // its own. It keeps the rows and the disk's files, and takes only the batches in between. Nothing changes
  // unless it returns kStarted, and it must be repeated while it returns kPending.
  virtual TailStatus fetch_log_tail(NodeIndex primary, const log::RecoveryRecord& recovery) = 0;
  // Removes the uncommitted batches after last_batch from the log and the state, or else makes the status
  // kMissing. Must be repeated until it returns true.
  virtual bool truncate_log(BatchIndex last_batch) = 0;
  // The log is committed up to `batch`. Called in every role.
  virtual void set_committed_batch(BatchIndex batch) = 0;
  // The last batch of the log that the rows contain.
  [[nodiscard]] virtual BatchIndex get_applied_batch() const = 0;
  // The last batch of the current log that this node would load after a power loss. 0 while its disk fails.
  [[nodiscard]] virtual BatchIndex get_synced_batch() const = 0;
  // The current log is on two nodes' disks up to `batch`. Called in every role.
  // `batch` is committed, and falls only after fetch_state().
  virtual void set_durable_batch(BatchIndex batch) = 0;

  // The workers may emit for one read lease from the start of `barrier`. Empty: they must stop.
  virtual void set_read_barrier(std::optional<ReadBarrier> barrier) = 0;
  // See port::Steering.
  virtual void send_steering_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) = 0;
  // The highest epoch that the network knows, or 0. A bootstrap or a recovery chooses an epoch above it.
  [[nodiscard]] virtual Epoch get_fence_epoch() const = 0;
  // The highest of which the network has heard that two disks have a batch.
  [[nodiscard]] virtual Epoch get_durable_fence_epoch() const { return get_fence_epoch(); }
  // Before a clean stop, once the node has withdrawn. Repeated until it returns true: the workers have served
  // what still arrived, and their counts are in the log.
  virtual bool drain_traffic() = 0;

  // This node is the target of a switchover. Repeated until the switchover ends.
  virtual void prepare_takeover() = 0;
  // This node won `epoch` with a ready state. The host replays to the end of the log; only after that does
  // seal_batch() append the epoch's first batch. The caller appends nothing until stop_primary() is true.
  // is_recovery: the log may lack batches that were committed, so ports that it shows as free may be in use.
  // The first batch of a recovery, or of an empty log, records `history`.
  virtual void start_primary(Epoch epoch, bool is_recovery, const log::History& history) = 0;
  // A value that keeps changing unless the thread that replays is blocked.
  [[nodiscard]] virtual std::uint64_t get_replay_progress() const = 0;
  // Appends one batch to the log if there is anything to append, and returns whether it did. While the
  // workers do not write and nothing commits, the host appends only what a snapshot or the epoch's start
  // needs. With is_probing, an idle log gets its empty batches every few milliseconds.
  virtual bool seal_batch(bool is_probing) = 0;
  // False only if seal_batch() could append nothing but an idle log's empty batch.
  [[nodiscard]] virtual bool has_pending_batch() { return true; }
  // After the epoch's first batch: the group clock's value at time_ns.
  [[nodiscard]] virtual MonotonicNs read_group_clock_ns(MonotonicNs time_ns) const = 0;
  // Whether the workers may run requests and change the state. Not before the epoch's first batch commits.
  virtual void set_writable(bool is_writable) = 0;
  // In every role: whether the workers must refuse new connections, so that the log grows more slowly.
  virtual void set_log_overloaded(bool is_overloaded) = 0;
  // Whether the primary postpones the reservations for idle subscribers.
  virtual void set_reserver_paused(bool is_paused) = 0;
  // Whether a peer's packets wait for every sync, which this node then does not delay.
  virtual void set_syncs_awaited(bool are_awaited) = 0;
  // On a writable primary: a failed peer may have passed a segment that refutes a RST from first_batch on.
  // The host gives those connections an unconfirmed RST, unless the epoch ends first. It pins only those
  // whose RST is in one of `windows`, and unpins those of a reported one.
  virtual void demote_resets(BatchIndex first_batch, std::span<const FailureWindow> windows) = 0;
  // On the primary: `body` follows the RequestsHeader of a message from `peer`.
  virtual void handle_requests(NodeIndex peer, Bytes body) = 0;
  // In every role: `body` follows a FragmentsHeader.
  virtual void handle_fragment_reports(NodeIndex peer, Bytes body) = 0;
  // In every role: requests that were sent to `peer` may be lost.
  virtual void handle_connection_reset(NodeIndex peer) = 0;
  // Ends the epoch. It waits for no worker: records that are not sealed yet are undone. Must be repeated
  // until it returns true.
  virtual bool stop_primary() = 0;
};

}  // namespace ftnat::group
