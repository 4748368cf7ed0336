// The last known limits of each peer, with which a reload checks a peer that does not answer. A thread asks
// each peer when it becomes reachable, and then periodically. A peer also passes on what it knows of the
// third node.
#pragma once

#include "admin/request_forwarder.h"
#include "config/host_check.h"

namespace ftnat::admin {

// Any thread may call its functions.
class PeerLimits {
 public:
  // Returns the nodes with their current addresses.
  using NodeLister = std::function<std::vector<config::NodeConfig>()>;

  PeerLimits(NodeControl& node, NodeLister list_nodes) : node_(node), list_nodes_(std::move(list_nodes)) {}

  // The node has joined its group.
  [[nodiscard]] std::jthread start_polling(RequestForwarder& forwarder);
  // The reply to the request "limits".
  [[nodiscard]] nlohmann::json describe_limits() const;
  // Empty if the peer was never reached at the address of `node`, which may be a replacement's.
  [[nodiscard]] std::optional<config::NodeLimits> find_limits(const config::NodeConfig& node) const;

 private:
  // Returns whether `peer` answered.
  bool fetch_limits(RequestForwarder& forwarder, NodeIndex peer, const std::stop_token& stop_token);

  NodeControl& node_;
  const NodeLister list_nodes_;
  mutable std::mutex mutex_;
  // By host and port.
  std::map<std::pair<std::string, std::uint16_t>, config::NodeLimits> limits_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::admin
