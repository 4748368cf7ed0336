// The one directory that a DiskStore uses. The simulator injects its own. Failures throw std::system_error.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "base/types.h"

namespace ftnat::recovery {

class OutputFile {
 public:
  virtual ~OutputFile() = default;
  virtual void append(Bytes bytes) = 0;
  // Makes everything appended so far durable.
  virtual void sync() = 0;
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;
  virtual std::vector<std::string> list_files() = 0;
  // Calls consume() with the file's whole contents, which it first makes durable.
  virtual void read_file(const std::string& name, const std::function<void(Bytes)>& consume) = 0;
  // These three change the directory durably. create_file() replaces an existing file.
  virtual std::unique_ptr<OutputFile> create_file(const std::string& name) = 0;
  virtual void rename_file(const std::string& name, const std::string& new_name) = 0;
  virtual void remove_files(std::span<const std::string> names) = 0;
  // Keeps up to size_bytes of the disk allocated, less if it is nearly full; 0 frees them. A disk that cannot
  // fill up needs none.
  virtual void reserve_space(std::size_t /*size_bytes*/) {}
};

// Creates `directory`, readable only by its owner, if it is missing.
std::unique_ptr<FileSystem> open_directory(const std::filesystem::path& directory);

}  // namespace ftnat::recovery
