// The admin requests for the changes that take a rolling restart: a new release, and a larger table.
#include "admin/admin_commands.h"
#include "base/event.h"
#include "primary/upgrade.h"

namespace ftnat::admin {
namespace {

constexpr MonotonicNs kReleaseTimeoutNs = 2 * kSecondNs;
constexpr MonotonicNs kMinimumLevelTimeoutNs = 20 * kSecondNs;
constexpr std::chrono::milliseconds kPendingLimitInterval(200);

std::vector<std::string> list_running_nodes(const config::Config& config) {
  std::vector<std::string> names;
  for (const config::NodeConfig& node :
       std::span(config.nodes).first(config.replication.enabled ? kGroupSize : 1))
    names.push_back(node.name);
  return names;
}

}  // namespace

nlohmann::json AdminCommands::describe_release() const {
  const config::Config& config = node_.get_config();
  const auto policy = find_policy(node_);
  return {{"node", config.nodes[node_.get_index()].name},
          {"version", FTNAT_VERSION},
          {"format_level", policy ? nlohmann::json(policy->get_data().format_level) : nlohmann::json()},
          {"oldest_level", nat::get_oldest_format_level(config.layout.format_level)},
          {"newest_level", config.layout.format_level},
          {"minimum_level", node_.get_minimum_level()},
          {"capacity", config.layout.max_connections},
          {"pending_limit", has_replaced_limit_.get() ? 0 : pending_limit_.get()}};
}

nlohmann::json AdminCommands::fetch_release(NodeIndex node) {
  if (node == node_.get_index()) return describe_release();
  if (!node_.get_member_status().peers[node].is_reachable)
    throw std::runtime_error(node_.get_network().get_refusal(node).value_or("it answers no heartbeat"));
  nlohmann::json release = forwarder_.send_request(node, {{"command", "release"}}, {}, kReleaseTimeoutNs);
  release.erase("ok");
  return release;
}

nlohmann::json AdminCommands::show_upgrade_status() {
  const std::vector<std::string> names = list_running_nodes(node_.get_config());
  nlohmann::json nodes = nlohmann::json::array();
  nlohmann::json level;  // A replica's may lag.
  for (NodeIndex node = 0; node < names.size(); ++node) {
    try {
      nodes.push_back(fetch_release(node));
      level = std::max(level, nodes.back().at("format_level"));
    } catch (const std::runtime_error& error) {
      nodes.push_back({{"node", names[node]}, {"error", error.what()}});
    }
  }
  const auto count_above_level = [&](const char* key) {
    return std::ranges::count_if(nodes,
                                 [&](const nlohmann::json& node) { return node.value(key, 0) > level; });
  };
  const auto has_error = [](const nlohmann::json& node) { return node.contains("error"); };
  const auto is_other_release = [&](const nlohmann::json& node) {
    return node.at("version") != FTNAT_VERSION;
  };
  const char* state = "final";
  if (level.is_null() || std::ranges::any_of(nodes, has_error)) {
    state = "unknown";
  } else if (count_above_level("minimum_level") != 0) {
    state = "interrupted";
  } else if (count_above_level("newest_level") == std::ssize(nodes)) {
    state = "ready";
  } else if (count_above_level("newest_level") != 0 || std::ranges::any_of(nodes, is_other_release)) {
    state = "mixed";
  }
  return {{"format_level", level}, {"state", state}, {"nodes", nodes}};
}

nlohmann::json AdminCommands::save_minimum_level(nat::FormatLevel level) {
  const std::scoped_lock lock(minimum_level_mutex_);
  node_.save_minimum_level(level);
  return nlohmann::json::object();
}

nlohmann::json AdminCommands::finalize_upgrade() {
  const std::scoped_lock reload_lock(reload_mutex_);
  if (!node_.get_member_status().is_serving) throw NotPrimaryError("the primary is not serving");
  primary::OperatorTask& task = node_.get_operator_task();
  const auto policy = read_committed_policy(node_);
  const nat::FormatLevel previous_level = policy->get_data().format_level;
  const auto save_level = [this](NodeIndex node, nat::FormatLevel level) {
    if (node == node_.get_index()) return static_cast<void>(save_minimum_level(level));
    forwarder_.send_request(node, {{"command", "save_minimum_level"}, {"format_level", level}}, {},
                            kMinimumLevelTimeoutNs);
  };
  const nat::FormatLevel level = primary::finalize_upgrade(
      previous_level, list_running_nodes(node_.get_config()),
      {.get_newest_level =
           [this](NodeIndex node) { return fetch_release(node).at("newest_level").get<nat::FormatLevel>(); },
       .save_minimum_level = save_level,
       .log_level =
           [&](nat::FormatLevel next_level) { task.wait_for_change(task.raise_format_level(next_level)); }});
  // An interrupted command may have logged it.
  if (level == previous_level) task.wait_for_change(task.confirm_change(policy->get_batch()));
  return {{"format_level", level}, {"previous_level", previous_level}};
}

void AdminCommands::apply_pending_limit(nat::NatSettings settings) {
  for (NodeIndex node = 0; node < list_running_nodes(node_.get_config()).size(); ++node) {
    if (fetch_release(node).at("pending_limit") != pending_limit_.get()) return;
  }
  const std::scoped_lock reload_lock(reload_mutex_);
  if (read_committed_policy(node_)->get_settings() != settings) return;
  settings.max_connections = pending_limit_.get();
  if (apply_settings(nlohmann::json::object(), settings, /*needs_version=*/false))
    log_info("applied nat.max_connections = {}, with which every node was started", settings.max_connections);
}

// It ends once the limit has changed, so that it undoes no reload.
bool AdminCommands::poll_pending_limit() {
  const std::uint32_t configured_limit = node_.get_config().nat.max_connections;
  const group::MemberStatus status = node_.get_member_status();
  const auto policy =
      status.is_serving || status.role == group::Role::kReplica ? find_policy(node_) : nullptr;
  const std::uint32_t limit = policy ? policy->get_settings().max_connections : 0;
  if (limit == 0) return true;
  if (first_limit_ == 0) first_limit_ = limit;
  const bool is_pending = configured_limit != 0 && limit != configured_limit && limit == first_limit_;
  is_limit_settled_.set(!is_pending);
  pending_limit_.set(is_pending ? configured_limit : 0);
  try {
    if (is_pending && status.is_serving) apply_pending_limit(policy->get_settings());
  } catch (const std::exception& error) {
    log_debug("nat.max_connections is not applied yet: {}", error.what());
  }
  return is_pending;
}

void AdminCommands::watch_pending_limit(const std::stop_token& stop_token) {
  configure_thread("pending-limit", {});
  Event stop_event;
  const std::stop_callback on_stop(stop_token, [&] { stop_event.signal(); });
  while (poll_pending_limit() && !stop_event.wait_for(kPendingLimitInterval)) {
  }
  pending_limit_.set(0);
}

}  // namespace ftnat::admin
