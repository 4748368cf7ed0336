#include "fleet/shard_catalog.h"

#include "base/background_loop.h"
#include "base/clock.h"
#include "base/errors.h"
#include "base/files.h"
#include "fleet/checked_json.h"
#include "fleet/disk_task.h"
#include "fleet/etcd_client.h"
#include "fleet/store.h"

namespace ftnat::fleet {
namespace {

constexpr int kCatalogFormatVersion = 1;
constexpr std::size_t kMaxCatalogBytes = std::size_t{16} << 20;
constexpr std::uint32_t kCatalogIntervalMs = 1000;

std::string format_catalog(const ShardCatalog& catalog) {
  nlohmann::json shards = nlohmann::json::object();
  for (const auto& [name, time_ms] : catalog.removal_times_ms) shards[name] = time_ms.get_value();
  nlohmann::json additions = nlohmann::json::object();
  for (const auto& [name, time_ms] : catalog.addition_times_ms) additions[name] = time_ms.get_value();
  return format_checked_json({{"version", kCatalogFormatVersion},
                              {"removal_times_ms", shards},
                              {"addition_times_ms", additions},
                              {"last_member_id", catalog.last_member_id},
                              {"closed_entry_count", catalog.closed_entry_count},
                              {"gap_end_ms", catalog.gap_end_ms.get_value()},
                              {"complete_from_ms", catalog.complete_from_ms.get_value()},
                              {"complete_until_ms", catalog.complete_until_ms.get_value()}});
}

ShardCatalog parse_catalog(const std::string& text) try {
  const nlohmann::json value = parse_checked_json(text);
  if (value.at("version") != kCatalogFormatVersion) return {};
  ShardCatalog catalog{.complete_from_ms = WallTimeMs{value.at("complete_from_ms").get<std::int64_t>()},
                       .complete_until_ms = WallTimeMs{value.at("complete_until_ms").get<std::int64_t>()}};
  for (const auto& [name, time_ms] : value.at("removal_times_ms").items())
    catalog.removal_times_ms[name] = WallTimeMs{time_ms.get<std::int64_t>()};
  catalog.removal_times_ms.erase("");  // Release 0.5.0 takes a resting claim for a shard.
  catalog.last_member_id = value.value("last_member_id", MemberId{0});
  catalog.closed_entry_count = value.value("closed_entry_count", std::size_t{0});
  catalog.gap_end_ms = WallTimeMs{value.value("gap_end_ms", INT64_MIN)};
  const nlohmann::json additions = value.value("addition_times_ms", nlohmann::json::object());
  for (const auto& [name, time_ms] : additions.items())
    catalog.addition_times_ms[name] = WallTimeMs{time_ms.get<std::int64_t>()};
  return catalog;
} catch (const std::exception&) {
  return {};
}

// Of the members whose IDs are above previous_id.
std::size_t count_retired_members(const Placement& placement, MemberId previous_id) {
  std::size_t count = placement.last_member_id - std::min(previous_id, placement.last_member_id);
  for (const auto& [name, shard] : placement.shards) {
    for (const MemberPlacement& member : shard.list_slot_owners()) count -= member.id > previous_id ? 1 : 0;
  }
  return count;
}

class CatalogUpdater {
 public:
  CatalogUpdater(const Fleet& local_fleet, std::filesystem::path path)
      : path_(std::move(path)),
        key_(fmt::format("/ftnat/{}/v1/shard_catalog", local_fleet.local.name)),
        store_(local_fleet),
        client_(local_fleet.local),
        copy_(load_shard_catalog(path_)) {}

  void update_catalog(bool was_in_other_fleet, WallTimeMs clock_lead_ms) {
    if (!std::exchange(has_checked_copy_, true) && was_in_other_fleet) copy_ = {};
    const WallTimeMs start_ms = get_wall_time_ms() - clock_lead_ms;
    const EtcdEntry entry = client_.get_entries(key_)[""];
    store_.refresh();
    if (!store_.get_desired_state().fleet) return;  // A new etcd, or one that has lost its data.
    const ShardCatalog stored = parse_catalog(entry.value);
    ShardCatalog catalog = stored;
    catalog.add_older_catalog(copy_);
    catalog.record_shards(store_.get_desired_state(), get_wall_time_ms(), copy_.complete_until_ms);
    copy_ = catalog;
    copy_.complete_until_ms = start_ms;
    if (catalog != stored && !client_.commit({.expected_revisions = {{key_, entry.revision}},
                                              .puts = {{key_, format_catalog(catalog)}}}))
      return;
    catalog.complete_until_ms = start_ms;
    save_task_.run_operation(++save_count_, [path = path_, catalog] { save_shard_catalog(path, catalog); });
  }

 private:
  const std::filesystem::path path_;
  const std::string key_;
  FleetStore store_;
  EtcdClient client_;
  ShardCatalog copy_;
  bool has_checked_copy_ = false;
  DiskTask save_task_;
  std::uint64_t save_count_ = 0;
};

}  // namespace

void ShardCatalog::add_older_catalog(const ShardCatalog& older) {
  for (const auto& [name, time_ms] : older.removal_times_ms) {
    const auto [removal, is_new] = removal_times_ms.try_emplace(name, time_ms);
    // A restored etcd may have an earlier removal of the same name.
    removal->second = std::max(removal->second, time_ms != kNotRemovedMs ? time_ms : older.complete_until_ms);
    const auto addition = older.addition_times_ms.find(name);
    if (addition == older.addition_times_ms.end()) {
      addition_times_ms.erase(name);
    } else if (is_new || addition_times_ms.contains(name)) {
      WallTimeMs& addition_ms = addition_times_ms.insert(*addition).first->second;
      addition_ms = std::min(addition_ms, addition->second);
    }
  }
  complete_from_ms = std::min(complete_from_ms, older.complete_from_ms);
  last_member_id = std::max(last_member_id, older.last_member_id);
  closed_entry_count = std::max(closed_entry_count, older.closed_entry_count);
  gap_end_ms = std::max(gap_end_ms, older.gap_end_ms);
}

void ShardCatalog::record_shards(const DesiredState& desired, WallTimeMs now_ms, WallTimeMs previous_ms) {
  if (complete_from_ms == INT64_MAX) {
    // The removal of a shard closes its claims, unless the fleet had no ledger yet.
    const auto precedes_ledger = [](const auto& entry) { return entry.second.group_id == 0; };
    const bool may_have_removed_shard =
        !desired.ledger.closed_ids.empty() || std::ranges::any_of(desired.placement.shards, precedes_ledger);
    complete_from_ms = may_have_removed_shard ? now_ms : WallTimeMs{INT64_MIN};
  } else if (desired.ledger.closed_ids.size() > closed_entry_count &&
             count_retired_members(desired.placement, last_member_id) >= kGroupSize) {
    gap_end_ms = std::max(gap_end_ms, now_ms);
  }
  last_member_id = std::max(last_member_id, desired.placement.last_member_id);
  closed_entry_count = std::max(closed_entry_count, desired.ledger.closed_ids.size());
  for (auto& [name, time_ms] : removal_times_ms) {
    if (time_ms == kNotRemovedMs) time_ms = now_ms;
  }
  const auto record_shard = [&](const std::string& name) {
    if (removal_times_ms.insert_or_assign(name, kNotRemovedMs).second && previous_ms != INT64_MIN)
      addition_times_ms[name] = previous_ms;
  };
  // A shard that has left the file may serve until the ledger frees its addresses.
  for (const auto& [name, shard] : desired.fleet->shards) record_shard(name);
  for (const auto& [name, shard] : desired.placement.shards) record_shard(name);
  for (const auto& [id, claim] : desired.ledger.claims) {
    if (!claim.is_resting()) record_shard(claim.shard);
  }
  for (auto& [name, time_ms] : addition_times_ms) time_ms = std::min(time_ms, now_ms);
}

void save_shard_catalog(const std::filesystem::path& path, const ShardCatalog& catalog) {
  replace_file(path, format_catalog(catalog));
}

ShardCatalog load_shard_catalog(const std::filesystem::path& path) try {
  return parse_catalog(read_input_file(path, kMaxCatalogBytes));
} catch (const InputError&) {
  return {};
}

std::jthread start_shard_catalog(const Fleet& local_fleet, const std::filesystem::path& agent_directory,
                                 std::function<bool()> is_agent_current,
                                 std::function<bool()> was_in_other_fleet,
                                 std::function<WallTimeMs()> get_clock_lead_ms) {
  return start_background_loop(
      kCatalogIntervalMs,
      [updater = std::make_shared<CatalogUpdater>(local_fleet, agent_directory / kShardCatalogName),
       step = RetriedStep("update of the shard catalog"), is_agent_current = std::move(is_agent_current),
       was_in_other_fleet = std::move(was_in_other_fleet),
       get_clock_lead_ms = std::move(get_clock_lead_ms)]() mutable {
        if (is_agent_current())
          step.run([&] { updater->update_catalog(was_in_other_fleet(), get_clock_lead_ms()); });
      });
}

}  // namespace ftnat::fleet
