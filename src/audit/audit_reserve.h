// The reserve: a preallocated file in the audit directory, for the records that a full disk has refused.
//
// The writer appends blocks to it, and links it into the directory once for each branch, as that branch's
// journal. Sealing a journal replaces its link, so the reserve never gives up its space. It is empty again
// once no journal is linked to it. Any thread may call its functions, which throw std::system_error.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>

#include "audit/audit_file.h"

namespace ftnat::audit {

class AuditReserve {
 public:
  AuditReserve(const std::filesystem::path& directory, std::size_t size_bytes)
      : path_(directory / "reserve"), size_bytes_(size_bytes) {}

  // Raises the target size from size_bytes to that of the trail's `files`, up to what the writer can queue.
  void adapt_to_trail(const std::vector<AuditFile>& files);
  // Grows the file toward its target size, and erases the records of journals that have been sealed.
  void maintain_file();
  // Appends those of `blocks` that fit, and calls select_directory(index) before it links the journal of
  // blocks[index], which returns its group. Each block has one span. Sets is_stored[index] once that block is
  // in a journal.
  void store_blocks(std::span<const AuditBlock* const> blocks,
                    const std::function<GroupId(std::size_t)>& select_directory,
                    std::vector<bool>& is_stored);
  // Whether `blocks` would leave a quarter of the file free, which is for a stop.
  bool has_room_for(std::span<const AuditBlock* const> blocks);
  // repair_audit_file(), while no block is appended.
  void seal_journal(const std::filesystem::path& path);

 private:
  [[nodiscard]] bool is_linked() const { return std::filesystem::hard_link_count(path_) > 1; }
  // The caller holds mutex_.
  std::size_t find_end_offset();

  const std::filesystem::path path_;
  const std::size_t size_bytes_;
  std::mutex mutex_;
  std::size_t trail_bytes_ = 0;
  std::optional<std::size_t> end_offset_;              // Of the last store_blocks().
  std::map<Epoch, std::filesystem::path> link_paths_;  // By branch ID. They may have been sealed since.
};

}  // namespace ftnat::audit
