#include "recovery/sync_pacer.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace ftnat::recovery {
namespace {

struct PacedWrite {
  double longest_sync_s = 0;
  double megabytes_per_s = 0;
};

// Writes 300 MB to a disk whose write cache takes any amount. A sync waits for all of it, and for the
// latency.
PacedWrite write_paced_snapshot(double megabytes_per_s, const std::function<double(int)>& get_latency_s) {
  constexpr double kSizeBytes = 300e6;
  SyncPacer pacer;
  PacedWrite result;
  double written_bytes = 0;
  double time_s = 0;
  for (int sync_index = 0; written_bytes < kSizeBytes; ++sync_index) {
    const auto window_bytes = static_cast<double>(pacer.take_bytes(SIZE_MAX));
    EXPECT_TRUE(pacer.is_sync_due());
    const double sync_s = get_latency_s(sync_index) + window_bytes / 1e6 / megabytes_per_s;
    pacer.record_sync(static_cast<std::int64_t>(sync_s * 1e6) * kMicrosecondNs);
    result.longest_sync_s = std::max(result.longest_sync_s, sync_s);
    written_bytes += window_bytes;
    time_s += sync_s;
  }
  result.megabytes_per_s = written_bytes / 1e6 / time_s;
  return result;
}

TEST(SyncPacer, KeepsSyncsShortAndUsesMostOfTheBandwidth) {
  for (const double megabytes_per_s : {15.0, 100.0, 500.0, 3000.0}) {
    const PacedWrite result = write_paced_snapshot(megabytes_per_s, [](int) { return 0.001; });
    EXPECT_LT(result.longest_sync_s, megabytes_per_s < 100 ? 0.08 : 0.012) << megabytes_per_s;
    EXPECT_GT(result.megabytes_per_s, 0.8 * megabytes_per_s);
  }
}

TEST(SyncPacer, ALongOrRisingLatencyDoesNotKeepTheWindowSmall) {
  for (const double first_latency_s : {0.1, 0.001}) {
    const PacedWrite result =
        write_paced_snapshot(50, [&](int sync_index) { return sync_index < 4 ? first_latency_s : 0.1; });
    EXPECT_LT(result.longest_sync_s, 0.35) << first_latency_s;
    EXPECT_GT(result.megabytes_per_s, 20) << first_latency_s;
  }
}

TEST(SyncPacer, AVaryingLatencyDoesNotKeepTheWindowSmall) {
  for (unsigned seed = 1; seed <= 100; ++seed) {
    std::mt19937 random(seed);
    const PacedWrite result =
        write_paced_snapshot(1000, [&](int) { return static_cast<double>(random() % 160) / 1000; });
    EXPECT_GT(result.megabytes_per_s, 15) << seed;
  }
}

}  // namespace
}  // namespace ftnat::recovery
