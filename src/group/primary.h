// One term as the primary: when its workers may write, and how it ends.
//
//   kServing -> kPreparing -> kStopping -> kFlushing -> kFinished   a switchover
//   kServing ---------------> kStopping -> kFlushing -> kFinished   a clean stop
//   any phase --------------> kStopping --------------> kFinished   a newer epoch exists
//
// A primary that cannot forward well starts a switchover by itself, so the role follows the traffic. So does
// one whose peer has a higher priority: see group/priority_monitor.h.
#pragma once

#include "group/log_sender.h"

namespace ftnat::group {

class Primary {
 public:
  // A cold target replays its log first.
  static constexpr MonotonicNs kPreparationTimeoutNs = 3 * kSecondNs;

  // Starts `epoch` on the host.
  Primary(GroupContext& context, const Membership& membership, Epoch epoch);

  void advance_term(bool is_recovering);
  // Seals and sends batches. Returns whether it did.
  bool advance_log();
  void fill_heartbeat(NodeIndex peer, Heartbeat& heartbeat) const;

  // Returns why it refuses.
  std::optional<std::string> start_switchover(std::optional<NodeIndex> target);
  // For a stop: from now on, a peer whose preparation times out is not asked again, and none is after end_ns.
  void limit_handover_attempts(MonotonicNs end_ns) { last_attempt_ns_ = end_ns; }
  // Ends the term once no switchover is running.
  void request_stop() { is_stop_requested_ = true; }
  // Ends the term at once.
  void step_down();

  [[nodiscard]] LogSender& get_sender() { return sender_; }
  [[nodiscard]] const LogSender& get_sender() const { return sender_; }
  [[nodiscard]] bool is_collecting_batch() const {
    return phase_ < Phase::kStopping && sender_.is_collecting_batch();
  }
  // Whether a peer in this epoch answers.
  [[nodiscard]] bool has_quorum() const;
  [[nodiscard]] bool is_serving() const { return is_writable_ && has_quorum(); }
  // Whether the rows contain every committed batch. That needs the promotion, but no commit in this epoch.
  [[nodiscard]] bool has_current_rows() const;
  // Whether the term ends because replay stopped before the epoch's first batch.
  [[nodiscard]] bool has_stalled_promotion() const { return has_stalled_promotion_; }
  [[nodiscard]] bool can_take_over(NodeIndex peer) const;
  [[nodiscard]] bool is_finished() const { return phase_ == Phase::kFinished; }
  // The target of the switchover that is running or that ended the term.
  [[nodiscard]] std::optional<NodeIndex> get_successor() const { return successor_; }

 private:
  enum class Phase : std::uint8_t { kServing, kPreparing, kStopping, kFlushing, kFinished };

  [[nodiscard]] bool has_first_batch() const { return context_.log.get_position().epoch == epoch_; }
  void record_recovery();
  void check_promotion();
  // Whether `peer` could take over once it has the log.
  [[nodiscard]] bool could_serve(NodeIndex peer) const;
  [[nodiscard]] bool has_newer_epoch() const;
  [[nodiscard]] bool has_admitted_peer() const;
  // The better successor is first. Of two cold standbys, one may still forward.
  [[nodiscard]] std::array<NodeIndex, 2> sort_peers_by_health() const;
  void record_log_progress(NodeIndex peer);
  [[nodiscard]] bool reaches_more_disks(NodeIndex peer) const;
  [[nodiscard]] bool should_hand_over(NodeIndex peer) const;
  void advance_switchover(NodeIndex target);
  void begin_stop();
  void advance_stop();
  [[nodiscard]] bool is_log_flushed() const;
  void update_writable();

  GroupContext& context_;
  const Membership& membership_;
  const Epoch epoch_;
  LogSender sender_;
  Phase phase_ = Phase::kServing;
  MonotonicNs phase_deadline_ns_ = 0;
  MonotonicNs degraded_since_ns_ = kNeverNs;
  bool is_writable_ = false;
  bool is_stop_requested_ = false;
  bool is_deposed_ = false;
  std::optional<NodeIndex> successor_;
  std::uint64_t switchover_id_ = 0;
  std::array<int, kGroupSize> preparation_timeout_counts_{};  // By target.
  MonotonicNs last_attempt_ns_ = kNeverNs;
  std::array<bool, kGroupSize> is_target_excluded_{};
  // By peer: the end of its log and the commit index when it last kept up with the log, or the other replica
  // did not reach it either, and that time.
  std::array<LogPosition, kGroupSize> peer_positions_{};
  std::array<BatchIndex, kGroupSize> progress_committed_batches_{};
  std::array<MonotonicNs, kGroupSize> log_progress_ns_ = {context_.running_ns, context_.running_ns,
                                                          context_.running_ns};

  std::uint64_t replay_progress_ = 0;
  MonotonicNs replay_progress_ns_ = context_.running_ns;  // When replay_progress_ last changed.
  bool has_stalled_promotion_ = false;
};

}  // namespace ftnat::group
