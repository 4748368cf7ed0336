#pragma once

#include <string>

#include "base/types.h"
#include "bench/workload.h"

namespace ftnat::bench {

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

// Whether the fault takes two or three nodes out of service, which is beyond the failure model.
bool is_multiple_failure(const Fault& fault);

// How many of takeover_times have no fault behind them. A fault explains a takeover from its start until
// grace_ns after it has healed. A kill explains only those within grace_ns of its start.
std::size_t count_unplanned_takeovers(const std::vector<MonotonicNs>& takeover_times,
                                      const std::vector<FaultRecord>& records, MonotonicNs grace_ns);

}  // namespace ftnat::bench
