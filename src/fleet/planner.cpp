#include "fleet/planner.h"

#include <deque>

#include "fleet/allocator.h"
#include "fleet/member_move.h"

namespace ftnat::fleet {
namespace {

std::set<std::string> get_available_machines(const Fleet& fleet, const FleetState& state) {
  std::set<std::string> machines;
  for (const auto& [name, machine] : fleet.machines) {
    if (state.reports.contains(name) && !state.drains.contains(name)) machines.insert(name);
  }
  return machines;
}

// The steps that free slots: the removal of deleted shards, and the moves that have begun.
Placement advance_placement(const Fleet& fleet, const FleetState& state, const ExpiredTimers& timers) {
  Placement placement = state.placement;
  std::erase_if(placement.shards, [&](const auto& entry) { return !fleet.shards.contains(entry.first); });
  for (const auto& [name, shard] : placement.shards)
    advance_move(state, name, timers.stalled_moves.contains(name), placement);
  return placement;
}

class Planner {
 public:
  Planner(const Fleet& fleet, const FleetState& state, const ExpiredTimers& timers)
      : fleet_(fleet),
        state_(state),
        timers_(timers),
        available_machines_(get_available_machines(fleet, state)),
        memory_bytes_(get_usable_memory_bytes(fleet, state)),
        placement_(advance_placement(fleet, state, timers)),
        allocator_(fleet, placement_, available_machines_, memory_bytes_) {
    for (auto& [name, shard] : placement_.shards) {
      groups_.push_back(
          {name, shard, get_shard_health(state, name), shard != state.placement.shards.at(name)});
      end_bootstrap(groups_.back());
      allow_restart(groups_.back());
      end_obsolete_switchover(groups_.back());
      enlarge_tables(groups_.back());
      count_running_copies(groups_.back());
    }
  }

  Placement plan(const std::set<std::string>& blocked_shards) {
    add_new_shards(blocked_shards);
    for_each_member(&Planner::replace_failed_member);
    if (!is_repair_waiting_) for_each_member(&Planner::move_drained_member);
    // The counts are unreliable while primaries change, and acting on them makes primaries oscillate.
    const bool may_rebalance = timers_.may_rebalance && placement_ == state_.placement &&
                               std::ranges::none_of(groups_, [](const Group& group) {
                                 return group.placement.switchover_epoch != 0;
                               });
    if (may_rebalance && std::ranges::all_of(groups_, &Group::is_idle) && !fetch_stranded_records() &&
        fleet_.controller.rebalance_members) {
      balance_members();
    }
    balance_primaries(may_rebalance);
    return placement_;
  }

 private:
  // A shard that was already placed.
  struct Group {
    const std::string& name;
    ShardPlacement& placement;
    ShardHealth health;
    bool is_changed = false;  // This plan changes a member or a move, so `health` is outdated.

    [[nodiscard]] const std::string& get_machine(NodeIndex index) const {
      return placement.members[index].machine;
    }
    // The primary once a pending switchover has finished.
    [[nodiscard]] NodeIndex get_next_primary() const {
      return placement.switchover_epoch != 0 ? placement.switchover_target : health.primary.value_or(0);
    }
    [[nodiscard]] bool is_moving() const { return is_changed || placement.move.phase != MovePhase::kNone; }
    [[nodiscard]] bool is_unchanged() const {
      return !is_moving() && placement.switchover_epoch == 0 && placement.restarting_member_id == 0;
    }
    [[nodiscard]] bool is_idle() const { return is_unchanged() && health.is_protected(); }
    [[nodiscard]] bool can_switch_over() const {
      return is_unchanged() && health.is_serving && health.can_spare_member(get_next_primary());
    }
  };

  void for_each_member(void (Planner::*visit)(Group&, NodeIndex)) {
    for (Group& group : groups_) {
      for (NodeIndex index = 0; index < kGroupSize; ++index) (this->*visit)(group, index);
    }
  }

  [[nodiscard]] bool can_move(const Group& group, NodeIndex index) const {
    return group.is_unchanged() && group.health.can_spare_member(index) && group.health.primary != index &&
           !is_record_source(state_, group.placement, group.health, index);
  }

  [[nodiscard]] bool is_lost(const std::string& machine) const { return !state_.reports.contains(machine); }

  // A member that still acknowledges its primary has not failed, even if etcd has lost its machine.
  [[nodiscard]] bool has_failed(const Group& group, NodeIndex index) const {
    const MemberPlacement& member = group.placement.members[index];
    return !group.health.is_caught_up[index] &&
           (is_lost(member.machine) || timers_.stalled_members.contains(member.id) ||
            blocks_bootstrap(group, index));
  }

  // Its node cannot start, as with a full disk, while the other two wait.
  [[nodiscard]] bool blocks_bootstrap(const Group& group, NodeIndex index) const {
    const auto is_waiting = [](const MemberReport* report) { return report && report->role == "waiting"; };
    const MemberReport* report = group.health.reports[index];
    return timers_.stalled_bootstraps.contains(group.name) && report && report->role == "stopped" &&
           !report->error.empty() &&
           std::ranges::count_if(group.health.reports, is_waiting) == kGroupSize - 1;
  }

  // A request outlasts a short loss of protection, so that a chain of switchovers is not left half done.
  // But a target that falls behind may have crashed before the request, and may return without its agent.
  void end_obsolete_switchover(Group& group) const {
    bool is_obsolete =
        group.health.primary &&
        (group.health.epoch != group.placement.switchover_epoch ||
         !group.health.reports[*group.health.primary]->is_peer_caught_up[group.placement.switchover_target]);
    for (NodeIndex index = 0; index < kGroupSize; ++index)
      is_obsolete = is_obsolete || has_failed(group, index);
    if (is_obsolete) group.placement.switchover_epoch = 0;
  }

  // The higher last_poll_id makes the agents write this back to an etcd that has lost it.
  void end_bootstrap(Group& group) {
    const auto has_epoch = [](const MemberReport* report) { return report && report->epoch != 0; };
    if (!group.placement.awaits_bootstrap || std::ranges::none_of(group.health.reports, has_epoch)) return;
    group.placement.awaits_bootstrap = false;
    group.placement.poll_id = ++placement_.last_poll_id;
  }

  // One member at a time, the primary last.
  static void enlarge_tables(Group& group) {
    const auto needs_restart = [&](NodeIndex index) {
      return group.health.reports[index] && group.health.reports[index]->needs_larger_table;
    };
    const MemberId previous_id = std::exchange(group.placement.restarting_member_id, 0);
    if (group.is_moving()) return;
    for (NodeIndex index = 0; index < kGroupSize; ++index) {
      if (group.placement.members[index].id == previous_id && needs_restart(index) &&
          group.health.is_protected())
        group.placement.restarting_member_id = previous_id;
    }
    // An agent may still act on the previous choice.
    if (previous_id != 0) return;
    for (NodeIndex offset = 1; offset <= kGroupSize && group.is_idle(); ++offset) {
      const NodeIndex index = (group.get_next_primary() + offset) % kGroupSize;
      if (needs_restart(index)) group.placement.restarting_member_id = group.placement.members[index].id;
    }
  }

  // See has_unchecked_restart() in desired_state.cpp.
  static void allow_restart(Group& group) {
    const auto& reports = group.health.reports;
    if (std::ranges::count(reports, nullptr) != 0 ||
        std::ranges::none_of(reports, &MemberReport::needs_restart))
      return;
    group.placement.restart_file_version =
        std::ranges::min(reports, {}, &MemberReport::written_file_version)->written_file_version;
  }

  void count_copy(const Group& group, const std::string& target) {
    ++copy_count_;
    copying_machines_.insert({group.get_machine(group.get_next_primary()), target});
  }

  // A restarted node's catch-up loads the network as a replacement does, so it counts too.
  void count_running_copies(const Group& group) {
    const MemberMove& move = group.placement.move;
    if (move.phase != MovePhase::kNone) return count_copy(group, move.new_member.machine);
    for (NodeIndex index = 0; group.health.primary && index < kGroupSize; ++index) {
      // A replica that has the log but cannot forward, as without its gateway, copies nothing.
      const bool has_log = group.health.reports[*group.health.primary]->is_peer_caught_up[index];
      const MemberReport* report = group.health.reports[index];
      const bool cannot_start = report && report->role == "stopped" && !report->error.empty();
      if (!has_log && !cannot_start && !group.health.is_caught_up[index] && !has_failed(group, index))
        count_copy(group, group.get_machine(index));
    }
  }

  // Moves the member to the first of `machines` for which the limits on copies allow it. A machine sends or
  // receives one copy at a time.
  bool start_copy(Group& group, NodeIndex index, const std::vector<std::string>& machines) {
    const auto is_copying = [&](const std::string& machine) { return copying_machines_.contains(machine); };
    const auto target = std::ranges::find_if_not(machines, is_copying);
    if (target == machines.end() || copy_count_ >= fleet_.controller.max_concurrent_copies ||
        is_copying(group.get_machine(group.get_next_primary()))) {
      return false;
    }
    if (has_failed(group, index)) {
      allocator_.replace_member(group.name, index, *target);
    } else {
      allocator_.propose_move(group.name, index, *target);
    }
    group.is_changed = true;
    count_copy(group, *target);
    return true;
  }

  void add_new_shards(const std::set<std::string>& blocked_shards) {
    const bool is_machine_missing = std::ranges::any_of(fleet_.machines, [&](const auto& entry) {
      return is_lost(entry.first) && !state_.drains.contains(entry.first);
    });
    if (is_machine_missing && !timers_.may_place_without_lost_machines) return;
    std::vector<std::string> shards;
    for (const auto& [name, shard] : fleet_.shards) {
      if (!placement_.shards.contains(name) && !blocked_shards.contains(name)) shards.push_back(name);
    }
    allocator_.add_shards(shards);
  }

  [[nodiscard]] std::vector<std::string> find_targets(const Group& group, NodeIndex index) const {
    std::vector<std::string> machines = allocator_.find_replacements(group.name, index);
    std::stable_partition(machines.begin(), machines.end(), [&](const std::string& machine) {
      return !timers_.avoided_machines.contains(machine);
    });
    return machines;
  }

  void replace_failed_member(Group& group, NodeIndex index) {
    if (!has_failed(group, index) || group.is_moving()) return;
    const std::vector<std::string> machines = find_targets(group, index);
    if (machines.empty()) return;
    // A bootstrap needs all three members. The timer outlasts the reports of a restored etcd.
    const bool is_empty = group.placement.awaits_bootstrap &&
                          timers_.stalled_bootstraps.contains(group.name) &&
                          std::ranges::count(group.health.reports, nullptr) <= 1;
    const auto drain = state_.drains.find(group.get_machine(index));
    if (std::ranges::count(group.health.is_confirmed, true) == kGroupSize - 1) {
      if (!start_copy(group, index, machines)) is_repair_waiting_ = true;
    } else if (is_empty || (drain != state_.drains.end() && drain->second == Drain::kForced)) {
      allocator_.replace_member(group.name, index, machines.front());
      group.is_changed = is_empty;  // One member may be enough.
    }
  }

  void move_drained_member(Group& group, NodeIndex index) {
    if (can_move(group, index) && state_.drains.contains(group.get_machine(index))) {
      start_copy(group, index, find_targets(group, index));
    }
  }

  // Moves one member to a machine that has stranded connection records of its shard. Returns whether it has.
  bool fetch_stranded_records() {
    for (const auto& [machine, shards] : state_.stranded_record_shards) {
      if (shards.empty() || timers_.avoided_machines.contains(machine)) continue;
      for (Group& group : groups_) {
        for (NodeIndex index = 0; shards.contains(group.name) && index < kGroupSize; ++index) {
          if (can_move(group, index) &&
              std::ranges::count(allocator_.find_replacements(group.name, index), machine) != 0 &&
              start_copy(group, index, {machine})) {
            return true;
          }
        }
      }
    }
    return false;
  }

  // Whether `target` with one more member is loaded no more than `source` with one fewer.
  [[nodiscard]] bool is_move_balancing(const std::string& source, const std::string& target) const {
    return !is_less_loaded(allocator_.get_member_count(source) - 1, fleet_.machines.at(source),
                           allocator_.get_member_count(target) + 1, fleet_.machines.at(target));
  }

  // One move at a time in the whole fleet, since a move leaves its group without a spare copy.
  void balance_members() {
    const auto emptiest = std::ranges::min_element(available_machines_, {}, [&](const std::string& name) {
      return static_cast<double>(allocator_.get_member_count(name) + 1) / fleet_.machines.at(name).slot_count;
    });
    for (Group& group : groups_) {
      for (NodeIndex index = 0; emptiest != available_machines_.end() && index < kGroupSize; ++index) {
        const std::string& source = group.get_machine(index);
        // Ranking the machines is the expensive step, and a balanced fleet needs none.
        if (!can_move(group, index) || !is_move_balancing(source, *emptiest)) continue;
        std::vector<std::string> machines = allocator_.find_replacements(group.name, index);
        std::erase_if(machines, [&](const std::string& target) {
          return !is_move_balancing(source, target) || timers_.avoided_machines.contains(target);
        });
        if (start_copy(group, index, machines)) return;
      }
    }
  }

  void request_switchover(Group& group, NodeIndex target) {
    std::erase(primaries_[group.get_machine(group.get_next_primary())], &group);
    primaries_[group.get_machine(target)].push_back(&group);
    group.placement.switchover_epoch = group.health.epoch;
    group.placement.switchover_target = target;
  }

  // Searches breadth first for a chain of switchovers that takes one primary from `source` and adds one to a
  // machine that can better afford it. The machines in between keep their counts.
  bool shed_primary(const std::string& source) {
    std::map<std::string, std::pair<Group*, NodeIndex>> reached_by{{source, {}}};
    for (std::deque<std::string> queue{source}; !queue.empty(); queue.pop_front()) {
      const std::string& machine = queue.front();
      if (machine != source &&
          (state_.drains.contains(source) ||
           !is_less_loaded(primaries_[source].size() - 1, fleet_.machines.at(source),
                           primaries_[machine].size() + 1, fleet_.machines.at(machine)))) {
        for (std::string link = machine; link != source;) {
          const auto [group, target] = reached_by.at(link);
          link = group->get_machine(group->get_next_primary());
          request_switchover(*group, target);
        }
        return true;
      }
      for (Group* group : primaries_[machine]) {
        for (NodeIndex index = 0; group->can_switch_over() && index < kGroupSize; ++index) {
          const std::string& target = group->get_machine(index);
          if (available_machines_.contains(target) && !group->health.reports[index]->is_hook_failing &&
              reached_by.try_emplace(target, group, index).second) {
            queue.push_back(target);
          }
        }
      }
    }
    return false;
  }

  // A primary whose route_hook fails gets no traffic.
  void leave_failing_hook(Group& group, NodeIndex target) {
    if (group.can_switch_over() && group.health.reports[group.get_next_primary()]->is_hook_failing &&
        !group.health.reports[target]->is_hook_failing) {
      request_switchover(group, target);
    }
  }

  void balance_primaries(bool may_rebalance) {
    for (Group& group : groups_) {
      if (group.health.primary) primaries_[group.get_machine(group.get_next_primary())].push_back(&group);
    }
    for_each_member(&Planner::leave_failing_hook);
    for (const auto& [name, machine] : fleet_.machines) {
      if (!may_rebalance && !state_.drains.contains(name)) continue;
      const std::size_t kept_count = state_.drains.contains(name) ? 0 : 1;
      while (primaries_[name].size() > kept_count && shed_primary(name)) {
      }
    }
  }

  const Fleet& fleet_;
  const FleetState& state_;
  const ExpiredTimers& timers_;
  const std::set<std::string> available_machines_;
  const std::map<std::string, std::uint64_t> memory_bytes_;
  Placement placement_;
  SlotAllocator allocator_;
  std::vector<Group> groups_;
  std::size_t copy_count_ = 0;
  std::set<std::string> copying_machines_;
  bool is_repair_waiting_ = false;
  std::map<std::string, std::vector<Group*>> primaries_;  // By machine, after the pending switchovers.
};

}  // namespace

Placement plan_placement(const Fleet& fleet, const FleetState& state, const ExpiredTimers& timers,
                         const std::set<std::string>& blocked_shards) {
  return Planner(fleet, state, timers).plan(blocked_shards);
}

}  // namespace ftnat::fleet
