// A collector sees each holding begin once and end once, through clean restarts, recoveries and new groups.
#include <gtest/gtest-spi.h>

#include "audit/audit_cursor.h"
#include "audit/trail_replay.h"
#include "tests/audit/export_fixture.h"

namespace ftnat::audit {
namespace {

class ImpliedReleases : public AuditTest {
 protected:
  using Holders = std::map<Endpoint, std::uint32_t>;

  void add_changes(std::size_t batch_count) {
    for (std::size_t count = 0; count < batch_count; ++count)
      add_batch({{random_() % kBlockCount, random_() % 4}});
  }

  // One run of a node, which begins a branch at log_[first]. The batches from there to log_[start] are of the
  // previous branch, and a recovery has committed them.
  void record_branch(std::size_t first, bool is_recovery, std::size_t start = 0) {
    const log::BatchHeader start_header = log_[std::max(first, start)].header;
    AuditTrail trail(make_options("a"));
    trail.skip_to(
        get_trail_position(log_[first - 1].header.position, log_[first - 1].header.get_branch_id()));
    trail.set_group(group_, false);
    for (std::size_t index = first; index < log_.size(); ++index) {
      log::BatchHeader& header = log_[index].header;
      if (index < start) header.wall_time_ms = start_header.wall_time_ms;
      header.flags =
          log::make_batch_flags(0, is_recovery && index <= std::max(first, start), start_header.wall_time_ms);
      trail.append(header, log_[index].events);
    }
  }
  void run_branch(std::size_t batch_count, bool is_recovery = false) {
    const std::size_t first = log_.size();
    add_batch();
    add_changes(batch_count);
    record_branch(first, is_recovery);
  }
  // The recovery loses lost_count batches, and commits held_count earlier ones again.
  void recover_group(std::size_t lost_count, std::size_t held_count) {
    log_.resize(log_.size() - lost_count);
    const std::size_t start = log_.size();
    add_batch();
    recovery_times_ms_.insert(log_.back().header.wall_time_ms);
    add_changes(30);
    record_branch(start - held_count, /*is_recovery=*/true, start);
  }

  [[nodiscard]] std::vector<GroupFiles> list_groups() const {
    return AuditStore(make_options("a").directory).list_groups();
  }
  [[nodiscard]] std::vector<nat::NatEvent> replay_events(WallTimeMs since_ms) const {
    std::vector<nat::NatEvent> events;
    const auto add_events = [&](std::span<const PositionedEvent> round) {
      for (const PositionedEvent& entry : round) events.push_back(entry.event);
    };
    EXPECT_THAT(replay_events_since(list_groups(), since_ms, add_events), testing::IsEmpty());
    return events;
  }
  [[nodiscard]] Holders get_logged_holders() const {
    Holders holders;
    for (std::uint32_t block = 0; block < kBlockCount; ++block) {
      if (log_.back().holders[block] != kNoSubscriber)
        holders[get_block_endpoint(block)] = log_.back().holders[block];
    }
    return holders;
  }

  // Applies the exported events by their times, as a collector does, without the exact duplicates.
  void check_collector() const {
    std::vector<nat::NatEvent> events = replay_events(0);
    std::ranges::stable_sort(events, {}, &nat::NatEvent::wall_time_ms);
    std::set<std::tuple<WallTimeMs, Endpoint, nat::NatEventKind>> seen_events;
    Holders holders;
    for (const nat::NatEvent& event : events) {
      const Endpoint block{event.external_address, event.first_port};
      if (!seen_events.insert({event.wall_time_ms, block, event.kind}).second) continue;
      const std::uint32_t holder = holders.contains(block) ? holders[block] : kNoSubscriber;
      const std::uint32_t subscriber = event.inside_address.value;
      SCOPED_TRACE(fmt::format("{} at {}", to_string(block), event.wall_time_ms - kStartMs));
      if (event.kind == nat::NatEventKind::kPortsReleased) {
        ASSERT_EQ(holder, subscriber);
        holders.erase(block);
      } else {
        const bool is_repeat = recovery_times_ms_.contains(event.wall_time_ms);
        ASSERT_TRUE(holder == kNoSubscriber || (is_repeat && holder == subscriber));
        holders[block] = subscriber;
      }
    }
    EXPECT_EQ(holders, get_logged_holders());
  }

  std::set<WallTimeMs> recovery_times_ms_;
};

TEST_F(ImpliedReleases, ACleanRestartEndsNoHolding) {
  for (int count = 0; count < 3; ++count) run_branch(50);
  EXPECT_THAT(list_ended_histories(list_groups()), testing::IsEmpty());
  check_collector();
}

TEST_F(ImpliedReleases, ANewGroupEndsEveryHoldingOfThePreviousOne) {
  for (int count = 0; count < 3; ++count) {
    if (count != 0) bootstrap_group();
    run_branch(50);
    run_branch(50);
    check_collector();
  }
}

TEST_F(ImpliedReleases, ARecoveryFromABackupEndsTheHoldingsOfALaterGroup) {
  run_branch(50);
  const std::vector<Batch> backup = log_;
  run_branch(50);
  bootstrap_group();
  run_branch(50);
  ASSERT_THAT(get_logged_holders(), testing::Not(testing::IsEmpty()));
  log_ = backup;
  --group_.id;
  recover_group(0, 0);
  check_collector();
}

TEST_F(ImpliedReleases, TheEventsOfAConcurrentGroupAreNotExported) {
  // The disk of a group that has allocated block 0 ten seconds after the other's start.
  clock_offset_ms_ = 10'000;
  add_batch({{0, 7}});
  add_batch();
  record_branch(1, false);
  bootstrap_group();
  clock_offset_ms_ = 0;
  for (int count = 0; count < 20; ++count) add_batch();
  add_batch({{1, 8}});
  record_branch(1, false);
  check_collector();
  const UdpSyslogCollector collector;
  EventExporter exporter(collector.get_config());
  exporter.append({Epoch{log_[1].header.get_branch_id()}, 1}, {});
  exporter.report_files(list_groups(), /*is_backfilled=*/true);
  exporter.set_primary(true);
  add_batch({{2, 9}});
  EXPECT_THAT(collector.receive_messages(1), testing::ElementsAre(testing::HasSubstr("=0.0.0.8 ")));
  exporter.append({Epoch{log_[1].header.get_branch_id()}, log_.back().header.position.batch},
                  log_.back().events);
  EXPECT_THAT(collector.receive_messages(1), testing::ElementsAre(testing::HasSubstr("=0.0.0.9 ")));
  // The same holds once both are archives.
  log_.pop_back();
  bootstrap_group();
  run_branch(10);
  check_collector();
}

class ForeignArchive : public ImpliedReleases {
 protected:
  // These nodes' group serves for 20 s, and again after a stop of a minute. A node's disk has the trail of
  // another installation, which served from foreign_start_ms after the first start. Returns
  // the collector's messages, up to the group's last allocation.
  std::vector<std::string> export_events(WallTimeMs foreign_start_ms) {
    clock_offset_ms_ = foreign_start_ms;
    add_batch({{0, 7}});
    add_batch();
    record_branch(1, false);
    bootstrap_group();
    clock_offset_ms_ = 0;
    for (int count = 0; count < 20; ++count) add_batch();
    add_batch({{1, 8}});
    record_branch(1, false);
    const std::size_t first = log_.size();
    clock_offset_ms_ = 60'000;
    add_batch({{2, 9}});
    record_branch(first, false);
    const UdpSyslogCollector collector;
    EventExporter exporter(collector.get_config());
    exporter.append({Epoch{log_[1].header.get_branch_id()}, 1}, {});
    exporter.report_files(list_groups(), /*is_backfilled=*/true);
    exporter.set_primary(true);
    std::vector<std::string> messages;
    while (messages.empty() || messages.back().find("=0.0.0.9 ") == std::string::npos)
      messages.push_back(collector.receive_messages(1).at(0));
    return messages;
  }
};

TEST_F(ForeignArchive, IsNotExportedIfItsGroupRanBesideTheOwn) {
  EXPECT_THAT(export_events(10'000),
              testing::ElementsAre(testing::HasSubstr("=0.0.0.8 "), testing::HasSubstr("=0.0.0.9 ")));
}

TEST_F(ForeignArchive, ExpectedFailureIsExportedIfItsGroupRanWhileTheOwnWasStopped) {
  const std::vector<std::string> messages = export_events(40'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(messages, testing::Each(testing::Not(testing::HasSubstr("=0.0.0.7 ")))),
                          "subscriber=0.0.0.7 ");
}

TEST_F(ImpliedReleases, ARecoveryEndsTheHoldingsOfItsLostTail) {
  run_branch(100);
  for (const std::size_t held_count : {0, 10}) {
    recover_group(20, held_count);
    check_collector();
  }
}

TEST_F(ImpliedReleases, AHoldingThatARecoveryRestoresIsSentAfterItsLostRelease) {
  add_batch({{0, 7}});
  add_batch({{0, kNoSubscriber}});
  record_branch(1, false);
  log_.pop_back();
  add_batch();
  record_branch(2, true);
  std::vector<WallTimeMs> times_ms;
  replay_open_holdings(list_groups(), [&](std::span<const PositionedEvent> events) {
    for (const PositionedEvent& entry : events) times_ms.push_back(entry.event.wall_time_ms);
  });
  EXPECT_THAT(times_ms, testing::ElementsAre(log_[1].header.wall_time_ms, log_[2].header.wall_time_ms));
}

TEST_F(ImpliedReleases, ARecoveryEndsARangeThatItsLostTailHadWidened) {
  add_batch({{0, 7}});
  add_batch({{0, 7}});
  const std::uint16_t last_port = ++log_.back().events.back().last_port;
  record_branch(1, false);
  log_.pop_back();
  add_batch();
  record_branch(2, true);
  const std::vector<GroupFiles> groups = list_groups();
  EXPECT_THAT(derive_implied_releases(groups, list_ended_histories(groups).at(0)),
              testing::ElementsAre(testing::Field(&nat::NatEvent::last_port, last_port)));
}

TEST_F(ImpliedReleases, ABackupThatKeepsTheEarlierGroupsFilesGivesTheSameEvents) {
  run_branch(50);
  bootstrap_group();
  run_branch(50);
  const std::size_t event_count = replay_events(0).size();
  const std::filesystem::path directory = make_options("a").directory;
  const std::filesystem::path archive = list_group_directories(directory).at(1);
  for (const std::filesystem::path& path : list_audit_files(archive)) std::filesystem::copy(path, directory);
  EXPECT_EQ(replay_events(0).size(), event_count);
  std::filesystem::remove_all(archive);
  EXPECT_EQ(replay_events(0).size(), event_count);
  check_collector();
  // Retention takes only that group's files from the audit directory.
  epoch_ = Epoch{log_.back().header.get_branch_id()};
  apply_retention("a", 10'000);
  EXPECT_EQ(list_groups().size(), 1U);
  EXPECT_EQ(list_groups()[0].coverage.get_end().batch, log_.back().header.position.batch);
}

TEST_F(ImpliedReleases, AnotherGroupsCopiedFilesDoNotSpreadAsTheCurrentGroups) {
  clock_offset_ms_ = 10'000;
  run_branch(5);
  std::filesystem::rename(make_options("a").directory, make_options("other").directory);
  bootstrap_group();
  clock_offset_ms_ = 0;
  run_branch(50);
  const std::filesystem::path directory = make_options("a").directory;
  AuditStore store(directory);
  store.select_group(group_, true, kStartMs);
  for (const std::filesystem::path& path : list_audit_files(make_options("other").directory))
    std::filesystem::copy(path, directory);
  check_collector();
  backfill("b", "a");
  EXPECT_EQ(AuditStore(make_options("b").directory).list_groups()[0].coverage.get_ranges().size(), 1U);
  store.select_group(group_, true, kStartMs);
  EXPECT_EQ(list_group_directories(directory).size(), 2U);
}

TEST_F(ImpliedReleases, AListingNoticesThatABackupHasShortenedASealedFile) {
  add_changes(20);
  record_batches("a", 1, 20);
  record_batches("backup", 1, 10);
  AuditStore store(make_options("a").directory);
  const std::filesystem::path path = store.list_groups()[0].files.at(0).path;
  std::filesystem::rename(list_audit_files(make_options("backup").directory).at(0), path);
  EXPECT_EQ(store.list_groups()[0].coverage.get_end().batch, 10U);
}

// Node "a" misses two files, which node "peer" folds. It then recovers alone, and "peer" returns. The
// parameter says whether those files have branches of their own.
class FoldedFork : public ImpliedReleases, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    run_branch(50);
    const std::vector<Batch> stopped_log = log_;
    std::filesystem::copy(make_options("a").directory, make_options("stopped").directory);
    for (int count = 0; count < 2; ++count) GetParam() ? run_branch(50) : extend_branch(50);
    lost_holders_ = get_logged_holders();
    lost_time_ms_ = log_.back().header.wall_time_ms;
    epoch_ = Epoch{log_.back().header.get_branch_id()};
    apply_retention("a", 10'000);
    std::filesystem::rename(make_options("a").directory, make_options("peer").directory);
    std::filesystem::rename(make_options("stopped").directory, make_options("a").directory);
    log_ = stopped_log;
    recovery_index_ = log_.size();
    recover_group(0, 0);
    epoch_ = Epoch{log_.back().header.get_branch_id()};
  }

  void extend_branch(std::size_t batch_count) {
    AuditTrail trail(make_options("a"));
    trail.skip_to(get_trail_position(log_.back().header.position, log_.back().header.get_branch_id()));
    trail.set_group(group_, false);
    add_changes(batch_count);
    for (const Batch& batch : std::span(log_).last(batch_count)) trail.append(batch.header, batch.events);
  }

  // One pass of the node's maintenance, after its recovery.
  void maintain_trail(const std::string& node, const std::string& peer) const {
    AuditOptions options = make_options_with_peer(node, peer);
    options.has_threads = false;
    AuditTrail trail(options);
    trail.skip_to({epoch_, log_.back().header.position.batch});
    trail.set_group(group_, false);
    trail.write_queue();
    trail.run_maintenance_pass();
    trail.finish();
  }

  // The holders that a collector has after the lost tail and the implied releases.
  [[nodiscard]] Holders apply_implied_releases() const {
    Holders holders = lost_holders_;
    const std::vector<GroupFiles> groups = list_groups();
    for (const nat::NatEvent& event : derive_implied_releases(groups, list_ended_histories(groups).at(0))) {
      const Endpoint block{event.external_address, event.first_port};
      EXPECT_EQ(holders[block], event.inside_address.value);
      EXPECT_EQ(event.wall_time_ms, log_[recovery_index_].header.wall_time_ms - 1);
      holders.erase(block);
    }
    return holders;
  }

  Holders lost_holders_;
  WallTimeMs lost_time_ms_ = 0;
  std::size_t recovery_index_ = 0;
};

TEST_P(FoldedFork, TheRecoveryEndsExactlyTheHoldingsThatItLacks) {
  maintain_trail("a", "peer");
  Holders expected = lost_holders_;
  std::erase_if(expected, [&](const auto& entry) {
    for (std::uint32_t block = 0; block < kBlockCount; ++block) {
      if (get_block_endpoint(block) == entry.first)
        return log_[recovery_index_].holders[block] != entry.second;
    }
    return false;
  });
  ASSERT_GT(expected.size(), 0U);
  ASSERT_LT(expected.size(), lost_holders_.size());
  EXPECT_EQ(apply_implied_releases(), expected);
}

TEST_P(FoldedFork, WithoutTheFilesOfTheForkTheRecoveryEndsEveryHolding) {
  const std::filesystem::path directory = make_options("a").directory;
  std::filesystem::remove(list_audit_files(directory).at(0));
  maintain_trail("a", "peer");
  EXPECT_THAT(apply_implied_releases(), testing::IsEmpty());
}

TEST_P(FoldedFork, EveryNodeKnowsTheHoldersFromBeforeTheFork) {
  maintain_trail("a", "peer");
  const std::size_t file_count = list_groups()[0].files.size();
  maintain_trail("peer", "a");
  maintain_trail("a", "peer");
  EXPECT_EQ(list_groups()[0].files.size(), file_count);
  for (const std::string node : {"a", "peer"}) {
    EXPECT_EQ(check_lookups(node, recovery_index_ + 2), 0U) << node;
    // The abandoned branch answers for its own time.
    for (std::uint32_t block = 0; block < kBlockCount; ++block) {
      const LookupResult result = look_up(node, block, lost_time_ms_);
      EXPECT_THAT(result.warnings, testing::IsEmpty());
      const auto holder = lost_holders_.find(get_block_endpoint(block));
      EXPECT_EQ(get_holder(result), holder == lost_holders_.end() ? kNoSubscriber : holder->second);
      EXPECT_THAT(look_up(node, block, lost_time_ms_ + 500).warnings, testing::Not(testing::IsEmpty()));
    }
  }
  run_branch(50);
  epoch_ = Epoch{log_.back().header.get_branch_id()};
  apply_retention("a", 10'000);
  EXPECT_EQ(check_lookups("a", log_.size() - 10), 0U);
}

INSTANTIATE_TEST_SUITE_P(Branches, FoldedFork, testing::Bool());

TEST_F(ImpliedReleases, RandomRestartsRecoveriesAndNewGroups) {
  run_branch(30);
  for (int count = 0; count < 60; ++count) {
    const std::uint32_t choice = random_() % 8;
    if (choice == 0) bootstrap_group();
    // A recovery from a backup loses whole branches.
    const std::size_t lost_count = random_() % (choice == 7 ? log_.size() - 15 : 15);
    choice < 3 ? run_branch(30) : recover_group(lost_count, random_() % 2 * (random_() % 10));
    ASSERT_NO_FATAL_FAILURE(check_collector()) << "after step " << count;
  }
}

TEST_F(ImpliedReleases, AHoldingThatRetentionHasFoldedEndsToo) {
  for (int count = 0; count < 4; ++count) run_branch(50);
  const Holders holders = get_logged_holders();
  epoch_ = Epoch{log_.back().header.get_branch_id()};
  apply_retention("a", 10'000);
  ASSERT_NE(list_histories(list_groups()[0].coverage)[0].find_baseline(), nullptr);
  std::size_t open_count = 0;
  replay_open_holdings(list_groups(),
                       [&](std::span<const PositionedEvent> events) { open_count += events.size(); });
  EXPECT_EQ(open_count, holders.size());
  bootstrap_group();
  run_branch(0);
  Holders released;
  for (const nat::NatEvent& event : replay_events(log_[1].header.wall_time_ms - 1)) {
    EXPECT_EQ(event.kind, nat::NatEventKind::kPortsReleased);
    released[{event.external_address, event.first_port}] = event.inside_address.value;
  }
  EXPECT_EQ(released, holders);
}

TEST_F(ImpliedReleases, AGapBeforeTheRecoveryDefersThem) {
  run_branch(50);
  const std::size_t first = log_.size();
  log_.resize(first - 20);
  add_changes(40);
  // This node has fetched a snapshot, and lacks the beginning of the branch.
  record_branch(first, /*is_recovery=*/false);
  EXPECT_THAT(list_ended_histories(list_groups()), testing::IsEmpty());
}

TEST_F(ImpliedReleases, ThePrimaryExportsThemOnceTheBackfillHasEnded) {
  add_batch({{0, 7}});
  record_branch(1, false);
  const LogPosition first{Epoch{log_[1].header.get_branch_id()}, 1};
  bootstrap_group();
  add_batch({{0, 8}});
  record_branch(1, false);
  const UdpSyslogCollector collector;
  EventExporter exporter(collector.get_config());
  exporter.append(first, {});
  exporter.set_primary(true);
  exporter.report_files(list_groups(), /*is_backfilled=*/false);
  const auto allocation = testing::HasSubstr("BLOCK_ALLOCATED - subscriber=0.0.0.8 ");
  EXPECT_THAT(collector.receive_messages(1), testing::ElementsAre(allocation));
  exporter.report_files(list_groups(), /*is_backfilled=*/true);
  EXPECT_THAT(collector.receive_messages(2),
              testing::ElementsAre(testing::HasSubstr("BLOCK_RELEASED - subscriber=0.0.0.7 "), allocation));
}

TEST_F(ImpliedReleases, AReplayReportsWhatTheTrailLacks) {
  for (std::uint32_t subscriber = 1; subscriber <= 30; ++subscriber) add_batch({{0, subscriber}});
  record_batches("a", 1, 10);
  record_batches("a", 21, 30);
  const auto ignore_events = [](std::span<const PositionedEvent>) {};
  EXPECT_THAT(replay_events_since(list_groups(), kStartMs, ignore_events),
              testing::ElementsAre(testing::HasSubstr("gap")));
  EXPECT_THAT(replay_open_holdings(list_groups(), ignore_events),
              testing::ElementsAre(testing::HasSubstr("gap")));
  EXPECT_EQ(replay_events(log_[25].header.wall_time_ms).at(0).wall_time_ms, log_[25].header.wall_time_ms);
  const std::filesystem::path path = list_audit_files(make_options("a").directory).at(0);
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_THAT(replay_events_since(list_groups(), kStartMs, ignore_events),
              testing::Contains(testing::HasSubstr("damaged")));
  EXPECT_THROW(replay_open_holdings(list_groups(), ignore_events), std::runtime_error);
}

}  // namespace
}  // namespace ftnat::audit
