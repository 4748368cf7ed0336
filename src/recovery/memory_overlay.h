// A directory whose changes can be kept in memory for a while, so that the files of an older format can be
// migrated and loaded although their disk is read-only, or without waiting for it.
#pragma once

#include <map>
#include <optional>

#include "recovery/file_system.h"

namespace ftnat::recovery {

// Only one thread may change it from begin_overlay() until discard_overlay().
class MemoryOverlay final : public FileSystem {
 public:
  explicit MemoryOverlay(std::unique_ptr<FileSystem> disk) : disk_(std::move(disk)) {}

  // Each file reserves address space for max_file_bytes, so that it is not copied as it grows.
  void begin_overlay(std::size_t max_file_bytes = 0) {
    files_.emplace();
    reserved_file_bytes_ = max_file_bytes;
  }
  void discard_overlay() { files_.reset(); }

  std::vector<std::string> list_files() override;
  void read_file(const std::string& name, const std::function<void(Bytes)>& consume) override;
  void read_file_range(const std::string& name, std::size_t offset, std::size_t max_bytes,
                       const std::function<void(Bytes)>& consume) override {
    files_ ? FileSystem::read_file_range(name, offset, max_bytes, consume)
           : disk_->read_file_range(name, offset, max_bytes, consume);
  }
  std::size_t read_file_into(const std::string& name, std::size_t offset, std::size_t max_bytes,
                             const std::shared_ptr<MemoryRegion>& buffer) override {
    return files_ ? FileSystem::read_file_into(name, offset, max_bytes, buffer)
                  : disk_->read_file_into(name, offset, max_bytes, buffer);
  }
  std::string read_file_identity(const std::string& name) override {
    return files_ && files_->contains(name) ? "memory" : disk_->read_file_identity(name);
  }
  std::unique_ptr<OutputFile> create_file(const std::string& name) override;
  // In an overlay, `name` must have been created in it.
  void rename_file(const std::string& name, const std::string& new_name) override;
  void remove_files(std::span<const std::string> names) override;
  bool is_file_replaced(const std::string& name) override { return !files_ && disk_->is_file_replaced(name); }
  std::string get_listing_error() override { return disk_->get_listing_error(); }
  bool is_hanging() override { return disk_->is_hanging(); }
  ReserveStatus reserve_space(std::uint64_t size_bytes) override {
    return files_ ? ReserveStatus() : disk_->reserve_space(size_bytes);
  }

 private:
  class Contents;
  class File;

  const std::unique_ptr<FileSystem> disk_;
  std::size_t reserved_file_bytes_ = 0;
  // By name. Null for a removed file.
  std::optional<std::map<std::string, std::shared_ptr<Contents>>> files_;
};

}  // namespace ftnat::recovery
