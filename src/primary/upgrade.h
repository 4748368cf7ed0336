// `ftnat upgrade finalize`: raises the group's format level once every node runs a release that supports it.
//
// First each node syncs the new level as its *minimum level*, after which no older release starts from its
// data directory. Only then does the primary log the raise. Otherwise a rollback could race with the raise
// and leave a node that cannot apply the log, and one crash would then stop service.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "base/types.h"
#include "nat/policy/format_level.h"

namespace ftnat::primary {

// Each returns once its step is complete, and throws std::runtime_error if that fails.
struct UpgradeSteps {
  std::function<nat::FormatLevel(NodeIndex)> get_newest_level;
  std::function<void(NodeIndex, nat::FormatLevel)> save_minimum_level;
  std::function<void(nat::FormatLevel)> log_level;
};

// Returns the group's level, which stays current_level if no node supports a later one. Throws
// std::runtime_error if only some do, or if a step fails. A repetition continues an interrupted call.
nat::FormatLevel finalize_upgrade(nat::FormatLevel current_level, std::span<const std::string> node_names,
                                  const UpgradeSteps& steps);

}  // namespace ftnat::primary
