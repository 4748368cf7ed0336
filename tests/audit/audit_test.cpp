#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <fstream>

#include "base/files.h"
#include "tests/audit/audit_fixture.h"

namespace ftnat::audit {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST_F(AuditTest, GapsAreReportedUntilPeersFillThem) {
  add_random_batches(400);
  for (int round = 0; round < 5; ++round) {
    const std::string node = "a" + std::to_string(round);
    const std::string peer = "b" + std::to_string(round);
    // Each range goes to one of the two nodes, and overlaps its predecessor.
    for (std::size_t first = 1; first < log_.size(); first += 40) {
      record_batches(random_() % 2 == 0 ? node : peer,
                     first - std::min<std::size_t>(first - 1, random_() % 20), first + 39);
    }
    EXPECT_GT(check_lookups(node), 0U);
    backfill(node, peer);
    EXPECT_EQ(check_lookups(node), 0U);
    const auto paths = list_audit_files(make_options(node).directory);
    backfill(node, peer);
    EXPECT_EQ(list_audit_files(make_options(node).directory), paths);
  }
}

TEST_F(AuditTest, FlushWritesTheAppendedBatchesBeforeTheirInterval) {
  add_random_batches(20);
  AuditOptions options = make_options("a");
  options.flush_interval_ms = 3'600'000;
  AuditTrail trail(options);
  append_batches(trail, 1, 20);
  ASSERT_TRUE(wait_until([&] { return trail.flush(); }));
  EXPECT_EQ(compute_coverage(read_audit_directory(options.directory, kNoAddresses)).get_end(),
            log_.back().header.position);
}

TEST_F(AuditTest, TrailBackfillsSkippedAndDroppedBatchesByItself) {
  add_random_batches(300);
  record_batches("peer", 1, 300);
  AuditOptions options = make_options_with_peer("a", "peer");
  options.max_queued_record_count = 3;
  AuditTrail trail(options);
  append_batches(trail, 200, 300);
  EXPECT_GT(trail.get_statistics().dropped_record_count.get(), 0U);
  ASSERT_TRUE(wait_until([&] {
    const AuditCoverage coverage = compute_coverage(read_audit_directory(options.directory, kNoAddresses));
    return coverage.get_end() == log_.back().header.position && coverage.count_gaps() == 0;
  }));
  EXPECT_EQ(check_lookups("a"), 0U);
}

TEST_F(AuditTest, BackfillIsPendingUntilThePeersHaveSentWhatTheyHave) {
  add_random_batches(300);
  record_batches("peer", 100, 300);
  std::atomic<int> attempt_count = 0;
  std::atomic<bool> is_peer_reachable = false;
  AuditOptions options = make_options("a");
  options.peers = {1};
  options.open_channel = [&](NodeIndex) {
    ++attempt_count;
    if (!is_peer_reachable) throw std::runtime_error("the peer is unreachable");
    return std::make_unique<DirectoryChannel>(make_options("peer").directory);
  };
  AuditTrail trail(options);
  EXPECT_FALSE(trail.lacks_records());
  append_batches(trail, 200, 300);
  ASSERT_TRUE(wait_until([&, end_count = attempt_count + 3] { return attempt_count >= end_count; }));
  EXPECT_TRUE(trail.lacks_records());
  is_peer_reachable = true;
  ASSERT_TRUE(wait_until([&] { return !trail.lacks_records(); }));
  const AuditCoverage coverage = compute_coverage(read_audit_directory(options.directory, kNoAddresses));
  EXPECT_TRUE(coverage.contains(log_[150].header.position));
  EXPECT_FALSE(coverage.contains(log_[50].header.position));
}

TEST_F(AuditTest, TrailOfManyFilesIsReadInParallel) {
  add_random_batches(200);
  for (std::size_t batch = 1; batch <= 200; ++batch) record_batches("a", batch, batch);
  ASSERT_EQ(list_audit_files(make_options("a").directory).size(), 200U);
  for (std::uint32_t block = 0; block < kBlockCount; ++block) {
    const LookupResult result = look_up("a", block, log_[150].header.wall_time_ms);
    EXPECT_THAT(result.warnings, testing::IsEmpty());
    EXPECT_EQ(result.holdings.empty() ? kNoSubscriber : result.holdings[0].allocation.inside_address.value,
              log_[150].holders[block]);
  }
}

TEST_F(AuditTest, DirectoryExistsBeforeTheFirstRecord) {
  const AuditTrail trail(make_options("a"));
  EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(make_options("a").directory); }));
}

TEST_F(AuditTest, NothingIsCopiedFromPeerThatIsOnlyAhead) {
  for (int index = 0; index < 4; ++index) add_batch({{0, 1}});
  record_batches("a", 1, 2);
  record_batches("peer", 1, 4);
  log_.resize(2);
  EXPECT_EQ(backfill("a", "peer"), 0U);
}

TEST_F(AuditTest, FailedWritesAreRetried) {
  add_random_batches(100);
  std::ofstream(make_options("a").directory) << "not a directory";
  {
    AuditTrail trail(make_options("a"));
    append_batches(trail, 1, 100);
    ASSERT_TRUE(wait_until([&] { return trail.get_statistics().write_error_count.get() > 0; }));
    EXPECT_TRUE(trail.lacks_records());
    EXPECT_FALSE(trail.flush());
    EXPECT_EQ(trail.get_statistics().written_record_count.get(), 0U);
    std::filesystem::remove(make_options("a").directory);
    ASSERT_TRUE(wait_until([&] { return trail.flush() && !trail.lacks_records(); }));
  }
  EXPECT_EQ(check_lookups("a"), 0U);
}

TEST_F(AuditTest, DamagedFileGivesNoWrongAnswerAndIsReplaced) {
  add_random_batches(300);
  record_batches("a", 1, 300);
  record_batches("peer", 1, 300);
  const std::filesystem::path path = list_audit_files(make_options("a").directory).at(1);
  std::fstream(path, std::ios::in | std::ios::out | std::ios::ate).seekp(-12, std::ios::end).put('\x55');
  EXPECT_GT(check_lookups("a"), 0U);
  AuditOptions options = make_options("a");
  options.maintenance_interval_ms = 1;
  {
    const AuditTrail trail(options);
    ASSERT_TRUE(wait_until([&] { return !std::filesystem::exists(path); }));
  }
  backfill("a", "peer");
  EXPECT_EQ(check_lookups("a"), 0U);
}

TEST_F(AuditTest, RetentionKeepsBlocksThatAreStillHeld) {
  add_batch({{kBlockCount - 1, 77}});
  add_random_batches(399);
  for (std::size_t first = 1; first < 400; first += 20) record_batches("a", first, first + 19);
  const std::filesystem::path directory = make_options("a").directory;
  const std::size_t file_count = list_audit_files(directory).size();
  apply_retention("a", 100'000);
  EXPECT_LT(list_audit_files(directory).size(), file_count / 2);
  backfill("replacement", "a");
  for (const char* node : {"a", "replacement"}) {
    EXPECT_EQ(check_lookups(node, 300), 0U);
    EXPECT_GT(check_lookups(node), 0U);
    EXPECT_EQ(get_holder(look_up(node, kBlockCount - 1, kStartMs + 5000)), 77U);
    EXPECT_THAT(look_up(node, 0, kStartMs + 5000).warnings, Contains(HasSubstr("retention")));
  }
}

TEST_F(AuditTest, RecoveryFromOlderStateKeepsBothHistories) {
  add_batch({{0, 1}});
  add_batch({{0, 2}, {1, 2}});
  add_batch();
  record_batches("a", 1, 3);
  log_.resize(2);
  epoch_ = 4;
  add_batch();
  add_batch();
  record_batches("b", 1, 3);
  backfill("b", "a");
  for (const auto& [block, time_ms, holder] :
       {std::tuple(0, 1500, 1U), {0, 3500, 2}, {0, 4500, 1}, {1, 4500, 0}}) {
    const LookupResult result = look_up("b", block, kStartMs + time_ms);
    EXPECT_EQ(get_holder(result), holder) << time_ms;
    EXPECT_EQ(result.warnings.empty(), time_ms != 3500) << "the first history may have had a later batch";
  }
}

TEST_F(AuditTest, ClockStepsGiveNoSilentWrongAnswer) {
  // The clock is wrong on one side of a step, with or without a takeover. The queries use the true time.
  int case_index = 0;
  for (const auto& [before_ms, after_ms] : {std::pair(0, 30'000), {0, -30'000}, {30'000, 0}, {-30'000, 0}}) {
    for (const int epoch_step : {0, 1}) {
      log_.resize(1);
      group_time_ms_ = 0;
      clock_offset_ms_ = WallTimeMs{before_ms};
      add_random_batches(100);
      epoch_ += epoch_step;
      clock_offset_ms_ = WallTimeMs{after_ms};
      add_random_batches(100);
      const std::string node = std::to_string(case_index++);
      record_batches(node, 1, 200);
      for (Batch& batch : log_) batch.header.wall_time_ms = kStartMs + batch.header.group_time_ms.get_value();
      EXPECT_THAT(check_lookups(node), testing::AllOf(testing::Gt(0U), testing::Lt(250U))) << node;
    }
  }
}

TEST_F(AuditTest, UnmeasuredStepCastsNoDoubtOnMeasuredTimes) {
  add_random_batches(50);
  ++epoch_;
  clock_offset_ms_ += 2000;  // An outage that was recorded as a step.
  add_random_batches(50);
  ++epoch_;
  clock_offset_ms_ += 3'600'000;  // The stop for the upgrade.
  add_random_batches(100);
  for (Batch& batch : std::span(log_).subspan(101)) batch.header.clock_error = ClockError::kNegligible;
  record_batches("a", 1, 200);
  EXPECT_GT(check_lookups("a"), 0U);
  EXPECT_EQ(check_lookups("a", 101), 0U);
}

TEST_F(AuditTest, TimeThatTwoGroupsClaimIsUncertain) {
  add_batch({{0, 1}});
  add_batch();
  record_batches("a", 1, 2);
  bootstrap_group();
  clock_offset_ms_ = 100;
  add_batch({{0, 2}});
  add_batch();
  record_batches("a", 1, 2);
  EXPECT_THAT(look_up("a", 0, kStartMs + 1500).warnings,
              testing::ElementsAre(HasSubstr("another bootstrap")));
}

// Each node has the archive of an unrelated group with another pool, which served for the first 30 s.
class AuditUnrelatedArchive : public AuditTest {
 protected:
  AuditUnrelatedArchive() {
    log_[0].header.clock_error = ClockError::kNegligible;
    add_batch({{20, 9}});
    while (log_.size() <= 30) add_batch();
    record_batches("a", 1, 30);
    bootstrap_group();
    clock_offset_ms_ = 0;
    add_batch({{0, 1}});
    while (log_.size() <= 60) add_batch();
  }

  void expect_answer(std::uint32_t block, int elapsed_ms, std::uint32_t holder, bool is_certain) {
    const LookupResult result = look_up("a", block, kStartMs + WallTimeMs{elapsed_ms});
    EXPECT_EQ(get_holder(result), holder) << "at " << elapsed_ms;
    EXPECT_EQ(result.warnings.empty(), is_certain) << "at " << elapsed_ms;
  }
};

TEST_F(AuditUnrelatedArchive, ChangesNoCertainAnswer) {
  record_batches("a", 1, 60);
  for (const int elapsed_ms : {15'500, 45'500}) {
    expect_answer(0, elapsed_ms, 1, /*is_certain=*/true);
    expect_answer(1, elapsed_ms, kNoSubscriber, /*is_certain=*/true);
  }
}

TEST_F(AuditUnrelatedArchive, DoesNotAnswerForAGapOrAfterTheEnd) {
  record_batches("a", 1, 5);
  record_batches("a", 10, 20);
  for (const int elapsed_ms : {7500, 25'500}) expect_answer(0, elapsed_ms, 1, /*is_certain=*/false);
}

TEST_F(AuditUnrelatedArchive, ItsEndPutsNoOtherArchiveInDoubt) {
  record_batches("a", 1, 60);
  bootstrap_group();
  add_batch();
  record_batches("a", 1, 1);
  expect_answer(1, 45'500, kNoSubscriber, /*is_certain=*/true);
}

TEST_F(AuditTest, ABackupsPartialCopyOfAnArchivePutsItInNoDoubt) {
  // The fixture's epochs stand for branch IDs.
  epoch_ = Epoch{log::kMinBranchId};
  while (log_.size() <= 10) add_batch();
  ++epoch_;
  while (log_.size() <= 60) add_batch();
  record_batches("a", 1, 20);
  const std::filesystem::path directory = make_options("a").directory;
  std::filesystem::copy(directory, make_options("backup").directory);
  record_batches("a", 21, 60);
  apply_retention("a", 30'000);
  bootstrap_group();
  epoch_ = Epoch{log::kMinBranchId + 2};
  add_batch();
  record_batches("a", 1, 1);
  for (const std::filesystem::path& path : list_audit_files(make_options("backup").directory))
    std::filesystem::copy(path, directory);
  EXPECT_THAT(look_up("a", 1, kStartMs + 45'500).warnings, testing::IsEmpty());
}

TEST_F(AuditUnrelatedArchive, DoesNotAnswerBeforeTheBackfill) {
  record_batches("a", 40, 60);
  expect_answer(0, 15'500, kNoSubscriber, /*is_certain=*/false);
}

TEST_F(AuditUnrelatedArchive, ContradictsAHolderByUnmeasuredClocks) {
  for (Batch& batch : log_) batch.header.clock_error = ClockError::kUnmeasured;
  record_batches("a", 1, 60);
  expect_answer(0, 15'500, 1, /*is_certain=*/false);
}

TEST_F(AuditTest, ABackupThatSpansABootstrapDoesNotMixGroupsWithoutBranchIds) {
  add_random_batches(20);
  record_batches("a", 1, 20);
  remove_group_ids("a");
  bootstrap_group();
  add_random_batches(60);
  record_batches("a", 1, 60);
  const std::filesystem::path directory = make_options("a").directory;
  for (const std::filesystem::path& path : list_audit_files(list_group_directories(directory).at(1)))
    std::filesystem::copy(path, directory);
  EXPECT_EQ(check_lookups("a"), 0U);
}

TEST_F(AuditTest, AnEarlierGroupsRestoredBackupLeavesEachFileWithItsGroup) {
  add_random_batches(20);
  record_batches("backup", 1, 20);
  const std::size_t earlier_file_count = list_audit_files(make_options("backup").directory).size();
  bootstrap_group();
  add_random_batches(60);
  for (const bool has_label : {true, false}) {
    const std::string node = has_label ? "a" : "b";
    const std::filesystem::path directory = make_options(node).directory;
    record_batches(node, 1, 40);
    std::filesystem::copy(make_options("backup").directory, directory,
                          std::filesystem::copy_options::recursive |
                              (has_label ? std::filesystem::copy_options::overwrite_existing
                                         : std::filesystem::copy_options::skip_existing));
    record_batches(node, 41, 60);
    EXPECT_EQ(check_lookups(node), 0U) << node;
    const std::vector<std::filesystem::path> directories = list_group_directories(directory);
    ASSERT_EQ(directories.size(), 2U) << node;
    EXPECT_EQ(list_audit_files(directories[1]).size(), earlier_file_count) << node;
  }
}

TEST_F(AuditTest, ANodeOwnsATrailOnlyOnceItsGroupRuns) {
  add_random_batches(20);
  AuditOptions options = make_options("a");
  options.owner = {.key_id = "1f", .nodes = {{"a", "host1:7400"}}};
  for (const bool is_from_disk : {true, false}) {
    {
      AuditTrail trail(options);
      trail.skip_to({});
      trail.set_group(group_, is_from_disk);
      trail.append(log_[1].header, log_[1].events);
    }
    EXPECT_EQ(read_trail_owner(options.directory), is_from_disk ? std::nullopt : options.owner);
  }
}

TEST_F(AuditTest, GroupsWithoutBranchIdsGiveNoWrongAnswerIfTheArchiveLacksTheirFiles) {
  add_random_batches(20);
  record_batches("a", 1, 20);
  remove_group_ids("a");
  bootstrap_group();
  add_random_batches(60);
  record_batches("a", 1, 60);
  const std::filesystem::path directory = make_options("a").directory;
  for (const std::filesystem::path& path : list_audit_files(list_group_directories(directory).at(1)))
    std::filesystem::rename(path, directory / path.filename());
  for (const Batch& batch : std::span(log_).subspan(1, 59)) {
    for (std::uint32_t block = 0; block < kBlockCount; ++block) {
      const LookupResult result = look_up("a", block, batch.header.wall_time_ms + 500);
      ASSERT_TRUE(!result.warnings.empty() || get_holder(result) == batch.holders[block]);
    }
  }
}

// The earlier group gives block 0 to subscriber 1 in batch 15. The current one never allocates it, has branch
// IDs from batch 41, and gives block 1 to subscriber 2 in batch 50.
class AuditMixedGroups : public AuditTest {
 protected:
  void mix_groups(std::size_t first_earlier_batch) {
    while (log_.size() < 15) add_batch();
    add_batch({{0, 1}});
    record_batches("backup", first_earlier_batch, 15);
    remove_group_ids("backup");
    bootstrap_group();
    while (log_.size() <= 40) add_batch();
    epoch_ = Epoch{log::kMinBranchId};
    while (log_.size() < 50) add_batch();
    add_batch({{1, 2}});
    while (log_.size() <= 60) add_batch();
    record_batches("a", 1, 60);
    for (const std::filesystem::path& path : list_audit_files(make_options("backup").directory))
      std::filesystem::copy(path, make_options("a").directory);
  }

  void expect_only_later_records_to_be_certain() {
    const WallTimeMs time_ms = log_[55].header.wall_time_ms;
    EXPECT_THAT(look_up("a", 0, time_ms).warnings, testing::Not(testing::IsEmpty()));
    EXPECT_THAT(look_up("a", 1, time_ms).warnings, testing::IsEmpty());
    EXPECT_EQ(get_holder(look_up("a", 1, time_ms)), 2U);
  }
};

TEST_F(AuditMixedGroups, AreDetectedWithoutTheEarlierGroupsFirstBatch) {
  mix_groups(10);
  expect_only_later_records_to_be_certain();
}

TEST_F(AuditMixedGroups, StayUncertainAfterRetention) {
  mix_groups(1);
  apply_retention("a", 15'000);
  ASSERT_EQ(list_audit_files(make_options("a").directory).size(), 2U);
  expect_only_later_records_to_be_certain();
}

TEST_F(AuditTest, NewGroupDoesNotMixWithArchivedGroup) {
  add_batch({{0, 1}, {1, 1}});
  add_batch();
  record_batches("a", 1, 2);
  bootstrap_group();
  add_batch({{0, 2}});
  add_batch();
  record_batches("a", 1, 2);
  EXPECT_EQ(get_holder(look_up("a", 0, kStartMs + 1500)), 1U);
  EXPECT_EQ(get_holder(look_up("a", 0, kStartMs + 63'500)), 2U);
  EXPECT_EQ(get_holder(look_up("a", 1, kStartMs + 63'500)), kNoSubscriber);
  EXPECT_THAT(look_up("a", 2, kStartMs).warnings, Contains(HasSubstr("trail starts at")));
  EXPECT_THAT(look_up("a", 2, kStartMs + 30'000).warnings, Contains(HasSubstr("trail ends at")));
}

TEST_F(AuditTest, StaticMappingTakesPrecedenceForItsProtocol) {
  add_batch({{0, 1}});
  const Endpoint endpoint = get_block_endpoint(0);
  log_.back().events.push_back({kStartMs,
                                {2},
                                endpoint.address,
                                endpoint.port,
                                endpoint.port,
                                nat::NatEventKind::kPortsAllocated,
                                packet::Protocol::kUdp});
  record_batches("a", 1, 1);
  const auto look_up_protocol = [&](packet::Protocol protocol) {
    return look_up_port(make_options("a").directory,
                        {endpoint, protocol, {kStartMs + 1000, kStartMs + 1000}});
  };
  EXPECT_EQ(get_holder(look_up_protocol(packet::Protocol::kTcp)), 1U);
  EXPECT_EQ(get_holder(look_up_protocol(packet::Protocol::kUdp)), 2U);
  EXPECT_THAT(look_up_protocol(packet::Protocol::kNone).warnings, Contains(HasSubstr("several subscribers")));
}

TEST_F(AuditTest, SealedFileFindsEveryAddressAcrossPages) {
  AuditFile file{.path = directory_.get_path() / "x.audit", .spans = {{.last = {1, 1}}}};
  for (std::uint32_t index = 0; index < 21'000; ++index)
    file.records.push_back({1, {.external_address = {index % 7}}});
  write_sealed_audit_file(file);
  for (std::uint32_t address = 0; address < 8; ++address) {
    EXPECT_EQ(read_audit_file(file.path, {{address}, {address}}).records.size(), address < 7 ? 3000U : 0U);
  }
}

TEST_F(AuditTest, NoSubscriberIsCertainOnlyWithinTheTrail) {
  for (int index = 0; index < 3; ++index) add_batch();
  record_batches("a", 1, 3);
  const auto is_certain = [&](WallTimeMs first_ms, WallTimeMs last_ms) {
    return look_up_port(
               make_options("a").directory,
               {get_block_endpoint(0), packet::Protocol::kTcp, {kStartMs + first_ms, kStartMs + last_ms}})
        .warnings.empty();
  };
  EXPECT_TRUE(is_certain(1000, 3000));
  EXPECT_FALSE(is_certain(-kDayMs, -kDayMs));
  EXPECT_FALSE(is_certain(999, 1500));
  EXPECT_FALSE(is_certain(2500, 3001));
}

TEST_F(AuditTest, NoSubscriberIsUncertainWithADamagedOrTruncatedFile) {
  for (int index = 0; index < 6; ++index) add_batch({{0, 1}});
  for (const std::size_t first : {1, 3, 5}) record_batches("a", first, first + 1);
  const std::filesystem::path path = list_audit_files(make_options("a").directory).back();
  const std::string contents = read_input_file(path, SIZE_MAX);
  for (const std::string& damaged :
       {contents.substr(0, 40), contents.substr(0, contents.size() - 1), "x" + contents}) {
    replace_file(path, damaged);
    EXPECT_THAT(look_up("a", 1, kStartMs + 1500).warnings, Contains(HasSubstr("is damaged")));
    EXPECT_THAT(look_up("a", 0, kStartMs + 1500).warnings, testing::IsEmpty());
  }
}

TEST_F(AuditTest, AFileOfALaterFormatIsRefusedAndKept) {
  constexpr std::size_t kVersionOffset = 12;
  add_batch({{0, 1}});
  record_batches("a", 1, 1);
  const std::filesystem::path path = list_audit_files(make_options("a").directory).back();
  std::vector<std::uint8_t> block;
  encode_audit_block({}, block);
  block[kVersionOffset] = 99;
  replace_file(path, std::string(block.begin(), block.end()));
  EXPECT_EQ(read_audit_file(path, kAllAddresses).defect, FileDefect::kDamaged);

  const std::uint64_t checksum = XXH3_64bits(&block[sizeof checksum], block.size() - sizeof checksum);
  std::memcpy(block.data(), &checksum, sizeof checksum);
  const std::string contents(block.begin(), block.end());
  replace_file(path, contents);
  EXPECT_THROW(repair_audit_file(path), std::runtime_error);
  EXPECT_EQ(read_input_file(path, SIZE_MAX), contents);
  const LookupResult result = look_up("a", 0, kStartMs + 1000);
  EXPECT_TRUE(result.has_unreadable_file);
  EXPECT_THAT(result.warnings, Contains(HasSubstr("has format version 99")));
}

TEST_F(AuditTest, BlockThatChangesHandsWithinOneBatchHasOnlyItsLastHolder) {
  add_batch({{0, 1}});
  add_batch({{0, 2}, {0, 3}, {1, 4}, {1, kNoSubscriber}});
  add_batch();
  record_batches("a", 1, 3);
  backfill("b", "a");
  for (const auto& [block, time_ms, holder] :
       {std::tuple(0, 1999, 1U), {0, 2000, 3}, {1, 1999, 0}, {1, 2000, 0}}) {
    const LookupResult result = look_up("b", block, kStartMs + time_ms);
    EXPECT_THAT(result.warnings, testing::IsEmpty()) << time_ms;
    EXPECT_EQ(get_holder(result), holder) << time_ms;
  }
}

TEST_F(AuditTest, AllocationThatADeposedPrimaryNeverCommittedHasNoHolder) {
  log_[0].header.clock_error = ClockError::kNegligible;
  for (int index = 0; index < 3; ++index) add_batch();
  add_batch({{0, 1}});
  record_batches("a", 1, 4);
  log_.resize(2);
  group_time_ms_ = 1000;
  epoch_ = 2;
  for (int index = 0; index < 4; ++index) add_batch();
  record_batches("a", 2, 5);
  const LookupResult result = look_up("a", 0, kStartMs + 3000);
  EXPECT_EQ(get_holder(result), kNoSubscriber);
  EXPECT_THAT(result.warnings, testing::IsEmpty());
}

TEST_F(AuditTest, TimeBeforeARecoveryIsUncertainAndNamesTheHolder) {
  add_batch({{0, 1}});
  add_batch();
  ++epoch_;
  add_batch({{0, 2}});
  log_.back().header.flags = log::BatchHeader::kFollowsRecovery;
  record_batches("a", 1, 3);
  const LookupResult result = look_up("a", 0, kStartMs + 2500);
  EXPECT_EQ(get_holder(result), 1U);
  EXPECT_THAT(result.warnings, testing::ElementsAre(HasSubstr("until the recovery")));
}

TEST_F(AuditTest, SkippedEpochsWithoutTheFlagAreNoRecovery) {
  add_batch({{0, 1}});
  add_batch();
  epoch_ += 5000;
  add_batch({{0, 2}});
  record_batches("a", 1, 3);
  EXPECT_THAT(look_up("a", 0, kStartMs + 2500).warnings, testing::IsEmpty());
}

TEST_F(AuditTest, StaticMappingInAGapOrBeyondRetentionLeavesItsBlockUncertain) {
  const Endpoint endpoint = get_block_endpoint(0);
  const auto add_static_event = [&](nat::NatEventKind kind) {
    add_batch();
    log_.back().events.push_back({log_.back().header.wall_time_ms,
                                  {2},
                                  endpoint.address,
                                  endpoint.port,
                                  endpoint.port,
                                  kind,
                                  packet::Protocol::kTcp});
  };
  add_static_event(nat::NatEventKind::kPortsAllocated);
  add_batch({{0, 1}});
  for (int index = 0; index < 2; ++index) add_batch();
  add_static_event(nat::NatEventKind::kPortsReleased);
  for (int index = 0; index < 5; ++index) add_batch();
  // look_up() asks for the block's first port at a multiple of 64 ms.
  const WallTimeMs time_ms = kStartMs + 3200;
  group_.static_ports = {{endpoint, packet::Protocol::kTcp}};
  record_batches("gap", 2, 4);
  EXPECT_THAT(look_up("gap", 0, time_ms).warnings, Contains(HasSubstr("gap")));
  EXPECT_THAT(look_up("gap", 0, time_ms + 1).warnings, testing::IsEmpty());
  record_batches("expired", 1, 6);
  record_batches("expired", 7, 10);
  EXPECT_EQ(get_holder(look_up("expired", 0, time_ms)), 2U);
  apply_retention("expired", 2000);
  EXPECT_THAT(look_up("expired", 0, time_ms).warnings, Contains(HasSubstr("retention")));
}

TEST_F(AuditTest, BatchesWaitForTheirGroupAndFilesFollowIt) {
  add_random_batches(50);
  record_batches("a", 1, 40);
  const std::filesystem::path directory = make_options("a").directory;
  const auto paths = list_audit_files(directory);
  AuditTrail trail(make_options("a"));
  trail.append({.position = {9, 900}}, {});
  EXPECT_FALSE(trail.flush());
  trail.skip_to({});
  trail.set_group({.id = 2}, true);  // A stale disk.
  ASSERT_TRUE(wait_until([&] { return trail.flush(); }));
  EXPECT_THAT(list_audit_files(directory), testing::IsEmpty());
  append_batches(trail, 41, 50);
  ASSERT_TRUE(wait_until([&] { return trail.flush(); }));
  EXPECT_THAT(list_audit_files(directory), testing::IsSupersetOf(paths));
  EXPECT_EQ(list_group_directories(directory).size(), 1U);
  EXPECT_EQ(check_lookups("a"), 0U);
}

TEST_F(AuditTest, FilesWithoutALabelBelongOnlyToAStoredState) {
  add_random_batches(10);
  for (const bool is_from_disk : {true, false}) {
    const std::string node = is_from_disk ? "stored" : "empty";
    record_batches(node, 1, 10);
    remove_group_ids(node);
    AuditTrail trail(make_options(node));
    trail.set_group(group_, is_from_disk);
    ASSERT_TRUE(wait_until([&] { return trail.flush(); }));
    EXPECT_EQ(list_group_directories(make_options(node).directory).size(), is_from_disk ? 1U : 2U);
    EXPECT_EQ(check_lookups(node), 0U);
  }
}

TEST_F(AuditTest, HangingDiskBlocksNoCallerAndItsBacklogIsWritten) {
  add_random_batches(100);
  AuditOptions options = make_options("a");
  options.write_timeout_ms = 1;
  // Opening a FIFO for writing blocks until it has a reader.
  const std::filesystem::path fifo = options.directory / "group.json.tmp";
  std::filesystem::create_directories(options.directory);
  ASSERT_EQ(mkfifo(fifo.c_str(), 0600), 0);
  AuditTrail trail(options);
  append_batches(trail, 1, 50);
  EXPECT_TRUE(wait_until([&] { return trail.lacks_records(); }));
  append_batches(trail, 51, 100);
  EXPECT_FALSE(trail.flush());
  const FileDescriptor reader = open_file(fifo, O_RDWR);
  std::filesystem::remove(fifo);
  ASSERT_TRUE(wait_until([&] { return trail.flush() && !trail.lacks_records(); }));
  EXPECT_EQ(check_lookups("a"), 0U);
}

TEST_F(AuditTest, DirectoryThatIsLostBetweenTwoFilesGetsItsLabelAgain) {
  add_batch();
  ++epoch_;
  add_batch();
  const AuditOptions options = make_options("a");
  AuditTrail trail(options);
  append_batches(trail, 1, 1);
  ASSERT_TRUE(wait_until([&] { return trail.flush(); }));
  std::filesystem::rename(options.directory, directory_.get_path() / "lost");
  trail.append(log_[2].header, log_[2].events);
  ASSERT_TRUE(wait_until([&] { return trail.flush(); }));
  EXPECT_EQ(read_group_label(options.directory), group_);
}

TEST_F(AuditTest, DirectoryThatIsLostDuringABackfillGetsNoArchiveOfItsOwnGroup) {
  add_random_batches(100);
  record_batches("peer", 1, 100);
  record_batches("a", 1, 50);
  const AuditOptions options = make_options_with_peer("a", "peer");
  AuditStore store(options.directory);
  BackfillOptions transfer{.group_id = group_.id,
                           .limit = log_.back().header.position,
                           .retention_ms = options.retention_ms,
                           .now_wall_ms = get_wall_time_ms()};
  transfer.open_channel = [&] {
    std::filesystem::remove_all(options.directory);
    std::filesystem::create_directory(options.directory);
    return options.open_channel(1);
  };
  EXPECT_THROW(copy_current_group(store, transfer), std::runtime_error);
  backfill("a", "peer");
  EXPECT_EQ(check_lookups("a"), 0U);
}

TEST_F(AuditTest, DirectoryThatIsLostWhileTheNodeRunsIsCopiedAgain) {
  add_random_batches(100);
  record_batches("peer", 1, 100);
  AuditOptions options = make_options_with_peer("a", "peer");
  AuditTrail trail(options);
  append_batches(trail, 1, 50);
  ASSERT_TRUE(wait_until([&] { return trail.flush(); }));
  std::filesystem::rename(options.directory, directory_.get_path() / "lost");
  for (std::size_t index = 51; index <= 100; ++index) trail.append(log_[index].header, log_[index].events);
  ASSERT_TRUE(wait_until([&] { return trail.flush() && !trail.lacks_records(); }));
  EXPECT_EQ(check_lookups("a"), 0U);
}

}  // namespace
}  // namespace ftnat::audit
