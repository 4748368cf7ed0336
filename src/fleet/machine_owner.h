// Ties an agent's directory to one machine. A name can pass to new hardware with another host, and the old
// machine, if it returns, must then not report or run members under that name.
#pragma once

#include "base/background_loop.h"
#include "fleet/agent_environment.h"

namespace ftnat::fleet {

constexpr std::string_view kMachineOwnerName = ".owner.json";  // In an agent's directory.

class MachineOwner {
 public:
  // A directory without a valid owner file has the host that local_fleet gives `machine`.
  MachineOwner(AgentEnvironment& environment, const Fleet& local_fleet, const std::string& machine);

  // Returns why this is not the machine that `fleet`, the file in force, has under its name, or "". Adopts
  // another host that is an address of this machine. Throws std::runtime_error if that host cannot be
  // resolved.
  std::string check_host(const Fleet& fleet);

 private:
  AgentEnvironment& environment_;
  const std::string machine_;
  const std::filesystem::path path_;
  std::string host_;
  std::string saved_host_;  // In the owner file.
  RetriedStep save_step_{"write of the directory's owner"};
  DiskTask save_task_ = environment_.create_disk_task();
};

}  // namespace ftnat::fleet
