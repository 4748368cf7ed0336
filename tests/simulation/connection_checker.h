// Keeps every version of every connection that a primary has written, and finds the version by which a packet
// was allowed to leave. Every function throws Violation if a promise is broken.
#pragma once

#include <map>
#include <vector>

#include "base/forwarding.h"
#include "nat/state/connection.h"
#include "tests/simulation/log_checker.h"
#include "tests/simulation/traffic.h"

namespace ftnat::simulation {

// One packet's use of one connection. A hairpin has two.
struct ConnectionUse {
  Flow flow;
  Endpoint external;
  packet::FlowInput input;  // Only its side and its TCP fields are used.
  MonotonicNs arrival_ns = 0;
  GroupTimeMs earliest_ms = 0;  // Not after the group clock at the arrival.
};

// A slot of the primary has changed from old_row to `row` in the batch at `position`.
struct ConnectionChange {
  LogPosition position;
  nat::Connection old_row;
  nat::Connection row;
};

class ConnectionChecker {
 public:
  ConnectionChecker(const Scheduler& scheduler, const LogChecker& log_checker, const ForwardingLimits& limits)
      : scheduler_(scheduler), log_checker_(log_checker), limits_(limits) {}

  // Each slot has changed at most once since the last call.
  void record_changes(std::span<const ConnectionChange> changes);
  // A new group may use an epoch again.
  void forget_epoch(Epoch epoch);
  // Checks that no node can still emit a packet of a connection whose removal has been committed.
  void check_removals();
  // The operator was told that `flow` has ended. The request began when the log ended at `start`.
  void confirm_termination(const Flow& flow, LogPosition start);

  // Returns the first committed batch with which the packet may leave.
  [[nodiscard]] BatchIndex find_required_batch(const ConnectionUse& use) const;
  // Whether a connection that `packet` could reach has waited for the disks at or after time_ns.
  [[nodiscard]] bool has_waited_for_disk(const Packet& packet, MonotonicNs time_ns) const;

 private:
  struct Version {
    LogPosition position;
    nat::Connection row;                  // Unused after a removal.
    MonotonicNs confirmed_ns = kNeverNs;  // Of a termination.
  };

  // From then on, no node may judge an arriving packet by an earlier version.
  [[nodiscard]] MonotonicNs get_visible_ns(const Version& version) const;
  static bool allows_use(const Version& version, const ConnectionUse& use);
  void check_removal(const Flow& flow, LogPosition position) const;

  const Scheduler& scheduler_;
  const LogChecker& log_checker_;
  const ForwardingLimits& limits_;
  std::map<Flow, std::vector<Version>> versions_;  // In the order of their writing.
  std::multimap<LogPosition, Flow> uncommitted_removals_;
  // When a connection last waited for the disks, by its inside and by its external endpoint.
  std::map<Endpoint, MonotonicNs> disk_wait_times_ns_;
};

}  // namespace ftnat::simulation
