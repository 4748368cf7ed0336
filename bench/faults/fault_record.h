#pragma once

#include <bitset>
#include <functional>
#include <string>

#include "base/types.h"
#include "bench/workload.h"

namespace ftnat::bench {

// The longest outage that a single failure may cause.
constexpr double kMaxOutageMs = 1000;
// A kill loses what the node sent to its peers in this time before it stopped, as a crashed machine loses the
// contents of its socket buffers and transmit rings.
constexpr MonotonicNs kCrashWindowNs = 3 * kMillisecondNs;

// A failure that leaves the process running and lasts no longer than this must cost no packet.
constexpr double kMaxFalseAlarmS = 0.2;

// From time_ns on, `node` told the network that it was the primary of `epoch`, or with 0 that it was not.
struct RoleChange {
  MonotonicNs time_ns = 0;
  NodeIndex node = 0;
  Epoch epoch = 0;
};

// What happened to one fault.
struct FaultRecord {
  Fault fault;
  std::string node;  // Names, separated by commas.
  MonotonicNs started_at = 0;
  std::optional<MonotonicNs> healed_at;
  std::optional<MonotonicNs> protected_at;  // When the group was protected again, after healed_at.
  bool can_cause_takeover = true;           // False for a replica of a protected group.
  std::string error;                        // Why the action or the return to protection failed.
  std::bitset<kGroupSize> node_mask;        // Those in `node`, and the successor with FaultPhase::kTakeover.
};

// An operator's action, which must lose no packet.
constexpr bool is_planned(FaultAction action) {
  return action == FaultAction::kSwitchover || action == FaultAction::kStop ||
         action == FaultAction::kFinalize || action == FaultAction::kReload;
}

inline bool is_crash(FaultAction action) {
  return action == FaultAction::kCrash || action == FaultAction::kKill;
}
// Whether the action lasts for duration_s. The others end by themselves.
inline bool has_duration(FaultAction action) {
  return action != FaultAction::kFinalize && action != FaultAction::kReload &&
         action != FaultAction::kSwitchover && action != FaultAction::kForceElection;
}
// Whether the target loses its memory.
bool is_restart(const Fault& fault);
// See kMaxFalseAlarmS.
bool is_false_alarm(const Fault& fault);
// Whether the action takes its target out of service, or may.
bool is_failure(FaultAction action);
// Whether the fault takes two or three nodes out of service, which is beyond the failure model.
bool is_multiple_failure(const Fault& fault);
// Whether kMaxOutageMs applies to records[index]. It does not to an overload, to a multiple failure, or if
// another node's failure had not ended in protection when it started or a failure followed within its outage.
// A false alarm ends when it has healed.
bool is_single_failure(const std::vector<FaultRecord>& records, std::size_t index, double outage_ms,
                       bool waits_for_disk);

// How many of takeover_times have no fault behind them. A fault explains a takeover from its start until
// grace_ns after it has healed. A kill explains only those within grace_ns of its start.
std::size_t count_unplanned_takeovers(const std::vector<MonotonicNs>& takeover_times,
                                      const std::vector<FaultRecord>& records, MonotonicNs grace_ns);
// How many of fetch_times have no failure behind them. A failure explains a snapshot fetch from its start
// until grace_ns after the group is protected again, if may_cause_fetch(fault).
std::size_t count_unexplained_fetches(const std::vector<MonotonicNs>& fetch_times,
                                      const std::vector<FaultRecord>& records, MonotonicNs grace_ns,
                                      const std::function<bool(const Fault&)>& may_cause_fetch);

// The primary of the highest epoch until time_ns, unless it had stepped down. `changes` is in order of time.
std::optional<NodeIndex> find_primary_at(const std::vector<RoleChange>& changes, MonotonicNs time_ns);

}  // namespace ftnat::bench
