#include "base/polling_threads.h"

#include <gtest/gtest.h>

#include "base/clock.h"
#include "tests/base/test_support.h"

namespace ftnat {
namespace {

// Its steps have the outcome that the test sets. An idle one asks for no further step.
class ScriptedTask final : public PolledTask {
 public:
  MonotonicNs step(MonotonicNs now_ns) override {
    EXPECT_FALSE(is_running_.exchange(true));
    outcome_ = next_outcome;
    step_count = ++unsynchronized_count_;
    thread = std::this_thread::get_id();
    is_running_ = false;
    return outcome_ == StepOutcome::kIdle ? now_ns + 3600 * kSecondNs : now_ns;
  }
  [[nodiscard]] StepOutcome get_step_outcome() const override { return outcome_; }

  std::atomic<StepOutcome> next_outcome{StepOutcome::kIdle};
  std::atomic<std::uint64_t> step_count{0};
  std::atomic<std::thread::id> thread;

 private:
  std::atomic<bool> is_running_{false};
  StepOutcome outcome_ = StepOutcome::kIdle;
  std::uint64_t unsynchronized_count_ = 0;
};

class PollingThreadsTest : public testing::Test {
 protected:
  void start_threads(bool may_pack) {
    std::vector<PolledTask*> tasks;
    for (ScriptedTask& task : tasks_) tasks.push_back(&task);
    threads_.emplace(tasks, PollingThreads::Options{"test", {}, may_pack, 4 * kMicrosecondNs});
  }
  void set_outcome(StepOutcome outcome) {
    for (ScriptedTask& task : tasks_) {
      task.next_outcome = outcome;
      task.wake();
    }
  }
  [[nodiscard]] std::size_t count_threads() const {
    std::set<std::thread::id> threads;
    for (const ScriptedTask& task : tasks_) threads.insert(task.thread);
    return threads.size();
  }
  void wait_for_steps() {
    for (const ScriptedTask& task : tasks_) {
      const std::uint64_t count = task.step_count;
      EXPECT_TRUE(wait_until([&] { return task.step_count > count + 10; }));
    }
  }

  std::array<ScriptedTask, 4> tasks_;
  std::optional<PollingThreads> threads_;
};

TEST_F(PollingThreadsTest, PacksLightTasksSpreadsABacklogAndBlocksWhenIdle) {
  start_threads(/*may_pack=*/true);
  for (int round = 0; round < 3; ++round) {
    set_outcome(StepOutcome::kBacklog);
    EXPECT_TRUE(wait_until([&] { return threads_->get_plan() == 0b1111 && count_threads() == 4; }));
    wait_for_steps();
    set_outcome(StepOutcome::kWorked);
    EXPECT_TRUE(wait_until([&] { return count_threads() < 4; }));
    wait_for_steps();
    set_outcome(StepOutcome::kIdle);
    EXPECT_TRUE(wait_until([&] { return threads_->get_plan() == kUnpackedPlan && count_threads() == 4; }));
  }
}

TEST_F(PollingThreadsTest, WithoutPackingEachTaskKeepsItsThread) {
  set_outcome(StepOutcome::kWorked);
  start_threads(/*may_pack=*/false);
  for (int round = 0; round < 10; ++round) {
    wait_for_steps();
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    EXPECT_EQ(count_threads(), 4U);
  }
}

TEST(PollingThreadsStopTest, EndsThreadsThatWaitOrHaveNotStarted) {
  for (int round = 0; round < 200; ++round) {
    ScriptedTask task;
    const PollingThreads threads(std::array<PolledTask*, 1>{&task}, {"test"});
    EXPECT_TRUE(round % 2 == 0 || wait_until([&] { return task.step_count > 0; }));
  }
}

}  // namespace
}  // namespace ftnat
