#include "fleet/supervisor.h"

namespace ftnat::fleet {
namespace {

// `placement`, with the member on `machine` among its three members.
ShardPlacement get_local_placement(ShardPlacement placement, const std::string& machine) {
  const MemberPlacement* extra = placement.move.find_extra_member();
  if (extra && extra->machine == machine) placement.members[placement.move.index] = *extra;
  return placement;
}

}  // namespace

void Supervisor::stop_members() {
  for (auto& [shard, runner] : runners_) runner.request_stop();
  // The next agent would not know these.
  for (auto& [shard, runner] : runners_) {
    if (runner.is_removed()) retire_member(shard, runner);
  }
  runners_.clear();
}

void Supervisor::retire_member(const std::string& shard, MemberRunner& runner) {
  log_info("retiring member {} of shard {}: it is no longer placed here", runner.get_report().id, shard);
  if (const RouteHook& hook = runner.retire(); !hook.get_error().empty())
    withdrawals_.add_withdrawal(shard, hook.get_last_arguments());
}

AgentReport Supervisor::follow_instructions(const Instructions& instructions) {
  const DesiredState& desired = *instructions.desired;
  const std::map<std::string, NodeIndex> members = find_local_members(desired, machine_);
  // Retiring comes first, because a new member may have the same slot.
  for (auto entry = runners_.begin(); entry != runners_.end();) {
    auto& [shard, runner] = *entry;
    const MemberReport member = runner.get_report();
    const bool is_group_removed =
        !desired.is_placed(shard) || desired.placement.shards.at(shard).group_id != member.group_id;
    if (is_group_removed) runner.begin_removal();
    if (runner.is_removed()
            ? !runner.has_finished_removal()
            : members.contains(shard) && get_local_placement(desired.placement.shards.at(shard), machine_)
                                                 .members[members.at(shard)]
                                                 .id == member.id) {
      ++entry;
      continue;
    }
    retire_member(shard, runner);
    entry = runners_.erase(entry);
  }
  withdrawals_.remove_obsolete_withdrawals(members);
  AgentReport report{.ledger_digest = instructions.ledger_digest, .memory_bytes = memory_bytes_};
  for (const auto& [shard, index] : members) {
    const ShardPlacement placement = get_local_placement(desired.placement.shards.at(shard), machine_);
    const auto has_same_name_or_slot = [&, name = shard,
                                        slot = placement.members[index].slot](const auto& entry) {
      return entry.second.is_removed() && (entry.first == name || entry.second.get_slot() == slot);
    };
    if (std::ranges::any_of(runners_, has_same_name_or_slot)) continue;
    const MemberAssignment assignment{
        .fleet = desired.fleet,
        .ledger = {instructions.desired, &desired.ledger},
        .file_version = desired.file_version,
        .placement = placement,
        .pool = get_member_pool(desired, shard, index),
        .ledger_digest = instructions.ledger_digest,
        .poll_interval_ms = instructions.get_poll_interval_ms(local_, environment_.get_monotonic_ns()),
        .format_level = desired.placement.format_level,
        .may_bootstrap =
            instructions.is_current && placement.awaits_bootstrap && desired.fleet->unknown_key_error.empty(),
        .is_current = instructions.is_current};
    MemberRunner& runner =
        runners_.try_emplace(shard, environment_, local_, key_, shard, index, assignment).first->second;
    runner.set_assignment(assignment);
  }
  // A removed shard's member is reported until it has stopped, and so keeps its addresses.
  for (const auto& [shard, runner] : runners_) {
    report.members[shard] = runner.get_report();
    report.members[shard].silence_timeout_s = get_silence_timeout_s(local_);
    report.members[shard].memory_bytes = memory_bytes_;
  }
  report.stranded_record_shards =
      stranded_record_finder_.find_shards(report.members, desired.placement.format_level);
  return report;
}

WallTimeMs Supervisor::get_clock_lead_ms() const {
  WallTimeMs lead_ms = 0;
  for (const auto& [shard, runner] : runners_) lead_ms = std::max(lead_ms, runner.get_clock_offset_ms());
  return lead_ms;
}

}  // namespace ftnat::fleet
