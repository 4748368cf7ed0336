#include "group/commit_watchdog.h"

namespace ftnat::group {
namespace {

// With the default lease, the timeout is shorter than TCP's retransmission timeout and than the hold limit.
constexpr MonotonicNs kTimeoutBeyondLeaseNs = 75 * kMillisecondNs;

}  // namespace

CommitWatchdog::CommitWatchdog(GroupContext& context, const Membership& membership, const LogSender& sender)
    : context_(context),
      membership_(membership),
      sender_(sender),
      is_suspended_(std::ranges::any_of(context.peers, [&](NodeIndex peer) {
        return membership.get_heartbeat(peer).has_flag(Heartbeat::kIsYielding);
      })) {}

LagDetector CommitWatchdog::create_detector() const {
  const MonotonicNs timeout_ns = context_.lease_ns + kTimeoutBeyondLeaseNs;
  return {timeout_ns, timeout_ns};
}

bool CommitWatchdog::can_replicas_take_over() const {
  bool has_candidate = false;
  for (const NodeIndex peer : context_.peers) {
    const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
    if (!membership_.is_live_member(peer) || !heartbeat.has_flag(Heartbeat::kAwaitsLog) ||
        !heartbeat.has_flag(Heartbeat::kReachesThirdNode))
      return false;
    has_candidate |= heartbeat.state.is_eligible;
  }
  return has_candidate;
}

bool CommitWatchdog::should_yield() {
  is_suspended_ |= std::ranges::any_of(context_.peers, [&](NodeIndex peer) {
    return membership_.get_heartbeat(peer).has_flag(Heartbeat::kRefusesLog);
  });
  is_suspended_ &= !std::ranges::all_of(context_.peers, std::bind_front(&LogSender::is_caught_up, &sender_));
  const MonotonicNs elapsed_ns = context_.running_ns - std::exchange(checked_ns_, context_.running_ns);
  if (!is_suspended_ && can_replicas_take_over() && !sender_.is_barrier_in_transit(context_.committed_batch))
    clock_ns_ += elapsed_ns;
  commit_lag_.update(context_.committed_batch, context_.log.get_position().batch, clock_ns_);
  if (!commit_lag_.is_lagging()) return false;
  commit_lag_ = create_detector();
  return true;
}

}  // namespace ftnat::group
