#include "group/peer_link_monitor.h"

namespace ftnat::group {
namespace {

constexpr std::uint64_t kLossWindowHeartbeatCount = 256;
constexpr std::size_t kMinLossyGapCount = 12;
// Until then only one probe is in flight, so that probes do not fill a slow link.
constexpr MonotonicNs kProbeRetryNs = kSecondNs;
constexpr MonotonicNs kLossProbeIntervalNs = 4 * kMillisecondNs;

}  // namespace

// A cut is one gap, and a heartbeat that was only overtaken closes its gap.
void PeerLinkMonitor::count_heartbeat(NodeIndex peer, const Heartbeat& heartbeat) {
  Reception& reception = links_[peer].reception;
  if (heartbeat.state.incarnations[peer].nonce != reception.nonce) return;
  std::vector<std::uint64_t>& gaps = reception.gap_sequences;
  if (heartbeat.sequence > reception.heartbeat_sequence + 1) gaps.push_back(heartbeat.sequence);
  if (heartbeat.sequence < reception.heartbeat_sequence && !gaps.empty()) gaps.pop_back();
  reception.heartbeat_sequence = std::max(reception.heartbeat_sequence, heartbeat.sequence);
  std::erase_if(gaps, [&](std::uint64_t sequence) {
    return sequence + kLossWindowHeartbeatCount <= reception.heartbeat_sequence;
  });
  // Half as many keep a link lossy, or one window below the mean would outlast the hold time.
  if (gaps.size() < kMinLossyGapCount / (has_lossy_link() ? 2 : 1)) return;
  lossy_end_ns_ = context_.running_ns + kSlowLinkHoldNs;
  gaps.clear();
}

void PeerLinkMonitor::handle_padding(NodeIndex peer, std::uint64_t probe_number) {
  if (probe_number == 0) return;
  update_reception(peer);
  links_[peer].reception.received_number = probe_number;
  links_[peer].reception.received_ns = context_.running_ns;
}

void PeerLinkMonitor::handle_connection_reset(NodeIndex peer) {
  links_[peer].sent_ns.reset();
  links_[peer].rate_probe.cancel_train();
}

// A short queue drops the log's packets, and a long one delays the primary's heartbeats with them.
void PeerLinkMonitor::update_log_delay() {
  const std::optional<NodeIndex> primary = receiver_.get_primary();
  if (!primary) return;
  const Heartbeat& heartbeat = membership_.get_heartbeat(*primary);
  const MonotonicNs limit_ns = context_.get_peer_timeout_ns() / 8 + context_.distant_round_trip_ns;
  log_lag_.update_lag(context_.log.get_position().batch, heartbeat.position.batch, context_.running_ns,
                      limit_ns);
  QueueDetector& queue = links_[*primary].queue;
  if (membership_.has_echo(*primary)) queue.add_echo(heartbeat.echo_sent_ns, context_.now_ns);
  is_log_late_ = queue.has_queue() || log_lag_.is_lagging() ||
                 context_.polled_ns - heartbeat.echo_sent_ns > limit_ns + 2 * context_.heartbeat_interval_ns;
}

void PeerLinkMonitor::advance(bool is_suspected) {
  if (context_.running_ns >= next_sample_ns_) {
    next_sample_ns_ = context_.running_ns + RetransmissionMonitor::kSampleIntervalNs;
    for (const NodeIndex peer : context_.peers)
      links_[peer].retransmissions.add_sample(context_.network.get_segment_counts(peer));
  }
  update_log_delay();
  const std::optional<NodeIndex> primary = receiver_.get_primary();
  for (const NodeIndex peer : context_.peers) {
    update_reception(peer);
    advance_rate_probe(peer, primary && primary != peer && !is_suspected && !is_log_late_);
  }
  context_.has_recent_probe = false;
  if (!primary) return;
  const NodeIndex replica = kGroupSize - context_.self - *primary;
  const bool confirms_loss = links_[replica].retransmissions.needs_more_probes() && !is_log_late_ &&
                             !membership_.get_heartbeat(replica).has_flag(Heartbeat::kIsLogLate);
  const MonotonicNs interval_ns = confirms_loss ? kLossProbeIntervalNs : kPaddingIntervalNs;
  send_probe_if_due(replica, is_suspected ? context_.heartbeat_interval_ns : interval_ns);
  const std::optional<MonotonicNs> received_ns = links_[replica].reception.received_ns;
  context_.has_recent_probe =
      received_ns && context_.running_ns - *received_ns < context_.election_timeout_ns;
}

// The probes must delay neither a takeover nor a fetch.
void PeerLinkMonitor::advance_rate_probe(NodeIndex peer, bool may_send) {
  Link& link = links_[peer];
  RateProbe& probe = link.rate_probe;
  const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
  const MonotonicNs timeout_ns = context_.get_peer_timeout_ns();
  probe.update_log_rate(receiver_.get_received_bytes(), context_.running_ns);
  // A pause or a cut stops the peer's answers, while a queue only delays them.
  if (!may_send || !receiver_.is_ready() || !heartbeat.has_flag(Heartbeat::kHasState) ||
      context_.running_ns - link.reception.echo_ns > timeout_ns / 2) {
    probe.cancel_train();
    return;
  }
  if (heartbeat.has_flag(Heartbeat::kIsLogLate)) return probe.suspend_trains(context_.running_ns, timeout_ns);
  probe.judge_echo(heartbeat.echo_probe_number, link.reception.echo_ns, timeout_ns);
  // A probe that the send queue refuses stays due, and so counts as delayed.
  const std::uint64_t due_number = probe.schedule_probes(link.sent_number, context_.running_ns, timeout_ns);
  while (link.sent_number < due_number && send_probe(peer, link.sent_number + 1)) {
    ++link.sent_number;
    link.sent_ns = context_.running_ns;
    link.was_queued = true;
  }
}

// A probe that cannot be sent keeps its number, so that the peer misses it.
void PeerLinkMonitor::send_probe_if_due(NodeIndex peer, MonotonicNs interval_ns) {
  Link& link = links_[peer];
  if (link.was_queued && membership_.get_heartbeat(peer).echo_probe_number != link.sent_number)
    interval_ns = kProbeRetryNs;
  if ((link.sent_ns && context_.running_ns - *link.sent_ns < interval_ns) ||
      !membership_.is_live_member(peer))
    return;
  link.sent_ns = context_.running_ns;
  link.was_queued = send_probe(peer, ++link.sent_number);
}

bool PeerLinkMonitor::send_probe(NodeIndex peer, std::uint64_t number) {
  return context_.network.send_message(peer, get_object_bytes(Padding{.probe_number = number}), {});
}

void PeerLinkMonitor::update_reception(NodeIndex peer) {
  const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
  Reception& reception = links_[peer].reception;
  if (const std::uint64_t nonce = heartbeat.state.incarnations[peer].nonce; nonce != reception.nonce)
    links_[peer] = {.reception = {nonce}};
  if (std::exchange(reception.echo_sent_ns, heartbeat.echo_sent_ns) != heartbeat.echo_sent_ns)
    reception.echo_ns = context_.running_ns;
  reception.awaited_number = std::min(reception.awaited_number, heartbeat.probe_number);
  if (reception.received_number >= reception.awaited_number) {
    reception.awaited_number = membership_.has_echo(peer) ? heartbeat.probe_number : 0;
    reception.awaited_since_ns = context_.running_ns;
  }
  const bool was_overdue = reception.is_overdue;
  reception.is_overdue = context_.running_ns - reception.awaited_since_ns > context_.get_peer_timeout_ns();
  // A peer that is paused or cut off stops answering before its probe is overdue.
  const bool is_slow =
      context_.running_ns < reception.slow_end_ns || (!was_overdue && membership_.is_live_member(peer));
  if (reception.is_overdue && is_slow) reception.slow_end_ns = context_.running_ns + kSlowLinkHoldNs;
}

bool PeerLinkMonitor::can_carry_log(NodeIndex peer) const {
  const Reception& reception = links_[peer].reception;
  return membership_.has_recent_echo(peer) && !reception.is_overdue &&
         context_.running_ns >= reception.slow_end_ns;
}

}  // namespace ftnat::group
