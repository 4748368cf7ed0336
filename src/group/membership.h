// The peers' incarnations and last heartbeats, and the admission of a restarted node.
//
// A restarted node may have forgotten votes and acknowledgements, so it joins as a new incarnation:
//   1. kQueryingPeers. It waits for both peers to echo its nonce, and learns its last incarnation's number
//      from them. A clean disk is the state that a clean stop saved. One that is not from that incarnation is
//      a stale copy, and is ignored.
//   2. kAwaitingAcceptance. It takes the next number. A peer that accepts the number refuses every earlier
//      incarnation, including votes and acknowledgements that are still in flight.
//   3. With a clean disk it is now a voter. Otherwise both peers must be admitted themselves, and it adopts
//      the higher of their epochs (kJoining). LogReceiver makes it a voter once it has caught up from a
//      primary.
//
// A node that stops cleanly while one peer is down names the other as its witness. Its next incarnation then
// needs the witness's answer and no other. The witness thus knows of every later incarnation, and can detect
// a stale disk alone (journal/restart-with-one-peer.md).
//
// If both peers are up, it names both. Either of them then admits the next incarnation alone, but only if the
// machine's RunRecord proves that no other run has used that stop.
//
// Two stale disks may confirm each other. So a node with a clean disk also stays in kQueryingPeers while a
// reachable node or the fence shows committed history that no trusted state covers. Every committed batch was
// on two nodes, so two current states cover all of it.
//
// A node remembers how far each peer's disk has been. A later incarnation with less is on a rolled-back
// volume, or on a machine that has been replaced and does not know that. Its state is not intact, and it is
// told so.
//
// In a planned move, the old incarnation keeps running until its successor is a voter. If the successor is
// abandoned before that, the old one still has every vote and acknowledgement of this node. It then takes the
// next number, and stays a voter.
#pragma once

#include "group/abandoned_incarnation.h"
#include "group/context.h"
#include "group/messages.h"

namespace ftnat::group {

class Membership {
 public:
  explicit Membership(GroupContext& context);

  void handle_heartbeat(NodeIndex peer, const Heartbeat& heartbeat,
                        const std::optional<StateSummary>& summary);
  void handle_loading_notice(NodeIndex peer);
  // In a recovery, one peer's answer is enough to choose an incarnation number.
  void advance_admission(bool is_recovering);
  void fill_heartbeat(NodeIndex peer, Heartbeat& heartbeat) const;
  // Precedes the heartbeats of each step.
  void update_run_record();
  // After the last step, with the state that the host will save.
  void record_clean_stop(const CleanStopState& state);

  // The last heartbeat from any incarnation of `peer` that was not refused. Zeroes if there was none.
  [[nodiscard]] const Heartbeat& get_heartbeat(NodeIndex peer) const { return heartbeats_[peer]; }
  // Whether that heartbeat's sender and this node have accepted each other's incarnation.
  [[nodiscard]] bool is_accepted(NodeIndex peer) const;
  // Whether that heartbeat answers one of this incarnation's, and its sender has not stopped.
  [[nodiscard]] bool has_echo(NodeIndex peer) const;
  // Whether its sender is admitted too, and has adopted the same epoch as this node.
  [[nodiscard]] bool is_in_same_epoch(NodeIndex peer) const;
  // Whether it answers one that this node sent within the peer timeout. A node that needs the answers for
  // its incarnation number accepts a round trip of up to a read lease, while they keep arriving.
  [[nodiscard]] bool has_recent_echo(NodeIndex peer) const;
  // The age of the last heartbeat that `peer` has answered, or kNeverNs unless has_echo().
  [[nodiscard]] MonotonicNs get_silence_ns(NodeIndex peer) const {
    return has_echo(peer) ? context_.polled_ns - get_heartbeat(peer).echo_sent_ns : kNeverNs;
  }
  [[nodiscard]] bool is_live_member(NodeIndex peer) const {
    return is_accepted(peer) && has_recent_echo(peer);
  }
  [[nodiscard]] bool requests_probe(NodeIndex peer) const {
    return get_heartbeat(peer).has_flag(Heartbeat::kRequestsProbe) && has_recent_echo(peer);
  }
  [[nodiscard]] bool is_current_incarnation(NodeIndex node, std::uint64_t nonce) const {
    return incarnations_[node].nonce == nonce;
  }
  // Whether `peer` runs, and has not yet loaded its state.
  [[nodiscard]] bool is_loading(NodeIndex peer) const {
    return context_.running_ns < loading_end_ns_[peer] &&
           (!has_recent_echo(peer) || get_heartbeat(peer).has_flag(Heartbeat::kMustLoadDisk));
  }
  // The one that came with get_heartbeat(peer), if any.
  [[nodiscard]] const std::optional<StateSummary>& get_summary(NodeIndex peer) const {
    return summaries_[peer];
  }
  // Of this node, and of the peers with a recent echo.
  [[nodiscard]] StateSummaries collect_summaries() const;
  [[nodiscard]] bool has_clean_disk() const { return clean_disk_.has_value(); }
  // Whether `peer` is a voter or has a clean disk.
  [[nodiscard]] bool has_trusted_state(NodeIndex peer) const;
  // Whether a recovery has retired the last known incarnation of `peer`, or that incarnation has announced
  // its stop with a log that ends no later than `position`.
  [[nodiscard]] bool has_left_group(NodeIndex peer, LogPosition position) const;
  // Whether the RunRecord is of the last run of this node that `peer` knew, and that run knew the same
  // incarnation of the third node as `peer` does.
  [[nodiscard]] bool matches_last_run(NodeIndex peer) const;
  // What keeps this node from using its clean disk. Empty if nothing does, or if it has none.
  [[nodiscard]] std::string explain_later_history() const;
  // The highest epoch that this node has adopted or logged, or has seen in a heartbeat or at the egress
  // fence.
  [[nodiscard]] Epoch get_highest_epoch() const;

  [[nodiscard]] AdmissionState get_admission_state() const { return admission_state_; }
  void set_admission_state(AdmissionState admission_state) {
    FTNAT_ASSERT(admission_state_ != AdmissionState::kStopped);
    admission_state_ = admission_state;
  }

  [[nodiscard]] Epoch get_adopted_epoch() const { return adopted_epoch_; }
  // Does nothing unless `epoch` is above the adopted epoch.
  void adopt_epoch(Epoch epoch);
  // This node has voted in or won a recovery into `epoch`.
  void record_recovery(Epoch epoch) { recovery_epoch_ = std::max(recovery_epoch_, epoch); }
  [[nodiscard]] Epoch get_recovery_epoch() const { return recovery_epoch_; }
  // Whether committed batches may be missing after the end of the log, because it has no batch since the last
  // recovery that this node has heard of. The winner of a recovery can be replaced before its first batch
  // commits. Its successor then wins an ordinary election with the same incomplete log.
  [[nodiscard]] bool is_recovery() const {
    const LogPosition end = context_.log.get_position();
    return end.batch != 0 && end.epoch < recovery_epoch_;
  }
  // Whether the log is that of a clean stop without replication, and the fence has seen no later epoch.
  [[nodiscard]] bool has_stopped_alone() const {
    return lone_stop_epoch_ != 0 && context_.host.get_fence_epoch() <= lone_stop_epoch_;
  }
  [[nodiscard]] const Incarnation& get_incarnation() const { return incarnations_[context_.self]; }
  [[nodiscard]] bool is_superseded() const { return is_superseded_; }

  // Names the reachable nodes that are empty only because a read failed. Empty if there is none.
  [[nodiscard]] std::string explain_unreadable_states() const;
  // Names the reachable nodes whose directory is a copy, or is known to be rolled back. Empty if there is
  // none.
  [[nodiscard]] std::string explain_copied_states() const;
  // Whether this node has heard that the group once had a log, even if every copy is now lost.
  [[nodiscard]] bool has_seen_log() const { return has_seen_log_; }

  // Whether the log is known to come from this group, and not from a stale disk. A primary extends only such
  // a log.
  [[nodiscard]] bool is_log_trusted() const { return is_log_trusted_; }
  void trust_log() { is_log_trusted_ = true; }
  // Whether each peer has either answered a heartbeat that was sent at or after time_ns, or stopped
  // answering.
  [[nodiscard]] bool has_polled_peers(MonotonicNs time_ns) const;
  [[nodiscard]] std::optional<CleanStopState> get_clean_stop_state() const;

  // After a recovery into `epoch`: the nodes that took no part must discard their state and join as new
  // incarnations.
  void retire_absent_peers(Epoch epoch);
  [[nodiscard]] bool is_retired() const { return is_retired_; }
  void restart_incarnation();

  // See the functions of Member with these names.
  std::optional<AbandonedIncarnation> abandon_incarnation();
  void begin_leaving() { is_leaving_ = true; }
  void cancel_leaving(const AbandonedIncarnation& successor);
  [[nodiscard]] bool is_leaving() const { return is_leaving_; }
  // Whether a planned move can still be rolled back to this node's earlier incarnation.
  [[nodiscard]] bool may_be_abandoned() const { return context_.options.is_successor && !may_have_voted_; }

 private:
  // An unbroken run of refused heartbeats that say that a recovery has retired this node.
  struct Retirement {
    MonotonicNs first_ns = 0;
    MonotonicNs last_ns = 0;
  };

  void read_run_record(RunRecord& record);
  // Both follow the acceptance of a heartbeat from `peer`.
  void check_peer_disk(NodeIndex peer);
  void handle_rollback_report(NodeIndex peer);
  void handle_refused_retirement(NodeIndex peer);
  [[nodiscard]] std::uint64_t choose_witness() const;
  [[nodiscard]] bool has_unreadable_state(NodeIndex node) const;
  [[nodiscard]] bool is_witness(NodeIndex peer) const;
  [[nodiscard]] bool may_admit_alone(NodeIndex peer) const;
  [[nodiscard]] bool knows_incarnations(NodeIndex peer) const;
  [[nodiscard]] bool has_started_from_clean_disk(NodeIndex peer) const;
  // Requires a clean disk.
  [[nodiscard]] bool has_unknown_fence_epoch(NodeIndex peer) const;
  [[nodiscard]] bool contradicts_clean_disk(NodeIndex peer, const Incarnation& saved) const;
  [[nodiscard]] bool is_confirmed_by_witness() const;
  void merge_incarnations(const Incarnations& incarnations);
  void handle_conflict(const Incarnation& reported);
  void choose_incarnation_number(bool is_recovering);
  [[nodiscard]] bool is_clean_disk_current() const;
  void forget_clean_disk();
  void complete_admission();
  [[nodiscard]] std::uint64_t find_predecessor_nonce() const;

  GroupContext& context_;
  std::array<Heartbeat, kGroupSize> heartbeats_;
  StateSummaries summaries_;
  std::array<SyncedPosition, kGroupSize> synced_positions_;  // Of the peers, across their incarnations.
  std::array<MonotonicNs, kGroupSize> loading_end_ns_{};     // In GroupContext::running_ns.
  // Until when an answer counts that took longer than the peer timeout.
  std::array<MonotonicNs, kGroupSize> distant_echo_end_ns_{};
  std::array<std::optional<std::uint64_t>, kGroupSize>
      clean_disk_nonces_;  // Of the peers that announced one.
  Incarnations incarnations_;
  std::array<std::optional<Retirement>, kGroupSize> refused_retirements_;
  std::optional<CleanStopState> clean_disk_;  // Until this node is admitted.
  bool is_clean_disk_unused_ = false;         // The RunRecord has proved that.
  Incarnations recorded_incarnations_;        // From the RunRecord. Zeroes once this node is admitted.
  // By peer: the nonce of its last incarnation that reported the recorded run as this node's last one.
  std::array<std::uint64_t, kGroupSize> confirming_nonces_{};
  AdmissionState admission_state_ = AdmissionState::kQueryingPeers;
  Epoch adopted_epoch_ = 0;
  Epoch max_received_epoch_ =
      0;  // The highest in any heartbeat so far. Its sender may since have forgotten it.
  Epoch recovery_epoch_ = 0;
  Epoch lone_stop_epoch_ = 0;  // The adopted epoch, if the last run stopped cleanly without replication.
  bool is_log_trusted_ = true;
  bool has_seen_log_ = false;
  bool is_superseded_ = false;
  bool is_retired_ = false;
  std::uint64_t predecessor_nonce_ = 0;
  bool may_have_voted_ = false;  // This process has been a voter, or has seen a recovery.
  bool is_leaving_ = false;
  AbandonedIncarnation abandoned_successor_;
};

}  // namespace ftnat::group
