// The connection records of a fleet's retired members. A shard's directory on a machine has the data
// directory of its member, and retired/, retired-1/ and so on for its earlier ones (fleet/member_config.h).
#pragma once

#include <cstdint>
#include <filesystem>

namespace ftnat::audit {

// The size of the retired members' files. An unreadable directory counts as 0.
std::uint64_t count_retired_record_bytes(const std::filesystem::path& shard_directory);
// The same for every shard of a machine.
std::uint64_t count_machine_retired_record_bytes(const std::filesystem::path& machine_directory);

// Moves each retired file that has a batch which `directory` lacks into `directory`. A file that cannot be
// moved is logged and skipped. Throws std::system_error if `directory` is unreadable or cannot be synced.
void adopt_retired_records(const std::filesystem::path& shard_directory,
                           const std::filesystem::path& directory);

}  // namespace ftnat::audit
