#include "bench/group/local_group.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <csignal>
#include <ctime>
#include <deque>
#include <fstream>

#include "admin/admin_client.h"
#include "base/clock.h"
#include "base/files.h"
#include "base/threads.h"
#include "peer/shared_key.h"

namespace ftnat::bench {
namespace {

constexpr std::uint32_t kStatusTimeoutMs = 500;
constexpr std::uint32_t kStopTimeoutMs = 120'000;  // A clean stop writes the whole state to disk.
constexpr std::uint64_t kMaxReplayLagBytes = 1 << 20;
constexpr MonotonicNs kProtectionTimeoutNs = 300 * kSecondNs;
constexpr std::size_t kQuotedLogLineCount = 20;

std::filesystem::path get_log_path(const config::Config& config, NodeIndex node) {
  return config.path.parent_path() / (config.nodes[node].name + ".log");
}

std::string read_last_lines(const std::filesystem::path& path) {
  std::deque<std::string> lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    lines.push_back("  " + line);
    if (lines.size() > kQuotedLogLineCount) lines.pop_front();
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

}  // namespace

std::filesystem::path get_fault_control_path(const config::Config& config, NodeIndex node) {
  return config.datapath.ring_file.parent_path() / (config.nodes[node].name + ".faults");
}

LocalGroup::LocalGroup(config::Config config, DpdkSwitch* dpdk_switch)
    : config_(std::move(config)),
      dpdk_switch_(dpdk_switch),
      monitor_(get_node_count(), [this](NodeIndex node) { return read_status(node); }) {
  replace_file(config_.path, config::format_config(config_));
  if (!exists(config_.replication.key_file)) peer::create_shared_key_file(config_.replication.key_file);
  for (NodeIndex node = 0; node < get_node_count(); ++node) {
    controls_.push_back(map_fault_control(get_fault_control_path(config_, node)));
  }
}

LocalGroup::~LocalGroup() {
  for (NodeIndex node = 0; dpdk_switch_ != nullptr && node < get_node_count(); ++node)
    dpdk_switch_->disconnect_node(node);
}

void LocalGroup::bootstrap_nodes() {
  if (config_.datapath.port == config::PortKind::kTunnel) gateway_.start_process();
  for (NodeIndex node = 0; node < get_node_count(); ++node) start_node(node, /*is_bootstrap=*/true);
}

void LocalGroup::wait_until_protected() {
  const MonotonicNs start = get_monotonic_ns();
  // A warm-up opens connections far faster than a workload, and leaves a hot replica seconds behind.
  const auto has_replayed = [this] {
    for (NodeIndex node = 0; config_.replication.standby == config::Standby::kHot && node < get_node_count();
         ++node) {
      const auto status = monitor_.get_status(node);
      if (status && status->replay_debt_bytes > kMaxReplayLagBytes) return false;
    }
    return true;
  };
  while (!monitor_.is_protected(start) || !has_replayed()) {
    check_processes();
    if (get_monotonic_ns() > start + kProtectionTimeoutNs) {
      throw std::runtime_error("the group did not become protected" + monitor_.describe_nodes());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

void LocalGroup::start_node(NodeIndex node, bool is_bootstrap) {
  std::vector<std::string> arguments = {get_executable_path(), kNodeCommand, "--config",
                                        config_.path,          "--node",     config_.nodes[node].name};
  if (is_bootstrap) arguments.emplace_back("--bootstrap");
  if (dpdk_switch_ != nullptr) dpdk_switch_->connect_node(node);
  const std::scoped_lock lock(mutex_);
  if (!programs_[node].empty()) arguments[0] = programs_[node];
  processes_[node] = std::make_unique<ChildProcess>(arguments, get_log_path(config_, node));
  is_running_[node] = true;
}

void LocalGroup::set_program(NodeIndex node, std::string path) {
  const std::scoped_lock lock(mutex_);
  programs_[node] = std::move(path);
}

void LocalGroup::suspend_node(NodeIndex node) {
  // A process stops once the thread that got the signal runs. The link thread has the shortest wait for a
  // CPU.
  if (const pid_t pid = get_pid(node)) ::tgkill(pid, get_control(node).observations.link_thread_id, SIGSTOP);
  signal_node(node, SIGSTOP);
  is_running_[node] = false;
  monitor_.invalidate_status(node);
}

void LocalGroup::wait_until_suspended(NodeIndex node) {
  siginfo_t information;
  ::waitid(P_PID, get_pid(node), &information, WSTOPPED | WEXITED | WNOWAIT);
  is_running_[node] = false;
  monitor_.invalidate_status(node);
}

void LocalGroup::resume_node(NodeIndex node) {
  signal_node(node, SIGCONT);
  is_running_[node] = true;
}

void LocalGroup::kill_node(NodeIndex node) {
  // The kernel frees a process's memory on the CPU of its last thread, which may be the new primary's. A
  // machine that crashed would not use it.
  pin_process(get_pid(node), config_.nodes[node].service_cpus);
  if (dpdk_switch_ != nullptr) dpdk_switch_->disconnect_node(node);
  take_process(node).reset();
  record_exit(node);
}

void LocalGroup::record_exit(NodeIndex node) {
  is_running_[node] = false;
  get_control(node).observations.record_primary_epoch(0);
  monitor_.invalidate_status(node);
}

void LocalGroup::stop_nodes(const std::vector<NodeIndex>& nodes) {
  std::array<std::unique_ptr<ChildProcess>, kGroupSize> processes;
  for (const NodeIndex node : nodes) {
    processes[node] = take_process(node);
    if (processes[node]) processes[node]->send_signal(SIGTERM);
  }
  for (const NodeIndex node : nodes) {
    if (!processes[node]) continue;
    if (dpdk_switch_ != nullptr) disconnect_stopping_node(node, *processes[node]);
    const std::optional<int> exit_code = processes[node]->wait_for_exit(kStopTimeoutMs);
    record_exit(node);
    if (exit_code != 0) throw make_exit_error(node, exit_code ? *exit_code : processes[node]->stop(0));
  }
}

// The node forwards until it has stopped, and then waits for this.
void LocalGroup::disconnect_stopping_node(NodeIndex node, ChildProcess& process) {
  std::atomic<bool>& is_waiting = get_control(node).is_waiting_for_disconnection;
  const MonotonicNs deadline_ns = get_monotonic_ns() + convert_ms_to_ns(kStopTimeoutMs);
  while (!is_waiting && !process.wait_for_exit(1) && get_monotonic_ns() < deadline_ns) continue;
  dpdk_switch_->disconnect_node(node);
  is_waiting = false;
}

void LocalGroup::check_processes() {
  gateway_.check_process();
  const std::scoped_lock lock(mutex_);
  for (NodeIndex node = 0; node < get_node_count(); ++node) {
    if (!processes_[node]) continue;
    if (const auto exit_code = processes_[node]->wait_for_exit(0)) throw make_exit_error(node, *exit_code);
  }
}

std::optional<NodeIndex> LocalGroup::find_primary() const {
  std::optional<NodeIndex> primary;
  Epoch max_epoch = 0;
  for (NodeIndex node = 0; node < get_node_count(); ++node) {
    const Epoch epoch = get_control(node).observations.get_primary_epoch();
    if (epoch <= max_epoch) continue;
    max_epoch = epoch;
    primary = node;
  }
  return primary && is_running_[*primary] ? primary : std::nullopt;
}

std::vector<RoleChange> LocalGroup::list_role_changes() const {
  std::vector<RoleChange> changes;
  for (NodeIndex node = 0; node < get_node_count(); ++node)
    std::ranges::copy(get_control(node).observations.list_role_changes(node), std::back_inserter(changes));
  std::ranges::stable_sort(changes, {}, &RoleChange::time_ns);
  return changes;
}

pid_t LocalGroup::get_pid(NodeIndex node) const {
  const std::scoped_lock lock(mutex_);
  return processes_[node] ? processes_[node]->get_pid() : 0;
}

std::optional<ProcessStatus> LocalGroup::read_status(NodeIndex node) const {
  const pid_t pid = get_pid(node);
  clockid_t cpu_clock = 0;
  timespec cpu_time{};
  if (pid == 0 || ::clock_getcpuclockid(pid, &cpu_clock) != 0 || ::clock_gettime(cpu_clock, &cpu_time) != 0) {
    return std::nullopt;
  }
  auto status = admin::try_get_node_status(config_.nodes[node].admin_socket, kStatusTimeoutMs);
  if (!status || status->pid != pid) return std::nullopt;
  return ProcessStatus{std::move(*status),
                       static_cast<double>(cpu_time.tv_sec) + static_cast<double>(cpu_time.tv_nsec) / 1e9,
                       get_control(node).observations.get_burst_durations(config_.datapath.worker_count)};
}

void LocalGroup::signal_node(NodeIndex node, int signal_number) {
  const std::scoped_lock lock(mutex_);
  if (processes_[node]) processes_[node]->send_signal(signal_number);
}

std::unique_ptr<ChildProcess> LocalGroup::take_process(NodeIndex node) {
  const std::scoped_lock lock(mutex_);
  return std::move(processes_[node]);
}

std::runtime_error LocalGroup::make_exit_error(NodeIndex node, int exit_code) const {
  return std::runtime_error(fmt::format("node {} ended with exit code {}. Its last output:\n{}",
                                        config_.nodes[node].name, exit_code,
                                        read_last_lines(get_log_path(config_, node))));
}

}  // namespace ftnat::bench
