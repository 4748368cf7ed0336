#include <gmock/gmock.h>

#include "tests/replica/disk_replica.h"

namespace ftnat::replica {
namespace {

using Operation = FaultyDisk::Operation;

constexpr std::uint32_t kHourS = 3600;
constexpr std::int64_t kPromptTimeoutS = 3;

// Expects that a new batch becomes durable without further snapshots from the primary than the disk asks for.
void check_new_batch_is_durable(DiskReplica& replica) {
  const BatchIndex batch = replica.append_batch();
  EXPECT_TRUE(wait_until([&] { return replica.get_durable_batch() >= batch; }, kPromptTimeoutS));
  simulation::MemoryDisk image(replica.disk.create_crash_image(), [] {});
  nat::NatState loaded(SampleHistory::get_layout(), 1);
  EXPECT_EQ(recovery::DiskStore(image).load(loaded).position.batch, batch);
  EXPECT_EQ(loaded.compute_digest(), replica.primary.nat.get_state().compute_digest());
}

void fail_disk(FaultyDisk& disk, int error_number) {
  disk.set_fault_hook([error_number](Operation operation, const std::string&) {
    // A full disk still creates empty files and removes files.
    if (error_number != ENOSPC || operation == Operation::kAppend)
      throw std::system_error(error_number, std::generic_category());
  });
}

TEST(DiskWriterTest, AFetchedStateIsWrittenAtOnceAfterAnEarlierSnapshot) {
  DiskReplica replica(config::Standby::kHot, kHourS);
  for (int round = 0; round < 3; ++round) {
    replica.fetch_state();
    check_new_batch_is_durable(replica);
  }
}

class DiskErrorTest : public testing::TestWithParam<int> {};

TEST_P(DiskErrorTest, TheBacklogIsWrittenOnceTheDiskReturns) {
  DiskReplica replica(config::Standby::kHot, kHourS);
  check_new_batch_is_durable(replica);
  const BatchIndex last_durable_batch = replica.get_durable_batch();
  fail_disk(replica.disk, GetParam());
  BatchIndex last_batch = 0;
  for (int step = 0; step < 60; ++step) {
    last_batch = replica.append_batch();
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_NE(replica.writer.get_error(), "");
  EXPECT_LE(replica.get_durable_batch(), last_durable_batch);
  EXPECT_LE(replica.disk.list_files().size(), 3) << "each retry must not leave a file";
  replica.disk.set_fault_hook({});
  EXPECT_TRUE(wait_until([&] { return replica.get_durable_batch() == last_batch; }, kPromptTimeoutS));
  EXPECT_TRUE(wait_until([&] { return replica.writer.get_error().empty(); }));
  check_new_batch_is_durable(replica);
}

INSTANTIATE_TEST_SUITE_P(Errors, DiskErrorTest, testing::Values(ENOSPC, EDQUOT, EIO, EROFS));

TEST(DiskWriterTest, AHangingDiskIsReportedAndDoesNotStopTheFollower) {
  std::atomic<bool> is_hanging = true;
  DiskReplica replica(config::Standby::kHot, 1);
  check_new_batch_is_durable(replica);
  replica.disk.set_fault_hook([&](Operation, const std::string&) { is_hanging.wait(true); });
  EXPECT_TRUE(wait_until(
      [&] {
        replica.append_batch();
        return !replica.writer.get_error().empty();
      },
      15));
  is_hanging = false;
  is_hanging.notify_all();
  check_new_batch_is_durable(replica);
  EXPECT_TRUE(wait_until([&] { return replica.writer.get_error().empty(); }));
}

TEST(DiskWriterTest, AColdReplicaAsksForAnIncrementThatCoversTheGapInItsLog) {
  DiskReplica replica(config::Standby::kCold, kHourS);
  replica.fetch_state();
  check_new_batch_is_durable(replica);
  fail_disk(replica.disk, EIO);
  const BatchIndex lost_batch = replica.append_batch();
  ASSERT_TRUE(wait_until([&] { return !replica.writer.get_error().empty(); }));
  replica.disk.set_fault_hook({});
  ASSERT_TRUE(wait_until([&] { return replica.writer.get_required_batch() >= lost_batch; }));
  replica.fetch_increment();
  check_new_batch_is_durable(replica);
}

TEST(DiskWriterTest, IncrementsDoNotAbortTheSnapshotOfASlowDisk) {
  DiskReplica replica(config::Standby::kCold, 1);
  replica.disk.set_fault_hook([](Operation operation, const std::string& name) {
    if (operation == Operation::kAppend && !name.ends_with(".log"))
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
  });
  replica.fetch_state();
  std::string first_log;
  const auto is_first_log_removed = [&] {
    replica.fetch_increment();
    const auto names = replica.disk.list_files();
    if (first_log.empty() && !names.empty() && names[0].ends_with(".log")) first_log = names[0];
    return !first_log.empty() && std::ranges::count(names, first_log) == 0;
  };
  EXPECT_TRUE(wait_until(is_first_log_removed, 15));
  check_new_batch_is_durable(replica);
}

TEST(DiskWriterTest, ASnapshotCompletesIfTheWritersOutrunTheDisk) {
  DiskReplica replica(config::Standby::kHot, kHourS);
  // During each write of a chunk, writer 1 changes more rows than the capture has pre-images for.
  replica.disk.set_fault_hook([&](Operation operation, const std::string& name) {
    if (operation != Operation::kAppend || name.ends_with(".log")) return;
    for (std::uint32_t slot = 0; slot < 100'000; ++slot) {
      replica.state.captures[0].preserve_row(1, log::make_row_address(nat::kConnectionTable, slot),
                                             get_object_bytes(nat::Connection{}), 1, kMaxBatchIndex);
    }
  });
  check_new_batch_is_durable(replica);
}

}  // namespace
}  // namespace ftnat::replica
