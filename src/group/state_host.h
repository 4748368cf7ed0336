// What the group protocol needs from the node that it runs in. The link thread makes every call, and none
// blocks: the host does slow work on its own threads.
#pragma once

#include "base/types.h"

namespace ftnat::group {

enum class StateStatus : std::uint8_t {
  kMissing,  // The state does not match the log: a fetch failed, or replay diverged. Needs fetch_state().
  kLoading,  // A fetch is running, or replay has not caught up with the log since.
  kReady,    // The node can reach the state at the end of its log by replay.
};

// Work that a node with a complete state has not finished. It decides nothing: only the status reads it.
struct HostBacklog {
  // True if replaying the pending log would take longer than the 1 s takeover limit.
  bool has_replay_lag = false;
  // True until the audit records of the batches that a snapshot skipped are copied from a peer.
  bool lacks_audit_records = false;
};

class StateHost {
 public:
  virtual ~StateHost() = default;

  [[nodiscard]] virtual StateStatus get_state_status() const = 0;
  // This node now follows `primary`. Called before any batch from it is appended, and before fetch_state().
  virtual void follow_primary(NodeIndex primary) = 0;
  // Discards the state, resets the log to end at `position`, and starts to fetch a snapshot at or after
  // `position` from `primary`. The caller then appends the batches after `position` as they arrive.
  // Returns false, and must be repeated, while earlier work still uses the state or the log.
  virtual bool fetch_state(NodeIndex primary, LogPosition position) = 0;
  // False while a worker is stalled or a traffic interface has no carrier. Such a node neither renews a lease
  // nor becomes a candidate.
  [[nodiscard]] virtual bool is_healthy() const = 0;
  [[nodiscard]] virtual HostBacklog get_backlog() const = 0;
  // The log is committed up to `batch`. Called in every role; releases held packets and audit records.
  virtual void set_committed_batch(BatchIndex batch) = 0;
  // The last batch of the current log that this node would load after a power loss. 0 while its disk fails.
  [[nodiscard]] virtual BatchIndex get_synced_batch() const = 0;
  // The current log is on two nodes' disks up to `batch`, or on as many as work. Called in every role.
  // `batch` is committed, and falls only after fetch_state().
  // newest_synced_batch is committed too, and is on at least one disk.
  virtual void set_durable_batch(BatchIndex batch, BatchIndex newest_synced_batch) = 0;

  // This node won `epoch` with a ready state. The host replays to the end of the log; only after that does
  // seal_batch() append the epoch's first batch. The caller appends nothing until stop_primary() is true.
  // is_recovery: the log may lack batches that were committed, so ports that it shows as free may be in use.
  virtual void start_primary(Epoch epoch, bool is_recovery) = 0;
  // A value that keeps changing unless the thread that replays is blocked.
  [[nodiscard]] virtual std::uint64_t get_replay_progress() const = 0;
  // Appends one batch to the log if there is anything to append, and returns whether it did. While the
  // workers are stopped and nothing commits, the host appends only what a snapshot or the epoch's start
  // needs.
  virtual bool seal_batch() = 0;
  // Workers may emit until `deadline` on the caller's clock; 0 stops them. The caller first calls it when
  // the epoch's first batch is committed. The host then raises the egress fence and starts the workers.
  virtual void set_emit_deadline(MonotonicNs deadline) = 0;
  // Stops the workers and appends their last records. Must be repeated until it returns true.
  virtual bool stop_primary() = 0;

  // Switchover, on the primary, before the target advertises itself: stop steering traffic to this node.
  virtual void begin_switchover() = 0;
  // Switchover, on the target, before and after each attempt: discards the frames that an abandoned attempt
  // queued, since the primary has emitted later ones. Repeated until it returns true.
  virtual bool discard_traffic() = 0;
  // Switchover, on the target: asks the network to send the traffic to this node, while the primary of
  // `epoch` may still emit. Repeated until it returns true.
  virtual bool advertise_next_hop(Epoch epoch) = 0;
  // Switchover, on the primary. Repeated until it returns true: the receive queues are empty, every held
  // packet has left, and the workers have stopped with all of their records in the log.
  virtual bool drain_traffic() = 0;
  // Switchover abandoned: steers traffic back to this primary and resumes the workers.
  virtual void cancel_drain() = 0;
  // The egress fence's epoch, or 0 if it is unknown. A bootstrap or a recovery chooses an epoch above it.
  [[nodiscard]] virtual Epoch get_fence_epoch() const = 0;
};

}  // namespace ftnat::group
