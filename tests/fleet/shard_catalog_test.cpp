#include "fleet/shard_catalog.h"

#include <gtest/gtest.h>

namespace ftnat::fleet {
namespace {

TEST(ShardCatalog, AShardIsRemovedOnceItsAddressesAreFree) {
  DesiredState desired{.fleet = std::make_shared<Fleet>()};
  desired.placement.shards["north"].group_id = 7;
  desired.ledger.claims[1] = {.shard = "north", .group_id = 7};
  ShardCatalog catalog;
  catalog.record_shards(desired, 1000);
  desired.placement.shards.clear();
  catalog.record_shards(desired, 2000);
  EXPECT_EQ(catalog.removal_times_ms.at("north"), ShardCatalog::kNotRemovedMs);
  const ShardCatalog stopped_agent_copy = catalog;
  desired.ledger.close_entry(1);
  catalog.record_shards(desired, 3000);
  catalog.add_older_catalog(stopped_agent_copy);
  catalog.record_shards(desired, 4000);
  EXPECT_EQ(catalog, (ShardCatalog{.removal_times_ms = {{"north", WallTimeMs{3000}}},
                                   .complete_from_ms = WallTimeMs{INT64_MIN},
                                   .closed_entry_count = 1}));

  ShardCatalog in_emptied_etcd;
  in_emptied_etcd.add_older_catalog(catalog);
  in_emptied_etcd.record_shards(desired, 5000);
  EXPECT_EQ(in_emptied_etcd, catalog);
  ShardCatalog after_upgrade;
  after_upgrade.record_shards(desired, 6000);
  EXPECT_EQ(after_upgrade.complete_from_ms, 6000);
}

TEST(ShardCatalog, AShardThatCameAndWentUnseenLeavesAGap) {
  DesiredState desired{.fleet = std::make_shared<Fleet>()};
  ShardCatalog catalog;
  catalog.record_shards(desired, 1000);
  desired.placement = {3, {{"north", {.members = {{{1}, {2}, {3}}}, .group_id = 7}}}};
  desired.ledger.close_entry(1);
  catalog.record_shards(desired, 2000);
  EXPECT_EQ(catalog.gap_end_ms, INT64_MIN);
  desired.placement.last_member_id = 6;
  desired.ledger.close_entry(2);
  catalog.record_shards(desired, 3000);
  catalog.record_shards(desired, 4000);
  EXPECT_EQ(catalog.gap_end_ms, 3000);
}

TEST(ShardCatalog, OneWrongClockShortensNoShardsLifetime) {
  const DesiredState without_shard{.fleet = std::make_shared<Fleet>()};
  DesiredState with_shard = without_shard;
  with_shard.placement.shards["north"].group_id = 7;
  ShardCatalog catalog;
  catalog.record_shards(with_shard, 91'000, 90'000);
  EXPECT_EQ(catalog.addition_times_ms.at("north"), 90'000);
  catalog.record_shards(with_shard, 11'000, 10'000);
  EXPECT_EQ(catalog.addition_times_ms.at("north"), 11'000);
  ShardCatalog copy = catalog;
  copy.complete_until_ms = 50'000;
  catalog.record_shards(without_shard, 1000, 0);
  catalog.add_older_catalog(copy);
  EXPECT_EQ(catalog.removal_times_ms.at("north"), 50'000);
  catalog.add_older_catalog({.removal_times_ms = {{"north", WallTimeMs{5}}}});
  EXPECT_FALSE(catalog.addition_times_ms.contains("north"));
}

}  // namespace
}  // namespace ftnat::fleet
