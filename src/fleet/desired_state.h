// What the agents and the gateways carry out. Each keeps a copy on disk, to start while etcd is down.
#pragma once

#include <memory>

#include "fleet/fleet.h"
#include "fleet/state.h"

namespace ftnat {

struct DesiredState {
  std::shared_ptr<const Fleet> fleet;  // Null until a file is stored in etcd.
  Placement placement;

  [[nodiscard]] bool is_placed(const std::string& shard) const {
    return fleet && fleet->shards.contains(shard) && placement.shards.contains(shard);
  }
};

// `desired.fleet` is not null.
void save_desired_state(const std::filesystem::path& path, const DesiredState& desired);
// An absent or damaged copy gives an empty state. fleet_path is the local fleet file.
DesiredState load_desired_state(const std::filesystem::path& path, const std::filesystem::path& fleet_path);

}  // namespace ftnat
