#pragma once

#include "base/clock.h"
#include "config/config.h"
#include "group/peer_network.h"
#include "nat/state/foreign_addresses.h"
#include "port/traffic_port.h"

namespace ftnat::node {

struct NodeOptions {
  bool bootstrap = false;                                // Starts a new group if all three nodes are empty.
  std::optional<nat::FormatLevel> initial_format_level;  // Of that group. By default the newest.
  bool is_successor = false;                             // Of a running node, in a fleet's planned move.
  const Clock* clock = &kSystemClock;  // The only source of wall time. It outlives the node.
  // Decorators, for fault injection.
  std::function<std::unique_ptr<group::PeerNetwork>(std::unique_ptr<group::PeerNetwork>)> wrap_network;
  std::function<port::TrafficPort(port::TrafficPort)> wrap_port;
  std::string agent_socket;                 // A second admin socket, for a fleet's agent. Empty: none.
  nat::ForeignAddresses foreign_addresses;  // From that agent. A recovery may precede its first request.
};

// Runs node `self` until SIGTERM or SIGINT, then hands over if it is the primary, and saves its state. Call
// it before any other thread is started. Throws if the node cannot start, or if a later run of it has joined
// the group.
void run_node(const config::Config& config, NodeIndex self, const NodeOptions& options);

}  // namespace ftnat::node
