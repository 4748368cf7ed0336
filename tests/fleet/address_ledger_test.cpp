#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "fleet/member_pool.h"
#include "tests/fleet/address_model.h"

namespace ftnat {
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

TEST(FleetAddresses, OmitTheStaticMappingsOfAnAddressThatIsNotGranted) {
  const StaticMapping granted{.external = *parse_endpoint("192.0.2.1:80")};
  const NatSettings settings{.external_prefixes = {*parse_prefix("192.0.2.0/24")},
                             .static_mappings = {{.external = *parse_endpoint("192.0.2.200:80")}, granted}};
  const NatSettings restricted = restrict_to_addresses(settings, *parse_address_set("192.0.2.0/25"));
  EXPECT_EQ(restricted.external_prefixes, std::vector{*parse_prefix("192.0.2.0/25")});
  EXPECT_EQ(restricted.static_mappings, std::vector{granted});
}

}  // namespace
}  // namespace ftnat
