#include "base/divisor.h"

#include <gtest/gtest.h>

namespace ftnat {
namespace {

TEST(Divisor, GivesTheQuotientAroundTheFirstAndTheLastMultiple) {
  const auto check_divisor = [](std::uint32_t value) {
    const std::uint32_t last_multiple = UINT32_MAX / value * value;
    for (const std::uint32_t dividend : {0U, value - 1, value, last_multiple - 1, last_multiple, UINT32_MAX})
      ASSERT_EQ(Divisor(value).divide(dividend), dividend / value) << dividend << " / " << value;
  };
  for (std::uint32_t value = 1; value <= 65'536; ++value) {
    ASSERT_NO_FATAL_FAILURE(check_divisor(value));
    ASSERT_NO_FATAL_FAILURE(check_divisor(-value));
  }
}

}  // namespace
}  // namespace ftnat
