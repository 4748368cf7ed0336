#include "packet/wire.h"
#include "tests/base/test_support.h"
#include "tests/replica/log_node.h"

namespace ftnat::replica {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;

class ReplayDriverTest : public testing::TestWithParam<config::Standby> {
 protected:
  void SetUp() override {
    primary_.open_epoch(1);
    replicate_packet(1000);
  }
  void replicate_packet(std::uint16_t source_port) {
    primary_.send_packet(source_port);
    ASSERT_TRUE(primary_.writer.seal_batch());
    replica_.receive_log(primary_);
  }

  LogNode primary_;
  LogNode replica_{GetParam()};
  ReplicaState& state_ = replica_.follower.state;
};

TEST_P(ReplayDriverTest, OnlyAHotReplicaReplaysBeforeAPromotion) {
  replica_.step_follower();
  EXPECT_EQ(state_.get_applied_batch(), 0);
  replica_.commit_log();
  replica_.step_follower();
  const bool is_hot = GetParam() == config::Standby::kHot;
  EXPECT_EQ(state_.get_applied_batch(), is_hot ? 2 : 0);
  EXPECT_EQ(replica_.follower.replay.get_lag_bytes(), is_hot ? 0 : replica_.log.count_bytes_after(0));
}

TEST_P(ReplayDriverTest, PromotionReplaysUncommittedBatchesInOneStep) {
  replica_.start_epoch(2);
  EXPECT_TRUE(replica_.follower.replay.get_wakeup().take_signal());
  EXPECT_FALSE(state_.is_following() || state_.is_writing());
  replica_.step_task(replica_.follower.replay);
  EXPECT_TRUE(state_.is_writing());
  EXPECT_EQ(replica_.rows.compute_digest(), primary_.rows.compute_digest());
  EXPECT_EQ(replica_.follower.replay.get_lag_bytes(), 0);
}

TEST_P(ReplayDriverTest, DemotionCancelsARunningPromotion) {
  replica_.start_epoch(2);
  replica_.during_promotion = [&] { ASSERT_TRUE(replica_.writer.stop()); };
  replica_.step_follower();
  EXPECT_TRUE(state_.is_following());
}

TEST_P(ReplayDriverTest, ACancelledPromotionDoesNotCompleteALaterOne) {
  replica_.start_epoch(2);
  replica_.during_promotion = [&] {
    ASSERT_TRUE(replica_.writer.stop());
    replicate_packet(1001);
    replica_.start_epoch(5);
  };
  replica_.step_task(replica_.follower.replay);
  EXPECT_FALSE(state_.is_writing());
  replica_.step_task(replica_.follower.replay);
  EXPECT_TRUE(state_.is_writing());
  EXPECT_EQ(replica_.rows.compute_digest(), primary_.rows.compute_digest());
}

TEST_P(ReplayDriverTest, DivergenceDiscardsTheStateAndPreventsThePromotion) {
  const std::vector<std::uint8_t> invalid_policy(8, 0xFF);
  const auto batch = log::build_batch({.kind = log::BatchKind::kPolicy, .position = {1, 3}}, invalid_policy);
  ASSERT_TRUE(replica_.log.append(log::BatchView(batch.data())));
  replica_.start_epoch(2);
  replica_.step_follower();
  EXPECT_FALSE(state_.is_writing());
  EXPECT_EQ(state_.get_status(), group::StateStatus::kMissing);
  EXPECT_EQ(state_.get_divergence_count(), 1);
  EXPECT_FALSE(state_.read_rows(state_.get_identity(), [] {}));
}

TEST_P(ReplayDriverTest, ProgressFollowsCpuTimeAndNotElapsedTime) {
  const std::uint64_t progress = replica_.follower.replay.get_progress();
  replica_.clock.now_ns += kMillisecondNs;
  EXPECT_EQ(replica_.follower.replay.get_progress(), progress);
  replica_.cpu_time_ns += 1;
  EXPECT_GT(replica_.follower.replay.get_progress(), progress);
}

TEST_P(ReplayDriverTest, AThreadThatBeginsToWaitForTheStepIsNoProgress) {
  ReplayDriver& replay = replica_.follower.replay;
  replay.report_update_step(0);
  std::jthread waiter;
  const std::lock_guard guard(state_.get_step_mutex());
  const std::uint64_t progress = replay.get_progress();
  waiter = std::jthread([this] { const std::lock_guard waiter_guard(state_.get_step_mutex()); });
  while (!state_.get_step_mutex().has_waiters()) std::this_thread::yield();
  EXPECT_EQ(replay.get_progress(), progress);
  replay.report_update_step(0);
  EXPECT_NE(replay.get_progress(), progress);
}

INSTANTIATE_TEST_SUITE_P(Standbys, ReplayDriverTest,
                         testing::Values(config::Standby::kHot, config::Standby::kCold),
                         [](const auto& test) {
                           return test.param == config::Standby::kHot ? "Hot" : "Cold";
                         });

// Appends and commits size_bytes of traffic records, in batches of record_count. Returns false if the log is
// still full after the follower's steps.
bool append_traffic(LogNode& node, std::size_t size_bytes, std::uint32_t record_count = 32) {
  std::vector<std::uint8_t> body(sizeof(log::SegmentHeader) + record_count * log::kMaxRecordBytes);
  packet::store_unaligned(
      body.data(),
      log::SegmentHeader{.size_bytes = static_cast<std::uint32_t>(record_count * log::kMaxRecordBytes)});
  for (std::size_t offset = sizeof(log::SegmentHeader); offset < body.size(); offset += log::kMaxRecordBytes)
    packet::store_unaligned(&body[offset], nat::TrafficHeader{.word_count = UINT8_MAX});
  if (!node.rows.share_policy())
    node.rows.install_policy(nat::derive_policy(node.rows, LogNode::get_initial_settings(), {}));
  for (std::size_t count = size_bytes / (sizeof(log::BatchHeader) + body.size()); count > 0; --count) {
    const auto bytes = log::build_batch({.position = {1, node.log.get_last_batch() + 1}}, body);
    const log::BatchView batch(bytes.data());
    if (!node.log.append(batch)) {
      node.step_follower();
      if (!node.log.append(batch)) return false;
    }
    node.commit_log();
    node.step_follower();
  }
  return true;
}

TEST(HotReplayTest, PollsWhileBatchesArriveAndIsWokenOnceIdle) {
  LogNode source(config::Standby::kCold);
  LogNode node;
  ReplayDriver& replay = node.follower.replay;
  ASSERT_TRUE(append_traffic(node, 0));
  const auto is_woken_by_commit = [&] {
    EXPECT_TRUE(append_traffic(source, 32'000, 1));
    node.receive_log(source);
    node.commit_log();
    replay.report_commit();
    return replay.get_wakeup().take_signal();
  };
  EXPECT_EQ(node.step_task(replay), 10 * kMillisecondNs);
  EXPECT_TRUE(is_woken_by_commit());
  EXPECT_LE(node.step_task(replay), 200 * kMicrosecondNs);
  EXPECT_FALSE(is_woken_by_commit());
}

// Each step takes 1 ms of simulated time.
class ReplayBackpressureTest : public testing::Test {
 protected:
  // At `load` times replay's speed. Returns for how many milliseconds the node asked for refusals.
  int run_load(int duration_ms, std::size_t load) {
    constexpr std::size_t kStepBytes = std::size_t{160} << 10;
    int overloaded_ms = 0;
    for (int step = 0; step < duration_ms; ++step) {
      EXPECT_TRUE(append_traffic(source_, load * kStepBytes, 1));
      node_.receive_log(source_);
      node_.commit_log();
      replay_.report_commit();
      replay_.step(std::exchange(node_.clock.now_ns, node_.clock.now_ns + kMillisecondNs));
      overloaded_ms += replay_.is_overloaded(node_.clock.now_ns) ? 1 : 0;
    }
    return overloaded_ms;
  }
  void SetUp() override {
    ASSERT_TRUE(append_traffic(node_, 0));
    run_load(2, 0);
  }

  LogNode source_{config::Standby::kCold, 64 * kMebibyte};
  LogNode node_{config::Standby::kHot, 64 * kMebibyte};
  ReplayDriver& replay_ = node_.follower.replay;
};

TEST_F(ReplayBackpressureTest, HalfOfTheSpeedForFortyMillisecondsRefusesNothing) {
  EXPECT_EQ(run_load(40, 2) + run_load(50, 0), 0);
  EXPECT_EQ(replay_.get_lag_bytes(), 0);
}

TEST_F(ReplayBackpressureTest, ALastingOverloadRefusesUntilTheBacklogIsShort) {
  EXPECT_GT(run_load(75, 2), 0);
  while (run_load(1, 0) > 0) {
  }
  EXPECT_GT(replay_.get_lag_bytes(), 0);
  run_load(7, 0);
  EXPECT_EQ(replay_.get_lag_bytes(), 0);
}

// A snapshot is installed only once the log has reached its cut, so a full log would never be released.
TEST(ColdReplayTest, ReplaysWhenItsLogFills) {
  LogNode node(config::Standby::kCold, kMebibyte);
  ASSERT_TRUE(append_traffic(node, kMebibyte * 70 / 100));
  EXPECT_EQ(node.follower.state.get_applied_batch(), 0);
  ASSERT_TRUE(append_traffic(node, kMebibyte * 15 / 100));
  EXPECT_GT(node.follower.state.get_applied_batch(), 0);
  EXPECT_TRUE(append_traffic(node, 4 * kMebibyte));
  EXPECT_EQ(node.follower.state.get_status(), group::StateStatus::kReady);
}

TEST(ColdReplayTest, ReplaysWhenSmallBatchesFillTheIndexOfItsLog) {
  LogNode node(config::Standby::kCold, kMebibyte);
  EXPECT_TRUE(append_traffic(node, kMebibyte, 0));
}

TEST(ColdReplayTest, ReplaysWhenALargeBatchDoesNotFitItsLog) {
  LogNode node(config::Standby::kCold, kMebibyte);
  ASSERT_TRUE(append_traffic(node, kMebibyte * 74 / 100, 1));
  EXPECT_TRUE(append_traffic(node, kMebibyte / 2, kMebibyte / 3 / log::kMaxRecordBytes));
}

TEST(ColdReplayTest, ReplaysAnExcessiveLagOnceASnapshotUpdateHasFailed) {
  LogNode node(config::Standby::kCold, 80 * kMebibyte);
  ReplayDriver& replay = node.follower.replay;
  ASSERT_TRUE(append_traffic(node, 40 * kMebibyte));
  replay.report_failed_update();
  node.step_follower();
  EXPECT_GT(replay.get_lag_bytes(), 39 * kMebibyte);
  EXPECT_FALSE(replay.has_excessive_lag());
  ASSERT_TRUE(append_traffic(node, 10 * kMebibyte));
  EXPECT_TRUE(replay.has_excessive_lag());
  replay.report_failed_update();
  node.step_follower();
  EXPECT_EQ(replay.get_lag_bytes(), 0);
}

// Otherwise the replicas replace a winner that waits for a compilation.
TEST(ColdReplayTest, WaitingForARunningCompilationIsProgress) {
  ThreadCpuClock clock;
  const nat::RuleCompiler compiler;
  std::promise<std::shared_ptr<const nat::Policy>> compilation;
  const std::jthread replay_thread([&, result = compilation.get_future().share()] {
    clock.bind_calling_thread();
    EXPECT_EQ(compiler.wait_for_result(result), nullptr);
  });
  for (int round = 0; round < 20 && !HasFailure(); ++round) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    EXPECT_TRUE(wait_until([&, start_ns = clock.read_ns()] { return clock.read_ns() != start_ns; }));
  }
  compilation.set_value(nullptr);
}

}  // namespace
}  // namespace ftnat::replica
