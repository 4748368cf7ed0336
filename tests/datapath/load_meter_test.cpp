#include "datapath/load_meter.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace ftnat::datapath {
namespace {

// Sources that differ only in their upper half share a bucket.
TEST(LoadMeter, HeavySourcesInOneBucketKeepTheirCountsAndNoCountIsTooHigh) {
  LoadMeter meter;
  std::mt19937_64 random(1);
  std::map<std::uint64_t, std::uint32_t> counts;
  for (int index = 0; index < 20'000; ++index) {
    const std::uint64_t source = (1 + (index % 2 == 0 ? random() % 3 : 3 + random() % 1000)) << 32;
    meter.add_to_source(source, 1);
    ++counts[source];
  }
  for (const auto& [source, count] : counts) {
    EXPECT_LE(meter.get_count(source), count);
    EXPECT_EQ(meter.get_count(source) >= meter.get_threshold(16), source >> 32 <= 3);
  }
}

}  // namespace
}  // namespace ftnat::datapath
