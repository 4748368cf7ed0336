#include "config/node_owner.h"

#include <fmt/format.h>

namespace ftnat::config {

peer::KeyRing load_key_ring(const ReplicationConfig& replication) {
  return peer::load_key_ring(replication.key_file, replication.accepted_key_files);
}

DirectoryOwner describe_node_owner(const std::vector<NodeConfig>& nodes, NodeIndex self) {
  DirectoryOwner owner{.self = self};
  for (const NodeConfig& node : nodes)
    owner.nodes.push_back({node.name, fmt::format("{}:{}", node.host, node.port)});
  return owner;
}

DirectoryOwner read_node_owner(const Config& config, NodeIndex self) {
  DirectoryOwner owner = describe_node_owner(config.nodes, self);
  if (!config.replication.enabled) return owner;
  const peer::KeyRing ring = load_key_ring(config.replication);
  owner.key_id = peer::compute_key_id(ring.keys[0]);
  for (const peer::SharedKey& key : std::span(ring.keys).subspan(1))
    owner.accepted_key_ids.push_back(peer::compute_key_id(key));
  return owner;
}

}  // namespace ftnat::config
