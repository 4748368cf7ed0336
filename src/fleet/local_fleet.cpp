#include "fleet/local_fleet.h"

#include <fmt/format.h>

#include "base/child_process.h"
#include "base/errors.h"
#include "base/files.h"
#include "base/logging.h"
#include "base/stop_signal.h"
#include "peer/shared_key.h"

namespace ftnat::fleet {
namespace {

constexpr std::uint32_t kPollIntervalMs = 100;
constexpr std::uint32_t kStopTimeoutMs = 70'000;

// Processes that stop in parallel.
class ProcessSet {
 public:
  explicit ProcessSet(std::filesystem::path directory) : directory_(std::move(directory)) {}
  ~ProcessSet() {
    for (auto& [name, process] : processes_) process.send_signal(SIGTERM);
    for (auto& [name, process] : processes_) process.wait_for_exit(kStopTimeoutMs);
  }

  void start_process(const std::string& name, const std::vector<std::string>& arguments) {
    const pid_t pid = processes_.try_emplace(name, arguments, get_log_path(name)).first->second.get_pid();
    replace_file(directory_ / (name + ".pid"), fmt::format("{}\n", pid));
    log_info("started {} as process {}", name, pid);
  }

  void report_exits() {
    for (auto entry = processes_.begin(); entry != processes_.end();) {
      const std::optional<int> exit_code = entry->second.wait_for_exit(0);
      if (exit_code) {
        log_warning("{} ended with exit code {}; see {}", entry->first, *exit_code,
                    get_log_path(entry->first));
      }
      entry = exit_code ? processes_.erase(entry) : std::next(entry);
    }
  }

 private:
  [[nodiscard]] std::string get_log_path(const std::string& name) const {
    return directory_ / (name + ".log");
  }

  const std::filesystem::path directory_;
  std::map<std::string, ChildProcess> processes_;
};

std::string get_peer_url(const std::string& client_url) {
  constexpr std::string_view kScheme = "http://";
  const auto endpoint =
      client_url.starts_with(kScheme) ? parse_endpoint(client_url.substr(kScheme.size())) : std::nullopt;
  if (!endpoint || endpoint->address.value >> 24 != 127 || endpoint->port == UINT16_MAX) {
    throw InputError(fmt::format(
        "`ftnat fleet up` starts etcd without TLS, so fleet.etcd_endpoints must be loopback URLs such as "
        "http://127.0.0.1:2379, found {}",
        client_url));
  }
  return fmt::format("{}{}:{}", kScheme, to_string(endpoint->address), endpoint->port + 1);
}

void start_etcd(ProcessSet& processes, const LocalSettings& local) {
  std::vector<std::string> cluster;
  for (const std::string& url : local.etcd_endpoints) {
    cluster.push_back(fmt::format("etcd-{}={}", cluster.size(), get_peer_url(url)));
  }
  for (std::size_t index = 0; index < cluster.size(); ++index) {
    const std::string name = fmt::format("etcd-{}", index);
    const std::string& url = local.etcd_endpoints[index];
    processes.start_process(
        name,
        {"etcd", "--name=" + name, "--data-dir=" + (local.data_directory / ("." + name)).string(),
         "--listen-client-urls=" + url, "--advertise-client-urls=" + url,
         "--listen-peer-urls=" + get_peer_url(url), "--initial-advertise-peer-urls=" + get_peer_url(url),
         fmt::format("--initial-cluster={}", fmt::join(cluster, ",")), "--auto-compaction-retention=1"});
  }
}

}  // namespace

void run_local_fleet(const Fleet& fleet) {
  block_stop_signals();
  const LocalSettings& local = fleet.local;
  std::filesystem::create_directories(local.data_directory);
  if (!std::filesystem::exists(local.key_file)) peer::create_shared_key_file(local.key_file);
  peer::check_key_file_mode(local.key_file);
  ProcessSet etcd_members(local.data_directory);
  start_etcd(etcd_members, local);
  ProcessSet agents(local.data_directory);
  for (const auto& [name, machine] : fleet.machines) {
    agents.start_process("agent-" + name, {get_executable_path(), "fleet", "agent", "--config", fleet.path,
                                           "--machine", name});
  }
  for (const auto& [name, shard] : fleet.shards) {
    if (shard.config.datapath.port != config::PortKind::kTunnel ||
        shard.config.gateway.port != config::PortKind::kXdp)
      continue;
    // One host's interfaces serve only one of a shard's gateways.
    agents.start_process("gateway-" + name,
                         {get_executable_path(), "fleet", "gateway", "--config", fleet.path, "--shard", name,
                          "--address", shard.config.tunnel.gateways[0]});
  }
  log_info("`ftnat fleet status --config {}` shows the fleet; Ctrl-C stops it", fleet.path.string());
  while (!wait_for_stop_signal(kPollIntervalMs)) {
    etcd_members.report_exits();
    agents.report_exits();
  }
}

}  // namespace ftnat::fleet
