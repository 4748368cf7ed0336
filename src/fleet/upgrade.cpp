#include "fleet/upgrade.h"

#include <fmt/format.h>

namespace ftnat::fleet {

nlohmann::json describe_upgrade(const Fleet& fleet, const FleetState& state) {
  nlohmann::json machines = nlohmann::json::array();
  for (const auto& [name, machine] : fleet.machines) {
    const auto release = state.releases.find(name);
    machines.emplace_back(release == state.releases.end() ? nlohmann::json()
                                                          : nlohmann::json(release->second))["machine"] =
        name;
  }
  std::vector<std::string> pending_shards;
  const nat::FormatLevel level = state.placement.format_level;
  const auto has_level = [&](const MemberReport* report) { return report && report->format_level >= level; };
  for (const auto& [name, shard] : state.placement.shards) {
    if (level != 0 && std::ranges::none_of(get_shard_health(state, name).reports, has_level))
      pending_shards.push_back(name);
  }
  return {{"format_level", level}, {"machines", machines}, {"pending_shards", pending_shards}};
}

nat::FormatLevel raise_format_level(FleetStore& store) {
  while (true) {
    store.refresh();
    const FleetState state = store.read_state();
    Placement placement = state.placement;
    std::vector<std::string> old_machines;
    bool has_later_level = false;
    for (const auto& [name, machine] : store.get_fleet().machines) {
      if (state.is_declared_dead(name)) continue;
      const auto release = state.releases.find(name);
      if (release == state.releases.end()) {
        throw std::runtime_error(
            fmt::format("the release of machine {0} is unknown; start its agent, or run `ftnat fleet drain "
                        "--force {0}`; nothing was changed",
                        name));
      }
      has_later_level |= release->second.newest_level > placement.format_level;
      if (release->second.newest_level <= placement.format_level) old_machines.push_back(name);
    }
    if (!has_later_level || placement.last_member_id == 0) return placement.format_level;
    ++placement.format_level;
    if (!old_machines.empty()) {
      throw std::runtime_error(fmt::format(
          "the agents of {} do not support format level {}; upgrade them first; nothing was changed",
          fmt::join(old_machines, ", "), placement.format_level));
    }
    if (placement.format_level > nat::get_release_format_level())
      throw std::runtime_error("run this command with the release of the agents; nothing was changed");
    ++placement.last_poll_id;  // So the agents write it back to an etcd that has lost it.
    if (store.write_placement(placement)) return placement.format_level;
  }
}

}  // namespace ftnat::fleet
