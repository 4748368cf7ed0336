#include "tests/fleet/address_model.h"

#include <fmt/format.h>

#include "fleet/controller.h"
#include "fleet/member_pool.h"

namespace ftnat::fleet {
namespace {

constexpr std::size_t kMachineCount = 7;
constexpr std::size_t kShardCount = 3;
constexpr std::uint32_t kAddressCount = 5;

std::string get_machine_name(std::size_t index) { return fmt::format("m{}", index); }

bool has_member(const DesiredState& desired, const std::string& shard, GroupId id, NodeIndex index,
                const MemberPlacement& member) {
  return desired.is_placed(shard) && desired.placement.shards.at(shard).group_id == id &&
         desired.placement.shards.at(shard).members[index] == member;
}

}  // namespace

AddressModel::AddressModel(std::uint64_t seed) : random_(seed) {
  for (std::size_t index = 0; index < kMachineCount; ++index) disks_[get_machine_name(index)] = {};
  etcd_history_.emplace_back();
  apply_random_file(0);
}

void AddressModel::write_etcd(const DesiredState& desired) {
  etcd_ = desired;
  etcd_history_.push_back(desired);
}

void AddressModel::apply_random_file(std::uint32_t first_address) {
  auto fleet = std::make_shared<Fleet>();
  // After a wipe only the file tells which machines to ask, so it must list most of the fleet's.
  if (etcd_history_.size() > 1 && etcd_.ledger.voter_sets.empty()) return;
  const std::size_t machine_count = 3 + draw_index(kMachineCount - 2);
  const auto add_machine = [&](const std::string& name) { fleet->machines[name] = {.failure_domain = name}; };
  for (std::size_t index = 0; index < machine_count; ++index) add_machine(get_machine_name(index));
  for (const auto& [name, shard] : etcd_.placement.shards) {
    for (const MemberPlacement& member : shard.list_slot_owners()) add_machine(member.machine);
  }
  for (std::uint32_t offset = 0; offset < kAddressCount; ++offset) {
    const std::string shard = fmt::format("s{}", draw_index(kShardCount));
    if (etcd_.placement.shards.contains(shard) && !etcd_.fleet->shards.contains(shard)) continue;
    fleet->shards[shard].config.nat.external_prefixes.push_back({{first_address + offset}, 32});
  }
  DesiredState desired = etcd_;
  desired.fleet = fleet;
  desired.file_version = std::max(desired.file_version + 1, wall_time_ms_ += 10);
  write_etcd(desired);
}

void AddressModel::inject_event() {
  const std::size_t event = draw_index(10);
  if (event < 3) apply_random_file(0);
  if (event == 3 || event == 4) etcd_ = etcd_history_[draw_index(etcd_history_.size())];
  if (event == 4 || event == 5) {
    backup_ = etcd_;
    partitioned_machines_.clear();
    for (std::size_t count = draw_index(kMachineCount); count > 0; --count) {
      partitioned_machines_.insert(get_machine_name(draw_index(kMachineCount)));
    }
  }
  if (event == 6) reconnect_machines();
  // No machine that reaches etcd knows what it has lost.
  if (event >= 8 && !partitioned_machines_.empty()) {
    std::swap(etcd_, backup_);
    for (const auto& [machine, disk] : disks_) {
      if (partitioned_machines_.erase(machine) == 0) partitioned_machines_.insert(machine);
    }
  }
  // Takeovers.
  for (auto& [id, group] : groups_) {
    if (event == 7 && group.epoch != 0) group.epoch += 1 + draw_index(2);
  }
}

void AddressModel::run_round(bool is_reliable) {
  run_controller(is_reliable);
  for (const auto& [machine, disk] : disks_) {
    if (!is_reliable && draw_index(4) == 0) continue;
    if (!partitioned_machines_.contains(machine)) adopt_state(machine, !is_reliable && draw_index(10) == 0);
    run_members(machine);
  }
  for (const auto& [id, group] : groups_) advance_group(id, is_reliable);
}

void AddressModel::run_controller(bool is_reliable) {
  if (!etcd_.fleet) return;
  FleetState state{.placement = etcd_.placement, .ledger = etcd_.ledger};
  const bool are_reports_stale = !is_reliable && draw_index(5) == 0;
  for (const auto& [machine, history] : report_histories_) {
    if (!are_reports_stale && partitioned_machines_.contains(machine)) continue;
    const std::size_t age = are_reports_stale ? draw_index(history.size()) : 0;
    state.reports[machine] = history[history.size() - 1 - age].members;
    state.ledger_digests[machine] = history[history.size() - 1 - age].ledger_digest;
  }
  if (!is_reliable && draw_index(4) == 0)
    state.drains[get_machine_name(draw_index(kMachineCount))] = Drain::kSafe;
  DesiredState next = etcd_;
  ExpiredTimers timers{.may_place_without_lost_machines = true};
  for (const auto& [id, claim] : state.ledger.claims) timers.rested_claims.insert(id);
  std::tie(next.placement, next.ledger) = plan_round(*etcd_.fleet, state, timers, std::ref(random_));
  if (next.placement != etcd_.placement || next.ledger != etcd_.ledger) write_etcd(next);
}

void AddressModel::adopt_state(const std::string& machine, bool is_read_stale) {
  DesiredState& known = disks_.at(machine);
  const DesiredState stored = is_read_stale ? etcd_history_[draw_index(etcd_history_.size())] : etcd_;
  if (const std::optional<DesiredState> repaired = repair_desired_state(known, stored)) {
    if (!is_read_stale) write_etcd(*repaired);
    return;
  }
  if (!stored.fleet) return;
  for (const auto& [name, shard] : known.placement.shards) {
    for (NodeIndex index = 0; index < kGroupSize; ++index) {
      const MemberPlacement& member = shard.members[index];
      const bool is_leaving =
          stored.is_placed(name) && stored.placement.shards.at(name).move.old_member == member;
      if (member.machine == machine && !is_leaving &&
          !has_member(stored, name, shard.group_id, index, member)) {
        retired_members_.emplace(shard.group_id, member.id, machine);
      }
    }
  }
  known = stored;
}

bool AddressModel::is_running(GroupId id, NodeIndex index) const {
  const Group& group = groups_.at(id);
  const MemberPlacement& member = group.members[index];
  return has_member(disks_.at(member.machine), group.shard, id, index, member) &&
         !retired_members_.contains({id, member.id, member.machine});
}

std::size_t AddressModel::count_running_members(GroupId id) const {
  return is_running(id, 0) + is_running(id, 1) + is_running(id, 2);
}

void AddressModel::run_members(const std::string& machine) {
  const DesiredState& known = disks_.at(machine);
  Report report{.ledger_digest = known.ledger.compute_digest()};
  for (const auto& [name, shard] : known.placement.shards) {
    for (NodeIndex index = 0; index < kGroupSize && known.is_placed(name); ++index) {
      if (shard.members[index].machine != machine) continue;
      report.members[name] = run_member(known, name, index);
      report.members[name].ledger_digest = report.ledger_digest;
    }
    const MemberPlacement* extra = shard.move.find_extra_member();
    if (extra && extra->machine == machine && known.is_placed(name))
      report.members[name] = {.id = extra->id, .group_id = shard.group_id, .poll_id = shard.poll_id};
  }
  if (partitioned_machines_.contains(machine)) return;
  std::vector<Report>& history = report_histories_[machine];
  if (history.empty() || history.back().members != report.members ||
      history.back().ledger_digest != report.ledger_digest) {
    history.push_back(std::move(report));
  }
}

MemberReport AddressModel::run_member(const DesiredState& known, const std::string& shard, NodeIndex index) {
  const ShardPlacement& placement = known.placement.shards.at(shard);
  const GroupId id = placement.group_id;
  const MemberPool pool = get_member_pool(known, shard, index);
  MemberReport report{.id = placement.members[index].id,
                      .group_id = id,
                      .generation = placement.get_generation(),
                      .poll_id = placement.poll_id};
  Group& group = groups_.try_emplace(id, Group{shard, placement.members}).first->second;
  if (group.members[index] != placement.members[index] || !is_running(id, index)) return report;
  if (group.epoch == 0 && count_running_members(id) == kGroupSize && !pool.configured.is_empty()) {
    group.epoch = Epoch{kGroupSize + index};
    activate_addresses(id, pool.configured);
  }
  if (group.epoch == 0 || count_running_members(id) < 2) return report;
  report.epoch = group.epoch;
  report.role = group.epoch.get_value() % kGroupSize == index ? "primary" : "replica";
  report.is_protected = true;
  report.synced_policy_batch = 1;
  if (report.role != "primary") return report;
  if (pool.may_reload(group.active | group.draining)) activate_addresses(id, pool.configured);
  report.is_serving = true;
  report.is_peer_caught_up = {is_running(id, 0), is_running(id, 1), is_running(id, 2)};
  report.pool = group.active | group.draining;
  return report;
}

void AddressModel::advance_group(GroupId id, bool is_reliable) {
  Group& group = groups_.at(id);
  if (group.epoch == 0 || count_running_members(id) < 2) return;
  if (is_reliable || draw_index(6) == 0) group.draining = {};
  while (!is_running(id, group.epoch.get_value() % kGroupSize)) ++group.epoch;
  // A replacement joins once both other members have its address.
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    const NodeIndex first = (index + 1) % kGroupSize;
    const NodeIndex second = (index + 2) % kGroupSize;
    if (!is_running(id, first) || !is_running(id, second)) continue;
    const MemberPlacement& member =
        disks_.at(group.members[first].machine).placement.shards.at(group.shard).members[index];
    if (has_member(disks_.at(group.members[second].machine), group.shard, id, index, member)) {
      group.members[index] = member;
    }
  }
}

void AddressModel::activate_addresses(GroupId id, const AddressSet& addresses) {
  Group& group = groups_.at(id);
  group.draining = (group.draining | group.active) - addresses;
  group.active = addresses;
  for (const auto& [other_id, other] : groups_) {
    if (other_id != id && count_running_members(other_id) >= 2 && violation_.empty() &&
        addresses.overlaps(other.active | other.draining)) {
      violation_ = fmt::format("{} activates {} while {} has {}", group.shard, to_string(addresses),
                               other.shard, to_string(other.active | other.draining));
    }
  }
  for (const Ipv4Prefix& prefix : addresses.get_prefixes()) {
    GroupId& owner = last_owners_.try_emplace(prefix.address.value, id).first->second;
    if (std::exchange(owner, id) != id) ++handover_count_;
  }
}

bool AddressModel::has_converged() const {
  return std::ranges::all_of(etcd_.fleet->shards, [&](const auto& entry) {
    return etcd_.is_placed(entry.first) &&
           groups_.at(etcd_.placement.shards.at(entry.first).group_id).active ==
               AddressSet(entry.second.config.nat.external_prefixes);
  });
}

bool AddressModel::are_groups_complete() const {
  return std::ranges::all_of(etcd_.placement.shards, [&](const auto& entry) {
    return count_running_members(entry.second.group_id) == kGroupSize;
  });
}

}  // namespace ftnat::fleet
