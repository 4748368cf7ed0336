#include "base/packing_plan.h"

#include <gtest/gtest.h>

#include <vector>

namespace ftnat {
namespace {

std::vector<TaskLoad> make_loads(std::size_t task_count, double busy_share,
                                 double total_steps_per_second = 1e6) {
  return std::vector<TaskLoad>(task_count,
                               {busy_share, total_steps_per_second / static_cast<double>(task_count)});
}

TEST(PackingPlanTest, AThreadRunsTheTasksUpToTheNextThread) {
  EXPECT_EQ(find_task_end(0b00100001, 0, 8), 5U);
  EXPECT_EQ(find_task_end(0b00100001, 5, 8), 8U);
  EXPECT_EQ(find_task_end(~PackingPlan{0}, 63, 64), 64U);
  EXPECT_EQ(spread_tasks(0b00100001, 5, 8), 0b11100001U);
  EXPECT_EQ(spread_tasks(1, 0, 64), ~PackingPlan{0});
}

TEST(PackingPlanTest, UsesAsFewThreadsAsTheLoadNeeds) {
  EXPECT_EQ(choose_plan(kUnpackedPlan, make_loads(16, 0.01)), 1U);
  EXPECT_EQ(choose_plan(0xFFFF, make_loads(16, 0.1)), 0x0101U);
  EXPECT_EQ(choose_plan(1, make_loads(4, 0.6)), 0b1111U);
  EXPECT_EQ(choose_plan(1, make_loads(64, 1)), ~PackingPlan{0});
}

TEST(PackingPlanTest, ASaturatedTaskGetsAThreadAndTheOthersShareTwo) {
  std::vector<TaskLoad> loads = make_loads(8, 0.02);
  loads[3].busy_share = 1;
  EXPECT_EQ(choose_plan(0xFF, loads), 0b00011001U);
}

TEST(PackingPlanTest, KeepsAPlanUnlessItWastesOrOverloadsAThread) {
  EXPECT_EQ(choose_plan(0b001001, make_loads(6, 0.2)), 0b001001U);
  EXPECT_EQ(choose_plan(0b001001, make_loads(6, 0.3)), 0b001001U);
  EXPECT_EQ(choose_plan(0b001001, make_loads(6, 0.33)), 0b010101U);
  EXPECT_EQ(choose_plan(0b001001, make_loads(6, 0.1)), 1U);
}

TEST(PackingPlanTest, ThreadsBlockWhileInputIsRare) {
  EXPECT_EQ(choose_plan(1, make_loads(16, 0.01, 5000)), kUnpackedPlan);
  EXPECT_EQ(choose_plan(1, make_loads(16, 0.01, 15'000)), 1U);
  EXPECT_EQ(choose_plan(kUnpackedPlan, make_loads(16, 0.01, 15'000)), kUnpackedPlan);
  EXPECT_EQ(choose_plan(kUnpackedPlan, make_loads(16, 0.01, 25'000)), 1U);
}

}  // namespace
}  // namespace ftnat
