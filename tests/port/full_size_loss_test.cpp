// The extra probes of PathMonitor: how soon they find a loss, and what they cost a slow link.
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "port/path_monitor.h"

namespace ftnat::port {
namespace {

// The only monitor of its link.
class MonitoredPath {
 public:
  using LossModel = std::function<bool(bool is_full_size)>;

  explicit MonitoredPath(bool has_numbered_traffic = false) {
    if (!has_numbered_traffic) monitor_.share_link(1);
    run_until_impaired(40, [](bool) { return false; });
  }

  // Returns whether the path became impaired within interval_count probe intervals.
  bool run_until_impaired(int interval_count, const LossModel& is_lost) {
    for (int index = 0; index < interval_count && !is_impaired(); ++index) run_interval(is_lost);
    return is_impaired();
  }
  // Returns the number of full-size probes.
  int run_interval(const LossModel& is_lost, MonotonicNs round_trip_ns = 0) {
    now_ns_ += PathMonitor::kProbeIntervalNs;
    EXPECT_TRUE(monitor_.start_probe(now_ns_));
    int full_size_count = 0;
    monitor_.send_probes([&](std::uint64_t sequence) {
      full_size_count += PathMonitor::is_full_size(sequence);
      if (!is_lost(PathMonitor::is_full_size(sequence)))
        answers_.emplace_back(now_ns_ + round_trip_ns, sequence);
    });
    for (; !answers_.empty() && answers_.front().first < now_ns_ + PathMonitor::kProbeIntervalNs;
         answers_.pop_front())
      monitor_.handle_answer(answers_.front().second, 0);
    return full_size_count;
  }
  int count_full_size_probes(int interval_count) {
    int count = 0;
    for (int index = 0; index < interval_count; ++index) count += run_interval([](bool) { return false; });
    return count;
  }
  [[nodiscard]] bool is_impaired() const { return monitor_.get_impairment() != Impairment::kNone; }
  [[nodiscard]] PathMonitor& get_monitor() { return monitor_; }

 private:
  PathMonitor monitor_{UINT64_MAX - 3};
  MonotonicNs now_ns_ = 0;
  std::deque<std::pair<MonotonicNs, std::uint64_t>> answers_;  // With their arrival times.
};

// A tail-drop queue in front of a link of 10 Mbit/s. With no delay, it is a policer.
class SlowLink {
 public:
  static constexpr int kIntervalBytes = 12'500;

  explicit SlowLink(bool has_delay) : has_delay_(has_delay) {}

  // The traffic takes load_percent of the link. It arrives in a random order with the probes.
  void run_intervals(int interval_count, int load_percent) {
    for (int index = 0; index < interval_count; ++index) {
      const unsigned probe_step = random_() % 10;
      for (unsigned step = 0; step < 10; ++step) {
        queued_bytes_ = std::max(0, queued_bytes_ - kIntervalBytes / 10);
        for (due_bytes_ += kIntervalBytes * load_percent / 1000; due_bytes_ >= 1500; due_bytes_ -= 1500)
          lost_packet_count += !enqueue_packet(1500);
        if (step != probe_step) continue;
        full_size_count += path.run_interval(
            [&](bool is_full_size) { return !enqueue_packet(is_full_size ? 1500 : 100); },
            PathMonitor::kProbeIntervalNs * (has_delay_ ? queued_bytes_ : 0) / kIntervalBytes);
      }
      was_impaired |= path.is_impaired();
    }
  }

  MonitoredPath path;
  int lost_packet_count = 0;
  int full_size_count = 0;
  bool was_impaired = false;

 private:
  bool enqueue_packet(int bytes) {
    if (queued_bytes_ + bytes > 4 * kIntervalBytes) return false;
    queued_bytes_ += bytes;
    return true;
  }

  const bool has_delay_;
  std::mt19937 random_{1};
  int queued_bytes_ = 0;
  int due_bytes_ = 0;
};

// Of 1,000 runs.
int count_detections(int interval_count, double loss_share, bool spares_small_probes = true) {
  std::mt19937 random(1);
  std::bernoulli_distribution is_hit(loss_share);
  int count = 0;
  for (int run = 0; run < 1000; ++run)
    count += MonitoredPath().run_until_impaired(interval_count, [&](bool is_full_size) {
      return (is_full_size || !spares_small_probes) && is_hit(random);
    });
  return count;
}

TEST(FullSizeLoss, FindsALossOfFivePercentOrMoreWithin800Ms) {
  for (const double loss_share : {0.05, 0.1, 0.3, 0.6, 0.8, 0.9, 1.0})
    EXPECT_EQ(count_detections(80, loss_share), 1000) << loss_share;
  for (const double loss_share : {0.05, 0.1, 0.3, 0.6})
    EXPECT_EQ(count_detections(80, loss_share, false), 1000) << loss_share;
}

TEST(FullSizeLoss, ToleratesRareLosses) { EXPECT_LE(count_detections(1000, 0.001), 1); }

TEST(FullSizeLoss, EndsAfterASingleLoss) {
  MonitoredPath path(true);
  while (path.run_interval([](bool is_full_size) { return is_full_size; }) == 0) continue;
  EXPECT_EQ(path.count_full_size_probes(1000), 250 + 200);
  EXPECT_FALSE(path.is_impaired());
}

TEST(FullSizeLoss, TheMonitorsOfALinkShareItsProbes) {
  for (const int monitor_count : {1, 2, 3, 4, 12}) {
    MonitoredPath path;
    path.get_monitor().share_link(monitor_count);
    EXPECT_EQ(path.count_full_size_probes(100) * monitor_count, 300);
  }
}

TEST(FullSizeLoss, GapsInOnePercentOfTheTrafficStartALossTest) {
  MonitoredPath path(true);
  path.get_monitor().record_traffic(1000, 9);
  EXPECT_EQ(path.count_full_size_probes(100), 25);
  path.get_monitor().record_traffic(1050, 10);
  EXPECT_EQ(path.count_full_size_probes(100), 25 + 200);
}

TEST(FullSizeLoss, APolicerThatHasRoomForTheRegularProbesIsNoImpairment) {
  for (int load_percent = 0; load_percent <= 94; load_percent += 2) {
    SlowLink link(false);
    link.path.get_monitor().start_loss_test();
    link.run_intervals(6000, load_percent);
    EXPECT_FALSE(link.was_impaired) << load_percent;
    EXPECT_LE(link.lost_packet_count, load_percent) << "over 0.2% of the packets";
  }
}

TEST(FullSizeLoss, TheExtraProbesYieldBeforeAQueueOverflows) {
  for (int load_percent = 0; load_percent <= 94; load_percent += 2) {
    SlowLink link(true);
    link.run_intervals(6000, load_percent);
    EXPECT_FALSE(link.was_impaired) << load_percent;
    EXPECT_EQ(link.lost_packet_count, 0) << load_percent;
  }
}

TEST(FullSizeLoss, ASaturatedLinkIsImpairedAndGetsFewFullSizeProbes) {
  SlowLink link(true);
  link.run_intervals(80, 130);
  EXPECT_TRUE(link.was_impaired);
  link.full_size_count = 0;
  link.run_intervals(1000, 130);
  EXPECT_LE(link.full_size_count, 70);
}

TEST(FullSizeLoss, TheImpairmentLastsUntilTheRepairWithoutExtraProbes) {
  MonitoredPath path;
  int full_size_count = 0;
  const auto is_lost = [&](bool is_full_size) { return is_full_size && ++full_size_count % 30 == 0; };
  ASSERT_TRUE(path.run_until_impaired(80, is_lost));
  for (int index = 0; index < 3000; ++index) {
    ASSERT_LE(path.run_interval(is_lost), 1);
    ASSERT_TRUE(path.is_impaired());
  }
  path.count_full_size_probes(520);
  EXPECT_FALSE(path.is_impaired());
}

}  // namespace
}  // namespace ftnat::port
