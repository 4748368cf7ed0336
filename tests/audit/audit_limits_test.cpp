// The trail under pressure: frequent elections, an alternating clock error, a slow backfill and a full disk.
#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include <fstream>

#include "base/files.h"
#include "peer/clock_vote.h"
#include "tests/audit/audit_fixture.h"
#include "tests/base/small_disk.h"

namespace ftnat::audit {
namespace {

class AuditLimits : public AuditTest {
 protected:
  // For a child process. The disk fills after batch 1, and the files at the crash become node a's.
  [[noreturn]] void crash_with_full_disk() {
    const std::filesystem::path disk = directory_.get_path() / "disk";
    test::mount_small_disk(disk);
    AuditTrail trail({.directory = disk / "audit", .retention_ms = 10'000 * kDayMs, .has_threads = false});
    append_batches(trail, 1, 1);
    trail.write_queue();
    trail.run_maintenance_pass();
    for (const Batch& batch : std::span(log_).subspan(2)) {
      std::ofstream(disk / "filler", std::ios::app)
          << std::string(std::filesystem::space(disk).available, 'x');
      trail.append(batch.header, batch.events);
      trail.write_queue();
    }
    std::filesystem::copy(disk / "audit", make_options("a").directory);
    std::_Exit(trail.lacks_records() && std::filesystem::hard_link_count(disk / "audit/reserve") <= 2 ? 0
                                                                                                      : 1);
  }
};

TEST_F(AuditLimits, AlternatingClockErrorStartsFewSpans) {
  std::vector<ClockError> errors;
  {
    AuditOptions options = make_options("a");
    options.flush_interval_ms = 200;
    AuditTrail trail(options);
    append_batches(trail, 1, 0);
    peer::ClockVote vote(0);
    for (std::int64_t time_ms = 1; time_ms <= 60'000; ++time_ms) {
      const MonotonicNs now_ns = convert_ms_to_ns(time_ms) + time_ms % 2 * 900'000;
      if (time_ms % 100 == 1) vote.add_sample(1, now_ns, now_ns, kStartMs + time_ms + 100);
      const peer::VotedTime time = vote.get_time(now_ns, kStartMs + time_ms);
      errors.push_back(time.error);
      trail.append({.clock_error = time.error,
                    .position = {1, BatchIndex{time_ms}},
                    .group_time_ms = GroupTimeMs{time_ms},
                    .wall_time_ms = time.wall_ms},
                   {});
    }
  }
  ASSERT_EQ(std::set(errors.begin(), errors.end()).size(), 2U);
  const AuditCoverage coverage =
      compute_coverage(read_audit_directory(make_options("a").directory, kNoAddresses));
  EXPECT_EQ(coverage.get_end().batch, 60'000);
  EXPECT_LE(coverage.get_spans().size(), 2U);
  for (const AuditSpan& span : coverage.get_spans()) {
    const auto span_errors =
        std::span(errors).first(span.last.batch.get_value()).subspan(span.predecessor.batch.get_value());
    EXPECT_EQ(span.clock_error, std::ranges::max(span_errors));
  }
}

// Release 0.2.0 wrote such files. Their spans exceed the limit of one message.
TEST_F(AuditLimits, StoredTrailOfAMillionSpansIsCopiedInSmallMessages) {
  class BoundedChannel final : public DirectoryChannel {
   public:
    using DirectoryChannel::DirectoryChannel;
    void send(Bytes message) override {
      EXPECT_LT(message.size(), 1000U);
      DirectoryChannel::send(message);
    }
  };
  AuditBlock index{.is_index = true};
  for (std::int64_t batch = 1; batch <= 1'000'000; ++batch) {
    const AuditTime time{kStartMs + batch, batch};
    index.spans.push_back({{1, BatchIndex{batch - 1}},
                           {1, BatchIndex{batch}},
                           time,
                           time,
                           0,
                           encode_clock_error(WallTimeMs{100 + batch % 2})});
  }
  std::vector<std::uint8_t> bytes;
  encode_audit_block(index, bytes);
  const auto source = std::make_shared<AuditStore>(make_options("a").directory);
  const auto target = std::make_shared<AuditStore>(make_options("b").directory);
  for (const auto& store : {source, target}) store->select_group(group_, false, kStartMs);
  std::ofstream(make_options("a").directory / "1.audit") << std::string(bytes.begin(), bytes.end());
  const auto copy_files = [&](AuditStore& store, const std::shared_ptr<AuditStore>& peer) {
    return copy_current_group(
        store, {[&] { return std::make_unique<BoundedChannel>(peer); }, group_.id, index.spans.back().last});
  };
  EXPECT_EQ(copy_files(*target, source), 1U);
  EXPECT_EQ(copy_files(*source, target), 0U);
}

TEST_F(AuditLimits, NewNodeLacksRecordsUntilEveryPeerHasSentItsArchives) {
  add_batch({{0, 1}});
  add_batch();
  record_batches("old", 1, 2);
  bootstrap_group();
  add_random_batches(10);
  for (const char* node : {"old", "new"}) record_batches(node, 1, 10);
  std::atomic<int> attempt_count = 0;
  std::atomic<bool> is_old_peer_reachable = false;
  AuditOptions options = make_options("a");
  options.peers = {1, 2};
  options.open_channel = [&](NodeIndex peer) {
    if (peer == 2 && !is_old_peer_reachable)
      throw std::runtime_error("attempt " + std::to_string(++attempt_count) + " failed");
    return std::make_unique<DirectoryChannel>(make_options(peer == 2 ? "old" : "new").directory);
  };
  for (const bool is_restart : {false, true}) {
    AuditTrail trail(options);
    append_batches(trail, 5, 10);
    ASSERT_TRUE(wait_until([&, end_count = attempt_count + 4] { return attempt_count >= end_count; }));
    EXPECT_TRUE(trail.lacks_records());
    if (!is_restart) continue;
    is_old_peer_reachable = true;
    ASSERT_TRUE(wait_until([&] { return !trail.lacks_records(); }));
    EXPECT_EQ(get_holder(look_up("a", 0, kStartMs + 1500)), 1U);
  }
}

TEST_F(AuditLimits, NodeLacksRecordsWhileAPeerHasThemOnlyInMemory) {
  add_random_batches(10);
  // Opening a FIFO for writing blocks until it has a reader.
  const std::filesystem::path fifo = make_options("peer").directory / "group.json.tmp";
  std::filesystem::create_directories(fifo.parent_path());
  ASSERT_EQ(mkfifo(fifo.c_str(), 0600), 0);
  AuditTrail peer_trail(make_options("peer"));
  peer_trail.set_group(group_, true);
  append_batches(peer_trail, 1, 10);
  std::atomic<int> request_count = 0;
  AuditOptions options = make_options("a");
  options.peers = {1, 2};
  options.open_channel = [&](NodeIndex peer) {
    return std::make_unique<DirectoryChannel>([&, peer](auto& channel, Bytes request) {
      if (peer == 2) return serve_no_records(channel);
      ++request_count;
      peer_trail.serve_backfill(channel, request);
    });
  };
  AuditTrail trail(options);
  append_batches(trail, 5, 10);
  EXPECT_TRUE(wait_until([&] { return request_count >= 3; }));
  EXPECT_TRUE(trail.lacks_records());
  const FileDescriptor reader = open_file(fifo, O_RDWR);
  std::filesystem::remove(fifo);
  ASSERT_TRUE(wait_until([&] { return !trail.lacks_records(); }));
  EXPECT_EQ(check_lookups("a"), 0U);
}

TEST_F(AuditLimits, StopWithAFullDiskKeepsThePendingRecordsOrLeavesAGap) {
  if (!test::can_mount_small_disk()) GTEST_SKIP() << "the thread of TSan prevents unshare()";
  add_batch();
  for (std::uint32_t index = 0; index < 10; ++index) add_batch({{index, index + 1}});
  const auto record_on_full_disk = [&](const std::string& node) {
    const std::filesystem::path disk = directory_.get_path() / "disk";
    test::mount_small_disk(disk);
    {
      AuditTrail trail(
          {.directory = disk / "audit", .retention_ms = 10'000 * kDayMs, .flush_interval_ms = 1});
      append_batches(trail, 1, 1);
      wait_until([&] { return trail.flush() && std::filesystem::space(disk).available < 25U << 20; });
      std::ofstream(disk / "filler") << std::string(40U << 20, 'x');
      for (const Batch& batch : std::span(log_).subspan(2)) trail.append(batch.header, batch.events);
    }
    std::filesystem::copy(disk / "audit", make_options(node).directory);
    std::_Exit(0);
  };
  // 320 kB fit in the reserve, and 22 MB do not.
  for (const std::size_t record_count : {1000, 70'000}) {
    for (Batch& batch : std::span(log_).subspan(2)) batch.events.resize(record_count);
    const std::string node = std::to_string(record_count);
    ASSERT_EXIT(record_on_full_disk(node), testing::ExitedWithCode(0), "");
    const AuditCoverage coverage =
        compute_coverage(read_audit_directory(make_options(node).directory, kNoAddresses));
    EXPECT_EQ(coverage.get_end(), log_.back().header.position);
    const LookupResult result = look_up(node, 8, log_.back().header.wall_time_ms);
    if (record_count == 1000) {
      EXPECT_EQ(get_holder(result), 9U);
      EXPECT_THAT(result.warnings, testing::IsEmpty());
    } else {
      EXPECT_THAT(result.warnings, testing::ElementsAre(testing::HasSubstr("gap")));
    }
  }
}

TEST_F(AuditLimits, ReserveTakesSeveralStopsBranchesAndAStaticMapping) {
  if (!test::can_mount_small_disk()) GTEST_SKIP() << "the thread of TSan prevents unshare()";
  for (std::uint32_t index = 0; index < 16; ++index) {
    add_batch({{index, index + 1}});
    if (index % 3 == 2) ++epoch_;
  }
  log_[14].header.kind = log::BatchKind::kPolicy;  // Its event changes the label's static ports.
  const auto record_on_full_disk = [&] {
    const std::filesystem::path disk = directory_.get_path() / "disk";
    test::mount_small_disk(disk);
    const auto run_node = [&](std::size_t first, std::size_t last, bool is_full) {
      if (is_full) std::ofstream(disk / "filler", std::ios::app) << std::string(40U << 20, 'x');
      if (!is_full) std::filesystem::remove(disk / "filler");
      AuditTrail trail({.directory = disk / "audit", .retention_ms = 10'000 * kDayMs, .has_threads = false});
      append_batches(trail, first, last);
      trail.write_queue();
      trail.run_maintenance_pass();
      trail.finish();
    };
    run_node(1, 1, false);
    run_node(2, 5, true);
    run_node(6, 10, true);
    std::filesystem::copy(disk / "audit", make_options("full").directory);
    run_node(11, 11, false);
    const bool is_reserve_empty = find_journal_end(disk / "audit" / "reserve") == 0;
    run_node(12, 16, true);
    std::filesystem::copy(disk / "audit", make_options("a").directory);
    std::_Exit(is_reserve_empty ? 0 : 1);
  };
  ASSERT_EXIT(record_on_full_disk(), testing::ExitedWithCode(0), "");
  EXPECT_EQ(check_lookups("a"), 0U);
  log_.resize(11);
  EXPECT_EQ(check_lookups("full"), 0U);
}

TEST_F(AuditLimits, RecordsThatAFullDiskRefusesSurviveACrash) {
  if (!test::can_mount_small_disk()) GTEST_SKIP() << "the thread of TSan prevents unshare()";
  for (std::uint32_t index = 0; index < 16; ++index) add_batch({{index, index + 1}});
  // Each batch exceeds the free part of the journal's last page.
  for (Batch& batch : std::span(log_).subspan(2)) batch.events.resize(200);
  ASSERT_EXIT(crash_with_full_disk(), testing::ExitedWithCode(0), "");
  EXPECT_EQ(check_lookups("a"), 0U);
}

TEST_F(AuditLimits, ExpectedFailureACrashLosesTheRecordsThatExceedTheReserve) {
  if (!test::can_mount_small_disk()) GTEST_SKIP() << "the thread of TSan prevents unshare()";
  for (std::uint32_t index = 0; index < 16; ++index) add_batch({{index, index + 1}});
  // 19 MB in all.
  for (Batch& batch : std::span(log_).subspan(2)) batch.events.resize(40'000);
  ASSERT_EXIT(crash_with_full_disk(), testing::ExitedWithCode(0), "");
  const AuditCoverage coverage =
      compute_coverage(read_audit_directory(make_options("a").directory, kNoAddresses));
  EXPECT_GT(coverage.get_end(), log_[8].header.position);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(coverage.get_end(), log_.back().header.position), "get_end");
  EXPECT_THAT(look_up("a", 15, log_.back().header.wall_time_ms).warnings, testing::Not(testing::IsEmpty()));
}

TEST_F(AuditLimits, ElectionsStartNoFileAndNoSpan) {
  log_[0].header.clock_error = ClockError::kNegligible;
  log_[0].header.flags = log::make_batch_flags(0, false, kStartMs);
  for (std::uint32_t index = 0; index < 2000; ++index, ++epoch_) {
    clock_offset_ms_ += 4;  // The group clock does not count an election.
    add_batch({{index % kBlockCount, index}});
  }
  record_batches("a", 1, 2000);
  const std::vector<AuditFile> files = read_audit_directory(make_options("a").directory, kNoAddresses);
  ASSERT_EQ(files.size(), 1U);
  EXPECT_EQ(files[0].spans.size(), 1U);
  EXPECT_EQ(check_lookups("a"), 0U);
}

}  // namespace
}  // namespace ftnat::audit
