#include "audit/audit_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <future>
#include <random>

#include "base/errors.h"
#include "base/files.h"
#include "base/logging.h"

namespace ftnat::audit {
namespace {

constexpr std::size_t kPageRecordCount = 2048;
constexpr std::size_t kPageBytes = kAuditBlockHeaderBytes + kPageRecordCount * kAuditRecordBytes;
// A long trail has tens of thousands of files, and an SSD serves many requests at once.
constexpr std::size_t kMaxThreadCount = 16;
constexpr std::size_t kMinFilesPerThread = 64;
constexpr std::string_view kExtension = ".audit";
constexpr std::string_view kGroupMarker = "-group-";
constexpr std::string_view kDamagedExtension = ".damaged";

// Throws std::system_error if the file is unreadable.
class BlockReader {
 public:
  explicit BlockReader(const std::filesystem::path& path)
      : file_(open_file(path, O_RDONLY)), operation_("cannot read " + path.string()) {
    struct stat status {};
    check_system_call(fstat(file_.get(), &status), operation_);
    size_bytes_ = status.st_size;
  }

  void skip_bytes(std::size_t size_bytes) { offset_ = std::min(offset_ + size_bytes, size_bytes_); }

  std::optional<AuditBlock> read_block() {
    buffer_.clear();
    if (!fill_buffer(kAuditBlockHeaderBytes)) return std::nullopt;
    const auto size_bytes = get_audit_block_size(buffer_);
    const bool is_truncated = size_bytes && !fill_buffer(*size_bytes);
    std::optional<AuditBlock> block = decode_audit_block(buffer_);
    if (const auto version = block ? std::nullopt : get_audit_block_version(buffer_);
        version && *version > kAuditFormatVersion) {
      throw std::system_error(
          std::make_error_code(std::errc::not_supported),
          fmt::format("{}: it has format version {}, and this release reads versions up to {}", operation_,
                      *version, kAuditFormatVersion));
    }
    has_invalid_block_ = !block && (!is_truncated || is_audit_index(buffer_));
    return block;
  }

  [[nodiscard]] std::size_t get_offset() const { return offset_; }
  // False for the torn end of a journal.
  [[nodiscard]] bool has_invalid_block() const { return has_invalid_block_; }

 private:
  bool fill_buffer(std::size_t size_bytes) {
    std::size_t filled_bytes = buffer_.size();
    if (size_bytes - filled_bytes > size_bytes_ - offset_) return false;
    buffer_.resize(size_bytes);
    while (filled_bytes < size_bytes) {
      const std::size_t length = check_system_call(
          pread(file_.get(), &buffer_[filled_bytes], size_bytes - filled_bytes, static_cast<off_t>(offset_)),
          operation_);
      if (length == 0) return false;
      filled_bytes += length;
      offset_ += length;
    }
    return true;
  }

  FileDescriptor file_;
  std::string operation_;
  std::size_t size_bytes_ = 0;
  std::size_t offset_ = 0;
  bool has_invalid_block_ = false;
  std::vector<std::uint8_t> buffer_;
};

Ipv4Address get_external_address(const AuditRecord& record) { return record.event.external_address; }

void add_block(const AuditBlock& block, AddressFilter addresses, AuditFile& file) {
  file.spans.insert(file.spans.end(), block.spans.begin(), block.spans.end());
  std::ranges::copy_if(block.records, std::back_inserter(file.records), [&](const AuditRecord& record) {
    const nat::NatEvent& event = record.event;
    if (event.external_address < addresses.first || event.external_address > addresses.last) return false;
    file.has_filtered_address = true;
    return (!addresses.subscriber || event.has_subscriber(*addresses.subscriber)) &&
           (!addresses.port || (event.first_port <= *addresses.port && *addresses.port <= event.last_port));
  });
}

// page_addresses holds the first address of each page. Returns false if a page is damaged.
bool read_pages(BlockReader& reader, const std::vector<Ipv4Address>& page_addresses, AddressFilter addresses,
                AuditFile& file) {
  if (addresses.first > addresses.last) return true;
  auto page = std::ranges::lower_bound(page_addresses, addresses.first);
  if (page != page_addresses.begin()) --page;
  reader.skip_bytes((page - page_addresses.begin()) * kPageBytes);
  for (; page != page_addresses.end() && *page <= addresses.last; ++page) {
    const auto block = reader.read_block();
    if (!block) return false;
    add_block(*block, addresses, file);
  }
  return true;
}

std::vector<std::filesystem::path> list_files_by_extension(const std::filesystem::path& directory,
                                                           std::string_view extension) {
  std::vector<std::filesystem::path> paths;
  if (!std::filesystem::exists(directory)) return paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().native().ends_with(extension)) paths.push_back(entry.path());
  }
  std::ranges::sort(paths, {}, &std::filesystem::path::native);
  return paths;
}

bool is_end_marker(const AuditBlock& block) { return !block.is_index && block.spans.empty(); }

std::string format_name_prefix(Epoch branch_id) { return fmt::format("{:08}-", branch_id); }

// Reads the blocks for which is_selected(block) is true.
AuditFile read_selected_blocks(const std::filesystem::path& path, AddressFilter addresses,
                               const std::function<bool(const AuditBlock&)>& is_selected) {
  BlockReader reader(path);
  AuditFile file{.path = path};
  while (const auto block = reader.read_block()) {
    if (is_end_marker(*block)) break;
    if (is_selected(*block)) add_block(*block, addresses, file);
    if (!block->is_index) continue;
    file.is_sealed = true;
    if (read_pages(reader, block->page_addresses, addresses, file)) return file;
    file = {.path = path, .is_sealed = true};
    break;
  }
  if (file.is_sealed || reader.has_invalid_block()) {
    file.defect = FileDefect::kDamaged;
    file.error = path.string() + " is damaged";
  }
  return file;
}

}  // namespace

std::size_t find_journal_end(const std::filesystem::path& path) {
  BlockReader reader(path);
  std::size_t offset = 0;
  for (auto block = reader.read_block(); block && !is_end_marker(*block); block = reader.read_block())
    offset = reader.get_offset();
  return offset;
}

AuditFile read_audit_file(const std::filesystem::path& path, AddressFilter addresses) try {
  AuditFile file = read_selected_blocks(path, addresses, [](const AuditBlock& /*block*/) { return true; });
  const auto has_first_branch = [&](const AuditSpan& span) {
    return span.last.epoch == file.spans[0].last.epoch;
  };
  if (file.is_sealed || std::ranges::all_of(file.spans, has_first_branch)) return file;
  return read_selected_blocks(path, addresses, [name = path.filename().string()](const AuditBlock& block) {
    return block.is_index || name.starts_with(format_name_prefix(block.spans[0].last.epoch));
  });
} catch (const std::system_error& error) {
  // Retention may have removed the file since it was listed.
  if (error.code() == std::errc::no_such_file_or_directory) return {.path = path};
  const int code = error.code().value();
  return {.path = path,
          .defect = FileDefect::kUnreadable,
          .error = error.what(),
          .has_media_error = code == EIO || code == EBADMSG || code == EUCLEAN};
}

std::vector<std::filesystem::path> list_audit_files(const std::filesystem::path& directory) {
  return list_files_by_extension(directory, kExtension);
}

std::vector<std::filesystem::path> list_damaged_files(const std::filesystem::path& directory) {
  return list_files_by_extension(directory, kDamagedExtension);
}

void run_file_operations(std::size_t count, const std::function<void(std::size_t)>& operation) {
  const std::size_t thread_count = std::min(kMaxThreadCount, count / kMinFilesPerThread + 1);
  const auto run_operations = [&](std::size_t first_index) {
    for (std::size_t index = first_index; index < count; index += thread_count) operation(index);
  };
  std::vector<std::future<void>> tasks;
  for (std::size_t index = 1; index < thread_count; ++index)
    tasks.push_back(std::async(std::launch::async, run_operations, index));
  run_operations(0);
  for (std::future<void>& task : tasks) task.get();
}

void check_search_stop(const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) throw std::runtime_error("the search was stopped");
}

std::vector<AuditFile> read_audit_directory(const std::filesystem::path& directory, AddressFilter addresses,
                                            const std::stop_token& stop_token) {
  return read_audit_files(list_audit_files(directory), addresses, stop_token);
}

std::vector<AuditFile> read_audit_files(const std::vector<std::filesystem::path>& paths,
                                        AddressFilter addresses, const std::stop_token& stop_token) {
  std::vector<AuditFile> files(paths.size());
  run_file_operations(paths.size(), [&](std::size_t index) {
    check_search_stop(stop_token);
    files[index] = read_audit_file(paths[index], addresses);
  });
  return files;
}

std::vector<AuditSpan> collect_spans(const std::vector<AuditFile>& files) {
  std::vector<AuditSpan> spans;
  for (const AuditFile& file : files) spans.insert(spans.end(), file.spans.begin(), file.spans.end());
  return spans;
}

AuditCoverage compute_coverage(const std::vector<AuditFile>& files) {
  return AuditCoverage(collect_spans(files));
}

std::filesystem::path make_audit_path(const std::filesystem::path& directory, const AuditSpan& span,
                                      std::optional<GroupId> group_id) {
  std::filesystem::create_directories(directory);
  return directory / fmt::format("{}{:016}-{:08x}{}{}", format_name_prefix(span.last.epoch),
                                 span.get_first().batch, std::random_device()(),
                                 group_id ? fmt::format("{}{:016x}", kGroupMarker, *group_id) : "",
                                 kExtension);
}

std::optional<GroupId> parse_file_group(const std::filesystem::path& path) {
  const std::string name = path.stem();
  const std::size_t offset = name.rfind(kGroupMarker);
  if (offset == std::string::npos) return std::nullopt;
  GroupId id = 0;
  const char* const end = name.data() + name.size();
  const auto result = std::from_chars(name.data() + offset + kGroupMarker.size(), end, id, 16);
  return result.ec == std::errc() && result.ptr == end ? std::optional(id) : std::nullopt;
}

std::vector<GroupPaths> list_group_paths(const std::filesystem::path& directory) {
  std::vector<GroupPaths> groups;
  for (const std::filesystem::path& path : list_group_directories(directory)) {
    const std::optional<AuditGroup> label = read_group_label(path);
    groups.push_back({path, label, label ? std::optional(label->id) : std::nullopt, list_audit_files(path)});
  }
  const std::vector<std::filesystem::path> paths = std::exchange(groups[0].paths, {});
  const std::optional<GroupId> current_id =
      groups[0].id || paths.empty() ? groups[0].id : parse_file_group(paths.back());
  for (const std::filesystem::path& path : paths) {
    const std::optional<GroupId> id = parse_file_group(path);
    auto group = !id || id == current_id ? groups.begin() : std::ranges::find(groups, id, &GroupPaths::id);
    if (group == groups.end()) group = groups.insert(group, {.directory = directory, .id = id});
    group->paths.push_back(path);
  }
  for (GroupPaths& group : std::span(groups).subspan(1))
    std::ranges::stable_sort(group.paths, {},
                             [](const std::filesystem::path& path) { return path.filename(); });
  return groups;
}

void write_sealed_audit_file(AuditFile file) {
  std::vector<AuditRecord>& records = file.records;
  std::ranges::stable_sort(records, {}, get_external_address);
  AuditBlock index{.spans = AuditCoverage(std::move(file.spans)).get_spans(), .is_index = true};
  for (std::size_t first = 0; first < records.size(); first += kPageRecordCount) {
    index.page_addresses.push_back(get_external_address(records[first]));
  }
  std::vector<std::uint8_t> contents;
  encode_audit_block(index, contents);
  contents.reserve(contents.size() + index.page_addresses.size() * kPageBytes);
  for (std::size_t first = 0; first < records.size(); first += kPageRecordCount) {
    const auto page = std::span(records).subspan(first, std::min(kPageRecordCount, records.size() - first));
    encode_audit_block({.records = {page.begin(), page.end()}}, contents);
  }
  try {
    replace_file(file.path, {reinterpret_cast<const char*>(contents.data()), contents.size()}, 0640);
  } catch (const std::system_error&) {
    std::filesystem::remove(file.path.string() + ".tmp");  // On a full disk, new records need its space.
    throw;
  }
}

void repair_audit_file(const std::filesystem::path& path) {
  AuditFile file = read_audit_file(path, kAllAddresses);
  if (file.defect == FileDefect::kUnreadable && !file.has_media_error) throw std::runtime_error(file.error);
  if (file.defect != FileDefect::kNone) {
    log_error("audit trail: {}", file.error);
    const std::string damaged_path = path.string().append(kDamagedExtension);
    if (file.spans.empty()) return std::filesystem::rename(path, damaged_path);
    // Sealing drops the blocks after the damage.
    std::filesystem::copy_file(path, damaged_path, std::filesystem::copy_options::overwrite_existing);
  }
  if (file.spans.empty()) {
    std::filesystem::remove(path);
  } else if (!file.is_sealed) {
    write_sealed_audit_file(std::move(file));
  }
}

void restore_intact_file(const std::filesystem::path& damaged_path) {
  const AuditFile file = read_audit_file(damaged_path, kAllAddresses);
  const std::filesystem::path path = damaged_path.parent_path() / damaged_path.stem();
  if (file.defect == FileDefect::kNone && !file.spans.empty() && !std::filesystem::exists(path))
    std::filesystem::rename(damaged_path, path);
}

}  // namespace ftnat::audit
