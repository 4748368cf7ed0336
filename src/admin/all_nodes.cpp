#include "admin/all_nodes.h"

namespace ftnat::admin {

NodeReplies ask_all_nodes(NodeControl& node, const std::function<nlohmann::json()>& ask_self,
                          const std::function<nlohmann::json(NodeIndex)>& ask_peer,
                          const std::function<void()>& check_request) {
  const config::Config& config = node.get_config();
  const group::MemberStatus status = node.get_member_status();
  NodeReplies result;
  std::vector<std::pair<std::string, std::future<nlohmann::json>>> requests;
  for (NodeIndex peer = 0; peer < config.nodes.size() && config.replication.enabled; ++peer) {
    if (peer == node.get_index()) continue;
    if (status.peers[peer].is_reachable) {
      requests.emplace_back(config.nodes[peer].name, std::async(std::launch::async, ask_peer, peer));
    } else {
      result.absent_nodes.push_back(
          {{"node", config.nodes[peer].name}, {"error", "it answers no heartbeat"}});
    }
  }
  result.replies.emplace_back(config.nodes[node.get_index()].name, ask_self());
  for (auto& [name, request] : requests) {
    wait_with_checks(request, check_request);
    try {
      result.replies.emplace_back(name, request.get());
    } catch (const std::runtime_error& error) {
      result.absent_nodes.push_back({{"node", name}, {"error", error.what()}});
    }
  }
  return result;
}

}  // namespace ftnat::admin
