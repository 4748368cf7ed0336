#include "tests/audit/export_fixture.h"
#include "tests/base/manual_clock.h"

namespace ftnat::audit {
namespace {

TEST(BatchSet, AgreesWithASetOfPositions) {
  std::mt19937 random(1);
  BatchSet batches;
  std::set<LogPosition> expected;
  for (int step = 0; step < 2000; ++step) {
    const BatchIndex first{random() % 40};
    const BatchRange range{Epoch{random() % 2}, first, first + random() % 8};
    const bool is_added = random() % 2 == 0;
    is_added ? batches.add_range(range) : batches.remove_range(range);
    BatchSet rebuilt;
    for (std::uint64_t index = 0; index < 100; ++index) {
      const LogPosition position{Epoch{index / 50}, BatchIndex{index % 50}};
      if (position.epoch == range.branch_id && position.batch >= range.first && position.batch <= range.last)
        is_added ? void(expected.insert(position)) : void(expected.erase(position));
      ASSERT_EQ(batches.contains(position), expected.contains(position));
      if (expected.contains(position)) rebuilt.add_range({position.epoch, position.batch, position.batch});
    }
    ASSERT_EQ(batches, rebuilt);
    rebuilt.remove_range({0, 0, range.branch_id == 0 ? range.first : 99});
    rebuilt.remove_range({range.branch_id, 0, range.first});
    ASSERT_EQ(batches.select_from({range.branch_id, range.first + 1}), rebuilt);
  }
}

// The collector is configured from the first batch on.
class ExportSourceTest : public AuditTest {
 protected:
  static constexpr std::size_t kCapacity = 100;

  ExportSourceTest() { cursor_.merge_progress({.first = {1, 1}}); }

  // In rounds of a few events. Returns the events' positions.
  std::vector<LogPosition> send_due_batches() {
    std::vector<LogPosition> positions;
    EventBuffer backlog;
    for (ExportBatches round; !(round = source_.read_due_batches(cursor_, backlog, 7)).batches.is_empty();) {
      cursor_.mark_sent(round.batches);
      for (const PositionedEvent& entry : round.events) positions.push_back(entry.position);
    }
    return positions;
  }
  void advance_time(int duration_s) {
    for (int count = 0; count < duration_s; ++count) cursor_.settle_batches(clock_.now_ns += kSecondNs);
  }
  void append_log(std::size_t first, std::size_t last) {
    for (std::size_t index = first; index <= last; ++index)
      source_.append_batch(log_[index].header.position, log_[index].events);
  }
  void list_files() {
    source_.set_trail_files(AuditStore(make_options("a").directory).list_groups()[0].files);
  }
  [[nodiscard]] std::vector<LogPosition> list_logged_positions(std::size_t first, std::size_t last) const {
    std::vector<LogPosition> positions;
    for (std::size_t index = first; index <= last; ++index)
      positions.insert(positions.end(), log_[index].events.size(), log_[index].header.position);
    return positions;
  }

  ManualClock clock_;
  ExportSource source_{kCapacity, clock_};
  ExportCursor cursor_;
};

TEST_F(ExportSourceTest, ANewConnectionRepeatsWhatWasAcknowledgedInTheLast60Seconds) {
  ExportCursor replica;
  const auto count_replica_events = [&] {
    replica.merge_progress(cursor_.get_progress());
    return count_due_events(source_, replica);
  };
  source_.append_batch({1, 1}, make_allocations(1));
  advance_time(1000);
  EXPECT_EQ(count_replica_events(), 1U);
  EXPECT_EQ(send_due_batches().size(), 1U);
  advance_time(2);
  source_.append_batch({1, 2}, make_allocations(10));
  send_due_batches();
  source_.append_batch({1, 3}, make_allocations(50));
  advance_time(60);
  EXPECT_EQ(count_due_events(source_, cursor_), 50U);
  EXPECT_EQ(count_replica_events(), 60U);
  cursor_.reset_connection();
  advance_time(1000);
  EXPECT_EQ(count_due_events(source_, cursor_), 60U);
}

TEST_F(ExportSourceTest, ABatchStaysDueWhileTheCollectorKeepsCrashing) {
  source_.append_batch({1, 1}, make_allocations(1));
  for (int crash_count = 0; crash_count < 100; ++crash_count) {
    ASSERT_EQ(send_due_batches().size(), 1U) << "after " << crash_count << " crashes";
    advance_time(46);
    cursor_.reset_connection();
  }
  // The next process hangs. That an earlier one has read the batch does not count.
  cursor_.mark_sent(read_due_batches(source_, cursor_).batches, /*is_read=*/false);
  advance_time(100);
  EXPECT_FALSE(cursor_.get_progress().settled.contains({1, 1}));
}

TEST_F(ExportSourceTest, ABacklogBeyondTheMemoryComesFromOverlappingFilesOnceAndInOrder) {
  add_random_batches(300);
  for (std::size_t first = 1; first <= 270; first += 10) record_batches("a", first, first + 19);
  ExportCursor late_cursor;
  late_cursor.merge_progress({.first = log_[21].header.position});
  append_log(1, 300);
  list_files();
  ASSERT_GT(list_logged_positions(1, 300).size(), 4 * kCapacity);
  EXPECT_EQ(send_due_batches(), list_logged_positions(1, 300));
  EXPECT_EQ(read_due_batches(source_, late_cursor).events.at(0).position, list_logged_positions(21, 300)[0]);
}

TEST_F(ExportSourceTest, ABackfilledBatchIsFollowedByTheNewerOnesAgain) {
  for (std::uint32_t subscriber = 1; subscriber <= 30; ++subscriber) add_batch({{0, subscriber}});
  append_log(1, 10);
  append_log(21, 30);
  send_due_batches();
  record_batches("a", 11, 20);
  list_files();
  EXPECT_EQ(send_due_batches(), list_logged_positions(11, 30));
}

TEST_F(ExportSourceTest, ADamagedFileDelaysOnlyItsOwnBatches) {
  for (std::uint32_t subscriber = 1; subscriber <= 20; ++subscriber) add_batch({{0, subscriber}});
  record_batches("a", 1, 10);
  record_batches("a", 11, 20);
  list_files();
  const std::filesystem::path path = list_audit_files(make_options("a").directory).at(0);
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_EQ(send_due_batches(), list_logged_positions(11, 20));
  std::filesystem::remove(path);
  record_batches("a", 1, 10);
  list_files();
  EXPECT_EQ(send_due_batches(), list_logged_positions(1, 20));
}

// Or a crash of all nodes could leave a collector with an allocation that no trail has, and so no release.
TEST_F(ExportSourceTest, ABatchWaitsForTheTrailsWriteUnlessTheDiskStalls) {
  for (BatchIndex batch = 1; batch <= 3; ++batch) source_.append_batch({1, batch}, make_allocations(1));
  source_.report_write({1, 1});
  EXPECT_EQ(send_due_batches(), (std::vector<LogPosition>{{1, 1}}));
  clock_.now_ns += ExportSource::kMaxWriteIntervalNs - 1;
  EXPECT_THAT(send_due_batches(), testing::IsEmpty());
  source_.report_write({1, 2});
  EXPECT_EQ(send_due_batches(), (std::vector<LogPosition>{{1, 2}}));
  clock_.now_ns += ExportSource::kMaxWriteIntervalNs;
  EXPECT_EQ(send_due_batches(), (std::vector<LogPosition>{{1, 3}}));
}

TEST_F(ExportSourceTest, ABatchFromAFileHasItsRefusals) {
  for (std::uint32_t subscriber = 1; subscriber <= 20; ++subscriber) {
    add_batch({{subscriber, subscriber}});
    log_.back().events.insert(log_.back().events.end(), 4, {.kind = nat::NatEventKind::kTableFull});
  }
  record_batches("a", 1, 20);
  append_log(1, 20);
  list_files();
  ASSERT_FALSE(source_.list_recent_batches().contains({1, 1}));
  EXPECT_EQ(send_due_batches(), list_logged_positions(1, 20));
}

TEST_F(ExportSourceTest, AnUnrecordedBatchMayExceedTheCapacity) {
  source_.add_unrecorded_batch({2, 0}, make_allocations(3 * kCapacity));
  source_.append_batch({2, 1}, make_allocations(kCapacity));
  EXPECT_EQ(send_due_batches().size(), 4 * kCapacity);
}

TEST_F(ExportSourceTest, ASettledBatchLeavesTheMemoryAndIsNotCopiedAgain) {
  const std::vector<nat::NatEvent> refusals(3, {.kind = nat::NatEventKind::kTableFull});
  source_.append_batch({1, 1}, refusals);
  const auto copy = source_.copy_buffers({}, SIZE_MAX);
  send_due_batches();
  advance_time(62);
  source_.append_batch({1, 2}, refusals);
  source_.trim_buffers(std::bind_front(&ExportCursor::select_unsettled, &cursor_));
  source_.merge_buffers(copy);
  EXPECT_EQ(source_.copy_buffers({}, SIZE_MAX).refusals.batches, BatchSet(LogPosition{1, 2}));
}

}  // namespace
}  // namespace ftnat::audit
