#include "admin/peer_limits.h"

#include "base/background_loop.h"

namespace ftnat::admin {
namespace {

constexpr std::chrono::milliseconds kReachabilityPollInterval(50);
constexpr MonotonicNs kLimitsRetryIntervalNs = kSecondNs;
constexpr MonotonicNs kLimitsRefreshIntervalNs = 10 * kSecondNs;

nlohmann::json encode_limits(const config::NodeConfig& node, const config::NodeLimits& limits) {
  return {{"host", node.host},
          {"port", node.port},
          {"memory_bytes", limits.memory_bytes},
          {"log_bytes", limits.log_bytes},
          {"interface_names", limits.interface_names},
          {"interface_mtus", limits.interface_mtus}};
}

config::NodeLimits decode_limits(const nlohmann::json& entry) {
  return {entry.at("memory_bytes"), entry.at("log_bytes"),
          entry.at("interface_names").get<std::array<std::string, 2>>(),
          entry.at("interface_mtus").get<std::array<std::uint32_t, 2>>()};
}

}  // namespace

std::jthread PeerLimits::start_polling(RequestForwarder& forwarder) {
  if (!node_.get_config().replication.enabled) return {};
  return std::jthread([this, &forwarder](const std::stop_token& stop_token) {
    configure_thread("peer-limits", {});
    Event stop_event;
    const std::stop_callback on_stop(stop_token, [&] { stop_event.signal(); });
    std::array<MonotonicNs, kGroupSize> next_fetch_ns{};
    while (!stop_event.wait_for(kReachabilityPollInterval)) {
      const group::MemberStatus status = node_.get_member_status();
      for (NodeIndex peer = 0; peer < kGroupSize; ++peer) {
        if (peer == node_.get_index() || !status.peers[peer].is_reachable) {
          next_fetch_ns[peer] = 0;
        } else if (get_monotonic_ns() >= next_fetch_ns[peer]) {
          const bool has_answered = fetch_limits(forwarder, peer, stop_token);
          next_fetch_ns[peer] =
              get_monotonic_ns() + (has_answered ? kLimitsRefreshIntervalNs : kLimitsRetryIntervalNs);
        }
      }
    }
  });
}

bool PeerLimits::fetch_limits(RequestForwarder& forwarder, NodeIndex peer,
                              const std::stop_token& stop_token) try {
  const std::vector<config::NodeConfig> nodes = list_nodes_();
  const nlohmann::json reply =
      forwarder.send_request(peer, {{"command", "limits"}}, {}, /*timeout_ns=*/0, nullptr, stop_token)
          .at("limits");
  const config::NodeConfig& third = nodes[kGroupSize - node_.get_index() - peer];
  const std::scoped_lock lock(mutex_);
  limits_[{nodes[peer].host, nodes[peer].port}] = decode_limits(reply.at(nodes[peer].name));
  if (reply.contains(third.name) && reply[third.name].at("host") == third.host &&
      reply[third.name].at("port") == third.port)
    limits_.try_emplace({third.host, third.port}, decode_limits(reply[third.name]));
  return true;
} catch (const std::exception& error) {
  log_debug("cannot fetch the limits of node[{}]: {}", peer, error.what());
  return false;
}

nlohmann::json PeerLimits::describe_limits() const {
  const std::vector<config::NodeConfig> nodes = list_nodes_();
  const NodeIndex self = node_.get_index();
  nlohmann::json reply;
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    const auto limits =
        index == self ? config::read_node_limits(node_.get_config(), self) : find_limits(nodes[index]);
    if (limits) reply["limits"][nodes[index].name] = encode_limits(nodes[index], *limits);
  }
  return reply;
}

std::optional<config::NodeLimits> PeerLimits::find_limits(const config::NodeConfig& node) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = limits_.find({node.host, node.port});
  return entry == limits_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace ftnat::admin
