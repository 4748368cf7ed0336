#include "cli/lookup_trails.h"

#include <fmt/format.h>

#include "audit/audit_file.h"
#include "base/errors.h"
#include "config/node_owner.h"

namespace ftnat::cli {
namespace {

// A directory that cannot be examined counts, so that the lookup reports why.
bool may_have_trail(const std::filesystem::path& data_directory) {
  std::error_code error;
  return std::filesystem::exists(data_directory / audit::kAuditDirectoryName, error) || error;
}

// A user who may read the trails need not be one who may read the key. The node's address then decides alone.
DirectoryOwner read_owner_if_permitted(const config::Config& config) try {
  return config::read_node_owner(config, 0);
} catch (const InputError&) {
  return config::describe_node_owner(config.nodes, 0);
}

// Omits hidden directories, such as etcd's, and lost+found, which only root can read.
std::set<std::filesystem::path> list_subdirectories(const std::filesystem::path& directory) {
  std::set<std::filesystem::path> paths;
  if (!std::filesystem::exists(directory)) return paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (entry.is_directory() && !name.starts_with('.') && name != "lost+found") paths.insert(entry.path());
  }
  return paths;
}

std::set<std::filesystem::path> list_machine_directories(const fleet::Fleet& fleet,
                                                         const std::filesystem::path& data_directory,
                                                         bool is_other_fleet) {
  std::set<std::filesystem::path> paths = list_subdirectories(data_directory);
  std::erase_if(paths, [&](const std::filesystem::path& machine) {
    return fleet::is_from_other_fleet(
               fleet::load_desired_state(machine / fleet::kDesiredStateName, fleet.path), {}, fleet) !=
           is_other_fleet;
  });
  return paths;
}

}  // namespace

TrailDirectories find_node_trails(const config::Config& config, const std::string& node_name) {
  TrailDirectories directories;
  for (const config::NodeConfig& node :
       node_name.empty() ? config.nodes : std::vector{config.nodes[config::find_node(config, node_name)]}) {
    if (may_have_trail(node.data_directory))
      directories.push_back(node.data_directory / audit::kAuditDirectoryName);
  }
  if (directories.empty())
    throw InputError(fmt::format("no node of {} has an audit trail on this host", config.path.string()));
  return directories;
}

TrailOwner identify_trail_owner(const config::Config& config, const std::filesystem::path& directory) {
  const std::optional<DirectoryOwner> saved = audit::read_trail_owner(directory);
  if (!saved || saved->self >= saved->nodes.size()) return TrailOwner::kUnknown;
  const DirectoryOwner expected = read_owner_if_permitted(config);
  if (saved->has_other_key(expected)) return TrailOwner::kOtherGroup;
  for (NodeIndex index = 0; index < config.nodes.size(); ++index) {
    if (config.nodes[index].data_directory / audit::kAuditDirectoryName == directory &&
        expected.nodes[index].address == saved->nodes[saved->self].address)
      return TrailOwner::kConfiguredNode;
  }
  return TrailOwner::kOtherGroup;
}

// fleet/member_config.h describes the layout.
std::map<std::string, TrailDirectories> find_shard_trails(const fleet::Fleet& fleet,
                                                          const std::filesystem::path& data_directory,
                                                          bool is_other_fleet) {
  std::map<std::string, TrailDirectories> trails;
  for (const auto& [name, shard] : fleet.shards) trails[name] = {};
  for (const auto& machine : list_machine_directories(fleet, data_directory, is_other_fleet)) {
    for (const auto& shard : list_subdirectories(machine)) {
      for (const auto& member : list_subdirectories(shard)) {
        if (may_have_trail(member)) trails[shard.filename()].push_back(member / audit::kAuditDirectoryName);
      }
    }
  }
  return trails;
}

fleet::ShardCatalog read_shard_catalogs(const fleet::Fleet& fleet,
                                        const std::filesystem::path& data_directory) {
  fleet::ShardCatalog newest;
  for (const auto& machine : list_machine_directories(fleet, data_directory, /*is_other_fleet=*/false)) {
    fleet::ShardCatalog catalog = fleet::load_shard_catalog(machine / fleet::kShardCatalogName);
    if (catalog.complete_until_ms > newest.complete_until_ms) std::swap(catalog, newest);
    newest.add_older_catalog(catalog);
  }
  return newest;
}

}  // namespace ftnat::cli
