#include "nat/translate/icmp_rate_limiter.h"

#include <gtest/gtest.h>

namespace ftnat::test {
namespace {

TEST(IcmpRateLimiter, HeavySendersStarveNoOtherDestination) {
  constexpr std::uint32_t kHeavySenderCount = 40;
  nat::IcmpRateLimiter limiter(1);
  for (std::uint32_t sender = 0; sender < kHeavySenderCount; ++sender) {
    std::uint64_t error_count = 0;
    while (limiter.try_acquire(packet::kTtlExceeded, {sender}, 0)) ++error_count;
    EXPECT_LE(error_count, nat::IcmpRateLimiter::kDestinationRate);
  }
  for (std::uint32_t sender = kHeavySenderCount; sender < 2000; ++sender)
    ASSERT_TRUE(limiter.try_acquire(packet::kTtlExceeded, {sender}, 0)) << sender;
}

}  // namespace
}  // namespace ftnat::test
