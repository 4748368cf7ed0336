// The elected agent's loop: reads etcd, keeps the timers, and stores what the planners decide.
#pragma once

#include <functional>

#include "fleet/planner.h"
#include "fleet/store.h"

namespace ftnat::fleet {

// Measures how long each condition of ExpiredTimers has lasted. A new controller starts them again.
class ControllerTimers {
 public:
  ExpiredTimers update(const Fleet& fleet, const FleetState& state, MonotonicNs now);

 private:
  std::optional<MonotonicNs> unplaced_since_;
  std::map<MemberId, MonotonicNs> behind_since_;
  std::vector<std::pair<Epoch, MemberId>> versions_;  // Each shard's switchover and generation.
  MonotonicNs unchanged_since_ = 0;
};

// The next placement and ledger. generate_id returns random values.
std::pair<Placement, AddressLedger> plan_round(const Fleet& fleet, const FleetState& state,
                                               const ExpiredTimers& timers,
                                               const std::function<std::uint64_t()>& generate_id);

// One round of decisions, from the desired state of the store's last refresh().
void run_controller_round(FleetStore& store, const ControllerTerm& term, ControllerTimers& timers);

}  // namespace ftnat::fleet
