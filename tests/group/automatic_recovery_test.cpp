#include "group/automatic_recovery.h"

#include <gtest/gtest.h>

namespace ftnat::group {
namespace {

TEST(AutomaticRecovery, TenMinutesOfServiceEndTheBackoff) {
  constexpr WallTimeMs kRecoveryTimeMs{1'700'000'000'000};
  StateSummary state{.commit_time_ms = kRecoveryTimeMs + 599'999};
  EXPECT_EQ(AutomaticRecovery::count_consecutive_recoveries(state), 1);
  state.history.add_recovery({1, {3, 10}}, kRecoveryTimeMs, 7);
  EXPECT_EQ(AutomaticRecovery::count_consecutive_recoveries(state), 1);  // The last one was an operator's.
  state.history.automatic_count = 4;
  EXPECT_EQ(AutomaticRecovery::count_consecutive_recoveries(state), 5);
  state.history.automatic_count = log::History::kMaxAutomaticCount;
  EXPECT_EQ(AutomaticRecovery::count_consecutive_recoveries(state), log::History::kMaxAutomaticCount);
  state.commit_time_ms += 1;
  EXPECT_EQ(AutomaticRecovery::count_consecutive_recoveries(state), 1);
}

}  // namespace
}  // namespace ftnat::group
