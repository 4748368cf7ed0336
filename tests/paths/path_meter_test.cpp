#include "port/path_meter.h"

#include <gtest/gtest.h>

#include <map>

#include "port/path_judge.h"

namespace ftnat::port {
namespace {

// A meter, and a path whose faults a test sets.
class MeteredPath {
 public:
  explicit MeteredPath(std::uint64_t seed = 1, int stream_count = 1) : random_(seed), meter(random_()) {
    meter.get_pacer().set_stream_count(stream_count);
  }

  // Returns the worst impairment meanwhile.
  Impairment run_for_ms(int duration_ms) {
    Impairment worst = Impairment::kNone;
    for (int time_ms = 1; time_ms <= duration_ms; ++time_ms) {
      now_ns += kMillisecondNs;
      while (!is_far_end_paused && !answers_.empty() && answers_.begin()->first <= now_ns)
        meter.handle_answer(answers_.extract(answers_.begin()).mapped(), host_fault_count, now_ns);
      while (const std::optional<std::uint64_t> sequence = meter.take_due_probe(now_ns)) {
        last_sequence = *sequence;
        full_size_count += PathMeter::is_full_size(*sequence);
        const double ratio =
            std::max(loss_ratio, PathMeter::is_full_size(*sequence) ? full_size_loss_ratio : 0);
        const MonotonicNs jitter_ns = convert_ms_to_ns(random_() % (max_jitter_ms + 1));
        if (lost_probe_count > 0 && PathMeter::is_full_size(*sequence)) {
          --lost_probe_count;
        } else if (static_cast<double>(random_() % 1'000'000) >= ratio * 1e6)
          answers_.emplace(now_ns + round_trip_ns + jitter_ns, *sequence);
      }
      if (time_ms % 10 == 0) worst = std::max(worst, get_impairment());
    }
    return worst;
  }
  [[nodiscard]] Impairment get_impairment() const { return find_impairment(meter.measure_path()); }

 private:
  std::mt19937_64 random_;
  std::multimap<MonotonicNs, std::uint64_t> answers_;

 public:
  PathMeter meter;
  MonotonicNs now_ns = kSecondNs;
  MonotonicNs round_trip_ns = kMillisecondNs;
  std::uint64_t max_jitter_ms = 0;
  double loss_ratio = 0;
  double full_size_loss_ratio = 0;
  int lost_probe_count = 0;  // The next full-size ones.
  bool is_far_end_paused = false;
  std::uint32_t host_fault_count = 0;
  std::uint64_t last_sequence = 0;
  int full_size_count = 0;
};

class PathMeterTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(path.run_for_ms(2000), Impairment::kNone); }

  MeteredPath path;
};

TEST(PathMeter, IsUnmeasuredUntilAnAnswerOrTheTimeout) {
  MeteredPath path;
  path.loss_ratio = 1;
  EXPECT_EQ(path.run_for_ms(250), Impairment::kUnmeasured);
  path.run_for_ms(20);
  EXPECT_TRUE(path.meter.measure_path().is_silent());
}

// Whether the sum of queue_count paths is impaired at any time within duration_ms.
bool run_trial(std::uint64_t seed, int queue_count, double MeteredPath::*fault, double loss_ratio,
               int duration_ms) {
  std::vector<MeteredPath> paths;
  for (int index = 0; index < queue_count; ++index) {
    paths.emplace_back(seed * queue_count + index, queue_count).run_for_ms(400);
    paths.back().*fault = loss_ratio;
  }
  for (int time_ms = 0; time_ms < duration_ms; time_ms += 10) {
    PathMeasurement sum;
    for (MeteredPath& path : paths) {
      path.run_for_ms(10);
      sum = combine_measurements(sum, path.meter.measure_path());
    }
    if (is_faulty(sum)) return true;
  }
  return false;
}

int count_detections(int trial_count, int queue_count, double MeteredPath::*fault, double loss_ratio,
                     int duration_ms) {
  int count = 0;
  for (int trial = 0; trial < trial_count; ++trial)
    count += run_trial(trial, queue_count, fault, loss_ratio, duration_ms);
  return count;
}

TEST(PathMeter, FindsALossOfFivePercentOrMoreWithin800Ms) {
  for (const double ratio : {0.05, 0.1, 0.3, 0.6, 0.8, 0.9, 1.0})
    EXPECT_EQ(count_detections(1000, 1, &MeteredPath::full_size_loss_ratio, ratio, 800), 1000) << ratio;
  for (const double ratio : {0.05, 0.1, 0.3, 0.6})
    EXPECT_EQ(count_detections(1000, 1, &MeteredPath::loss_ratio, ratio, 800), 1000) << ratio;
}

TEST(PathMeter, TheTunnelsQueuesFindALossOfFivePercentTogether) {
  for (const int queue_count : {2, 4, 16}) {
    const int trial_count = 1000 / queue_count;
    EXPECT_EQ(count_detections(trial_count, queue_count, &MeteredPath::full_size_loss_ratio, 0.05, 800),
              trial_count)
        << queue_count;
  }
}

TEST(PathMeter, FindsALossOfOnePercentWithinTenSeconds) {
  EXPECT_EQ(count_detections(100, 1, &MeteredPath::full_size_loss_ratio, 0.01, 10'000), 100);
}

TEST(PathMeter, ToleratesALossOfOneInAThousand) {
  EXPECT_LE(count_detections(1000, 1, &MeteredPath::full_size_loss_ratio, 0.001, 10'000), 1);
}

TEST_F(PathMeterTest, ATestEndsAfterASingleLoss) {
  path.full_size_count = 0;
  path.lost_probe_count = 1;
  EXPECT_EQ(path.run_for_ms(10'000), Impairment::kNone);
  EXPECT_NEAR(path.full_size_count, 2640 + 180, 80);
}

TEST_F(PathMeterTest, SendsFewerFullSizeProbesIntoAStandingQueue) {
  for (const auto& [round_trip_ms, expected_count] : {std::pair(30, 250), std::pair(10, 2640)}) {
    path.round_trip_ns = convert_ms_to_ns(round_trip_ms);
    path.run_for_ms(500);
    path.full_size_count = 0;
    EXPECT_EQ(path.run_for_ms(10'000), Impairment::kNone);
    EXPECT_NEAR(path.full_size_count, expected_count, 60);
  }
}

TEST_F(PathMeterTest, MeasuresTheLossRatio) {
  path.loss_ratio = 0.2;
  path.run_for_ms(2000);
  const PathMeasurement measurement = path.meter.measure_path();
  EXPECT_NEAR(1.0 * measurement.lost_count / measurement.count_probes(), 0.2, 0.06);
}

TEST_F(PathMeterTest, DetectsAnMtuLimitAndItsRepair) {
  path.full_size_loss_ratio = 1;
  EXPECT_EQ(path.run_for_ms(200), Impairment::kMtu);
  path.run_for_ms(5000);
  EXPECT_EQ(path.get_impairment(), Impairment::kMtu);
  path.loss_ratio = 1;
  path.run_for_ms(300);
  EXPECT_TRUE(path.meter.measure_path().is_silent());
  path.loss_ratio = path.full_size_loss_ratio = 0;
  path.run_for_ms(60);  // Until the next full-size probe.
  EXPECT_EQ(path.run_for_ms(2000), Impairment::kNone);
}

TEST_F(PathMeterTest, DetectsAGrowingQueue) {
  for (int index = 0; index < 25; ++index) {
    path.round_trip_ns += 10 * kMillisecondNs;
    path.run_for_ms(10);
  }
  path.run_for_ms(100);
  EXPECT_EQ(path.get_impairment(), Impairment::kDelay);
}

TEST_F(PathMeterTest, AcceptsALongerRouteUpToHalfOfTheReadLease) {
  path.round_trip_ns = 200 * kMillisecondNs;
  EXPECT_EQ(path.run_for_ms(120'000), Impairment::kDelay);
  EXPECT_EQ(path.get_impairment(), Impairment::kNone);
  path.round_trip_ns = 260 * kMillisecondNs;
  path.run_for_ms(200'000);
  EXPECT_EQ(path.get_impairment(), Impairment::kDelay);
}

TEST_F(PathMeterTest, ToleratesDistanceReorderingAndRareLosses) {
  path.round_trip_ns = 60 * kMillisecondNs;
  path.max_jitter_ms = 10;
  path.loss_ratio = 0.001;
  EXPECT_EQ(path.run_for_ms(300'000), Impairment::kNone);
}

TEST_F(PathMeterTest, APauseOfEitherEndIsNoImpairment) {
  for (int index = 0; index < 10; ++index) {
    path.now_ns += kSecondNs;
    EXPECT_EQ(path.run_for_ms(100), Impairment::kNone);
    path.is_far_end_paused = true;
    EXPECT_EQ(path.run_for_ms(200), Impairment::kNone);
    path.is_far_end_paused = false;
    EXPECT_EQ(path.run_for_ms(100), Impairment::kNone);
  }
}

TEST_F(PathMeterTest, OnlyTheThirdInterruptionIn30SecondsIsAnImpairment) {
  const auto interrupt_path = [&] {
    path.loss_ratio = 1;
    path.run_for_ms(60);
    path.loss_ratio = 0;
    return path.run_for_ms(10'000);
  };
  EXPECT_EQ(interrupt_path(), Impairment::kNone);
  EXPECT_EQ(interrupt_path(), Impairment::kNone);
  EXPECT_EQ(interrupt_path(), Impairment::kLoss);
  EXPECT_EQ(path.run_for_ms(30'000), Impairment::kNone);
  EXPECT_EQ(interrupt_path(), Impairment::kNone);
}

TEST_F(PathMeterTest, ASocketsDropsAreNoImpairment) {
  for (int index = 0; index < 20; ++index) {
    path.loss_ratio = 1;
    path.run_for_ms(40);
    ++path.host_fault_count;
    path.loss_ratio = 0;
    ASSERT_EQ(path.run_for_ms(100), Impairment::kNone);
  }
}

TEST_F(PathMeterTest, IgnoresReplayedAndUnsolicitedAnswers) {
  const std::uint64_t old_sequence = path.last_sequence - 32;
  path.loss_ratio = 1;
  for (int index = 0; index < 400; ++index) {
    path.run_for_ms(10);
    for (const std::uint64_t sequence : {old_sequence, path.last_sequence + 32, std::uint64_t{1}})
      path.meter.handle_answer(sequence, 0, path.now_ns);
    // The rounds are up to 15 ms apart.
    if (index < 24 || index >= 28) {
      ASSERT_EQ(path.meter.measure_path().is_silent(), index >= 28) << index;
    }
  }
}

}  // namespace
}  // namespace ftnat::port
