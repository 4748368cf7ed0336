// The link task's part in requests (datapath/messages.h). It sends the workers' requests to the primary,
// passes those of other nodes to the workers, and reads the answers from the log. No call blocks.
//
// Requests go to the owner of the epoch of the last released batch. A worker thus has every answer of the
// earlier epochs before it repeats a request to a new primary.
//
// Fragment reports go to both peers in any role, and are discarded wherever a queue is full. Each
// message of reports ends with a released LogPosition, which 0.5.0 neither sends nor reads. The receiver
// counts the fragments under that batch (datapath/late_count_filter.h) until it has released a later one.
#pragma once

#include "datapath/worker_pool.h"

namespace ftnat::datapath {

class RequestRelay {
 public:
  RequestRelay(const WorkerEnvironment& environment, WorkerPool& workers, const log::BatchLog& log);

  // Call it at each commit, since the log may evict a committed batch before its release.
  void read_answers(BatchIndex committed_batch);
  // Does what is due, with the log released up to released_batch. Returns whether it passed a message on.
  bool relay_messages(BatchIndex released_batch);
  // See group::StateHost for these three.
  void handle_requests(NodeIndex peer, Bytes messages);
  void handle_fragment_reports(NodeIndex peer, Bytes reports);
  void handle_connection_reset(NodeIndex peer);
  // The log was emptied.
  void skip_to_log_end();

 private:
  // By node ID and worker.
  using CountSequences = std::map<std::pair<std::uint64_t, std::uint16_t>, RequestSequence>;

  struct CommittedBatch {
    LogPosition position;
    std::size_t message_count = 0;  // In unreleased_answers_.
  };

  void read_answer_record(Bytes record, CommittedBatch& committed);
  // For counts that may be a duplicate: whether the log proves that they are none.
  [[nodiscard]] bool are_counts_new(const MessageHeader& header) const;
  // For counts that may be a duplicate: sets may_be_duplicate to the distance to the earliest epoch that may
  // have logged them, or to UINT16_MAX if that does not fit.
  [[nodiscard]] MessageHeader add_epoch_distance(MessageHeader header) const;
  void release_answers(BatchIndex released_batch);
  // Makes the workers repeat their requests in `epoch`, and discards what they have sent so far.
  void restart_requests(Epoch epoch);
  // Returns whether the worker got messages.
  bool publish_inbox(std::size_t index);
  bool send_requests();
  void send_reports(LogPosition released_position);
  MessageQueue& get_inbox(std::size_t worker) {
    return workers_.get_worker(worker).get_inbox().get_unpublished();
  }

  const NodeIndex self_;
  const EmitPermission& permission_;
  group::PeerNetwork& network_;
  WorkerPool& workers_;
  const log::BatchLog& log_;
  BatchIndex read_batch_;
  LogPosition released_position_;  // The workers have been sent the answers up to here.
  std::deque<CommittedBatch> unreleased_batches_;
  MessageQueue unreleased_answers_;
  // No committed batch has later counts of these holders. The batches of written_epoch_ are not read, so
  // received_sequences_ stands in for them at its end.
  CountSequences count_sequences_;
  CountSequences received_sequences_;
  Epoch last_unread_epoch_;        // A holder without an entry has no counts in any later epoch.
  Epoch first_skipped_epoch_ = 0;  // To which this node sent its requests before it first skipped batches.
  Epoch read_epoch_ = 0;           // Of read_batch_.
  Epoch written_epoch_ = 0;        // The last one in which this process has run requests.
  Epoch epoch_ = 0;
  std::uint32_t generation_ = 0;
  MessageQueue unsent_requests_;
  // By peer. They wait while its connection is full or absent.
  std::map<NodeIndex, std::vector<std::uint8_t>> unsent_reports_{{(self_ + 1) % kGroupSize, {}},
                                                                 {(self_ + 2) % kGroupSize, {}}};
  LogPosition reported_position_;         // The latest that a message of reports has ended with.
  std::size_t report_message_count_ = 0;  // The workers share one FragmentCache, and take turns.
  // A later request of the same connection must not overtake one that was discarded.
  std::array<bool, kGroupSize> discards_requests_{};
};

}  // namespace ftnat::datapath
