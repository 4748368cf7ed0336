#include "tests/replica/log_node.h"

namespace ftnat::replica {
namespace {

using BatchIndexes = std::vector<BatchIndex>;

// The replica's log has the first barrier, and two batches of one packet each.
class CommitDispatcherTest : public testing::Test {
 protected:
  void SetUp() override {
    primary_.open_epoch(1);
    for (const std::uint16_t source_port : {1000, 1001}) {
      primary_.send_packet(source_port);
      ASSERT_TRUE(primary_.writer.seal_batch());
    }
    replica_.receive_log(primary_);
  }

  LogNode primary_;
  LogNode replica_;
  CommitDispatcher& dispatcher_ = replica_.follower.dispatcher;
};

TEST_F(CommitDispatcherTest, DeliversEachCommittedBatchOnce) {
  replica_.step_follower();
  EXPECT_EQ(replica_.stored_batches, BatchIndexes{});
  dispatcher_.set_committed_batch(2);
  replica_.step_follower();
  EXPECT_EQ(replica_.stored_batches, (BatchIndexes{1, 2}));
  replica_.commit_log();
  replica_.step_follower();
  EXPECT_EQ(replica_.stored_batches, (BatchIndexes{1, 2, 3}));
  EXPECT_EQ(replica_.audit_sink.batches, replica_.stored_batches);
  EXPECT_GT(replica_.audit_sink.event_count, 0);
  EXPECT_EQ(replica_.recorder.get_last_policy_batch(), 1);
}

TEST_F(CommitDispatcherTest, ACommitWakesTheTaskOnlyIfItIsIdle) {
  replica_.step_follower();
  dispatcher_.set_committed_batch(1);
  EXPECT_TRUE(dispatcher_.get_wakeup().take_signal());
  EXPECT_LT(replica_.step_task(dispatcher_), kIdlePollDelayNs);
  dispatcher_.set_committed_batch(2);
  EXPECT_FALSE(dispatcher_.get_wakeup().take_signal());
}

TEST_F(CommitDispatcherTest, DeliversButRetainsBatchesThatAreNotReplayed) {
  replica_.commit_log();
  replica_.step_task(dispatcher_);
  replica_.step_task(dispatcher_);  // The policy takes a step of its own.
  EXPECT_EQ(dispatcher_.get_delivered_batch(), 3);
  EXPECT_EQ(replica_.get_packet_count(), 0);
  EXPECT_EQ(replica_.log.get_evictable_batch(), 0);
  replica_.step_follower();
  EXPECT_EQ(replica_.log.get_evictable_batch(), 3);
}

TEST_F(CommitDispatcherTest, FoldsButRetainsBatchesThatAreNotCommitted) {
  replica_.start_epoch(2);  // Only a promotion replays them.
  for (LogNode* node : {&replica_, &primary_}) {
    node->follower.dispatcher.set_committed_batch(1);
    node->step_follower();
    EXPECT_EQ(node->get_packet_count(), 2);
    EXPECT_EQ(node->log.get_evictable_batch(), 1);
  }
}

TEST_F(CommitDispatcherTest, IdentifiesTheAuditGroupWhenReplayInstallsAPolicyAfterItsDelivery) {
  replica_.commit_log();
  replica_.step_task(dispatcher_);
  EXPECT_FALSE(replica_.audit_sink.has_group());
  replica_.step_follower();
  EXPECT_TRUE(replica_.audit_sink.has_group());
}

// Selecting a group archives the trail of any other, and an uncommitted first barrier may never start one.
TEST_F(CommitDispatcherTest, DoesNotIdentifyTheAuditGroupBeforeABatchCommits) {
  replica_.step_follower();
  EXPECT_FALSE(replica_.audit_sink.has_group());
  replica_.follower.finish();
  EXPECT_FALSE(replica_.audit_sink.has_group());
}

TEST_F(CommitDispatcherTest, CleanStopReplaysTheUncommittedBatchesAndHoldsTheirEvents) {
  dispatcher_.set_committed_batch(1);
  replica_.follower.finish();
  EXPECT_EQ(replica_.audit_sink.batches, (BatchIndexes{1}));
  EXPECT_EQ(replica_.recorder.get_cursor().advance_to({}).size(), 2U);
  EXPECT_EQ(replica_.get_packet_count(), 2);
  EXPECT_EQ(replica_.rows.compute_digest(), primary_.rows.compute_digest());
}

TEST_F(CommitDispatcherTest, IdleTasksRequestFewSteps) {
  replica_.commit_log();
  replica_.step_follower();
  EXPECT_GE(replica_.step_task(dispatcher_), 10'000'000);
  EXPECT_GE(replica_.step_task(replica_.follower.replay), 10'000'000);
  EXPECT_GE(primary_.step_task(primary_.follower.replay), 1'000'000'000);
}

}  // namespace
}  // namespace ftnat::replica
