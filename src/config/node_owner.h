// How a configuration names a node in the owner files of its data directory.
#pragma once

#include "base/directory_owner.h"
#include "config/config.h"

namespace ftnat::config {

// A hash of the key in key_file, which does not reveal it. Throws InputError if the file is unusable.
std::string read_key_id(const std::filesystem::path& key_file);

DirectoryOwner describe_node_owner(const std::vector<NodeConfig>& nodes, NodeIndex self, std::string key_id);
// The same with the ID of the configured key, if the node has peers.
DirectoryOwner read_node_owner(const Config& config, NodeIndex self);

}  // namespace ftnat::config
