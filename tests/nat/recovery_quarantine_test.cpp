// What a recovery withholds from new mappings, and for how long.
#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

constexpr GroupTimeMs kShortQuarantineMs = 4500;
constexpr GroupTimeMs kLongQuarantineMs = 112'500;

// The parameter is the format level.
class QuarantineAtLevel : public PoolTest, public testing::WithParamInterface<FormatLevel> {
 protected:
  QuarantineAtLevel() {
    layout_.format_level = GetParam();
    settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 32}};
    settings_.timeouts = {100'000, 4000, 4000, 4000, 4000, 4000, 500};
    protocol_ = packet::Protocol::kTcp;
  }
};

TEST_P(QuarantineAtLevel, AFullAssignedBlockEndsNoQuarantineOfItsNeighbors) {
  use_deterministic_pool(26, 1008);
  start_nat();
  const std::set<Endpoint> old_endpoints = open_mappings(0, 0, 100);
  start_recovery();
  run_idle(kShortQuarantineMs + 2000, 100);
  ASSERT_LT(open_mappings(1, 0, 1100).size(), 1100);
  const std::set<Endpoint> new_endpoints = open_mappings(0, 1000, 800);
  EXPECT_EQ(new_endpoints.size(), 800);
  EXPECT_EQ(count_common(old_endpoints, new_endpoints), 0);
}

INSTANTIATE_TEST_SUITE_P(Level, QuarantineAtLevel, testing::Values(0, 1));

}  // namespace
}  // namespace ftnat::nat::pool_test
