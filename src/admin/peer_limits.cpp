#include "admin/peer_limits.h"

#include "base/background_loop.h"
#include "base/detached_operation.h"
#include "base/files.h"

namespace ftnat::admin {
namespace {

constexpr std::chrono::milliseconds kReachabilityPollInterval(50);
// Until a restarted node has reached its peers, they have the limits of its previous process.
constexpr std::chrono::milliseconds kStartPollInterval(5);
constexpr std::size_t kMaxLimitsFileBytes = 1 << 16;
constexpr std::chrono::seconds kLimitsLoadTimeout(2);
constexpr std::chrono::seconds kLimitsSaveRetryDelay(10);
constexpr MonotonicNs kLimitsRetryIntervalNs = kSecondNs;
constexpr MonotonicNs kLimitsRefreshIntervalNs = 10 * kSecondNs;

nlohmann::json encode_limits(const config::NodeConfig& node, const config::NodeLimits& limits) {
  return {{"host", node.host},
          {"port", node.port},
          {"memory_bytes", limits.memory_bytes},
          {"log_bytes", limits.log_bytes},
          {"interface_names", limits.interface_names},
          {"interface_mtus", limits.interface_mtus},
          {"connection_capacity", limits.connection_capacity}};
}

config::NodeLimits decode_limits(const nlohmann::json& entry) {
  return {entry.at("memory_bytes"), entry.at("log_bytes"),
          entry.at("interface_names").get<std::array<std::string, 2>>(),
          entry.at("interface_mtus").get<std::array<std::uint32_t, 2>>(),
          entry.value("connection_capacity", 0U)};
}

}  // namespace

PeerLimits::PeerLimits(NodeControl& node, NodeLister list_nodes)
    : node_(node), list_nodes_(std::move(list_nodes)) {
  load_limits();
}

PeerLimits::Entry PeerLimits::decode_entry(const nlohmann::json& entry) {
  return {decode_limits(entry), entry.at("time_ms")};
}

std::filesystem::path PeerLimits::get_path() const {
  return node_.get_config().nodes[node_.get_index()].data_directory / "peer-limits";
}

void PeerLimits::load_limits() try {
  std::future<std::string> text = start_detached_operation([path = get_path()] {
    try {
      return read_input_file(path, kMaxLimitsFileBytes);
    } catch (const std::runtime_error&) {
      return std::string("[]");
    }
  });
  if (text.wait_for(kLimitsLoadTimeout) != std::future_status::ready) return;
  const auto entries = nlohmann::json::parse(text.get());
  const std::scoped_lock lock(mutex_);
  for (const nlohmann::json& entry : entries)
    limits_[{entry.at("host"), entry.at("port")}] = decode_entry(entry);
} catch (const std::exception& error) {
  log_debug("cannot load the limits of the peers: {}", error.what());
}

void PeerLimits::save_limits() try {
  if (save_result_.valid()) {
    if (save_result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    if (!save_result_.get()) saved_limits_.clear();
  }
  const std::vector<config::NodeConfig> nodes = list_nodes_();
  nlohmann::json limits = nlohmann::json::array();
  nlohmann::json entries = nlohmann::json::array();
  for (const config::NodeConfig& node : nodes) {
    const std::optional<Entry> entry = find_entry(node);
    if (!entry) continue;
    limits.push_back(encode_limits(node, entry->limits));
    entries.emplace_back(limits.back())["time_ms"] = entry->time_ms;
  }
  if (std::exchange(saved_limits_, limits) == limits) return;
  save_result_ = start_detached_operation([path = get_path(), text = entries.dump()] {
    try {
      replace_file(path, text, 0640);
      return true;
    } catch (const std::system_error&) {
      std::this_thread::sleep_for(kLimitsSaveRetryDelay);
      return false;
    }
  });
} catch (const std::exception& error) {
  saved_limits_.clear();
  log_debug("cannot save the limits of the peers: {}", error.what());
}

std::jthread PeerLimits::start_polling(RequestForwarder& forwarder) {
  if (!node_.get_config().replication.enabled) return {};
  return std::jthread([this, &forwarder](const std::stop_token& stop_token) {
    configure_thread("peer-limits", {});
    Event stop_event;
    const std::stop_callback on_stop(stop_token, [&] { stop_event.signal(); });
    std::array<MonotonicNs, kGroupSize> next_fetch_ns{};
    const MonotonicNs fast_poll_end_ns = get_monotonic_ns() + kSecondNs;
    while (!stop_event.wait_for(get_monotonic_ns() < fast_poll_end_ns ? kStartPollInterval
                                                                      : kReachabilityPollInterval)) {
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
      save_limits();
    }
  });
}

bool PeerLimits::fetch_limits(RequestForwarder& forwarder, NodeIndex peer,
                              const std::stop_token& stop_token) try {
  const std::vector<config::NodeConfig> nodes = list_nodes_();
  const nlohmann::json request = {
      {"command", "limits"}, {"sender", describe_limits().at("limits").at(nodes[node_.get_index()].name)}};
  const nlohmann::json reply =
      forwarder.send_request(peer, request, {}, /*timeout_ns=*/0, nullptr, stop_token).at("limits");
  const config::NodeConfig& third = nodes[kGroupSize - node_.get_index() - peer];
  const std::scoped_lock lock(mutex_);
  limits_[{nodes[peer].host, nodes[peer].port}] = decode_entry(reply.at(nodes[peer].name));
  if (reply.contains(third.name) && reply[third.name].at("host") == third.host &&
      reply[third.name].at("port") == third.port) {
    const Entry relayed = decode_entry(reply[third.name]);
    Entry& known = limits_.try_emplace({third.host, third.port}, relayed).first->second;
    if (relayed.time_ms > known.time_ms) known = relayed;
  }
  return true;
} catch (const std::exception& error) {
  log_debug("cannot fetch the limits of node[{}]: {}", peer, error.what());
  return false;
}

// A peer can restart without seeming unreachable, so its first request is the only prompt sign of new limits.
nlohmann::json PeerLimits::answer_request(const nlohmann::json& request) {
  if (const auto sender = request.find("sender"); sender != request.end()) {
    const std::scoped_lock lock(mutex_);
    limits_[{sender->at("host"), sender->at("port")}] = decode_entry(*sender);
  }
  return describe_limits();
}

nlohmann::json PeerLimits::describe_limits() const {
  const std::vector<config::NodeConfig> nodes = list_nodes_();
  const NodeIndex self = node_.get_index();
  nlohmann::json reply;
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    const std::optional<Entry> entry =
        index == self
            ? Entry{config::read_node_limits(node_.get_config(), self), get_wall_time_ms().get_value()}
            : find_entry(nodes[index]);
    if (!entry) continue;
    nlohmann::json& encoded = reply["limits"][nodes[index].name];
    encoded = encode_limits(nodes[index], entry->limits);
    encoded["time_ms"] = entry->time_ms;
  }
  return reply;
}

std::optional<config::NodeLimits> PeerLimits::find_limits(const config::NodeConfig& node) const {
  const std::optional<Entry> entry = find_entry(node);
  return entry ? std::optional(entry->limits) : std::nullopt;
}

std::optional<PeerLimits::Entry> PeerLimits::find_entry(const config::NodeConfig& node) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = limits_.find({node.host, node.port});
  return entry == limits_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace ftnat::admin
