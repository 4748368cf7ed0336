// The files of an audit directory. Each holds one branch's spans and their records; files may overlap.
//
// A file starts as a journal: blocks in log order, of which the last may be torn. Sealing replaces it, under
// the same name, by an index block and pages of records that are stably sorted by external address.
//
// A journal in the reserve ends at an empty block, and shares its contents with the journals of other
// branches. Its name says which blocks are its own.
#pragma once

#include <filesystem>
#include <functional>
#include <stop_token>

#include "audit/audit_coverage.h"
#include "audit/audit_group.h"

namespace ftnat::audit {

constexpr std::string_view kAuditDirectoryName = "audit";  // In a node's data directory.

enum class FileDefect : std::uint8_t {
  kNone,
  kDamaged,     // A block is invalid, or a sealed file is truncated.
  kUnreadable,  // A system call failed, or the file has a later format version.
};

struct AuditFile {
  // That of the span that has `batch`.
  [[nodiscard]] ClockError find_clock_error(BatchIndex batch) const {
    const auto span =
        std::ranges::lower_bound(spans, batch, {}, [](const AuditSpan& entry) { return entry.last.batch; });
    return span == spans.end() ? ClockError::kUnmeasured : span->clock_error;
  }

  std::filesystem::path path;
  std::vector<AuditSpan> spans;  // Empty if the file is gone, unreadable, or sealed and damaged.
  std::vector<AuditRecord> records;
  bool is_sealed = false;
  FileDefect defect = FileDefect::kNone;
  std::string error;             // Describes `defect`.
  bool has_media_error = false;  // It is unreadable, and the disk or the file system reports corruption.
  bool has_filtered_address =
      false;  // It has a record of an address of the filter, for any port or subscriber.
};

// The records to read: those whose external address is from `first` to `last`, and that match `port` and
// `subscriber` if they are set.
struct AddressFilter {
  Ipv4Address first;
  Ipv4Address last;
  std::optional<std::uint16_t> port;
  std::optional<nat::SubscriberName> subscriber;
};
constexpr AddressFilter kAllAddresses{{0}, {UINT32_MAX}};
constexpr AddressFilter kNoAddresses{{1}, {0}};

// Verifies only the blocks that it needs. A journal ends at its first invalid block.
AuditFile read_audit_file(const std::filesystem::path& path, AddressFilter addresses);
// The offset after the last valid block of a journal. Throws std::system_error if it is unreadable.
std::size_t find_journal_end(const std::filesystem::path& path);
// In the order of their names. A missing directory has no files.
std::vector<std::filesystem::path> list_audit_files(const std::filesystem::path& directory);
std::vector<std::filesystem::path> list_damaged_files(const std::filesystem::path& directory);
// These throw std::runtime_error after a stop request.
void check_search_stop(const std::stop_token& stop_token);
std::vector<AuditFile> read_audit_directory(const std::filesystem::path& directory, AddressFilter addresses,
                                            const std::stop_token& stop_token = {});
std::vector<AuditFile> read_audit_files(const std::vector<std::filesystem::path>& paths,
                                        AddressFilter addresses, const std::stop_token& stop_token = {});
std::vector<AuditSpan> collect_spans(const std::vector<AuditFile>& files);
AuditCoverage compute_coverage(const std::vector<AuditFile>& files);

// An unused path for a file that starts with `span`. Its name has the group, since a restored backup can
// replace the directory's label. Creates the directory.
std::filesystem::path make_audit_path(const std::filesystem::path& directory, const AuditSpan& span,
                                      std::optional<GroupId> group_id);
// The group in a file's name. A file of a release before 0.5.0 has none, and belongs to its directory's
// group.
std::optional<GroupId> parse_file_group(const std::filesystem::path& path);

struct GroupPaths {
  std::filesystem::path directory;  // The audit directory itself for a group that has no archive yet.
  std::optional<AuditGroup> label;
  std::optional<GroupId>
      id;  // From the label, or else from the names. Empty for the current group without one.
  std::vector<std::filesystem::path> paths;  // In the order of their names.
};
// The groups of list_group_directories(), and then any others. A file that was copied into the audit
// directory belongs to the group in its name. Without a label, the current group is that of the newest file.
std::vector<GroupPaths> list_group_paths(const std::filesystem::path& directory);

// Creates or replaces file.path atomically and durably.
void write_sealed_audit_file(AuditFile file);
// Seals a journal that is no longer written, and removes one without a block. Renames a damaged file to
// *.damaged, which leaves a gap for the backfill. Throws std::runtime_error if the file is unreadable, except
// by a media error.
void repair_audit_file(const std::filesystem::path& path);
// Gives a *.damaged file its name back if it is intact, since a read error may be transient.
void restore_intact_file(const std::filesystem::path& damaged_path);

// Calls operation(0) to operation(count - 1), on several threads if count is large. Passes an exception on.
void run_file_operations(std::size_t count, const std::function<void(std::size_t)>& operation);

}  // namespace ftnat::audit
