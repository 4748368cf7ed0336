// One term as the primary: its lease, when it may emit, and how it ends.
//
//   kServing -> kAdvertising -> kDraining -> kStopping -> kFlushing -> kFinished   a switchover
//   kServing ------------------------------> kStopping -> kFlushing -> kFinished   a clean stop
//   any phase -----------------------------> kStopping --------------> kFinished   a newer epoch exists
#pragma once

#include "group/commit_watchdog.h"

namespace ftnat::group {

class Primary {
 public:
  // Starts `epoch` on the host.
  Primary(GroupContext& context, const Membership& membership, Epoch epoch);

  // Renews the lease and advances the phase.
  void advance_term(bool is_recovering);
  // Seals and sends batches. Returns whether it did.
  bool advance_log();
  // This node's thread did not run for a long time, so its peers could not have answered.
  void handle_pause();
  void fill_announcement(NodeIndex peer, Announcement& state) const;

  // Returns why it refuses.
  std::optional<std::string> start_switchover(std::optional<NodeIndex> target);
  // Ends the term once no switchover is running.
  void request_stop() { is_stop_requested_ = true; }
  // Ends the term at once.
  void step_down();

  [[nodiscard]] LogSender& get_sender() { return sender_; }
  [[nodiscard]] const LogSender& get_sender() const { return sender_; }
  [[nodiscard]] bool has_lease() const { return context_.now_ns < lease_end_ns_; }
  [[nodiscard]] bool is_serving() const { return context_.now_ns < emit_deadline_ns_; }
  [[nodiscard]] bool is_yielding() const { return context_.now_ns < yield_end_ns_; }
  // Whether the term ends because replay stopped before the epoch's first batch.
  [[nodiscard]] bool has_stalled_promotion() const { return has_stalled_promotion_; }
  [[nodiscard]] bool is_finished() const { return phase_ == Phase::kFinished; }
  // The target of the switchover that is running or that ended the term.
  [[nodiscard]] std::optional<NodeIndex> get_successor() const { return successor_; }

 private:
  enum class Phase : std::uint8_t { kServing, kAdvertising, kDraining, kStopping, kFlushing, kFinished };

  void check_progress();
  void renew_lease();
  [[nodiscard]] bool has_newer_epoch() const;
  [[nodiscard]] bool has_admitted_peer() const;
  void advance_switchover(NodeIndex target);
  void stop_workers();
  [[nodiscard]] bool is_log_flushed() const;
  [[nodiscard]] bool can_take_over(NodeIndex peer) const;
  [[nodiscard]] bool has_log_space() const;
  void set_emit_deadline(MonotonicNs deadline);

  GroupContext& context_;
  const Membership& membership_;
  const Epoch epoch_;
  LogSender sender_;
  CommitWatchdog watchdog_{context_, membership_, sender_};
  Phase phase_ = Phase::kServing;
  MonotonicNs phase_deadline_ns_ = 0;
  bool is_stop_requested_ = false;
  bool is_deposed_ = false;
  std::optional<NodeIndex> successor_;
  std::uint64_t switchover_id_ = 0;

  MonotonicNs lease_end_ns_ = 0;
  MonotonicNs emit_deadline_ns_ = 0;
  bool requests_lease_ = true;
  bool has_lease_expired_ = false;  // Since the last renewal.
  bool has_used_grace_ = false;     // Since the last renewal.
  // The grace period follows a pause of this node. During it, missing answers do not count as an expiry.
  MonotonicNs grace_end_ns_ = 0;
  MonotonicNs flap_window_end_ns_ = 0;  // If the lease expires again before this time, it is flapping.
  // Until this time a flapping lease is not requested, so that the replicas' grants end and they can take
  // over.
  MonotonicNs renewal_backoff_end_ns_ = 0;
  // Until this time the lease is not requested because the log commits too slowly.
  MonotonicNs yield_end_ns_ = 0;

  std::uint64_t replay_progress_ = 0;
  MonotonicNs replay_progress_ns_ = context_.running_ns;  // When replay_progress_ last changed.
  bool has_stalled_promotion_ = false;
};

}  // namespace ftnat::group
