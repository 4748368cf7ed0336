// Runs an admin request on whichever node is the primary, and repeats it there after an election.
//
// A request for a peer takes one bulk channel:
//   to the peer:   kAdminChannelTag | the sender's node index
//   from the peer: the batch of its policy, in decimal. After a failure up to here, nothing has run
//   to the peer:   the request without "text", then "text", which may be too large to parse at each attempt,
//                  in parts, then an empty message
//   from the peer: each line of the reply, and the announcements of pending_terminations.h
//
// The request may arrive long after its client is gone. But the sender looks for that client after the peer's
// first message. So the peer describes its state before that message, and adds that to the request as
// "state_at_greeting": whatever has happened since may be newer than the request.
#pragma once

#include "admin/admin_server.h"
#include "admin/node_control.h"
#include "admin/pending_terminations.h"
#include "base/clock.h"
#include "base/threads.h"
#include "peer/blocking_channel.h"

namespace ftnat::admin {

constexpr std::uint8_t kAdminChannelTag = 3;
constexpr MonotonicNs kRequestTimeoutNs = 110 * kSecondNs;  // Less than the command line's timeout.
// A stop leaves the running requests this long to send or receive their last line.
constexpr MonotonicNs kChannelStopTimeoutNs = 250 * kMillisecondNs;

// Throws if has_client_disconnected(): an abandoned command must not undo a later one. The error is a
// NotPrimaryError, so that a peer repeats its request on the next primary.
void check_client();

// The message of an error that follows an interrupted attempt, so that it does not deny that attempt's
// effect.
std::string describe_failed_repetition(std::string_view error_message);

// Of the attempts to run one change of the policy.
struct AttemptHistory {
  // A failed attempt may have taken effect, because its node failed or an election followed it.
  bool was_interrupted = false;
  BatchIndex policy_batch = 0;  // In force before the first such attempt. 0 if it is unknown.
};

// For the primary, before `request` changes `policy`. Throws InputError if it repeats an interrupted attempt,
// and the policy has changed since: that attempt may have taken effect, and a later change may have undone
// it.
void check_repetition(const nlohmann::json& request, const nat::Policy& policy);

class RequestForwarder {
 public:
  using StateDescriber = std::function<nlohmann::json()>;

  // `handler` runs a request on this node, also for a peer.
  RequestForwarder(NodeControl& node, AdminHandler handler, StateDescriber describe_state,
                   const Clock& clock = kSystemClock);
  // Waits for the peers' running requests; see begin_stop().
  ~RequestForwarder();

  // For any admin thread. Repeats `request` after each NotPrimaryError, with its "limit" reduced by the lines
  // written, until one epoch has refused it for 3 s or it has written no line for kRequestTimeoutNs. With
  // is_read_only, this node runs it if it forwards, and it is not repeated after its first line. If the node
  // that runs it fails, a reload or a termination is repeated too, and any other request throws
  // std::runtime_error.
  // check_request() throws if the request is obsolete. It is called before each attempt, and again after a
  // peer's first message. With `history`, a repetition has what check_repetition() needs.
  nlohmann::json run_request(nlohmann::json request, bool is_read_only, const AdminLineSink& write_line,
                             const std::function<void()>& check_request = check_client,
                             AttemptHistory* history = nullptr);
  // One attempt on `peer`, which sets *policy_batch to that of the peer's first message.
  nlohmann::json send_request(NodeIndex peer, nlohmann::json request, const AdminLineSink& write_line,
                              MonotonicNs timeout_ns = kRequestTimeoutNs,
                              PendingTerminations* terminations = nullptr,
                              const std::stop_token& stop_token = {},
                              const std::function<void()>& check_request = check_client,
                              BatchIndex* policy_batch = nullptr);
  // Refuses the peers' new requests, and ends the waits of their running ones. After kChannelStopTimeoutNs,
  // no channel waits or carries a listing any more.
  void begin_stop();
  [[nodiscard]] bool is_stopping() const { return stop_deadline_ns_.get() != 0; }

 private:
  // The channel may be silent for the whole time of a request, while `peer` answers heartbeats. Once the
  // client is gone, a group::BulkTimeout applies.
  peer::BlockingBulkChannel wrap_channel(std::unique_ptr<group::BulkChannel> channel, NodeIndex peer,
                                         MonotonicNs timeout_ns = kRequestTimeoutNs,
                                         const std::stop_token& stop_token = {});
  // Throws NotPrimaryError once kChannelStopTimeoutNs has passed since begin_stop().
  void check_stop_deadline() const;
  [[nodiscard]] BatchIndex get_policy_batch() const;
  void serve_request(std::unique_ptr<group::BulkChannel> channel, NodeIndex peer);

  NodeControl& node_;
  const AdminHandler handler_;
  const StateDescriber describe_state_;
  const Clock& clock_;                            // For run_request() and the stop.
  Relaxed<MonotonicNs> stop_deadline_ns_;         // 0 until begin_stop().
  std::vector<std::future<void>> peer_requests_;  // Owned by the bulk thread.
};

}  // namespace ftnat::admin
