// The replica's end of log replication: stores and acknowledges batches. If the primary cannot extend
// the log, it truncates the log or fetches a snapshot. After a recovery, a fetch may keep the loaded rows.
//
// A session is one unbroken run of batches. The replica starts one whenever it has a new primary or has
// missed a batch. The primary's heartbeat answers whether it streams from the replica's position.
#pragma once

#include "group/membership.h"

namespace ftnat::group {

class LogReceiver {
 public:
  LogReceiver(GroupContext& context, Membership& membership) : context_(context), membership_(membership) {}

  // Follows `primary` in the adopted epoch, or nobody. Must be called as soon as that epoch rises.
  void follow_primary(std::optional<NodeIndex> primary);
  // After a vote for `candidate` in the adopted epoch: requests a session at once, so that the winner's first
  // batch need not wait a round trip for that request.
  void request_early_session(NodeIndex candidate);
  // Acts on the primary's heartbeat and on the state's status.
  void advance_session();
  // While the log is frozen, batches are discarded. A new session then asks for them again.
  void set_frozen(bool is_frozen);
  // For a stop: a voter no longer discards a state that it can save, only because it is behind.
  void keep_state() { keeps_state_ = true; }
  void handle_padding(NodeIndex peer);
  void handle_batches(NodeIndex peer, const BatchesHeader& header, Bytes batches);
  // Sends one Ack for all that was stored since the last call. Returns whether there was any.
  bool acknowledge_batches();

  [[nodiscard]] std::optional<NodeIndex> get_primary() const { return primary_; }
  // The total size of the batches that this process has received.
  [[nodiscard]] std::uint64_t get_received_bytes() const { return received_bytes_; }
  // The end of the log, or, until a fetch completes, of the log that it replaces.
  [[nodiscard]] LogPosition get_vote_position() const;
  [[nodiscard]] bool is_fetching() const { return discarded_position_.has_value(); }
  // Whether it waits for StateHost::fetch_log_tail(), or for the state that this has started.
  [[nodiscard]] bool takes_tail() const { return takes_tail_; }
  [[nodiscard]] bool is_ready() const {
    return !is_fetching() && context_.host.get_state_status() == StateStatus::kReady;
  }
  // Whether this node is a fetching voter whose disk still has the state of its vote position: that of its
  // last clean stop. Nothing is written to the disk before a commit.
  [[nodiscard]] bool has_state_on_disk() const;
  // Whether this node is a voter that has discarded a log, and whose fetch from this epoch's primary has
  // failed. Before the first commit, a slow fetch counts too.
  [[nodiscard]] bool has_failed_fetch() const;
  // Whether a batch from `peer` would be stored, and its Ack would count.
  [[nodiscard]] bool awaits_log(NodeIndex peer) const {
    return primary_ == peer && session_ != 0 && is_storing();
  }
  // The primary's answer to the current session.
  [[nodiscard]] SessionState get_session_state() const;

 private:
  struct EarlySession {
    NodeIndex candidate = kNoNode;
    std::uint64_t candidate_nonce = 0;
    Ack request;
    bool has_full_packet = false;
  };

  [[nodiscard]] bool has_early_session(NodeIndex primary) const;
  void start_session();
  void suspend_session(std::size_t refused_bytes);
  void repeat_request();
  void truncate_log(LogPosition shared_limit);
  void fetch_snapshot(NodeIndex primary);
  [[nodiscard]] bool may_keep_loaded_state(const log::History& history) const;
  [[nodiscard]] bool needs_snapshot() const;
  [[nodiscard]] bool is_storing() const;
  [[nodiscard]] bool has_other_replica_failed_fetch(NodeIndex primary) const;

  GroupContext& context_;
  Membership& membership_;
  std::optional<NodeIndex> primary_;
  Epoch epoch_ = 0;
  std::uint64_t session_ = 0;  // 0: suspended, after a batch that was missing, malformed or did not fit.
  std::optional<EarlySession> early_session_;  // Until this node follows a primary.
  bool is_snapshot_requested_ = false;         // In this session.
  bool has_full_packet_ = false;               // From the primary, in this session.
  std::size_t refused_bytes_ = 0;              // Of the batch that did not fit.
  bool is_log_unusable_ = false;  // It diverges from the primary's before any batch that can be truncated.
  bool is_frozen_ = false;
  bool keeps_state_ = false;
  bool takes_tail_ = false;
  bool is_ack_due_ = false;
  bool has_stored_batches_ = false;
  bool was_storing_ = false;         // As of the last Ack.
  MonotonicNs next_request_ns_ = 0;  // When an unanswered or suspended session is requested again.
  std::optional<LogPosition> catch_up_position_;  // A joining node is a voter once it has stored this.
  std::optional<LogPosition> discarded_position_;
  std::uint64_t received_bytes_ = 0;
  MonotonicNs next_fetch_ns_ = 0;
  std::optional<MonotonicNs> tail_failure_ns_;  // A fetch waits for an answer to a later heartbeat.
  NodeIndex fetch_source_ = kNoNode;            // Of the last fetch.
  Epoch fetch_epoch_ = 0;                       // In which the last fetch began.
  Epoch failed_fetch_epoch_ = 0;                // In which a fetch last failed. 0 once one has completed.
  bool is_disk_outdated_ = false;  // A discarded state had commits of this run, or was not a voter's.
};

}  // namespace ftnat::group
