#include "fleet/apply.h"

#include <fmt/format.h>

#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "base/socket.h"
#include "config/host_check.h"
#include "fleet/allocator.h"
#include "fleet/fleet_file.h"
#include "fleet/member_config.h"
#include "fleet/size_limits.h"
#include "fleet/status.h"

namespace ftnat::fleet {
namespace {

constexpr std::uint32_t kDefaultWaitS = 30;
constexpr std::chrono::milliseconds kApplyPollInterval(100);

[[noreturn]] void refuse_restart(const Fleet& next, const std::string& shard, const std::string& advice) {
  throw InputError(
      fmt::format("{}: a change of tunnel.encrypt_frames restarts shard {}, which interrupts "
                  "its traffic; {}",
                  next.path.string(), shard, advice));
}

// A group resumes by itself only if all three members stop cleanly and start again. One that does not serve
// may need the change. Returns the first of `shards` whose poll_id lacks an answer, and whose answer that is.
std::optional<std::pair<std::string, std::string>> check_restarts(FleetStore& store, const FleetState& state,
                                                                  const Fleet& next,
                                                                  const std::vector<std::string>& shards) {
  const Fleet& current = store.get_fleet();
  const FleetStatus fleet_status = make_fleet_status(current, state, "");
  std::optional<std::pair<std::string, std::string>> unpolled_shard;
  for (const std::string& name : shards) {
    const ShardStatus& status = fleet_status.shards.at(name);
    const bool has_all_agents = std::ranges::all_of(status.members, [&](const PlacedMemberStatus& member) {
      return state.reports.contains(member.machine) || state.is_declared_dead(member.machine);
    });
    const bool has_quorum = status.state == "degraded" || get_shard_health(state, name).is_serving;
    if (!has_all_agents || (has_quorum && status.state != "protected"))
      refuse_restart(next, name, "repair it first: " + status.reason);
    if (unpolled_shard) continue;
    const config::Config& config = current.shards.at(name).config;
    const bool needs_gateway =
        config.datapath.port == config::PortKind::kTunnel && status.state == "protected" &&
        config.tunnel.encrypt_frames != next.shards.at(name).config.tunnel.encrypt_frames;
    if (const std::vector<std::string> machines = find_unpolled_machines(state, name); !machines.empty()) {
      unpolled_shard.emplace(name, fmt::format("the agent of {}", fmt::join(machines, ", ")));
    } else if (needs_gateway && !store.have_gateways_answered_poll(name)) {
      unpolled_shard.emplace(name, "a gateway, which must be able to read and write etcd");
    }
  }
  return unpolled_shard;
}

// The controller may start a move at any time, and its shard is degraded until shortly after the move's end.
// The first move starts deadline_ns.
bool should_wait_for_moves(const Fleet& fleet, const FleetState& state,
                           const std::vector<std::string>& shards, std::optional<MonotonicNs>& deadline_ns) {
  const bool is_moving = std::ranges::any_of(shards, [&](const std::string& name) {
    return state.placement.shards.at(name).move.phase != MovePhase::kNone;
  });
  if (is_moving && !deadline_ns) deadline_ns = get_monotonic_ns() + convert_s_to_ns(kDefaultWaitS);
  const FleetStatus status = make_fleet_status(fleet, state, "");  // As in check_restarts().
  const auto is_protected = [&](const std::string& name) {
    return status.shards.at(name).state == "protected";
  };
  return deadline_ns && get_monotonic_ns() < *deadline_ns &&
         (is_moving || !std::ranges::all_of(shards, is_protected));
}

// After a removal its events depend on the agents' machines, which nothing replaces. A file without its
// collectors has given those events up.
void check_removed_shards(const DesiredState& current, const FleetState& state, const Fleet& next) {
  for (const auto& [name, placement] : current.placement.shards) {
    if (next.shards.contains(name) || !current.is_placed(name)) continue;
    const auto is_failing = [](const MemberReport* report) { return report && report->is_export_failing; };
    if (!has_collectors(current.fleet->shards.at(name).config) ||
        std::ranges::none_of(get_shard_health(state, name).reports, is_failing))
      continue;
    throw InputError(
        fmt::format("{}: removing shard {} would lose the events that a failing collector has not received; "
                    "repair it and wait 35 s, or first apply a file in which the shard has no collector",
                    next.path.string(), name));
  }
}

// A node that does not fit into its machine's memory cannot start. A machine that is overcommitted already
// must not block a file that needs no more of it.
void check_machine_memory(const DesiredState& current, const FleetState& state, const Fleet& next) {
  std::map<std::string, std::size_t> current_bytes;  // By machine name.
  std::map<std::string, std::size_t> next_bytes;
  for (const auto& [name, placement] : current.placement.shards) {
    if (!current.is_placed(name) || !next.shards.contains(name)) continue;
    const config::Config& current_config = current.fleet->shards.at(name).config;
    const config::Config& next_config = next.shards.at(name).config;
    const std::size_t current_member_bytes = config::estimate_memory_bytes(current_config);
    const std::size_t next_member_bytes = config::estimate_memory_bytes(next_config);
    for (const MemberPlacement& member : placement.list_slot_owners()) {
      const MemberReport* report = find_report(state, name, member);
      current_bytes[member.machine] +=
          current_member_bytes + estimate_excess_table_bytes(current_config, report);
      next_bytes[member.machine] += next_member_bytes + estimate_excess_table_bytes(next_config, report);
    }
  }
  for (const auto& [machine, memory_bytes] : state.memory_bytes) {
    const std::size_t required_bytes = next_bytes[machine] + config::kLoadBufferBytes;
    if (required_bytes <= memory_bytes || next_bytes[machine] <= current_bytes[machine]) continue;
    throw InputError(fmt::format(
        "{}: the members on {} would need {} MiB, and that machine has {} MiB; reduce nat.max_connections, "
        "nat.external_prefixes or replication.log_buffer_mb",
        next.path.string(), machine, required_bytes >> 20, memory_bytes >> 20));
  }
}

// A machine is drained before its removal, and a new one of its name must not inherit that.
void clear_drains_of_new_machines(FleetStore& store, const FleetState& state, const Fleet& next) {
  const std::shared_ptr<const Fleet>& current = store.get_desired_state().fleet;
  for (const auto& [machine, drain] : state.drains) {
    if (current && !current->machines.contains(machine) && next.machines.contains(machine))
      store.set_drain(machine, std::nullopt);
  }
}

bool request_reports(FleetStore& store, const std::vector<std::string>& shards) {
  Placement placement = store.get_desired_state().placement;
  ++placement.last_poll_id;
  for (const std::string& name : shards) placement.shards.at(name).poll_id = placement.last_poll_id;
  return store.write_placement(placement);
}

// The wall time orders the file after those that a restored etcd has lost, and so do the shards' own
// versions.
std::int64_t choose_file_version(const DesiredState& current, const FleetState& state) {
  std::int64_t version = std::max(current.file_version + 1, get_wall_time_ms().get_value());
  for (const auto& [machine, report] : state.reports) {
    for (const auto& [shard, member] : report) version = std::max(version, member.policy_file_version + 1);
  }
  return version;
}

// A file that was stored without a placement is discarded for one with a lower version.
void check_file_is_stored(const DesiredState& stored, const Fleet& next, std::int64_t version,
                          bool had_placement) {
  if (stored.fleet &&
      (stored.file_version >= version || (!had_placement && stored.placement.last_member_id != 0)) &&
      stored.fleet->text != next.text) {
    throw std::runtime_error(
        "another file has replaced this one in etcd: a later `apply`, or the agents' own after etcd lost "
        "data");
  }
}

std::vector<std::string> describe_pending_shards(FleetStore& store, std::int64_t version,
                                                 const std::set<std::string>& shards) {
  const std::int64_t stored_version = store.get_desired_state().file_version;
  const FleetState state = store.read_state();
  std::vector<std::string> descriptions;
  const FleetStatus fleet_status = make_fleet_status(store.get_fleet(), state, "");
  for (const std::string& name : shards) {
    if (stored_version < version) {
      descriptions.push_back(name + " (etcd has lost the file)");
      continue;
    }
    const ShardStatus& status = fleet_status.shards.at(name);
    const ShardHealth health = status.members.empty() ? ShardHealth() : get_shard_health(state, name);
    if (!health.primary || health.reports[*health.primary]->file_version != stored_version)
      descriptions.push_back(
          fmt::format("{} ({})", name, status.reason.empty() ? status.state : status.reason));
  }
  return descriptions;
}

// The `removed` groups that still run, or that may have a quorum among the machines without a report.
std::vector<std::string> describe_running_groups(const FleetState& state, const Placement& removed) {
  std::vector<std::string> descriptions;
  for (const auto& [name, shard] : removed.shards) {
    std::size_t running_count = 0;
    std::size_t unreported_count = 0;
    for (const MemberPlacement& member : shard.list_slot_owners()) {
      const auto report = state.reports.find(member.machine);
      if (report == state.reports.end()) {
        unreported_count += !state.is_declared_dead(member.machine);
      } else {
        running_count += report->second.contains(name) && report->second.at(name).group_id == shard.group_id;
      }
    }
    if (running_count > 0 || unreported_count > 1)
      descriptions.push_back(name + " (removed, but may still run)");
  }
  return descriptions;
}

// The same for the groups that an earlier command removed. Their members may be on any machine.
std::set<std::string> describe_unplaced_groups(const FleetState& state, const Placement& removed) {
  std::set<std::string> unreported_machines;
  for (const auto& [id, machines] : state.ledger.voter_sets) {
    for (const std::string& machine : machines) {
      if (!state.reports.contains(machine) && !state.is_declared_dead(machine))
        unreported_machines.insert(machine);
    }
  }
  std::set<std::string> descriptions;
  for (const auto& entry : state.ledger.claims) {
    const AddressClaim& claim = entry.second;
    if (claim.is_resting() || state.placement.shards.contains(claim.shard) ||
        removed.shards.contains(claim.shard))
      continue;
    const auto runs_shard = [&](const auto& report) { return report.second.contains(claim.shard); };
    if (unreported_machines.size() > 1 || std::ranges::any_of(state.reports, runs_shard))
      descriptions.insert(claim.shard + " (removed, but may still run)");
  }
  return descriptions;
}

// A shard that etcd has not placed may run all the same, if etcd has lost data. The agents then write its
// placement back, and it moves from unplaced_shards to `shards`. A new one is placed to await its bootstrap.
void classify_placed_shards(const DesiredState& desired, std::set<std::string>& unplaced_shards,
                            std::set<std::string>& shards) {
  for (const auto& [name, shard] : desired.placement.shards) {
    if (unplaced_shards.erase(name) != 0 && !shard.awaits_bootstrap) shards.insert(name);
  }
}

bool is_port_closed(const HostPort& address) {
  const std::optional<Endpoint> endpoint = resolve_endpoint(address);
  if (!endpoint) return false;
  const FileDescriptor socket = create_socket(SOCK_STREAM);
  const sockaddr_in target = to_socket_address(*endpoint);
  const auto is_refused = [&] {
    return connect(socket.get(), reinterpret_cast<const sockaddr*>(&target), sizeof target) != 0 &&
           errno == ECONNREFUSED;
  };
  pollfd descriptor{.fd = socket.get(), .events = POLLOUT};
  return is_refused() || (wait_for_events({&descriptor, 1}, kSecondNs) && is_refused());
}

// While most machines have no report, only closed peer ports tell a new fleet from one that has lost etcd.
std::optional<std::string> find_unreported_member(const Fleet& fleet, const FleetState& state,
                                                  MonotonicNs deadline_ns) {
  if (2 * state.reports.size() > fleet.machines.size()) return std::nullopt;
  for (const auto& [name, machine] : fleet.machines) {
    if (state.reports.contains(name) || state.is_declared_dead(name)) continue;
    for (std::uint32_t slot = 0; slot < machine.slot_count; ++slot) {
      const auto port = static_cast<std::uint16_t>(machine.first_port + slot);
      if (get_monotonic_ns() >= deadline_ns || !is_port_closed({machine.host, port})) return name;
    }
  }
  return std::nullopt;
}

void wait_until_in_force(FleetStore& store, const Fleet& next, std::int64_t version,
                         std::set<std::string> shards, const Placement& removed, std::uint32_t timeout_s) {
  const MonotonicNs deadline_ns = get_monotonic_ns() + convert_s_to_ns(timeout_s);
  const MonotonicNs placement_timeout_ns =
      convert_s_to_ns(std::min(timeout_s / 2, next.local.machine_timeout_s));
  MonotonicNs placement_deadline_ns = get_monotonic_ns() + placement_timeout_ns;
  std::string unplaced_reason = "not placed";
  if (timeout_s == 0) return;
  const bool had_placement = store.get_desired_state().placement.last_member_id != 0;
  std::size_t report_count = 0;
  std::set<std::string> unplaced_shards;
  for (const auto& [name, shard] : next.shards) {
    if (!shards.contains(name)) unplaced_shards.insert(name);
  }
  for (;; std::this_thread::sleep_for(kApplyPollInterval)) {
    store.refresh();
    check_file_is_stored(store.get_desired_state(), next, version, had_placement);
    classify_placed_shards(store.get_desired_state(), unplaced_shards, shards);
    std::vector<std::string> pending_shards = describe_pending_shards(store, version, shards);
    const FleetState state = store.read_state();
    std::ranges::copy(describe_running_groups(state, removed), std::back_inserter(pending_shards));
    std::ranges::copy(describe_unplaced_groups(state, removed), std::back_inserter(pending_shards));
    // An agent reports just before it writes its placement back.
    if (std::exchange(report_count, state.reports.size()) < state.reports.size())
      placement_deadline_ns = std::max(placement_deadline_ns, get_monotonic_ns() + placement_timeout_ns / 2);
    if (!unplaced_shards.empty() && get_monotonic_ns() >= placement_deadline_ns) {
      if (const std::optional<std::string> machine = find_unreported_member(next, state, deadline_ns)) {
        unplaced_reason = fmt::format("{} had no report, and may run a member", *machine);
        placement_deadline_ns = get_monotonic_ns() + placement_timeout_ns;
      } else {
        unplaced_shards.clear();
      }
    }
    for (const std::string& name : unplaced_shards)
      pending_shards.push_back(fmt::format("{} ({})", name, unplaced_reason));
    if (pending_shards.empty()) return;
    if (get_monotonic_ns() >= deadline_ns) {
      throw std::runtime_error(fmt::format("the file is stored, but after {} s it is not in force on {}",
                                           timeout_s, fmt::join(pending_shards, ", ")));
    }
  }
}

}  // namespace

void apply_file(FleetStore& store, const Fleet& next, bool may_restart, std::optional<std::uint32_t> wait_s) {
  MonotonicNs poll_deadline_ns = 0;  // 0 until new reports have been requested.
  std::optional<MonotonicNs> move_deadline_ns;
  while (true) {
    store.refresh();
    const DesiredState& current = store.get_desired_state();
    const FleetState state = store.read_state();
    if (current.fleet) check_fleet_change(*current.fleet, current.placement, next);
    check_size_limits(next, current.ledger);
    check_removed_shards(current, state, next);
    check_machine_memory(current, state, next);
    if (const std::vector<std::string> restarted = find_restarted_shards(current, next); !restarted.empty()) {
      if (!may_restart) refuse_restart(next, restarted.front(), "add --restart");
      if (should_wait_for_moves(*current.fleet, state, restarted, move_deadline_ns)) {
        poll_deadline_ns = 0;
        std::this_thread::sleep_for(kApplyPollInterval);
        continue;
      }
      const auto unpolled_shard = check_restarts(store, state, next, restarted);
      // A machine's last report outlives it by machine_timeout_s, so only a new one permits a restart.
      if (poll_deadline_ns == 0) {
        if (request_reports(store, restarted))
          poll_deadline_ns = get_monotonic_ns() + convert_s_to_ns(next.local.machine_timeout_s);
        continue;
      }
      if (unpolled_shard && get_monotonic_ns() >= poll_deadline_ns) {
        refuse_restart(next, unpolled_shard->first,
                       "repair it first: no answer from " + unpolled_shard->second);
      }
      if (unpolled_shard) {
        std::this_thread::sleep_for(kApplyPollInterval);
        continue;
      }
    }
    const std::int64_t version = choose_file_version(current, state);
    // A shard without members forwards nothing, so no packet can pass it by the earlier file.
    std::set<std::string> shards;
    for (const auto& [name, shard] : next.shards) {
      if (wait_s ? *wait_s != 0 : current.is_placed(name)) shards.insert(name);
    }
    Placement removed = wait_s == 0U ? Placement() : current.placement;
    std::erase_if(removed.shards, [&](const auto& entry) { return next.shards.contains(entry.first); });
    clear_drains_of_new_machines(store, state, next);
    if (store.write_file(next, version))
      return wait_until_in_force(store, next, version, shards, removed, wait_s.value_or(kDefaultWaitS));
  }
}

}  // namespace ftnat::fleet
