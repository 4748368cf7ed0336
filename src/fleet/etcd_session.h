// The agent's exchange with etcd. It blocks while etcd is down, so it runs in a loop of its own.
#pragma once

#include "base/background_loop.h"
#include "fleet/agent_environment.h"
#include "fleet/controller.h"
#include "fleet/machine_owner.h"

namespace ftnat::fleet {

// A crash during a move stops its shard until the agents have rolled the move back, in about eight polls.
constexpr std::uint32_t kMovePollIntervalMs = 10;

// What the etcd loop hands to the agent's step.
struct Instructions {
  std::shared_ptr<const DesiredState> desired;
  std::string ledger_digest;  // Empty while the copy on disk is older than `desired`.
  bool is_current = false;
  bool has_members_of_other_fleet = false;
  std::string replacement_error;  // Why the agent must exit, as when another machine has taken its name.
  bool was_in_other_fleet = false;
  MonotonicNs fast_poll_end_ns = 0;

  [[nodiscard]] std::uint32_t get_poll_interval_ms(const LocalSettings& local, MonotonicNs now_ns) const {
    return now_ns < fast_poll_end_ns ? kMovePollIntervalMs : local.poll_interval_ms;
  }
};

class EtcdSession {
 public:
  EtcdSession(AgentEnvironment& environment, const Fleet& local_fleet, std::string machine,
              const std::filesystem::path& cache_path);

  void run_step(const AgentReport& report);

  // Once the members have stopped, since the previous report would outlast them by machine_timeout_s.
  void write_last_report();

  [[nodiscard]] const Instructions& get_instructions() const { return instructions_; }

 private:
  // A round reads every machine's report, so only a failing move gets more than one in poll_interval_ms.
  void run_round(const AgentReport& report);

  // Precedes the first write to etcd.
  void join_fleet();

  // FleetStore::refresh(), which also ends the agent if its release lacks the fleet's format level.
  bool read_desired_state();

  // Reads etcd, and returns whether this machine still has its name there.
  bool refresh_store();

  void publish_report(const AgentReport& report);

  void renew_lease();

  void adopt_desired_state();

  AgentEnvironment& environment_;
  const Fleet& local_fleet_;
  const std::string machine_;
  const std::filesystem::path cache_path_;
  FleetStore store_;
  MachineOwner owner_{environment_, local_fleet_, machine_};
  RetriedStep step_{"exchange with etcd"};
  RetriedStep save_step_{"copy of the desired state"};
  DiskTask save_task_ = environment_.create_disk_task();
  DiskTask archive_task_ = environment_.create_disk_task();
  std::uint64_t desired_version_ = 0;  // Counts the changes of instructions_.desired.
  Instructions instructions_;
  bool has_joined_ = false;
  bool has_refused_write_ =
      false;  // A report's write has failed directly after a renewal, and none has succeeded since.
  bool is_adopted_ = false;  // instructions_ has the store's desired state.
  MonotonicNs next_renewal_ns_ = 0;
  MonotonicNs next_round_ns_ = 0;
  std::optional<AgentReport> written_report_;
  std::optional<ControllerTerm> term_;
  ControllerTimers timers_;
};

}  // namespace ftnat::fleet
