// Copies of a recovery's branch that begin at different batches, and holdings that end after a gap.
#include "audit/audit_cursor.h"
#include "tests/audit/audit_fixture.h"

namespace ftnat::audit {
namespace {

class AuditFork : public AuditTest {
 protected:
  // Block 0 is allocated in the first batch of the log. Returns the index of the branch's first batch.
  std::size_t add_branch(bool follows_recovery) {
    ++epoch_;
    const std::size_t first_index = log_.size();
    const std::uint64_t flags = log::make_batch_flags(0, false, kStartMs + group_time_ms_);
    for (std::uint32_t count = 0; count < 5; ++count) {
      add_batch({{log_.size() - 1, log_.size()}});
      log_.back().header.flags = flags;
    }
    if (follows_recovery) log_[first_index].header.flags |= log::BatchHeader::kFollowsRecovery;
    return first_index;
  }

  // As a start from a snapshot at `cut` whose audit cursor is of the branch that begins at recovery_index.
  void replay_log(const std::string& node, std::size_t cut, std::size_t recovery_index, bool infers_branch) {
    AuditTrail trail(make_options(node));
    AuditCursor cursor;
    trail.skip_to(cursor.skip_to(log_[cut].header.position, true));
    trail.set_group(group_, true);
    for (std::size_t index = cut + 1; index < log_.size(); ++index) {
      const Batch& batch = log_[index];
      if (index < recovery_index) {
        cursor.hold_batch({batch.header, batch.events});
        continue;
      }
      if (const auto branch_id = cursor.infer_predecessor_branch(batch.header); branch_id && infers_branch)
        trail.set_predecessor_branch(*branch_id);
      for (const BatchEvents& held : cursor.advance_to(batch.header)) trail.append(held.header, held.events);
      trail.append(batch.header, batch.events);
    }
  }

  void expect_unbroken_trail(const std::string& node) {
    const LookupResult result = look_up(node, 0, log_.back().header.wall_time_ms - 1);
    EXPECT_EQ(get_holder(result), 1U) << node;
    EXPECT_THAT(result.warnings, testing::IsEmpty()) << node;
    EXPECT_EQ(AuditStore(make_options(node).directory).list_groups()[0].coverage.count_gaps(), 0U) << node;
  }
};

TEST_F(AuditFork, CopyWithoutAParentBranchDoesNotDetachTheEarlierTrail) {
  add_branch(false);
  add_branch(false);
  const std::size_t recovery_index = add_branch(true);
  // In the parent branch, at the end of the one before, and within that one.
  for (const std::size_t cut : {8, 5, 3}) {
    const std::string node = std::to_string(cut);
    record_batches(node, 1, log_.size() - 1);
    replay_log(node, cut, recovery_index, /*infers_branch=*/false);
    expect_unbroken_trail(node);
    record_batches(node + "-peer", 1, log_.size() - 1);
    for (const std::string& peer : {node + "-peer", node + "-new"}) {
      backfill(peer, node);
      expect_unbroken_trail(peer);
      EXPECT_EQ(backfill(peer, node), 0U);
      EXPECT_EQ(backfill(node, peer), 0U);
    }
  }
}

TEST_F(AuditFork, ReplayedBatchesShowTheBranchOfTheirSnapshot) {
  add_branch(false);
  record_batches("a", 1, 3);
  replay_log("a", 3, add_branch(true), /*infers_branch=*/true);
  expect_unbroken_trail("a");
}

// Release 0.5.0 left such a trail if a recovery's primary failed before its first write.
TEST_F(AuditFork, ExpectedFailureWithoutAnyCopyOfTheParentBranchEarlierHoldersAreUnknown) {
  add_branch(false);
  record_batches("a", 1, 3);
  replay_log("a", 3, add_branch(true), /*infers_branch=*/false);
  const LookupResult result = look_up("a", 0, log_.back().header.wall_time_ms - 1);
  EXPECT_EQ(get_holder(result), kNoSubscriber);
  EXPECT_THAT(result.warnings, testing::Contains(testing::HasSubstr("gap from its start")));
}

TEST_F(AuditFork, ATrailIsIncompleteUntilItHasStoredARecovery) {
  add_branch(false);
  const std::size_t recovery_index = add_branch(true);
  AuditOptions options = make_options("a");
  options.has_threads = false;
  AuditTrail trail(options);
  append_batches(trail, 1, recovery_index - 1);
  trail.write_queue();
  trail.run_maintenance_pass();
  ASSERT_FALSE(trail.lacks_records());
  trail.append(log_[recovery_index].header, log_[recovery_index].events);
  EXPECT_TRUE(trail.lacks_records());
  trail.run_maintenance_pass();
  EXPECT_FALSE(trail.lacks_records());
}

// A discarded copy of the saved state may have served as soon as the group had stopped.
TEST_F(AuditFork, AtTheStartOfALongStopOnlyAContinuingHolderIsCertain) {
  add_batch({{0, 1}, {1, 1}});
  const WallTimeMs stop_ms = log_.back().header.wall_time_ms;
  clock_offset_ms_ += 60'000;
  ++epoch_;
  add_batch();
  add_batch({{1, kNoSubscriber}});
  while (log_.size() < 10) add_batch();
  for (Batch& batch : log_) batch.header.clock_error = ClockError::kNegligible;
  record_batches("a", 1, 9);
  for (const std::uint32_t block : {0, 1, 2}) {
    EXPECT_THAT(look_up("a", block, stop_ms).warnings, testing::IsEmpty());
    const LookupResult result = look_up("a", block, stop_ms + 1100);
    EXPECT_EQ(get_holder(result), block == 2 ? kNoSubscriber : 1);
    EXPECT_EQ(result.warnings.empty(), block == 0) << block;
  }
  const LookupQuery listing{.time = {stop_ms + 1100, stop_ms + 1100},
                            .scope = LookupScope::kSubscriber,
                            .subscriber = Ipv4Address{2}};
  EXPECT_THAT(look_up_port(make_options("a").directory, listing).warnings,
              testing::ElementsAre(testing::HasSubstr("the group was stopped")));
}

TEST_F(AuditFork, ReleaseTimeIsExactOnlyWithoutAGap) {
  add_batch({{0, 1}, {1, 1}, {2, 1}, {3, 1}});
  add_batch({{3, kNoSubscriber}});
  add_batch({{0, kNoSubscriber}, {1, 2}, {2, kNoSubscriber}});
  add_batch({{2, 1}});
  add_batch({{0, 2}, {1, kNoSubscriber}, {2, kNoSubscriber}});
  record_batches("a", 1, 2);
  record_batches("a", 5, 5);
  for (std::uint32_t block = 0; block < 4; ++block) {
    const LookupResult result = look_up("a", block, log_[1].header.wall_time_ms);
    EXPECT_THAT(result.warnings, testing::IsEmpty());
    ASSERT_EQ(get_holder(result), 1U);
    EXPECT_EQ(result.holdings[0].is_end_inexact, block != 3) << block;
  }
}

TEST_F(AuditFork, ABatchThatStayedOpenMakesOnlyThatPeriodUncertain) {
  add_batch({{0, 1}});
  add_batch();
  add_batch({{0, 2}});
  const WallTimeMs pause_start_ms = log_.back().header.wall_time_ms;
  group_time_ms_ += 1200;
  for (int count = 0; count < 5; ++count) add_batch();
  log_[3].header.clock_error = encode_clock_error(2200);
  record_batches("a", 1, log_.size() - 1);
  for (const auto& [offset_ms, holder] : {std::pair(-1500, 1U), std::pair(2500, 2U)}) {
    const LookupResult result = look_up("a", 0, pause_start_ms + offset_ms);
    EXPECT_EQ(get_holder(result), holder);
    EXPECT_THAT(result.warnings, testing::IsEmpty());
  }
  EXPECT_THAT(look_up("a", 0, pause_start_ms + 1000).warnings, testing::Not(testing::IsEmpty()));
}

}  // namespace
}  // namespace ftnat::audit
