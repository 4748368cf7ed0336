// What a node does while it is not the primary: it follows the primary, votes, and becomes a candidate.
//
// A primary is alive while it answers heartbeats and its log commits. Each node judges that for itself, and
// otherwise announces kPreVoting. Among the nodes that see each other in that state,
// the one with the newest log becomes a candidate, and one vote elects it. A candidate adopts its epoch only
// when it wins, so a failed candidacy does not depose the current primary. In a forced election, which is a
// bootstrap or a recovery, nodes that are not voters take part too, and only a recovery source may win.
#pragma once

#include "group/failure_detector.h"
#include "group/lag_detector.h"
#include "group/recovery_source.h"

namespace ftnat::group {

class Election {
 public:
  Election(GroupContext& context, Membership& membership, LogReceiver& receiver,
           const FailureDetector& detector)
      : context_(context), membership_(membership), receiver_(receiver), detector_(detector) {}

  // Returns the epoch if this node has just won it. See find_recovery_sources() for chosen_node.
  std::optional<Epoch> advance(bool is_recovering, NodeIndex chosen_node = kNoNode);
  // This node's term has ended. For a moment, only `successor` may become a candidate, or with kNoNode either
  // peer.
  // This node may have the longest log, but also the fault that ended the term.
  void name_successor(NodeIndex successor);
  // This node is not eligible until its replay makes progress.
  void wait_for_replay_progress() { stalled_replay_progress_ = context_.host.get_replay_progress(); }
  void fill_announcement(NodeIndex peer, Announcement& state) const;

  [[nodiscard]] bool has_stalled_replay() const { return stalled_replay_progress_.has_value(); }
  [[nodiscard]] bool suspects_primary() const {
    return commit_lag_.is_lagging() || election_state_ == ElectionState::kPreVoting;
  }
  // Whether the running recovery needs the state that this node has only on its disk.
  [[nodiscard]] bool needs_own_disk() const {
    return (sources_.disk_node_mask >> context_.self & 1) != 0 &&
           election_state_ != ElectionState::kFollowing;
  }
  // If only a clean restart of this node gives the group a candidate: the peer that must then admit it.
  [[nodiscard]] std::optional<NodeIndex> find_restart_witness() const;
  [[nodiscard]] ElectionState get_election_state() const { return election_state_; }

 private:
  struct Vote {
    Epoch epoch = 0;
    std::uint64_t nonce = 0;  // Of the candidate's incarnation.
  };

  void follow_primary();
  [[nodiscard]] bool has_degraded_replica(NodeIndex primary) const;
  void update_commit_lag();
  void update_replica_suspicion();
  [[nodiscard]] bool is_fetch_source_faulty(NodeIndex primary) const;
  [[nodiscard]] std::optional<NodeIndex> find_stateless_voter() const;
  [[nodiscard]] bool awaits_longer_log();
  [[nodiscard]] bool is_primary_silent() const;
  [[nodiscard]] bool has_candidate() const;
  [[nodiscard]] bool is_responsive(NodeIndex peer) const;
  [[nodiscard]] bool is_primary_alive() const;
  void prepare_switchover();
  [[nodiscard]] bool has_other_successor();
  [[nodiscard]] bool has_vote() const;
  Epoch win_election();
  void cast_vote();
  void update_candidacy();
  [[nodiscard]] bool is_outranked_by(NodeIndex peer) const;
  [[nodiscard]] bool should_start_recovery() const;
  [[nodiscard]] bool should_be_candidate() const;

  GroupContext& context_;
  Membership& membership_;
  LogReceiver& receiver_;
  const FailureDetector& detector_;
  ElectionState election_state_ = ElectionState::kIdle;
  Vote vote_;
  LagDetector commit_lag_;  // Of the primary's commit index behind its log.
  DrainDetector backlog_;   // Of the batches that waited while this node could not store them.
  Epoch commit_lag_epoch_ = 0;
  bool has_probe_since_lag_ = false;
  bool is_promotion_pending_ = false;       // That epoch's owner has announced no batch of it.
  bool follows_stalled_promotion_ = false;  // The last one's log lagged for that reason.
  MonotonicNs grace_ns_ = 0;                // From the start of that epoch, for which its log may lag.
  MonotonicNs grace_end_ns_ = 0;
  MonotonicNs first_commits_ns_ = 0;  // The epoch's log may lag until then too.
  MonotonicNs backoff_end_ns_ = 0;
  std::optional<MonotonicNs> primary_alive_ns_;  // When a primary was last alive.
  MonotonicNs longer_log_end_ns_ = kNeverNs;     // A process waits for such a peer only once.
  // In GroupContext::running_ns: since when an eligible peer has been electing, and since when
  // find_stateless_voter() has had a result.
  MonotonicNs suspected_since_ns_ = kNeverNs;
  MonotonicNs stateless_since_ns_ = kNeverNs;
  bool is_eligible_ = false;
  std::optional<std::uint64_t> stalled_replay_progress_;
  Epoch candidate_epoch_ = 0;  // Of the last candidacy.
  bool is_forced_ = false;
  RecoverySources sources_;  // Empty outside a recovery.
  NodeIndex successor_ = kNoNode;
  MonotonicNs successor_end_ns_ = 0;
  std::uint64_t switchover_id_ = 0;  // The last switchover for which this node advertised the next hop.
};

}  // namespace ftnat::group
