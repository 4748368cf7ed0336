#include "datapath/hint_limiter.h"

#include <gtest/gtest.h>

namespace ftnat::datapath {
namespace {

TEST(HintLimiter, TwoFlowsOfOneBucketEachGetOneHintAMillisecond) {
  HintLimiter limiter;
  for (std::uint64_t index = 0; index < 8; ++index)
    EXPECT_EQ(limiter.try_acquire(index % 2 << 32, GroupTimeMs{1 + index / 4}), index % 4 < 2) << index;
}

}  // namespace
}  // namespace ftnat::datapath
