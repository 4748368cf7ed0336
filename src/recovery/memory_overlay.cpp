#include "recovery/memory_overlay.h"

#include <utility>

namespace ftnat::recovery {
namespace {

class OverlayFile final : public OutputFile {
 public:
  explicit OverlayFile(std::shared_ptr<std::vector<std::uint8_t>> contents)
      : contents_(std::move(contents)) {}

  void append(Bytes bytes) override { contents_->insert(contents_->end(), bytes.begin(), bytes.end()); }
  void sync() override {}

 private:
  const std::shared_ptr<std::vector<std::uint8_t>> contents_;
};

}  // namespace

std::vector<std::string> MemoryOverlay::list_files() {
  std::vector<std::string> names = disk_->list_files();
  if (!files_) return names;
  for (const auto& [name, contents] : *files_) {
    std::erase(names, name);
    if (contents) names.push_back(name);
  }
  return names;
}

void MemoryOverlay::read_file(const std::string& name, const std::function<void(Bytes)>& consume) {
  if (!files_ || !files_->contains(name)) return disk_->read_file(name, consume);
  const auto contents = files_->at(name);
  if (!contents) throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory), name);
  consume(*contents);
}

std::unique_ptr<OutputFile> MemoryOverlay::create_file(const std::string& name) {
  if (!files_) return disk_->create_file(name);
  const auto contents = (*files_)[name] = std::make_shared<std::vector<std::uint8_t>>();
  contents->reserve(reserved_file_bytes_);
  return std::make_unique<OverlayFile>(contents);
}

void MemoryOverlay::rename_file(const std::string& name, const std::string& new_name) {
  if (!files_) return disk_->rename_file(name, new_name);
  (*files_)[new_name] = std::exchange(files_->at(name), nullptr);
}

void MemoryOverlay::remove_files(std::span<const std::string> names) {
  if (!files_) return disk_->remove_files(names);
  for (const std::string& name : names) (*files_)[name] = nullptr;
}

}  // namespace ftnat::recovery
