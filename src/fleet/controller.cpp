#include "fleet/controller.h"

#include "base/clock.h"
#include "base/hash.h"
#include "base/logging.h"
#include "fleet/address_planner.h"

namespace ftnat::fleet {
namespace {

// True if etcd has lost data. The agent that knows the newer placement is about to restore it.
bool is_placement_outdated(const FleetState& state) {
  for (const auto& [machine, report] : state.reports) {
    for (const auto& [shard, member] : report) {
      if (std::max(member.id, member.generation) > state.placement.last_member_id) return true;
    }
  }
  return false;
}

void log_changes(const Placement& before, const Placement& after) {
  for (const auto& [name, shard] : after.shards) {
    const ShardPlacement previous = before.shards.contains(name) ? before.shards.at(name) : ShardPlacement{};
    for (NodeIndex index = 0; index < kGroupSize; ++index) {
      if (shard.members[index] == previous.members[index]) continue;
      log_info("controller: member {} of shard {} is now on machine {}", index, name,
               shard.members[index].machine);
    }
    if (shard.switchover_epoch > previous.switchover_epoch) {
      log_info("controller: shard {} switches over to machine {}", name,
               shard.members[shard.switchover_target].machine);
    }
  }
}

void log_changes(const AddressLedger& before, const AddressLedger& after) {
  for (const auto& [id, claim] : before.claims) {
    const AddressClaim next = after.claims.contains(id) ? after.claims.at(id) : AddressClaim{};
    if (next.is_granted && !claim.is_granted) {
      log_info("controller: shard {} may use {}", claim.shard, to_string(next.usable));
    }
    if (next.held != claim.held) {
      log_info("controller: shard {} has retired {}", claim.shard, to_string(claim.held - next.held));
    }
  }
}

}  // namespace

ExpiredTimers ControllerTimers::update(const Fleet& fleet, const FleetState& state, MonotonicNs now) {
  ExpiredTimers timers;
  const bool is_shard_unplaced = std::ranges::any_of(
      fleet.shards, [&](const auto& entry) { return !state.placement.shards.contains(entry.first); });
  const MonotonicNs unplaced_since = unplaced_since_.value_or(now);
  unplaced_since_ = is_shard_unplaced ? std::optional(unplaced_since) : std::nullopt;
  timers.may_place_without_lost_machines = now - unplaced_since >= fleet.local.machine_timeout_s * kSecondNs;

  std::map<MemberId, MonotonicNs> behind_since;
  std::vector<std::pair<Epoch, MemberId>> versions;
  for (const auto& [name, shard] : state.placement.shards) {
    const ShardHealth health = get_shard_health(state, name);
    versions.emplace_back(shard.switchover_epoch, shard.get_generation());
    for (NodeIndex index = 0; health.primary && index < kGroupSize; ++index) {
      if (health.is_caught_up[index]) continue;
      const MemberId id = shard.members[index].id;
      behind_since[id] = behind_since_.try_emplace(id, now).first->second;
      if (now - behind_since[id] >= fleet.controller.member_timeout_s * kSecondNs) {
        timers.stalled_members.insert(id);
      }
    }
  }
  behind_since_ = std::move(behind_since);
  if (std::exchange(versions_, versions) != versions) unchanged_since_ = now;
  timers.may_rebalance = now - unchanged_since_ >= fleet.controller.rebalance_delay_s * kSecondNs;
  return timers;
}

std::pair<Placement, AddressLedger> plan_round(const Fleet& fleet, const FleetState& state,
                                               const ExpiredTimers& timers,
                                               const std::function<std::uint64_t()>& generate_id) {
  Placement placement = plan_placement(fleet, state, timers, find_blocked_shards(fleet, state));
  for (auto& [name, shard] : placement.shards) {
    if (!state.placement.shards.contains(name)) shard.group_id = generate_id();
  }
  return {std::move(placement), plan_addresses(fleet, state, generate_id)};
}

void run_controller_round(FleetStore& store, const ControllerTerm& term, ControllerTimers& timers) {
  const Fleet& fleet = store.get_fleet();
  const FleetState state = store.read_state();
  if (is_placement_outdated(state)) return;
  const auto [placement, ledger] =
      plan_round(fleet, state, timers.update(fleet, state, get_monotonic_ns()), generate_random_word);
  if ((placement != state.placement || ledger != state.ledger) && store.write_plan(placement, ledger, term)) {
    log_changes(state.placement, placement);
    log_changes(state.ledger, ledger);
  }
}

}  // namespace ftnat::fleet
