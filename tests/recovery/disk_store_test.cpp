#include "recovery/disk_store.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <fstream>
#include <map>
#include <thread>

#include "base/errors.h"
#include "tests/base/test_support.h"
#include "tests/recovery/sample_history.h"
#include "tests/recovery/store_writer.h"

namespace ftnat::recovery {
namespace {

// For the rest of the calling thread's life.
void fail_syncs_with_eio() {
  std::array<sock_filter, 5> instructions{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fsync, 1, 0),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fdatasync, 0, 1),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EIO),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  check_system_call(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "PR_SET_NO_NEW_PRIVS");
  check_system_call(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), "PR_SET_SECCOMP");
}

class DiskStoreTest : public testing::Test {
 protected:
  void write_batches(int count) {
    for (; count > 0; --count) {
      store_batch(store_, history_.run_batch());
      digests_[get_last_batch()] = history_.nat.get_state().compute_digest();
    }
    store_.sync_log();
  }
  void write_snapshot() {
    store_snapshot(store_, history_.nat.get_state(), history_.nat.get_log().get_batch(get_last_batch()));
  }
  // Loads the directory as a restart would, checks the state against the history, and returns its batch.
  BatchIndex load_and_check() {
    nat::NatState state(SampleHistory::get_layout(), 1);
    const BatchIndex batch = DiskStore(*files_).load(state).position.batch;
    EXPECT_EQ(state.compute_digest(), digests_.at(batch));
    return batch;
  }
  BatchIndex get_last_batch() { return history_.nat.get_log().get_last_batch(); }

  TemporaryDirectory directory_;
  std::unique_ptr<FileSystem> files_ = open_directory(directory_.get_path());
  DiskStore store_{*files_};
  SampleHistory history_;
  std::map<BatchIndex, std::uint64_t> digests_{{BatchIndex{0}, 0}};
};

TEST_F(DiskStoreTest, LoadsSnapshotsAndLogAndTruncatesBehindThem) {
  EXPECT_EQ(load_and_check(), 0);
  for (int round = 0; round < 12; ++round) {
    write_batches(2);
    write_snapshot();
    write_batches(2);
    EXPECT_EQ(load_and_check(), get_last_batch());
    EXPECT_LE(files_->list_files().size(), 5);
  }
}

TEST_F(DiskStoreTest, AFileThatCannotBeRemovedKeepsNoOther) {
  std::filesystem::create_directories(directory_.get_path() / StateFile::create(1, 7, true).name / "entry");
  DiskStore store(*files_);
  for (int round = 0; round < 12; ++round) {
    store_batch(store, history_.run_batch());
    const log::BatchView batch = history_.nat.get_log().get_batch(get_last_batch());
    EXPECT_THROW(store_snapshot(store, history_.nat.get_state(), batch), std::system_error);
  }
  EXPECT_LE(files_->list_files().size(), 5);
}

TEST_F(DiskStoreTest, TheFirstReplayedBatchFollowsTheSnapshot) {
  write_batches(2);
  write_snapshot();
  LogPosition expected_predecessor = history_.nat.get_log().get_position();
  write_batches(3);
  nat::NatState state(SampleHistory::get_layout(), 1);
  DiskStore(*files_).load(
      state, {}, [&](LogPosition predecessor, log::BatchView batch, const nat::NatState&) {
        EXPECT_EQ(predecessor, std::exchange(expected_predecessor, batch.get_header().position));
      });
  EXPECT_EQ(expected_predecessor.batch, get_last_batch());
}

// The parameter is the scope of the load.
class LogPipelineTest : public DiskStoreTest, public testing::WithParamInterface<LoadScope> {
 protected:
  static constexpr int kLogFileCount = 20;

  // Each restart begins a log file.
  void SetUp() override {
    write_batches(1);
    write_snapshot();
    snapshot_position_ = history_.nat.get_log().get_position();
    for (int index = 0; index < kLogFileCount; ++index) {
      DiskStore restarted(*files_);
      store_batch(restarted, history_.run_batch());
      restarted.sync_log();
    }
  }

  LogPosition snapshot_position_;
  nat::NatState state_{SampleHistory::get_layout(), 4};
};

TEST_P(LogPipelineTest, SeveralThreadsVisitTheFilesInOrder) {
  LogPosition expected_predecessor = snapshot_position_;
  const auto visit_batch = [&](LogPosition predecessor, log::BatchView batch, const nat::NatState&) {
    EXPECT_EQ(predecessor, std::exchange(expected_predecessor, batch.get_header().position));
  };
  DiskStore store(*files_);
  const StatePosition end =
      store.load(state_, {.thread_count = 4}, visit_batch, kSnapshotFormatVersion, GetParam());
  EXPECT_EQ(end.position, history_.nat.get_log().get_position());
  EXPECT_EQ(expected_predecessor, end.position);
  const nat::NatState& expected = history_.nat.get_state();
  const bool has_rows = GetParam() == LoadScope::kRows;
  EXPECT_EQ(store.has_skipped_rows(), !has_rows);
  EXPECT_EQ(store.choose_log_id() == kTestLogId, has_rows);
  EXPECT_EQ(state_.compute_digest() == expected.compute_digest(), has_rows);
  EXPECT_EQ(state_.get_policy().get_data().history, expected.get_policy().get_data().history);
}

TEST_P(LogPipelineTest, AVisitorsExceptionReachesTheCaller) {
  int call_count = 0;
  const auto visit_batch = [&](LogPosition, log::BatchView, const nat::NatState&) {
    if (++call_count == kLogFileCount / 2) throw std::logic_error("the visitor has failed");
  };
  EXPECT_THROW(
      DiskStore(*files_).load(state_, {.thread_count = 4}, visit_batch, kSnapshotFormatVersion, GetParam()),
      std::logic_error);
  EXPECT_EQ(call_count, kLogFileCount / 2);
}

INSTANTIATE_TEST_SUITE_P(Scopes, LogPipelineTest, testing::Values(LoadScope::kRows, LoadScope::kSummary));

TEST_F(DiskStoreTest, OlderFilesKeepTheirBatchSyncedUntilASnapshotReplacesThem) {
  write_batches(1);
  write_snapshot();
  const BatchIndex loaded_batch = get_last_batch();
  nat::NatState state(SampleHistory::get_layout(), 1);
  DiskStore restarted(*files_);
  restarted.load(state);
  restarted.adopt_older_files();
  const auto store_next_batch = [&] {
    store_batch(restarted, history_.run_batch());
    restarted.sync_log();
  };
  store_next_batch();
  EXPECT_EQ(restarted.get_synced_batch(kTestLogId), loaded_batch);
  store_snapshot(restarted, history_.nat.get_state(), history_.nat.get_log().get_batch(get_last_batch()));
  store_next_batch();
  EXPECT_EQ(restarted.get_synced_batch(kTestLogId), get_last_batch());
  EXPECT_EQ(list_state_files(*files_).size(), 2);
}

TEST_F(DiskStoreTest, LoadsAnEarlierStateAfterCorruptionAndNeverAWrongOne) {
  for (int round = 0; round < 2; ++round) {
    write_batches(3);
    write_snapshot();
  }
  write_batches(3);
  ASSERT_EQ(files_->list_files().size(), 3);
  for (const std::string& name : files_->list_files()) {
    const auto path = directory_.get_path() / name;
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const auto flip_bit = [&](std::size_t offset) {
      const int byte = file.seekg(offset).get();
      file.seekp(offset).put(static_cast<char>(byte ^ 1)).flush();
    };
    for (std::size_t offset = 0; offset < file_size(path); offset += file_size(path) / 7) {
      flip_bit(offset);
      EXPECT_LT(load_and_check(), get_last_batch()) << name << " at " << offset;
      flip_bit(offset);
    }
  }
}

TEST_F(DiskStoreTest, ARestartExtendsTheLogOnlyIfNoFileIsDamaged) {
  write_snapshot();
  write_batches(2);
  nat::NatState state(SampleHistory::get_layout(), 1);
  DiskStore restarted(*files_);
  restarted.load(state);
  ASSERT_EQ(restarted.choose_log_id(), kTestLogId);
  store_batch(restarted, history_.run_batch());
  restarted.sync_log();
  digests_[get_last_batch()] = history_.nat.get_state().compute_digest();
  EXPECT_EQ(restarted.get_synced_batch(kTestLogId), get_last_batch());
  EXPECT_EQ(load_and_check(), get_last_batch());

  files_->create_file("0000000009-0000000000000007.snapshot");
  DiskStore damaged(*files_);
  EXPECT_EQ(damaged.load(state).position.batch, get_last_batch());
  EXPECT_NE(damaged.choose_log_id(), kTestLogId);
}

TEST_F(DiskStoreTest, ALoadedLogCountsAsSynced) {
  write_batches(1);
  write_snapshot();
  write_batches(2);
  nat::NatState state(SampleHistory::get_layout(), 1);
  DiskStore restarted(*files_);
  restarted.load(state);
  EXPECT_EQ(restarted.get_synced_batch(kTestLogId), get_last_batch());
  EXPECT_EQ(restarted.get_synced_batch(kTestLogId), load_and_check());
}

TEST_F(DiskStoreTest, FilesThatCannotBeSyncedLoadButDoNotCountAsSynced) {
  write_batches(1);
  write_snapshot();
  write_batches(2);
  nat::NatState state(SampleHistory::get_layout(), 1);
  DiskStore restarted(*files_);
  std::thread([&] {
    fail_syncs_with_eio();
    EXPECT_EQ(restarted.load(state).position.batch, get_last_batch());
  }).join();
  EXPECT_EQ(restarted.get_synced_batch(kTestLogId), 0);
  EXPECT_NE(restarted.choose_log_id(), kTestLogId);
  EXPECT_EQ(restarted.get_read_error(), "");
}

TEST_F(DiskStoreTest, StartsAgainOnADiskThatComesBackEmpty) {
  write_batches(1);
  write_snapshot();
  write_batches(2);
  std::filesystem::remove_all(directory_.get_path());
  store_.begin_snapshot();
  EXPECT_EQ(store_.get_synced_batch(kTestLogId), 0);
  write_snapshot();
  write_batches(2);
  EXPECT_EQ(store_.get_synced_batch(kTestLogId), get_last_batch());
  EXPECT_EQ(load_and_check(), get_last_batch());
}

TEST_F(DiskStoreTest, ReservesAndFreesSpace) {
  for (const std::uint64_t size_bytes : {65536, 0}) {
    store_.reserve_space(size_bytes);
    ASSERT_EQ(files_->list_files().size(), 1 + 16);  // The others reserve inodes.
    EXPECT_EQ(file_size(directory_.get_path() / "reserve"), size_bytes);
    for (int index = 0; index < 16; ++index)
      EXPECT_EQ(file_size(directory_.get_path() / ("reserve." + std::to_string(index))), 0);
  }
}

TEST_F(DiskStoreTest, ReturnsTheCleanStopOnlyOnce) {
  const std::vector<std::uint8_t> contents{1, 2, 3};
  store_.save_clean_stop(contents);
  EXPECT_EQ(DiskStore(*files_).take_clean_stop(), contents);
  EXPECT_TRUE(DiskStore(*files_).take_clean_stop().empty());
}

TEST_F(DiskStoreTest, NothingIsSyncedOnceACopyHasReplacedItsFiles) {
  namespace fs = std::filesystem;
  for (const bool is_in_place : {false, true}) {
    write_batches(2);
    write_snapshot();
    write_batches(2);
    const std::uint64_t log_id = store_.choose_log_id();
    const TemporaryDirectory copy;
    fs::copy(directory_.get_path(), copy.get_path());
    write_batches(2);
    store_.forget_missing_files();
    ASSERT_EQ(store_.get_synced_batch(log_id), get_last_batch());
    if (!is_in_place) fs::remove_all(directory_.get_path());
    fs::copy(copy.get_path(), directory_.get_path(),
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
    write_batches(2);
    EXPECT_EQ(store_.get_synced_batch(log_id), 0) << is_in_place;
    write_snapshot();
    write_batches(2);
    store_.forget_missing_files();
    EXPECT_EQ(store_.get_synced_batch(log_id), get_last_batch());
    EXPECT_EQ(load_and_check(), get_last_batch());
    EXPECT_EQ(files_->list_files().size(), 2);
  }
}

}  // namespace
}  // namespace ftnat::recovery
