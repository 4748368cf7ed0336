// Gives the node's one answer to "could I forward now?". The steering, the status and the primary's decision
// to hand over all use it.
#pragma once

#include "group/log_receiver.h"
#include "group/read_lease.h"

namespace ftnat::group {

class HealthMonitor {
 public:
  HealthMonitor(GroupContext& context, const ReadLease& lease, const Membership& membership,
                const LogReceiver& receiver)
      : context_(context), lease_(lease), membership_(membership), receiver_(receiver) {}

  // Sets GroupContext::health.
  void update_health() {
    const HostCondition& condition = context_.condition;
    const std::optional<ReadBarrier>& barrier = lease_.get_barrier();
    const MonotonicNs barrier_age_ns = barrier ? context_.polled_ns - barrier->start_ns : kNeverNs;
    // The last fifth of the lease is for the frames that are already on their way.
    const bool is_withdrawn = condition.is_cold_replica || !condition.fault.empty() ||
                              barrier_age_ns > context_.options.limits.read_lease_ns / 5 * 4;
    context_.has_recent_barrier = barrier_age_ns <= context_.get_handover_timeout_ns();
    // A slow link lengthens the timeout of its own node, which must not excuse that node's delay.
    // With any timeout, a late node is degraded before it withdraws, as LostReportDetector assumes.
    const MonotonicNs limit_ns = std::min(GroupContext::compute_delay_limit_ns(std::min(
                                              context_.election_timeout_ns, context_.median_timeout_ns)),
                                          context_.options.limits.read_lease_ns / 2);
    if (is_withdrawn || condition.path.is_degraded() || condition.is_stall_nearly_a_fault ||
        std::max({barrier_age_ns, condition.stall_ns, condition.request_delay_ns}) > limit_ns) {
      context_.health = is_withdrawn ? Health::kWithdrawn : Health::kDegraded;
      recovery_end_ns_ = context_.now_ns + kRecoveryNs;
    } else {
      if (context_.now_ns >= recovery_end_ns_ && !is_behind_primary()) recovery_end_ns_ = 0;
      context_.health = recovery_end_ns_ != 0 ? Health::kRecovering : Health::kHealthy;
    }
    if (context_.health == Health::kRecovering && should_rank_below_successor())
      context_.health = Health::kDegraded;
  }
  void handle_term_start() { lower_rank_end_ns_ = 0; }
  void handle_term_end() { lower_rank_end_ns_ = context_.now_ns + 2 * kRecoveryNs; }
  void end_recovery_period() { recovery_end_ns_ = 0; }

 private:
  // A lossy link or a busy CPU makes a node late again and again, so it is not trusted at once.
  static constexpr MonotonicNs kRecoveryNs = 500 * kMillisecondNs;

  // A node without traffic sends no requests, so only the primary sees that its messages are still late.
  [[nodiscard]] bool is_behind_primary() const {
    return receiver_.get_primary() && receiver_.get_session_state() != SessionState::kCaughtUp;
  }

  // A primary's faulty link degrades all three nodes, which then recover together. The former primary stays
  // degraded while its successor recovers, or it would get traffic whenever its link works for a moment.
  [[nodiscard]] bool should_rank_below_successor() const {
    if (context_.now_ns >= lower_rank_end_ns_) return false;
    bool is_successor_recovering = false;
    for (const NodeIndex peer : context_.peers) {
      if (!membership_.has_recent_echo(peer)) return false;
      const Announcement& state = membership_.get_heartbeat(peer).state;
      is_successor_recovering |= state.is_serving && state.health == Health::kRecovering;
    }
    return is_successor_recovering;
  }

  GroupContext& context_;
  const ReadLease& lease_;
  const Membership& membership_;
  const LogReceiver& receiver_;
  MonotonicNs lower_rank_end_ns_ = 0;
  MonotonicNs recovery_end_ns_ = 0;
};

}  // namespace ftnat::group
