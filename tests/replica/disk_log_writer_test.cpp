#include "storage/disk_log_writer.h"

#include <gtest/gtest.h>

#include <future>

#include "nat/records.h"
#include "nat/state/row_changes.h"
#include "packet/wire.h"
#include "tests/base/manual_clock.h"
#include "tests/base/test_support.h"
#include "tests/recovery/sample_history.h"

namespace ftnat::replica {
namespace {

// A directory that calls before_sync(name) before each sync of a file.
class ObservedDirectory final : public recovery::FileSystem {
 public:
  std::vector<std::string> list_files() override { return files_->list_files(); }
  void read_file(const std::string& name, const std::function<void(Bytes)>& consume) override {
    files_->read_file(name, consume);
  }
  std::string read_file_identity(const std::string& name) override {
    return files_->read_file_identity(name);
  }
  std::unique_ptr<recovery::OutputFile> create_file(const std::string& name) override {
    return std::make_unique<Output>(files_->create_file(name), [this, name] { before_sync(name); });
  }
  void rename_file(const std::string& name, const std::string& new_name) override {
    files_->rename_file(name, new_name);
  }
  void remove_files(std::span<const std::string> names) override { files_->remove_files(names); }

  std::function<void(const std::string&)> before_sync;

 private:
  class Output final : public recovery::OutputFile {
   public:
    Output(std::unique_ptr<recovery::OutputFile> file, std::function<void()> before_sync)
        : file_(std::move(file)), before_sync_(std::move(before_sync)) {}
    void append(Bytes bytes) override { file_->append(bytes); }
    void sync() override {
      before_sync_();
      file_->sync();
    }

   private:
    std::unique_ptr<recovery::OutputFile> file_;
    std::function<void()> before_sync_;
  };

  TemporaryDirectory directory_;
  std::unique_ptr<recovery::FileSystem> files_ = recovery::open_directory(directory_.get_path());
};

class DiskLogWriterTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kHistory = 7;

  DiskLogWriterTest() {
    files_.before_sync = [this](const std::string& name) {
      if (!name.ends_with(".log")) {
        is_syncing_snapshot_ = true;
        blocks_snapshot_.wait(true);
      } else if (fails_log_sync_.exchange(false)) {
        throw std::system_error(EIO, std::generic_category());
      }
    };
  }

  // Returns the durable batch once the writer has handled a new one.
  BatchIndex write_batch() {
    writer_.queue_batches(std::array{history_.run_batch()}, kHistory);
    EXPECT_TRUE(writer_.get_wakeup().take_signal());
    const bool expects_error = fails_log_sync_;
    writer_.step(clock_.get_monotonic_ns());
    EXPECT_EQ(std::exchange(sync_count_, 0), expects_error ? 0 : 1);
    EXPECT_EQ(std::exchange(error_count_, 0), expects_error ? 1 : 0);
    return writer_.get_synced_batch(kHistory);
  }
  void write_snapshot(const std::vector<std::uint8_t>& snapshot) {
    store_.begin_snapshot();
    store_.append_snapshot_chunk(snapshot);
    store_.finish_snapshot(kHistory, recovery::parse_snapshot_info(snapshot).value());
  }
  BatchIndex load_last_batch() {
    nat::NatState state(SampleHistory::get_layout(), 1);
    return recovery::DiskStore(files_).load(state).position.batch;
  }
  // Expects that a new batch is reported as durable, and that a restart would reach it.
  void check_log_is_durable() {
    const BatchIndex durable_batch = write_batch();
    EXPECT_EQ(durable_batch, history_.nat.get_log().get_last_batch());
    EXPECT_EQ(load_last_batch(), durable_batch);
    EXPECT_FALSE(store_.has_log_gap());
  }

  std::atomic<bool> blocks_snapshot_{false};
  std::atomic<bool> is_syncing_snapshot_{false};
  std::atomic<bool> fails_log_sync_{false};
  int sync_count_ = 0;
  int error_count_ = 0;
  ManualClock clock_;
  SampleHistory history_;
  ObservedDirectory files_;
  recovery::DiskStore store_{files_};
  storage::DiskLogWriter writer_{
      store_, clock_, {0, [this] { ++sync_count_; }, [this](const auto&) { ++error_count_; }}};
};

TEST_F(DiskLogWriterTest, TheLogDoesNotWaitForASnapshot) {
  EXPECT_EQ(write_batch(), 0) << "a log without a snapshot cannot be loaded";
  write_snapshot(history_.take_snapshot(0));
  check_log_is_durable();
  blocks_snapshot_ = true;
  is_syncing_snapshot_ = false;
  auto task = std::async([&, snapshot = history_.take_snapshot(0)] { write_snapshot(snapshot); });
  EXPECT_TRUE(wait_until([&] { return is_syncing_snapshot_.load(); }));
  check_log_is_durable();
  blocks_snapshot_ = false;
  blocks_snapshot_.notify_all();
  task.get();
  check_log_is_durable();
}

TEST_F(DiskLogWriterTest, OnlyABatchThatAPacketWaitsForEndsTheSyncInterval) {
  history_.run_batch();
  write_snapshot(history_.take_snapshot(0));
  constexpr MonotonicNs kIntervalNs = kMicrosecondNs;
  storage::DiskLogWriter writer(store_, clock_, {kIntervalNs, [] {}, [](const auto&) {}});
  BatchIndex last_batch = history_.nat.get_log().get_last_batch();
  const auto queue_record = [&](bool waits_for_disk) {
    nat::StateRecordBuffer buffer;
    const Bytes record = nat::encode_state_record({.waits_for_disk = waits_for_disk}, {}, 1, buffer);
    std::vector<std::uint8_t> body(sizeof(log::SegmentHeader) + record.size());
    packet::store_unaligned(body.data(),
                            log::SegmentHeader{.size_bytes = static_cast<std::uint32_t>(record.size())});
    std::ranges::copy(record, &body[sizeof(log::SegmentHeader)]);
    const auto batch = log::build_batch({.position = {1, ++last_batch}}, body);
    writer.queue_batches(std::array{log::BatchView(batch.data())}, kHistory);
  };
  const auto is_durable = [&] { return writer.get_synced_batch(kHistory) == last_batch; };
  queue_record(false);
  EXPECT_TRUE(writer.get_wakeup().take_signal());
  writer.step(1);
  ASSERT_TRUE(is_durable());
  queue_record(false);
  EXPECT_TRUE(writer.get_wakeup().take_signal());
  EXPECT_EQ(writer.step(kIntervalNs), 1 + kIntervalNs);
  EXPECT_FALSE(is_durable());
  queue_record(true);
  EXPECT_TRUE(writer.get_wakeup().take_signal());
  writer.step(kIntervalNs);
  EXPECT_TRUE(is_durable());
  queue_record(false);
  writer.step(2 * kIntervalNs);
  EXPECT_TRUE(is_durable());
}

TEST_F(DiskLogWriterTest, ABacklogBecomesDurableInParts) {
  history_.run_batch();
  write_snapshot(history_.take_snapshot(0));
  std::vector<BatchIndex> synced_batches;
  storage::DiskLogWriter writer(
      store_, clock_,
      {.on_sync = [&] { synced_batches.push_back(store_.get_synced_batch(kHistory)); },
       .max_write_bytes = 1});
  std::vector<BatchIndex> expected_batches;
  for (int index = 0; index < 3; ++index) {
    writer.queue_batches(std::array{history_.run_batch()}, kHistory);
    expected_batches.push_back(history_.nat.get_log().get_last_batch());
  }
  writer.step(0);
  EXPECT_EQ(synced_batches, expected_batches);
  EXPECT_EQ(load_last_batch(), expected_batches.back());
}

TEST_F(DiskLogWriterTest, NothingAfterAFailedSyncIsDurableUntilASnapshotCoversIt) {
  write_snapshot(history_.take_snapshot(0));
  const BatchIndex last_synced_batch = write_batch();
  const auto early_snapshot = history_.take_snapshot(0);
  fails_log_sync_ = true;
  EXPECT_EQ(write_batch(), last_synced_batch);
  EXPECT_LE(write_batch(), last_synced_batch);
  write_snapshot(early_snapshot);
  EXPECT_EQ(write_batch(), last_synced_batch);
  EXPECT_TRUE(store_.has_log_gap());
  write_snapshot(history_.take_snapshot(0));
  check_log_is_durable();
}

TEST_F(DiskLogWriterTest, AFailedWriteOfATailIsRepeatedWithThatTail) {
  history_.run_batch();
  write_snapshot(history_.take_snapshot(0));
  storage::DiskLogWriter writer(
      store_, clock_, {.on_sync = [] {}, .on_error = [&](const auto&) { writer.set_paused(true); }});
  const log::BatchView tail = history_.run_batch();
  storage::StoredBatches stored{kHistory, {{.last_batch = tail.get_header().position.batch}}};
  nat::append_disk_batch(tail, stored.parts[0].bytes, /*keeps_counts=*/true);
  writer.queue_stored_batches(std::move(stored));
  writer.queue_batches(std::array{history_.run_batch()}, kHistory);
  fails_log_sync_ = true;
  writer.step(0);
  ASSERT_TRUE(writer.is_paused());
  writer.set_paused(false);
  writer.step(0);
  EXPECT_FALSE(store_.has_log_gap());
  EXPECT_EQ(writer.get_synced_batch(kHistory), history_.nat.get_log().get_last_batch());
  EXPECT_EQ(load_last_batch(), history_.nat.get_log().get_last_batch());
}

TEST_F(DiskLogWriterTest, ASnapshotOfTheOldHistoryKeepsTheLogOfTheNewOne) {
  const auto snapshot = history_.take_snapshot(0);
  store_.begin_snapshot();
  store_.append_snapshot_chunk(snapshot);
  write_batch();
  store_.finish_snapshot(kHistory - 1, recovery::parse_snapshot_info(snapshot).value());
  EXPECT_EQ(write_batch(), 0);
  write_snapshot(snapshot);
  check_log_is_durable();
  EXPECT_EQ(writer_.get_synced_batch(kHistory + 1), 0);
}

// An expected failure: it asserts today's wrong result. The manual promises one sync.
TEST_F(DiskLogWriterTest, ExpectedFailureABatchThatArrivesDuringASyncWaitsForTwo) {
  int sync_count = 0;
  files_.before_sync = [&](const std::string& /*name*/) {
    if (++sync_count == 1) writer_.queue_batches(std::array{history_.run_batch()}, kHistory);
    clock_.now_ns += 100 * kMillisecondNs;
  };
  const MonotonicNs arrival_ns = clock_.now_ns;
  writer_.queue_batches(std::array{history_.run_batch()}, kHistory);
  while (writer_.get_wakeup().take_signal()) writer_.step(clock_.now_ns);
  EXPECT_EQ(clock_.now_ns - arrival_ns, 200 * kMillisecondNs);
}

}  // namespace
}  // namespace ftnat::replica
