// Judges whether the links to this node could carry the log, as each may have to after a takeover.
//
// Heartbeats are too small, and too easily repeated, to show a low MTU or a blocked stream. So each replica
// sends the other a numbered full packet at a fixed interval, on their message connection. Its heartbeats
// have the last number, so the receiver knows which probes are overdue. Gaps in the heartbeats show packet
// loss. Further probes test the bandwidth (group/rate_probe.h).
#pragma once

#include "group/lag_detector.h"
#include "group/log_receiver.h"
#include "group/queue_detector.h"
#include "group/rate_probe.h"
#include "group/retransmission_monitor.h"

namespace ftnat::group {

class PeerLinkMonitor {
 public:
  PeerLinkMonitor(GroupContext& context, const Membership& membership, const LogReceiver& receiver)
      : context_(context), membership_(membership), receiver_(receiver) {}

  void count_heartbeat(NodeIndex peer, const Heartbeat& heartbeat);
  void handle_padding(NodeIndex peer, std::uint64_t probe_number);
  void handle_connection_reset(NodeIndex peer);
  // Sends the probes that are due, and judges the received ones. While the primary is suspected, a probe is
  // due with each heartbeat. Sets GroupContext::has_recent_probe.
  void advance(bool is_suspected);

  void fill_heartbeat(NodeIndex peer, Heartbeat& heartbeat) const {
    heartbeat.probe_number = links_[peer].sent_number;
    heartbeat.echo_probe_number = links_[peer].reception.received_number;
  }

  // Whether `peer` answers, and none of its probes is overdue, or recently was while its heartbeats passed.
  [[nodiscard]] bool can_carry_log(NodeIndex peer) const;
  // Whether the link to `peer` has recently been slower than the log.
  [[nodiscard]] bool lacks_bandwidth(NodeIndex peer) const {
    return links_[peer].rate_probe.is_link_slow(context_.running_ns) ||
           context_.running_ns < links_[peer].slow_log_end_ns;
  }
  // The primary passes LogSender::has_slow_link() in each step. Its last verdict outlives its role, since the
  // next primary has none until its own log is late.
  void record_log_speed(NodeIndex peer, bool is_slow) {
    links_[peer].slow_log_end_ns = is_slow ? context_.running_ns + 2 * kSlowLinkHoldNs : 0;
  }
  // Whether the log reaches this node late, so that the other replica must send it no train.
  [[nodiscard]] bool is_log_late() const { return is_log_late_; }
  // Whether a connection from this node keeps losing over 5% of its segments.
  [[nodiscard]] bool has_lossy_connection() const {
    return std::ranges::any_of(links_, [](const Link& link) { return link.retransmissions.is_lossy(); });
  }
  // Whether about 5% or more of a peer's heartbeats have recently been lost, each in a gap of its own.
  [[nodiscard]] bool has_lossy_link() const { return context_.running_ns < lossy_end_ns_; }

 private:
  // Of one incarnation of the peer. All times here are in GroupContext::running_ns.
  struct Reception {
    std::uint64_t nonce = 0;
    std::uint64_t received_number = 0;
    std::uint64_t awaited_number = 0;
    MonotonicNs awaited_since_ns = 0;
    MonotonicNs slow_end_ns = 0;
    bool is_overdue = false;
    std::optional<MonotonicNs> received_ns;
    MonotonicNs echo_sent_ns = 0;  // Of its last heartbeat.
    MonotonicNs echo_ns = 0;       // When that last changed.
    std::uint64_t heartbeat_sequence = 0;
    std::vector<std::uint64_t> gap_sequences;  // Of the recent heartbeats that followed a gap.
  };
  struct Link {
    std::uint64_t sent_number = 0;
    std::optional<MonotonicNs> sent_ns;
    bool was_queued = false;  // The network has accepted the last probe.
    MonotonicNs slow_log_end_ns = 0;
    Reception reception;
    RateProbe rate_probe;
    QueueDetector queue;
    RetransmissionMonitor retransmissions;
  };

  void send_probe_if_due(NodeIndex peer, MonotonicNs interval_ns);
  bool send_probe(NodeIndex peer, std::uint64_t number);
  void advance_rate_probe(NodeIndex peer, bool may_send);
  void update_log_delay();
  void update_reception(NodeIndex peer);

  GroupContext& context_;
  const Membership& membership_;
  const LogReceiver& receiver_;
  std::array<Link, kGroupSize> links_;
  MonotonicNs lossy_end_ns_ = 0;
  MonotonicNs next_sample_ns_ = 0;
  LagDetector log_lag_;
  bool is_log_late_ = false;
};

}  // namespace ftnat::group
