#include "tests/replica/log_node.h"

namespace ftnat::replica {
namespace {

log::BatchHeader get_last_header(const LogNode& node) {
  return node.log.get_batch(node.log.get_last_batch()).get_header();
}

TEST(LogWriterTest, EpochOpensWithItsFirstBatch) {
  LogNode node;
  node.start_epoch(1);
  EXPECT_FALSE(node.writer.seal_batch());
  node.step_follower();
  EXPECT_FALSE(node.writer.is_epoch_open(1));
  EXPECT_FALSE(node.writer.arm_cut([](const recovery::StatePosition& /*cut*/) {}));
  ASSERT_TRUE(node.writer.seal_batch());
  EXPECT_TRUE(node.writer.is_epoch_open(1));
  EXPECT_EQ(get_last_header(node).kind, log::BatchKind::kPolicy);
  EXPECT_EQ(node.rows.get_policy().get_settings(), LogNode::get_initial_settings());
}

TEST(LogWriterTest, GroupClockContinuesFromTheLastBatchAtATakeover) {
  LogNode primary;
  LogNode replica;
  primary.open_epoch(1);
  primary.clock.now_ns += 700 * kMillisecondNs;
  ASSERT_TRUE(primary.writer.seal_batch());
  replica.receive_log(primary);
  replica.clock.now_ns += 60 * kSecondNs;
  replica.open_epoch(2);
  EXPECT_EQ(replica.log.get_position(), (LogPosition{2, 3}));
  EXPECT_EQ(get_last_header(replica).group_time_ms, get_last_header(primary).group_time_ms + 1);
}

TEST(LogWriterTest, OnlyTheFirstBatchOfARecoveryHasTheFlagAndStartsABranch) {
  LogNode node;
  node.open_epoch(1);
  const std::uint64_t first_flags = get_last_header(node).flags;
  EXPECT_EQ(first_flags & log::BatchHeader::kFollowsRecovery, 0U);
  node.clock.now_ns += kSecondNs;
  ASSERT_TRUE(node.writer.stop());
  node.open_epoch(5000);
  EXPECT_EQ(get_last_header(node).flags, first_flags);
  ASSERT_TRUE(node.writer.stop());
  node.writer.start(5001, true);
  node.step_follower();
  ASSERT_TRUE(node.writer.seal_batch());
  EXPECT_EQ(get_last_header(node).kind, log::BatchKind::kPolicy);
  const std::uint64_t second_flags = get_last_header(node).get_branch_id()
                                         << log::BatchHeader::kBranchIdShift |
                                     node.rows.rules_id << log::BatchHeader::kRulesIdShift;
  EXPECT_NE(second_flags, first_flags);
  EXPECT_EQ(get_last_header(node).flags, second_flags | log::BatchHeader::kFollowsRecovery);
  node.commit_log();
  node.clock.now_ns += 100 * kMillisecondNs;
  ASSERT_TRUE(node.writer.seal_batch());
  EXPECT_EQ(get_last_header(node).flags, second_flags);
}

TEST(LogWriterTest, ALogThatWasLoadedFromDiskStartsABranch) {
  LogNode node;
  node.open_epoch(1);
  const std::uint64_t branch_id = node.log.get_branch_id();
  ASSERT_TRUE(node.writer.stop());
  node.commit_log();
  node.step_follower();
  node.log.reset(node.log.get_position());
  node.clock.now_ns += kSecondNs;
  node.open_epoch(2);
  EXPECT_GT(get_last_header(node).get_branch_id(), branch_id);
}

TEST(LogWriterTest, ABranchIdIncreasesAlthoughTheClockIsBehind) {
  LogNode node;
  node.clock.now_ns += 3600 * kSecondNs;
  node.open_epoch(1);
  const std::uint64_t branch_id = node.log.get_branch_id();
  ASSERT_TRUE(node.writer.stop());
  node.commit_log();
  node.step_follower();
  node.log.reset(node.log.get_position());
  node.clock.now_ns -= 1800 * kSecondNs;
  node.open_epoch(2);
  EXPECT_GT(get_last_header(node).get_branch_id(), branch_id);
}

TEST(LogWriterTest, ATailThatARecoveryCommitsIsRecordedInTheNewBranch) {
  LogNode node;
  node.open_epoch(1);
  node.commit_log();
  node.step_follower();
  const std::uint64_t old_id = node.log.get_branch_id();
  node.clock.now_ns += kSecondNs;
  ASSERT_TRUE(node.writer.seal_batch());
  ASSERT_TRUE(node.writer.stop());
  node.writer.start(2, true);
  node.step_follower();
  ASSERT_TRUE(node.writer.seal_batch());
  node.commit_log();
  node.step_follower();
  const std::uint64_t new_id = node.log.get_branch_id();
  EXPECT_NE(new_id, old_id);
  EXPECT_EQ(node.audit_sink.branch_ids, (std::vector{old_id, new_id, new_id}));
}

TEST(LogWriterTest, IdlePrimaryLogsTheClockOnlyWhileItsLogCommits) {
  LogNode node;
  node.open_epoch(1);
  EXPECT_FALSE(node.writer.seal_batch());
  node.clock.now_ns += 100 * kMillisecondNs;
  EXPECT_TRUE(node.writer.seal_batch());
  node.clock.now_ns += 100 * kMillisecondNs;
  EXPECT_FALSE(node.writer.seal_batch());
  node.commit_log();
  EXPECT_TRUE(node.writer.seal_batch());
}

TEST(LogWriterTest, ACutIsSealedWithoutRecords) {
  LogNode node;
  node.open_epoch(1);
  LogPosition position;
  ASSERT_TRUE(node.writer.arm_cut([&](const recovery::StatePosition& cut) { position = cut.position; }));
  EXPECT_FALSE(node.writer.is_flushed());
  ASSERT_TRUE(node.writer.seal_batch());
  EXPECT_EQ(node.log.get_position(), position);
  EXPECT_TRUE(node.writer.is_flushed());
}

TEST(LogWriterTest, StopLogsTheLastRecordsAndTheNodeFollowsFromThere) {
  LogNode first;
  LogNode second;
  first.open_epoch(1);
  first.send_packet(1000);
  ASSERT_TRUE(first.writer.stop());
  EXPECT_FALSE(first.writer.is_epoch_open(1));
  second.receive_log(first);
  second.open_epoch(2);
  second.send_packet(1001);
  ASSERT_TRUE(second.writer.seal_batch());
  first.follow_log(second);
  EXPECT_EQ(first.rows.slots.get_used_count(), 2);
  EXPECT_EQ(first.get_packet_count(), 2);
  EXPECT_EQ(first.rows.compute_digest(), second.rows.compute_digest());
}

TEST(LogWriterTest, StopUndoesTheLastRecordsIfTheyDoNotFitTheLog) {
  LogNode node(config::Standby::kHot, std::size_t{1} << 20);
  node.open_epoch(1);
  do {
    node.send_packet(1000);
  } while (node.writer.seal_batch());
  node.send_packet(1001);
  ASSERT_EQ(node.rows.slots.get_used_count(), 2);
  ASSERT_TRUE(node.writer.stop());
  node.step_follower();
  EXPECT_EQ(node.rows.slots.get_used_count(), 1);
  EXPECT_EQ(node.follower.state.get_status(), group::StateStatus::kReady);
}

}  // namespace
}  // namespace ftnat::replica
