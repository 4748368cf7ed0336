// Drives the fetcher of node 1 and the bulk server of node 0, the primary, step by step.
#include <gtest/gtest.h>

#include <set>

#include "tests/replica/log_node.h"
#include "tests/replica/memory_bulk_network.h"
#include "tests/replica/stepped_replica.h"
#include "transfer/bulk_server.h"
#include "transfer/snapshot_fetcher.h"
#include "transfer/snapshot_probe.h"

namespace ftnat::replica {
namespace {

using Message = MemoryBulkNetwork::Message;
using group::StateStatus;

constexpr std::uint32_t kIncrementIntervalMs = 1000;
constexpr std::int64_t kTransferMs = 200;  // Enough for one transfer, or for a failure and its back-off.

// Another member of the machine holds the locks that are in held_names.
class FakeMachineLock final : public transfer::MachineLock {
 public:
  FakeMachineLock(std::set<std::string>& held_names, std::string_view name)
      : held_names_(held_names), name_(name) {}

  bool try_lock(MonotonicNs /*now_ns*/) override {
    is_holder_ = is_holder_ || held_names_.insert(name_).second;
    return is_holder_;
  }
  void unlock() override {
    if (std::exchange(is_holder_, false)) held_names_.erase(name_);
  }

 private:
  std::set<std::string>& held_names_;
  const std::string name_;
  bool is_holder_ = false;
};

class SnapshotTransferTest : public testing::Test {
 protected:
  explicit SnapshotTransferTest(std::size_t extra_stream_count = 0, bool has_budget = false)
      : extra_stream_count_(extra_stream_count),
        budget_(has_budget ? create_budget() : transfer::TransferBudget()) {
    config_.standby = config::Standby::kCold;
    config_.cold_snapshot_interval_ms = kIncrementIntervalMs;
    network_.on_reply = [this](Message& chunk) {
      if (const auto info = recovery::parse_snapshot_info(chunk)) base_batches_.push_back(info->base_batch);
      if (++chunk_count_ == corrupt_chunk_number_) chunk.back() ^= 1;
    };
    runner_.add_task(server_);
    for (transfer::SnapshotSender& sender : server_.get_senders()) {
      runner_.add_task(sender);
      for (Task& stream : sender.get_streams()) runner_.add_task(stream);
    }
    runner_.add_task(fetcher_);
    for (Task& stream : fetcher_.get_streams()) runner_.add_task(stream);
    runner_.add_task(replica_.follower.replay);
    runner_.add_task(replica_.follower.dispatcher);
    fetcher_.set_primary(0);
    for (int count = 0; count < 5; ++count) run_batch();
  }

  transfer::TransferBudget create_budget() {
    return {[this](std::string_view name) { return std::make_unique<FakeMachineLock>(held_locks_, name); },
            /*rate_bytes_per_s=*/250'000'000};
  }

  void run_primary_batch() {
    history_.run_batch();
    primary_.follower.state.demote(std::nullopt);
    primary_.store_batches(history_);
    primary_.step_follower();
    primary_.follower.state.request_promotion();
  }
  void run_batch() {
    run_primary_batch();
    replica_.store_batches(history_);
  }
  void request_state() {
    fetcher_.request_state(0, primary_.log.get_position().epoch,
                           replica_.follower.installer.try_reset(primary_.log.get_position()).value());
    run_batch();
  }

  // Runs until the primary has sent a few chunks of a snapshot, which has many more.
  void run_into_transfer() {
    const int end_count = chunk_count_ + 3;
    ASSERT_TRUE(
        runner_.run_until([&] { return chunk_count_ == end_count; }, kIncrementIntervalMs + kTransferMs));
  }
  bool run_until_status(StateStatus status, std::int64_t timeout_ms = kTransferMs) {
    return runner_.run_until([&] { return replica_.follower.state.get_status() == status; }, timeout_ms);
  }
  void check_replica_catches_up(std::int64_t timeout_ms = kTransferMs) {
    const auto is_current = [&] {
      return replica_.follower.state.get_applied_batch() == primary_.log.get_last_batch();
    };
    ASSERT_TRUE(runner_.run_until(is_current, timeout_ms));
    EXPECT_TRUE(run_until_status(StateStatus::kReady));
    EXPECT_EQ(replica_.rows.compute_digest(), history_.nat.get_state().compute_digest());
    EXPECT_EQ(replica_.follower.replay.get_replayed_record_count(), 0);
    EXPECT_TRUE(runner_.run_until([&] { return network_.channel_count == 0; }, 10));
  }
  void fetch_state() {
    request_state();
    check_replica_catches_up();
  }
  bool run_probe() {
    transfer::SnapshotProbe probe(network_, 1, [](NodeIndex) { return false; });
    const auto step_probe = [&] {
      probe.step(runner_.now_ns);
      return probe.is_finished();
    };
    EXPECT_TRUE(runner_.run_until(step_probe, 5100));
    return probe.can_fetch_snapshot();
  }

  const std::size_t extra_stream_count_;
  std::set<std::string> held_locks_;
  const transfer::TransferBudget budget_;
  std::vector<BatchIndex> base_batches_;  // Of each snapshot that the primary has begun to send.
  int chunk_count_ = 0;
  int corrupt_chunk_number_ = 0;
  BatchIndex required_batch_ = 0;
  std::vector<Message> other_requests_;
  TaskRunner runner_;
  MemoryBulkNetwork network_;
  SampleHistory history_;
  config::ReplicationConfig config_;
  SteppedReplica primary_{runner_, {.chunk_entry_count = 4}};
  RecordingAuditSink audit_sink_;
  SteppedReplica replica_{runner_,
                          {.standby = config::Standby::kCold, .audit_sink = &audit_sink_, .random_seed = 2}};
  transfer::BulkServer server_{
      network_,
      primary_.source,
      0,
      [this](auto, Bytes request) { other_requests_.emplace_back(request.begin(), request.end()); },
      extra_stream_count_,
      budget_};
  transfer::SnapshotFetcher fetcher_{config_,
                                     replica_.rows,
                                     replica_.log,
                                     replica_.follower,
                                     network_,
                                     runner_,
                                     {.self = 1,
                                      .get_required_batch = [this] { return required_batch_; },
                                      .staging_margin_bytes = 1 << 16,
                                      .extra_stream_count = extra_stream_count_,
                                      .min_bytes_for_streams = 0,
                                      .budget = budget_}};
};

TEST_F(SnapshotTransferTest, FetchesTheStateAndThenIncrementsAtTheInterval) {
  fetch_state();
  for (int round = 0; round < 3; ++round) {
    const BatchIndex held_batch = replica_.log.get_last_batch();
    run_batch();
    runner_.run_for(kIncrementIntervalMs - 100);
    EXPECT_EQ(replica_.follower.state.get_applied_batch(), held_batch);
    check_replica_catches_up();
    EXPECT_EQ(base_batches_.back(), held_batch);
  }
  EXPECT_EQ(base_batches_.size(), 4);
}

// The primary has one batch that a clean stop has held, and one more in its log. Neither is committed.
class UncommittedTailTransferTest : public SnapshotTransferTest {
 protected:
  void SetUp() override {
    nat::extract_events(append_uncommitted_batch(), tail_events_);
    primary_.follower.dispatcher.dispatch_to_end();
    nat::extract_events(append_uncommitted_batch(), tail_events_);
    fetcher_.request_state(0, primary_.log.get_position().epoch,
                           replica_.follower.installer.try_reset(primary_.log.get_position()).value());
    const log::BatchView cut = append_uncommitted_batch();
    nat::extract_events(cut, tail_events_);
    ASSERT_TRUE(replica_.log.append(cut));
  }
  log::BatchView append_uncommitted_batch() {
    const log::BatchView batch = history_.run_batch();
    primary_.follower.state.demote(std::nullopt);
    EXPECT_TRUE(primary_.log.append(batch));
    EXPECT_TRUE(primary_.follower.replay.replay_to_end());
    primary_.step_follower();
    primary_.follower.state.request_promotion();
    return batch;
  }
  void commit_replica_log() {
    replica_.store_batches(history_);
    runner_.run_for(20);
  }

  const BatchIndex first_batch_ = primary_.log.get_last_batch() + 1;
  std::vector<nat::NatEvent> tail_events_;
};

TEST_F(UncommittedTailTransferTest, TheReceiverRecordsTheTailOnceItCommits) {
  ASSERT_TRUE(run_until_status(StateStatus::kReady));
  runner_.run_for(20);
  EXPECT_TRUE(audit_sink_.batches.empty());
  commit_replica_log();
  EXPECT_EQ(audit_sink_.skipped_position.value_or(LogPosition()).batch + 1, first_batch_);
  EXPECT_EQ(audit_sink_.batches, (std::vector{first_batch_, first_batch_ + 1, first_batch_ + 2}));
  EXPECT_EQ(audit_sink_.event_count, tail_events_.size());
}

TEST_F(UncommittedTailTransferTest, TheEventsMayTakeSeveralChunks) {
  audit::AuditCursor& cursor = primary_.recorder.get_cursor();
  cursor.skip_to(primary_.log.find_position(first_batch_ - 1), /*is_from_disk=*/false);
  cursor.hold_batch({primary_.log.get_batch(first_batch_).get_header(), std::vector<nat::NatEvent>(1000)});
  ASSERT_TRUE(run_until_status(StateStatus::kReady));
  commit_replica_log();
  EXPECT_GE(audit_sink_.event_count, 1000U);
}

TEST_F(UncommittedTailTransferTest, AReceiverThatHasRecordedALaterBatchIgnoresTheTail) {
  replica_.store_batches(history_);
  replica_.step_follower();
  ASSERT_TRUE(run_until_status(StateStatus::kReady));
  append_uncommitted_batch();
  commit_replica_log();
  EXPECT_EQ(audit_sink_.batches, (std::vector{first_batch_ + 2, first_batch_ + 3}));
}

TEST_F(SnapshotTransferTest, FetchesAnIncrementAtOnceIfTheDiskRequiresOne) {
  fetch_state();
  run_batch();
  required_batch_ = replica_.log.get_last_batch();
  check_replica_catches_up();
}

TEST_F(SnapshotTransferTest, FetchesNoIncrementWhileItFollowsNoOtherNode) {
  fetch_state();
  run_batch();
  fetcher_.forget_primary();
  runner_.run_for(std::int64_t{2} * kIncrementIntervalMs);
  EXPECT_EQ(base_batches_.size(), 1);
  fetcher_.set_primary(0);
  check_replica_catches_up();
}

TEST_F(SnapshotTransferTest, ASnapshotHasTheRowsOfItsCutAlthoughThePrimaryContinues) {
  request_state();
  const auto digest = history_.nat.get_state().compute_digest();
  run_into_transfer();
  for (int count = 0; count < 5; ++count) run_batch();
  ASSERT_TRUE(run_until_status(StateStatus::kReady));
  EXPECT_EQ(replica_.rows.compute_digest(), digest);
}

TEST_F(SnapshotTransferTest, KeepalivesBridgeTheWaitForARunningInput) {
  primary_.has_running_input = true;
  request_state();
  runner_.run_for(6000);
  EXPECT_EQ(chunk_count_, 0);
  primary_.has_running_input = false;
  check_replica_catches_up();
}

TEST_F(SnapshotTransferTest, BothEndsTimeOutAfterTwoSecondsWithoutProgress) {
  request_state();
  run_into_transfer();
  network_.is_partitioned = true;
  runner_.run_for(1990);
  EXPECT_EQ(network_.channel_count, 2);
  EXPECT_TRUE(run_until_status(StateStatus::kMissing));
  EXPECT_EQ(network_.channel_count, 0);
  network_.is_partitioned = false;
  fetch_state();
}

TEST_F(SnapshotTransferTest, ShorterStallsDoNotAddUp) {
  request_state();
  for (int stall = 0; stall < 2; ++stall) {
    run_into_transfer();
    network_.is_partitioned = true;
    runner_.run_for(1900);
    network_.is_partitioned = false;
  }
  check_replica_catches_up();
}

TEST_F(SnapshotTransferTest, AConnectionResetFailsTheFetch) {
  request_state();
  run_into_transfer();
  network_.reset_channels();
  EXPECT_TRUE(run_until_status(StateStatus::kMissing));
  fetch_state();
}

TEST_F(SnapshotTransferTest, ALogResetReplacesTheRunningFetch) {
  request_state();
  run_into_transfer();
  fetch_state();
  run_batch();
  run_into_transfer();  // Of an increment.
  fetch_state();
}

TEST_F(SnapshotTransferTest, AFetchThatReplacesAnotherStartsWithoutABackOff) {
  request_state();
  run_into_transfer();
  request_state();
  EXPECT_TRUE(runner_.run_until([&] { return base_batches_.size() == 2; }, 25));
}

TEST_F(SnapshotTransferTest, ALogResetOfTheSenderFailsTheFetch) {
  request_state();
  run_into_transfer();
  primary_.follower.state.demote(std::nullopt);
  ASSERT_TRUE(primary_.follower.installer.try_reset(primary_.log.get_position()));
  EXPECT_TRUE(run_until_status(StateStatus::kMissing));
}

TEST_F(SnapshotTransferTest, ACorruptChunkFailsTheFetch) {
  corrupt_chunk_number_ = 3;
  request_state();
  EXPECT_TRUE(run_until_status(StateStatus::kMissing));
  fetch_state();
}

TEST_F(SnapshotTransferTest, ACorruptIncrementLeavesTheStateAndIsFetchedAgain) {
  fetch_state();
  const auto digest = replica_.rows.compute_digest();
  corrupt_chunk_number_ = chunk_count_ + 3;
  run_batch();
  run_into_transfer();
  runner_.run_for(40);
  EXPECT_EQ(replica_.follower.state.get_status(), StateStatus::kReady);
  EXPECT_EQ(replica_.rows.compute_digest(), digest);
  check_replica_catches_up();
  EXPECT_EQ(base_batches_.size(), 3);
}

TEST_F(SnapshotTransferTest, WaitsTwoSecondsForTheLogToReachTheCut) {
  request_state();
  run_primary_batch();
  EXPECT_FALSE(run_until_status(StateStatus::kReady, 1900));
  replica_.store_batches(history_);
  check_replica_catches_up();
  request_state();
  run_primary_batch();
  EXPECT_TRUE(run_until_status(StateStatus::kMissing, 2000 + kTransferMs));
}

TEST_F(SnapshotTransferTest, ARequestCancelsAbandonedTransfers) {
  std::array<std::unique_ptr<group::BulkChannel>, 3> abandoned_channels;
  for (auto& channel : abandoned_channels) {
    channel = network_.open_bulk_channel(0);
    channel->try_send(get_object_bytes(transfer::SnapshotRequest{.receiver = 1}));
    runner_.run_for(100);
  }
  request_state();
  EXPECT_TRUE(run_until_status(StateStatus::kReady, kTransferMs));
  abandoned_channels = {};
  check_replica_catches_up();
}

TEST_F(SnapshotTransferTest, OnlyAPrimaryAnswersAProbe) {
  EXPECT_TRUE(run_probe());
  primary_.follower.state.demote(std::nullopt);
  EXPECT_FALSE(run_probe());
}

TEST_F(SnapshotTransferTest, AProbeDoesNotWaitForAStartingPeer) {
  bool is_starting = false;
  transfer::SnapshotProbe probe(network_, 1, [&](NodeIndex) { return is_starting; });
  probe.step(runner_.now_ns);
  ASSERT_FALSE(probe.is_finished());  // No task of the peer has run.
  is_starting = true;
  probe.step(runner_.now_ns);
  EXPECT_TRUE(probe.is_finished());
  EXPECT_FALSE(probe.can_fetch_snapshot());
}

TEST_F(SnapshotTransferTest, TheServerClosesInvalidRequestsAndForwardsThoseOfAnotherKind) {
  const auto encode_request = [](const transfer::SnapshotRequest& request) {
    const Bytes bytes = get_object_bytes(request);
    return Message(bytes.begin(), bytes.end());
  };
  const Message other_request{transfer::kSnapshotChannelTag + 1, 7};
  for (const Message& request : {Message(), Message{transfer::kSnapshotChannelTag},
                                 encode_request({.receiver = 0}), encode_request({.receiver = kGroupSize}),
                                 encode_request({.version = 0, .receiver = 1}), other_request}) {
    const auto channel = network_.open_bulk_channel(0);
    channel->try_send(request);
    runner_.run_for(20);
    EXPECT_THROW(channel->try_receive(), std::runtime_error);
  }
  EXPECT_EQ(other_requests_, std::vector<Message>{other_request});

  const auto silent_channel = network_.open_bulk_channel(0);
  runner_.run_for(2020);
  EXPECT_THROW(silent_channel->try_receive(), std::runtime_error);
}

TEST_F(SnapshotTransferTest, FetchesAnIncrementAtOnceAfterAReload) {
  fetch_state();
  nat::NatSettings settings = history_.nat.get_state().get_policy().get_settings();
  settings.firewall_rules.push_back({.destinations = {{{0x0A000000}, 8}}});
  history_.nat.reload(settings);
  for (int count = 0; count < 2; ++count) run_batch();
  check_replica_catches_up();
  EXPECT_FALSE(replica_.follower.replay.has_pending_policy());
}

TEST_F(SnapshotTransferTest, AFetchThatOutlastsTheLogContinuesWithIncrements) {
  request_state();
  std::vector<BatchIndex> expected_bases{0};
  for (int round = 0; round < 2; ++round) {
    expected_bases.push_back(primary_.log.get_last_batch());
    ASSERT_TRUE(runner_.run_until([&] { return std::ssize(base_batches_) > round; }, kTransferMs));
    for (int count = 0; count < 5; ++count) run_primary_batch();
    request_state();
  }
  check_replica_catches_up();
  EXPECT_EQ(base_batches_, expected_bases);
}

TEST_F(SnapshotTransferTest, AFetchThatFillsTheLogEndsWithAnIncrementInANewOne) {
  request_state();
  const BatchIndex cut = primary_.log.get_last_batch();
  ASSERT_TRUE(replica_.log.reserve(replica_.log.get_capacity_bytes()).empty());
  ASSERT_TRUE(run_until_status(StateStatus::kMissing));
  fetch_state();
  EXPECT_EQ(base_batches_, (std::vector<BatchIndex>{0, cut}));
}

TEST_F(SnapshotTransferTest, AFetchGivesUpOnADeposedSourceThatIsSilent) {
  request_state();
  run_into_transfer();
  network_.is_partitioned = true;
  fetcher_.set_primary(2);
  EXPECT_FALSE(run_until_status(StateStatus::kMissing, 490));
  EXPECT_TRUE(run_until_status(StateStatus::kMissing, 20));
}

TEST_F(SnapshotTransferTest, ReportsAStallOfTheAcceptorOrOfOneSender) {
  constexpr MonotonicNs kTimeoutNs = kSecondNs;
  const auto find_stall = [&](bool runs_acceptor, std::size_t running_sender_count) {
    std::string_view stall;
    for (int count = 0; count < 1100; ++count, runner_.now_ns += kMillisecondNs) {
      if (runs_acceptor) network_.accept_step_count.add();
      server_.step(runner_.now_ns);
      for (Task& sender : server_.get_senders().first(running_sender_count))
        EXPECT_LT(sender.step(runner_.now_ns), runner_.now_ns + kTimeoutNs);
      stall = server_.find_stall(runner_.now_ns, kTimeoutNs);
    }
    return stall;
  };
  EXPECT_EQ(find_stall(false, 2), "the peer-accept thread is stalled");
  EXPECT_EQ(find_stall(true, 1), "the bulk thread is stalled");
  EXPECT_EQ(find_stall(true, 2), "");
}

// Connection 0 is the first channel of the first fetch, and the next three are its extra streams.
class ExtraStreamTest : public SnapshotTransferTest {
 protected:
  static constexpr std::size_t kExtraStreamCount = 3;

  ExtraStreamTest() : SnapshotTransferTest(kExtraStreamCount) {
    network_.on_open = [this] { server_.wake(); };
    for (int count = 0; count < 20; ++count) run_batch();
  }

  void run_into_streams() {
    request_state();
    ASSERT_TRUE(runner_.run_until(
        [&] {
          return network_.get_connection_count() > kExtraStreamCount &&
                 network_.get_connection(kExtraStreamCount).reply_count != 0;
        },
        kTransferMs));
  }
};

TEST_F(ExtraStreamTest, EveryStreamCarriesRowsWithinTheWindowOfOne) {
  fetch_state();
  ASSERT_EQ(network_.get_connection_count(), 1 + kExtraStreamCount);
  for (std::size_t index = 0; index <= kExtraStreamCount; ++index) {
    EXPECT_GT(network_.get_connection(index).reply_count, 2);
    EXPECT_EQ(network_.get_connection(index).share, 0.25);
  }
}

TEST_F(ExtraStreamTest, WaitsForAStreamThatIsLate) {
  run_into_streams();
  network_.get_connection(1).is_stalled = true;
  EXPECT_FALSE(run_until_status(StateStatus::kReady, 1900));
  network_.get_connection(1).is_stalled = false;
  check_replica_catches_up();
  EXPECT_EQ(base_batches_.size(), 1);
}

TEST_F(ExtraStreamTest, AStalledStreamFailsTheFetchAndTheNextHasOneStream) {
  run_into_streams();
  network_.get_connection(1).is_stalled = true;
  ASSERT_TRUE(run_until_status(StateStatus::kMissing, 2000 + kTransferMs));
  fetch_state();
  EXPECT_EQ(network_.get_connection_count(), 2 + kExtraStreamCount);
  fetch_state();
  EXPECT_EQ(network_.get_connection_count(), 3 + 2 * kExtraStreamCount);
}

TEST_F(ExtraStreamTest, ALostChunkFailsTheFetch) {
  run_into_streams();
  network_.get_connection(2).is_stalled = true;
  runner_.run_for(2);
  ASSERT_FALSE(network_.get_connection(2).queues[1].empty());
  network_.get_connection(2) = {.is_closed = true};
  ASSERT_TRUE(run_until_status(StateStatus::kMissing));
  fetch_state();
}

TEST_F(ExtraStreamTest, ACorruptOrRepeatedChunkFailsTheFetch) {
  for (const bool is_repeated : {false, true}) {
    const std::size_t index = network_.get_connection_count() + 1;
    request_state();
    ASSERT_TRUE(runner_.run_until([&] { return network_.get_connection_count() > index; }, kTransferMs));
    network_.get_connection(index).is_stalled = true;
    std::deque<Message>& queue = network_.get_connection(index).queues[1];
    ASSERT_TRUE(runner_.run_until([&] { return !queue.empty(); }, kTransferMs));
    if (is_repeated) queue.push_back(queue.front());
    if (!is_repeated) queue.front().back() ^= 1;
    network_.get_connection(index).is_stalled = false;
    ASSERT_TRUE(run_until_status(StateStatus::kMissing));
  }
  fetch_state();
}

// As one of release 0.5.0 does.
TEST_F(ExtraStreamTest, ASenderMayCloseTheStreams) {
  network_.max_connection_count = 1;
  fetch_state();
  EXPECT_EQ(network_.get_connection_count(), 1 + kExtraStreamCount);
  EXPECT_EQ(network_.get_connection(0).share, 1);
  EXPECT_EQ(base_batches_.size(), 1);
}

TEST_F(ExtraStreamTest, AStreamOfAnotherSnapshotGetsNoChunk) {
  request_state();
  ASSERT_TRUE(runner_.run_until([&] { return chunk_count_ != 0; }, kTransferMs));
  network_.get_connection(0).is_stalled = true;
  const auto channel = network_.open_bulk_channel(0);
  ASSERT_TRUE(
      channel->try_send(get_object_bytes(transfer::StreamRequest{.receiver = 1, .start_checksum = 1})));
  runner_.run_for(5);
  EXPECT_THROW(channel->try_receive(), std::runtime_error);
  network_.get_connection(0).is_stalled = false;
  EXPECT_TRUE(run_until_status(StateStatus::kReady));
}

TEST_F(ExtraStreamTest, AFetchThatOutlastsTheLogContinuesWithAnIncrement) {
  run_into_streams();
  const BatchIndex cut = primary_.log.get_last_batch();
  for (int count = 0; count < 5; ++count) run_primary_batch();
  request_state();
  check_replica_catches_up();
  EXPECT_EQ(base_batches_, (std::vector<BatchIndex>{0, cut}));
}

class TransferBudgetTest : public SnapshotTransferTest {
 protected:
  TransferBudgetTest() : SnapshotTransferTest(0, /*has_budget=*/true) {}

  void run_with_commits(int duration_ms) {
    constexpr int kCommitIntervalMs = 400;
    for (int time_ms = 0; time_ms < duration_ms; time_ms += kCommitIntervalMs) {
      runner_.run_for(kCommitIntervalMs);
      run_batch();
    }
  }
};

// The parameter is the name of the lock that another member has.
class BusyMachineTest : public TransferBudgetTest, public testing::WithParamInterface<const char*> {};

TEST_P(BusyMachineTest, AFetchWaitsForTheOtherMembersTransfer) {
  held_locks_ = {GetParam()};
  request_state();
  run_with_commits(6000);
  EXPECT_EQ(chunk_count_, 0);
  held_locks_.erase(GetParam());
  run_into_transfer();
  EXPECT_EQ(held_locks_, (std::set<std::string>{"fetch", "send"}));
  check_replica_catches_up();
  EXPECT_EQ(base_batches_.size(), 1);
  EXPECT_TRUE(held_locks_.empty());
}

TEST_P(BusyMachineTest, AFetchDoesNotWaitWhileItsGroupCommitsNothing) {
  held_locks_ = {GetParam()};
  request_state();
  check_replica_catches_up(500 + kTransferMs);
  EXPECT_EQ(held_locks_, std::set<std::string>{GetParam()});
}

TEST_P(BusyMachineTest, AProbeAndAnIncrementDoNotWait) {
  fetch_state();
  held_locks_ = {GetParam()};
  required_batch_ = primary_.log.get_last_batch() + 1;
  run_batch();
  check_replica_catches_up();
  const MonotonicNs start_ns = runner_.now_ns;
  EXPECT_TRUE(run_probe());
  EXPECT_LT(runner_.now_ns - start_ns, kTransferMs * kMillisecondNs);
}

INSTANTIATE_TEST_SUITE_P(Locks, BusyMachineTest, testing::Values("fetch", "send"));

TEST_F(TransferBudgetTest, AWaitingFetchFollowsALogReset) {
  held_locks_ = {"fetch"};
  request_state();
  run_with_commits(800);
  request_state();
  held_locks_.clear();
  check_replica_catches_up();
  EXPECT_EQ(base_batches_.size(), 1);
}

TEST_F(TransferBudgetTest, AFetchTakesNoLockWhileAWorkerIsStalled) {
  replica_.rows.worker_gate.run_burst(0, [this] {
    request_state();
    run_with_commits(4000);
    EXPECT_TRUE(held_locks_.empty());
  });
  check_replica_catches_up();
}

TEST_F(TransferBudgetTest, AFailedFetchReleasesBothLocks) {
  request_state();
  run_into_transfer();
  network_.reset_channels();
  ASSERT_TRUE(run_until_status(StateStatus::kMissing));
  EXPECT_TRUE(held_locks_.empty());
}

TEST_F(TransferBudgetTest, ATransferKeepsTheLockOnlyAtATenthOfTheRate) {
  for (const std::uint64_t rate_bytes_per_s : {25'000'000, 12'500'000}) {
    transfer::TransferPermit permit(budget_, "other");
    ASSERT_TRUE(permit.try_acquire(1, 0));
    permit.renew(0, 60 * kSecondNs);  // The sender has waited for its own lock.
    for (int second = 0; second < 10; ++second) {
      EXPECT_EQ(held_locks_.size(), rate_bytes_per_s == 25'000'000 || second <= 6 ? 1 : 0) << second;
      permit.renew(rate_bytes_per_s, (60 + second) * kSecondNs);
    }
    permit.release();
  }
}

}  // namespace
}  // namespace ftnat::replica
