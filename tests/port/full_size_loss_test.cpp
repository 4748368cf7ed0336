// The loss test of PathMonitor, on paths that answer at once.
#include <gtest/gtest.h>

#include <random>

#include "port/path_monitor.h"

namespace ftnat::port {
namespace {

class MonitoredPath {
 public:
  using LossModel = std::function<bool(bool is_full_size)>;

  MonitoredPath() {
    run_until_impaired(200, [](bool) { return false; });
  }

  // Returns whether the path became impaired within interval_count probe intervals.
  bool run_until_impaired(int interval_count, const LossModel& is_lost) {
    for (int index = 0; index < interval_count && !is_impaired(); ++index) run_interval(is_lost);
    return is_impaired();
  }
  void run_interval(const LossModel& is_lost) {
    now_ns_ += PathMonitor::kProbeIntervalNs;
    ASSERT_TRUE(monitor_.start_probe(now_ns_));
    interval_probe_count_ = 0;
    monitor_.send_probes([&](std::uint64_t sequence) {
      ++interval_probe_count_;
      if (!is_lost(PathMonitor::is_full_size(sequence))) monitor_.handle_answer(sequence, 0);
    });
  }
  void lose_full_size_probe() {
    for (int index = 0; index < 4; ++index) run_interval([](bool is_full_size) { return is_full_size; });
  }
  [[nodiscard]] bool is_impaired() const { return monitor_.get_impairment() != Impairment::kNone; }
  [[nodiscard]] int get_interval_probe_count() const { return interval_probe_count_; }

 private:
  PathMonitor monitor_{UINT64_MAX - 3};
  MonotonicNs now_ns_ = 0;
  int interval_probe_count_ = 0;
};

int count_detections(int interval_count, double loss_share) {
  std::mt19937 random(1);
  std::bernoulli_distribution is_hit(loss_share);
  int count = 0;
  for (int run = 0; run < 1000; ++run)
    count += MonitoredPath().run_until_impaired(
        interval_count, [&](bool is_full_size) { return is_full_size && is_hit(random); });
  return count;
}

TEST(FullSizeLoss, FindsTheLossOfLargePacketsSoonAfterTheFirstLostProbe) {
  EXPECT_GT(count_detections(100, 0.1), 800);
  EXPECT_GT(count_detections(100, 0.05), 550);
  EXPECT_GT(count_detections(300, 0.05), 950);
}

TEST(FullSizeLoss, ToleratesRareLosses) { EXPECT_LE(count_detections(1000, 0.001), 1); }

TEST(FullSizeLoss, EndsAfterASingleLoss) {
  MonitoredPath path;
  path.lose_full_size_probe();
  int probe_count = 0;
  EXPECT_FALSE(path.run_until_impaired(1000, [&](bool) { return ++probe_count == 0; }));
  EXPECT_EQ(probe_count, 1160);
}

TEST(FullSizeLoss, APolicerThatDropsOnlyTheExtraProbesIsNoImpairment) {
  MonitoredPath path;
  path.lose_full_size_probe();
  EXPECT_FALSE(path.run_until_impaired(
      1000, [&](bool is_full_size) { return is_full_size && path.get_interval_probe_count() > 1; }));
}

TEST(FullSizeLoss, TheImpairmentLastsUntilTheRepairWithoutExtraProbes) {
  MonitoredPath path;
  int full_size_count = 0;
  const auto is_lost = [&](bool is_full_size) { return is_full_size && ++full_size_count % 30 == 0; };
  ASSERT_TRUE(path.run_until_impaired(170, is_lost));
  for (int index = 0; index < 3000; ++index) {
    path.run_interval(is_lost);
    ASSERT_TRUE(path.is_impaired());
    ASSERT_EQ(path.get_interval_probe_count(), 1);
  }
  for (int index = 0; index < 520; ++index) path.run_interval([](bool) { return false; });
  EXPECT_FALSE(path.is_impaired());
}

}  // namespace
}  // namespace ftnat::port
