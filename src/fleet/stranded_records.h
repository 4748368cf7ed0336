// Finds the shards whose connection records may be only in a machine's retired/ directories.
//
// A member of release 0.5.0 sends no records to its peers, so a round of drains can leave a shard without
// them. The controller then moves a member to this machine. That one takes the files over, and its peers copy
// them (audit/retired_records.h).
#pragma once

#include <set>

#include "fleet/agent_environment.h"
#include "fleet/state.h"

namespace ftnat::fleet {

class StrandedRecordFinder {
 public:
  StrandedRecordFinder(AgentEnvironment& environment, std::filesystem::path agent_directory)
      : environment_(environment), agent_directory_(std::move(agent_directory)) {}

  // Omits the shards of `members`, which are this machine's. It finds none at format level 0, where a
  // member's peers may be unable to copy from it.
  std::set<std::string> find_shards(const MachineReport& members, nat::FormatLevel format_level);

 private:
  AgentEnvironment& environment_;
  const std::filesystem::path agent_directory_;
  DiskTask disk_task_ = environment_.create_disk_task();
  std::set<std::string> stranded_shards_;
  std::set<std::string> adopted_shards_;  // A member of each has voted here since the agent's start.
  std::size_t member_count_ = 0;
  bool is_scan_due_ = true;
  MonotonicNs next_scan_ns_ = 0;
};

}  // namespace ftnat::fleet
