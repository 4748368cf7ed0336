#include "bench/faults/fault_record.h"

#include <algorithm>

namespace ftnat::bench {
namespace {

bool is_disk_fault(FaultAction action) {
  return action == FaultAction::kFullDisk || action == FaultAction::kSlowDisk;
}

}  // namespace

bool is_failure(FaultAction action) {
  using enum FaultAction;
  return action != kFullDisk && action != kSlowDisk && action != kClockJump && action != kSwitchover &&
         action != kSlowWorkers && action != kBlockedLog;
}

bool is_multiple_failure(const Fault& fault) {
  return fault.during == FaultPhase::kTakeover ||
         (fault.target == FaultTarget::kAll && is_failure(fault.action));
}

bool is_single_failure(const std::vector<FaultRecord>& records, std::size_t index, double outage_ms,
                       bool waits_for_disk) {
  const auto stops_node = [&](const Fault& fault) {
    return is_failure(fault.action) || (waits_for_disk && is_disk_fault(fault.action));
  };
  const FaultRecord& record = records[index];
  const Fault& fault = record.fault;
  if (fault.action == FaultAction::kSlowWorkers || is_multiple_failure(fault) ||
      (fault.target == FaultTarget::kAll && stops_node(fault))) {
    return false;
  }
  const MonotonicNs end_ns = record.started_at + convert_s_to_ns(std::min(outage_ms, kMaxOutageMs) / 1000);
  return std::ranges::none_of(records, [&](const FaultRecord& other) {
    if (&other == &record || !stops_node(other.fault)) return false;
    if (other.started_at > record.started_at) return other.started_at < end_ns;
    return other.node != record.node &&
           other.protected_at.value_or(MonotonicNs{INT64_MAX}) > record.started_at;
  });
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

std::size_t count_unexplained_fetches(const std::vector<MonotonicNs>& fetch_times,
                                      const std::vector<FaultRecord>& records, MonotonicNs grace_ns) {
  return std::ranges::count_if(fetch_times, [&](MonotonicNs time) {
    return std::ranges::none_of(records, [&](const FaultRecord& record) {
      const FaultAction action = record.fault.action;
      return (is_failure(action) || is_disk_fault(action)) && time >= record.started_at &&
             time <= record.protected_at.value_or(time) + grace_ns;
    });
  });
}

}  // namespace ftnat::bench
