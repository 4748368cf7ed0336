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
         action != kSlowWorkers && action != kBlockedLog && action != kFinalize && action != kReload;
}

bool is_restart(const Fault& fault) {
  return is_crash(fault.action) || fault.action == FaultAction::kStop || fault.during == FaultPhase::kCatchUp;
}

bool is_false_alarm(const Fault& fault) {
  const bool is_short =
      !has_duration(fault.action) || (fault.duration_s && *fault.duration_s <= kMaxFalseAlarmS);
  return is_short && is_failure(fault.action) && !is_restart(fault) && !is_multiple_failure(fault);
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
    const std::optional<MonotonicNs> other_end_ns =
        is_false_alarm(other.fault) ? other.healed_at : other.protected_at;
    return other.node != record.node && other_end_ns.value_or(MonotonicNs{INT64_MAX}) > record.started_at;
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
      return time <=
             (is_crash(fault.action) ? record.started_at : record.healed_at.value_or(time)) + grace_ns;
    });
  });
}

std::size_t count_unexplained_fetches(const std::vector<MonotonicNs>& fetch_times,
                                      const std::vector<FaultRecord>& records, MonotonicNs grace_ns,
                                      const std::function<bool(const Fault&)>& may_cause_fetch) {
  return std::ranges::count_if(fetch_times, [&](MonotonicNs time) {
    return std::ranges::none_of(records, [&](const FaultRecord& record) {
      const FaultAction action = record.fault.action;
      return (is_failure(action) || is_disk_fault(action)) && may_cause_fetch(record.fault) &&
             time >= record.started_at && time <= record.protected_at.value_or(time) + grace_ns;
    });
  });
}

std::optional<NodeIndex> find_primary_at(const std::vector<RoleChange>& changes, MonotonicNs time_ns) {
  std::optional<NodeIndex> primary;
  Epoch max_epoch = 0;
  for (const RoleChange& change : changes) {
    if (change.time_ns > time_ns) break;
    if (change.epoch == 0) {
      if (change.node == primary) primary.reset();
    } else if (change.epoch >= max_epoch) {
      max_epoch = change.epoch;
      primary = change.node;
    }
  }
  return primary;
}

}  // namespace ftnat::bench
