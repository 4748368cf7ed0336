// Suspects a peer that has answered no heartbeat for the election timeout, or somewhat less if the round trip
// is long, and chooses that timeout.
//
// The timeout is for liveness alone, and a wrong suspicion costs one election. So by default it is as short
// as the measured gaps between answers allow: it grows with each gap that a somewhat longer timeout would
// have covered, and otherwise decays (journal/election-timeout.md). Each peer has its own, so that a busy
// replica, such as one that is loading its state, does not delay the replacement of the primary.
#pragma once

#include "group/membership.h"

namespace ftnat::group {

class FailureDetector {
 public:
  FailureDetector(GroupContext& context, const Membership& membership);

  // Reads the latest heartbeats, and sets the context's election timeouts and heartbeat interval.
  void update_suspicions();
  [[nodiscard]] bool is_suspected(NodeIndex peer) const { return peers_[peer].is_suspected; }
  // The election timeout for `peer`, which the heartbeats tell it.
  [[nodiscard]] MonotonicNs get_timeout_ns(NodeIndex peer) const { return peers_[peer].election_timeout_ns; }
  // The time since the start, without the time in which this thread was late and could have heard nothing.
  [[nodiscard]] MonotonicNs get_listening_ns() const { return listening_ns_; }
  // The part of that time since `peer` last answered.
  [[nodiscard]] MonotonicNs get_unanswered_ns(NodeIndex peer) const {
    return listening_ns_ - peers_[peer].answer_ns.value_or(listening_ns_);
  }
  // The silence after which the network should take this node's traffic away.
  [[nodiscard]] MonotonicNs get_steering_timeout_ns() const;

 private:
  struct Peer {
    MonotonicNs echo_sent_ns = 0;
    std::optional<MonotonicNs> answer_ns;              // When echo_sent_ns last rose, in listening time.
    MonotonicNs round_trip_ns = 100 * kMicrosecondNs;  // A running median.
    MonotonicNs gap_timeout_ns = 0;                    // The adaptive timeout, without the round trip.
    MonotonicNs election_timeout_ns = 0;
    MonotonicNs suspicion_timeout_ns = 0;  // The election timeout, less most of a long round trip.
    bool is_suspected = true;
  };

  void handle_answer(Peer& peer, MonotonicNs echo_sent_ns);
  [[nodiscard]] bool is_absent(NodeIndex index) const;
  void update_timeout();

  GroupContext& context_;
  const Membership& membership_;
  std::array<Peer, kGroupSize> peers_;
  MonotonicNs updated_ns_ = 0;
  MonotonicNs listening_ns_ = 0;
};

}  // namespace ftnat::group
