// A state that a newer snapshot has superseded, and whose files stay because the audit trail could not store
// the records of its log. The file `retained-<sequence>` marks one, and holds its audit cursor. The state is
// what a start would have loaded before the snapshots from that sequence on.
#pragma once

#include <charconv>
#include <optional>

#include "base/errors.h"
#include "recovery/state_files.h"

namespace ftnat::recovery {

constexpr std::string_view kRetentionMarkerPrefix = "retained-";

// Empty if `name` is no such marker.
inline std::optional<std::uint64_t> parse_retention_marker(std::string_view name) {
  if (!name.starts_with(kRetentionMarkerPrefix)) return std::nullopt;
  std::uint64_t sequence = 0;
  const auto result = std::from_chars(name.begin() + kRetentionMarkerPrefix.size(), name.end(), sequence);
  return result.ec == std::errc() && result.ptr == name.end() ? std::optional(sequence) : std::nullopt;
}

// A read-only view of `files` as the state directory of one retained state.
class RetainedStateView final : public FileSystem {
 public:
  RetainedStateView(FileSystem& files, std::string marker_name, std::uint64_t end_sequence)
      : files_(files), marker_name_(std::move(marker_name)), end_sequence_(end_sequence) {}

  std::vector<std::string> list_files() override {
    std::vector<std::string> names{kAuditCursorName};
    for (const StateFile& file : list_state_files(files_)) {
      if (file.is_log || file.sequence < end_sequence_) names.push_back(file.name);
    }
    return names;
  }
  void read_file(const std::string& name, const std::function<void(Bytes)>& consume) override {
    files_.read_file(name == kAuditCursorName ? marker_name_ : name, consume);
  }
  // Only for snapshots and logs.
  std::size_t read_file_into(const std::string& name, std::size_t offset, std::size_t max_bytes,
                             const std::shared_ptr<MemoryRegion>& buffer) override {
    return files_.read_file_into(name, offset, max_bytes, buffer);
  }
  std::string read_file_identity(const std::string& name) override { return files_.read_file_identity(name); }
  std::unique_ptr<OutputFile> create_file(const std::string& /*name*/) override { refuse_write(); }
  void rename_file(const std::string& /*name*/, const std::string& /*new_name*/) override { refuse_write(); }
  void remove_files(std::span<const std::string> /*names*/) override { refuse_write(); }

 private:
  [[noreturn]] static void refuse_write() {
    throw std::system_error(std::make_error_code(std::errc::read_only_file_system), "a retained state");
  }

  FileSystem& files_;
  const std::string marker_name_;
  const std::uint64_t end_sequence_;
};

}  // namespace ftnat::recovery
