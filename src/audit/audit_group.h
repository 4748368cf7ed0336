// Which group wrote the files of a directory. Each bootstrap starts a group, which numbers its batches from
// 1, so the records of two groups must not mix. An audit directory has those of the current group, and one
// subdirectory, an archive, for each earlier one.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <vector>

#include "base/directory_owner.h"
#include "nat/policy/settings.h"

namespace ftnat::audit {

using GroupId = std::uint64_t;

// The external ports of a static mapping.
struct StaticPorts {
  Endpoint first;
  packet::Protocol protocol = packet::Protocol::kNone;
  std::uint16_t extra_port_count = 0;

  [[nodiscard]] std::uint16_t get_last_port() const { return first.port + extra_port_count; }
  auto operator<=>(const StaticPorts&) const = default;
};

struct AuditGroup {
  GroupId id = 0;
  // The external ports that are known to have had a static mapping. Its allocation may lie in a gap, and it
  // takes precedence over the block around it. A static address counts as a block.
  std::set<StaticPorts> static_ports;
  bool operator==(const AuditGroup&) const = default;
};

// `hash_key` is the policy's, which a bootstrap chooses at random and nothing changes. The ID does not reveal
// it.
AuditGroup describe_audit_group(Bytes hash_key, std::span<const nat::StaticMapping> static_mappings);

// Nothing if the directory has no valid label. Throws std::runtime_error if the label is unreadable.
std::optional<AuditGroup> read_group_label(const std::filesystem::path& directory);
void write_group_label(const std::filesystem::path& directory, const AuditGroup& group);

// The node that last recorded a running group's batches there. Nothing if the file is missing, unreadable or
// corrupt.
std::optional<DirectoryOwner> read_trail_owner(const std::filesystem::path& directory);
// Does nothing if the file has that owner.
void write_trail_owner(const std::filesystem::path& directory, const DirectoryOwner& owner);

// The audit directory itself, then its archives from the newest to the oldest.
std::vector<std::filesystem::path> list_group_directories(const std::filesystem::path& directory);
// Creates a labeled archive for a group that ended before time_ms, and returns its path.
std::filesystem::path create_archive(const std::filesystem::path& directory, const AuditGroup& group,
                                     WallTimeMs time_ms);
// The time_ms of create_archive(). Nothing if `directory` is no archive.
std::optional<WallTimeMs> parse_archive_time(const std::filesystem::path& directory);

}  // namespace ftnat::audit
