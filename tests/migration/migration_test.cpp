// The expected positions and counts are those with which f00ffe8 loads the same files.
#include "recovery/migration/migration.h"

#include <gtest/gtest.h>

#include <set>

#include "audit/audit_file.h"
#include "base/errors.h"
#include "recovery/disk_store.h"
#include "recovery/migration/conversion.h"
#include "recovery/migration/version2_tcp.h"
#include "storage/state_migration.h"
#include "tests/migration/version1_fixture.h"

namespace ftnat {
namespace {

using simulation::DiskImage;
using simulation::MemoryDisk;

struct Loaded {
  BatchIndex batch = 0;
  std::uint64_t connection_count = 0;
  std::uint64_t digest = 0;
  std::vector<std::uint8_t> clean_stop;
  std::size_t file_count = 0;
  bool operator==(const Loaded&) const = default;
};

Loaded migrate_and_load(DiskImage image, const recovery::MigrationOptions& options = {}) {
  MemoryDisk disk(std::move(image), [](bool) {});
  recovery::migrate_state_directory(disk, get_version1_layout(), options);
  const std::size_t file_count = disk.list_files().size();
  nat::NatState state(get_version1_layout(), 1);
  recovery::DiskStore store(disk);
  const BatchIndex batch = store.load(state).position.batch;
  return {batch, state.slots.get_used_count(), state.compute_digest(), store.take_clean_stop(), file_count};
}

class Migration : public testing::Test {
 protected:
  void check_loaded(BatchIndex batch, std::uint64_t connection_count) {
    const Loaded loaded = migrate_and_load(image_);
    EXPECT_EQ(loaded.batch, batch);
    EXPECT_EQ(loaded.connection_count, connection_count);
  }
  void check_refusal(const nat::NatLayout& layout) {
    MemoryDisk disk(image_, [](bool) { ADD_FAILURE() << "a refused migration wrote to the disk"; });
    EXPECT_THROW(recovery::migrate_state_directory(disk, layout), InputError);
  }

  simulation::Scheduler scheduler_{1};
  DiskImage image_ = read_version1_image("crash/b");
  std::vector<std::uint8_t>& full_snapshot_ = image_.begin()->second.bytes;
  std::vector<std::uint8_t>& increment_ = std::next(image_.begin())->second.bytes;
  std::vector<std::uint8_t>& log_ = image_.rbegin()->second.bytes;
};

TEST_F(Migration, ADiskWhoseWritesOrSyncsFailIsMigratedInMemory) {
  for (const bool fails_only_syncs : {false, true}) {
    recovery::MemoryOverlay files(std::make_unique<MemoryDisk>(image_, [=](bool is_sync) {
      if (is_sync || !fails_only_syncs) throw std::system_error(EIO, std::generic_category(), "write");
    }));
    const bool is_in_memory = storage::begin_overlay_if_needed(files);
    storage::migrate_node_state(files, get_version1_layout(), 1, nullptr, nullptr, is_in_memory);
    nat::NatState state(get_version1_layout(), 1);
    recovery::DiskStore(files).load(state);
    EXPECT_EQ(state.compute_digest(), migrate_and_load(image_).digest);
  }
}

TEST_F(Migration, NodesAtOnePositionGetOneStateOnAnyNumberOfThreads) {
  check_loaded(592, 117);
  EXPECT_EQ(migrate_and_load(image_), migrate_and_load(read_version1_image("crash/c"), {.thread_count = 3}));
  EXPECT_EQ(migrate_and_load(read_version1_image("clean-stop/a")).digest,
            migrate_and_load(read_version1_image("clean-stop/b")).digest);
}

// Each node of those versions chose its own slots, and the digest covers the slots.
TEST_F(Migration, NodesOfVersion4GetTheSameSlots) {
  std::set<std::uint64_t> old_digests;
  std::set<std::uint64_t> digests;
  for (const std::string node : {"a", "b", "c"}) {
    const DiskImage image = read_fixture_image("version4/clean-stop/" + node);
    MemoryDisk disk(image, [](bool) {});
    nat::NatState state(get_version1_layout(), 1);
    recovery::load_state(disk, state, {}, {}, 4);
    old_digests.insert(state.compute_digest());
    digests.insert(migrate_and_load(image).digest);
  }
  EXPECT_GT(old_digests.size(), 1U);
  EXPECT_EQ(digests.size(), 1U);
}

// This node was deposed and fetched the state again, and has no snapshot of its new history yet.
TEST_F(Migration, TheLogOfAnotherHistoryIsLeftOut) {
  image_ = read_version1_image("crash/a");
  check_loaded(456, 80);
}

TEST_F(Migration, ALogEndsAtItsTornBatch) {
  log_.resize(13'001);
  check_loaded(459, 81);
}

TEST_F(Migration, ALogEndsAtItsCorruptBatch) {
  log_[13'001] ^= 1;
  check_loaded(459, 81);
}

TEST_F(Migration, ACorruptIncrementLeavesTheFullSnapshot) {
  increment_[increment_.size() - 100] ^= 1;
  check_loaded(132, 28);
}

TEST_F(Migration, ATornFullSnapshotLeavesNoStateAndEveryFile) {
  full_snapshot_.pop_back();
  EXPECT_EQ(migrate_and_load(image_), (Loaded{.file_count = image_.size()}));
}

TEST_F(Migration, ALogThatDivergesIsIgnored) {
  MutableBytes batch(log_);
  const auto get_size = [&] {
    return load_unaligned<recovery::version1::BatchHeader>(batch.data()).size_bytes;
  };
  while (get_size() == sizeof(recovery::version1::BatchHeader)) batch = batch.subspan(get_size());
  batch[sizeof(recovery::version1::BatchHeader) + 8 + offsetof(recovery::version1::Record, decision_hash)] ^=
      1;
  repair_checksum(batch.first(get_size()));
  check_loaded(347, 56);
}

TEST_F(Migration, ALogOfALaterVersionIsRefused) {
  log_[offsetof(recovery::version1::UnitHeader, version)] = log::kLogFormatVersion + 1;
  repair_checksum(
      MutableBytes(log_).first(load_unaligned<recovery::version1::UnitHeader>(log_.data()).size_bytes));
  check_refusal(get_version1_layout());
}

TEST_F(Migration, ACorruptVersionFieldIsNotALaterVersion) {
  for (const std::uint8_t version : {0, 2, 8, 255}) {
    log_[offsetof(recovery::version1::UnitHeader, version)] = version;
    check_loaded(347, 56);
  }
}

TEST_F(Migration, AStateThatDoesNotFitTheConfigurationIsRefused) {
  nat::NatLayout layout = get_version1_layout();
  layout.unlogged_settings->port_block_size = 64;
  check_refusal(layout);
  layout = get_version1_layout();
  layout.max_connections = 100;
  check_refusal(layout);
}

TEST_F(Migration, ABatchAfterSkippedEpochsGetsTheRecoveryFlag) {
  const auto convert_flags = [](LogPosition predecessor, Epoch epoch) {
    recovery::version1::Batch batch{};
    batch.predecessor_epoch = predecessor.epoch.get_value();
    batch.header.epoch = epoch.get_value();
    batch.header.batch = (predecessor.batch + 1).get_value();
    return recovery::convert_batch_header(batch).flags;
  };
  EXPECT_EQ(convert_flags({3, 130}, 1003), log::BatchHeader::kFollowsRecovery);
  EXPECT_EQ(convert_flags({3, 130}, 1002), 0U);
  EXPECT_EQ(convert_flags({}, 1003), 0U);
}

TEST_F(Migration, AVersion2TcpStateBecomesWhatTheSameSegmentsGiveNow) {
  using recovery::version2::convert_tcp_state;
  nat::TcpTracker tracker = nat::TcpTracker::open(Side::kInside, {100, 0, 0, packet::kTcpSyn, 7});
  const auto track = [&](Side side, const packet::TcpSegment& segment) {
    nat::ChangeBudget budget(0, 0);
    EXPECT_EQ(tracker.track(side, segment, false, budget), packet::DropReason::kNone);
  };
  track(Side::kOutside, {500, 101, 0, packet::kTcpSyn | packet::kTcpAck, 2});
  track(Side::kInside, {101, 501, 0, packet::kTcpAck});
  EXPECT_EQ(convert_tcp_state({{100, 500}, 0, 0x27, 0, 0x800F}), tracker);
  track(Side::kInside, {900'000, 501, 0, packet::kTcpAck});
  EXPECT_EQ(convert_tcp_state({{900'000, 500}, 100, 0x27, 0, 0x900F}), tracker);

  // Version 2 kept a new SYN beside the old connection. Its handshake completes after the conversion.
  constexpr std::uint32_t kNewIsn = 1U << 30;
  tracker = convert_tcp_state({{900'000, 500}, kNewIsn, 0x27, 7, 0x110F});
  track(Side::kOutside, {2 * kNewIsn + 1, kNewIsn + 1, 0, packet::kTcpAck});
  track(Side::kInside, {kNewIsn + 1, 2 * kNewIsn + 1, 0, packet::kTcpAck});
  EXPECT_EQ(tracker.get_phase(), nat::TcpPhase::kEstablished);
  track(Side::kInside, {kNewIsn + 1, 0, 0, packet::kTcpRst});
  EXPECT_EQ(tracker.get_phase(), nat::TcpPhase::kClosed);
}

// Unlike earlier versions, it has all that an election and a recovery compare.
TEST_F(Migration, AVersion4StateKeepsItsHistoryItsCommittedPositionAndItsDamage) {
  for (const std::string node : {"clean-stop/a", "crash/a", "crash/b"}) {
    SCOPED_TRACE(node);
    DiskImage image = read_fixture_image("version4/" + node);
    const bool is_damaged = node == "crash/b";
    const auto log = std::ranges::find_if(image, [](auto& file) { return file.first.ends_with(".log"); });
    if (is_damaged) log->second.bytes[log->second.bytes.size() / 2] ^= 1;
    MemoryDisk disk(std::move(image), [](bool) {});
    nat::NatState old_state(get_version1_layout(), 1);
    const recovery::LoadResult old_result = recovery::load_state(disk, old_state, {}, {}, 4);
    storage::migrate_node_state(disk, get_version1_layout(), 1, nullptr);
    nat::NatState state({.max_connections = old_state.layout.max_connections}, 1);
    const recovery::LoadResult result = recovery::load_state(disk, state);
    EXPECT_EQ(get_unlogged_settings(state.get_policy().get_settings()), old_state.layout.unlogged_settings);
    for (std::uint32_t slot = 1; slot < state.get_connection_end_slot(); ++slot)
      ASSERT_EQ(state.connections.load(slot).row.get_filtering(), nat::Filtering::kEndpointIndependent);
    EXPECT_EQ(old_state.get_policy().get_data().history.recovery_count, 1U);
    EXPECT_EQ(state.get_policy().get_data().history, old_state.get_policy().get_data().history);
    EXPECT_EQ(result.end.position, old_result.end.position);
    EXPECT_EQ(result.get_committed_position(), old_result.get_committed_position());
    EXPECT_GE(result.last_snapshot.commit_time_ms, old_result.last_snapshot.commit_time_ms);
    EXPECT_EQ(result.may_lack_synced_batches, is_damaged);
  }
}

TEST_F(Migration, AnAuditTrailShowsItsOneRecovery) {
  const audit::AuditCoverage coverage = audit::compute_coverage(
      audit::read_audit_directory(FTNAT_FIXTURES "/version1/crash/b/audit", audit::kAllAddresses));
  std::vector<LogPosition> recoveries;
  for (const audit::AuditSpan& span : coverage.get_spans()) {
    if (span.has_flag(audit::AuditSpan::kFollowsRecovery)) recoveries.push_back(span.get_first());
  }
  EXPECT_EQ(recoveries, (std::vector<LogPosition>{{1005, 131}}));
}

TEST_F(Migration, NothingIsWrittenUntilTheAuditEventsAreFlushed) {
  std::size_t appended_count = 0;
  std::size_t flushed_count = 0;
  MemoryDisk disk(image_, [&](bool) { EXPECT_EQ(flushed_count, 28U); });
  recovery::MigrationOptions options{
      .append_events = [&](auto, auto&, auto events, auto) { appended_count += events.size(); },
      .flush_events = [](std::uint16_t) { throw std::system_error(ENOSPC, std::generic_category()); }};
  EXPECT_THROW(recovery::migrate_state_directory(disk, get_version1_layout(), options), std::system_error);
  appended_count = 0;
  options.flush_events = [&](std::uint16_t) { flushed_count = appended_count; };
  recovery::migrate_state_directory(disk, get_version1_layout(), options);
  EXPECT_EQ(disk.list_files().size(), 2U);  // The snapshot and the owner file.
}

TEST_F(Migration, APowerLossOrAFullDiskAtAnyWriteLosesNothing) {
  for (const char* node :
       {"version1/crash/a", "version1/crash/b", "version1/clean-stop/a", "version2/crash/b",
        "version2/clean-stop/a", "version4/crash/b", "version4/clean-stop/a"}) {
    const DiskImage image = read_fixture_image(node);
    const Loaded expected = migrate_and_load(image);
    EXPECT_GT(expected.connection_count, 0U);
    EXPECT_EQ(expected.clean_stop.empty(), !image.contains("clean-stop"));
    std::size_t failing_index = 0;
    for (bool has_failed = true; has_failed; ++failing_index) {
      SCOPED_TRACE(testing::Message() << node << ", write " << failing_index);
      std::size_t write_index = 0;
      DiskImage crash_image;
      MemoryDisk disk(image, [&](bool) {
        if (write_index++ != failing_index) return;
        crash_image = disk.create_crash_image(scheduler_);
        throw std::system_error(ENOSPC, std::generic_category());
      });
      try {
        recovery::migrate_state_directory(disk, get_version1_layout());
        has_failed = false;
      } catch (const std::system_error&) {
        EXPECT_EQ(migrate_and_load(crash_image), expected);
      }
      EXPECT_EQ(migrate_and_load(disk.create_crash_image(scheduler_)), expected);
    }
    EXPECT_GT(failing_index, 8U);
  }
}

}  // namespace
}  // namespace ftnat
