// Finds the audit directories that `ftnat lookup` reads.
#pragma once

#include <map>

#include "cli/operator_options.h"
#include "fleet/shard_catalog.h"

namespace ftnat::cli {

// Each holds a copy of one group's trail, or of a part of it.
using TrailDirectories = std::vector<std::filesystem::path>;

// Those of the selected nodes. Throws InputError if this host has none.
TrailDirectories find_node_trails(const OperatorOptions& options);
// The file's nat.external_prefixes. Empty if its settings are invalid, which must not prevent a lookup.
std::vector<Ipv4Prefix> read_file_pool(const OperatorOptions& options);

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
