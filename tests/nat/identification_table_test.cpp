#include "nat/translate/identification_table.h"

#include <gtest/gtest.h>

#include <set>

namespace ftnat::nat {
namespace {

TEST(IdentificationTableTest, RepeatsNoValueEarlyWhenItsCounterPasses32Bits) {
  IdentificationTable table(1, 0, 1);
  std::set<std::uint16_t> identifications;
  for (std::uint32_t count = 0; count < IdentificationTable::kValuesPerNode; ++count)
    ASSERT_TRUE(identifications.insert(table.allocate_identification({{1}, 1}, {2}, {})).second) << count;
}

}  // namespace
}  // namespace ftnat::nat
