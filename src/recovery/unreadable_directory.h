// Lets a node of a group start although its state directory cannot be listed, as one with an empty disk.
#pragma once

#include "recovery/file_system.h"

namespace ftnat::recovery {

// Returns `files`, unless listing them fails with a disk error. The result then has no files, and refuses
// every change until the directory is readable and has no state, as after a replacement of the disk. So it
// never mixes new files with those that this process has not loaded.
std::unique_ptr<FileSystem> hide_unreadable_directory(std::unique_ptr<FileSystem> files);

}  // namespace ftnat::recovery
