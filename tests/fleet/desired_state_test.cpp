#include "fleet/desired_state.h"

#include <gtest/gtest.h>

#include "base/errors.h"
#include "base/files.h"
#include "tests/base/test_support.h"

namespace ftnat::fleet {
namespace {

// One shard with external_prefix. Its claim is granted, unless claim_id is 0.
DesiredState make_desired_state(std::string_view external_prefix, LedgerEntryId claim_id) {
  auto fleet = std::make_shared<Fleet>();
  fleet->shards["north"].config.nat.external_prefixes =
      parse_address_set(external_prefix).value().get_prefixes();
  DesiredState desired{.fleet = fleet};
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

TEST(FleetCopy, OfALaterFormatIsRefusedAndADamagedOneIgnored) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / ".desired.json";
  replace_file(path, R"({"version": 2})");
  EXPECT_THROW(load_desired_state(path, "fleet.toml"), InputError);
  replace_file(path, R"({"vers)");
  EXPECT_EQ(load_desired_state(path, "fleet.toml").fleet, nullptr);
}

}  // namespace
}  // namespace ftnat::fleet
