// How a configuration names a node in the owner files of its data directory.
#pragma once

#include "base/directory_owner.h"
#include "config/config.h"
#include "peer/shared_key.h"

namespace ftnat::config {

// Throws InputError if a file is unusable.
peer::KeyRing load_key_ring(const ReplicationConfig& replication);

DirectoryOwner describe_node_owner(const std::vector<NodeConfig>& nodes, NodeIndex self);
// The same with the IDs of the configured keys, if the node has peers.
DirectoryOwner read_node_owner(const Config& config, NodeIndex self);

}  // namespace ftnat::config
