#include "telemetry/audit_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <random>

#include "base/errors.h"
#include "base/files.h"

namespace ftnat {
namespace {

constexpr std::size_t kPageRecordCount = 2048;
constexpr std::size_t kPageBytes = kAuditBlockHeaderBytes + kPageRecordCount * sizeof(AuditRecord);
constexpr std::size_t kMinFilesPerThread = 64;
constexpr std::string_view kExtension = ".audit";

class BlockReader {
 public:
  explicit BlockReader(const std::filesystem::path& path) : stream_(path, std::ios::binary | std::ios::ate) {
    // Retention may have removed the file since it was listed.
    if (!stream_ && errno != ENOENT) check_system_call(-1, "cannot open " + path.string());
    remaining_bytes_ = std::max<std::streamoff>(stream_.tellg(), 0);
    stream_.seekg(0);
  }

  void skip_bytes(std::size_t size_bytes) {
    stream_.seekg(static_cast<std::streamoff>(size_bytes), std::ios::cur);
    remaining_bytes_ -= std::min(size_bytes, remaining_bytes_);
  }

  std::optional<AuditBlock> read_block() {
    buffer_.clear();
    if (!fill_buffer(kAuditBlockHeaderBytes)) return std::nullopt;
    const auto size_bytes = get_audit_block_size(buffer_);
    return size_bytes && fill_buffer(*size_bytes) ? decode_audit_block(buffer_) : std::nullopt;
  }

 private:
  bool fill_buffer(std::size_t size_bytes) {
    const std::size_t offset = buffer_.size();
    if (size_bytes - offset > remaining_bytes_) return false;
    remaining_bytes_ -= size_bytes - offset;
    buffer_.resize(size_bytes);
    return stream_.read(reinterpret_cast<char*>(buffer_.data() + offset), size_bytes - offset).good();
  }

  std::ifstream stream_;
  std::size_t remaining_bytes_;
  std::vector<std::uint8_t> buffer_;
};

Ipv4Address get_external_address(const AuditRecord& record) { return record.event.external_address; }

void add_block(const AuditBlock& block, AddressFilter addresses, AuditFile& file) {
  file.spans.insert(file.spans.end(), block.spans.begin(), block.spans.end());
  std::ranges::copy_if(block.records, std::back_inserter(file.records), [&](const AuditRecord& record) {
    const NatEvent& event = record.event;
    return event.external_address >= addresses.first && event.external_address <= addresses.last &&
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

}  // namespace

AuditFile read_audit_file(const std::filesystem::path& path, AddressFilter addresses) {
  BlockReader reader(path);
  AuditFile file{.path = path};
  while (const auto block = reader.read_block()) {
    add_block(*block, addresses, file);
    if (!block->is_index) continue;
    file.is_sealed = true;
    if (!read_pages(reader, block->page_addresses, addresses, file)) return {.path = path, .is_sealed = true};
    break;
  }
  return file;
}

std::vector<std::filesystem::path> list_audit_files(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  if (!std::filesystem::exists(directory)) return paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() == kExtension) paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

std::vector<AuditFile> read_audit_directory(const std::filesystem::path& directory, AddressFilter addresses,
                                            std::size_t max_thread_count) {
  const std::vector<std::filesystem::path> paths = list_audit_files(directory);
  const std::size_t thread_count = std::min(max_thread_count, paths.size() / kMinFilesPerThread + 1);
  std::vector<AuditFile> files(paths.size());
  const auto read_files = [&](std::size_t first_index) {
    for (std::size_t index = first_index; index < paths.size(); index += thread_count)
      files[index] = read_audit_file(paths[index], addresses);
  };
  std::vector<std::future<void>> readers;  // They pass an exception on.
  for (std::size_t index = 1; index < thread_count; ++index)
    readers.push_back(std::async(std::launch::async, read_files, index));
  read_files(0);
  for (std::future<void>& reader : readers) reader.get();
  return files;
}

AuditCoverage compute_coverage(const std::vector<AuditFile>& files) {
  std::vector<AuditSpan> spans;
  for (const AuditFile& file : files) spans.insert(spans.end(), file.spans.begin(), file.spans.end());
  return AuditCoverage(std::move(spans));
}

std::filesystem::path make_audit_path(const std::filesystem::path& directory, const AuditSpan& span) {
  std::filesystem::create_directories(directory);
  return directory / fmt::format("{:08}-{:016}-{:08x}{}", span.last.epoch, span.get_first().batch,
                                 std::random_device()(), kExtension);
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
  replace_file(file.path, {reinterpret_cast<const char*>(contents.data()), contents.size()}, 0640);
}

}  // namespace ftnat
