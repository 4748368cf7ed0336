#include "audit/audit_reserve.h"

#include <fcntl.h>

#include <set>

#include "base/errors.h"
#include "base/files.h"

namespace ftnat::audit {
namespace {

// On a nearly full disk, the reserve takes one part in so many of the free space. A snapshot needs the rest.
constexpr std::size_t kFreeSpaceDivisor = 8;
// 2^22 records in 2^16 blocks take 135 MiB.
constexpr std::size_t kMaxReserveBytes = std::size_t{144} << 20;

}  // namespace

void AuditReserve::adapt_to_trail(const std::vector<AuditFile>& files) {
  std::size_t trail_bytes = 0;
  for (auto file = files.begin(); file != files.end() && trail_bytes < kMaxReserveBytes && size_bytes_ != 0;
       ++file) {
    std::error_code error;
    const std::size_t file_bytes = std::filesystem::file_size(file->path, error);
    if (!error && file->is_sealed) trail_bytes += file_bytes;
  }
  const std::scoped_lock lock(mutex_);
  trail_bytes_ = std::min(trail_bytes, kMaxReserveBytes);
}

void AuditReserve::maintain_file() {
  const std::scoped_lock lock(mutex_);
  const std::size_t file_bytes = std::filesystem::exists(path_) ? std::filesystem::file_size(path_) : 0;
  // Records must not outlive their retention here.
  if (const std::size_t used_bytes = file_bytes == 0 || is_linked() ? 0 : find_journal_end(path_))
    write_all(open_file(path_, O_WRONLY), std::vector<std::uint8_t>(used_bytes), path_);
  const std::size_t free_bytes = std::filesystem::space(path_.parent_path()).available + file_bytes;
  const std::size_t max_bytes =
      std::max(free_bytes / kFreeSpaceDivisor, free_bytes >= 2 * size_bytes_ ? size_bytes_ : 0);
  const std::size_t target_bytes = std::min(std::max(size_bytes_, trail_bytes_), max_bytes);
  if (file_bytes >= target_bytes) return;
  if (const int error = posix_fallocate(open_file(path_, O_WRONLY | O_CREAT, 0640).get(), 0,
                                        static_cast<off_t>(target_bytes)))
    throw std::system_error(error, std::generic_category(), "cannot allocate " + path_.string());
}

std::size_t AuditReserve::find_end_offset() {
  if (!is_linked()) return 0;
  return end_offset_ ? *end_offset_ : find_journal_end(path_);
}

bool AuditReserve::has_room_for(std::span<const AuditBlock* const> blocks) {
  const std::scoped_lock lock(mutex_);
  std::size_t end_offset = find_end_offset();
  for (const AuditBlock* block : blocks)
    end_offset += kAuditBlockHeaderBytes + sizeof(AuditSpan) + block->records.size() * kAuditRecordBytes;
  return end_offset <= std::filesystem::file_size(path_) / 4 * 3;
}

void AuditReserve::seal_journal(const std::filesystem::path& path) {
  const std::scoped_lock lock(mutex_);
  repair_audit_file(path);
}

void AuditReserve::store_blocks(std::span<const AuditBlock* const> blocks,
                                const std::function<GroupId(std::size_t)>& select_directory,
                                std::vector<bool>& is_stored) {
  const std::scoped_lock lock(mutex_);
  const std::size_t start_offset = find_end_offset();
  const std::size_t file_bytes = std::filesystem::file_size(path_);
  std::vector<std::uint8_t> bytes;
  std::set<std::size_t> written_indexes;
  // The last block goes first, so that the blocks that do not fit show as a gap.
  for (std::size_t count = 0; count < blocks.size(); ++count) {
    const std::size_t index = (count + blocks.size() - 1) % blocks.size();
    const std::size_t offset = bytes.size();
    encode_audit_block(*blocks[index], bytes);
    if (start_offset + bytes.size() + kAuditBlockHeaderBytes <= file_bytes) {
      written_indexes.insert(index);
    } else {
      bytes.resize(offset);
    }
  }
  encode_audit_block({}, bytes);  // Ends the journal.
  const FileDescriptor file = open_file(path_, O_WRONLY);
  check_system_call(lseek(file.get(), static_cast<off_t>(start_offset), SEEK_SET), "lseek");
  write_all(file, bytes, path_);
  check_system_call(fsync(file.get()), "fsync");
  end_offset_ = start_offset + bytes.size() - kAuditBlockHeaderBytes;
  for (const std::size_t index : written_indexes) {
    const AuditSpan& span = blocks[index]->spans[0];
    std::filesystem::path& link_path = link_paths_[span.last.epoch];
    if (std::error_code error; !std::filesystem::equivalent(path_, link_path, error)) {
      link_path = make_audit_path(path_.parent_path(), span, select_directory(index));
      std::filesystem::create_hard_link(path_, link_path);
      check_system_call(fsync(open_file(path_.parent_path(), O_RDONLY).get()), "fsync of the directory");
    }
    is_stored[index] = true;
  }
}

}  // namespace ftnat::audit
