// Who the peers are, what they said last, and how a restarted node is admitted.
//
// A restarted node may have forgotten votes and acknowledgements, so it becomes a new incarnation:
//   1. kAsking. It waits for both peers to echo its nonce, and learns its last incarnation's number from
//   them.
//      A clean disk that is not from that incarnation is a stale copy, and counts as unclean.
//   2. kClaimed. It takes the next number. A peer that accepts it refuses every earlier incarnation, votes
//      and acknowledgements in flight included.
//   3. With a clean disk it is now a voter. Otherwise both peers must know their own promises, and it adopts
//      the higher one (kJoining). LogReceiver makes it a voter once it has caught up from a primary.
//
// A node that stops cleanly while one peer is down names the other as its witness. The next run then needs
// the witness's answer and no other. The witness thus knows of every later run, and exposes a stale disk
// alone. If either peer could admit a run, the other would not know of it (journal/restart-with-one-peer.md).
#pragma once

#include "group/context.h"
#include "group/messages.h"

namespace ftnat::group {

class Membership {
 public:
  explicit Membership(GroupContext& context);

  void handle_heartbeat(NodeIndex peer, const Heartbeat& heartbeat);
  // In a recovery, one peer's answer is enough to claim a number.
  void advance(bool is_recovering);
  void describe(NodeIndex peer, Heartbeat& heartbeat) const;

  // The last heartbeat from any incarnation of `peer` that was not refused. Zeroes if there was none.
  [[nodiscard]] const Heartbeat& get_heartbeat(NodeIndex peer) const { return heartbeats_[peer]; }
  // Whether that heartbeat's sender and this node have accepted each other's incarnation.
  [[nodiscard]] bool is_accepted(NodeIndex peer) const;
  // Whether that heartbeat answers one that this node sent less than three quarters of a lease ago.
  [[nodiscard]] bool is_timely(NodeIndex peer) const;
  [[nodiscard]] bool is_usable(NodeIndex peer) const { return is_accepted(peer) && is_timely(peer); }
  [[nodiscard]] bool is_current(NodeIndex node, std::uint64_t nonce) const {
    return incarnations_[node].nonce == nonce;
  }
  // The highest epoch in this node's promise and log, in the peers' heartbeats and at the egress fence.
  [[nodiscard]] Epoch get_highest_epoch() const;

  [[nodiscard]] Standing get_standing() const { return standing_; }
  void set_standing(Standing standing) { standing_ = standing; }

  [[nodiscard]] Epoch get_promised_epoch() const { return promised_epoch_; }
  void promise_epoch(Epoch epoch);
  // By this time every lease that an earlier incarnation granted or held has ended.
  [[nodiscard]] MonotonicNs get_first_vote_ns() const { return first_vote_ns_; }
  [[nodiscard]] const Incarnation& get_incarnation() const { return incarnations_[context_.self]; }
  [[nodiscard]] bool is_superseded() const { return is_superseded_; }

  // Whether this node has heard that the group once had a log, even if every copy is now lost.
  [[nodiscard]] bool knows_history() const { return knows_history_; }

  // Whether the log is known to belong to the group's history. A primary extends only such a log.
  [[nodiscard]] bool is_log_trusted() const { return is_log_trusted_; }
  void trust_log() { is_log_trusted_ = true; }
  // Whether each peer has either answered a heartbeat that was sent at or after time_ns, or stopped
  // answering.
  [[nodiscard]] bool has_polled_peers(MonotonicNs time_ns) const;
  [[nodiscard]] std::optional<CleanStopState> get_clean_stop_state() const;

  // After a recovery into `epoch`: the nodes that took no part must forget their state and ask again.
  void retire_absent_peers(Epoch epoch);
  [[nodiscard]] bool is_retired() const { return is_retired_; }
  void restart_incarnation();

 private:
  // An unbroken run of refused heartbeats that say that a recovery has retired this node.
  struct Retirement {
    MonotonicNs first_ns = 0;
    MonotonicNs last_ns = 0;
  };

  void handle_refused_retirement(NodeIndex peer);
  [[nodiscard]] std::uint64_t choose_witness() const;
  [[nodiscard]] bool is_witness(NodeIndex peer) const;
  [[nodiscard]] bool has_memory(NodeIndex peer) const;
  // Requires a clean disk.
  [[nodiscard]] bool has_unknown_fence_epoch(NodeIndex peer) const;
  [[nodiscard]] bool is_confirmed_by_witness() const;
  void merge_incarnations(const Incarnations& incarnations);
  void handle_conflict(const Incarnation& rival);
  void claim_number(bool is_recovering);
  [[nodiscard]] bool is_clean_disk_current() const;
  void forget_clean_disk();
  void complete_admission();

  GroupContext& context_;
  std::array<Heartbeat, kGroupSize> heartbeats_;
  Incarnations incarnations_;
  std::array<std::optional<Retirement>, kGroupSize> refused_retirements_;
  std::optional<CleanStopState> clean_disk_;  // Until this node is admitted.
  Standing standing_ = Standing::kAsking;
  Epoch promised_epoch_ = 0;
  Epoch heard_epoch_ = 0;  // The highest in any heartbeat so far. Its sender may since have forgotten it.
  MonotonicNs first_vote_ns_ = kNeverNs;
  bool is_log_trusted_ = true;
  bool knows_history_ = false;
  bool is_superseded_ = false;
  bool is_retired_ = false;
};

}  // namespace ftnat::group
