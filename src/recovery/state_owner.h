// The file state/owner.json, which names the directory's owner and tells the original directory from a copy.
//
// The file contains its own FileSystem::read_file_identity(), which no copy of it has. Each start and each
// snapshot replace it, so an earlier version that is written back in place has the wrong identity too.
// A volume that is rolled back as a whole keeps every identity; only the peers and the fence expose that.
#pragma once

#include "base/directory_owner.h"
#include "recovery/file_system.h"

namespace ftnat::recovery {

// Directories of earlier format versions have no owner file, and count as originals.
constexpr std::uint16_t kFirstVersionWithOwner = 5;

struct StateOwner {
  std::optional<DirectoryOwner> owner;  // Empty if the file is missing, unreadable or corrupt.
  bool has_file = false;
  bool is_original = false;  // The file is the one that a node wrote there.
};

StateOwner read_state_owner(FileSystem& files);
// Replaces the file atomically and durably, and sets its file_identity.
void write_state_owner(FileSystem& files, DirectoryOwner owner);

}  // namespace ftnat::recovery
