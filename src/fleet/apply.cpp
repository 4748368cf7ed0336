#include "fleet/apply.h"

#include <fmt/format.h>

#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "fleet/fleet_file.h"
#include "fleet/member_config.h"
#include "fleet/status.h"

namespace ftnat::fleet {
namespace {

constexpr std::uint32_t kDefaultWaitS = 30;

void check_restarts(const Fleet& current, const FleetState& state, const Fleet& next, bool may_restart) {
  for (const auto& [name, status] : make_fleet_status(current, state, "").shards) {
    if (status.members.empty() || !next.shards.contains(name) ||
        get_stop_keys(current.shards.at(name).config) == get_stop_keys(next.shards.at(name).config)) {
      continue;
    }
    // A group resumes by itself only if its members stop cleanly. One that does not serve may need the
    // change.
    if (may_restart && status.state != "degraded") continue;
    throw InputError(fmt::format(
        "{}: a change of nat.max_connections or tunnel.encrypt_frames restarts shard {}, which interrupts "
        "its traffic; {}",
        next.path.string(), name, may_restart ? "repair it first: " + status.reason : "add --restart"));
  }
}

std::vector<std::string> describe_pending_shards(FleetStore& store, std::int64_t version,
                                                 const std::set<std::string>& shards) {
  store.refresh();
  const FleetState state = store.read_state();
  std::vector<std::string> descriptions;
  for (const auto& [name, status] : make_fleet_status(store.get_fleet(), state, "").shards) {
    if (!shards.contains(name)) continue;
    const ShardHealth health = status.members.empty() ? ShardHealth() : get_shard_health(state, name);
    if (!health.primary || health.reports[*health.primary]->file_version < version)
      descriptions.push_back(
          fmt::format("{} ({})", name, status.reason.empty() ? status.state : status.reason));
  }
  return descriptions;
}

void wait_until_in_force(FleetStore& store, std::int64_t version, const std::set<std::string>& shards,
                         std::uint32_t timeout_s) {
  const MonotonicNs deadline_ns = get_monotonic_ns() + convert_s_to_ns(timeout_s);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    const std::vector<std::string> pending_shards = describe_pending_shards(store, version, shards);
    if (pending_shards.empty()) return;
    if (get_monotonic_ns() >= deadline_ns) {
      throw std::runtime_error(fmt::format("the file is stored, but after {} s it is not in force on {}",
                                           timeout_s, fmt::join(pending_shards, ", ")));
    }
  }
}

}  // namespace

void apply_file(FleetStore& store, const Fleet& next, bool may_restart, std::optional<std::uint32_t> wait_s) {
  while (true) {
    store.refresh();
    const DesiredState& current = store.get_desired_state();
    if (current.fleet) {
      check_fleet_change(*current.fleet, current.placement, next);
      check_restarts(*current.fleet, store.read_state(), next, may_restart);
    }
    // The wall time also orders this file after those that a restored etcd has lost.
    const std::int64_t version = std::max(current.file_version + 1, get_wall_time_ms().get_value());
    // A shard without members forwards nothing, so no packet can pass it by the earlier file.
    std::set<std::string> shards;
    for (const auto& [name, shard] : next.shards) {
      if (wait_s ? *wait_s != 0 : current.is_placed(name)) shards.insert(name);
    }
    if (store.write_file(next, version))
      return wait_until_in_force(store, version, shards, wait_s.value_or(kDefaultWaitS));
  }
}

}  // namespace ftnat::fleet
