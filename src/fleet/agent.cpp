#include "fleet/agent.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/errors.h"
#include "base/logging/service_logger.h"
#include "base/service_manager.h"
#include "base/stop_signal.h"
#include "fleet/fleet_file.h"
#include "fleet/removed_shard_exporter.h"
#include "fleet/shard_catalog.h"

namespace ftnat::fleet {

Agent::Agent(AgentEnvironment& environment, const Fleet& local_fleet, const std::string& machine)
    : clock_(environment),
      local_(local_fleet.local),
      directory_(local_.data_directory / machine),
      supervisor_(environment, local_, machine),
      // No shard name starts with a dot.
      session_(environment, local_fleet, machine, directory_ / kDesiredStateName),
      instructions_(session_.get_instructions()),
      report_(supervisor_.follow_instructions(instructions_.get())),
      etcd_loop_(environment.start_loop([this] {
        session_.run_step(report_.get());
        instructions_.set(session_.get_instructions());
        return session_.get_instructions().get_poll_interval_ms(local_, clock_.get_monotonic_ns());
      })) {}

std::uint32_t Agent::run_step() {
  const Instructions instructions = instructions_.get();
  if (!instructions.replacement_error.empty()) throw InputError(instructions.replacement_error);
  if (instructions.has_members_of_other_fleet) {
    throw InputError(
        fmt::format("{} has members of another fleet than the one in etcd; correct fleet.etcd_endpoints "
                    "and fleet.name, or move that directory away to join this fleet",
                    directory_.string()));
  }
  report_.set(supervisor_.follow_instructions(instructions));
  clock_lead_ms_.set(supervisor_.get_clock_lead_ms());
  return instructions.get_poll_interval_ms(local_, clock_.get_monotonic_ns()) / 2;
}

void Agent::stop_members() {
  etcd_loop_->request_stop();
  supervisor_.stop_members();
  etcd_loop_.reset();
  session_.write_last_report();
}

void run_agent(const Fleet& local_fleet, const std::string& machine) {
  block_stop_signals();
  block_hangup_signal();
  install_service_logger("agent");
  get_machine(local_fleet, machine);
  load_fleet_keys(local_fleet.local);  // A bad key leaves no directory behind.
  const std::filesystem::path directory = local_fleet.local.data_directory / machine;
  std::filesystem::create_directories(directory);
  const FileDescriptor lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw InputError(fmt::format("another agent is running in {}", directory.string()));
  }

  const RemovedShardExportThread export_thread(directory);
  SystemAgentEnvironment environment;
  Agent agent(environment, local_fleet, machine);
  const std::jthread catalog_thread = start_shard_catalog(
      local_fleet, directory, [&] { return agent.is_current(); }, [&] { return agent.was_in_other_fleet(); },
      [&] { return agent.get_clock_lead_ms(); });
  report_service_started();
  while (!wait_for_stop_signal(agent.run_step())) {
  }
  agent.stop_members();
}

}  // namespace ftnat::fleet
