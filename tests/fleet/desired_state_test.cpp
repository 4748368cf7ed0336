#include "fleet/desired_state.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/errors.h"
#include "base/files.h"
#include "fleet/fleet_file.h"
#include "fleet/shard_catalog.h"
#include "tests/base/test_support.h"

namespace ftnat::fleet {
namespace {

// One shard with external_prefix, unless that is empty. Its claim is granted, unless claim_id is 0.
DesiredState make_desired_state(std::string_view external_prefix, LedgerEntryId claim_id,
                                const std::vector<std::string>& hosts = {"a", "b", "c", "d"}) {
  auto fleet = std::make_shared<Fleet>();
  for (const std::string& host : hosts) fleet->machines[std::to_string(fleet->machines.size())].host = host;
  if (!external_prefix.empty()) {
    fleet->shards["north"].config.nat.external_prefixes =
        parse_address_set(external_prefix).value().get_prefixes();
  }
  DesiredState desired{.fleet = fleet, .file_version = 1};
  if (claim_id != 0) desired.ledger.claims[claim_id] = {.is_granted = true};
  return desired;
}

TEST(FleetIdentity, FollowsTheLedgerOnceEtcdHasAGrant) {
  const DesiredState known = make_desired_state("198.18.0.0/24", 1);
  EXPECT_TRUE(is_from_other_fleet(known, make_desired_state("198.18.0.0/24", 2), *known.fleet));
  DesiredState renumbered = make_desired_state("198.18.1.0/24", 2);
  renumbered.ledger.close_entry(1);
  EXPECT_FALSE(is_from_other_fleet(known, renumbered, *renumbered.fleet));
}

TEST(FleetIdentity, FollowsTheExternalAddressesWhileEtcdHasNoGrant) {
  const DesiredState known = make_desired_state("198.18.0.0/24", 1);
  DesiredState same = make_desired_state("198.18.0.0/23", 0);
  same.ledger.claims[2] = {};  // From an agent without a copy, which reached the emptied etcd first.
  const DesiredState other = make_desired_state("198.18.1.0/24", 0);
  EXPECT_FALSE(is_from_other_fleet(known, same, *other.fleet));
  EXPECT_TRUE(is_from_other_fleet(known, other, *same.fleet));
  EXPECT_FALSE(is_from_other_fleet(known, {}, *same.fleet));
  EXPECT_TRUE(is_from_other_fleet(known, {}, *other.fleet));
  EXPECT_FALSE(is_from_other_fleet(known, {}, Fleet())) << "a local file needs no shards";
}

TEST(FleetIdentity, FollowsTheHostsIfEtcdHasNoShardsOrTheSameAddresses) {
  const DesiredState known = make_desired_state("198.18.0.0/24", 1);
  for (const std::string_view prefix : {"", "198.18.0.0/24"}) {
    const DesiredState other = make_desired_state(prefix, 0, {"x", "y", "z", "d"});
    EXPECT_TRUE(is_from_other_fleet(known, other, *known.fleet));
    EXPECT_TRUE(is_from_other_fleet(known, {}, *other.fleet));
    const DesiredState grown = make_desired_state(prefix, 0, {"b", "c", "d", "w", "x", "y", "z"});
    EXPECT_FALSE(is_from_other_fleet(known, grown, *known.fleet));
    EXPECT_FALSE(is_from_other_fleet(known, {}, *make_desired_state(prefix, 0, {"d"}).fleet));
  }
}

TEST(FleetIdentity, OnlyAMemberOverridesTheLocalFileOfAnotherAgent) {
  const DesiredState known = make_desired_state("198.18.0.0/24", 1);
  const DesiredState stored{.fleet = make_desired_state("198.18.1.0/24", 0).fleet};
  EXPECT_EQ(find_copy_origin(known, stored, *known.fleet, /*has_members=*/true), CopyOrigin::kSameFleet);
  EXPECT_EQ(find_copy_origin(known, stored, *known.fleet, /*has_members=*/false), CopyOrigin::kUnknown);
  EXPECT_EQ(find_copy_origin(known, stored, *stored.fleet, /*has_members=*/true), CopyOrigin::kUnknown);
  EXPECT_EQ(find_copy_origin(stored, {}, *known.fleet, /*has_members=*/false), CopyOrigin::kOtherFleet)
      << "the copy of a local file has nothing to keep";
}

TEST(FleetIdentity, IsUndecidedForAFileWithFewHostsAndNoShards) {
  const DesiredState known = make_desired_state("198.18.0.0/24", 1);
  const DesiredState single = make_desired_state("", 0, {"d"});
  EXPECT_TRUE(may_begin_new_fleet(known, {}, *single.fleet));
  EXPECT_TRUE(may_begin_new_fleet(known, single, *known.fleet));
  EXPECT_FALSE(may_begin_new_fleet(known, known, *single.fleet));
  EXPECT_FALSE(may_begin_new_fleet(known, {}, *make_desired_state("", 0).fleet));
}

// A copy with the shard on three machines, or with is_placed = false what `apply` writes to an emptied etcd.
DesiredState make_copy(std::int64_t file_version, bool is_placed, std::uint32_t worker_count = 1,
                       bool encrypt_frames = true) {
  auto fleet = std::make_shared<Fleet>(*make_desired_state("198.18.0.0/24", 0).fleet);
  fleet->shards["north"].config.datapath.worker_count = worker_count;
  fleet->shards["north"].config.tunnel.encrypt_frames = encrypt_frames;
  const Placement placement{3, {{"north", {.members = {{{1, "0"}, {2, "1"}, {3, "2"}}}}}}};
  return {fleet, file_version, is_placed ? placement : Placement()};
}

TEST(EmptiedEtcd, KeepsAnAppliedFileOnlyIfItRestartsNoShard) {
  const DesiredState known = make_copy(10, true);
  const DesiredState applied = make_copy(20, false);
  EXPECT_EQ(repair_desired_state(known, applied).value().fleet, applied.fleet);
  EXPECT_EQ(repair_desired_state(known, make_copy(20, false, 1, false)).value().fleet, known.fleet);
  // A restored etcd has a placement, so `apply --restart` has made its checks.
  DesiredState restored = make_copy(20, true, 1, false);
  restored.placement.last_member_id = 2;
  EXPECT_EQ(repair_desired_state(known, restored).value().fleet, restored.fleet);
}

TEST(EmptiedEtcd, ADiscardedFileDoesNotMakeAnOutdatedCopyTheNewest) {
  const DesiredState current = make_copy(10, true);
  const DesiredState applied = make_copy(20, false, 2);
  const DesiredState outdated = repair_desired_state(make_copy(5, true), applied).value();
  EXPECT_EQ(repair_desired_state(current, outdated).value_or(outdated).fleet, current.fleet);
  EXPECT_FALSE(repair_desired_state(applied, current)) << "an agent that has adopted it gives it up";
}

TEST(RestoredEtcd, DiscardsAFileThatRestartsAShardWhichTheBackupLacks) {
  const DesiredState current = make_copy(10, true);
  DesiredState restored = make_copy(20, false, 1, false);
  restored.placement.last_member_id = 2;
  EXPECT_EQ(repair_desired_state(current, restored).value().fleet, current.fleet);
  EXPECT_FALSE(repair_desired_state(restored, current)) << "an agent that has adopted it gives it up";
  const DesiredState outdated = repair_desired_state(make_copy(5, true), restored).value();
  EXPECT_EQ(repair_desired_state(current, outdated).value_or(outdated).fleet, current.fleet);
  restored.fleet = make_copy(20, false).fleet;
  EXPECT_EQ(repair_desired_state(current, restored).value().fleet, restored.fleet) << "it restarts nothing";
}

TEST(RestoredEtcd, AnOutdatedPlacementDoesNotMakeItsFileTheNewest) {
  DesiredState current = make_copy(10, true);
  current.placement.last_member_id = 5;
  // Its member's machine "3" has since been removed.
  DesiredState returning = make_copy(5, true);
  returning.placement.shards.at("north").members[0] = {4, "3"};
  returning.placement.last_member_id = 4;
  DesiredState restored = make_copy(20, true);
  auto applied_fleet = std::make_shared<Fleet>(*restored.fleet);
  applied_fleet->machines.erase("3");
  restored.fleet = applied_fleet;
  const DesiredState outdated = repair_desired_state(returning, restored).value();
  EXPECT_EQ(outdated.file_version, returning.file_version);
  EXPECT_EQ(repair_desired_state(current, outdated).value().fleet, current.fleet);
  EXPECT_FALSE(repair_desired_state(restored, outdated)) << "an agent that has adopted it gives it up";
}

TEST(RestoredEtcd, DiscardsAFileThatUndoesARestartWhichTheBackupLacks) {
  DesiredState current = make_copy(10, true, 1, false);
  current.placement.last_poll_id = 1;
  current.placement.shards.at("north").restart_file_version = 10;
  EXPECT_EQ(repair_desired_state(current, make_copy(20, true)).value().fleet, current.fleet);
}

TEST(FleetCopy, OfALaterFormatIsRefusedAndADamagedOneIgnored) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / ".desired.json";
  replace_file(path, R"({"version": 2})");
  EXPECT_THROW(load_desired_state(path, "fleet.toml"), InputError);
  replace_file(path, R"({"vers)");
  EXPECT_EQ(load_desired_state(path, "fleet.toml").fleet, nullptr);
}

TEST(FleetCopy, StandsInForALocalFileThatIsInvalidOutsideItsFleetTable) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "fleet.toml";
  const std::string text = "machine = [{name = 'm', host = '192.0.2.1'}]\n";
  replace_file(path, text + "fleet.poll_interval_ms = 50\nnat.misspelt_key = 1\n");
  EXPECT_THROW(load_fleet_or_copy(path, "copy"), InputError);
  const DesiredState copy{std::make_shared<Fleet>(parse_fleet(text, path)), 1};
  save_desired_state(copy.fleet->local.data_directory / "copy", copy);
  const Fleet fleet = load_fleet_or_copy(path, "copy");
  EXPECT_EQ(fleet.local.poll_interval_ms, 50);
  EXPECT_TRUE(fleet.machines.contains("m"));
  EXPECT_EQ(find_copy_origin(copy, {}, fleet, /*has_members=*/true), CopyOrigin::kSameFleet);
  EXPECT_EQ(find_copy_origin(copy, {}, fleet, /*has_members=*/false), CopyOrigin::kUnknown);
  replace_file(path, text + "fleet.misspelt_key = 1\n");
  EXPECT_THROW(load_fleet_or_copy(path, "copy"), InputError);
}

TEST(FleetCopy, ExpectedFailureItDoesNotStandInForAFileWithASyntaxError) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "fleet.toml";
  const std::string text = "machine = [{name = 'm', host = '192.0.2.1'}]\n";
  const DesiredState copy{std::make_shared<Fleet>(parse_fleet(text, path)), 1};
  save_desired_state(copy.fleet->local.data_directory / "copy", copy);
  replace_file(path, text + "nat.filtering = 'address_dependent\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(load_fleet_or_copy(path, "copy")), "fleet.toml");
}

// Nothing reads etcd's placement while its file does not parse.
TEST(FleetCopy, ExpectedFailureALaterReleasesValueMakesAStoredFileUnreadable) {
  const std::string text = "machine = [{name = 'm', host = '192.0.2.1'}]\n";
  EXPECT_NO_THROW(parse_fleet(text + "nat.later_key = 'later_mode'\n", "fleet.toml", FileUse::kStored));
  EXPECT_NONFATAL_FAILURE(
      EXPECT_NO_THROW(parse_fleet(text + "nat.filtering = 'later_mode'\n", "fleet.toml", FileUse::kStored)),
      "filtering");
}

// Calls `check` with each digit of the file changed to another digit.
void flip_each_digit(const std::filesystem::path& path, const std::function<void()>& check) {
  std::string text = read_input_file(path, 1 << 20);
  for (char& character : text) {
    if (std::isdigit(character) == 0) continue;
    character ^= 1;
    std::ofstream(path) << text;
    SCOPED_TRACE(text);
    check();
    character ^= 1;
  }
}

TEST(FleetCopy, WithAFlippedBitIsIgnored) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "copy";
  save_desired_state(
      path,
      {std::make_shared<Fleet>(parse_fleet("machine = [{name = 'm', host = '192.0.2.1'}]", "fleet.toml")),
       1234,
       {.last_member_id = 3}});
  ASSERT_EQ(load_desired_state(path, "fleet.toml").file_version, 1234);
  flip_each_digit(path, [&] { EXPECT_EQ(load_desired_state(path, "fleet.toml").fleet, nullptr); });
  const ShardCatalog catalog{.removal_times_ms = {{"north", WallTimeMs{1234}}}};
  save_shard_catalog(path, catalog);
  ASSERT_EQ(load_shard_catalog(path), catalog);
  flip_each_digit(path, [&] { EXPECT_EQ(load_shard_catalog(path), ShardCatalog()); });
}

}  // namespace
}  // namespace ftnat::fleet
