#include "node/run_node.h"

#include <sys/stat.h>

#include <future>

#include "admin/admin_commands.h"
#include "admin/admin_server.h"
#include "api/api_server.h"
#include "base/logging.h"
#include "base/logging/service_logger.h"
#include "base/program_pages.h"
#include "base/service_manager.h"
#include "base/stop_signal.h"
#include "config/host_check.h"
#include "metrics/metrics.h"
#include "node/announced_prefixes.h"
#include "node/fallback_config.h"
#include "node/node.h"
#include "node/supersession_marker.h"
#include "port/pool_thread.h"
#include "recovery/state_copy.h"

namespace ftnat::node {
namespace {

constexpr std::int64_t kMinLoggedLinkDelayMs = 20;
constexpr std::uint32_t kSupervisionIntervalMs = 100;
// A load can wait for a hanging disk without limit, so a stop signal ends it after this time.
constexpr MonotonicNs kLoadStopTimeoutNs = 2 * kSecondNs;

// Commits the memory of the addresses and subscribers that a replayed reload has added. That can take
// seconds, so replay, for which a takeover waits, does not.
void prefault_added_addresses(const Node& node, std::weak_ptr<const nat::Policy>& last_policy) {
  const nat::NatState& state = node.get_state();
  const auto policy = state.share_policy();
  if (!policy || policy == last_policy.lock()) return;
  state.prefault_tables(*policy);
  last_policy = policy;
}

// What the traffic port already has.
struct PortPolicy {
  std::weak_ptr<const nat::Policy> policy;
  bool has_exemptions = false;
};

void refresh_traffic_port(Node& node, PortPolicy& last_policy) {
  const port::TrafficPort& port = node.get_port();
  const std::shared_ptr<const nat::Policy> policy = node.get_state().share_policy();
  if (!policy) return;
  const nat::NatSettings& settings = policy->get_data().settings;
  const bool has_exemptions =
      !settings.exempt_destinations.empty() || node.get_state().has_exempt_connections();
  if (last_policy.policy.lock() == policy && last_policy.has_exemptions == has_exemptions) return;
  last_policy = {policy, has_exemptions};
  const AddressSet pool = policy->collect_pool_addresses();
  const AddressSet inside = policy->collect_inside_addresses();
  port.set_inside_addresses(inside);
  port.set_nat64(settings.nat64.prefix, settings.nat64.inside_prefixes);
  port.set_mtus({settings.inside_mtu, settings.outside_mtu});
  port.set_announced_prefixes(list_announced_prefixes(settings, pool, inside, has_exemptions));
  if (!pool.is_empty()) port.set_pool(pool);
}

// Logs changes of role and protection until a stop signal, and repeats open_admin_socket(). Returns true if
// it ends earlier, because the node must load its disk.
bool supervise_node(Node& node, admin::AdminCommands& commands, FallbackConfig& fallback,
                    const std::function<void()>& open_admin_socket) {
  std::string last_description;
  std::weak_ptr<const nat::Policy> prefaulted_policy;
  std::uint64_t history_id = node.get_member_status().history.get_id();
  while (!wait_for_stop_signal(kSupervisionIntervalMs)) {
    group::MemberStatus status = node.get_member_status();
    if (status.role == group::Role::kSuperseded) throw std::runtime_error(status.reason);
    node.check_group_requirements(status.role);
    node.start_backfill_if_due(status.role);
    fallback.watch_node(node, status, commands.get_nodes());
    if (node.get_port().lacks_gateway() && std::exchange(status.is_protected, false))
      status.reason = metrics::kMissingGatewayReason;
    const std::string description =
        fmt::format("{} in epoch {}, {}", group::get_role_name(status.role), status.epoch,
                    status.is_protected ? "protected" : "not protected: " + status.reason);
    if (std::exchange(last_description, description) != description) log_info("{}", description);
    if (const log::History& history = status.history;
        std::exchange(history_id, history.get_id()) != history.get_id() && history.automatic_count != 0) {
      log_warning("the group has recovered automatically from batch {} of epoch {}; later changes are lost",
                  history.recoveries[0].origin.batch, history.recoveries[0].origin.epoch);
    }
    // Meanwhile its heartbeats tell the peers, and the command gets its reply.
    if (status.must_load_disk) return !wait_for_stop_signal(kSupervisionIntervalMs);
    const std::int64_t delay_ms = convert_to_whole_ms(node.take_longest_link_iteration_ns());
    if (delay_ms > kMinLoggedLinkDelayMs) {
      log_warning("the link thread was delayed for {} ms; give it a CPU of its own", delay_ms);
    }
    node.get_port().refresh_port();
    prefault_added_addresses(node, prefaulted_policy);
    open_admin_socket();
  }
  return false;
}

bool have_same_device(const std::filesystem::path& first, const std::filesystem::path& second) {
  struct stat first_status {};
  struct stat second_status {};
  return stat(first.c_str(), &first_status) == 0 && stat(second.c_str(), &second_status) == 0 &&
         first_status.st_dev == second_status.st_dev;
}

// Returns true if the node must start again, to load its disk. `config` then has the reloaded peer addresses
// and no limit that is settled, and `options` has the last foreign addresses. Sets has_joined once the start
// is over.
bool run_incarnation(FallbackConfig& fallback, NodeOptions& options, bool& has_joined) {
  const NodeIndex self = fallback.get_index();
  config::Config& config = fallback.get_config();
  config::check_node_may_run(config, self);
  std::jthread stop_watchdog = start_stop_watchdog(kLoadStopTimeoutNs);
  Node node(config, self, options);
  if (!options.agent_socket.empty()) node.set_foreign_addresses(options.foreign_addresses);
  // Destroyed after the admin servers, whose last request may still set them.
  const std::shared_ptr<void> foreign_guard(nullptr, [&](void* /*unused*/) {
    options.foreign_addresses = *node.get_state().foreign_addresses.get_addresses();
  });
  PortPolicy last_policy;
  std::jthread pool_thread;  // Runs during the stop too.
  // It outlives the handover, which must not wait for the disk of its socket file.
  std::optional<admin::AdminServer> admin;
  bool must_load_disk = false;
  try {
    admin::AdminCommands commands(node, /*is_fleet_member=*/!options.agent_socket.empty());
    const std::shared_ptr<void> admin_guard(nullptr, [&](void* /*unused*/) {
      if (admin) admin->stop_serving();
    });
    std::optional<admin::AdminServer> agent_server;
    std::optional<metrics::MetricsServer> metrics;
    std::unique_ptr<api::HttpsServer> api_server;
    // The node joins only once its sockets are open, so that a failure to open one leaves its clean stop
    // unused. Requests wait for the join, and fail if the task is destroyed first.
    std::packaged_task<void()> join_group(
        [&] { node.join_group(options.bootstrap && !fallback.is_using_copy()); });
    const std::shared_future<void> join_result = join_group.get_future();
    const auto handle_request = [&commands, join_result](const auto&... arguments) {
      join_result.get();
      return commands.handle_request(arguments...);
    };
    // By default the socket is in the data directory, and an unwritable disk must not keep the node down.
    bool has_socket_error = false;
    const auto open_admin_socket = [&] {
      if (admin) return;
      try {
        const std::filesystem::path& path = config.nodes[self].admin_socket;
        if (node.is_disk_hanging() && have_same_device(path.parent_path(), config.nodes[self].data_directory))
          throw std::system_error(EIO, std::generic_category(), "the disk of " + path.string() + " hangs");
        admin.emplace(path, handle_request);
      } catch (const std::system_error& error) {
        if (std::exchange(has_socket_error, true)) return;
        if (!recovery::is_unwritable_disk_error(error)) throw;
        log_error("{}; the node runs without its admin socket until the disk is writable", error.what());
      }
    };
    open_admin_socket();
    if (!options.agent_socket.empty()) agent_server.emplace(options.agent_socket, handle_request);
    api_server = api::start_api_server(config, self, handle_request);
    if (const std::string& address = config.nodes[self].metrics_address; !address.empty()) {
      metrics.emplace(
          address,
          [&commands, join_result] {
            join_result.get();
            return commands.get_status();
          },
          config.telemetry.shard);
    }
    stop_watchdog = {};  // The join removes the clean stop.
    join_group();
    join_result.get();
    has_joined = true;
    commands.start_polling_peers();
    pool_thread = port::start_pool_thread(node.get_port(), [&] { refresh_traffic_port(node, last_policy); });
    const std::shared_ptr<void> nodes_guard(nullptr,
                                            [&, was_using_copy = fallback.is_using_copy()](void* /*unused*/) {
                                              if (fallback.is_using_copy() != was_using_copy) return;
                                              config.nodes = commands.get_nodes();
                                              if (commands.is_limit_settled()) config.nat.max_connections = 0;
                                            });
    const std::shared_ptr<void> stop_guard(nullptr, [&](void* /*unused*/) { commands.begin_stop(); });
    if (options.agent_socket.empty()) report_service_started();  // Otherwise the agent is the service.
    must_load_disk = supervise_node(node, commands, fallback, open_admin_socket);
    if (must_load_disk && !node.get_member_status().must_stop_cleanly) return true;
    options.is_successor = false;  // Only a voter or a recovery makes a node load its disk.
  } catch (const std::runtime_error&) {
    node.stop();
    throw;
  }
  node.stop();
  return must_load_disk;
}

// The file's nat.max_connections may be a change that waits for a reload, and must not keep the node out of
// its group. Throws InputError if this machine lacks the memory.
void enlarge_tables(config::Config& config, const recovery::TableTooSmallError& error) {
  FTNAT_ASSERT(error.required_capacity > config.layout.max_connections);
  config.layout.max_connections = error.required_capacity;
  try {
    config::check_memory(config);
  } catch (const InputError& memory_error) {
    throw InputError(fmt::format("{}, but {}", error.what(), memory_error.what()));
  }
  log_warning("{}; starting again with a table of {} connections", error.what(), error.required_capacity);
}

}  // namespace

void run_node(const config::Config& config, NodeIndex self, const NodeOptions& options) {
  block_stop_signals();
  block_hangup_signal();
  install_service_logger(config.nodes[self].name);
  lock_program_pages();
  pin_process(getpid(), config.nodes[self].service_cpus);  // The logger's thread too.
  configure_thread("ftnat", config.nodes[self].service_cpus);
  FallbackConfig fallback(config, self, /*is_fleet_member=*/!options.agent_socket.empty());
  NodeOptions running_options = options;
  for (bool must_start = true; must_start;) {
    bool has_joined = false;
    try {
      must_start = run_incarnation(fallback, running_options, has_joined);
    } catch (const recovery::TableTooSmallError& error) {
      enlarge_tables(fallback.get_config(), error);
    } catch (const OtherConfigError&) {
      continue;
    } catch (const nat::FormatLevelError&) {
      throw;
    } catch (const SupersededError&) {
      throw;
    } catch (const InputError& error) {
      if (!fallback.handle_start_error(error)) throw;
    } catch (const std::runtime_error& error) {
      if (has_joined || !fallback.handle_start_error(error)) throw;
    }
  }
  fallback.handle_clean_stop();
}

}  // namespace ftnat::node
