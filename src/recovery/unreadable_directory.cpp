#include "recovery/unreadable_directory.h"

#include <atomic>

#include "base/logging.h"
#include "recovery/state_files.h"

namespace ftnat::recovery {
namespace {

class UnreadableDirectory final : public FileSystem {
 public:
  UnreadableDirectory(std::unique_ptr<FileSystem> disk, std::string error)
      : disk_(std::move(disk)), error_(std::move(error)) {}

  std::vector<std::string> list_files() override {
    return is_hidden_ ? std::vector<std::string>() : disk_->list_files();
  }
  void read_file(const std::string& name, const std::function<void(Bytes)>& consume) override {
    get_empty_disk().read_file(name, consume);
  }
  std::string read_file_identity(const std::string& name) override {
    return get_empty_disk().read_file_identity(name);
  }
  std::unique_ptr<OutputFile> create_file(const std::string& name) override {
    return get_empty_disk().create_file(name);
  }
  void rename_file(const std::string& name, const std::string& new_name) override {
    get_empty_disk().rename_file(name, new_name);
  }
  void remove_files(std::span<const std::string> names) override { get_empty_disk().remove_files(names); }
  bool is_file_replaced(const std::string& name) override { return disk_->is_file_replaced(name); }
  std::string get_listing_error() override { return is_hidden_ ? error_ : ""; }
  bool is_hanging() override { return disk_->is_hanging(); }
  ReserveStatus reserve_space(std::uint64_t size_bytes) override {
    return is_hidden_ ? ReserveStatus() : disk_->reserve_space(size_bytes);
  }

 private:
  // Throws until the directory has been found empty once.
  FileSystem& get_empty_disk() {
    if (is_hidden_ && !list_state_files(*disk_).empty()) {
      throw std::system_error(EIO, std::generic_category(),
                              "state/ was unreadable at the start and has files now; restart the node");
    }
    is_hidden_ = false;
    return *disk_;
  }

  const std::unique_ptr<FileSystem> disk_;
  const std::string error_;
  std::atomic<bool> is_hidden_{true};
};

}  // namespace

std::unique_ptr<FileSystem> hide_unreadable_directory(std::unique_ptr<FileSystem> files,
                                                      const std::function<void(FileSystem&)>& check_files) {
  try {
    check_files(*files);
    files->list_files();
    return files;
  } catch (const std::system_error& error) {
    if (!is_unwritable_disk_error(error)) throw;
    log_error("{}; starting without the saved state", error.what());
    return std::make_unique<UnreadableDirectory>(std::move(files), error.what());
  }
}

}  // namespace ftnat::recovery
