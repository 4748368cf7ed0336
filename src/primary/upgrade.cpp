#include "primary/upgrade.h"

#include <fmt/format.h>

#include <vector>

namespace ftnat::primary {
namespace {

// The nodes whose releases support no level above current_level.
std::vector<std::string> list_old_nodes(nat::FormatLevel current_level,
                                        std::span<const std::string> node_names, const UpgradeSteps& steps) {
  std::vector<std::string> old_names;
  for (NodeIndex node = 0; node < node_names.size(); ++node) {
    try {
      if (steps.get_newest_level(node) <= current_level) old_names.push_back(node_names[node]);
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(
          fmt::format("all nodes must take part, and node {} cannot: {}; nothing was changed",
                      node_names[node], error.what()));
    }
  }
  return old_names;
}

}  // namespace

nat::FormatLevel finalize_upgrade(nat::FormatLevel current_level, std::span<const std::string> node_names,
                                  const UpgradeSteps& steps) {
  const std::vector<std::string> old_names = list_old_nodes(current_level, node_names, steps);
  if (old_names.size() == node_names.size()) return current_level;
  const nat::FormatLevel level = current_level + 1;
  if (!old_names.empty()) {
    throw std::runtime_error(fmt::format(
        "the release of node {} does not support format level {}; upgrade it first; nothing was changed",
        fmt::join(old_names, " and node "), level));
  }
  for (NodeIndex node = 0; node < node_names.size(); ++node) {
    try {
      steps.save_minimum_level(node, level);
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format(
          "node {} has not saved format level {}: {}; other nodes may already refuse a rollback, so "
          "correct this and repeat the command",
          node_names[node], level, error.what()));
    }
  }
  steps.log_level(level);
  return level;
}

}  // namespace ftnat::primary
