#include "fleet/desired_state.h"

#include "base/errors.h"
#include "base/files.h"
#include "base/logging.h"
#include "fleet/fleet_file.h"

namespace ftnat::fleet {
namespace {

using nlohmann::json;

constexpr int kFormatVersion = 1;
constexpr std::size_t kMaxDesiredStateBytes = std::size_t{16} << 20;

}  // namespace

std::optional<DesiredState> repair_desired_state(const DesiredState& known, const DesiredState& stored) {
  if (!known.fleet) return std::nullopt;
  AddressLedger ledger = stored.ledger;
  ledger.merge_with(known.ledger);
  if (stored.fleet && ledger == stored.ledger && stored.file_version >= known.file_version &&
      stored.placement.last_member_id >= known.placement.last_member_id) {
    return std::nullopt;
  }
  const auto get_rank = [](const DesiredState& desired) {
    return std::tuple(desired.fleet != nullptr, desired.placement.last_member_id, desired.file_version);
  };
  const bool is_stored_newer = get_rank(stored) > get_rank(known);
  DesiredState repaired = is_stored_newer ? stored : known;
  repaired.ledger = std::move(ledger);
  const DesiredState& other = is_stored_newer ? known : stored;
  if (!other.fleet || other.file_version <= repaired.file_version) return repaired;
  // That file was checked against an older placement.
  try {
    check_running_members(*repaired.fleet, repaired.placement, *other.fleet);
    repaired.fleet = other.fleet;
    repaired.file_version = other.file_version;
  } catch (const InputError& error) {
    log_warning("discarding a file that was applied while etcd had an old placement: {}", error.what());
    repaired.file_version = other.file_version + 1;
  }
  return repaired;
}

void save_desired_state(const std::filesystem::path& path, const DesiredState& desired) {
  const json copy = {{"version", kFormatVersion},
                     {"file", desired.fleet->text},
                     {"file_version", desired.file_version},
                     {"placement", desired.placement},
                     {"ledger", desired.ledger}};
  std::filesystem::create_directories(path.parent_path());
  replace_file(path, copy.dump());
}

DesiredState load_desired_state(const std::filesystem::path& path, const std::filesystem::path& fleet_path) {
  if (!std::filesystem::exists(path)) return {};
  try {
    const json copy = json::parse(read_input_file(path, kMaxDesiredStateBytes));
    if (copy.at("version") != kFormatVersion) throw std::runtime_error("it has another format version");
    return {std::make_shared<Fleet>(parse_fleet(copy.at("file"), fleet_path, FileUse::kInUse)),
            copy.value("file_version", std::int64_t{0}), copy.at("placement"),
            copy.value("ledger", AddressLedger())};
  } catch (const std::exception& error) {
    log_warning("ignoring {} and waiting for etcd: {}", path.string(), error.what());
    return {};
  }
}

}  // namespace ftnat::fleet
