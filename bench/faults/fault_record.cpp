#include "bench/faults/fault_record.h"

#include <algorithm>

namespace ftnat::bench {

bool is_multiple_failure(const Fault& fault) {
  const bool keeps_node_in_service = fault.action == FaultAction::kFullDisk ||
                                     fault.action == FaultAction::kSlowDisk ||
                                     fault.action == FaultAction::kClockJump;
  return fault.during == FaultPhase::kTakeover ||
         (fault.target == FaultTarget::kAll && !keeps_node_in_service);
}

std::size_t count_unplanned_takeovers(const std::vector<MonotonicNs>& takeover_times,
                                      const std::vector<FaultRecord>& records, MonotonicNs grace_ns) {
  return std::ranges::count_if(takeover_times, [&](MonotonicNs time) {
    return std::ranges::none_of(records, [&](const FaultRecord& record) {
      if (!record.can_cause_takeover || time < record.started_at) return false;
      const Fault& fault = record.fault;
      // A group that has lost two nodes elects its next primary only when they return.
      const bool has_lost_majority = fault.target == FaultTarget::kReplica || is_multiple_failure(fault);
      if (has_lost_majority) return time <= record.protected_at.value_or(time);
      const bool is_crash = fault.action == FaultAction::kKill;
      return time <= (is_crash ? record.started_at : record.healed_at.value_or(time)) + grace_ns;
    });
  });
}

}  // namespace ftnat::bench
