#include "node/fallback_config.h"

#include "base/clock.h"
#include "base/detached_operation.h"
#include "base/files.h"
#include "base/logging.h"
#include "config/toml_table.h"

namespace ftnat::node {
namespace {

constexpr std::chrono::seconds kCopyTimeout(2);
constexpr MonotonicNs kRefusalTimeoutNs = 2 * kSecondNs;

std::filesystem::path get_copy_path(const config::Config& config, NodeIndex self) {
  return config.nodes[self].data_directory / "running.toml";
}

// Without the large lists, which the group's log has.
std::string format_copy(config::Config config) {
  config.nat.firewall_rules.clear();
  config.nat.static_mappings.clear();
  return config::format_config(config);
}

// A gateway tells only the dialer's log why it refuses.
std::optional<std::string> find_refusal(const admin::NodeControl& node, const group::MemberStatus& status) {
  const config::Config& config = node.get_config();
  if (status.role == group::Role::kReplica) {
    const bool lacks_gateway = config.datapath.port == config::PortKind::kTunnel && !status.can_take_over &&
                               status.health == Health::kWithdrawn;
    return lacks_gateway ? std::optional("no gateway accepts this node") : std::nullopt;
  }
  for (NodeIndex peer = 0; peer < kGroupSize && status.role == group::Role::kWaiting; ++peer) {
    if (peer == node.get_index() || status.peers[peer].is_reachable) continue;
    if (auto refusal = node.get_network().get_refusal(peer)) return refusal;
  }
  return std::nullopt;
}

// Whether the peers and the gateways can tell the two apart.
bool differ_for_others(const config::Config& left, const config::Config& right) {
  return std::ranges::any_of(config::find_changed_keys(left, right), [](const std::string& key) {
    return key.starts_with("node") || key.starts_with("tunnel.") ||
           key.find("key_file") != std::string::npos || key == "datapath.port" ||
           key == "datapath.worker_count";
  });
}

bool differ_for_dpdk(const config::Config& left, const config::Config& right) {
  return (left.datapath.port == config::PortKind::kDpdk || right.datapath.port == config::PortKind::kDpdk) &&
         std::ranges::any_of(config::find_changed_keys(left, right), [](const std::string& key) {
           return key.starts_with("datapath.dpdk") || key == "datapath.port" ||
                  key == "datapath.worker_count";
         });
}

bool have_same_addresses(std::span<const config::NodeConfig> left,
                         std::span<const config::NodeConfig> right) {
  const auto get_address = [](const config::NodeConfig& node) { return std::tie(node.host, node.port); };
  return std::ranges::equal(left, right, {}, get_address, get_address);
}

}  // namespace

std::optional<config::Config> load_fallback_config(const config::Config& file, NodeIndex self) {
  std::future<std::string> text = start_detached_operation([path = get_copy_path(file, self)] {
    try {
      return read_input_file(path, config::kMaxFileBytes);
    } catch (const std::runtime_error&) {
      return std::string();
    }
  });
  if (text.wait_for(kCopyTimeout) != std::future_status::ready) return std::nullopt;
  try {
    config::Config copy = config::parse_config(text.get(), file.path);
    copy.nat.max_connections = 0;  // It may precede a reload, so the node asks for no limit.
    const config::NodeConfig& node = file.nodes[self];
    if (copy.nodes[config::find_node(copy, node.name)].data_directory == node.data_directory) return copy;
  } catch (const InputError& error) {
    log_debug("there is no usable copy of the configuration: {}", error.what());
  }
  return std::nullopt;
}

FallbackConfig::FallbackConfig(config::Config file, NodeIndex self, bool is_fleet_member, FallbackState state)
    : current_(std::move(file)),
      name_(current_.nodes[self].name),
      is_enabled_(!is_fleet_member),
      has_start_failed_(state.has_start_failed) {
  if (state.is_using_copy) load_copy();
  if (other_) {
    std::swap(current_, *other_);
    is_using_copy_ = true;
  }
  if (has_start_failed_) {
    has_looked_for_copy_ = true;
    other_.reset();
  }
}

void FallbackConfig::load_copy() {
  if (std::exchange(has_looked_for_copy_, true)) return;
  other_ = load_fallback_config(current_, get_index());
  if (other_ && format_copy(*other_) == format_copy(current_)) other_.reset();
}

bool FallbackConfig::switch_config(std::string_view reason) {
  if (!is_enabled_ || save_result_.valid()) return false;
  load_copy();
  if (!other_ || (!has_start_failed_ && !differ_for_others(current_, *other_))) return false;
  const std::string message =
      fmt::format("{}; starting again with {}", reason,
                  is_using_copy_ ? current_.path.string() : "the configuration from before the crash");
  if (differ_for_dpdk(current_, *other_))
    throw NewProcessError(message, {!is_using_copy_, has_start_failed_});
  std::swap(current_, *other_);
  is_using_copy_ = !is_using_copy_;
  refusal_start_ns_.reset();
  log_error("{}", message);
  return true;
}

bool FallbackConfig::handle_start_error(const std::exception& error) {
  if (std::exchange(has_start_failed_, true) || !switch_config(error.what())) return false;
  other_.reset();
  return true;
}

void FallbackConfig::save_copy(std::vector<config::NodeConfig> nodes) {
  if (save_result_.valid() && save_result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    return;
  config::Config copy = current_;
  copy.nodes = saved_nodes_ = std::move(nodes);
  save_result_ = start_detached_operation([config = std::move(copy), self = get_index()] {
    try {
      replace_file(get_copy_path(config, self), format_copy(config), 0640);
    } catch (const std::system_error& error) {
      log_debug("cannot save a copy of the configuration: {}", error.what());
    }
  });
}

void FallbackConfig::watch_node(const admin::NodeControl& node, const group::MemberStatus& status,
                                std::vector<config::NodeConfig> nodes) {
  if (!is_enabled_ || !current_.replication.enabled) return;
  if (save_result_.valid()) {
    if (!have_same_addresses(nodes, saved_nodes_)) save_copy(std::move(nodes));
    return;
  }
  const std::optional<std::string> refusal = find_refusal(node, status);
  const bool is_accepted = !refusal && (status.is_serving || status.role == group::Role::kReplica);
  // After a reload for a replaced peer, the group is not protected until that peer has joined.
  if (status.is_protected || (is_accepted && !have_same_addresses(nodes, current_.nodes)))
    return save_copy(std::move(nodes));
  // The absent peer may refuse this configuration, so it replaces no other copy.
  if (is_accepted) {
    load_copy();
    if (!other_) return save_copy(std::move(nodes));
  }
  if (!refusal || !refusal_start_ns_) refusal_start_ns_ = get_monotonic_ns();
  if (!refusal || get_monotonic_ns() - *refusal_start_ns_ < kRefusalTimeoutNs) return;
  refusal_start_ns_.reset();
  if (switch_config(*refusal)) throw OtherConfigError(*refusal);
}

void FallbackConfig::handle_clean_stop() {
  if (!is_enabled_) return;
  if (save_result_.valid()) save_result_.wait_for(kCopyTimeout);
  start_detached_operation([path = get_copy_path(current_, get_index())] {
    std::error_code error;
    std::filesystem::remove(path, error);
  }).wait_for(kCopyTimeout);
}

}  // namespace ftnat::node
