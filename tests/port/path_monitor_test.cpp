#include "port/path_monitor.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <random>

namespace ftnat::port {
namespace {

class PathMonitorTest : public testing::Test {
 protected:
  static constexpr int kLost = -1;
  // Gives a probe's round-trip time in probe intervals, or kLost.
  using PathModel = std::function<int(std::uint64_t sequence)>;

  static PathModel create_constant_path(int round_trip) {
    return [=](std::uint64_t) { return round_trip; };
  }

  // Returns the greatest impairment during those probes.
  Impairment run_probes(int probe_count, const PathModel& path) {
    Impairment impairment = Impairment::kNone;
    for (int index = 0; index < probe_count; ++index) {
      now_ns_ += PathMonitor::kProbeIntervalNs;
      const std::uint64_t sequence = monitor_.start_probe(now_ns_).value();
      if (const int round_trip = path(sequence); round_trip != kLost)
        answers_.emplace(sequence + round_trip, sequence);
      for (; !answers_.empty() && answers_.begin()->first <= sequence; answers_.erase(answers_.begin()))
        monitor_.handle_answer(answers_.begin()->second, host_fault_count_);
      impairment = std::max(impairment, monitor_.get_impairment());
    }
    return impairment;
  }

  void SetUp() override { ASSERT_EQ(run_probes(100, create_constant_path(0)), Impairment::kNone); }

  PathMonitor monitor_;
  MonotonicNs now_ns_ = 0;
  std::uint32_t host_fault_count_ = 0;
  std::multimap<std::uint64_t, std::uint64_t> answers_;  // By the probe interval of their arrival.
};

TEST_F(PathMonitorTest, DetectsAnMtuLimitAndItsRepair) {
  EXPECT_EQ(
      run_probes(16, [](std::uint64_t sequence) { return PathMonitor::is_full_size(sequence) ? kLost : 0; }),
      Impairment::kMtu);
  EXPECT_FALSE(monitor_.is_working());
  run_probes(135, create_constant_path(0));
  EXPECT_TRUE(monitor_.is_working());
}

TEST_F(PathMonitorTest, DetectsRandomLossWithinASecondAndKeepsReportingIt) {
  std::mt19937 random(1);
  for (const unsigned loss_percent : {10, 30, 60, 80}) {
    const PathModel path = [&](std::uint64_t) { return random() % 100 < loss_percent ? kLost : 0; };
    run_probes(90, path);
    for (int index = 0; index < 1000; ++index)
      ASSERT_NE(run_probes(1, path), Impairment::kNone) << loss_percent;
    run_probes(135, create_constant_path(0));
    EXPECT_EQ(run_probes(3000, create_constant_path(0)), Impairment::kNone);
  }
}

TEST_F(PathMonitorTest, DetectsTheLossOfFivePercentOfTheFullSizeProbes) {
  EXPECT_EQ(run_probes(350, [](std::uint64_t sequence) { return sequence % 80 == 0 ? kLost : 0; }),
            Impairment::kLoss);
}

TEST_F(PathMonitorTest, OverdueAnswersAreLostIfTheFarEndIsStillHeard) {
  const PathModel path = [&](std::uint64_t) {
    monitor_.record_heartbeat();
    return kLost;
  };
  EXPECT_EQ(run_probes(25, path), Impairment::kNone);
  EXPECT_EQ(run_probes(5, path), Impairment::kLoss);
}

TEST_F(PathMonitorTest, DetectsAGrowingQueue) {
  int round_trip = 0;
  EXPECT_EQ(run_probes(35, [&](std::uint64_t) { return ++round_trip; }), Impairment::kDelay);
}

TEST_F(PathMonitorTest, AcceptsALongerRouteUpToHalfOfTheReadLease) {
  EXPECT_EQ(run_probes(13'000, create_constant_path(20)), Impairment::kDelay);
  EXPECT_TRUE(monitor_.is_working());
  run_probes(100'000, create_constant_path(26));
  EXPECT_EQ(monitor_.get_impairment(), Impairment::kDelay);
}

TEST_F(PathMonitorTest, ToleratesDistanceReorderingAndRareLosses) {
  monitor_ = PathMonitor();
  EXPECT_EQ(run_probes(5000,
                       [](std::uint64_t sequence) {
                         return sequence % 101 == 0 ? kLost : sequence % 2 == 0 ? 20 : 18;
                       }),
            Impairment::kNone);
}

TEST_F(PathMonitorTest, APauseOfEitherEndIsNoImpairment) {
  int remaining_count = 300;
  EXPECT_EQ(run_probes(400, [&](std::uint64_t) { return std::max(--remaining_count, 0); }),
            Impairment::kNone);
  for (int index = 0; index < 10; ++index) {
    now_ns_ += kSecondNs;
    EXPECT_EQ(run_probes(1, create_constant_path(1)), Impairment::kNone);
  }
}

TEST_F(PathMonitorTest, PausesThatTheFarEndCountsAreNoInterruptions) {
  PauseCounter far_end;
  for (int index = 0; index < 5; ++index) {
    int remaining_count = 100;
    const PathModel path = [&](std::uint64_t) {
      if (--remaining_count <= 0) host_fault_count_ = far_end.count_pauses(now_ns_);
      return std::max(remaining_count, 0);
    };
    EXPECT_EQ(run_probes(200, path), Impairment::kNone);
  }
}

TEST_F(PathMonitorTest, OnlyTheThirdInterruptionIsAnImpairment) {
  for (const Impairment expected : {Impairment::kNone, Impairment::kNone, Impairment::kLoss}) {
    run_probes(200, create_constant_path(kLost));
    EXPECT_FALSE(monitor_.is_working());
    EXPECT_EQ(run_probes(200, create_constant_path(0)), expected);
  }
}

TEST_F(PathMonitorTest, ASocketsDropsAreNoImpairment) {
  const PathModel path = [&](std::uint64_t sequence) {
    host_fault_count_ += sequence % 10 == 0;
    return sequence % 10 == 0 ? kLost : 0;
  };
  EXPECT_EQ(run_probes(500, path), Impairment::kNone);
}

TEST_F(PathMonitorTest, IgnoresReplayedAndUnsolicitedAnswers) {
  run_probes(50, create_constant_path(kLost));
  for (const std::uint64_t sequence : {99, 100, 151}) monitor_.handle_answer(sequence, 0);
  EXPECT_FALSE(monitor_.is_working());
}

TEST(HoldDownTimer, AfterCongestionOfAllLinksOnlyCurrentEvidenceMovesTheTraffic) {
  HoldDownTimer timer;
  timer.update_impairment("loss", 0);
  EXPECT_TRUE(timer.create_quality({.unimpaired_peer_count = 2}).is_degraded());
  EXPECT_FALSE(timer.create_quality({.unimpaired_peer_count = 0}).is_degraded());
  timer.update_impairment({}, 1);
  EXPECT_FALSE(timer.create_quality({.unimpaired_peer_count = 2}).is_degraded());
  timer.update_impairment("loss", 2);
  EXPECT_TRUE(timer.create_quality({.unimpaired_peer_count = 2}).is_degraded());
  timer.update_impairment({}, 3);
  EXPECT_TRUE(timer.create_quality({.unimpaired_peer_count = 2}).is_degraded());
}

TEST(HoldDownTimer, DoublesWhileTheImpairmentKeepsReturning) {
  HoldDownTimer timer;
  MonotonicNs now_ns = 0;
  const auto measure_hold_down_s = [&] {
    timer.update_impairment("loss", now_ns);
    int duration_s = 0;
    for (; !timer.get_impairment().empty(); ++duration_s) {
      now_ns += kSecondNs;
      timer.update_impairment({}, now_ns);
    }
    return duration_s;
  };
  for (const int expected_s : {1, 2, 4, 8, 16, 16}) EXPECT_EQ(measure_hold_down_s(), expected_s);
  now_ns += 10 * kSecondNs;
  EXPECT_EQ(measure_hold_down_s(), 1);
}

}  // namespace
}  // namespace ftnat::port
