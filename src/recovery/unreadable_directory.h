// Lets a node of a group start although its state directory cannot be listed or its reads hang, as one with
// an empty disk.
#pragma once

#include "recovery/file_system.h"

namespace ftnat::recovery {

// Calls check_files(), which reads every file. Returns `files`, unless listing them fails with a disk error,
// as it does while a read hangs. The result then has no files, and refuses every change until the directory
// is readable and has no state, as after a replacement of the disk. So it never mixes new files with those
// that this process has not loaded.
std::unique_ptr<FileSystem> hide_unreadable_directory(
    std::unique_ptr<FileSystem> files,
    const std::function<void(FileSystem&)>& check_files = [](FileSystem&) {});

}  // namespace ftnat::recovery
