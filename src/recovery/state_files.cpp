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

}  // namespace ftnat::recovery
