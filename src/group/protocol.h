// The implementation of Member: routes messages to the protocol's parts and sends their heartbeats.
// member.cpp has the steps, and member_status.cpp the operator's view.
#pragma once

#include "group/automatic_recovery.h"
#include "group/durability_tracker.h"
#include "group/election.h"
#include "group/health_monitor.h"
#include "group/lost_report_detector.h"
#include "group/member.h"
#include "group/peer_link_monitor.h"
#include "group/primary.h"
#include "group/priority_monitor.h"

namespace ftnat::group {

class Member::Protocol final : public PeerListener {
 public:
  Protocol(MemberOptions options, PeerNetwork& network, log::BatchLog& log, StateHost& host);

  void handle_datagram(NodeIndex peer, Bytes payload) override;
  void handle_message(NodeIndex peer, Bytes payload) override;
  void handle_connection_reset(NodeIndex peer) override;

 private:
  friend class Member;

  struct SentHeartbeat {
    Announcement state;
    MonotonicNs echo_sent_ns = 0;
    MonotonicNs due_ns = 0;
    MonotonicNs sent_ns = 0;
    BatchIndex synced_batch = 0;
  };

  bool step(std::uint32_t max_wait_us);
  bool advance_log();
  void advance_control();
  void advance_primary(Primary& primary, bool is_recovering);
  void advance_replica(bool is_recovering);
  void advance_operation();
  void advance_recovery(bool is_overdue);
  void finish_operation(bool has_succeeded, const std::string& error);
  [[nodiscard]] bool should_probe_link(NodeIndex peer) const;
  void send_heartbeats();
  void send_steering_heartbeat();
  void advance_lease();
  void record_overloads();
  [[nodiscard]] bool is_log_overloaded() const;
  [[nodiscard]] bool should_pause_reserver() const;
  [[nodiscard]] bool awaits_second_voter() const;
  [[nodiscard]] bool awaits_third_voter() const;
  [[nodiscard]] bool awaits_own_fetch() const;
  [[nodiscard]] bool awaits_last_primary() const;
  void advance_drain();
  [[nodiscard]] std::uint32_t get_state_flags(NodeIndex peer) const;
  [[nodiscard]] bool requests_recovery() const;
  [[nodiscard]] bool is_recovery_requested() const;  // Of this node, or of one that it hears of.
  [[nodiscard]] bool is_recovering() const;
  void advance_automatic_recovery();
  // A reachable peer that requests a recovery or, with includes_relays, relays such a request.
  [[nodiscard]] std::optional<NodeIndex> find_recovering_peer(bool includes_relays) const;
  // The operator's choice for the running recovery, or kNoNode.
  [[nodiscard]] NodeIndex get_recovery_source() const;
  [[nodiscard]] Epoch start_epoch_alone();
  void send_heartbeat(NodeIndex peer, const Heartbeat& heartbeat);
  [[nodiscard]] bool is_group_empty() const;

  std::optional<std::string> request_switchover(std::optional<NodeIndex> target);
  std::optional<std::string> request_recover(std::optional<NodeIndex> source);
  void record_participants();
  void start_operation(std::optional<NodeIndex> switchover_target);
  [[nodiscard]] MemberStatus get_status() const;
  [[nodiscard]] Role get_role() const;
  [[nodiscard]] std::string_view get_forwarding_fault() const;
  [[nodiscard]] std::string explain_primary(const Primary& primary) const;
  [[nodiscard]] std::string explain_peer(const Primary& primary, NodeIndex peer) const;
  [[nodiscard]] std::string explain_replica(NodeIndex primary) const;
  [[nodiscard]] std::string explain_group(NodeIndex primary) const;
  [[nodiscard]] bool reaches_primary() const;
  // Whether this node is or follows a primary with a quorum.
  [[nodiscard]] bool has_primary() const { return primary_ ? primary_->has_quorum() : reaches_primary(); }
  // The epoch of a primary that a peer follows and that this node does not reach, or 0.
  [[nodiscard]] Epoch find_unreachable_primary_epoch() const;
  [[nodiscard]] bool has_following_peer() const;
  [[nodiscard]] std::string explain_failed_recovery() const;
  [[nodiscard]] std::string explain_waiting() const;
  [[nodiscard]] std::string explain_unreachable(NodeIndex peer) const;

  GroupContext context_;
  Membership membership_{context_};
  LogReceiver receiver_{context_, membership_};
  FailureDetector detector_{context_, membership_};
  PeerLinkMonitor link_monitor_{context_, membership_, receiver_};
  Election election_{context_, membership_, receiver_, detector_};
  AutomaticRecovery automatic_recovery_{context_, membership_, receiver_};
  ReadLease lease_{context_, membership_};
  HealthMonitor health_monitor_{context_, lease_, membership_, receiver_};
  DurabilityTracker durability_{context_, membership_};
  PriorityMonitor priority_monitor_{context_, membership_};
  LostReportDetector lost_report_detector_{context_, membership_};
  std::optional<Primary> primary_;
  std::array<std::optional<Ack>, kGroupSize> early_acks_;  // See LogReceiver::request_early_session().
  std::array<SentHeartbeat, kGroupSize> sent_heartbeats_;
  std::array<MonotonicNs, kGroupSize> overload_end_ns_{};  // A second after each peer last reported one.
  SteeringHeartbeat steering_heartbeat_;                   // The last one sent.
  MonotonicNs steering_due_ns_ = 0;
  std::array<std::uint64_t, kGroupSize> heartbeat_sequences_{};
  BatchIndex synced_batch_ = 0;  // As of the last step, with waits_for_disk.
  std::uint64_t takeover_count_ = 0;

  MonotonicNs stop_request_ns_ = kNeverNs;
  MonotonicNs fetch_wait_end_ns_ = 0;
  MonotonicNs handover_start_ns_ = 0;  // The stop's request, or the end of its wait for a fetch.
  MonotonicNs earlier_drain_ns_ = 0;   // Of the drain's timeout, used up before the last wait for a fetch.
  bool is_drain_timed_ = false;        // The last advance_drain() waited for no fetch.
  bool is_draining_ = false;
  bool is_stopping_ = false;
  std::optional<CleanStopState> clean_stop_state_;

  OperationStatus operation_;
  MonotonicNs operation_deadline_ns_ = 0;
  NodeIndex recovery_source_ = kNoNode;          // Of the last request_recover().
  Epoch max_log_epoch_ = 0;                      // Among the reachable nodes at that request.
  std::optional<Epoch> earlier_recovery_epoch_;  // As of that request. Empty once its election has begun.
  bool must_load_disk_ = false;
  std::optional<NodeIndex> restart_witness_;  // Present if that load follows a clean stop.
};

}  // namespace ftnat::group
