// Decides until when this node may emit.
//
// A read barrier is a heartbeat that this node sent at time t, and its echo. Once the rows contain every
// batch that was committed anywhere before t, the barrier is complete, and the node may emit until t + R.
//
//   On a replica:    the primary's echo names its last sealed batch, which must be committed and applied
//   here. On the primary:  an echo from a peer that is still in its epoch shows that no later epoch had begun
//   at t.
//
// Until its epoch is committed, a primary can be replaced by one with a longer log, and so a later group
// clock. Its barriers then extrapolate the clock of the last committed epoch instead, which no successor's
// exceeds.
#pragma once

#include <deque>

#include "group/membership.h"

namespace ftnat::group {

class ReadLease {
 public:
  ReadLease(GroupContext& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // Completes the barriers that the heartbeats and the rows allow, and tells the host. `primary` is the node
  // that this one follows, or this one if Primary::has_current_rows().
  void renew_lease(std::optional<NodeIndex> primary);
  // The latest complete barrier. Empty while the state is not ready.
  [[nodiscard]] const std::optional<ReadBarrier>& get_barrier() const { return barrier_; }

 private:
  struct PendingBarrier {
    ReadBarrier barrier;
    BatchIndex batch;
  };

  void collect_grants();
  [[nodiscard]] bool is_epoch_committed() const;
  // The clock of the adopted epoch's primary was at most clock_ns at time_ns.
  void update_clock_bound(MonotonicNs time_ns, MonotonicNs clock_ns);
  void collect_echo(NodeIndex primary);
  void complete_barrier(ReadBarrier barrier);

  GroupContext& context_;
  const Membership& membership_;
  std::optional<ReadBarrier> barrier_;
  // Holds for every primary that may follow. Empty after a read lease without contact, or it would count an
  // outage.
  std::optional<ReadBarrier> clock_bound_;
  std::deque<PendingBarrier> pending_barriers_;
  Epoch pending_epoch_ = 0;
};

}  // namespace ftnat::group
