#include "fleet/member_runner.h"

#include <fmt/format.h>

#include "base/clock.h"
#include "base/files.h"
#include "node/admin_client.h"

namespace ftnat {
namespace {

using nlohmann::json;

constexpr MonotonicNs kRetryIntervalNs = 1'000'000'000;
constexpr std::uint32_t kHookPollIntervalMs = 10;  // Adds to the outage of a shard that the hook steers.
constexpr std::uint32_t kOperationTimeoutMs = 10'000;
constexpr std::uint32_t kCleanStopTimeoutMs = 60'000;  // A clean stop writes a snapshot.
constexpr std::uint32_t kRetireTimeoutMs = 2000;

}  // namespace

MemberRunner::MemberRunner(const LocalSettings& local, const SharedKey& fleet_key, const std::string& shard,
                           NodeIndex index, const MemberAssignment& assignment, bool should_bootstrap)
    : local_(local),
      key_(derive_shard_key(fleet_key, shard)),
      shard_(shard),
      index_(index),
      assignment_(assignment),
      shared_report_({.id = assignment.placement.members[index].id}),
      should_bootstrap_(should_bootstrap),
      report_(shared_report_.get()),
      route_hook_(local.route_hook, shard),
      file_step_("configuration of shard " + shard),
      start_step_("node of shard " + shard),
      reload_step_("reload of shard " + shard),
      switchover_step_("switchover of shard " + shard),
      thread_(start_background_loop(local.route_hook.empty() ? local.poll_interval_ms : kHookPollIntervalMs,
                                    [this] { run_step(); })) {}

MemberRunner::~MemberRunner() { stop_node(kCleanStopTimeoutMs); }

void MemberRunner::request_stop() {
  if (!thread_.joinable()) return;
  thread_ = {};
  if (process_) process_->send_signal(SIGTERM);
}

void MemberRunner::stop_node(std::uint32_t timeout_ms) {
  request_stop();
  route_hook_.update_routes(assignment_.get().fleet->shards.at(shard_), 0);
  if (process_) process_->wait_for_exit(timeout_ms);
  process_.reset();
}

void MemberRunner::retire() {
  stop_node(kRetireTimeoutMs);
  if (config_.nodes.empty()) return;
  file_step_.run([&] {
    const std::filesystem::path retired_directory = config_.path.parent_path() / "retired";
    std::filesystem::remove_all(retired_directory);
    std::filesystem::rename(config_.nodes[index_].data_directory, retired_directory);
  });
}

void MemberRunner::run_step() {
  const MemberAssignment assignment = assignment_.get();
  const bool is_file_current = file_step_.run([&] { write_config(assignment); });
  if (is_file_current && (process_ || get_monotonic_ns() >= next_start_ns_)) {
    start_step_.run([&] { start_node(); });
  }
  read_status();
  route_hook_.update_routes(assignment.fleet->shards.at(shard_), served_epoch_);
  if (is_file_current) reload_step_.run([&] { reload_node(assignment); });
  report_.error = file_step_.get_error() + start_step_.get_error() + reload_step_.get_error();
  shared_report_.set(report_);

  if (assignment.is_current && report_.is_serving && report_.is_protected &&
      report_.epoch == assignment.placement.switchover_epoch && get_monotonic_ns() >= next_switchover_ns_) {
    const json request = {{"command", "switchover"},
                          {"target", config_.nodes[assignment.placement.switchover_target].name}};
    switchover_step_.run(
        [&] { send_admin_request(config_.nodes[index_].admin_socket, request, kOperationTimeoutMs); });
    next_switchover_ns_ = get_monotonic_ns() + kRetryIntervalNs;
  }
}

void MemberRunner::write_config(const MemberAssignment& assignment) {
  if (assignment.fleet == written_.fleet && assignment.placement.members == written_.placement.members)
    return;
  Config config = make_group_config(local_, *assignment.fleet, shard_, assignment.placement);
  const std::filesystem::path directory = config.nodes[index_].admin_socket.parent_path();
  config.path = directory / "ftnat.toml";
  const std::string text = format_config(config);
  if (config_.nodes.empty() || text != format_config(config_)) {
    std::filesystem::create_directories(config.nodes[index_].data_directory);
    replace_file(directory / config.replication.key_file, format_shared_key(key_), 0600);
    replace_file(config.path, text);
    is_reload_needed_ = true;
  }
  config_ = std::move(config);
  written_ = assignment;
}

// Throws if the node has exited.
void MemberRunner::start_node() {
  const std::filesystem::path log_path = config_.path.parent_path() / "node.log";
  if (!process_) {
    next_start_ns_ = get_monotonic_ns() + kRetryIntervalNs;
    std::vector<std::string> arguments = {get_executable_path(), "run",    "--config",
                                          config_.path,          "--node", config_.nodes[index_].name};
    if (should_bootstrap_) arguments.emplace_back("--bootstrap");
    process_.emplace(arguments, log_path);
    should_bootstrap_ = false;
    is_reload_needed_ = false;
    report_.generation = written_.placement.get_generation();
    spdlog::info("started member {} of shard {} as process {}", report_.id, shard_, process_->get_pid());
  } else if (const std::optional<int> exit_code = process_->wait_for_exit(0)) {
    process_.reset();
    throw std::runtime_error(fmt::format("exit code {}; see {}", *exit_code, log_path.string()));
  }
}

void MemberRunner::read_status() {
  const json status = process_
                          ? try_get_node_status(config_.nodes[index_].admin_socket).value_or(json::object())
                          : json::object();
  report_.role = status.value("role", process_ ? "unresponsive" : "stopped");
  report_.epoch = status.value("epoch", Epoch{0});
  report_.is_serving = status.value("is_serving", false);
  report_.is_protected = status.value("is_protected", false);
  report_.is_peer_caught_up = {};
  for (const json& peer : status.value("peers", json::array())) {
    report_.is_peer_caught_up[find_node(config_, peer.value("name", ""))] = peer.value("is_caught_up", false);
  }
  if (report_.role != "primary") served_epoch_ = 0;
  if (report_.is_serving) served_epoch_ = report_.epoch;
}

// Only a primary applies the NAT settings, so a new one reloads too, in case the file changed during the
// takeover. It does not while etcd is unreachable: its file might undo a newer change.
void MemberRunner::reload_node(const MemberAssignment& assignment) {
  if (!process_) return;
  const bool is_new_primary = report_.is_serving && assignment.is_current && report_.epoch != reloaded_epoch_;
  if (is_reload_needed_ || is_new_primary) {
    send_admin_request(config_.nodes[index_].admin_socket, {{"command", "reload"}}, kOperationTimeoutMs);
    is_reload_needed_ = false;
    reloaded_epoch_ = served_epoch_;
  }
  report_.generation = written_.placement.get_generation();
}

}  // namespace ftnat
