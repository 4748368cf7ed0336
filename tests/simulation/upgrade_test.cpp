#include <gtest/gtest.h>

#include "tests/simulation/scenario.h"

namespace ftnat::simulation {
namespace {

TEST(UpgradeTest, MixedReleasesRollbacksAndResizesKeepEveryPromise) {
  std::uint64_t operation_count = 0;
  for (std::uint64_t seed = kFirstUpgradeSeed; seed < kFirstUpgradeSeed + 30; ++seed) {
    const RunResult result = run_seed(seed);
    EXPECT_EQ(result.violation, "") << "seed " << seed;
    operation_count += result.operation_count;
  }
  EXPECT_GE(operation_count, 30U);
}

}  // namespace
}  // namespace ftnat::simulation
