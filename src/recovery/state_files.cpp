#include "recovery/state_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

namespace ftnat::recovery {

StateFile StateFile::create(std::uint64_t sequence, std::uint64_t log_id, bool is_log) {
  return {fmt::format("{:010}-{:016x}.{}", sequence, log_id, is_log ? "log" : "snapshot"), sequence, log_id,
          is_log};
}

std::vector<StateFile> list_state_files(FileSystem& files) {
  static const std::regex name_pattern(R"((\d{1,18})-([0-9a-f]{16})\.(log|snapshot))");
  std::vector<StateFile> state_files;
  for (const std::string& name : files.list_files()) {
    std::smatch match;
    if (!std::regex_match(name, match, name_pattern)) continue;
    state_files.push_back(
        {name, std::stoull(match[1]), std::stoull(match[2], nullptr, 16), match[3] == "log"});
  }
  std::ranges::sort(state_files, {}, &StateFile::sequence);
  return state_files;
}

void read_first_unit(FileSystem& files, const std::string& name, const std::function<void(Bytes)>& consume) {
  constexpr std::size_t kSizeOffset = 8;  // After the checksum.
  constexpr std::size_t kFirstReadBytes = std::size_t{64} << 10;
  std::size_t missing_unit_bytes = 0;
  files.read_file_range(name, 0, kFirstReadBytes, [&](Bytes bytes) {
    const bool is_cut = bytes.size() == kFirstReadBytes;
    const std::size_t unit_bytes = is_cut ? load_unaligned<std::uint32_t>(&bytes[kSizeOffset]) : 0;
    if (unit_bytes <= bytes.size()) return consume(bytes);
    missing_unit_bytes = unit_bytes;
  });
  if (missing_unit_bytes != 0) files.read_file_range(name, 0, missing_unit_bytes, consume);
}

}  // namespace ftnat::recovery
