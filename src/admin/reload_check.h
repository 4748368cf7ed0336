// Whether a running node could run with a new file, and restart with it. A reload checks that on every node
// before it changes anything.
#pragma once

#include "admin/peer_limits.h"
#include "peer/shared_key.h"

namespace ftnat::admin {

// Any thread may call its functions. Each throws InputError if the node could not run.
class ReloadCheck {
 public:
  explicit ReloadCheck(NodeControl& node);

  // `next` is this node's own file. Returns the changed keys that take effect at its next start, and refuses
  // those that all nodes must agree on.
  [[nodiscard]] std::vector<std::string> check_own_file(const config::Config& next) const;
  // The same for a file of another host, whose paths may differ.
  void check_group_keys(const config::Config& next) const;
  // Refuses key files that have no key in common with those of the node's start.
  void check_key_files(const config::ReplicationConfig& next) const;

  // The request "check_settings": what [nat] and [firewall] of `next`, which was parsed from `text`, need of
  // each node.
  [[nodiscard]] nlohmann::json describe_requirements(const config::Config& next,
                                                     const std::string& text) const;
  void check_requirements(const nlohmann::json& request) const;
  // Checks the requirements. If the request has "file_checksum", the reply says whether this node's own file
  // has those settings.
  [[nodiscard]] nlohmann::json answer_request(const nlohmann::json& request) const;
  // Sends `request` to both peers. Returns their replies, with "error" for a peer that gave none. That one is
  // checked with its last known limits, unless `nodes` gives it another address.
  nlohmann::json check_peers(RequestForwarder& forwarder, const PeerLimits& peer_limits,
                             const std::vector<config::NodeConfig>& nodes,
                             const nlohmann::json& request) const;

 private:
  void check_limits(const config::NodeLimits& limits, const nlohmann::json& request) const;
  // An interface whose MTU has been lowered must not block the other changes.
  [[nodiscard]] std::map<Side, std::uint32_t> find_raised_mtus(const nlohmann::json& request) const;

  NodeControl& node_;
  const std::optional<peer::KeyRing> running_keys_;  // Empty if the node runs without one.
};

// For a request: reads the configuration file. Throws as check_client() does, even if the read hangs.
std::string read_config_text(const std::filesystem::path& path);

}  // namespace ftnat::admin
