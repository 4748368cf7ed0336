#include "recovery/memory_overlay.h"

#include <utility>

#include "base/copy_bytes.h"
#include "base/memory.h"

namespace ftnat::recovery {

// It commits huge pages ahead of the writes, on several threads. Otherwise page faults would take most of the
// time to write a snapshot.
class MemoryOverlay::Contents {
 public:
  explicit Contents(std::size_t reserved_bytes) : memory_(reserved_bytes) {}

  void append(Bytes bytes) {
    constexpr std::size_t kMaxCommitAheadBytes = std::size_t{256} << 20;
    const std::size_t end_offset = size_bytes_ + bytes.size();
    if (end_offset > memory_.size()) {
      MemoryRegion larger(2 * end_offset);
      larger.prefault(end_offset);
      copy_bytes(get_bytes(), larger.data());
      memory_.swap(larger);
      committed_bytes_ = end_offset;
    }
    if (end_offset > committed_bytes_) {
      const std::size_t offset =
          std::exchange(committed_bytes_,
                        std::min(memory_.size(), end_offset + std::min(end_offset, kMaxCommitAheadBytes)));
      memory_.prefault(committed_bytes_, offset);
    }
    copy_bytes(bytes, memory_.data() + std::exchange(size_bytes_, end_offset));
  }
  [[nodiscard]] Bytes get_bytes() const { return {memory_.data(), size_bytes_}; }

 private:
  MemoryRegion memory_;
  std::size_t size_bytes_ = 0;
  std::size_t committed_bytes_ = 0;
};

class MemoryOverlay::File final : public OutputFile {
 public:
  explicit File(std::shared_ptr<Contents> contents) : contents_(std::move(contents)) {}

  void append(Bytes bytes) override { contents_->append(bytes); }
  void sync() override {}

 private:
  const std::shared_ptr<Contents> contents_;
};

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
  consume(contents->get_bytes());
}

std::unique_ptr<OutputFile> MemoryOverlay::create_file(const std::string& name) {
  if (!files_) return disk_->create_file(name);
  const auto contents = (*files_)[name] = std::make_shared<Contents>(reserved_file_bytes_);
  return std::make_unique<File>(contents);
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
