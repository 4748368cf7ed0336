#include "audit/export_reserve.h"

#include <fcntl.h>
#include <xxhash.h>

#include "base/errors.h"
#include "base/files.h"

namespace ftnat::audit {
namespace {

// Each file takes at most one part in so many of the free space.
constexpr std::size_t kExportReserveDivisor = 16;
// Limits the time of load_records().
constexpr std::size_t kMaxExportRecordCount = 1024;

// An encoded ExportState follows it.
struct ExportRecordHeader {
  std::uint64_t generation;
  std::uint64_t size_bytes;
  std::uint64_t checksum;  // Its seed is the generation, so the remains of an earlier one are invalid.
};

// 0 if the file does not exist.
std::size_t get_size_or_zero(const std::filesystem::path& path) {
  return std::filesystem::exists(path) ? std::filesystem::file_size(path) : 0;
}

std::vector<std::uint8_t> read_range(const std::filesystem::path& path, std::size_t offset,
                                     std::size_t size_bytes) {
  std::vector<std::uint8_t> bytes(size_bytes);
  check_system_call(
      pread(open_file(path, O_RDONLY).get(), bytes.data(), size_bytes, static_cast<off_t>(offset)),
      "cannot read " + path.string());
  return bytes;
}

}  // namespace

std::filesystem::path ExportReserve::get_path(std::uint64_t generation) const {
  return state_path_.string() + ".reserve" + std::to_string(generation % 2);
}

std::vector<ExportState> ExportReserve::load_records() {
  std::vector<ExportState> current_records;
  for (const std::uint64_t parity : {0, 1}) {
    const std::filesystem::path path = get_path(parity);
    const std::size_t file_bytes = get_size_or_zero(path);
    std::vector<ExportState> records;
    Position end;
    while (end.offset + sizeof(ExportRecordHeader) <= file_bytes) {
      const auto header =
          load_unaligned<ExportRecordHeader>(read_range(path, end.offset, sizeof(ExportRecordHeader)).data());
      const std::size_t body_offset = end.offset + sizeof header;
      if (header.size_bytes > file_bytes - body_offset) break;
      if (end.offset == 0) end.generation = header.generation;
      const std::vector<std::uint8_t> body = read_range(path, body_offset, header.size_bytes);
      if (header.checksum != XXH3_64bits_withSeed(body.data(), body.size(), end.generation)) break;
      if (ExportState state = decode_export_state(body); !state.empty()) records.push_back(std::move(state));
      end = {end.generation, body_offset + body.size(), records.size()};
    }
    if (end.offset == 0 || end.generation < end_.generation) continue;
    end_ = end;
    current_records = std::move(records);
  }
  return current_records;
}

void ExportReserve::allocate_files(std::size_t size_bytes) const {
  const std::size_t free_bytes = std::filesystem::space(state_path_.parent_path()).available +
                                 get_size_or_zero(get_path(0)) + get_size_or_zero(get_path(1));
  const std::size_t target_bytes = std::min(size_bytes, free_bytes / kExportReserveDivisor);
  for (const std::filesystem::path& path : {get_path(0), get_path(1)}) {
    if (get_size_or_zero(path) >= target_bytes) continue;
    // posix_fallocate() would write each block where this is unsupported, and so hold up the snapshots.
    const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT, 0640);
    check_system_call(fallocate(file.get(), 0, 0, static_cast<off_t>(target_bytes)),
                      "cannot allocate " + path.string());
  }
}

void ExportReserve::remove_files() {
  std::error_code error;
  // The current file goes last, or an interruption would make the other one current.
  for (const std::uint64_t offset : {1, 0})
    std::filesystem::remove(get_path(end_.generation + offset), error);
  end_.record_count = 0;
}

bool ExportReserve::append_record(const ExportState& state) {
  return end_.record_count != 0 && end_.record_count < kMaxExportRecordCount && write_record(end_, state);
}

bool ExportReserve::replace_records(const ExportState& state) {
  return write_record({.generation = end_.generation + 1}, state);
}

void ExportReserve::clear_records() {
  if (end_.record_count != 0 && !replace_records({})) remove_files();
}

bool ExportReserve::write_record(Position position, const ExportState& state) {
  const std::filesystem::path path = get_path(position.generation);
  const std::vector<std::uint8_t> body = encode_export_state(state);
  const ExportRecordHeader header{position.generation, body.size(),
                                  XXH3_64bits_withSeed(body.data(), body.size(), position.generation)};
  const std::size_t end_offset = position.offset + sizeof header + body.size();
  if (end_offset > get_size_or_zero(path)) return false;
  const FileDescriptor file = open_file(path, O_WRONLY);
  check_system_call(lseek(file.get(), static_cast<off_t>(position.offset), SEEK_SET), "lseek");
  write_all(file, get_object_bytes(header), path);
  write_all(file, body, path);
  check_system_call(fsync(file.get()), "cannot synchronize " + path.string());
  end_ = {position.generation, end_offset, position.record_count + (state.empty() ? 0 : 1)};
  return true;
}

}  // namespace ftnat::audit
