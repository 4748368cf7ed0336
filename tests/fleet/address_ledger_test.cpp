#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "fleet/address_planner.h"
#include "fleet/member_pool.h"
#include "nat/policy/pool_settings.h"
#include "tests/fleet/address_model.h"

namespace ftnat::fleet {
namespace {

void run_reliable_rounds(AddressModel& model) {
  for (int round = 0; round < 25; ++round) model.run_round(true);
}

TEST(FleetAddresses, AreNeverInTwoGroupsWhateverEtcdReturns) {
  constexpr std::uint64_t kSeedCount = 100;
  spdlog::set_level(spdlog::level::err);
  std::size_t handover_count = 0;
  std::size_t complete_count = 0;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    AddressModel model(seed);
    for (std::uint64_t round = 0; round < 300; ++round) {
      if (round % (2 + seed % 9) == 1) model.inject_event();
      model.run_round(false);
    }
    handover_count += model.get_handover_count();
    model.reconnect_machines();
    // The unused addresses from 100 on end any exchange of whole pools.
    for (const std::uint32_t first_address : {100, 0}) {
      run_reliable_rounds(model);
      model.apply_random_file(first_address);
    }
    run_reliable_rounds(model);
    ASSERT_EQ(model.get_violation(), "") << "seed " << seed;
    if (!model.are_groups_complete()) continue;
    ++complete_count;
    ASSERT_TRUE(model.has_converged()) << "seed " << seed;
  }
  EXPECT_GT(handover_count, 3 * kSeedCount);
  EXPECT_GT(complete_count, kSeedCount * 9 / 10);
}

// Shard s0 on m0 to m2, of five machines. Its file has 192.0.2.0/24, and a claim is pending for that.
class AddressPlannerTest : public testing::Test {
 protected:
  static constexpr LedgerEntryId kClaimId = 1;
  static constexpr GroupId kGroupId = 7;

  AddressPlannerTest() {
    fleet_.shards["s0"].config.nat.external_prefixes = addresses_.get_prefixes();
    state_.placement = {3, {{"s0", {.members = {{{1, "m0"}, {2, "m1"}, {3, "m2"}}}, .group_id = kGroupId}}}};
    state_.ledger.is_complete = true;
    state_.ledger.claims[kClaimId] = {"s0", kGroupId, 3, false, addresses_, addresses_};
    for (const char* machine : {"m0", "m1", "m2", "m3", "m4"}) {
      fleet_.machines[machine] = {};
      state_.ledger.voter_sets[2].insert(machine);
    }
  }

  void confirm_ledger(std::initializer_list<const char*> machines) {
    for (const char* machine : machines) state_.ledger_digests[machine] = state_.ledger.compute_digest();
  }
  // m0 is the primary of epoch 3.
  void report_members(const AddressSet& pool) {
    const ShardPlacement& shard = state_.placement.shards.at("s0");
    for (const MemberPlacement& member : shard.members) {
      state_.reports[member.machine]["s0"] = {.id = member.id,
                                              .group_id = kGroupId,
                                              .generation = shard.get_generation(),
                                              .ledger_digest = state_.ledger.compute_digest(),
                                              .role = member.machine == "m0" ? "primary" : "replica",
                                              .epoch = 3,
                                              .pool = pool,
                                              .synced_policy_batch = 20};
    }
  }
  AddressLedger plan_ledger() {
    return plan_addresses(fleet_, state_, [this] { return ++last_id_; });
  }

  const AddressSet addresses_ = *parse_address_set("192.0.2.0/24");
  const AddressSet other_addresses_ = *parse_address_set("198.51.100.0/24");
  Fleet fleet_;
  FleetState state_;
  LedgerEntryId last_id_ = 100;
};

TEST_F(AddressPlannerTest, AddsNoClaimThatWouldMakeEtcdRefuseThePlan) {
  confirm_ledger({"m0", "m1", "m2"});
  for (std::uint32_t index = 0; index < 55'000; ++index)
    fleet_.shards["s0"].config.nat.external_prefixes.push_back({{0xC612'0000 + 2 * index}, 32});
  EXPECT_EQ(plan_ledger().claims.size(), 1U);
  EXPECT_NE(explain_missing_addresses(fleet_, state_)["s0"].find("the ledger has space"), std::string::npos);
}

TEST_F(AddressPlannerTest, GrantsWithAMajorityOfEachVoterSet) {
  state_.ledger.voter_sets[3] = {"m0", "m5", "m6"};
  confirm_ledger({"m0", "m1", "m5"});
  EXPECT_FALSE(plan_ledger().claims.at(kClaimId).is_granted);
  state_.ledger_digests.erase("m5");
  confirm_ledger({"m2"});
  EXPECT_FALSE(plan_ledger().claims.at(kClaimId).is_granted);
  state_.drains = {{"m5", Drain::kForced}, {"m6", Drain::kForced}};
  EXPECT_TRUE(plan_ledger().claims.at(kClaimId).is_granted);
}

TEST_F(AddressPlannerTest, ReleasesOnlyOnReportsOfOneEpochAndGeneration) {
  state_.ledger.claims[kClaimId].usable = {};
  report_members(other_addresses_);
  EXPECT_FALSE(plan_ledger().claims.contains(kClaimId));
  state_.reports["m1"]["s0"].epoch = 0;
  EXPECT_TRUE(plan_ledger().claims.contains(kClaimId));
  report_members(other_addresses_);
  state_.reports["m0"]["s0"].generation = 4;
  EXPECT_TRUE(plan_ledger().claims.contains(kClaimId));
}

TEST_F(AddressPlannerTest, ReleasesOnlyOnceEveryLiveMemberHasSyncedThePrimarysPolicy) {
  state_.ledger.claims[kClaimId].usable = {};
  report_members(other_addresses_);
  for (const BatchIndex batch : {BatchIndex{0}, BatchIndex{10}}) {
    state_.reports["m2"]["s0"].synced_policy_batch = batch;
    EXPECT_TRUE(plan_ledger().claims.contains(kClaimId));
  }
  state_.reports.erase("m2");
  EXPECT_TRUE(plan_ledger().claims.contains(kClaimId));
  state_.drains["m2"] = Drain::kForced;
  EXPECT_FALSE(plan_ledger().claims.contains(kClaimId));
  state_.placement.shards["s0"].move.phase = MovePhase::kCopying;
  EXPECT_TRUE(plan_ledger().claims.contains(kClaimId)) << "the old member may return";
}

TEST_F(AddressPlannerTest, ChecksARecoveredPoolAgainstTheLedger) {
  const AddressSet moved = *parse_address_set("198.51.100.0/25");
  state_.ledger.claims[5] = {"s1", kGroupId + 1, 6, true, moved, moved};
  report_members(addresses_ | other_addresses_);
  EXPECT_EQ(find_foreign_addresses(state_.ledger, "s0", kGroupId, addresses_ | other_addresses_), moved);
  const AddressLedger ledger = plan_ledger();
  EXPECT_EQ(ledger.claims.at(last_id_),
            (AddressClaim{"s0", kGroupId, 3, false, other_addresses_ - moved, {}}));
}

TEST_F(AddressPlannerTest, BlocksAShardsNameUntilItsEarlierGroupHasStopped) {
  state_.placement.shards.clear();
  fleet_.shards["s0"].config.nat.external_prefixes = other_addresses_.get_prefixes();
  confirm_ledger({"m0", "m1", "m2"});
  EXPECT_TRUE(find_blocked_shards(fleet_, state_).contains("s0"));
  state_.ledger.close_entry(kClaimId);
  confirm_ledger({"m0", "m1", "m2"});
  EXPECT_TRUE(find_blocked_shards(fleet_, state_).empty());
}

// Each claim that has ended keeps its ID in the ledger.
TEST_F(AddressPlannerTest, ExpectedFailureClosedClaimsFillTheLedger) {
  for (LedgerEntryId index = 0; index < 80'000; ++index) state_.ledger.closed_ids.insert(UINT64_MAX - index);
  state_.ledger.close_entry(kClaimId);
  confirm_ledger({"m0", "m1", "m2"});
  const bool has_new_claim = !plan_ledger().claims.empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_new_claim), "has_new_claim");
}

TEST_F(AddressPlannerTest, ARevertedFileKeepsARevokedAddressOnlyIfItIsStillActive) {
  nat::NatSettings& file = fleet_.shards["s0"].config.nat;
  set_external_prefixes(file, (addresses_ | other_addresses_).get_prefixes());
  file.static_mappings = {
      {.inside = *parse_endpoint("100.64.0.1:80"), .external = *parse_endpoint("192.0.2.1:80")}};
  state_.ledger.claims[kClaimId] = {"s0", kGroupId, 3, true, addresses_ | other_addresses_, other_addresses_};
  const MemberPool pool =
      get_member_pool({std::make_shared<Fleet>(fleet_), 0, state_.placement, state_.ledger}, "s0", 0);
  const nat::NatSettings restricted = nat::restrict_to_addresses(file, pool.configured);
  for (const nat::NatSettings& running : {file, restricted}) {
    nat::NatSettings settings = nat::keep_running_pools(restricted, running, pool.retained.value());
    nat::keep_replaced_mappings(settings, running, pool.awaited_mappings);
    EXPECT_EQ(settings, running);
  }
}

TEST_F(AddressPlannerTest, GivesAReplacementItsOwnClaimBeforeItAddsAnAddress) {
  state_.ledger.claims[kClaimId].is_granted = true;
  state_.placement.shards["s0"].members[0].id = 4;
  const auto get_pool = [&] {
    return get_member_pool({std::make_shared<Fleet>(fleet_), 0, state_.placement, state_.ledger}, "s0", 0);
  };
  EXPECT_TRUE(get_pool().may_reload(addresses_));
  EXPECT_FALSE(get_pool().may_reload(other_addresses_));
  report_members(other_addresses_);
  state_.ledger = plan_ledger();
  confirm_ledger({"m0", "m1", "m2"});
  state_.ledger = plan_ledger();
  EXPECT_TRUE(get_pool().may_reload(other_addresses_));
}

TEST_F(AddressPlannerTest, RevokesNoAddressUntilEachPoolHasANewOne) {
  const AddressSet business_addresses = *parse_address_set("203.0.113.0/24");
  nat::NatSettings& settings = fleet_.shards["s0"].config.nat;
  settings.pools = {{.name = "business", .prefixes = business_addresses.get_prefixes()}};
  set_external_prefixes(settings, other_addresses_.get_prefixes());
  state_.ledger.claims[kClaimId].is_granted = true;
  state_.ledger.claims[5] = {"s0", kGroupId, 3, true, other_addresses_, other_addresses_};
  const auto get_pool = [&] {
    return get_member_pool({std::make_shared<Fleet>(fleet_), 0, state_.placement, state_.ledger}, "s0", 0);
  };
  EXPECT_EQ(plan_ledger().claims.at(kClaimId).usable, addresses_);
  EXPECT_EQ(get_pool().configured, addresses_ | other_addresses_);
  EXPECT_EQ(get_pool().retained, addresses_);
  state_.ledger.claims[6] = {"s0", kGroupId, 3, true, business_addresses, business_addresses};
  EXPECT_TRUE(plan_ledger().claims.at(kClaimId).usable.is_empty());
  EXPECT_TRUE(get_pool().is_complete);
  EXPECT_FALSE(get_pool().retained);
}

// The default pool has 192.0.2.0/31 with one address excluded, and the class business has its own pool.
class AwaitedPoolTest : public testing::Test {
 protected:
  static std::vector<Ipv4Prefix> parse_prefixes(std::string_view text) {
    return parse_address_set(text).value().get_prefixes();
  }

  AwaitedPoolTest() { set_external_prefixes(running_, parse_prefixes("192.0.2.0/31")); }

  // What the shard enforces of `file` while it has only the addresses of running_.
  [[nodiscard]] nat::NatSettings derive_settings(const nat::NatSettings& file) const {
    const AddressSet granted(running_.external_prefixes);
    return nat::keep_running_pools(nat::restrict_to_addresses(file, granted), running_,
                                   granted - AddressSet(file.external_prefixes));
  }

  nat::NatSettings running_{
      .inside_prefixes = parse_prefixes("100.64.0.0/16"),
      .excluded_addresses = parse_prefixes("192.0.2.1"),
      .pools = {{"business", parse_prefixes("192.0.2.2/31"), parse_prefixes("192.0.2.3")}},
      .classes = {{"business", parse_prefixes("100.64.1.0/24"), "business"}}};
};

TEST_F(AwaitedPoolTest, EachAddressKeepsItsPoolAndItsExclusionWhileTheRestOfTheFileApplies) {
  nat::NatSettings file = running_;
  file.excluded_addresses.clear();
  file.pools = {{"business", parse_prefixes("198.51.100.2")}};
  set_external_prefixes(file, parse_prefixes("198.51.100.1"));
  file.firewall_rules.emplace_back();
  nat::NatSettings expected = running_;
  expected.firewall_rules = file.firewall_rules;
  EXPECT_EQ(derive_settings(file), expected);
}

TEST_F(AwaitedPoolTest, AClassKeepsThePoolOfItsSubscribersUntilItsNewOneHasAnAddress) {
  nat::NatSettings file = running_;
  file.pools = {{"gold", parse_prefixes("198.51.100.2")}};
  file.classes = {{"business", parse_prefixes("100.64.1.0/24"), "gold"},
                  {"former-business", parse_prefixes("100.64.1.0/25"), "gold"},
                  {"former-default", parse_prefixes("100.64.2.0/24"), "gold"},
                  {"new", parse_prefixes("100.65.0.0/24"), "gold"}};
  set_external_prefixes(file, parse_prefixes("192.0.2.0/31"));
  const nat::NatSettings settings = derive_settings(file);
  EXPECT_EQ(settings.pools.at(1), running_.pools[0]);
  EXPECT_EQ(list_default_prefixes(settings), list_default_prefixes(running_));
  std::vector<std::string> pools;
  std::ranges::transform(settings.classes, std::back_inserter(pools), &nat::SubscriberClass::pool);
  EXPECT_EQ(pools, (std::vector<std::string>{"business", "business", "default", "gold"}));
}

TEST_F(AwaitedPoolTest, APoolKeepsItsLastAddressAlthoughTheFileMovesOrExcludesIt) {
  nat::NatSettings moved = running_;
  moved.excluded_addresses.clear();
  moved.pools[0].prefixes = parse_prefixes("192.0.2.0/30");
  set_external_prefixes(moved, parse_prefixes("198.51.100.1"));
  nat::NatSettings excluded = running_;
  excluded.excluded_addresses = parse_prefixes("192.0.2.0/31");
  set_external_prefixes(excluded, {*parse_prefix("192.0.2.0/31"), *parse_prefix("198.51.100.1/32")});
  for (const nat::NatSettings& file : {moved, excluded}) {
    EXPECT_TRUE(awaits_pool_addresses(file, AddressSet(running_.external_prefixes)));
    EXPECT_FALSE(awaits_pool_addresses(file, AddressSet(file.external_prefixes)));
    EXPECT_EQ(derive_settings(file), running_);
  }
}

TEST_F(AwaitedPoolTest, AStaticMappingStaysUntilItsReplacementHasItsAddress) {
  const auto make_mapping = [](const char* inside, const char* external) {
    return nat::StaticMapping{.inside = *parse_endpoint(inside), .external = *parse_endpoint(external)};
  };
  const nat::StaticMapping renumbered = make_mapping("100.64.0.1:80", "192.0.2.0:80");
  const nat::StaticMapping deleted = make_mapping("100.64.0.1:81", "192.0.2.0:81");
  const nat::StaticMapping successor = make_mapping("100.64.0.3:82", "192.0.2.0:82");
  running_.static_mappings = {renumbered, deleted, make_mapping("100.64.0.2:82", "192.0.2.0:82")};
  const std::vector awaited = {make_mapping("100.64.0.1:80", "198.51.100.1:80"),
                               make_mapping("100.64.0.2:82", "198.51.100.1:82")};
  nat::NatSettings file = running_;
  file.static_mappings = {awaited[0], awaited[1], successor};
  set_external_prefixes(file, {*parse_prefix("192.0.2.0/31"), *parse_prefix("198.51.100.1/32")});
  EXPECT_TRUE(awaits_pool_addresses(file, AddressSet(running_.external_prefixes)));
  nat::NatSettings settings = derive_settings(file);
  nat::keep_replaced_mappings(settings, running_, awaited);
  EXPECT_EQ(settings.static_mappings, (std::vector{successor, renumbered}));
}

TEST(FleetAddresses, OmitTheStaticMappingsOfAnAddressThatIsNotGranted) {
  const nat::StaticMapping granted{.external = *parse_endpoint("192.0.2.1:80")};
  const nat::NatSettings settings{
      .external_prefixes = {*parse_prefix("192.0.2.0/24")},
      .static_mappings = {{.external = *parse_endpoint("192.0.2.200:80")}, granted}};
  const nat::NatSettings restricted =
      nat::restrict_to_addresses(settings, *parse_address_set("192.0.2.0/25"));
  EXPECT_EQ(restricted.external_prefixes, std::vector{*parse_prefix("192.0.2.0/25")});
  EXPECT_EQ(restricted.static_mappings, std::vector{granted});
}

TEST(FleetAddresses, StayInTheirPoolsWhileSomeAreNotGranted) {
  nat::NatSettings settings{.pools = {{.name = "business",
                                       .prefixes = {*parse_prefix("192.0.2.128/25")},
                                       .excluded_addresses = {*parse_prefix("192.0.2.200/32")}}}};
  set_external_prefixes(settings, {*parse_prefix("192.0.2.0/25")});
  const nat::NatSettings restricted = nat::restrict_to_addresses(
      settings, AddressSet({*parse_prefix("192.0.2.64/26"), *parse_prefix("192.0.2.128/26")}));
  EXPECT_EQ(list_default_prefixes(restricted), std::vector{*parse_prefix("192.0.2.64/26")});
  EXPECT_EQ(restricted.pools.at(0).prefixes, std::vector{*parse_prefix("192.0.2.128/26")});
  EXPECT_TRUE(restricted.pools[0].excluded_addresses.empty());
}

}  // namespace
}  // namespace ftnat::fleet
