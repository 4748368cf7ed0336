#include "admin/reload_check.h"

#include <xxhash.h>

#include "admin/all_nodes.h"
#include "admin/early_announcement.h"
#include "base/detached_operation.h"
#include "base/errors.h"
#include "base/files.h"
#include "config/host_check.h"
#include "config/log_size.h"
#include "config/nat_config.h"
#include "config/node_owner.h"

namespace ftnat::admin {
namespace {

// A peer whose disk or bulk connections hang must not delay a reload for longer.
constexpr MonotonicNs kPeerCheckTimeoutNs = 5 * kSecondNs;

// Returns the changed keys that take effect at this node's next start. Throws InputError for a key that all
// nodes must agree on.
std::vector<std::string> find_restart_keys(const config::Config& running, config::Config next,
                                           NodeIndex self) {
  config::Config current = running;
  current.nat = next.nat = {};
  current.layout.max_connections = next.layout.max_connections;
  for (NodeIndex index = 0; index < std::min(current.nodes.size(), next.nodes.size()); ++index) {
    if (index == self) continue;
    const std::string name = std::exchange(next.nodes[index], current.nodes[index]).name;
    next.nodes[index].name = name;
  }
  std::vector<std::string> keys = config::find_changed_keys(current, next);
  for (const std::string& key : keys) {
    if (key.starts_with("nat.") || key == "replication.enabled" || key == "node" || key.ends_with("].name")) {
      config::TomlDocument(running.path)
          .reject(key,
                  "cannot change while the group runs; stop all nodes, and start them with it; nothing was "
                  "applied");
    }
  }
  return keys;
}

std::optional<peer::KeyRing> try_load_keys(const config::ReplicationConfig& replication) try {
  return config::load_key_ring(replication);
} catch (const InputError&) {
  return std::nullopt;
}

std::uint64_t compute_file_checksum(const std::string& text) { return XXH3_64bits(text.data(), text.size()); }

}  // namespace

ReloadCheck::ReloadCheck(NodeControl& node)
    : node_(node), running_keys_(try_load_keys(node.get_config().replication)) {}

std::vector<std::string> ReloadCheck::check_own_file(const config::Config& next) const {
  const config::Config& running = node_.get_config();
  std::vector<std::string> keys = find_restart_keys(running, next, node_.get_index());
  if (next.replication.key_file != running.replication.key_file ||
      next.replication.accepted_key_files != running.replication.accepted_key_files) {
    config::load_key_ring(next.replication);
    check_key_files(next.replication);
  }
  return keys;
}

void ReloadCheck::check_key_files(const config::ReplicationConfig& next) const {
  if (!node_.get_config().replication.enabled || !running_keys_ || std::filesystem::is_fifo(next.key_file))
    return;
  const peer::KeyRing ring = config::load_key_ring(next);
  if (std::ranges::find_first_of(ring.keys, running_keys_->keys) != ring.keys.end()) return;
  throw InputError(
      fmt::format("replication.key_file: {} has another key, with which a restarted node could not rejoin; "
                  "list the present "
                  "key in replication.accepted_key_files, and then restart the nodes one at a time",
                  next.key_file.string()));
}

void ReloadCheck::check_group_keys(const config::Config& next) const {
  find_restart_keys(node_.get_config(), next, node_.get_index());
}

nlohmann::json ReloadCheck::describe_requirements(const config::Config& next, const std::string& text) const {
  const auto policy = find_policy(node_);
  if (policy && policy->get_settings().nat64.is_enabled() && !next.nat.nat64.is_enabled()) {
    if (config::TomlDocument document(text, next.path, {}); document.get_root().has_key("nat64")) {
      document.reject("nat64.inside_prefixes",
                      "an empty list would break every NAT64 connection; keep an unused prefix to let them "
                      "continue, or remove [nat64] to break them; nothing was applied");
    }
  }
  const auto [subscriber_count, block_count, large_group_count, has_permissions, prefix_count, host_count] =
      nat::measure_table_demand(policy.get(), next.nat);
  return {{"command", "check_settings"},
          {"file_checksum", compute_file_checksum(text)},
          {"table_demand",
           {subscriber_count, block_count, large_group_count, has_permissions, prefix_count, host_count}},
          {"settings_digest", config::compute_settings_digest(next.nat)},
          {"log_bytes", config::get_policy_log_bytes(next.nat, policy ? &policy->get_data() : nullptr)},
          {"max_connections", next.nat.max_connections},
          {"prefix_count", list_source_prefixes(next.nat).size()},
          {"has_nat64", next.nat.nat64.is_enabled()},
          {"mtus", {next.nat.inside_mtu, next.nat.outside_mtu}}};
}

std::map<Side, std::uint32_t> ReloadCheck::find_raised_mtus(const nlohmann::json& request) const {
  const auto policy = find_policy(node_);
  const nat::NatSettings& current = policy ? policy->get_settings() : node_.get_config().nat;
  std::map<Side, std::uint32_t> mtus;
  for (const auto& [side, current_mtu] :
       {std::pair(Side::kInside, current.inside_mtu), std::pair(Side::kOutside, current.outside_mtu)}) {
    if (const std::uint32_t mtu = request.at("mtus").at(to_index(side)); mtu > current_mtu) mtus[side] = mtu;
  }
  return mtus;
}

void ReloadCheck::check_limits(const config::NodeLimits& limits, const nlohmann::json& request) const {
  const nlohmann::json& demand = request.at("table_demand");
  config::check_memory(limits, node_.get_config().layout,
                       {demand.at(0), demand.at(1), demand.at(2), demand.at(3), demand.at(4), demand.at(5)});
  const auto policy = find_policy(node_);
  if (const std::uint32_t limit = request.at("max_connections");
      limit > limits.connection_capacity && limit > (policy ? policy->get_settings().max_connections : 0)) {
    throw InputError(
        fmt::format("nat.max_connections = {} exceeds the node's table of {}; restart each node "
                    "with that value, one at a time",
                    limit, limits.connection_capacity));
  }
  if (const std::size_t log_bytes = request.at("log_bytes"); log_bytes > limits.log_bytes) {
    throw InputError(
        fmt::format("these settings need replication.log_buffer_mb = {} or more, and the node runs with {}; "
                    "restart it with that value first",
                    (log_bytes >> 20) + 1, limits.log_bytes >> 20));
  }
  for (const auto& [side, mtu] : find_raised_mtus(request)) config::check_interface_mtu(limits, side, mtu);
}

void ReloadCheck::check_requirements(const nlohmann::json& request) const {
  const config::Config& running = node_.get_config();
  check_limits(config::read_node_limits(running, node_.get_index()), request);
  if (const std::optional<std::size_t> max_count = node_.get_port().get_max_prefix_count()) {
    const auto policy = find_policy(node_);
    if (const std::size_t count = request.value("prefix_count", 0U);  // Release 0.5.0 sends none.
        count >
        std::max(*max_count, list_source_prefixes(policy ? policy->get_settings() : running.nat).size())) {
      throw InputError(
          fmt::format("these settings announce {} prefixes, and an outside router that has not loaded this "
                      "release's fence.nft fences a paused node in time only with up to {}",
                      count, *max_count));
    }
  }
  // The steering program is loaded once.
  if (request.at("has_nat64") && running.datapath.port != config::PortKind::kRing &&
      !running.nat.nat64.is_enabled())
    throw InputError("the node was started without [nat64]; restart it with that table first");
  for (const auto& [side, mtu] : find_raised_mtus(request)) {
    if (const std::uint16_t max_mtu = node_.get_port().get_max_mtus()[to_index(side)];
        running.datapath.port == config::PortKind::kTunnel && max_mtu < mtu) {
      if (max_mtu == 0)
        throw InputError("a gateway has not answered since this node's start, so no MTU can be raised yet");
      throw InputError(fmt::format("a gateway's {0} interface has MTU {1}, and nat.{0}_mtu needs {2} or more",
                                   side == Side::kInside ? "inside" : "outside", max_mtu, mtu));
    }
    if (running.datapath.port == config::PortKind::kDpdk && running.datapath.dpdk.mtu < mtu) {
      throw InputError(
          fmt::format("these settings need datapath.dpdk.mtu = {} or more, and the node runs with {}; "
                      "restart it with that value first",
                      mtu, running.datapath.dpdk.mtu));
    }
  }
}

std::string read_config_text(const std::filesystem::path& path) {
  // The error is text, since ThreadSanitizer cannot see the reference count of a shared exception.
  auto result = start_detached_operation([path]() -> std::pair<std::string, std::string> {
    try {
      return {read_input_file(path, config::kMaxFileBytes), ""};
    } catch (const InputError& error) {
      return {"", error.what()};
    }
  });
  wait_with_checks(result, check_client);
  auto [text, error_message] = result.get();
  if (!error_message.empty()) throw InputError(error_message);
  return std::move(text);
}

nlohmann::json ReloadCheck::answer_request(const nlohmann::json& request) const {
  check_requirements(request);
  const std::filesystem::path& path = node_.get_config().path;
  nlohmann::json reply = {{"path", path.string()}, {"has_same_settings", true}};
  if (!request.contains("file_checksum")) return reply;
  if (std::filesystem::is_fifo(path)) return reply;  // A pipe can be read only once.
  try {
    const std::string text = read_config_text(path);
    if (request.at("file_checksum") == compute_file_checksum(text)) return reply;
    const config::Config file = config::parse_config(text, path);
    reply["has_same_settings"] = request.at("settings_digest") == config::compute_settings_digest(file.nat);
  } catch (const InputError&) {
    reply["has_same_settings"] = false;
  }
  return reply;
}

nlohmann::json ReloadCheck::check_peers(RequestForwarder& forwarder, const PeerLimits& peer_limits,
                                        const std::vector<config::NodeConfig>& nodes,
                                        const nlohmann::json& request) const {
  const group::MemberStatus status = node_.get_member_status();
  const auto check_peer = [&](NodeIndex peer) -> nlohmann::json {
    try {
      if (!status.peers[peer].is_reachable) throw std::runtime_error("it answers no heartbeat");
      return forwarder.send_request(peer, request, {}, kPeerCheckTimeoutNs);
    } catch (const InputError& error) {
      throw InputError(fmt::format("node {}: {}; nothing was applied", nodes[peer].name, error.what()));
    } catch (const std::runtime_error& error) {
      return {{"error", error.what()}};
    }
  };
  nlohmann::json replies = nlohmann::json::array();
  for (NodeIndex peer = 0; node_.get_config().replication.enabled && peer < kGroupSize; ++peer) {
    if (peer == node_.get_index()) continue;
    nlohmann::json& reply = replies.emplace_back(check_peer(peer));
    reply["node"] = nodes[peer].name;
    try {
      if (const auto limits = peer_limits.find_limits(nodes[peer]); limits && reply.contains("error"))
        check_limits(*limits, request);
    } catch (const InputError& error) {
      throw InputError(fmt::format("node {}, when it last answered: {}; nothing was applied",
                                   nodes[peer].name, error.what()));
    }
  }
  return replies;
}

}  // namespace ftnat::admin
