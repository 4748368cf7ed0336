// What a node does while it is not the primary: it grants leases, votes, and becomes a candidate.
//
// A node whose last grant has ended announces kPreVoting. Among the nodes that see each other in that state,
// the one with the newest log becomes a candidate, and one vote elects it. A candidate adopts its epoch only
// when it wins, so a failed candidacy does not depose the current primary. In a forced election, which is a
// bootstrap or a recovery, nodes that are not voters take part too.
#pragma once

#include "group/log_receiver.h"

namespace ftnat::group {

class Election {
 public:
  Election(GroupContext& context, Membership& membership, LogReceiver& receiver)
      : context_(context), membership_(membership), receiver_(receiver) {}

  // Returns the epoch if this node has just won it.
  std::optional<Epoch> advance(bool is_recovering);
  // This node's thread did not run for a long time, perhaps because the whole machine did not.
  void handle_pause(MonotonicNs start_ns);
  // For one lease, only `successor` may become a candidate.
  void name_successor(NodeIndex successor);
  // This node is not eligible until its replay makes progress.
  void wait_for_replay_progress() { stalled_replay_progress_ = context_.host.get_replay_progress(); }
  void fill_announcement(NodeIndex peer, Announcement& state) const;

  [[nodiscard]] ElectionState get_election_state() const { return election_state_; }

 private:
  struct Grant {
    NodeIndex holder = kNoNode;
    std::uint64_t nonce = 0;
    Epoch epoch = 0;
    std::uint64_t request_sequence = 0;
    MonotonicNs request_ns = 0;  // On the holder's clock.
    MonotonicNs end_ns = 0;
    bool is_extended = false;  // By handle_pause(), which extends each grant at most once.
  };

  void grant_lease(NodeIndex peer);
  void release_grant();
  void follow_primary();
  void prepare_switchover();
  [[nodiscard]] bool has_other_successor();
  [[nodiscard]] bool has_vote() const;
  Epoch win_election();
  void cast_vote(bool is_recovering);
  void update_candidacy(bool is_recovering);
  [[nodiscard]] bool is_outranked_by(NodeIndex peer) const;
  [[nodiscard]] bool should_be_candidate(bool is_forced) const;

  GroupContext& context_;
  Membership& membership_;
  LogReceiver& receiver_;
  ElectionState election_state_ = ElectionState::kIdle;
  Grant grant_;
  bool is_eligible_ = false;
  std::optional<std::uint64_t> stalled_replay_progress_;
  Epoch candidate_epoch_ = 0;  // Of the last candidacy.
  bool is_forced_ = false;
  NodeIndex successor_ = kNoNode;
  MonotonicNs successor_end_ns_ = 0;
  std::uint64_t announced_switchover_id_ = 0;
  std::uint64_t switchover_id_ = 0;  // The last switchover for which this node advertised the next hop.
};

}  // namespace ftnat::group
