#pragma once

#include "config/config.h"
#include "group/peer_network.h"

namespace ftnat::node {

// The sockets to the peers; or, if replication is disabled, a network without peers that only waits.
std::unique_ptr<group::PeerNetwork> create_peer_network(const config::Config& config, NodeIndex self);

}  // namespace ftnat::node
