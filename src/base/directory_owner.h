// Whose a durable directory is. A node writes it to owner.json in state/ and in audit/, and nothing infers
// it from the other files (docs/internals/disk-format.md).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace ftnat {

constexpr const char* kOwnerFileName = "owner.json";

// One [[node]] table of the configuration.
struct NodeName {
  std::string name;
  std::string address;  // "host:port".
  bool operator==(const NodeName&) const = default;
};

struct DirectoryOwner {
  std::string key_id;  // A hash of the group's shared key. Empty without replication.
  std::vector<NodeName> nodes;
  NodeIndex self = 0;  // An index of `nodes`.
  // These two are only in state/.
  std::uint64_t group_id = 0;  // log::History::group_id.
  std::string file_identity;   // FileSystem::read_file_identity() of the owner file when it was written.

  std::vector<std::string> accepted_key_ids;  // Of accepted_key_files.

  // Whether both have keys, and none in common.
  [[nodiscard]] bool has_other_key(const DirectoryOwner& other) const;
  bool operator==(const DirectoryOwner&) const = default;
};

std::string encode_directory_owner(const DirectoryOwner& owner);
// Returns nothing if `text` is corrupt.
std::optional<DirectoryOwner> decode_directory_owner(std::string_view text);

}  // namespace ftnat
