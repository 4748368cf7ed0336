#include "datapath/reset_times.h"

#include <gtest/gtest.h>

namespace ftnat::datapath {
namespace {

TEST(ResetTimeTable, AnOldResetNeverSeemsToBeLater) {
  ResetTimeTable table;
  table.record_reset(7, {}, 2 * kSecondNs);
  EXPECT_TRUE(table.has_reset_after(7, kSecondNs));
  EXPECT_FALSE(table.has_reset_after(7 + (1 << 16), kSecondNs));
  for (int minutes = 1; minutes < 200; ++minutes) {
    for (const std::uint32_t slot : {0, 7})
      EXPECT_FALSE(table.has_reset_after(slot, minutes * 60 * kSecondNs));
  }
}

}  // namespace
}  // namespace ftnat::datapath
