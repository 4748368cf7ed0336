#include <gmock/gmock.h>

#include "tests/replica/disk_replica.h"

namespace ftnat::replica {
namespace {

using Operation = FaultyDisk::Operation;
using testing::HasSubstr;

constexpr std::uint32_t kHourS = 3600;
constexpr std::int64_t kPromptTimeoutMs = 3000;

// An audit trail that stores nothing, and whose flushes complete unless the test blocks them.
struct FakeAuditSink final : audit::AuditSink {
  void append(const log::BatchHeader& /*header*/, std::span<const nat::NatEvent> /*events*/) override {}
  void skip_to(LogPosition /*position*/) override {}
  void set_group(audit::AuditGroup /*group*/, bool /*is_from_disk*/) override {}
  [[nodiscard]] bool has_group() const override { return true; }
  std::uint64_t request_flush() override {
    if (is_failing) statistics.write_error_count.add();
    return 0;
  }
  [[nodiscard]] bool is_flushed(std::uint64_t /*ticket*/) const override {
    return !is_blocked && !is_failing;
  }
  [[nodiscard]] bool lacks_records() const override { return false; }
  [[nodiscard]] const audit::AuditStatistics& get_statistics() const override { return statistics; }

  bool is_blocked = false;
  bool is_failing = false;
  audit::AuditStatistics statistics;
};

class DiskWriterTest : public testing::Test {
 protected:
  void start_replica(config::Standby standby, std::uint32_t snapshot_interval_s) {
    replica_ = std::make_unique<DiskReplica>(runner_, audit_sink_, standby, snapshot_interval_s);
    runner_.add_task(replica_->writer.get_log());
    runner_.add_task(replica_->writer);
  }

  bool run_until(const std::function<bool()>& condition) {
    return runner_.run_until(condition, kPromptTimeoutMs);
  }
  [[nodiscard]] std::string get_error() const { return replica_->writer.get_error(); }

  // Expects that a power loss now leaves the primary's state, at `batch`.
  void check_restart(BatchIndex batch) {
    simulation::MemoryDisk image(replica_->disk.create_crash_image(), [](bool) {});
    nat::NatState loaded(SampleHistory::get_layout(), 1);
    EXPECT_EQ(recovery::DiskStore(image).load(loaded).position.batch, batch);
    EXPECT_EQ(loaded.compute_digest(), replica_->primary.nat.get_state().compute_digest());
  }

  // Expects that a new batch becomes durable without more snapshots from the primary than the disk asks for.
  void check_new_batch_is_durable() {
    const BatchIndex batch = replica_->append_batch();
    EXPECT_TRUE(run_until([&] { return replica_->get_synced_batch() >= batch; }));
    check_restart(batch);
  }

  void fail_disk(int error_number) {
    replica_->disk.set_fault_hook([error_number](Operation operation, const std::string&) {
      // A full disk still creates empty files and removes files.
      if (error_number != ENOSPC || operation == Operation::kAppend)
        throw std::system_error(error_number, std::generic_category());
    });
  }

  // Calls function() during each write of a snapshot's chunk.
  void hook_chunk_writes(const std::function<void()>& function) {
    replica_->disk.set_fault_hook([function](Operation operation, const std::string& name) {
      if (operation == Operation::kAppend && !name.ends_with(".log")) function();
    });
  }

  TaskRunner runner_;
  FakeAuditSink audit_sink_;
  std::unique_ptr<DiskReplica> replica_;
};

TEST_F(DiskWriterTest, AFetchedStateIsWrittenAtOnceAfterAnEarlierSnapshot) {
  start_replica(config::Standby::kHot, kHourS);
  for (int round = 0; round < 3; ++round) {
    replica_->fetch_state();
    check_new_batch_is_durable();
  }
}

TEST_F(DiskWriterTest, ASnapshotIsSyncedWhileItIsWritten) {
  start_replica(config::Standby::kHot, kHourS);
  for (int batch = 0; batch < 3; ++batch) replica_->append_batch();
  std::string operations;
  replica_->disk.set_fault_hook([&](Operation operation, const std::string& name) {
    if (name.ends_with(".log")) return;
    operations += operation == Operation::kAppend ? "a" : operation == Operation::kSync ? "s" : "";
  });
  check_new_batch_is_durable();
  replica_->disk.set_fault_hook({});
  EXPECT_THAT(operations, testing::MatchesRegex("(a+s){2,}s?"));
}

TEST_F(DiskWriterTest, TheLastNodeHalvesOnlyItsFirstInterval) {
  replica_ = std::make_unique<DiskReplica>(
      runner_, audit_sink_, config::Standby::kHot, 4, [] {}, 2);
  runner_.add_task(replica_->writer.get_log());
  runner_.add_task(replica_->writer);
  check_new_batch_is_durable();
  for (const int expected_s : {2, 4, 4}) {
    const MonotonicNs last_ns = replica_->writer.get_last_snapshot_ns();
    replica_->append_batch();
    ASSERT_TRUE(runner_.run_until([&] { return replica_->writer.get_last_snapshot_ns() != last_ns; }, 5000));
    EXPECT_EQ(convert_to_whole_ms(replica_->writer.get_last_snapshot_ns() - last_ns) / 1000, expected_s);
  }
}

class DiskErrorTest : public DiskWriterTest, public testing::WithParamInterface<int> {};

TEST_P(DiskErrorTest, TheBacklogIsWrittenOnceTheDiskReturns) {
  start_replica(config::Standby::kHot, kHourS);
  check_new_batch_is_durable();
  const BatchIndex last_durable_batch = replica_->get_synced_batch();
  fail_disk(GetParam());
  BatchIndex last_batch = 0;
  for (int step = 0; step < 60; ++step) {
    last_batch = replica_->append_batch();
    runner_.run_for(10);
  }
  EXPECT_NE(get_error(), "");
  EXPECT_LE(replica_->get_synced_batch(), last_durable_batch);
  EXPECT_LE(replica_->disk.list_files().size(), 3) << "each retry must not leave a file";
  replica_->disk.set_fault_hook({});
  EXPECT_TRUE(run_until([&] { return replica_->get_synced_batch() == last_batch && get_error().empty(); }));
  check_new_batch_is_durable();
}

TEST_P(DiskErrorTest, TheLogResumesPromptlyAndWithoutASnapshot) {
  start_replica(config::Standby::kHot, kHourS);
  check_new_batch_is_durable();
  const MonotonicNs snapshot_ns = replica_->writer.get_last_snapshot_ns();
  fail_disk(GetParam());
  BatchIndex last_batch = 0;
  for (int step = 0; step < 25; ++step) {
    last_batch = replica_->append_batch();
    runner_.run_for(50);
  }
  replica_->disk.set_fault_hook([](Operation operation, const std::string&) {
    if (operation == Operation::kRename) throw std::system_error(EIO, std::generic_category());
  });
  EXPECT_TRUE(runner_.run_until([&] { return replica_->get_synced_batch() == last_batch; }, 40));
  EXPECT_EQ(replica_->writer.get_last_snapshot_ns(), snapshot_ns);
  check_restart(last_batch);
}

TEST_P(DiskErrorTest, TheSyncedLogSurvivesRetriesAndAFailedFinalSnapshot) {
  start_replica(config::Standby::kHot, kHourS);
  for (int round = 0; round < 3; ++round) check_new_batch_is_durable();
  const BatchIndex synced_batch = replica_->get_synced_batch();
  fail_disk(GetParam());
  runner_.now_ns += convert_s_to_ns(kHourS);
  runner_.run_for(1000);
  EXPECT_NE(get_error(), "");
  check_restart(synced_batch);
  replica_->writer.begin_final_snapshot();
  EXPECT_THROW(runner_.run_for(100), std::system_error);
  check_restart(synced_batch);
}

INSTANTIATE_TEST_SUITE_P(Errors, DiskErrorTest, testing::Values(ENOSPC, EDQUOT, EIO, EROFS));

TEST_F(DiskWriterTest, AFullDiskStaysCurrentWithinItsReserveThoughTheAuditTrailFails) {
  constexpr std::uint64_t kReserveBytes = 300'000;
  start_replica(config::Standby::kHot, kHourS);
  check_new_batch_is_durable();
  replica_->disk.fill_disk(kReserveBytes);
  audit_sink_.is_failing = true;
  while (replica_->writer.get_log().get_total_bytes() < 3 * kReserveBytes) {
    const BatchIndex batch = replica_->append_batch();
    runner_.run_for(20);
    ASSERT_EQ(replica_->get_synced_batch(), batch);
  }
  EXPECT_THAT(get_error(), HasSubstr("state/reserve"));
  check_new_batch_is_durable();
}

TEST_F(DiskWriterTest, TheLogContinuesAndIsKeptWhileOnlyTheAuditTrailFails) {
  start_replica(config::Standby::kHot, 1);
  check_new_batch_is_durable();
  const MonotonicNs snapshot_ns = replica_->writer.get_last_snapshot_ns();
  audit_sink_.is_failing = true;
  runner_.run_for(3000);
  EXPECT_THAT(get_error(), HasSubstr("cannot write the audit trail"));
  check_new_batch_is_durable();
  EXPECT_EQ(replica_->writer.get_last_snapshot_ns(), snapshot_ns);
  audit_sink_.is_failing = false;
  EXPECT_TRUE(run_until([&] { return get_error().empty(); }));
}

TEST_F(DiskWriterTest, AnEmptiedDirectoryGetsANewSnapshotAtOnce) {
  start_replica(config::Standby::kHot, kHourS);
  check_new_batch_is_durable();
  replica_->disk.remove_files(replica_->disk.list_files());
  EXPECT_TRUE(run_until([&] { return replica_->get_synced_batch() == 0; }));
  check_new_batch_is_durable();
}

TEST_F(DiskWriterTest, TheEstimateOfASnapshotCoversAllOfItsRows) {
  constexpr std::size_t kPolicyAndHeaderBytes = 1024;
  start_replica(config::Standby::kHot, kHourS);
  for (int round = 0; round < 10; ++round) replica_->append_batch();
  EXPECT_GE(replica_->source.estimate_snapshot_bytes() + kPolicyAndHeaderBytes,
            replica_->primary.take_snapshot(0).size());
}

TEST_F(DiskWriterTest, ACleanStopThatCannotBeRemovedIsIgnored) {
  start_replica(config::Standby::kHot, kHourS);
  replica_->store.save_clean_stop(std::array<std::uint8_t, 3>{1, 2, 3});
  fail_disk(EROFS);
  EXPECT_TRUE(replica_->store.take_clean_stop().empty());
}

// The batch after the snapshot's cut was still queued when the log resumed, so the log has no gap.
TEST_F(DiskWriterTest, TheErrorIsClearedIfAPeriodicSnapshotPrecedesTheResumedLog) {
  start_replica(config::Standby::kHot, 1);
  check_new_batch_is_durable();
  fail_disk(EIO);
  replica_->append_batch();
  runner_.run_for(1100);
  replica_->disk.set_fault_hook({});
  replica_->primary.run_batch();
  replica_->store_batches(replica_->primary);
  replica_->follower.dispatcher.step(runner_.now_ns);
  for (; replica_->writer.get_log().is_paused(); runner_.now_ns += 1'000'000)
    replica_->writer.step(runner_.now_ns);
  runner_.run_for(100);
  replica_->step_follower();
  runner_.run_for(100);
  EXPECT_EQ(get_error(), "");
}

TEST_F(DiskWriterTest, APauseDuringAFailedSnapshotDoesNotDelayTheRetry) {
  start_replica(config::Standby::kHot, kHourS);
  hook_chunk_writes([&] {
    runner_.now_ns += kSecondNs;
    throw std::system_error(EIO, std::generic_category());
  });
  replica_->append_batch();
  ASSERT_TRUE(run_until([&] { return !get_error().empty(); }));
  replica_->disk.set_fault_hook({});
  runner_.run_for(400);
  EXPECT_EQ(get_error(), "");
}

TEST_F(DiskWriterTest, TheLogContinuesWhileAFailedSnapshotWaitsForItsRetry) {
  start_replica(config::Standby::kHot, 1);
  check_new_batch_is_durable();
  hook_chunk_writes([] { throw std::system_error(EIO, std::generic_category()); });
  ASSERT_TRUE(run_until([&] { return !get_error().empty(); }));
  replica_->disk.set_fault_hook({});
  const BatchIndex batch = replica_->append_batch();
  EXPECT_TRUE(runner_.run_until([&] { return replica_->get_synced_batch() == batch; }, 40));
  check_restart(batch);
}

TEST_F(DiskWriterTest, ABacklogWhoseWriteFailsTwiceIsLeftToASnapshot) {
  start_replica(config::Standby::kHot, kHourS);
  check_new_batch_is_durable();
  int log_write_count = 0;
  replica_->disk.set_fault_hook([&](Operation operation, const std::string& name) {
    if (operation != Operation::kAppend || !name.ends_with(".log")) return;
    ++log_write_count;
    throw std::system_error(ENOSPC, std::generic_category());
  });
  const BatchIndex batch = replica_->append_batch();
  runner_.run_for(2000);
  EXPECT_EQ(log_write_count, 2);
  EXPECT_EQ(replica_->get_synced_batch(), batch);
  check_restart(batch);
}

TEST_F(DiskWriterTest, AHangingDiskIsReportedAndDoesNotStopTheFollower) {
  start_replica(config::Standby::kHot, 1);
  check_new_batch_is_durable();
  std::vector<std::string> errors;  // After each second of one write of the log.
  replica_->disk.set_fault_hook([&](Operation, const std::string&) {
    while (errors.size() < 5) {
      runner_.now_ns += kSecondNs;
      replica_->append_batch();
      errors.push_back(get_error());
    }
  });
  replica_->append_batch();
  runner_.run_for(1);
  EXPECT_THAT(errors, testing::ElementsAre("", "", "", "", HasSubstr("has not returned for 5 s")));
  check_new_batch_is_durable();
  EXPECT_EQ(get_error(), "");
}

// It would deadlock if a disk task held a lock of the follower during a call of the file system.
TEST_F(DiskWriterTest, TheFollowerRunsDuringEveryOperationOfASnapshot) {
  start_replica(config::Standby::kHot, 1);
  check_new_batch_is_durable();
  const MonotonicNs first_snapshot_ns = replica_->writer.get_last_snapshot_ns();
  runner_.now_ns += kSecondNs;
  replica_->disk.set_fault_hook([&](Operation, const std::string&) { replica_->append_batch(); });
  EXPECT_TRUE(run_until([&] { return replica_->writer.get_last_snapshot_ns() > first_snapshot_ns; }));
  replica_->disk.set_fault_hook({});
  check_new_batch_is_durable();
}

TEST_F(DiskWriterTest, AColdReplicaAsksForAnIncrementThatCoversTheGapInItsLog) {
  start_replica(config::Standby::kCold, kHourS);
  replica_->fetch_state();
  check_new_batch_is_durable();
  fail_disk(EIO);
  const BatchIndex lost_batch = replica_->append_batch();
  ASSERT_TRUE(run_until([&] { return !get_error().empty(); }));
  replica_->disk.set_fault_hook({});
  ASSERT_TRUE(run_until([&] { return replica_->writer.get_required_batch() >= lost_batch; }));
  replica_->fetch_increment();
  check_new_batch_is_durable();
}

TEST_F(DiskWriterTest, IncrementsDoNotAbortTheSnapshotOfASlowDisk) {
  start_replica(config::Standby::kCold, 1);
  const auto fetch_increment = [&] {
    runner_.now_ns += 2 * kMillisecondNs;
    replica_->fetch_increment();
  };
  hook_chunk_writes([&] {
    for (int count = 0; count < 25; ++count) fetch_increment();
  });
  replica_->fetch_state();
  std::string first_log;
  const auto is_first_log_removed = [&] {
    fetch_increment();
    const auto names = replica_->disk.list_files();
    if (first_log.empty() && !names.empty() && names[0].ends_with(".log")) first_log = names[0];
    return !first_log.empty() && std::ranges::count(names, first_log) == 0;
  };
  EXPECT_TRUE(runner_.run_until(is_first_log_removed, 15'000));
  replica_->disk.set_fault_hook({});
  check_new_batch_is_durable();
}

TEST_F(DiskWriterTest, ASnapshotCompletesIfTheWritersOutrunTheDisk) {
  start_replica(config::Standby::kHot, kHourS);
  // During each write of a chunk, writer 1 changes more rows than the capture has pre-images for.
  hook_chunk_writes([&] {
    for (std::uint32_t slot = 0; slot < 100'000; ++slot) {
      replica_->rows.captures.snapshots[0].preserve_row(1, log::make_row_address(nat::kConnectionTable, slot),
                                                        get_object_bytes(nat::Connection{}), 1,
                                                        kMaxBatchIndex);
    }
  });
  check_new_batch_is_durable();
}

TEST_F(DiskWriterTest, AFetchedStateIsWrittenAndTheOldLogRetainedWhileTheAuditTrailFails) {
  start_replica(config::Standby::kHot, kHourS);
  for (int round = 0; round < 2; ++round) check_new_batch_is_durable();
  const auto list_retained_batches = [&] {
    std::vector<BatchIndex> batches;
    replica_->store.visit_retained_states([&](recovery::DiskStore& retained) {
      nat::NatState state(SampleHistory::get_layout(), 1);
      batches.push_back(retained.load(state).position.batch);
    });
    return batches;
  };
  audit_sink_.is_failing = true;
  std::vector<BatchIndex> expected_batches;
  for (int round = 0; round < 2; ++round) {
    expected_batches.push_back(replica_->get_synced_batch());
    replica_->fetch_state();
    check_new_batch_is_durable();
  }
  EXPECT_EQ(list_retained_batches(), expected_batches);
  EXPECT_TRUE(run_until([&] { return !get_error().empty(); }));
  audit_sink_.is_failing = false;
  EXPECT_TRUE(run_until([&] { return get_error().empty(); }));
  EXPECT_THAT(list_retained_batches(), testing::IsEmpty());
  EXPECT_EQ(recovery::list_state_files(replica_->disk).size(), 1);
}

TEST_F(DiskWriterTest, ASnapshotWaitsForTheAuditTrailFor30Seconds) {
  start_replica(config::Standby::kHot, kHourS);
  check_new_batch_is_durable();
  const MonotonicNs snapshot_ns = replica_->writer.get_last_snapshot_ns();
  audit_sink_.is_blocked = true;
  replica_->append_batch();
  runner_.now_ns += convert_s_to_ns(kHourS);
  runner_.run_for(29'900);
  EXPECT_EQ(get_error(), "");
  runner_.run_for(200);
  EXPECT_THAT(get_error(), HasSubstr("cannot write the audit trail"));
  EXPECT_EQ(replica_->writer.get_last_snapshot_ns(), snapshot_ns);
  audit_sink_.is_blocked = false;
  EXPECT_TRUE(runner_.run_until([&] { return get_error().empty(); }, 5100));
  check_new_batch_is_durable();
}

TEST_F(DiskWriterTest, ASnapshotWaitsUntilItsCutIsCommitted) {
  start_replica(config::Standby::kHot, kHourS);
  const BatchIndex committed_batch = replica_->append_batch();
  replica_->primary.run_batch();
  replica_->store_batches(replica_->primary);
  replica_->follower.dispatcher.set_committed_batch(committed_batch);
  ASSERT_TRUE(replica_->follower.replay.replay_to_end());
  replica_->step_follower();
  runner_.run_for(1000);
  EXPECT_EQ(replica_->writer.get_last_snapshot_ns(), 0);
  check_new_batch_is_durable();
}

TEST_F(DiskWriterTest, TheFinalSnapshotReplacesARunningOneAndSurvivesAFailingAuditTrail) {
  start_replica(config::Standby::kHot, kHourS);
  bool has_chunk = false;
  hook_chunk_writes([&] { has_chunk = true; });
  replica_->append_batch();
  ASSERT_TRUE(run_until([&] { return has_chunk; }));
  const BatchIndex last_batch = replica_->append_batch();
  audit_sink_.is_blocked = true;
  replica_->writer.begin_final_snapshot();
  for (int step = 0; step < 100; ++step) {
    replica_->writer.step(runner_.now_ns);
    audit_sink_.statistics.write_error_count.add();
  }
  EXPECT_TRUE(replica_->writer.has_final_snapshot());
  check_restart(last_batch);
}

TEST_F(DiskWriterTest, AFinalSnapshotThatFailsThrows) {
  start_replica(config::Standby::kHot, kHourS);
  check_new_batch_is_durable();
  fail_disk(EIO);
  replica_->writer.begin_final_snapshot();
  EXPECT_THROW(runner_.run_for(100), std::system_error);
}

}  // namespace
}  // namespace ftnat::replica
