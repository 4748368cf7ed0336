#include "fleet/controller.h"

#include "base/hash.h"
#include "base/logging.h"
#include "fleet/address_planner.h"
#include "fleet/member_move.h"

namespace ftnat::fleet {
namespace {

constexpr MonotonicNs kMaxTargetBackoffNs = 86'400 * kSecondNs;

// True if etcd has lost data. The agent that knows the newer placement is about to restore it.
bool is_placement_outdated(const FleetState& state) {
  for (const auto& [machine, report] : state.reports) {
    for (const auto& [shard, member] : report) {
      if (std::max(member.id, member.generation) > state.placement.last_member_id ||
          member.poll_id > state.placement.last_poll_id)
        return true;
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
    if (shard.move.phase == MovePhase::kCancelling && previous.move != shard.move)
      log_warning("controller: cancelling the move of shard {} to machine {}", name,
                  shard.move.new_member.machine);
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
    if (next.held != claim.held && claim.is_resting()) {
      log_info("controller: the ports of {} have rested", to_string(claim.held));
    } else if (next.held != claim.held) {
      log_info("controller: shard {} has retired {}", claim.shard, to_string(claim.held - next.held));
    }
  }
}

}  // namespace

ExpiredTimers ControllerTimers::update(const Fleet& fleet, const FleetState& state, MonotonicNs now) {
  ExpiredTimers timers;
  const MonotonicNs elapsed_ns = now - std::exchange(last_update_ns_, now);
  const bool is_shard_unplaced = std::ranges::any_of(
      fleet.shards, [&](const auto& entry) { return !state.placement.shards.contains(entry.first); });
  const MonotonicNs unplaced_since = unplaced_since_.value_or(now);
  unplaced_since_ = is_shard_unplaced ? std::optional(unplaced_since) : std::nullopt;
  timers.may_place_without_lost_machines = now - unplaced_since >= fleet.local.machine_timeout_s * kSecondNs;

  std::map<MemberId, MonotonicNs> behind_since;
  std::map<MemberId, MonotonicNs> blocked_since;
  const auto time_blocked_member = [&](const MemberPlacement& member) {
    blocked_since[member.id] = blocked_since_.try_emplace(member.id, now).first->second;
    if (now - blocked_since[member.id] < convert_s_to_ns(fleet.local.machine_timeout_s)) return;
    timers.stalled_members.insert(member.id);
    avoid_machine(fleet, member.machine, now);
  };
  auto empty_since = std::exchange(empty_since_, {});
  std::vector<std::pair<Epoch, MemberId>> versions;
  for (const auto& [name, shard] : state.placement.shards) {
    const ShardHealth health = get_shard_health(state, name);
    versions.emplace_back(shard.switchover_epoch, shard.get_generation());
    if (shard.awaits_bootstrap) {
      const MonotonicNs since = empty_since.try_emplace(shard.get_generation(), now).first->second;
      empty_since_[shard.get_generation()] = since;
      if (now - since >= convert_s_to_ns(fleet.local.machine_timeout_s))
        timers.stalled_bootstraps.insert(name);
      // A bootstrap needs all three members.
      for (NodeIndex index = 0; !health.primary && index < kGroupSize; ++index) {
        const MemberPlacement& member = shard.members[index];
        if (health.is_cut_off(index) || state.drains.contains(member.machine)) time_blocked_member(member);
      }
    }
    for (NodeIndex index = 0; health.primary && index < kGroupSize; ++index) {
      if (health.is_caught_up[index]) continue;
      const MemberId id = shard.members[index].id;
      behind_since[id] = behind_since_.try_emplace(id, now).first->second;
      // What keeps both replicas behind, such as a missing gateway, is no fault of either.
      if (std::ranges::count(health.is_caught_up, false) > 1)
        behind_since[id] = std::min(now, behind_since[id] + elapsed_ns);
      if (health.reports[index] && health.reports[index]->is_start_blocked)
        time_blocked_member(shard.members[index]);
      if (now - behind_since[id] >= fleet.controller.member_timeout_s * kSecondNs) {
        timers.stalled_members.insert(id);
        // The cause may be a faulty traffic interface, which only a running member tests.
        if (health.reports[index]) avoid_machine(fleet, shard.members[index].machine, now);
      }
    }
  }
  behind_since_ = std::move(behind_since);
  blocked_since_ = std::move(blocked_since);
  if (std::exchange(versions_, versions) != versions) unchanged_since_ = now;
  timers.may_rebalance = now - unchanged_since_ >= fleet.controller.rebalance_delay_s * kSecondNs;
  update_moves(fleet, state, now, timers);
  update_resting_claims(fleet, state.ledger, now, timers);
  return timers;
}

void ControllerTimers::update_resting_claims(const Fleet& fleet, const AddressLedger& ledger, MonotonicNs now,
                                             ExpiredTimers& timers) {
  std::erase_if(resting_since_, [&](const auto& entry) { return !ledger.claims.contains(entry.first); });
  const MonotonicNs duration_ns = get_rest_duration_ns(fleet);
  for (const auto& [id, claim] : ledger.claims) {
    if (claim.is_resting() && now - resting_since_.try_emplace(id, now).first->second >= duration_ns)
      timers.rested_claims.insert(id);
  }
}

void ControllerTimers::avoid_machine(const Fleet& fleet, const std::string& machine, MonotonicNs now) {
  Backoff& backoff = target_backoffs_[machine];
  if (now < backoff.end_ns) return;
  const MonotonicNs min_duration_ns = 4 * convert_s_to_ns(fleet.controller.member_timeout_s);
  backoff.duration_ns = std::min(std::max(2 * backoff.duration_ns, min_duration_ns), kMaxTargetBackoffNs);
  backoff.end_ns = now + backoff.duration_ns;
}

void ControllerTimers::update_moves(const Fleet& fleet, const FleetState& state, MonotonicNs now,
                                    ExpiredTimers& timers) {
  const MonotonicNs member_timeout_ns = convert_s_to_ns(fleet.controller.member_timeout_s);
  auto earlier_moves = std::exchange(moving_since_, {});
  for (const auto& [name, shard] : state.placement.shards) {
    if (shard.move.phase == MovePhase::kNone) continue;
    const MemberPlacement& member = shard.move.new_member;
    const MemberReport* report = find_report(state, name, member);
    const bool is_copying = shard.move.phase == MovePhase::kCopying && report &&
                            (report->role == "joining" || report->role == "unresponsive");
    const std::tuple key(member.id, shard.move.phase, is_copying);
    const std::tuple total_key(member.id, shard.move.phase, true);
    for (const auto& timer : {key, total_key})
      moving_since_[timer] = earlier_moves.try_emplace(timer, now).first->second;
    if (now - moving_since_[total_key] < member_timeout_ns &&
        (is_copying || now - moving_since_[key] < convert_s_to_ns(fleet.local.machine_timeout_s))) {
      continue;
    }
    timers.stalled_moves.insert(name);
    const bool has_target_confirmed = !shard.move.has_started() && report &&
                                      report->poll_id == shard.poll_id &&
                                      explain_unfit_target(state, name).empty();
    if (!has_target_confirmed) avoid_machine(fleet, member.machine, now);
  }
  // A drain is how the operator services a machine.
  std::erase_if(target_backoffs_, [&](const auto& entry) { return state.drains.contains(entry.first); });
  for (const auto& [machine, backoff] : target_backoffs_) {
    if (now < backoff.end_ns) timers.avoided_machines.insert(machine);
  }
}

std::pair<Placement, AddressLedger> plan_round(const Fleet& fleet, const FleetState& state,
                                               const ExpiredTimers& timers,
                                               const std::function<std::uint64_t()>& generate_id) {
  Placement placement = plan_placement(fleet, state, timers, find_blocked_shards(fleet, state));
  for (auto& [name, shard] : placement.shards) {
    if (!state.placement.shards.contains(name)) shard.group_id = generate_id();
  }
  // A new fleet has the newest level that all of its agents support.
  if (state.placement.last_member_id == 0 && placement.last_member_id != 0 && !state.releases.empty()) {
    placement.format_level = nat::get_release_format_level();
    for (const auto& [machine, release] : state.releases)
      placement.format_level = std::min(placement.format_level, release.newest_level);
  }
  return {std::move(placement), plan_addresses(fleet, state, generate_id, timers.rested_claims)};
}

void run_controller_round(FleetStore& store, const ControllerTerm& term, ControllerTimers& timers,
                          MonotonicNs now_ns) {
  const Fleet& fleet = store.get_fleet();
  const FleetState state = store.read_state();
  if (is_placement_outdated(state)) return;
  const auto [placement, ledger] =
      plan_round(fleet, state, timers.update(fleet, state, now_ns), generate_random_word);
  if ((placement != state.placement || ledger != state.ledger) && store.write_plan(placement, ledger, term)) {
    log_changes(state.placement, placement);
    log_changes(state.ledger, ledger);
  }
}

void advance_local_moves(FleetStore& store, const std::string& machine) {
  std::vector<std::string> shards;
  for (const auto& [name, shard] : store.get_desired_state().placement.shards) {
    if (shard.move.has_started() &&
        std::ranges::count(shard.members, machine, &MemberPlacement::machine) != 0)
      shards.push_back(name);
  }
  if (shards.empty()) return;
  const FleetState state = store.read_state();
  if (is_placement_outdated(state)) return;
  Placement placement = state.placement;
  for (const std::string& shard : shards) advance_move(state, shard, /*has_timed_out=*/false, placement);
  if (placement != state.placement && store.write_placement(placement))
    log_changes(state.placement, placement);
}

}  // namespace ftnat::fleet
