// Runs the real agents of a fleet on one thread, in simulated time, against MemoryEtcd and GroupModel. Their
// files are real.
#pragma once

#include <list>

#include "fleet/agent.h"
#include "fleet/fleet_file.h"
#include "fleet/status.h"
#include "tests/base/manual_clock.h"
#include "tests/base/test_support.h"
#include "tests/fleet/group_model.h"
#include "tests/fleet/memory_etcd.h"

namespace ftnat::fleet {

struct HookCall {
  MonotonicNs time_ns = 0;
  std::string machine;
  std::string action;
  Epoch epoch = 0;
};

class SimulatedFleet {
 public:
  // Starts machines m0, m1 and so on, whose hosts have the same names, with the shard s0. `settings` is TOML
  // with dotted keys.
  explicit SimulatedFleet(int machine_count, const std::string& settings = "");
  ~SimulatedFleet();

  void run_for(MonotonicNs duration_ns);
  // Returns the elapsed time. Throws std::runtime_error after 60 s.
  MonotonicNs run_until(const std::function<bool()>& condition);
  void run_until_protected();

  // Stores the file without s0.
  void remove_shard();
  void store_file(const std::string& text, FileUse use = FileUse::kNew);
  // local_text is the machine's own file. By default it has that of get_local_fleet().
  void start_agent(const std::string& machine, const std::string& local_text = "");
  void stop_agent(const std::string& machine);
  // The agent and its nodes end at once.
  void crash_machine(const std::string& machine);

  [[nodiscard]] MonotonicNs get_now_ns() const { return clock_.now_ns; }
  Fleet& get_local_fleet() { return fleet_; }
  MemoryEtcd& get_etcd() { return etcd_; }
  FleetStore& get_store() { return store_; }
  GroupModel& get_group() { return group_; }
  // Empty if no node serves.
  [[nodiscard]] std::string get_primary_machine() const;

  std::string added_host;  // Each machine takes it for an address of its own.
  bool is_hook_failing = false;
  bool do_nodes_exit_at_start = false;
  std::vector<HookCall> hook_calls;
  std::vector<MonotonicNs> node_start_times_ns;
  std::vector<std::string> last_node_options;

 private:
  class MachineEnvironment;
  class ScheduledLoop;
  struct RunningAgent {
    std::unique_ptr<MachineEnvironment> environment;
    std::unique_ptr<Agent> agent;
    std::unique_ptr<StepLoop> loop;
  };

  // Runs the next due step, or advances the time to end_ns.
  void run_next_step(MonotonicNs end_ns);

  const TemporaryDirectory directory_;
  Fleet fleet_;
  std::list<Fleet> local_fleets_;
  ManualClock clock_;
  MemoryEtcd etcd_{clock_};
  const bool is_operator_connected_ = true;
  FleetStore store_{fleet_, etcd_.connect(is_operator_connected_)};
  GroupModel group_;
  std::list<ScheduledLoop*> loops_;
  std::map<std::string, RunningAgent> agents_;
};

}  // namespace ftnat::fleet
