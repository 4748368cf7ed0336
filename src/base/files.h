// Whole-file reads and writes.
#pragma once

#include <filesystem>
#include <string>

#include "base/file_descriptor.h"
#include "base/types.h"

namespace ftnat {

// Opens with O_CLOEXEC added to `flags`. Throws std::system_error that names the path.
FileDescriptor open_file(const std::filesystem::path& path, int flags, unsigned mode = 0644);

// Writes all of `data` at the file's offset, or throws std::system_error that names `path`.
void write_all(const FileDescriptor& file, Bytes data, const std::filesystem::path& path);

// Reads a file that the user named. Throws InputError if it is unreadable or longer than max_bytes.
std::string read_input_file(const std::filesystem::path& path, std::size_t max_bytes);

// Replaces the file atomically and durably.
void replace_file(const std::filesystem::path& path, std::string_view contents, unsigned mode = 0644);

}  // namespace ftnat
