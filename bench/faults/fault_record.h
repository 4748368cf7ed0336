#pragma once

#include <string>

#include "base/types.h"
#include "bench/workload.h"

namespace ftnat::bench {

// The longest outage that a single failure may cause.
constexpr double kMaxOutageMs = 1000;
// A kill loses what the node sent to its peers in this time before it stopped, as a crashed machine loses the
// contents of its socket buffers and transmit rings.
constexpr MonotonicNs kCrashWindowNs = 3 * kMillisecondNs;

// What happened to one fault.
struct FaultRecord {
  Fault fault;
  std::string node;  // Names, separated by commas.
  MonotonicNs started_at = 0;
  std::optional<MonotonicNs> healed_at;
  std::optional<MonotonicNs> protected_at;  // When the group was protected again, after healed_at.
  bool can_cause_takeover = true;           // False for a replica of a protected group.
  std::string error;                        // Why the group refused a switchover.
};

// Whether the action takes its target out of service, or may.
bool is_failure(FaultAction action);
// Whether the fault takes two or three nodes out of service, which is beyond the failure model.
bool is_multiple_failure(const Fault& fault);
// Whether kMaxOutageMs applies to records[index]. It does not to an overload, to a multiple failure, or if
// another node's failure had not ended in protection when it started or a failure followed within its outage.
bool is_single_failure(const std::vector<FaultRecord>& records, std::size_t index, double outage_ms,
                       bool waits_for_disk);

// How many of takeover_times have no fault behind them. A fault explains a takeover from its start until
// grace_ns after it has healed. A kill explains only those within grace_ns of its start.
std::size_t count_unplanned_takeovers(const std::vector<MonotonicNs>& takeover_times,
                                      const std::vector<FaultRecord>& records, MonotonicNs grace_ns);
// How many of fetch_times have no failure behind them. A failure explains a snapshot fetch from its start
// until grace_ns after the group is protected again.
std::size_t count_unexplained_fetches(const std::vector<MonotonicNs>& fetch_times,
                                      const std::vector<FaultRecord>& records, MonotonicNs grace_ns);

}  // namespace ftnat::bench
