// Runs one request on every node of the group at once.
#pragma once

#include "admin/request_forwarder.h"

namespace ftnat::admin {

struct NodeReplies {
  std::vector<std::pair<std::string, nlohmann::json>> replies;  // With the node's name.
  nlohmann::json absent_nodes = nlohmann::json::array();        // Each has "node" and "error".
};

// Calls ask_peer(index) for each peer that answers heartbeats, each on a thread of its own, and ask_self() on
// the caller's. An exception of ask_self() is rethrown, after the peers have replied.
NodeReplies ask_all_nodes(NodeControl& node, const std::function<nlohmann::json()>& ask_self,
                          const std::function<nlohmann::json(NodeIndex)>& ask_peer);

}  // namespace ftnat::admin
