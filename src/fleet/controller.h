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
  struct Backoff {
    MonotonicNs duration_ns = 0;
    MonotonicNs end_ns = 0;
  };

  void avoid_machine(const Fleet& fleet, const std::string& machine, MonotonicNs now);
  void update_resting_claims(const Fleet& fleet, const AddressLedger& ledger, MonotonicNs now,
                             ExpiredTimers& timers);
  void update_moves(const Fleet& fleet, const FleetState& state, MonotonicNs now, ExpiredTimers& timers);

  // By the new member's id, the phase, and whether the timer also runs while that member starts or catches
  // up.
  std::map<std::tuple<MemberId, MovePhase, bool>, MonotonicNs> moving_since_;
  std::map<std::string, Backoff> target_backoffs_;  // By machine name.
  std::optional<MonotonicNs> unplaced_since_;
  std::map<MemberId, MonotonicNs> behind_since_;
  std::map<MemberId, MonotonicNs> blocked_since_;
  std::map<MemberId, MonotonicNs> empty_since_;  // By generation.
  std::map<LedgerEntryId, MonotonicNs> resting_since_;
  std::vector<std::pair<Epoch, MemberId>> versions_;  // Each shard's switchover and generation.
  MonotonicNs unchanged_since_ = 0;
  MonotonicNs last_update_ns_ = 0;
};

// The next placement and ledger. generate_id returns random values.
std::pair<Placement, AddressLedger> plan_round(const Fleet& fleet, const FleetState& state,
                                               const ExpiredTimers& timers,
                                               const std::function<std::uint64_t()>& generate_id);

// One round of decisions, from the desired state of the store's last refresh().
void run_controller_round(FleetStore& store, const ControllerTerm& term, ControllerTimers& timers,
                          MonotonicNs now_ns);
// Ends the started moves that involve `machine`, so that a rollback does not wait for a crashed controller.
void advance_local_moves(FleetStore& store, const std::string& machine);

}  // namespace ftnat::fleet
