#include "audit/retired_records.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "audit/connection_file.h"
#include "base/errors.h"
#include "base/files.h"
#include "base/logging.h"

namespace ftnat::audit {
namespace {

struct RetiredRecordFile {
  std::filesystem::path path;
  ConnectionFileName name;
};

// An error ends the list.
std::vector<std::filesystem::path> list_readable_entries(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error))
    paths.push_back(entry->path());
  return paths;
}

std::vector<RetiredRecordFile> list_retired_record_files(const std::filesystem::path& shard_directory) {
  std::vector<RetiredRecordFile> files;
  for (const std::filesystem::path& member : list_readable_entries(shard_directory)) {
    if (member.filename() != "retired" && !member.filename().string().starts_with("retired-")) continue;
    for (const std::filesystem::path& path : list_readable_entries(member / kConnectionDirectoryName)) {
      if (const auto name = ConnectionFileName::parse(path.filename())) files.push_back({path, *name});
    }
  }
  return files;
}

}  // namespace

std::uint64_t count_retired_record_bytes(const std::filesystem::path& shard_directory) {
  std::uint64_t size_bytes = 0;
  for (const RetiredRecordFile& file : list_retired_record_files(shard_directory)) {
    std::error_code error;
    const std::uint64_t file_bytes = std::filesystem::file_size(file.path, error);
    size_bytes += error ? 0 : file_bytes;
  }
  return size_bytes;
}

std::uint64_t count_machine_retired_record_bytes(const std::filesystem::path& machine_directory) {
  std::uint64_t size_bytes = 0;
  for (const std::filesystem::path& shard_directory : list_readable_entries(machine_directory))
    size_bytes += count_retired_record_bytes(shard_directory);
  return size_bytes;
}

void adopt_retired_records(const std::filesystem::path& shard_directory,
                           const std::filesystem::path& directory) {
  std::vector<RetiredRecordFile> files = list_retired_record_files(shard_directory);
  if (files.empty()) return;
  // A duplicate would take the budget of older records, so the files with the most batches come first.
  std::ranges::sort(files, std::greater(), [](const RetiredRecordFile& file) {
    return file.name.batches.last - file.name.batches.first;
  });
  BatchSet batches;
  for (const ConnectionFileName& name : list_connection_files(directory)) batches.add_range(name.batches);
  std::filesystem::create_directories(directory);
  std::size_t moved_count = 0;
  for (const auto& [path, name] : files) {
    // The name of an open file lacks its last batch.
    if (!name.is_open && (BatchSet(name.batches) - batches).is_empty()) continue;
    if (std::filesystem::exists(directory / path.filename())) continue;
    std::error_code error;
    std::filesystem::rename(path, directory / path.filename(), error);
    if (error) {
      log_error("cannot move the connection records in {}: {}", path.string(), error.message());
      continue;
    }
    batches.add_range(name.batches);
    ++moved_count;
  }
  if (moved_count == 0) return;
  check_system_call(fsync(open_file(directory, O_RDONLY | O_DIRECTORY).get()), "fsync");
  log_info("took over {} files of connection records from retired members", moved_count);
}

}  // namespace ftnat::audit
