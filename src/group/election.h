// A node's conduct while it is not the primary: it grants leases, votes, and stands for election.
//
// A node that has no grant running announces kElecting. Of the nodes that see each other electing, the one
// with the newest log stands, and one vote elects it. A candidate promises its epoch only when it wins, so a
// failed candidacy leaves nothing behind. In a recovery, nodes that are not voters stand and vote too.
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
  // For one lease, no node but `successor` stands.
  void name_successor(NodeIndex successor);
  // This node does not stand until its replay makes progress.
  void wait_for_replay_progress() { stalled_replay_progress_ = context_.host.get_replay_progress(); }
  void describe(NodeIndex peer, Announcement& state) const;

  [[nodiscard]] Activity get_activity() const { return activity_; }

 private:
  struct Grant {
    NodeIndex holder = kNoNode;
    std::uint64_t nonce = 0;
    Epoch epoch = 0;
    std::uint64_t request_sequence = 0;
    MonotonicNs request_ns = 0;  // On the holder's clock.
    MonotonicNs end_ns = 0;
    bool is_extended = false;
  };

  void grant_lease(NodeIndex peer);
  void release_grant();
  void follow_primary();
  void attract_traffic();
  [[nodiscard]] bool has_other_successor();
  [[nodiscard]] bool has_vote() const;
  Epoch win_election();
  void cast_vote(bool is_recovering);
  void update_candidacy(bool is_recovering);
  [[nodiscard]] bool is_outranked_by(NodeIndex peer) const;
  [[nodiscard]] bool should_stand(bool is_forced) const;

  GroupContext& context_;
  Membership& membership_;
  LogReceiver& receiver_;
  Activity activity_ = Activity::kIdle;
  Grant grant_;
  bool can_stand_ = false;
  std::optional<std::uint64_t> stalled_replay_progress_;
  Epoch candidate_epoch_ = 0;  // Of the last candidacy.
  bool is_forced_ = false;
  NodeIndex successor_ = kNoNode;
  MonotonicNs successor_end_ns_ = 0;
  std::uint64_t announced_switchover_id_ = 0;
  std::uint64_t switchover_id_ = 0;  // The last one for which this node attracted the traffic.
};

}  // namespace ftnat::group
