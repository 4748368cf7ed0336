// Judges whether the links to this node could carry the log, as each may have to after a takeover.
//
// Heartbeats are too small, and too easily repeated, to show a low MTU or a blocked stream. So each replica
// sends the other a numbered full packet at a fixed interval, on their message connection. Its heartbeats
// have the last number, so the receiver knows which probes are overdue. Gaps in the heartbeats show packet
// loss.
#pragma once

#include "group/membership.h"

namespace ftnat::group {

class PeerLinkMonitor {
 public:
  PeerLinkMonitor(GroupContext& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  void count_heartbeat(NodeIndex peer, const Heartbeat& heartbeat);
  void handle_padding(NodeIndex peer, std::uint64_t probe_number);
  void handle_connection_reset(NodeIndex peer) { links_[peer].sent_ns.reset(); }
  // Sends the probe that is due, and judges the received ones. `primary` is the one that this node follows.
  // While it is suspected, a probe is due with each heartbeat. Sets GroupContext::has_recent_probe.
  void advance(std::optional<NodeIndex> primary, bool is_suspected);

  void fill_heartbeat(NodeIndex peer, Heartbeat& heartbeat) const {
    heartbeat.probe_number = links_[peer].sent_number;
    heartbeat.echo_probe_number = links_[peer].reception.received_number;
  }

  // Whether `peer` answers, and none of its probes is overdue, or recently was while its heartbeats passed.
  [[nodiscard]] bool can_carry_log(NodeIndex peer) const;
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
    std::uint64_t heartbeat_sequence = 0;
    int heartbeat_count = 0;  // These two are of the current window.
    int gap_count = 0;
  };
  struct Link {
    std::uint64_t sent_number = 0;
    std::optional<MonotonicNs> sent_ns;
    bool was_queued = false;  // The network has accepted the last probe.
    Reception reception;
  };

  void send_probe_if_due(NodeIndex peer, MonotonicNs interval_ns);
  void update_reception(NodeIndex peer);

  GroupContext& context_;
  const Membership& membership_;
  std::array<Link, kGroupSize> links_;
  MonotonicNs lossy_end_ns_ = 0;
};

}  // namespace ftnat::group
