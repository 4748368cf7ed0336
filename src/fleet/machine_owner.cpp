#include "fleet/machine_owner.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "base/logging.h"
#include "fleet/checked_json.h"
#include "fleet/fleet_file.h"

namespace ftnat::fleet {
namespace {

constexpr std::size_t kMaxOwnerBytes = 4096;

// Empty if the file is missing or invalid.
std::string read_owner_host(const std::filesystem::path& path) try {
  if (!std::filesystem::exists(path)) return "";
  return parse_checked_json(read_input_file(path, kMaxOwnerBytes)).at("host");
} catch (const std::exception& error) {
  log_warning("ignoring {}: {}", path.string(), error.what());
  return "";
}

}  // namespace

MachineOwner::MachineOwner(AgentEnvironment& environment, const Fleet& local_fleet,
                           const std::string& machine)
    : environment_(environment),
      machine_(machine),
      path_(local_fleet.local.data_directory / machine / kMachineOwnerName),
      saved_host_(read_owner_host(path_)) {
  host_ = saved_host_.empty() ? get_machine(local_fleet, machine).host : saved_host_;
}

std::string MachineOwner::check_host(const Fleet& fleet) {
  const auto machine = fleet.machines.find(machine_);
  if (machine == fleet.machines.end()) return "";
  const std::string& host = machine->second.host;
  if (host != host_ && !environment_.is_own_host(host)) {
    return fmt::format(
        "machine {0} has the host {1} in etcd, and this machine is {2}, so another machine has taken its "
        "name; if {1} "
        "does reach this one, set that host in the local file, and remove {3}",
        machine_, host, host_, path_.string());
  }
  host_ = host;
  if (saved_host_ == host_) return "";
  save_step_.run([&] {
    const std::string text = format_checked_json({{"machine", machine_}, {"host", host_}});
    save_task_.run_operation(std::hash<std::string>()(text),
                             [path = path_, text] { replace_file(path, text); });
    saved_host_ = host_;
  });
  return "";
}

}  // namespace ftnat::fleet
