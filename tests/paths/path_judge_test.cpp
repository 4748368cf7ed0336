#include "port/path_judge.h"

#include <gtest/gtest.h>

namespace ftnat::port {
namespace {

constexpr PathMeasurement create_lossy_path(int percent) {
  return {.answered_count = static_cast<std::uint16_t>(400 - 4 * percent),
          .lost_count = static_cast<std::uint16_t>(4 * percent)};
}

constexpr PathMeasurement kIntact = create_lossy_path(0);
constexpr PathMeasurement kUnmeasured;
constexpr PathMeasurement kLowMtu{.lost_count = 90, .passes_only_small_probes = 1};
constexpr PathMeasurement kDelayed{.answered_count = 400, .delay_ms = 300};

TEST(PathJudge, DemotesOnlyAPathThatIsMeasurablyWorse) {
  struct Row {
    std::string_view description;
    PathMeasurement path;
    PathMeasurement other;
    bool is_demoted;
  };
  constexpr Row kRows[] = {
      {"both intact", kIntact, kIntact, false},
      {"two chance losses", {.answered_count = 398, .lost_count = 2}, kIntact, false},
      {"rare losses of many probes", {.answered_count = 5000, .lost_count = 10}, kIntact, false},
      {"a loss of 1% in a test", {.answered_count = 990, .lost_count = 10}, kIntact, true},
      {"uneven congestion", create_lossy_path(30), create_lossy_path(12), false},
      {"a fault on top of a common loss", create_lossy_path(50), create_lossy_path(15), true},
      {"a router's rate limit", create_lossy_path(97), create_lossy_path(92), false},
      {"a low MTU behind that limit", kLowMtu, create_lossy_path(80), true},
      {"the same low MTU", kLowMtu, kLowMtu, false},
      {"silence and a low MTU", create_lossy_path(100), kLowMtu, false},
      {"a queue", kDelayed, kIntact, true},
      {"a short queue", {.answered_count = 400, .delay_ms = 90}, kIntact, false},
      {"two queues", kDelayed, {.answered_count = 400, .delay_ms = 80}, false},
      {"uneven losses of two full queues",
       {.answered_count = 10, .lost_count = 15, .delay_ms = 30},
       {.answered_count = 25, .delay_ms = 25},
       false},
      {"a queue and a loss", kDelayed, create_lossy_path(20), false},
      {"a loss and a queue", create_lossy_path(20), kDelayed, false},
      {"a low MTU and a queue", kLowMtu, kDelayed, true},
      {"unmeasured and intact", kUnmeasured, kIntact, true},
      {"unmeasured and lossy", kUnmeasured, create_lossy_path(5), false},
      {"lossy and unmeasured", create_lossy_path(50), kUnmeasured, false},
      {"both unmeasured", kUnmeasured, kUnmeasured, false},
  };
  for (const Row& row : kRows) {
    EXPECT_EQ(is_report_worse({kIntact, row.path}, {kIntact, row.other}), row.is_demoted) << row.description;
  }
  EXPECT_FALSE(is_report_worse({kLowMtu, kLowMtu}, {}));
  EXPECT_FALSE(is_report_worse({create_lossy_path(5), kIntact}, {kIntact, kLowMtu}));
  EXPECT_TRUE(is_report_worse({kIntact, kLowMtu}, {create_lossy_path(5), kIntact}));
}

TEST(PathJudge, NeverDemotesEveryCandidate) {
  std::vector<PathReport> reports;
  const std::array paths = {kIntact,  kUnmeasured,          kLowMtu,
                            kDelayed, create_lossy_path(5), create_lossy_path(50)};
  for (const PathMeasurement& inside : paths) {
    for (const PathMeasurement& outside : paths) reports.push_back({inside, outside});
  }
  for (const PathReport& first : reports) {
    for (const PathReport& second : reports) {
      for (const PathReport& third : reports) {
        const std::array group = {first, second, third};
        ASSERT_FALSE(std::ranges::all_of(group,
                                         [&](const PathReport& report) {
                                           return std::ranges::any_of(
                                               group, std::bind_front(is_report_worse, report));
                                         }))
            << &first - reports.data() << ", " << &second - reports.data() << ", " << &third - reports.data();
      }
    }
  }
}

class PathJudgeTest : public testing::Test {
 protected:
  PathQuality run_for_ms(int duration_ms, const PathMeasurement& path, const PathMeasurement& other_path) {
    const PathReport other = {other_path, other_path};
    PathQuality quality;
    for (int time_ms = 0; time_ms < duration_ms; ++time_ms)
      quality = judge_.judge_paths({path, path}, {other}, now_ns_ += kMillisecondNs);
    return quality;
  }

 private:
  PathJudge judge_{[](const PathMeasurement& path, Side) -> std::string_view {
    return path.is_measured() ? "faulty" : "unmeasured";
  }};
  MonotonicNs now_ns_ = 100 * kSecondNs;
};

TEST_F(PathJudgeTest, AnUnmeasuredPathIsImpairedAtTheStartAndAfterALongGap) {
  EXPECT_EQ(run_for_ms(1, kUnmeasured, kUnmeasured).impairment, "unmeasured");
  EXPECT_EQ(run_for_ms(1, kIntact, kIntact).impairment, "");
  EXPECT_EQ(run_for_ms(490, kUnmeasured, kIntact).impairment, "");
  EXPECT_TRUE(run_for_ms(70, kUnmeasured, kIntact).is_degraded());
}

TEST_F(PathJudgeTest, ACommonFaultMovesNeitherTrafficNorRoleAtItsStartOrItsEnd) {
  EXPECT_EQ(run_for_ms(40, kLowMtu, kIntact).impairment, "");
  for (const auto& [duration_ms, path, other] :
       {std::tuple(3000, kLowMtu, kLowMtu), std::tuple(40, kLowMtu, kIntact),
        std::tuple(900, kIntact, kIntact)}) {
    const PathQuality quality = run_for_ms(duration_ms, path, other);
    EXPECT_EQ(quality.impairment, "faulty");
    EXPECT_TRUE(quality.should_keep_traffic && quality.should_keep_role);
  }
}

TEST_F(PathJudgeTest, TheHoldDownDoublesWhileTheFaultReturnsWithTheTraffic) {
  for (const int hold_down_ms : {1000, 2000, 4000, 8000, 16'000, 16'000}) {
    EXPECT_TRUE(run_for_ms(60, kLowMtu, kIntact).is_degraded());
    const PathQuality quality = run_for_ms(hold_down_ms - 10, kIntact, kIntact);
    EXPECT_TRUE(quality.is_degraded());
    EXPECT_EQ(quality.report[0], kLowMtu);
    EXPECT_EQ(run_for_ms(20, kIntact, kIntact).impairment, "");
  }
  run_for_ms(10'000, kIntact, kIntact);
  run_for_ms(60, kLowMtu, kIntact);
  EXPECT_EQ(run_for_ms(1010, kIntact, kIntact).impairment, "");
}

TEST_F(PathJudgeTest, AQueueThatHasDrainedKeepsTheTrafficAwayForOverTwoSeconds) {
  run_for_ms(60, kDelayed, kIntact);
  EXPECT_TRUE(run_for_ms(2290, kIntact, kIntact).is_degraded());
  EXPECT_FALSE(run_for_ms(20, kIntact, kIntact).is_degraded());
}

TEST_F(PathJudgeTest, ADemotedPathGetsTrafficAgainWhenTheOtherCongests) {
  EXPECT_TRUE(run_for_ms(60, kDelayed, kIntact).is_degraded());
  EXPECT_FALSE(run_for_ms(1, kIntact, kDelayed).is_degraded());
}

TEST_F(PathJudgeTest, ALesserFaultReplacesAPastOne) {
  run_for_ms(300, kLowMtu, kIntact);
  EXPECT_EQ(run_for_ms(2000, create_lossy_path(5), kIntact).report[0], create_lossy_path(5));
}

}  // namespace
}  // namespace ftnat::port
