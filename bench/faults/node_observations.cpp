#include "bench/faults/node_observations.h"

#include "base/clock.h"

namespace ftnat::bench {

bool NodeObservations::record_primary_epoch(Epoch epoch) {
  if (get_primary_epoch() == epoch) return false;
  role_changes_[role_change_count_ % kMaxRoleChangeCount] = {get_monotonic_ns(), epoch};
  ++role_change_count_;
  primary_epoch_ = epoch;
  return true;
}

std::vector<RoleChange> NodeObservations::list_role_changes(NodeIndex node) const {
  std::vector<RoleChange> changes;
  const std::size_t end = role_change_count_;
  for (std::size_t index = end - std::min(end, kMaxRoleChangeCount); index < end; ++index) {
    const auto& [time_ns, epoch] = role_changes_[index % kMaxRoleChangeCount];
    changes.push_back({time_ns, node, epoch});
  }
  return changes;
}

LatencyHistogram NodeObservations::get_burst_durations(std::size_t worker_count) const {
  LatencyHistogram histogram;
  for (const auto& counts : std::span(burst_counts_).first(worker_count)) {
    for (std::size_t index = 0; index < counts.size(); ++index)
      histogram.counts[index] += counts[index].get();
  }
  return histogram;
}

}  // namespace ftnat::bench
