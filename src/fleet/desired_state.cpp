#include "fleet/desired_state.h"

#include "base/errors.h"
#include "base/files.h"
#include "base/logging.h"
#include "fleet/checked_json.h"
#include "fleet/fleet_file.h"
#include "fleet/member_config.h"

namespace ftnat::fleet {
namespace {

using nlohmann::json;

constexpr int kFormatVersion = 1;
constexpr std::size_t kMaxCopyBytes = std::size_t{16} << 20;

std::set<LedgerEntryId> list_entry_ids(const AddressLedger& ledger) {
  std::set<LedgerEntryId> ids = ledger.closed_ids;
  for (const auto& [id, claim] : ledger.claims) ids.insert(id);
  for (const auto& [id, voters] : ledger.voter_sets) ids.insert(id);
  return ids;
}

AddressSet get_external_addresses(const Fleet& fleet) {
  std::vector<Ipv4Prefix> prefixes;
  for (const auto& [name, shard] : fleet.shards)
    std::ranges::copy(shard.config.nat.external_prefixes, std::back_inserter(prefixes));
  return AddressSet(prefixes);
}

std::set<std::string> list_hosts(const Fleet& fleet) {
  std::set<std::string> hosts;
  for (const auto& [name, machine] : fleet.machines) hosts.insert(machine.host);
  return hosts;
}

// Whether `file`, which may have no shards and only some machines, can describe the fleet of `known`.
bool may_describe_same_fleet(const Fleet& file, const Fleet& known) {
  const AddressSet addresses = get_external_addresses(file);
  const std::set<std::string> hosts = list_hosts(file);
  const std::set<std::string> known_hosts = list_hosts(known);
  const std::size_t shared_count =
      std::ranges::count_if(hosts, [&](const std::string& host) { return known_hosts.contains(host); });
  return (addresses.is_empty() || addresses.overlaps(get_external_addresses(known))) &&
         (hosts.empty() || 2 * shared_count > std::min(hosts.size(), known_hosts.size()));
}

// Whether `apply`, which saw `placement`, could not tell that `next` restarts a shard of `current`: that
// placement lacks the shard's group, or precedes its last restart.
bool has_unchecked_restart(const DesiredState& current, const Fleet& next, const Placement& placement) {
  return std::ranges::any_of(find_restarted_shards(current, next), [&](const std::string& name) {
    const ShardPlacement& shard = current.placement.shards.at(name);
    const auto seen = placement.shards.find(name);
    return seen == placement.shards.end() || seen->second.group_id != shard.group_id ||
           seen->second.restart_file_version < shard.restart_file_version;
  });
}

// Whether `desired` has at most some agent's local file, which no `apply` and no placement has confirmed.
bool is_unconfirmed(const DesiredState& desired) {
  return desired.file_version == 0 && desired.placement.last_member_id == 0;
}

}  // namespace

bool is_from_other_fleet(const DesiredState& known, const DesiredState& stored, const Fleet& local_fleet) {
  const std::set<LedgerEntryId> known_ids = list_entry_ids(known.ledger);
  const auto is_known = [&](LedgerEntryId id) { return known_ids.contains(id); };
  if (!known.fleet || std::ranges::any_of(list_entry_ids(stored.ledger), is_known)) return false;
  const auto is_granted = [](const auto& entry) { return entry.second.is_granted; };
  if (!known_ids.empty() && std::ranges::any_of(stored.ledger.claims, is_granted)) return true;
  return !may_describe_same_fleet(stored.fleet ? *stored.fleet : local_fleet, *known.fleet);
}

CopyOrigin find_copy_origin(const DesiredState& known, const DesiredState& stored, const Fleet& local_fleet,
                            bool has_members) {
  // An invalid file cannot show that a spare still belongs to the fleet of its copy.
  if (!local_fleet.local_file_error.empty() && !has_members && !stored.fleet) return CopyOrigin::kUnknown;
  if (!is_from_other_fleet(known, stored, local_fleet)) return CopyOrigin::kSameFleet;
  if (!is_unconfirmed(stored) || is_unconfirmed(known)) return CopyOrigin::kOtherFleet;
  // A machine without members may have been moved to a new fleet, with only [fleet] changed in its file.
  return has_members && may_describe_same_fleet(local_fleet, *known.fleet) ? CopyOrigin::kSameFleet
                                                                           : CopyOrigin::kUnknown;
}

bool may_begin_new_fleet(const DesiredState& known, const DesiredState& stored, const Fleet& local_fleet) {
  const Fleet& file = stored.fleet ? *stored.fleet : local_fleet;
  return known.fleet && file.shards.empty() && stored.placement.last_member_id == 0 &&
         2 * list_hosts(file).size() <= list_hosts(*known.fleet).size();
}

std::map<std::string, NodeIndex> find_local_members(const DesiredState& desired, const std::string& machine) {
  std::map<std::string, NodeIndex> members;
  for (const auto& [name, shard] : desired.placement.shards) {
    const auto* member = std::ranges::find(shard.members, machine, &MemberPlacement::machine);
    const MemberPlacement* extra = shard.move.find_extra_member();
    if (!desired.is_placed(name)) continue;
    if (member != shard.members.end()) members[name] = member - shard.members.begin();
    if (extra && extra->machine == machine) members[name] = shard.move.index;
  }
  return members;
}

std::vector<std::string> find_restarted_shards(const DesiredState& current, const Fleet& next) {
  std::vector<std::string> shards;
  for (const auto& [name, shard] : next.shards) {
    if (current.is_placed(name) &&
        get_stop_keys(current.fleet->shards.at(name).config) != get_stop_keys(shard.config))
      shards.push_back(name);
  }
  return shards;
}

std::optional<DesiredState> repair_desired_state(const DesiredState& known, const DesiredState& stored) {
  if (!known.fleet) return std::nullopt;
  AddressLedger ledger = stored.ledger;
  ledger.merge_with(known.ledger);
  if (stored.fleet && ledger == stored.ledger && stored.file_version >= known.file_version &&
      stored.placement.get_version() >= known.placement.get_version()) {
    return std::nullopt;
  }
  const auto get_rank = [](const DesiredState& desired) {
    return std::tuple(desired.fleet != nullptr, desired.placement.get_version(), desired.file_version);
  };
  const bool is_stored_newer = get_rank(stored) > get_rank(known);
  DesiredState repaired = is_stored_newer ? stored : known;
  repaired.ledger = std::move(ledger);
  const DesiredState& other = is_stored_newer ? known : stored;
  if (!other.fleet || other.file_version <= repaired.file_version) return repaired;
  // That file was checked against an older placement, or against none.
  try {
    check_running_members(*repaired.fleet, repaired.placement, *other.fleet);
    if (has_unchecked_restart(repaired, *other.fleet, other.placement))
      throw InputError("it restarts a shard, which needs the checks of `apply --restart`");
    repaired.fleet = other.fleet;
    repaired.file_version = other.file_version;
  } catch (const InputError& error) {
    log_warning("discarding a file that was applied while etcd had an old placement: {}", error.what());
    // repaired.fleet keeps its own version, since it may be outdated too. A shard that has applied the
    // discarded file keeps it until the next `apply`.
    if (is_stored_newer && repaired.ledger == stored.ledger) return std::nullopt;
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
  replace_file(path, format_checked_json(copy));
}

DesiredState load_desired_state(const std::filesystem::path& path, const std::filesystem::path& fleet_path) {
  if (!std::filesystem::exists(path)) return {};
  int version = 0;
  try {
    const json copy = parse_checked_json(read_input_file(path, kMaxCopyBytes));
    version = copy.at("version");
    if (version <= kFormatVersion) {
      Placement placement = copy.at("placement");  // It checks the format level.
      return {std::make_shared<Fleet>(parse_fleet(copy.at("file"), fleet_path, FileUse::kStored)),
              copy.value("file_version", std::int64_t{0}), std::move(placement),
              copy.value("ledger", AddressLedger())};
    }
  } catch (const nat::FormatLevelError&) {
    throw;
  } catch (const std::exception& error) {
    log_warning("ignoring {} and waiting for etcd: {}", path.string(), error.what());
    return {};
  }
  throw InputError(fmt::format(
      "{} has format version {}, and this release reads versions up to {}; start the release that wrote it",
      path.string(), version, kFormatVersion));
}

Fleet load_fleet_or_copy(const std::filesystem::path& path, const std::filesystem::path& copy_name) try {
  return load_fleet(path, FileUse::kInUse);
} catch (const InputError& error) {
  Fleet fleet = load_local_settings(path);
  const DesiredState copy = load_desired_state(fleet.local.data_directory / copy_name, fleet.path);
  if (!copy.fleet) throw;
  fleet.machines = copy.fleet->machines;
  fleet.shards = copy.fleet->shards;
  fleet.local_file_error = error.what();
  return fleet;
}

}  // namespace ftnat::fleet
