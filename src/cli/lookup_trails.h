// Finds the audit directories that `ftnat lookup` reads.
#pragma once

#include <map>

#include "cli/operator_options.h"
#include "fleet/shard_catalog.h"

namespace ftnat::cli {

// Each holds a copy of one group's trail, or of a part of it.
using TrailDirectories = std::vector<std::filesystem::path>;

enum class TrailOwner : std::uint8_t { kConfiguredNode, kUnknown, kOtherGroup };

// That of the node node_name or, if it is empty, of every node. Throws InputError if this host has none.
TrailDirectories find_node_trails(const config::Config& config, const std::string& node_name);
// Whether the directory's owner file has the key of `config`, and the address of a node with that directory.
TrailOwner identify_trail_owner(const config::Config& config, const std::filesystem::path& directory);

// For these two, data_directory has the agents' directories.
// By shard name, with removed shards and retired members. A shard of `fleet` has an empty list if it has no
// trail there. is_other_fleet selects the machines whose stored file seems to be of another fleet.
std::map<std::string, TrailDirectories> find_shard_trails(const fleet::Fleet& fleet,
                                                          const std::filesystem::path& data_directory,
                                                          bool is_other_fleet = false);
// Merges the agents' copies.
fleet::ShardCatalog read_shard_catalogs(const fleet::Fleet& fleet,
                                        const std::filesystem::path& data_directory);

}  // namespace ftnat::cli
