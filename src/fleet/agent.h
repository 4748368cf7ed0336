// The process on each machine. It runs the members placed there, reports on them, and is a candidate for the
// controller. It keeps the last desired state on disk, so it needs etcd only to learn of changes.
#pragma once

#include "fleet/supervisor.h"

namespace ftnat::fleet {

class Agent {
 public:
  // Starts the members of the stored placement. `environment` and local_fleet outlive the agent, and the
  // machine's directory exists.
  Agent(AgentEnvironment& environment, const Fleet& local_fleet, const std::string& machine);

  // Starts and retires members, and returns the milliseconds until the next call. Throws InputError if the
  // machine has members of another fleet, or another machine has taken its name.
  std::uint32_t run_step();
  // Stops the nodes cleanly, and reports that. No step may follow.
  void stop_members();

  // Any thread may call these three, which are the inputs of start_shard_catalog().
  [[nodiscard]] bool is_current() const { return instructions_.get().is_current; }
  [[nodiscard]] bool was_in_other_fleet() const { return instructions_.get().was_in_other_fleet; }
  [[nodiscard]] WallTimeMs get_clock_lead_ms() const { return clock_lead_ms_.get(); }

 private:
  const Clock& clock_;
  const LocalSettings& local_;
  const std::filesystem::path directory_;
  Supervisor supervisor_;
  EtcdSession session_;  // Belongs to etcd_loop_ until that has ended.
  SharedValue<Instructions> instructions_;
  SharedValue<AgentReport> report_;
  SharedValue<WallTimeMs> clock_lead_ms_;
  std::unique_ptr<StepLoop> etcd_loop_;
};

// Returns after SIGTERM or SIGINT, once the nodes have stopped. The nodes are killed if the agent is.
void run_agent(const Fleet& local_fleet, const std::string& machine);

}  // namespace ftnat::fleet
