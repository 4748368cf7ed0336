#include "config/node_owner.h"

#include <fmt/format.h>
#include <sodium.h>

#include "peer/shared_key.h"

namespace ftnat::config {

std::string read_key_id(const std::filesystem::path& key_file) {
  constexpr std::string_view kMessage = "ftnat key ID 1";
  const peer::SharedKey key = peer::load_shared_key(key_file);
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const std::uint8_t*>(kMessage.data()),
                     kMessage.size(), key.bytes.data(), key.bytes.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

DirectoryOwner describe_node_owner(const std::vector<NodeConfig>& nodes, NodeIndex self, std::string key_id) {
  DirectoryOwner owner{.key_id = std::move(key_id), .self = self};
  for (const NodeConfig& node : nodes)
    owner.nodes.push_back({node.name, fmt::format("{}:{}", node.host, node.port)});
  return owner;
}

DirectoryOwner read_node_owner(const Config& config, NodeIndex self) {
  return describe_node_owner(config.nodes, self,
                             config.replication.enabled ? read_key_id(config.replication.key_file) : "");
}

}  // namespace ftnat::config
