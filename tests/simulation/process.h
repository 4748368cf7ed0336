// One simulated `ftnat run`: real NodeComponents over a simulated clock, network, port and disk.
#pragma once

#include "node/node_components.h"
#include "tests/simulation/observed_host.h"
#include "tests/simulation/simulated_audit.h"
#include "tests/simulation/simulated_network.h"
#include "tests/simulation/simulated_port.h"
#include "tests/simulation/task_runner.h"

namespace ftnat::simulation {

class Process : public std::enable_shared_from_this<Process> {
 public:
  using Refusal = std::optional<std::string>;

  // Loads the machine's disk and joins the group.
  Process(World& world, NodeIndex self, bool bootstrap);
  ~Process() { runner_.finish_threads(); }

  void receive_frame(test::ByteVector frame, std::size_t worker_index);
  // See CountChecker.
  void count_transmission(std::uint64_t count);
  // The counts of the last duration_ns may be lost.
  void allow_count_loss(MonotonicNs duration_ns);

  // The operator's commands.
  // Has the link task call `function`.
  void post_to_member(std::function<void(group::Member&)> function);
  // These three run the world until the link task has answered, so no event may call them.
  Refusal call_member(const std::function<Refusal(group::Member&)>& request);
  Refusal request_switchover(std::optional<NodeIndex> target);
  Refusal request_recover();
  void stop_cleanly();
  // Starts a reload. on_end() gets the error, or nothing once the settings are in effect.
  void change_settings(nat::NatSettings settings, std::function<void(Refusal)> on_end);
  // The same for `ftnat mapping`, with --end-connections.
  void change_port_forwards(primary::PortForwardEdit edit, std::function<void(Refusal)> on_end);
  // The same for `ftnat connections --end`.
  void terminate_connection(packet::FlowKey key, std::function<void(Refusal)> on_end);

  // Faults. A fault "at any step" takes effect at one of the next calls of reach_fault_point().
  void crash();
  void crash_at_any_step();
  void pause(MonotonicNs duration_ns) { runner_.stall_threads("", duration_ns); }
  void pause_at_any_step(MonotonicNs duration_ns);
  // Blocks the tasks whose names start with `prefix`, wherever they are.
  void stall_tasks(std::string_view prefix, MonotonicNs duration_ns);
  // The same, from one of the next fault points of such a task until duration_ns from now.
  void stall_tasks_at_any_step(std::string prefix, MonotonicNs duration_ns);
  // For duration_ns, no write returns.
  void stall_disk(MonotonicNs duration_ns) { disk_resume_ns_ = world_.scheduler.get_time_ns() + duration_ns; }
  // For duration_ns, failure_percent of the writes fail with error_number.
  void fail_disk(int error_number, std::uint32_t failure_percent, MonotonicNs duration_ns);
  // Called at each clock reading, lock, unlock, send, receive, transmit and disk write. The thread may be
  // preempted here.
  void reach_fault_point();

  [[nodiscard]] bool is_paused() const { return runner_.is_paused(); }
  [[nodiscard]] bool has_exited() const { return runner_.has_exited(); }
  [[nodiscard]] bool has_stop_signal() const { return has_stop_signal_; }
  // Then its peers see none of its connections close.
  [[nodiscard]] bool has_lost_power() const { return has_lost_power_; }
  [[nodiscard]] NodeIndex get_node() const { return self_; }
  [[nodiscard]] const SimulatedClock& get_clock() const { return clock_; }
  [[nodiscard]] TaskRunner& get_runner() { return runner_; }
  [[nodiscard]] SimulatedNetwork& get_network() { return *network_; }
  [[nodiscard]] SimulatedPort& get_port() { return *port_; }
  [[nodiscard]] MemoryDisk& get_disk() { return disk_; }
  [[nodiscard]] const group::RunRecord* get_run_record() const { return run_record_.get(); }
  [[nodiscard]] SimulatedAudit& get_audit() { return audit_; }
  [[nodiscard]] ObservedHost& get_host() { return *host_; }
  [[nodiscard]] node::NodeComponents& get_components() { return *components_; }
  [[nodiscard]] const group::Member& get_member() const { return *components_->member; }
  [[nodiscard]] group::MemberStatus get_status() const { return get_member().get_status(); }
  // Of the state. No other thread runs meanwhile.
  std::uint64_t compute_digest();
  [[nodiscard]] std::string describe() const;

 private:
  struct PendingFault {
    std::string thread_prefix;
    std::uint64_t skipped_point_count = 0;
    std::function<void()> inject;
  };
  struct DiskFailure {
    int error_number = 0;
    std::uint32_t percent = 0;
    MonotonicNs end_ns = 0;
  };

  void create_components();
  void start_operation(std::function<std::future<void>()> submit, std::function<void(Refusal)> on_end);
  void add_pending_fault(std::string thread_prefix, std::function<void()> inject);
  void begin_disk_write(bool is_sync);
  void handle_thread_switch();
  void run_periodic_work();
  void save_and_exit();

  World& world_;
  NodeIndex self_;
  SimulatedClock clock_;
  TaskRunner runner_;
  std::vector<PendingFault> pending_faults_;
  DiskFailure disk_failure_;
  MonotonicNs disk_resume_ns_ = 0;
  MonotonicNs replay_resume_ns_ = 0;
  bool has_lost_power_ = false;
  bool is_computing_digest_ = false;
  bool has_stop_signal_ = false;
  bool is_restarting_ = false;  // For MemberStatus::must_stop_cleanly.
  bool is_stopping_ = false;
  std::string traced_state_;
  std::vector<MonotonicNs> count_times_ns_;  // Of the counts whose loss is not allowed.
  std::shared_ptr<group::RunRecord> run_record_ = world_.machines[self_].run_record;
  MemoryDisk disk_;
  SimulatedAudit audit_;
  std::shared_ptr<SimulatedPort> port_;
  SimulatedNetwork* network_ = nullptr;  // clock_exchange_ owns it.
  std::optional<peer::ClockExchange> clock_exchange_;
  std::unique_ptr<ObservedHost> host_;
  std::unique_ptr<node::NodeComponents> components_;
};

}  // namespace ftnat::simulation
