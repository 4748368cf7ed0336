// Gives the node's one answer to "could I forward now?". The steering, the status and the primary's decision
// to hand over all use it.
#pragma once

#include "group/read_lease.h"

namespace ftnat::group {

class HealthMonitor {
 public:
  HealthMonitor(GroupContext& context, const ReadLease& lease) : context_(context), lease_(lease) {}

  // Sets GroupContext::health.
  void update_health() {
    const HostCondition& condition = context_.condition;
    const std::optional<ReadBarrier>& barrier = lease_.get_barrier();
    const MonotonicNs barrier_age_ns = barrier ? context_.polled_ns - barrier->start_ns : kNeverNs;
    // The last fifth of the lease is for the frames that are already on their way.
    const bool is_withdrawn = condition.is_cold_replica || !condition.fault.empty() ||
                              barrier_age_ns > context_.options.limits.read_lease_ns / 5 * 4;
    context_.has_recent_barrier = barrier_age_ns <= context_.get_delay_limit_ns();
    // A slow link lengthens the timeout of its own node, which must not excuse that node's delay.
    const MonotonicNs limit_ns = GroupContext::compute_delay_limit_ns(
        std::min(context_.election_timeout_ns, context_.median_timeout_ns));
    if (is_withdrawn || condition.path.is_degraded() ||
        std::max({barrier_age_ns, condition.stall_ns, condition.request_delay_ns}) > limit_ns) {
      context_.health = is_withdrawn ? Health::kWithdrawn : Health::kDegraded;
      recovery_end_ns_ = context_.now_ns + kRecoveryNs;
    } else {
      context_.health = context_.now_ns < recovery_end_ns_ ? Health::kRecovering : Health::kHealthy;
    }
  }
  void end_recovery_period() { recovery_end_ns_ = 0; }

 private:
  // A lossy link or a busy CPU makes a node late again and again, so it is not trusted at once.
  static constexpr MonotonicNs kRecoveryNs = 500 * kMillisecondNs;

  GroupContext& context_;
  const ReadLease& lease_;
  MonotonicNs recovery_end_ns_ = 0;
};

}  // namespace ftnat::group
