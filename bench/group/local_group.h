// The nodes of one group as processes on this machine.
#pragma once

#include "base/child_process.h"
#include "bench/dpdk/dpdk_switch.h"
#include "bench/faults/fault_control.h"
#include "bench/group/group_monitor.h"
#include "bench/tunnel/gateway_process.h"
#include "config/config.h"

namespace ftnat::bench {

// The hidden subcommand that runs a node with fault injection: --config FILE --node NAME [--bootstrap].
constexpr const char* kNodeCommand = "bench-node";

// A node's FaultControl is in NAME.faults, beside the ring file, so that a store never waits for a disk. Its
// output is in NAME.log, beside the configuration file.
std::filesystem::path get_fault_control_path(const config::Config& config, NodeIndex node);

// Any thread may call any method. The destructor kills the nodes.
class LocalGroup {
 public:
  // Writes config.path and the key file. Starts no node. dpdk_switch, which the DPDK port needs, outlives the
  // group.
  explicit LocalGroup(config::Config config, DpdkSwitch* dpdk_switch = nullptr);
  ~LocalGroup();

  // Starts every node with --bootstrap, and the gateway if they use the tunnel.
  void bootstrap_nodes();
  // Throws std::runtime_error if a node ends, or after five minutes.
  void wait_until_protected();
  // Starts a node that is not running.
  void start_node(NodeIndex node, bool is_bootstrap = false);
  // For the node's later starts. Empty: this program.
  void set_program(NodeIndex node, std::string path);
  // SIGSTOP: the node's sockets stay open, so its peers see only silence.
  void suspend_node(NodeIndex node);
  // For a node that is about to stop itself: a SIGCONT before its SIGSTOP would be lost.
  void wait_until_suspended(NodeIndex node);
  void resume_node(NodeIndex node);
  // SIGKILL, or a clean stop with SIGTERM. Each returns once the processes have ended.
  void kill_node(NodeIndex node);
  void stop_nodes(const std::vector<NodeIndex>& nodes);
  // Throws std::runtime_error with the end of its output if a node has ended by itself.
  void check_processes();

  [[nodiscard]] const config::Config& get_config() const { return config_; }
  [[nodiscard]] NodeIndex get_node_count() const { return config_.nodes.size(); }
  // The primary at this instant, by the nodes' last heartbeats. Empty during an election.
  [[nodiscard]] std::optional<NodeIndex> find_primary() const;
  // In order of time.
  [[nodiscard]] std::vector<RoleChange> list_role_changes() const;
  // 0 if the node is not running.
  [[nodiscard]] pid_t get_pid(NodeIndex node) const;
  [[nodiscard]] FaultControl& get_control(NodeIndex node) const { return *controls_[node]; }
  GatewayProcess& get_gateway() { return gateway_; }
  GroupMonitor& get_monitor() { return monitor_; }

 private:
  [[nodiscard]] std::optional<ProcessStatus> read_status(NodeIndex node) const;
  void disconnect_stopping_node(NodeIndex node, ChildProcess& process);
  void record_exit(NodeIndex node);
  void signal_node(NodeIndex node, int signal_number);
  std::unique_ptr<ChildProcess> take_process(NodeIndex node);
  [[nodiscard]] std::runtime_error make_exit_error(NodeIndex node, int exit_code) const;

  config::Config config_;
  DpdkSwitch* const dpdk_switch_;
  GatewayProcess gateway_{config_.path};
  std::vector<std::shared_ptr<FaultControl>> controls_;
  mutable std::mutex mutex_;  // Guards processes_ and programs_.
  std::array<std::string, kGroupSize> programs_;
  std::array<std::unique_ptr<ChildProcess>, kGroupSize> processes_;
  std::array<std::atomic<bool>, kGroupSize> is_running_{};  // Started, and not suspended.
  GroupMonitor monitor_;
};

}  // namespace ftnat::bench
