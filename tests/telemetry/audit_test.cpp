#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "telemetry/audit_lookup.h"
#include "telemetry/audit_retention.h"
#include "telemetry/audit_trail.h"
#include "tests/base/test_support.h"

namespace ftnat {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr std::int64_t kStartMs = 1'700'000'000'000;
constexpr std::int64_t kDayMs = 86'400'000;
constexpr std::uint32_t kBlockCount = 40;
constexpr std::uint32_t kNoSubscriber = 0;

Endpoint get_block_endpoint(std::uint32_t block) {
  return {{0xCB007100 + block / 4}, static_cast<std::uint16_t>(1024 + block % 4 * 64)};
}

// Serves a request from a directory at once, and queues the replies.
class DirectoryChannel : public BulkChannel {
 public:
  explicit DirectoryChannel(std::filesystem::path directory) : directory_(std::move(directory)) {}
  void send(Bytes message) override {
    if (std::exchange(has_request_, true)) {
      replies_.emplace_back(message.begin(), message.end());
    } else {
      serve_audit_records(*this, directory_, message);
    }
  }
  Bytes receive() override { return replies_.at(next_reply_++); }

 private:
  std::filesystem::path directory_;
  bool has_request_ = false;
  std::vector<std::vector<std::uint8_t>> replies_;
  std::size_t next_reply_ = 0;
};

// A committed log with one batch a second, and the holder of every block after each batch.
class AuditTest : public testing::Test {
 protected:
  struct Batch {
    BatchHeader header;
    std::vector<NatEvent> events;
    std::vector<std::uint32_t> holders;
  };

  // Releases each block of `changes` and gives it to its new subscriber, if any.
  void add_batch(const std::vector<std::pair<std::uint32_t, std::uint32_t>>& changes = {}) {
    Batch batch{.header = log_.back().header, .holders = log_.back().holders};
    batch.header.position = {epoch_, log_.size()};
    batch.header.group_time_ms = group_time_ms_ += 1000;
    batch.header.wall_time_ms = kStartMs + group_time_ms_ + clock_offset_ms_;
    for (const auto& [block, subscriber] : changes) {
      const auto add_event = [&, endpoint = get_block_endpoint(block)](NatEventKind kind,
                                                                       std::uint32_t holder) {
        const std::uint16_t last_port = endpoint.port + 63;
        if (holder == kNoSubscriber) return;
        batch.events.push_back(
            {batch.header.wall_time_ms, {holder}, endpoint.address, endpoint.port, last_port, kind});
      };
      add_event(NatEventKind::kPortsReleased, std::exchange(batch.holders[block], subscriber));
      add_event(NatEventKind::kPortsAllocated, subscriber);
    }
    log_.push_back(batch);
  }

  void add_random_batches(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      if (random_() % 50 == 0) ++epoch_;
      std::vector<std::pair<std::uint32_t, std::uint32_t>> changes(random_() % 4);
      // The product makes the high blocks change rarely.
      for (auto& change : changes) change = {random_() % 7 * (random_() % 7), random_() % 5};
      add_batch(changes);
    }
  }

  [[nodiscard]] AuditOptions make_options(const std::string& node) const {
    return {
        .directory = directory_.get_path() / node, .retention_ms = 10'000 * kDayMs, .flush_interval_ms = 1};
  }

  void append_batches(AuditTrail& trail, std::size_t first, std::size_t last) const {
    trail.skip_to(log_[first - 1].header.position);
    for (std::size_t index = first; index <= last; ++index)
      trail.append(log_[index].header, log_[index].events);
  }

  // One run of a node that is given the batches from `first` to `last`.
  void record_batches(const std::string& node, std::size_t first, std::size_t last) const {
    AuditTrail trail(make_options(node));
    append_batches(trail, first, last);
  }

  void backfill(const std::string& node, const std::string& peer) const {
    DirectoryChannel channel(make_options(peer).directory);
    fetch_audit_records(channel, make_options(node).directory, log_.back().header.position);
  }

  [[nodiscard]] LookupResult look_up(const std::string& node, std::uint32_t block,
                                     std::int64_t time_ms) const {
    const Endpoint endpoint = get_block_endpoint(block);
    return look_up_port(make_options(node).directory,
                        {{endpoint.address, static_cast<std::uint16_t>(endpoint.port + time_ms % 64)},
                         Protocol::kTcp,
                         {time_ms, time_ms}});
  }

  static std::uint32_t get_holder(const LookupResult& result) {
    return result.holdings.empty() ? kNoSubscriber : result.holdings[0].allocation.inside_address.value;
  }

  // Expects that every certain answer is right. Returns the count of uncertain ones.
  std::size_t check_lookups(const std::string& node, std::size_t first_batch = 1) {
    std::size_t uncertain_count = 0;
    for (int sample = 0; sample < 300; ++sample) {
      const Batch& batch = log_[first_batch + random_() % (log_.size() - first_batch - 1)];
      const std::uint32_t block = random_() % kBlockCount;
      const LookupResult result = look_up(node, block, batch.header.wall_time_ms + 1 + random_() % 998);
      uncertain_count += result.warnings.empty() ? 0 : 1;
      if (!result.warnings.empty()) continue;
      EXPECT_EQ(get_holder(result), batch.holders[block])
          << "block " << block << ", batch " << batch.header.position.batch;
    }
    return uncertain_count;
  }

  TemporaryDirectory directory_;
  std::mt19937 random_{1};
  std::vector<Batch> log_{{.holders = std::vector<std::uint32_t>(kBlockCount)}};
  Epoch epoch_ = 1;
  std::int64_t group_time_ms_ = 0;
  std::int64_t clock_offset_ms_ = 0;
};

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
  trail.flush();
  EXPECT_TRUE(wait_until([&] {
    return compute_coverage(read_audit_directory(options.directory, kNoAddresses)).get_end() ==
           log_.back().header.position;
  }));
}

TEST_F(AuditTest, TrailBackfillsSkippedAndDroppedBatchesByItself) {
  add_random_batches(300);
  record_batches("peer", 1, 300);
  AuditOptions options = make_options("a");
  options.peers = {1};
  options.open_channel = [&](NodeIndex) {
    return std::make_unique<DirectoryChannel>(make_options("peer").directory);
  };
  options.max_queued_record_count = 3;
  AuditTrail trail(options);
  append_batches(trail, 200, 300);
  EXPECT_GT(trail.get_statistics().dropped_record_count.get(), 0U);
  ASSERT_TRUE(wait_until([&] {
    const AuditCoverage coverage = compute_coverage(read_audit_directory(options.directory, kNoAddresses));
    return coverage.get_end() == log_.back().header.position && coverage.find_gaps().empty();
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
  EXPECT_FALSE(trail.is_backfill_pending());
  append_batches(trail, 200, 300);
  ASSERT_TRUE(wait_until([&, end_count = attempt_count + 3] { return attempt_count >= end_count; }));
  EXPECT_TRUE(trail.is_backfill_pending());
  is_peer_reachable = true;
  ASSERT_TRUE(wait_until([&] { return !trail.is_backfill_pending(); }));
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
  DirectoryChannel channel(make_options("peer").directory);
  EXPECT_EQ(fetch_audit_records(channel, make_options("a").directory, {}), 0U);
}

TEST_F(AuditTest, FailedWritesAreRetried) {
  add_random_batches(100);
  std::ofstream(make_options("a").directory) << "not a directory";
  {
    AuditTrail trail(make_options("a"));
    append_batches(trail, 1, 100);
    ASSERT_TRUE(wait_until([&] { return trail.get_statistics().write_error_count.get() > 0; }));
    std::filesystem::remove(make_options("a").directory);
    ASSERT_TRUE(wait_until([&] { return trail.get_statistics().written_record_count.get() > 0; }));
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
  // The wall clock is far ahead, so the group clock alone keeps the last 100 s.
  for (int pass = 0; pass < 10; ++pass) apply_audit_retention(directory, 100'000, kStartMs + 1000 * kDayMs);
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
    EXPECT_THAT(result.warnings, testing::IsEmpty());
  }
}

TEST_F(AuditTest, ClockStepsGiveNoSilentWrongAnswer) {
  // The clock is wrong on one side of a step, with or without a takeover. The queries use the true time.
  int case_index = 0;
  for (const auto& [before_ms, after_ms] : {std::pair(0, 30'000), {0, -30'000}, {30'000, 0}, {-30'000, 0}}) {
    for (const Epoch epoch_step : {0, 1}) {
      log_.resize(1);
      group_time_ms_ = 0;
      clock_offset_ms_ = before_ms;
      add_random_batches(100);
      epoch_ += epoch_step;
      clock_offset_ms_ = after_ms;
      add_random_batches(100);
      const std::string node = std::to_string(case_index++);
      record_batches(node, 1, 200);
      for (Batch& batch : log_) batch.header.wall_time_ms = kStartMs + batch.header.group_time_ms;
      EXPECT_THAT(check_lookups(node), testing::AllOf(testing::Gt(0U), testing::Lt(250U))) << node;
    }
  }
}

TEST_F(AuditTest, NewGroupDoesNotMixWithArchivedGroup) {
  add_batch({{0, 1}, {1, 1}});
  add_batch();
  record_batches("a", 1, 2);
  archive_audit_files(make_options("a").directory);
  log_.resize(1);
  add_batch({{0, 2}});
  add_batch();
  record_batches("a", 1, 2);
  EXPECT_EQ(get_holder(look_up("a", 0, kStartMs + 1500)), 1U);
  EXPECT_EQ(get_holder(look_up("a", 0, kStartMs + 3500)), 2U);
  EXPECT_EQ(get_holder(look_up("a", 1, kStartMs + 3500)), kNoSubscriber);
}

TEST_F(AuditTest, StaticMappingTakesPrecedenceForItsProtocol) {
  add_batch({{0, 1}});
  const Endpoint endpoint = get_block_endpoint(0);
  log_.back().events.push_back({kStartMs,
                                {2},
                                endpoint.address,
                                endpoint.port,
                                endpoint.port,
                                NatEventKind::kPortsAllocated,
                                Protocol::kUdp});
  record_batches("a", 1, 1);
  const auto look_up_protocol = [&](Protocol protocol) {
    return look_up_port(make_options("a").directory,
                        {endpoint, protocol, {kStartMs + 1000, kStartMs + 1000}});
  };
  EXPECT_EQ(get_holder(look_up_protocol(Protocol::kTcp)), 1U);
  EXPECT_EQ(get_holder(look_up_protocol(Protocol::kUdp)), 2U);
  EXPECT_THAT(look_up_protocol(Protocol::kNone).warnings, Contains(HasSubstr("several subscribers")));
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

}  // namespace
}  // namespace ftnat
