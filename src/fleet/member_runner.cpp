#include "fleet/member_runner.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>

#include "base/errors.h"
#include "base/files.h"
#include "fleet/removed_shard_exporter.h"
#include "nat/policy/pool_settings.h"

namespace ftnat::fleet {
namespace {

using nlohmann::json;

constexpr MonotonicNs kRetryIntervalNs = kSecondNs;
constexpr std::uint32_t kHookPollIntervalMs = 10;  // Adds to the outage of a shard that the hook steers.
constexpr std::uint32_t kOperationTimeoutMs = 10'000;
constexpr std::uint32_t kCleanStopTimeoutMs = 60'000;  // A clean stop writes a snapshot.
constexpr std::uint32_t kRetireTimeoutMs = 2000;
constexpr std::uint32_t kKillTimeoutMs = 2000;
constexpr MonotonicNs kWithdrawalDelayNs = kSecondNs;  // For the successor's agent to announce.
// Two snapshots exist while one replaces the other.
constexpr std::uint64_t kDiskBytesPerEntry = 256;
constexpr std::uint64_t kMinDiskBytes = std::uint64_t{16} << 20;
// For the releases of a removed shard. `apply` waits 30 s, which includes the node's stop.
constexpr MonotonicNs kRemovalTimeoutNs = 20 * kSecondNs;
constexpr MonotonicNs kRemovalQuorumTimeoutNs = kSecondNs;
// A collector that hangs causes an error only every 30 s.
constexpr MonotonicNs kExportFailureDurationNs = 35 * kSecondNs;

// An unchanged file needs no free space.
void update_file(const std::filesystem::path& path, const std::string& text, unsigned mode) {
  std::error_code error;
  const bool is_unchanged =
      std::filesystem::file_size(path, error) == text.size() &&
      (static_cast<unsigned>(std::filesystem::status(path).permissions()) & ~mode) == 0 &&
      read_input_file(path, text.size()) == text;
  if (!is_unchanged) replace_file(path, text, mode);
}

// Each prefix is an argument, since Linux limits one to 128 KiB.
void append_foreign_addresses(std::vector<std::string>& arguments, const nat::ForeignAddresses& foreign) {
  if (foreign.addresses.is_empty()) return;
  arguments.insert(arguments.end(),
                   {"--file-version", std::to_string(foreign.version.file_version), "--granted-address-count",
                    std::to_string(foreign.version.granted_address_count), "--foreign-prefixes"});
  for (const Ipv4Prefix& prefix : foreign.addresses.get_prefixes()) arguments.push_back(to_string(prefix));
}

}  // namespace

MemberRunner::MemberRunner(AgentEnvironment& environment, const LocalSettings& local,
                           const peer::KeyRing& fleet_key, const std::string& shard, NodeIndex index,
                           const MemberAssignment& assignment)
    : environment_(environment),
      local_(local),
      key_(derive_shard_keys(fleet_key, shard)),
      shard_(shard),
      index_(index),
      assignment_(assignment),
      shared_report_(
          {.id = assignment.placement.members[index].id, .group_id = assignment.placement.group_id}),
      report_(shared_report_.get()),
      route_hook_(environment, local.route_hook, shard),
      file_step_("configuration of shard " + shard),
      start_step_("node of shard " + shard),
      peer_step_("peer addresses of shard " + shard),
      foreign_address_step_("foreign addresses of shard " + shard),
      pool_step_("pool of shard " + shard),
      reload_step_("reload of shard " + shard),
      switchover_step_("switchover of shard " + shard),
      move_step_("move of shard " + shard),
      termination_step_("recovered pool of shard " + shard),
      removal_step_("release of the holdings of shard " + shard),
      loop_(environment.start_loop([this] { return run_step(); })) {}

MemberRunner::~MemberRunner() { stop_node(kCleanStopTimeoutMs); }

void MemberRunner::request_stop() {
  if (!loop_) return;
  loop_.reset();
  if (process_) process_->send_signal(SIGTERM);
}

void MemberRunner::end_process(std::uint32_t timeout_ms) {
  if (!process_) return;
  if (timeout_ms != 0) {
    process_->send_signal(SIGTERM);
    process_->send_signal(SIGCONT);
  }
  if (!process_->wait_for_exit(timeout_ms)) process_->kill_and_detach(kKillTimeoutMs);
  process_.reset();
}

void MemberRunner::stop_node(std::uint32_t timeout_ms) {
  request_stop();
  if (!local_.route_hook.empty()) environment_.sleep_until(withdrawal_ns_);
  withdrawal_ns_ = 0;
  update_routes(assignment_.get(), 0);
  if (process_) process_->wait_for_exit(timeout_ms);
  end_process(0);
}

const RouteHook& MemberRunner::retire() {
  stop_node(kRetireTimeoutMs);
  if (config_.nodes.empty()) return route_hook_;
  // A file without collectors has given the events up. Otherwise they are due to those of the node's start.
  config::Config config = config_;
  if (has_started_) config.telemetry = started_telemetry_;
  const bool has_exports = is_removed_ && has_collectors(config_) && has_collectors(config);
  file_step_.run([&] {
    environment_.create_disk_task().run_operation(0, [config, has_exports, index = index_, id = report_.id] {
      has_exports ? hand_over_exports(config, index, id)
                  : retire_data_directory(config.nodes[index].data_directory);
    });
  });
  return route_hook_;
}

std::uint32_t MemberRunner::run_step() {
  MemberAssignment assignment = assignment_.get();
  if (is_removed_) {
    if (!has_finished_removal_) has_finished_removal_ = advance_removal(assignment);
    return assignment.poll_interval_ms;
  }
  assignment.placement = move_participant_.choose_placement(assignment.placement, process_.get(), report_);
  derive_config(assignment);
  derive_foreign_addresses(assignment);
  // The disk may have been replaced since the files were written.
  if (!process_ && has_started_ && get_now_ns() >= next_start_ns_) is_file_outdated_ = true;
  const bool is_file_current = file_step_.run([&] { write_config(); });
  const bool may_start = is_file_current && !assignment.pool.configured.is_empty() &&
                         get_now_ns() >= next_start_ns_ &&
                         MoveParticipant::may_start_node(assignment.placement, report_);
  if (process_ || may_start) start_step_.run([&] { start_node(assignment); });
  foreign_address_step_.run([&] { send_foreign_addresses(); });
  // Before the status, which must describe the peers of the reported generation.
  const bool are_peers_current = peer_step_.run([&] { reload_peers(); });
  const std::optional<metrics::NodeStatus> status = read_status();
  update_routes(assignment, served_epoch_);
  move_step_.run(
      [&] { move_participant_.follow_move(assignment.placement, process_.get(), status, report_); });
  if (report_.is_abandoned) end_process(0);
  if (are_peers_current && pool_step_.run([&] { read_pool(assignment); })) {
    update_routes(assignment, served_epoch_);
    report_.ledger_digest = assignment.ledger_digest;
    // A refusal stays in the report until the next attempt.
    if (report_.role != "primary" || get_now_ns() >= next_reload_ns_) {
      reload_step_.run([&] { reload_settings(assignment); });
      pool_step_.run([&] { read_pool(assignment); });
    }
    if (get_now_ns() >= next_termination_ns_)
      termination_step_.run([&] { release_foreign_addresses(assignment); });
  } else {
    report_.ledger_digest.clear();
  }
  raise_format_level(assignment);
  report_table_capacity();
  report_disk_space(assignment.placement, status);
  report_.poll_id = assignment.placement.poll_id;
  if (!is_file_outdated_) report_.written_file_version = config_source_.file_version;
  report_.needs_restart = process_ && get_stop_keys(config_) != started_stop_keys_;
  report_.needs_larger_table =
      process_ && !is_file_outdated_ && config_.layout.max_connections > started_capacity_;
  const bool is_in_force = reloaded_epoch_ != 0 && reloaded_epoch_ == report_.epoch &&
                           config_source_.pool.is_complete && !report_.needs_restart;
  report_.file_version = is_in_force ? config_source_.file_version : 0;
  report_.error.clear();
  for (const RetriedStep* step :
       {&file_step_, &start_step_, &peer_step_, &reload_step_, &upgrade_step_, &termination_step_})
    report_.error += (report_.error.empty() || step->get_error().empty() ? "" : "; ") + step->get_error();
  report_.is_start_blocked = !process_ && !is_file_current;
  report_.is_hook_failing = route_hook_.is_failing();
  report_.hook_error = route_hook_.get_error();
  shared_report_.set(report_);

  if (assignment.is_current && report_.is_serving &&
      std::ranges::count(report_.is_peer_caught_up, true) == 2 &&
      report_.epoch == assignment.placement.switchover_epoch && get_now_ns() >= next_switchover_ns_) {
    const json request = {{"command", "switchover"},
                          {"target", config_.nodes[assignment.placement.switchover_target].name}};
    switchover_step_.run([&] { process_->send_request(request, kOperationTimeoutMs); });
    next_switchover_ns_ = get_now_ns() + kRetryIntervalNs;
  }
  return local_.route_hook.empty() ? assignment.poll_interval_ms : kHookPollIntervalMs;
}

// Once for each poll, so that the report does not change with every connection.
void MemberRunner::report_disk_space(const ShardPlacement& placement,
                                     const std::optional<metrics::NodeStatus>& status) {
  if (report_.poll_id != placement.poll_id) report_.required_disk_bytes = report_.free_disk_bytes = 0;
  if (placement.move.phase != MovePhase::kProposed) return;
  if (placement.move.old_member.id == report_.id && report_.required_disk_bytes == 0)
    report_.required_disk_bytes = kMinDiskBytes + (status ? kDiskBytesPerEntry * status->table_entries : 0);
  if (placement.move.new_member.id != report_.id || report_.free_disk_bytes != 0) return;
  const auto get_free_bytes = [path = local_.data_directory / placement.move.new_member.machine] {
    return std::filesystem::space(path).available;
  };
  report_.free_disk_bytes = query_task_.run_query(get_free_bytes).value_or(0);
}

void MemberRunner::derive_config(const MemberAssignment& assignment) {
  if (assignment.pool.configured.is_empty()) return;
  const MemberAssignment previous = std::exchange(config_source_, assignment);
  // The shard must learn a new version even if its settings are the same, to refuse the versions between.
  if (assignment.pool.version != previous.pool.version) {
    reloaded_epoch_ = 0;
    next_reload_ns_ = 0;
  }
  if (assignment.fleet == previous.fleet && assignment.placement.members == previous.placement.members &&
      assignment.pool.configured == previous.pool.configured) {
    return;
  }
  config::Config config = make_group_config(local_, *assignment.fleet, shard_, assignment.placement);
  config.nat = nat::restrict_to_addresses(std::move(config.nat), assignment.pool.configured);
  config.path = config.nodes[index_].admin_socket.parent_path() / "ftnat.toml";
  if (!config_.nodes.empty() && config::format_config(config) == config::format_config(config_)) return;
  config_ = std::move(config);
  ++config_version_;
  is_file_outdated_ = are_peers_outdated_ = true;
  reloaded_epoch_ = 0;
  next_reload_ns_ = 0;
}

void MemberRunner::write_config() {
  if (!is_file_outdated_) return;
  config_task_.run_operation(
      config_version_, [path = config_.path, ring = key_, text = config::format_config(config_)] {
        std::filesystem::create_directories(path.parent_path());
        for (std::size_t index = 0; index < peer::KeyRing::kMaxKeyCount; ++index) {
          const std::filesystem::path key_path = path.parent_path() / get_key_file_name(index);
          if (index < ring.keys.size()) {
            update_file(key_path, peer::format_shared_key(ring.keys[index]), 0600);
          } else if (std::filesystem::exists(key_path)) {
            std::filesystem::remove(key_path);
          }
        }
        update_file(path, text, 0644);
      });
  is_file_outdated_ = false;
}

void MemberRunner::derive_foreign_addresses(const MemberAssignment& assignment) {
  if (std::exchange(foreign_address_source_, assignment.ledger) == assignment.ledger) return;
  const AddressSet all_addresses({{Ipv4Address{0}, 0}});
  nat::ForeignAddresses next{
      find_foreign_addresses(*assignment.ledger, shard_, report_.group_id, all_addresses),
      assignment.pool.version};
  are_foreign_addresses_outdated_ |= next != foreign_addresses_;
  foreign_addresses_ = std::move(next);
}

void MemberRunner::send_foreign_addresses() {
  if (!process_ || !are_foreign_addresses_outdated_ || report_.role == "unresponsive") return;
  process_->send_request({{"command", "set_foreign_addresses"},
                          {"sequence", ++request_sequence_},
                          {"addresses", foreign_addresses_.addresses},
                          {"file_version", foreign_addresses_.version.file_version},
                          {"granted_address_count", foreign_addresses_.version.granted_address_count}});
  are_foreign_addresses_outdated_ = false;
}

json MemberRunner::send_config(const char* command, const AddressSet& removed) {
  json request = {{"command", command},
                  {"sequence", ++request_sequence_},
                  {"removed", removed},
                  {"text", config::format_config(config_)},
                  {"file_version", config_source_.pool.version.file_version},
                  {"granted_address_count", config_source_.pool.version.granted_address_count}};
  // Only the shard's state has their pools.
  if (config_source_.pool.retained) request["retained"] = *config_source_.pool.retained;
  for (const nat::StaticMapping& mapping : config_source_.pool.awaited_mappings)
    request["awaited_mappings"].push_back(
        {mapping.protocol, mapping.inside.address.value, mapping.inside.port, mapping.extra_port_count});
  return process_->send_request(request, kOperationTimeoutMs);
}

// As after a recovery from a backup. The agent's stored file and ledger are then newer, even without etcd.
bool MemberRunner::is_policy_outdated(const MemberAssignment& assignment) const {
  return report_.policy_file_version < assignment.file_version;
}

// The gateway refuses a node with other StopKeys. For a larger table, the controller chooses one member at a
// time, and the node's own status covers a placement that is outdated.
bool MemberRunner::must_restart(const MemberAssignment& assignment) const {
  return get_stop_keys(config_) != started_stop_keys_ ||
         (config_.layout.max_connections > started_capacity_ && assignment.is_current &&
          assignment.placement.restarting_member_id == report_.id && is_group_protected_);
}

// The primary refuses while a member has an older release.
void MemberRunner::raise_format_level(const MemberAssignment& assignment) {
  if (report_.format_level >= assignment.format_level || !report_.is_serving || get_now_ns() < next_raise_ns_)
    return;
  next_raise_ns_ = get_now_ns() + kRetryIntervalNs;
  upgrade_step_.run([&] {
    report_.format_level = process_->send_request({{"command", "release"}}).at("format_level");
    if (report_.format_level >= assignment.format_level) return;
    report_.format_level =
        process_->send_request({{"command", "finalize_upgrade"}}, kOperationTimeoutMs).at("format_level");
  });
}

// Throws if the node has exited.
void MemberRunner::start_node(const MemberAssignment& assignment) {
  const std::filesystem::path log_path = config_.path.parent_path() / "node.log";
  if (process_ && !is_file_outdated_ && must_restart(assignment)) {
    log_info("restarting member {} of shard {} with new settings", report_.id, shard_);
    end_process(kCleanStopTimeoutMs);
  }
  // It was started before the agent had reached etcd. One node with the option is enough.
  if (process_ && index_ == 0 && assignment.may_bootstrap && !has_seen_epoch_ && !has_bootstrap_option_ &&
      report_.role == "waiting") {
    end_process(kCleanStopTimeoutMs);
  }
  // It was started from a stored placement whose move has since ended, and would refuse every recovery.
  const MemberMove& move = assignment.placement.move;
  const bool is_successor = move.has_started() && move.new_member.id == report_.id;
  if (process_ && may_be_abandoned_ && !is_successor && report_.role == "waiting")
    end_process(kCleanStopTimeoutMs);
  if (!process_) {
    next_start_ns_ = get_now_ns() + kRetryIntervalNs;
    std::vector<std::string> arguments = {"--config", config_.path, "--node", config_.nodes[index_].name};
    has_bootstrap_option_ = assignment.may_bootstrap && !has_seen_epoch_;
    if (has_bootstrap_option_) arguments.emplace_back("--bootstrap");
    may_be_abandoned_ = is_successor;
    if (is_successor) arguments.emplace_back("--successor");
    // `ftnat recover` can also begin a new state.
    if (assignment.format_level != nat::get_release_format_level())
      arguments.insert(arguments.end(), {"--format-level", std::to_string(assignment.format_level)});
    append_foreign_addresses(arguments, foreign_addresses_);
    // With a read-only or hanging disk, the node logs to this process's standard error.
    const auto open_log = [log_path] { return open_file(log_path, O_WRONLY | O_CREAT | O_APPEND); };
    process_ = environment_.start_node(query_task_.run_query(open_log).value_or(FileDescriptor()), arguments);
    has_started_ = true;
    served_epoch_ = 0;
    started_stop_keys_ = get_stop_keys(config_);
    report_.table_capacity = started_capacity_ = config_.layout.max_connections;
    started_telemetry_ = config_.telemetry;
    are_peers_outdated_ = are_foreign_addresses_outdated_ = false;
    report_.generation = config_source_.placement.get_generation();
    log_info("started member {} of shard {} as process {}", report_.id, shard_, process_->get_pid());
  } else if (const std::optional<int> exit_code = process_->wait_for_exit(0)) {
    process_.reset();
    throw std::runtime_error(fmt::format("exit code {}; see {}", *exit_code, log_path.string()));
  }
}

std::optional<metrics::NodeStatus> MemberRunner::read_status() {
  auto reply = process_ ? process_->try_get_status() : std::nullopt;
  const metrics::NodeStatus status = reply.value_or(metrics::NodeStatus());
  report_.role = reply ? group::get_role_name(status.role) : process_ ? "unresponsive" : "stopped";
  report_.epoch = status.epoch;
  report_.is_serving = status.is_serving;
  report_.is_protected =
      status.is_protected || status.can_take_over || status.reason == metrics::kMissingGatewayReason;
  is_group_protected_ = status.is_protected;
  report_.is_disk_failing = status.is_disk_failing();
  report_.is_withdrawn = reply && !status.is_forwarding();
  report_.is_peer_caught_up = report_.is_peer_unreachable = {};
  for (const metrics::PeerStatus& peer : status.peers) {
    const NodeIndex index = config::find_node(config_, peer.name);
    report_.is_peer_caught_up[index] = peer.is_caught_up;
    report_.is_peer_unreachable[index] = status.epoch == 0 && !peer.is_reachable;
  }
  report_.lacks_records_of = {};
  for (const std::string& name : status.pending_record_sources.value_or(std::vector<std::string>()))
    report_.lacks_records_of[config::find_node(config_, name)] = true;
  report_.reason = status.is_primary() ? status.reason : "";
  if (status.role == group::Role::kReplica || status.is_primary()) may_be_abandoned_ = false;
  has_seen_epoch_ |= status.epoch != 0;
  // A node that does not answer may still be the primary. If it is not, its successor announces a higher
  // epoch.
  if (reply ? !status.is_primary() : !process_) served_epoch_ = 0;
  if (report_.is_serving) served_epoch_ = report_.epoch;
  status_read_ns_ = get_now_ns();
  if (served_epoch_ != 0) withdrawal_ns_ = status_read_ns_ + kWithdrawalDelayNs;
  if (!reply || !status.is_forwarding()) withdrawal_ns_ = 0;
  if (status.is_serving || status.role == group::Role::kReplica || status.role == group::Role::kJoining)
    last_quorum_ns_ = status_read_ns_;
  if (reply) report_export_errors(status);
  if (reply) clock_offset_ms_.set(WallTimeMs{status.wall_clock_offset_ms});
  return reply;
}

// A node allocates a larger table than its file has if its group's state needs that.
void MemberRunner::report_table_capacity() {
  if (!process_ || (report_.role != "primary" && report_.role != "replica")) {
    has_read_capacity_ = false;
  } else if (!has_read_capacity_) {
    has_read_capacity_ = capacity_step_.run([&] {
      const json reply = process_->send_request({{"command", "limits"}});
      report_.table_capacity = reply.at("limits").at(get_node_name(index_)).at("connection_capacity");
    });
  }
}

void MemberRunner::report_export_errors(const metrics::NodeStatus& status) {
  const auto count_errors = [](const std::optional<metrics::ExportStatus>& totals,
                               config::ExportTransport transport) {
    return totals && transport == config::ExportTransport::kTcp ? totals->errors : 0;
  };
  const std::uint64_t count = count_errors(status.ipfix, config_.telemetry.ipfix_transport) +
                              count_errors(status.syslog, config_.telemetry.syslog_transport);
  // A new process counts from 0.
  if (std::exchange(export_error_count_, count) != count && count != 0)
    export_failure_end_ns_ = status_read_ns_ + kExportFailureDurationNs;
  report_.is_export_failing = status_read_ns_ < export_failure_end_ns_;
}

void MemberRunner::update_routes(const MemberAssignment& assignment, Epoch epoch) {
  if (epoch == 0 && get_now_ns() < withdrawal_ns_) return;
  const Shard& shard = assignment.fleet->shards.at(shard_);
  const std::vector<Ipv4Prefix>& file_prefixes = shard.config.nat.external_prefixes;
  // An agent without etcd may not know every address of its group.
  AddressSet unknown =
      epoch != 0 && epoch == last_pool_epoch_ ? last_pool_ - assignment.pool.routed : AddressSet();
  if ((reloaded_epoch_ == epoch || is_policy_outdated(assignment)) && !unknown.is_empty())
    unknown = unknown - find_foreign_addresses(*assignment.ledger, shard_, report_.group_id, unknown);
  const AddressSet routed = assignment.pool.routed | unknown;
  // Without addresses there is nothing to announce, but a crashed agent's routes must be withdrawn.
  if (routed.is_empty()) return route_hook_.update_routes(shard, file_prefixes, 0);
  route_hook_.update_routes(
      shard, routed == AddressSet(file_prefixes) ? file_prefixes : routed.get_prefixes(), epoch);
}

// Separate from the NAT settings, which the group may refuse: a replacement must join all the same.
void MemberRunner::reload_peers() {
  if (!process_) return;
  if (are_peers_outdated_) send_config("reload_peers");
  are_peers_outdated_ = false;
  report_.generation = config_source_.placement.get_generation();
}

// The reported pool is never older than the reported epoch and ledger.
void MemberRunner::read_pool(const MemberAssignment& assignment) {
  const bool is_primary = report_.role == "primary";
  if (is_primary && pool_epoch_ == report_.epoch && report_.ledger_digest == assignment.ledger_digest &&
      get_now_ns() < next_pool_read_ns_ && !assignment.pool.has_revoked_addresses) {
    return;
  }
  report_.pool = {};
  pool_epoch_ = 0;
  read_synced_policy(assignment);
  if (!is_primary) return;
  const json reply = process_->send_request({{"command", "addresses"}});
  if (reply.at("epoch") != report_.epoch.get_value()) return;
  if (reply.at("policy_batch") != report_.synced_policy_batch.get_value()) report_.synced_policy_batch = 0;
  report_.policy_file_version = reply.at("file_version");
  const AddressSet draining = reply.at("draining");
  report_.pool = reply.at("active").get<AddressSet>() | draining;
  last_pool_ = report_.pool;
  last_pool_epoch_ = pool_epoch_ = report_.epoch;
  next_pool_read_ns_ = draining.is_empty() ? MonotonicNs{INT64_MAX} : get_now_ns() + kRetryIntervalNs;
}

void MemberRunner::read_synced_policy(const MemberAssignment& assignment) {
  report_.synced_policy_batch = 0;
  if (!assignment.pool.has_revoked_addresses || (report_.role != "primary" && report_.role != "replica"))
    return;
  const json reply = process_->send_request({{"command", "synced_policy"}});
  if (reply.at("epoch") == report_.epoch.get_value())
    reply.at("policy_batch").get_to(report_.synced_policy_batch);
}

// Only a recovery from a backup brings back an address that another shard has by now. Its blocks are
// released at once, since the other shard uses their ports. Meanwhile the nodes drop its packets. The agent
// acts only if its file is not older than the shard's.
void MemberRunner::release_foreign_addresses(const MemberAssignment& assignment) {
  if (pool_epoch_ == 0 || (reloaded_epoch_ != pool_epoch_ && !is_policy_outdated(assignment)) ||
      assignment.pool.routed.contains(report_.pool))
    return;
  next_termination_ns_ = get_now_ns() + kRetryIntervalNs;
  const AddressSet addresses =
      find_foreign_addresses(*assignment.ledger, shard_, report_.group_id, report_.pool);
  if (addresses.is_empty()) return;
  // The whole file waits for etcd, and may be refused.
  if (reloaded_epoch_ != pool_epoch_ && assignment.pool.may_reload(report_.pool))
    pool_step_.run([&] { send_config("reload_pool", addresses); });
  next_pool_read_ns_ = 0;
  if (release_addresses(addresses, assignment)) return;
  throw std::runtime_error(
      fmt::format("another shard holds {}, so its connections here were ended", to_string(addresses)));
}

bool MemberRunner::release_addresses(const AddressSet& addresses, const MemberAssignment& assignment) {
  const json request = {{"command", "release_addresses"},
                        {"addresses", addresses},
                        {"file_version", assignment.file_version},
                        {"should_forward", true}};
  return process_->send_request(request, kOperationTimeoutMs).at("remaining_block_count") == 0;
}

// Each agent asks, since the primary's own may not know of the removal. The group has no quorum once the
// other two have had their answers.
bool MemberRunner::advance_removal(const MemberAssignment& assignment) {
  if (!removal_start_ns_) removal_start_ns_ = get_now_ns();
  withdrawal_ns_ = 0;
  update_routes(assignment, 0);
  read_status();
  withdrawal_ns_ = 0;
  if (!process_ || status_read_ns_ - last_quorum_ns_ >= kRemovalQuorumTimeoutNs) return true;
  bool is_released = false;
  if (last_quorum_ns_ == status_read_ns_)
    removal_step_.run([&] {
      is_released = release_addresses(AddressSet({{Ipv4Address{0}, 0}}), assignment);
    });
  if (is_released || get_now_ns() - *removal_start_ns_ < kRemovalTimeoutNs) return is_released;
  log_warning("shard {} has not released every holding in time, so its collectors may lack releases", shard_);
  return true;
}

// Only a primary applies the NAT settings, so a new one reloads too, in case the file changed during the
// takeover. The node refuses a version below that of the shard's state.
void MemberRunner::reload_settings(const MemberAssignment& assignment) {
  if (pool_epoch_ == 0 || pool_epoch_ == reloaded_epoch_ || !assignment.is_current ||
      !assignment.pool.may_reload(report_.pool)) {
    return;
  }
  if (const std::string& error = assignment.fleet->unknown_key_error; !error.empty())
    throw InputError("the stored file is for a later release; apply one without that key (" + error + ")");
  const Epoch epoch = std::exchange(pool_epoch_, {});
  report_.pool = {};
  next_reload_ns_ = get_now_ns() + kRetryIntervalNs;
  try {
    if (send_config("reload").at("is_applied") == true) reloaded_epoch_ = epoch;
  } catch (const NotPrimaryError&) {
    next_reload_ns_ = 0;  // The next primary's agent repeats it, and this node may be that one.
  }
}

}  // namespace ftnat::fleet
