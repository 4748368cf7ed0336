// Runs one request on every node of the group at once.
#pragma once

#include "admin/request_forwarder.h"

namespace ftnat::admin {

// A node sends this line during a long request, so that it notices when the asking one has abandoned that.
constexpr std::string_view kKeepaliveLine = "{}";

// Returns once `future` is ready. Meanwhile it calls check_request(), which may throw.
void wait_with_checks(const auto& future, const std::function<void()>& check_request) {
  constexpr std::chrono::milliseconds kCheckInterval(50);
  while (future.wait_for(kCheckInterval) != std::future_status::ready) check_request();
}

struct NodeReplies {
  std::vector<std::pair<std::string, nlohmann::json>> replies;  // With the node's name.
  nlohmann::json absent_nodes = nlohmann::json::array();        // Each has "node" and "error".
};

// Calls ask_peer(index) for each peer that answers heartbeats, each on a thread of its own, and ask_self() on
// the caller's. An exception of ask_self() is rethrown, after the peers have replied. So is one of
// check_request(), which is called while it waits for them.
NodeReplies ask_all_nodes(
    NodeControl& node, const std::function<nlohmann::json()>& ask_self,
    const std::function<nlohmann::json(NodeIndex)>& ask_peer,
    const std::function<void()>& check_request = [] {});

}  // namespace ftnat::admin
