#include "fleet/other_fleet_archive.h"

#include <fmt/format.h>

#include "base/logging.h"
#include "fleet/shard_catalog.h"

namespace ftnat::fleet {

void archive_other_fleet(const std::filesystem::path& agent_directory, const DesiredState& desired) {
  const std::string id =
      compute_text_digest(fmt::format("{} {} {} {}", desired.fleet->text, desired.file_version,
                                      desired.placement.last_member_id, desired.ledger.compute_digest()));
  const std::filesystem::path archive =
      agent_directory / fmt::format("{}{:.12}", kOtherFleetPrefix, id) / agent_directory.filename();
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(agent_directory)) {
    std::error_code error;  // Only root can read lost+found.
    if (std::filesystem::exists(entry.path() / "ftnat.toml", error)) paths.push_back(entry.path());
  }
  paths.push_back(agent_directory / kShardCatalogName);
  paths.push_back(agent_directory / kDesiredStateName);  // Last, so that a restarted agent continues.
  std::filesystem::create_directories(archive);
  for (const std::filesystem::path& path : paths) {
    if (std::filesystem::exists(path)) std::filesystem::rename(path, archive / path.filename());
  }
  log_warning("moved the data of another fleet to {}", archive.string());
}

}  // namespace ftnat::fleet
