#include "admin/admin_commands.h"

#include "admin/admin_lookup.h"
#include "admin/admin_queries.h"
#include "admin/assigned_ports.h"
#include "admin/capture_requests.h"
#include "admin/connection_listing.h"
#include "admin/drop_reports.h"
#include "admin/early_announcement.h"
#include "admin/explain_request.h"
#include "admin/mapping_requests.h"
#include "admin/row_removal.h"
#include "admin/usage_listings.h"
#include "audit/wall_time.h"
#include "base/address_set.h"
#include "base/errors.h"
#include "base/files.h"
#include "base/logging.h"
#include "config/host_check.h"
#include "config/nat_config.h"
#include "config/rule_warnings.h"
#include "config/toml_table.h"
#include "group/automatic_recovery.h"
#include "nat/policy/pool_settings.h"

namespace ftnat::admin {
namespace {

// Only a fleet's agent states a version.
std::optional<nat::SettingsVersion> parse_settings_version(const nlohmann::json& request) {
  if (!request.contains("file_version")) return std::nullopt;
  return nat::SettingsVersion{request["file_version"], request.value("granted_address_count", 0U)};
}

// A later reload may have applied the new contents, and the old ones must not undo that.
void check_file_unchanged(const std::filesystem::path& path, const std::string& text) {
  // A pipe can be read only once.
  if (!std::filesystem::is_fifo(path) && read_config_text(path) != text)
    throw std::runtime_error(path.string() + " has changed during the reload; repeat the command");
}

// In the form of a reply's "changes". The node's own address is among its "restart_keys".
nlohmann::json describe_peer_changes(const std::vector<config::NodeConfig>& before,
                                     const std::vector<config::NodeConfig>& after, NodeIndex self) {
  const auto format_address = [](const config::NodeConfig& node) {
    return fmt::format("{}:{}", node.host, node.port);
  };
  nlohmann::json changes = nlohmann::json::array();
  for (std::size_t index = 0; index < std::min(before.size(), after.size()); ++index) {
    if (index == self || format_address(before[index]) == format_address(after[index])) continue;
    changes.push_back({{"key", fmt::format("node[{}].address", index)},
                       {"before", format_address(before[index])},
                       {"after", format_address(after[index])}});
  }
  return changes;
}

class StaleDigestError : public std::runtime_error {
 public:
  explicit StaleDigestError(const std::string& digest)
      : std::runtime_error(fmt::format("[nat] and [firewall] have changed: their settings_digest is {}, not "
                                       "expected_settings_digest; nothing was applied",
                                       digest)) {}
};

void check_expected_digest(const nlohmann::json& request, const std::string& digest) {
  if (request.value("expected_settings_digest", digest) != digest) throw StaleDigestError(digest);
}

}  // namespace

void AdminCommands::start_polling_peers() {
  peer_limits_thread_ = peer_limits_.start_polling(forwarder_);
  if (is_fleet_member_) return;  // Its agent applies the limit.
  pending_limit_thread_ =
      std::jthread([this](const std::stop_token& stop_token) { watch_pending_limit(stop_token); });
}

void AdminCommands::begin_stop() {
  forwarder_.begin_stop();
  node_.get_operator_task().abandon_waits();
}

nlohmann::json AdminCommands::handle_request(const nlohmann::json& request, const AdminLineSink& write_line) {
  const DisconnectionScope scope([this] { return forwarder_.is_stopping(); });
  const std::string command = request.at("command");
  if (command == "status" && request.contains("node")) {
    const NodeIndex peer = config::find_node(node_.get_config(), request["node"].get<std::string>());
    if (peer == node_.get_index()) return get_status();
    if (!node_.get_member_status().peers[peer].is_reachable)
      throw std::runtime_error("that node answers no heartbeat");
    return forwarder_.send_request(peer, request, {});
  }
  if (command == "lookup" && request.contains("remote"))
    return look_up_connections(node_, forwarder_, request);
  if (command == "lookup") return look_up_holdings(node_.get_config(), node_.get_index(), request);
  if (command == "capture") return capture_on_all_nodes(node_, forwarder_, request, write_line);
  if (request.value("should_forward", false) &&
      (command == "explain" || command == "subscribers" || command == "pool"))
    return forwarder_.run_request(request, /*is_read_only=*/command != "explain", write_line);
  if (command == "add_mapping" || command == "remove_mapping") return request_mapping_change(request);
  // The agent's own request is not forwarded.
  if (command == "finalize_upgrade" && is_fleet_member_ && request.value("should_forward", false))
    throw InputError("this node is a member of a fleet, so run `ftnat fleet upgrade finalize` instead");
  const bool is_read_only = command == "subscriber" || command == "config" || command == "mappings" ||
                            command == "deterministic" || command == "counters" ||
                            (command == "connections" && !request.value("end", false));
  if (request.value("should_forward", false) &&
      (is_read_only || command == "connections" || command == "switchover" ||
       command == "release_addresses" || command == "finalize_upgrade"))
    return forwarder_.run_request(request, is_read_only, write_line);
  return run_local_request(request, write_line);
}

nlohmann::json AdminCommands::run_local_request(const nlohmann::json& request,
                                                const AdminLineSink& write_line) {
  const std::string command = request.at("command");
  if (command == "status") return get_status();
  if (command == "connections" || command == "subscriber") node_.wait_for_read_barrier();
  if (command == "connections") return list_connections(node_, request, write_line);
  if (command == "end_connections") return end_announced_connections(node_, request);
  if (command == "counters") return list_counters(request, write_line);
  if (command == "subscriber") return show_subscriber(request);
  if (command == "config") return show_config(write_line);
  if (command == "subscribers") return list_subscribers(node_, request, write_line);
  if (command == "pool") return list_pool_addresses(node_, forwarder_, request, write_line);
  if (command == "explain") return explain_connection(node_, request);
  if (command == kNodeDropsCommand) return list_node_drops(node_, request);
  if (command == kNodeConnectionsCommand)
    return search_node_connections(node_, forwarder_, request, write_line);
  if (command == kNodeCaptureCommand) return capture_on_node(node_, request, write_line);
  if (command == "mappings") return list_mappings(*read_committed_policy(node_), request, write_line);
  if (command == "deterministic")
    return list_assigned_ports(read_committed_policy(node_)->get_data(), request, write_line);
  if (command == "add_mapping") return add_mapping(request);
  if (command == "remove_mapping") return remove_mapping(request);
  if (command == "reload") return reload_config(request, /*is_dry_run=*/false);
  if (command == "reload_dry_run") return reload_config(request, /*is_dry_run=*/true);
  if (command == "check_settings") return reload_check_.answer_request(request);
  if (command == kAnnouncePrefixesCommand) return answer_announcement_request(node_, request);
  if (command == "limits") return peer_limits_.answer_request(request);
  if (command == "compare_settings") return compare_settings(request);
  if (command == "reload_settings") return reload_settings(request);
  if (command == "reload_pool") return reload_pool(request);
  if (command == "release_addresses") return release_addresses(request);
  if (command == "reload_peers") return reload_peers(request);
  if (command == "set_foreign_addresses") return set_foreign_addresses(request);
  if (command == "addresses") return list_addresses();
  if (command == "synced_policy") return show_synced_policy();
  if (command == "recover") return recover_group(request);
  if (command == "begin_leaving" || command == "abandon_incarnation" || command == "cancel_leaving")
    return run_move_step(request);
  if (command == "switchover") return switch_over(request);
  if (command == "release") return describe_release();
  if (command == "upgrade_status") return show_upgrade_status();
  if (command == "save_minimum_level") return save_minimum_level(request.at("format_level"));
  if (command == "finalize_upgrade") return finalize_upgrade();
  throw InputError("unknown command: " + command);
}

nlohmann::json AdminCommands::switch_over(const nlohmann::json& request) {
  const std::string name = request.value("target", "");
  const auto target =
      name.empty() ? std::nullopt : std::optional(config::find_node(node_.get_config(), name));
  const bool is_repeatable = request.value("should_forward", false) && node_.get_config().replication.enabled;
  const group::MemberStatus status = node_.get_member_status();
  if (is_repeatable && status.is_serving && target == node_.get_index())
    return {{"primary", name}, {"epoch", status.epoch}};
  check_state_at_greeting(request, node_.get_operator_task().get_epoch());
  try {
    node_.switch_over(target);
  } catch (const std::runtime_error& error) {
    if (is_repeatable) throw NotPrimaryError(error.what());  // An election can cause each of the refusals.
    throw;
  }
  return wait_for_new_primary(status.epoch);
}

// An operator or a script that comes after the automatic recovery has the result that it asks for.
nlohmann::json AdminCommands::recover_group(const nlohmann::json& request) try {
  return run_recovery(request);
} catch (const std::runtime_error&) {
  const group::MemberStatus status = node_.get_member_status();
  const log::History& history = status.history;
  const bool is_recent =
      get_wall_time_ms() - history.recovery_time_ms < group::AutomaticRecovery::kRepetitionWindowMs;
  if (!request.value("source", "").empty() || !status.has_quorum || history.automatic_count == 0 ||
      !is_recent)
    throw;
  nlohmann::json absent_nodes = nlohmann::json::array();
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if ((history.compared_mask >> node & 1) == 0) absent_nodes.push_back(node_.get_config().nodes[node].name);
  }
  const LogPosition origin = history.recoveries[0].origin;
  return {{"primary", node_.get_config().nodes[status.primary].name},
          {"epoch", status.epoch},
          {"absent_nodes", absent_nodes},
          {"resumed_from", {{"epoch", origin.epoch}, {"batch", origin.batch}}},
          {"is_automatic", true}};
}

nlohmann::json AdminCommands::run_recovery(const nlohmann::json& request) {
  const WallTimeMs wall_time_ms = node_.get_last_wall_time_ms();
  const std::string name = request.value("source", "");
  const group::MemberStatus before =
      node_.recover(name.empty() ? std::nullopt : std::optional(config::find_node(node_.get_config(), name)));
  const NodeIndex primary = before.operation.primary;
  const auto& peer_positions = before.operation.peer_positions;
  nlohmann::json reply = {{"primary", node_.get_config().nodes[primary].name},
                          {"epoch", before.operation.epoch}};
  reply["absent_nodes"] = nlohmann::json::array();
  for (NodeIndex peer = 0; peer < kGroupSize; ++peer) {
    if (peer != node_.get_index() && peer != primary && !peer_positions[peer])
      reply["absent_nodes"].push_back(node_.get_config().nodes[peer].name);
  }
  const std::optional<LogPosition> origin =
      primary == node_.get_index() ? before.position : peer_positions[primary];
  if (!origin) return reply;
  const LogPosition position = *origin;
  reply["resumed_from"] = {{"epoch", position.epoch}, {"batch", position.batch}};
  if ((before.operation.other_history_mask >> primary & 1) != 0) return reply;
  // Within one epoch of one history, this node's log is a prefix of the elected one.
  if (wall_time_ms != 0 && position.epoch == before.position.epoch && position.batch >= before.position.batch)
    reply["complete_until"] = audit::format_wall_time(wall_time_ms);
  return reply;
}

nlohmann::json AdminCommands::wait_for_new_primary(Epoch old_epoch) {
  constexpr int kMaxWaitMs = 2000;
  group::MemberStatus status = node_.get_member_status();
  for (int waited_ms = 0; status.epoch <= old_epoch && waited_ms < kMaxWaitMs && !has_client_disconnected();
       ++waited_ms) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    status = node_.get_member_status();
  }
  if (status.epoch <= old_epoch)
    throw std::runtime_error("this node has not heard from the new primary; see `ftnat status`");
  return {{"primary", node_.get_config().nodes[status.primary].name}, {"epoch", status.epoch}};
}

nlohmann::json AdminCommands::show_subscriber(const nlohmann::json& request) {
  const std::string address = request.value("address", "");
  QueryResult<nlohmann::json> result;
  node_.wait_for_counts();
  try {
    node_.read_committed_state([&](const nat::NatState& state, const nat::Policy& policy) {
      result = describe_subscriber(state, policy, address, node_.get_group_time());
      return result.batch;
    });
    // The counters have no batch of their own, so each election repeats their read. It must therefore not
    // include the scan of the pool.
    node_.read_committed_state([&](const nat::NatState& state, const nat::Policy& policy) {
      result.value.update(describe_subscriber_traffic(state, policy, address));
      return node_.get_applied_batch();
    });
  } catch (const InputError& error) {
    // An IPv6 subscriber has no rows while all of its packets are dropped.
    const nlohmann::json drops = collect_drops(node_, forwarder_, address).at("drops");
    if (drops.empty()) throw;
    const std::string reason = drops[0].at("reason");
    const std::string message = fmt::format("{}; its last packet was dropped as {} at {}", error.what(),
                                            reason, drops[0].at("last_time").get<std::string>());
    if (reason == packet::get_name(packet::DropReason::kNat64TableFull)) throw std::runtime_error(message);
    throw InputError(message);
  }
  result.value.update(collect_drops(node_, forwarder_, address));
  return result.value;
}

const config::Config& AdminCommands::parse_file(const std::string& text) {
  if (forwarder_.is_stopping()) throw NotPrimaryError("the node stops; nothing was applied");
  if (!pending_file_ || pending_file_->text != text)
    pending_file_ = ParsedFile{config::parse_config(text, node_.get_config().path), text};
  return pending_file_->config;
}

nlohmann::json AdminCommands::describe_state(Epoch epoch) const { return {epoch, reload_count_.load()}; }

void AdminCommands::check_state_at_greeting(const nlohmann::json& request, Epoch epoch) const {
  if (request.contains("state_at_greeting") && request["state_at_greeting"] != describe_state(epoch))
    throw NotPrimaryError("another reload or an election came first; nothing was applied");
}

std::shared_ptr<const nat::Policy> AdminCommands::apply_settings(
    const nlohmann::json& request, const nat::NatSettings& settings, bool needs_version,
    std::optional<nat::SettingsVersion> version) {
  if (!node_.get_member_status().is_serving) return nullptr;
  primary::OperatorTask& task = node_.get_operator_task();
  const Epoch epoch = task.get_epoch();
  const bool has_pending_change =
      last_change_.valid() && last_change_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
  std::shared_ptr<const nat::Policy> policy;
  try {
    // An earlier reload that timed out may have installed these settings without a commit.
    policy = read_committed_policy(node_);
    if (!has_pending_change && policy->get_settings() == settings &&
        (!version || *version == policy->get_data().version)) {
      ++reload_count_;  // It undoes nothing, however old it is, but an earlier request must not undo it.
      task.wait_for_change(task.confirm_change(policy->get_batch()));
      return policy;
    }
    if (request.contains("expected_settings_digest") && policy->get_settings() != settings)
      check_expected_digest(request, config::compute_settings_digest(policy->get_settings()));
    if (policy->get_settings() != settings) check_repetition(request, *policy);
    announce_added_prefixes(node_, forwarder_, policy->get_settings(), settings);
    wait_for_static_endpoints(node_, policy->get_settings(), settings);
  } catch (const NotPrimaryError&) {
    return nullptr;
  }
  if (needs_version && !version)
    throw InputError(
        "this node is a member of a fleet, so only `ftnat fleet apply` changes [nat] and [firewall]");
  check_state_at_greeting(request, epoch);
  if (!version) check_client();  // A version orders the reloads itself.
  ++reload_count_;
  if (settings.max_connections != policy->get_settings().max_connections &&
      settings.max_connections != node_.get_config().nat.max_connections)
    has_replaced_limit_.set(true);
  last_change_ = task.change_settings(settings, version, epoch);
  task.wait_for_change(last_change_);
  return policy;
}

nlohmann::json AdminCommands::reload_settings(const nlohmann::json& request) try {
  const std::scoped_lock reload_lock(reload_mutex_);
  const config::Config& next = parse_file(request.at("text").get_ref<const std::string&>());
  reload_check_.check_group_keys(next);
  config::check_memory(next);
  if (!apply_settings(request, next.nat, is_fleet_member_))
    throw NotPrimaryError("[nat] and [firewall] were not applied: the primary is not serving");
  pending_file_.reset();
  return nlohmann::json::object();
} catch (const StaleDigestError&) {
  return {{"is_stale", true}};
}

// The comparison is a request of its own, since a reload_settings that is repeated after an election may find
// no change left. So the primary must still have the compared settings, or the list would omit what is
// undone.
nlohmann::json AdminCommands::forward_settings(const nlohmann::json& request, const std::string& text,
                                               const std::string& settings_digest) {
  const auto check_request = [&] {
    check_client();
    if (!request.contains("text")) check_file_unchanged(node_.get_config().path, text);
  };
  AttemptHistory history;
  try {
    // Another client's reload has succeeded in each attempt that fails.
    for (std::size_t attempt = 0; attempt < kGroupSize * kMaxAdminClientCount; ++attempt) {
      nlohmann::json comparison = forward_comparison(request, text, settings_digest);
      const nlohmann::json reload = {{"command", "reload_settings"},
                                     {"text", text},
                                     {"expected_settings_digest", comparison.at("previous_settings_digest")}};
      if (!forwarder_.run_request(reload, /*is_read_only=*/false, {}, check_request, &history)
               .contains("is_stale"))
        return comparison;
    }
    throw std::runtime_error("other reloads keep changing [nat] and [firewall]; nothing was applied");
  } catch (const std::runtime_error& error) {
    if (!history.was_interrupted) throw;
    throw std::runtime_error(describe_failed_repetition(error.what()));
  }
}

nlohmann::json AdminCommands::forward_comparison(const nlohmann::json& request, const std::string& text,
                                                 const std::string& settings_digest) {
  nlohmann::json comparison =
      forwarder_.run_request({{"command", "compare_settings"}, {"text", text}}, /*is_read_only=*/true, {});
  if (const std::string digest = comparison.at("previous_settings_digest"); digest != settings_digest)
    check_expected_digest(request, digest);
  return comparison;
}

nlohmann::json AdminCommands::reload_pool(const nlohmann::json& request) {
  const std::scoped_lock reload_lock(reload_mutex_);
  const nat::NatSettings running = read_committed_policy(node_)->get_settings();
  nat::NatSettings next = parse_file(request.at("text").get_ref<const std::string&>()).nat;
  next.static_mappings = running.static_mappings;
  const AddressSet pool = (AddressSet(running.external_prefixes) | AddressSet(next.external_prefixes)) -
                          parse_address_set(request.at("removed").get<std::string>()).value();
  const AddressSet retained = (pool - AddressSet(next.external_prefixes)) |
                              (pool & parse_address_set(request.value("retained", "")).value());
  next = nat::keep_running_pools(nat::restrict_to_addresses(std::move(next), pool), running, retained);
  return {{"is_applied", apply_settings(request, next, /*needs_version=*/false) != nullptr}};
}

nlohmann::json AdminCommands::reload_config(const nlohmann::json& request, bool is_dry_run) {
  std::unique_lock reload_lock(reload_mutex_);
  const config::Config& running = node_.get_config();
  const std::string text =
      request.contains("text") ? request["text"].get<std::string>() : read_config_text(running.path);
  config::Config next = parse_file(text);
  const std::vector<std::string> restart_keys = reload_check_.check_own_file(next);
  if (!request.contains("text")) reload_check_.check_key_files(next.replication);
  if (!parse_settings_version(request)) check_peer_addresses(next.nodes);  // A fleet orders its own moves.
  config::check_memory(next);
  nlohmann::json requirements = reload_check_.describe_requirements(next, text);
  reload_check_.check_requirements(requirements);
  nlohmann::json reply = {{"node", running.nodes[node_.get_index()].name},
                          {"path", running.path.string()},
                          {"settings_digest", requirements.at("settings_digest")},
                          {"restart_keys", restart_keys}};
  if (request.contains("file_version"))
    requirements.erase("file_checksum");  // Each agent writes its own file.
  if (request.value("should_forward", false) || request.contains("file_version"))
    reply["peers"] = reload_check_.check_peers(forwarder_, peer_limits_, next.nodes, requirements);
  if (!is_fleet_member_)
    reply["peer_changes"] = describe_peer_changes(get_nodes(), next.nodes, node_.get_index());
  if (!request.contains("file_version")) reply["warnings"] = config::find_warnings(next);
  if (is_dry_run) {
    reload_lock.unlock();
    reply.update(forward_comparison(request, text, reply["settings_digest"]));
    return reply;
  }
  const group::MemberStatus status = wait_for_settled_status();
  // A member's file may be older than what its agent has sent.
  const bool sets_peers = !is_fleet_member_ || request.contains("file_version");
  bool is_applied = true;
  if (request.value("should_forward", false)) {
    // Without the new addresses there may be no quorum.
    if (sets_peers && !status.is_serving && status.role != group::Role::kReplica)
      set_peer_addresses(request, next.nodes);
    reload_lock.unlock();
    reply.update(forward_settings(request, text, reply["settings_digest"]));
    reload_lock.lock();
  } else {
    if (const auto policy = node_.share_policy(); policy && request.contains("retained")) {
      next.nat = nat::keep_running_pools(std::move(next.nat), policy->get_settings(),
                                         parse_address_set(request["retained"].get<std::string>()).value());
      std::vector<nat::StaticMapping> awaited;
      for (const nlohmann::json& entry : request.value("awaited_mappings", nlohmann::json::array()))
        awaited.push_back({entry.at(0), {{entry.at(1)}, entry.at(2)}, {}, entry.at(3)});
      nat::keep_replaced_mappings(next.nat, policy->get_settings(), awaited);
    }
    const auto previous =
        apply_settings(request, next.nat, is_fleet_member_, parse_settings_version(request));
    is_applied = previous != nullptr;
    if (is_applied && !request.contains("file_version")) reply.update(describe_changes(*previous, next.nat));
  }
  bool is_in_force = is_applied;
  if (!is_applied && (status.role == group::Role::kReplica || status.is_serving)) {
    const auto policy = node_.wait_for_current_policy();
    is_in_force = policy && policy->get_settings() == next.nat;
  }
  if (is_in_force) pending_file_.reset();
  if (sets_peers) set_peer_addresses(request, next.nodes);
  log_info("reloaded {}", running.path.string());
  reply.update({{"is_applied", is_applied}, {"is_pending", !is_in_force}});
  return reply;
}

}  // namespace ftnat::admin
