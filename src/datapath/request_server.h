// The part of a worker that changes the state, and so runs only on the primary: its own requests and those of
// the other nodes' workers (datapath/messages.h), expiry, and the reservations of idle subscribers.
//
// An answer takes effect when its batch is released. That includes a refusal, so a primary that was deposed
// without knowing it refuses nothing. An answer to another node is a log record. One to this worker stays in
// memory, since the two cannot fail apart.
//
// A request that has waited, here or on its way, for longer than the hold limit is *expired*: its holder has
// dropped the frame. It is neither run nor answered, and no frame with a request leaves without an answer.
#pragma once

#include <deque>
#include <map>

#include "base/overload_detector.h"
#include "base/ring_queue.h"
#include "datapath/disk_wait_queue.h"
#include "datapath/expiry_pause.h"
#include "datapath/late_count_filter.h"
#include "datapath/messages.h"
#include "datapath/reset_times.h"
#include "datapath/worker_environment.h"
#include "nat/pool/idle_reserver.h"
#include "nat/state/sweeper.h"
#include "nat/translate/host_binder.h"

namespace ftnat::datapath {

class RequestClient;

// By the burst that a step has received. Background work yields to packets, until the sweeper is late.
enum class WorkerLoad : std::uint8_t {
  kLight,
  kBusy,     // Expiry reads only a few of the rows that a takeover left unscheduled.
  kBacklog,  // More frames wait. Expiry and the idle reservations pause.
};

class RequestServer {
 public:
  RequestServer(const WorkerEnvironment& environment, nat::IdentificationTable& identifications,
                ResetTimes& reset_times, std::size_t worker_index);

  // The kPackets, kCounts and kTaggedParts messages that have not run yet.
  [[nodiscard]] MessageQueue& get_backlog() { return backlog_; }
  // Whether run_step() could have anything to do.
  [[nodiscard]] bool is_active() const { return is_writing_ || permission_.get_writable_epoch() != 0; }
  // Call it within a burst of the WorkerGate. Returns whether there was work.
  bool run_step(MonotonicNs now_ns, WorkerLoad load);
  // The part of run_step() that serves requests. Returns whether it ran any.
  bool run_waiting_requests(GroupTimeMs now_ms) { return run_disk_waits(now_ms) || run_backlog(now_ms); }
  // Passes the released answers to this worker's own requests to `client`. Returns whether there were any.
  bool deliver_own_answers(RequestClient& client);
  // `epoch` has begun, or its link was reset. Settles what earlier epochs have left.
  void handle_epoch(Epoch epoch, const EpochNotice& notice, RequestClient& client);
  [[nodiscard]] bool has_waiting_requests() const { return !backlog_.is_empty() || !disk_waits_.is_empty(); }

  [[nodiscard]] bool refuses_connections() const { return is_writing_ && refuses_connections_; }
  [[nodiscard]] nat::Executor& get_executor() { return executor_; }
  // Any thread may read the counters of these three.
  [[nodiscard]] const nat::Executor& get_executor() const { return executor_; }
  [[nodiscard]] std::uint64_t get_remote_request_count() const { return remote_request_count_.get(); }
  // The messages, from any node, that had a request or a traffic count of an outbound packet.
  [[nodiscard]] std::uint64_t get_outbound_message_count() const { return outbound_message_count_.get(); }

 private:
  // The first run_step() that found backlog_'s messages up to end_offset, which counts the popped bytes too.
  struct BacklogArrival {
    std::uint64_t end_offset;
    MonotonicNs time_ns;
  };
  // What a holder has had run in this epoch.
  struct HolderProgress {
    std::optional<RequestSequence> last_request_sequence;
    std::optional<RequestSequence> last_count_sequence;
    // From its last kTaggedParts, which was about the counts with tagged_sequence.
    std::optional<BatchIndex> count_batch;
    RequestSequence tagged_sequence = 0;
  };

  [[nodiscard]] bool has_space();
  // Each of these three returns whether there was work.
  bool run_background_work(GroupTimeMs now_ms, WorkerLoad load);
  bool run_disk_waits(GroupTimeMs now_ms);
  bool run_backlog(GroupTimeMs now_ms);
  void run_packets(const MessageHeader& header, Bytes body, std::optional<RequestSequence>& last_sequence,
                   GroupTimeMs now_ms);
  // For the first nat::kPrefetchGroupSize of them.
  void prefetch_requests(std::span<const Request> requests);
  // Replaces each bound host in requests_ with its ID, so that the RecordGroup can take the request.
  void pin_hosts();
  // These two are for an element of requests_.
  [[nodiscard]] Ipv6Address get_host(const Request& request) const;
  [[nodiscard]] packet::FlowKey get_key(const Request& request) const;
  // For a report of the SegmentVerifier.
  [[nodiscard]] bool may_follow_reset(const Request& request) const;
  void record_backlog_arrival();
  // Of backlog_'s first message, which has `header`. It is not before the arrival of its frames at their
  // holder.
  [[nodiscard]] MonotonicNs find_first_arrival_ns(const MessageHeader& header, GroupTimeMs now_ms) const;
  [[nodiscard]] bool may_expire(const Request& request, GroupTimeMs now_ms) const;
  // Runs and answers requests_, unless they are expired.
  void run_requests(const Holder& holder, MonotonicNs arrival_ns, GroupTimeMs now_ms);
  // For one that the RecordGroup does not take. Returns the batch that its answer needs, or 0.
  BatchIndex run_request(const Holder& holder, const Request& request, std::uint32_t predicted_slot,
                         MonotonicNs arrival_ns, GroupTimeMs now_ms);
  // For an element of requests_. Returns false if it may not wait.
  bool add_disk_wait(DiskWait wait, BatchIndex required_batch);
  void run_counts(const MessageHeader& header, Bytes entries, const HolderProgress& progress,
                  GroupTimeMs now_ms);
  void add_answer(RequestSequence sequence, const nat::Route& route);
  // Gives answers_ a batch at or after `dependency` that was open after their requests arrived. `record`, if
  // it is not empty, enters the same batch.
  void log_answers(const Holder& holder, Bytes record, BatchIndex dependency);
  void keep_own_answers(BatchIndex batch);
  bool deliver_answers_up_to(BatchIndex batch, RequestClient& client);

  const NodeIndex self_;
  const bool waits_for_disk_;
  const MonotonicNs hold_limit_ns_;
  const EmitPermission& permission_;
  const GroupClock& group_clock_;
  nat::IdentificationTable& identifications_;
  ResetTimes& reset_times_;
  // For each node half of a HoldQueue, so that slow disks leave room for the other requests.
  DiskWaitQueue disk_waits_;
  nat::Executor executor_;
  nat::Sweeper sweeper_;
  ExpiryPause expiry_pause_;
  nat::IdleReserver reserver_;
  nat::TransactionPrefetcher prefetcher_{executor_.get_state(), executor_.get_writer()};
  nat::RecordGroup records_{executor_};
  LateCountFilter late_counts_;
  Counter remote_request_count_;
  Counter outbound_message_count_;

  Epoch epoch_ = 0;
  bool has_previous_epoch_ = false;
  bool is_writing_ = false;             // As of the last run_step().
  MonotonicNs step_ns_ = 0;             // Likewise.
  MonotonicNs step_group_time_ns_ = 0;  // Likewise.
  bool awaits_release_ = false;         // Likewise. No batch has been released for a read lease.
  GroupTimeMs trimmed_ms_ = 0;
  MessageQueue backlog_;
  std::deque<BacklogArrival> backlog_arrivals_;
  OverloadDetector detector_;
  bool refuses_connections_ = false;
  bool is_overloaded_ = false;
  std::map<std::pair<std::uint64_t, std::uint16_t>, HolderProgress> holders_;  // By node ID and worker.
  // The answers to this worker's requests, as a message for each element of own_answer_batches_.
  MessageQueue own_answers_;
  RingQueue<BatchIndex> own_answer_batches_;
  std::vector<Request> requests_;
  // A request with RouteRequest::kHasHost has the index of its element as its key's local address.
  std::vector<Ipv6Address> hosts_;
  std::vector<nat::HostPin> pins_;  // Of hosts_, during run_requests().
  std::vector<Answer> answers_;
};

}  // namespace ftnat::datapath
