// The primary's end of log replication: group commit, one stream of batches for each replica, and the commit
// index. A batch of this epoch, and with it every earlier batch, is committed once either replica stores it.
#pragma once

#include "group/membership.h"

namespace ftnat::group {

class LogSender {
 public:
  LogSender(GroupContext& context, const Membership& membership, Epoch epoch)
      : context_(context), membership_(membership), epoch_(epoch) {}

  void handle_ack(NodeIndex peer, const Ack& ack);
  void end_session(NodeIndex peer) { replicas_[peer] = {}; }
  // Requests have arrived from `peer`, and the host is about to log their answers.
  void expect_answers(NodeIndex peer);
  // A heartbeat has just been sent to `peer`. It wakes that node, so a message is cheap now.
  void record_heartbeat(NodeIndex peer) { replicas_[peer].heartbeat_ns = context_.now_ns; }
  // Each returns whether it did anything.
  bool seal_batch_if_due();
  bool send_batches(bool is_handing_over);
  // Finds the replicas that lag, and resets the connections that are stalled.
  void check_replicas();
  void fill_announcement(NodeIndex peer, Announcement& state) const;

  // See Member.
  [[nodiscard]] bool is_collecting_batch() const { return is_collecting_batch_; }
  // Whether a batch of this epoch is committed.
  [[nodiscard]] bool is_epoch_committed() const { return is_epoch_committed_; }
  // Whether `peer` is reachable, has stored all that was sealed a peer timeout ago, and has no slow link.
  [[nodiscard]] bool is_caught_up(NodeIndex peer) const;
  // Whether `peer` is told to discard its state, which its heartbeats show only a round trip later.
  [[nodiscard]] bool needs_snapshot(NodeIndex peer) const {
    return replicas_[peer].state == SessionState::kNeedsSnapshot;
  }
  // Whether `peer` has recently fallen behind although it answered heartbeats and could store batches.
  [[nodiscard]] bool has_slow_link(NodeIndex peer) const {
    return context_.now_ns < link_health_[peer].slow_end_ns;
  }
  // Whether `peer` has refused a batch, as when its log is full, and has not been up to date since.
  [[nodiscard]] bool has_refused_batch(NodeIndex peer) const { return link_health_[peer].has_refused_batch; }
  // Whether a policy batch that `batch` does not include may still be in transit on a link that works.
  [[nodiscard]] bool is_policy_in_transit(BatchIndex batch) const {
    return batch < policy_batch_ && context_.running_ns < policy_transit_end_ns_;
  }
  // Whether a policy batch that could delay the heartbeats is about to be sealed, or is still in transit to a
  // replica. The link thread copies, checks and encrypts it in one step, and it then fills the link's queue.
  [[nodiscard]] bool carries_large_batch() const;
  [[nodiscard]] bool has_stored_log(NodeIndex peer) const;
  [[nodiscard]] std::uint64_t count_missing_batches(NodeIndex peer) const {
    return (context_.log.get_position().batch - replicas_[peer].received_batch).get_value();
  }

 private:
  // How soon a replica gets a batch. A message costs both ends far more than its bytes do.
  enum class Urgency : std::uint8_t {
    kImmediate,  // Its Ack commits the batch.
    kPrompt,     // It waits for the batch.
    kLazy,       // It needs the batch only if the other replica fails.
  };

  struct ReplicaProgress {
    std::uint64_t session = 0;
    std::uint64_t nonce = 0;
    SessionState state = SessionState::kNone;
    bool is_stored = false;    // The last Ack counts toward commit.
    LogPosition shared_limit;  // With kNeedsTruncation.
    BatchIndex sent_batch = 0;
    BatchIndex received_batch = 0;
    MonotonicNs sent_ns = 0;
    MonotonicNs heartbeat_ns = 0;
    MonotonicNs prompt_end_ns = 0;     // Until then, its packets may wait for its log.
    bool has_backlog = false;          // The last send left batches out.
    bool is_blocked = false;           // The last send failed.
    MonotonicNs stalled_since_ns = 0;  // 0 after progress.
    MonotonicNs long_message_ns = 0;   // When it last sent a message that fills a packet.
  };

  // The health of the link to one replica. Unlike its ReplicaProgress, it is kept when the connection is
  // reset.
  struct LinkHealth {
    std::uint64_t nonce = 0;
    bool was_up_to_date = false;  // At the last check.
    bool has_refused_batch = false;
    MonotonicNs slow_end_ns = 0;
  };

  [[nodiscard]] MonotonicNs get_seal_interval_ns() const;
  // Whether no replica has confirmed yet that it expects the pending large batch.
  bool awaits_large_batch_echo();
  void record_policy_batch();
  void update_link_health(NodeIndex peer);
  void send_padding_if_due(NodeIndex peer);
  [[nodiscard]] bool is_up_to_date(NodeIndex peer) const;
  void start_session(ReplicaProgress& replica, const Ack& ack);
  [[nodiscard]] MonotonicNs get_send_time_ns(const ReplicaProgress& replica, Urgency urgency) const;
  bool send_batches(NodeIndex peer, Urgency urgency);
  [[nodiscard]] Bytes get_adjacent_batches(BatchIndex& last_batch) const;

  GroupContext& context_;
  const Membership& membership_;
  const Epoch epoch_;
  std::array<ReplicaProgress, kGroupSize> replicas_;
  std::array<LinkHealth, kGroupSize> link_health_;
  BatchIndex policy_batch_ = 0;
  MonotonicNs policy_transit_end_ns_ = 0;  // In GroupContext::running_ns.
  bool is_policy_large_ = false;
  std::optional<MonotonicNs> large_batch_notice_ns_;  // Since then, the heartbeats announce a pending one.
  std::size_t fastest_peer_index_ = 0;  // In context_.peers: the replica whose Ack committed last.
  bool is_epoch_committed_ = false;
  MonotonicNs sealed_ns_ = 0;
  MonotonicNs commit_wait_start_ns_ = 0;  // Since then, a batch has been uncommitted and none has committed.
  MonotonicNs answers_due_ns_ = 0;
  bool has_new_requests_ = false;
  bool is_collecting_batch_ = false;
  MonotonicNs next_sample_ns_ = 0;
  BatchIndex sampled_batch_ = 0;  // The log's last batch at the latest sample.
  BatchIndex overdue_batch_ = 0;  // The previous sample. A replica that lacks this batch is not up to date.
};

}  // namespace ftnat::group
