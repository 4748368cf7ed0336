// Finds the audit directories that `ftnat lookup` reads.
#pragma once

#include <map>

#include "cli/operator_options.h"

namespace ftnat::cli {

// Each holds a copy of one group's trail, or of a part of it.
using TrailDirectories = std::vector<std::filesystem::path>;

// Those of the selected nodes. Throws InputError if this host has none.
TrailDirectories find_node_trails(const OperatorOptions& options);
// By shard name, with removed shards and retired members. A shard of the file has an empty list if it has no
// trail in data_directory. If that is empty, it is the file's.
std::map<std::string, TrailDirectories> find_shard_trails(const std::filesystem::path& fleet_path,
                                                          const std::filesystem::path& data_directory);

}  // namespace ftnat::cli
