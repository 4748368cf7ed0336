#include <gtest/gtest.h>

#include "storage/log_checkpoint_writer.h"
#include "storage/saved_state.h"
#include "tests/base/manual_clock.h"
#include "tests/base/test_support.h"
#include "tests/recovery/sample_history.h"
#include "tests/recovery/store_writer.h"

namespace ftnat {
namespace {

constexpr std::uint64_t kCheckpointBranchId = log::kMinBranchId + 5;

class ManualAuditSink final : public audit::AuditSink {
 public:
  void append(const log::BatchHeader& header, std::span<const nat::NatEvent> /*events*/) override {
    if (batches.empty()) first_predecessor = skipped_position;
    batches.push_back(header.position.batch);
  }
  void skip_to(LogPosition position) override { skipped_position = position; }
  void set_group(audit::AuditGroup /*group*/, bool /*is_from_disk*/) override {}
  [[nodiscard]] bool has_group() const override { return true; }
  std::uint64_t request_flush() override { return 1; }
  [[nodiscard]] bool is_flushed(std::uint64_t /*ticket*/) const override { return completes_flushes; }
  [[nodiscard]] bool lacks_records() const override { return has_gap; }
  [[nodiscard]] const audit::AuditStatistics& get_statistics() const override { return statistics_; }

  std::vector<BatchIndex> batches;
  LogPosition skipped_position;
  LogPosition first_predecessor;
  bool completes_flushes = true;
  bool has_gap = false;

 private:
  audit::AuditStatistics statistics_;
};

class LogCheckpointTest : public testing::Test {
 protected:
  struct Restart {
    LogPosition position;
    std::size_t batch_count = 0;  // That it has reported.
    LogPosition first_predecessor;
    WallTimeMs commit_time_ms = 0;
  };

  void SetUp() override {
    append_batches(1);
    write_snapshot();
  }

  void write_snapshot() {
    store_snapshot(store_, history_.nat.get_state(), history_.nat.get_log().get_batch(get_last_batch()));
  }
  // In one write, which is packed if it is long.
  void append_batches(int count, bool is_reported = true) {
    std::vector<std::uint8_t> bytes;
    for (; count > 0; --count) copy_batch(history_.run_batch(), bytes);
    store_batches(bytes, is_reported);
  }
  // And the batch that the reload seals before it.
  void append_policy_batch() {
    history_.nat.reload(history_.nat.get_state().get_policy().get_settings());
    std::vector<std::uint8_t> bytes;
    const log::BatchLog& log = history_.nat.get_log();
    for (const BatchIndex batch : {get_last_batch() - 1, get_last_batch()})
      copy_batch(log.get_batch(batch), bytes);
    ASSERT_EQ(log.get_batch(get_last_batch()).get_header().kind, log::BatchKind::kPolicy);
    store_batches(bytes, /*is_reported=*/true);
  }
  void step_writer() {
    for (int index = 0; index < 2; ++index) {
      writer_.step(0);
      clock_.now_ns += 2 * kSecondNs;
      if (writes_connections_) connections_.write_blocks();
    }
  }
  Restart restart(recovery::LoadScope scope = recovery::LoadScope::kSummary) {
    nat::NatState rows(SampleHistory::get_layout(), 1);
    ManualAuditSink sink;
    replica::EventRecorder recorder(rows, &sink, nullptr);
    log::BatchLog log(sizeof(log::BatchHeader));
    recovery::DiskStore store(*files_);
    const recovery::StatePosition end = storage::load_saved_state(
        store, rows, log, recorder, {}, [](const auto& /*error*/) { return false; },
        recovery::kSnapshotFormatVersion, {}, scope);
    if (end.position == history_.nat.get_log().get_position()) {
      EXPECT_EQ(sink.skipped_position, (LogPosition{Epoch{kCheckpointBranchId}, get_last_batch()}));
      EXPECT_FALSE(store.is_damaged());
    }
    return {end.position, sink.batches.size(), sink.first_predecessor, recorder.get_last_wall_time_ms()};
  }
  BatchIndex get_last_batch() { return history_.nat.get_log().get_last_batch(); }
  std::filesystem::path get_path(const std::string& name) { return directory_.get_path() / "state" / name; }

  TemporaryDirectory directory_;
  ManualClock clock_;
  std::unique_ptr<recovery::FileSystem> files_ = recovery::open_directory(directory_.get_path() / "state");
  recovery::DiskStore store_{*files_, [] { return DirectoryOwner{.nodes = {{"a", "a:1"}}, .group_id = 1}; }};
  SampleHistory history_;
  ManualAuditSink sink_;
  audit::ConnectionStore connections_{
      {.directory = directory_.get_path() / "connections", .max_queued_count = 0, .clock = &clock_}};
  bool writes_connections_ = true;
  replica::EventRecorder recorder_{history_.nat.get_state(), &sink_, nullptr};
  std::uint64_t log_id_ = kTestLogId;
  storage::LogCheckpointWriter writer_{
      *files_, store_, recorder_, {&sink_, &connections_, [this] { return log_id_; }, 1}};

 private:
  static void copy_batch(log::BatchView batch, std::vector<std::uint8_t>& bytes) {
    log::BatchHeader header = batch.get_header();
    header.flags |= kCheckpointBranchId << log::BatchHeader::kBranchIdShift;
    header.wall_time_ms = WallTimeMs{static_cast<std::int64_t>(header.position.batch.get_value())};
    std::ranges::copy(log::build_batch(header, batch.get_body()), std::back_inserter(bytes));
  }
  void store_batches(Bytes bytes, bool is_reported) {
    store_.append_log(kTestLogId, bytes, get_last_batch());
    store_.sync_log();
    for (const recovery::ParsedLog parsed(bytes); const log::BatchView batch : parsed.get_batches()) {
      if (is_reported) recorder_.record_batch(batch);
    }
  }
};

TEST_F(LogCheckpointTest, ASummaryReadsOnlyTheBatchesAfterTheCheckpoint) {
  append_batches(3);
  append_batches(200);
  step_writer();
  const BatchIndex checkpoint_batch = get_last_batch();
  EXPECT_EQ(restart().batch_count, 0U);
  EXPECT_EQ(restart().position.batch, checkpoint_batch);
  EXPECT_EQ(restart().commit_time_ms, recorder_.get_last_wall_time_ms());
  append_batches(4);
  const Restart summary = restart();
  EXPECT_EQ(summary.batch_count, 4U);
  EXPECT_EQ(summary.first_predecessor, (LogPosition{Epoch{kCheckpointBranchId}, checkpoint_batch}));
  const Restart whole = restart(recovery::LoadScope::kRows);
  EXPECT_EQ(whole.batch_count, 207U);
  EXPECT_EQ(whole.position, summary.position);
  EXPECT_EQ(whole.commit_time_ms, summary.commit_time_ms);
}

TEST_F(LogCheckpointTest, ItWaitsUntilTheRecordsAreReportedAndDurable) {
  append_batches(2, /*is_reported=*/false);
  step_writer();
  EXPECT_EQ(restart().batch_count, 2U);
  append_batches(1);
  sink_.completes_flushes = false;
  writes_connections_ = false;
  step_writer();
  sink_.completes_flushes = true;
  step_writer();
  EXPECT_EQ(restart().batch_count, 3U);
  sink_.completes_flushes = false;
  writes_connections_ = true;
  step_writer();
  EXPECT_EQ(restart().batch_count, 3U);
  sink_.completes_flushes = true;
  writer_.step(0);
  EXPECT_EQ(restart().batch_count, 1U);
}

TEST_F(LogCheckpointTest, NoneIsWrittenAfterAResetOrWhileTheTrailHasAGap) {
  append_batches(2);
  sink_.has_gap = true;
  step_writer();
  EXPECT_EQ(restart().batch_count, 2U);
  sink_.has_gap = false;
  append_batches(1);
  writer_.step(0);
  ++log_id_;
  step_writer();
  EXPECT_EQ(restart().batch_count, 3U);
}

TEST_F(LogCheckpointTest, ADroppedConnectionRecordKeepsTheLogUntilTheNextSnapshot) {
  append_batches(2);
  connections_.add_batch({}, std::vector<nat::ConnectionEvent>(1));
  step_writer();
  append_batches(1);
  step_writer();
  EXPECT_EQ(restart().batch_count, 3U);
  write_snapshot();
  append_batches(2);
  step_writer();
  EXPECT_EQ(restart().batch_count, 0U);
}

TEST_F(LogCheckpointTest, NonePassesAPolicyThatNoSnapshotHas) {
  append_batches(2);
  step_writer();
  append_policy_batch();
  append_batches(3);
  step_writer();
  EXPECT_EQ(restart().batch_count, 5U);
  write_snapshot();
  append_batches(2);
  step_writer();
  EXPECT_EQ(restart().batch_count, 0U);
}

TEST_F(LogCheckpointTest, ATornEntryLeavesTheOneBeforeIt) {
  append_batches(2);
  step_writer();
  append_batches(3);
  step_writer();
  const std::filesystem::path path = get_path(recovery::kLogCheckpointName);
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_EQ(restart().batch_count, 3U);
}

TEST_F(LogCheckpointTest, ALogThatLacksItsBatchIsReadWhole) {
  append_batches(3);
  step_writer();
  const std::filesystem::path path = get_path(recovery::list_state_files(*files_).back().name);
  std::filesystem::resize_file(path, recovery::read_log_checkpoint(*files_).value().file_offset + 64);
  EXPECT_EQ(restart().batch_count, 2U);
  EXPECT_EQ(restart().position.batch, get_last_batch() - 1);
}

TEST_F(LogCheckpointTest, ItDoesNotApplyWithoutItsSnapshot) {
  const BatchIndex first_cut = get_last_batch();
  append_batches(2);
  write_snapshot();
  const std::filesystem::path increment_path = get_path(recovery::list_state_files(*files_).back().name);
  append_batches(2);
  step_writer();
  std::filesystem::remove(increment_path);
  EXPECT_EQ(restart().position.batch, first_cut);
}

TEST_F(LogCheckpointTest, ACopyOfTheDirectoryIsReadWhole) {
  append_batches(3);
  step_writer();
  std::filesystem::copy(directory_.get_path() / "state", directory_.get_path() / "copy");
  auto original = std::exchange(files_, recovery::open_directory(directory_.get_path() / "copy"));
  EXPECT_EQ(restart().batch_count, 3U);
  files_ = std::move(original);
}

}  // namespace
}  // namespace ftnat
