#include "fleet/stranded_records.h"

#include <fcntl.h>

#include "audit/retired_records.h"

namespace ftnat::fleet {
namespace {

// An empty file in a shard's directory: a member has taken over the retired records there.
constexpr std::string_view kAdoptionMarkerName = "records-adopted";
constexpr MonotonicNs kScanRetryIntervalNs = 10 * kSecondNs;

// Writes the markers of adopted_shards, and returns the stranded shards.
std::set<std::string> scan_shard_directories(const std::filesystem::path& agent_directory,
                                             const std::set<std::string>& adopted_shards) {
  std::set<std::string> shards;
  for (const auto& entry : std::filesystem::directory_iterator(agent_directory)) {
    const std::filesystem::path marker = entry.path() / kAdoptionMarkerName;
    const std::string shard = entry.path().filename();
    if (std::error_code error; std::filesystem::exists(marker, error) || error) continue;
    if (adopted_shards.contains(shard)) {
      open_file(marker, O_WRONLY | O_CREAT, 0644);
    } else if (audit::count_retired_record_bytes(entry.path()) != 0) {
      shards.insert(shard);
    }
  }
  return shards;
}

}  // namespace

std::set<std::string> StrandedRecordFinder::find_shards(const MachineReport& members,
                                                        nat::FormatLevel format_level) {
  if (format_level == 0) {
    is_scan_due_ = true;
    return {};
  }
  is_scan_due_ |= members.size() < std::exchange(member_count_, members.size());  // One has been retired.
  for (const auto& [shard, member] : members) {
    // The member of a move that is cancelled never votes, and its peers may have copied nothing.
    if (member.role == "replica" || member.role == "primary")
      is_scan_due_ |= adopted_shards_.insert(shard).second;
  }
  if (is_scan_due_ && environment_.get_monotonic_ns() >= next_scan_ns_) {
    const auto shards = disk_task_.run_query([directory = agent_directory_, adopted = adopted_shards_] {
      return scan_shard_directories(directory, adopted);
    });
    is_scan_due_ = !shards;
    if (shards) stranded_shards_ = *shards;
    if (!shards) next_scan_ns_ = environment_.get_monotonic_ns() + kScanRetryIntervalNs;
  }
  std::set<std::string> shards = stranded_shards_;
  std::erase_if(shards, [&](const std::string& shard) {
    return members.contains(shard) || adopted_shards_.contains(shard);
  });
  return shards;
}

}  // namespace ftnat::fleet
