// Every shard that a fleet has had. `ftnat lookup --fleet` needs it to know that it has searched them all.
//
// Each agent merges the etcd key shard_catalog, the current shards and its own copy once a second, and writes
// the result to both. So the catalog outlives a loss of etcd's data.
#pragma once

#include <thread>

#include "fleet/desired_state.h"

namespace ftnat::fleet {

constexpr std::string_view kShardCatalogName = ".shards.json";  // In an agent's directory.

struct ShardCatalog {
  static constexpr WallTimeMs kNotRemovedMs{INT64_MAX};

  std::map<std::string, WallTimeMs> removal_times_ms;  // By shard name.
  // It has every shard that served between these two times. Only an agent's copy has the second.
  WallTimeMs complete_from_ms{INT64_MAX};
  WallTimeMs complete_until_ms{INT64_MIN};
  std::map<std::string, WallTimeMs>
      addition_times_ms;  // If known, a time until which the shard did not exist.
  // Of the last desired state that was recorded. They show a shard that came and went unseen.
  MemberId last_member_id = 0;
  std::size_t closed_entry_count = 0;
  WallTimeMs gap_end_ms{INT64_MIN};  // Such a shard may have served until then.

  // Adds the shards that it lacks, from a catalog that is not newer. Each shard's lifetime grows to include
  // the one by that catalog's clock, so that no single wrong clock shortens it.
  void add_older_catalog(const ShardCatalog& older);
  // `desired` was read from etcd after this catalog, and before now_ms. A shard that the catalog lacks did
  // not exist until previous_ms.
  void record_shards(const DesiredState& desired, WallTimeMs now_ms,
                     WallTimeMs previous_ms = WallTimeMs{INT64_MIN});
  bool operator==(const ShardCatalog&) const = default;
};

void save_shard_catalog(const std::filesystem::path& path, const ShardCatalog& catalog);
// An absent or damaged file, or one of a later format, gives an empty catalog.
ShardCatalog load_shard_catalog(const std::filesystem::path& path);

// Keeps the catalog current in etcd and in agent_directory, while is_agent_current(), that is, while the
// agent agrees with etcd's desired state. It discards the copy if was_in_other_fleet() by then. The copy
// ends get_clock_lead_ms() before this host's time. local_fleet must outlive the thread.
std::jthread start_shard_catalog(const Fleet& local_fleet, const std::filesystem::path& agent_directory,
                                 std::function<bool()> is_agent_current,
                                 std::function<bool()> was_in_other_fleet,
                                 std::function<WallTimeMs()> get_clock_lead_ms);

}  // namespace ftnat::fleet
