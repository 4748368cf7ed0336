// A data directory in memory. A crash leaves a DiskImage. To assign an earlier one is to roll back a volume,
// which keeps the files' identities; copy_files() makes a backup, which does not.
#pragma once

#include <fmt/format.h>

#include <atomic>
#include <map>
#include <optional>

#include "recovery/file_system.h"
#include "tests/simulation/scheduler.h"

namespace ftnat::simulation {

struct DiskFile {
  std::vector<std::uint8_t> bytes;
  std::size_t synced_bytes = 0;
  bool is_readable = true;
  std::uint64_t inode = 0;
  bool operator==(const DiskFile&) const = default;
};
using DiskImage = std::map<std::string, DiskFile>;

inline std::uint64_t allocate_inode() {
  static std::atomic<std::uint64_t> last_inode;
  return ++last_inode;
}

inline DiskImage copy_files(DiskImage image) {
  for (auto& [name, file] : image) file.inode = allocate_inode();
  return image;
}

class MemoryDisk final : public recovery::FileSystem {
 public:
  // before_write(is_sync) runs before each change, and may take the image of a crash.
  MemoryDisk(DiskImage image, std::function<void(bool)> before_write)
      : image_(std::move(image)), before_write_(std::move(before_write)) {}

  // What a power loss leaves: any part of the bytes that were not synced.
  DiskImage create_crash_image(Scheduler& scheduler) const {
    DiskImage image = image_;
    for (auto& [name, file] : image) {
      file.synced_bytes += scheduler.draw_below(file.bytes.size() - file.synced_bytes + 1);
      file.bytes.resize(file.synced_bytes);
    }
    return image;
  }
  // Another program takes all free space, and leaves the directory a reserve of reserve_bytes.
  void fill_disk(std::uint64_t reserve_bytes) { capacity_bytes_ = count_used_bytes() + reserve_bytes; }
  void free_disk() { capacity_bytes_.reset(); }

  recovery::ReserveStatus reserve_space(std::uint64_t /*size_bytes*/) override {
    if (!capacity_bytes_) return {};
    return {*capacity_bytes_ - count_used_bytes(), true};
  }
  std::vector<std::string> list_files() override {
    std::vector<std::string> names;
    for (const auto& [name, file] : image_) names.push_back(name);
    return names;
  }
  void read_file(const std::string& name, const std::function<void(Bytes)>& consume) override {
    if (!image_.contains(name)) throw std::system_error(ENOENT, std::generic_category(), name);
    if (!image_.at(name).is_readable) throw std::system_error(EACCES, std::generic_category(), name);
    consume(image_.at(name).bytes);
  }
  std::string read_file_identity(const std::string& name) override {
    return fmt::format("{:016x}", image_.at(name).inode);
  }
  std::unique_ptr<recovery::OutputFile> create_file(const std::string& name) override {
    before_write_(false);
    image_[name] = {.inode = allocate_inode()};
    return std::make_unique<Output>(*this, name);
  }
  void rename_file(const std::string& name, const std::string& new_name) override {
    before_write_(false);
    image_[new_name] = std::move(image_.extract(name).mapped());
  }
  void remove_files(std::span<const std::string> names) override {
    for (const std::string& name : names) {
      before_write_(false);
      image_.erase(name);
    }
  }

 private:
  class Output final : public recovery::OutputFile {
   public:
    Output(MemoryDisk& disk, std::string name) : disk_(disk), name_(std::move(name)) {}
    void append(Bytes bytes) override {
      disk_.before_write_(false);
      if (disk_.capacity_bytes_ && disk_.count_used_bytes() + bytes.size() > *disk_.capacity_bytes_)
        throw std::system_error(ENOSPC, std::generic_category(), "write");
      std::ranges::copy(bytes, std::back_inserter(disk_.image_.at(name_).bytes));
    }
    void sync() override {
      disk_.before_write_(true);
      DiskFile& file = disk_.image_.at(name_);
      file.synced_bytes = file.bytes.size();
    }

   private:
    MemoryDisk& disk_;
    std::string name_;
  };

  [[nodiscard]] std::uint64_t count_used_bytes() const {
    std::uint64_t size_bytes = 0;
    for (const auto& [name, file] : image_) size_bytes += file.bytes.size();
    return size_bytes;
  }

  DiskImage image_;
  std::optional<std::uint64_t> capacity_bytes_;
  std::function<void(bool)> before_write_;
};

}  // namespace ftnat::simulation
