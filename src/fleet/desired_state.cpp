#include "fleet/desired_state.h"

#include <spdlog/spdlog.h>

#include "base/files.h"
#include "fleet/fleet_file.h"

namespace ftnat {
namespace {

using nlohmann::json;

constexpr int kFormatVersion = 1;
constexpr std::size_t kMaxFileBytes = std::size_t{16} << 20;

}  // namespace

void save_desired_state(const std::filesystem::path& path, const DesiredState& desired) {
  const json copy = {
      {"version", kFormatVersion}, {"file", desired.fleet->text}, {"placement", desired.placement}};
  std::filesystem::create_directories(path.parent_path());
  replace_file(path, copy.dump());
}

DesiredState load_desired_state(const std::filesystem::path& path, const std::filesystem::path& fleet_path) {
  if (!std::filesystem::exists(path)) return {};
  try {
    const json copy = json::parse(read_input_file(path, kMaxFileBytes));
    if (copy.at("version") != kFormatVersion) throw std::runtime_error("it has another format version");
    return {std::make_shared<Fleet>(parse_fleet(copy.at("file"), fleet_path)), copy.at("placement")};
  } catch (const std::exception& error) {
    spdlog::warn("ignoring {} and waiting for etcd: {}", path.string(), error.what());
    return {};
  }
}

}  // namespace ftnat
