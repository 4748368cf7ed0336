// An event stays due until the collector's TCP has acknowledged it.
#include <gtest/gtest-spi.h>
#include <sys/socket.h>

#include <fstream>

#include "audit/event_exporter.h"
#include "audit/syslog_encoder.h"
#include "audit/trail_export.h"
#include "base/files.h"
#include "tests/audit/audit_fixture.h"
#include "tests/base/free_port.h"
#include "tests/base/manual_clock.h"
#include "tests/base/small_disk.h"

namespace ftnat::audit {
namespace {

std::vector<nat::NatEvent> make_allocations(std::size_t count) {
  return {count, nat::NatEvent{kStartMs, {0x64400001}, {0xCB007101}, 1024, 1087}};
}

std::size_t count_due_events(const ExportQueue& queue) {
  return queue.copy_due_batches(SIZE_MAX).events.size();
}

// Returns the events.
std::vector<QueuedEvent> acknowledge_due_batches(ExportQueue& queue) {
  ExportBatches due = queue.copy_due_batches(SIZE_MAX);
  queue.mark_sent(due.batches);
  return std::move(due.events);
}

TEST(BatchSet, AgreesWithASetOfPositions) {
  std::mt19937 random(1);
  BatchSet batches;
  std::set<LogPosition> expected;
  for (int step = 0; step < 2000; ++step) {
    const BatchIndex first{random() % 40};
    const BatchRange range{Epoch{random() % 2}, first, first + random() % 8};
    const bool is_added = random() % 2 == 0;
    is_added ? batches.add_range(range) : batches.remove_range(range);
    BatchSet rebuilt;
    for (std::uint64_t index = 0; index < 100; ++index) {
      const LogPosition position{Epoch{index / 50}, BatchIndex{index % 50}};
      if (position.epoch == range.branch_id && position.batch >= range.first && position.batch <= range.last)
        is_added ? void(expected.insert(position)) : void(expected.erase(position));
      ASSERT_EQ(batches.contains(position), expected.contains(position));
      if (expected.contains(position)) rebuilt.add_range({position.epoch, position.batch, position.batch});
    }
    ASSERT_EQ(batches, rebuilt);
  }
}

TEST(ExportQueue, ANewConnectionRepeatsWhatWasAcknowledgedInTheLast60Seconds) {
  ExportStatistics statistics;
  ExportQueue primary(statistics, false);
  ExportQueue replica(statistics, false);
  const auto append_batch = [&](BatchIndex batch, std::size_t count) {
    for (ExportQueue* queue : {&primary, &replica})
      queue->append_batch({1, batch}, make_allocations(count), {});
  };
  MonotonicNs now_ns = 0;
  const auto advance_time = [&](int duration_s) {
    for (int count = 0; count < duration_s; ++count) primary.settle_batches(now_ns += kSecondNs);
    replica.merge_progress(primary.get_progress());
  };
  append_batch(1, 1);
  advance_time(1000);
  EXPECT_EQ(count_due_events(replica), 1U);
  EXPECT_EQ(acknowledge_due_batches(primary).size(), 1U);
  advance_time(2);
  append_batch(2, 10);
  acknowledge_due_batches(primary);
  append_batch(3, 100);
  advance_time(60);
  EXPECT_EQ(count_due_events(primary), 100U);
  EXPECT_EQ(count_due_events(replica), 110U);
  primary.reset_connection();
  advance_time(1000);
  EXPECT_EQ(count_due_events(primary), 110U);
}

TEST(ExportQueue, ABatchStaysDueWhileTheCollectorKeepsCrashing) {
  ExportStatistics statistics;
  ExportQueue queue(statistics, false);
  queue.append_batch({1, 1}, make_allocations(1), {});
  MonotonicNs now_ns = 0;
  for (int crash_count = 0; crash_count < 100; ++crash_count) {
    ASSERT_EQ(acknowledge_due_batches(queue).size(), 1U) << "after " << crash_count << " crashes";
    for (int age_s = 0; age_s <= 45; ++age_s) queue.settle_batches(now_ns += kSecondNs);
    queue.reset_connection();
  }
  // The next process hangs. That an earlier one has read the batch does not count.
  queue.mark_sent(queue.copy_due_batches(SIZE_MAX).batches, /*is_read=*/false);
  for (int age_s = 0; age_s <= 100; ++age_s) queue.settle_batches(now_ns += kSecondNs);
  EXPECT_FALSE(queue.get_progress().settled.contains({1, 1}));
}

// One event is due, and the test acts as the collector. The clock stands still while a segment is in flight.
class CollectorSenderTest : public testing::Test {
 protected:
  // The collector's end.
  struct Connection {
    FileDescriptor socket;
    MonotonicNs open_ns = 0;
  };

  // Each message takes send_time_ns_, as if the collector's buffer were full.
  struct TimedEncoder final : EventEncoder {
    explicit TimedEncoder(CollectorSenderTest& fixture) : test(fixture) {}
    void encode_events(std::span<const ExportedEvent> events, const MessageSink& send_message) override {
      test.clock_.now_ns += test.send_time_ns_;
      encoder.encode_events(events, send_message);
    }

    CollectorSenderTest& test;
    SyslogEncoder encoder{config::ExportTransport::kTcp};
  };

  CollectorSenderTest() {
    listen(listener_.get(), 64);
    queue_.append_batch({1, 1}, make_allocations(1), {});
    sender_.set_primary(true);
  }

  // Steps the sender without advancing the clock.
  void step_until(const std::function<bool()>& condition) {
    const auto step = [&] {
      sender_.run_step();
      return condition();
    };
    EXPECT_TRUE(wait_until(step));
  }
  Connection accept_connection() {
    FileDescriptor socket;
    step_until(
        [&] { return (socket = FileDescriptor(accept(listener_.get(), nullptr, nullptr))).is_open(); });
    return {std::move(socket), clock_.now_ns};
  }
  void advance_time(int duration_s) {
    for (int count = 0; count < duration_s; ++count) {
      clock_.now_ns += kSecondNs;
      sender_.run_step();
    }
  }
  // Returns false if the connection reaches max_age_s first.
  bool advance_until_shutdown(const Connection& connection, int max_age_s = 10'000) {
    while (!sender_.is_closing() && clock_.now_ns - connection.open_ns < max_age_s * kSecondNs)
      advance_time(1);
    return sender_.is_closing();
  }
  // These return once the sender has noticed.
  void read_and_close(Connection connection) {
    std::string data(1 << 16, '\0');
    recv(connection.socket.get(), data.data(), data.size(), MSG_DONTWAIT);
    close_connection(std::move(connection));
  }
  // As Python's socketserver does: a FIN, although data is unread.
  void shut_down_unread(Connection connection) {
    shutdown(connection.socket.get(), SHUT_WR);
    close_connection(std::move(connection));
  }
  // With unread data this is a RST, as from a restarted host.
  void close_connection(Connection connection) {
    connection.socket = {};
    step_until([&, was_closing = sender_.is_closing(), error_count = statistics_.error_count.load()] {
      return was_closing ? !sender_.is_closing() : statistics_.error_count > error_count;
    });
  }
  // Skips the connections that the sender opened and abandoned before a failure.
  Connection accept_after_failure() {
    while (FileDescriptor(accept(listener_.get(), nullptr, nullptr)).is_open()) continue;
    return accept_connection();
  }
  [[nodiscard]] bool is_settled() const { return queue_.get_progress().settled.contains({1, 1}); }

  Endpoint address_ = resolve_endpoint(find_free_address()).value();
  FileDescriptor listener_ = create_bound_socket(SOCK_STREAM, address_);
  ManualClock clock_;
  MonotonicNs send_time_ns_ = 0;
  ExportStatistics statistics_;
  ExportQueue queue_{statistics_, false};
  CollectorSender sender_{
      to_string(address_),
      {"syslog", config::ExportTransport::kTcp, [this] { return std::make_unique<TimedEncoder>(*this); }},
      queue_,
      statistics_,
      clock_};
};

TEST_F(CollectorSenderTest, NothingIsSettledBeforeTheCollectorHasReadIt) {
  Connection connection = accept_connection();
  ASSERT_TRUE(advance_until_shutdown(connection, 62));
  advance_time(4);
  EXPECT_FALSE(is_settled());
  read_and_close(std::move(connection));
  advance_time(1);
  EXPECT_TRUE(is_settled());
  EXPECT_EQ(statistics_.sent_event_count, 1U);
  EXPECT_EQ(statistics_.error_count, 0U);

  queue_.append_batch({1, 2}, make_allocations(1), {});
  connection = accept_connection();
  ASSERT_TRUE(advance_until_shutdown(connection));
  close_connection(std::move(connection));
  advance_time(1);
  EXPECT_EQ(statistics_.sent_event_count, 3U);
}

TEST_F(CollectorSenderTest, ABatchSettlesAlthoughTheCollectorLimitsAConnectionsAge) {
  for (int count = 0; count < 8 && !is_settled(); ++count) {
    Connection connection = accept_connection();
    advance_until_shutdown(connection, /*max_age_s=*/30);
    read_and_close(std::move(connection));
  }
  EXPECT_TRUE(is_settled());
  EXPECT_EQ(statistics_.sent_event_count, 3U);
}

TEST_F(CollectorSenderTest, ABatchStaysDueThroughConsecutiveHangs) {
  for (const int hang_s : {70, 70, 100, 300, 1000, 80, 5000, 5000}) {
    Connection connection = accept_after_failure();
    advance_time(hang_s);
    shut_down_unread(std::move(connection));
    const std::uint64_t sent_count = statistics_.sent_event_count;
    ASSERT_EQ(count_due_events(queue_), 1U) << "after " << sent_count << " hangs";
  }
  Connection connection = accept_after_failure();
  ASSERT_TRUE(advance_until_shutdown(connection, 3600));
  read_and_close(std::move(connection));
  advance_time(1);
  EXPECT_TRUE(is_settled());
}

TEST_F(CollectorSenderTest, ASlowCollectorGetsABatchTwice) {
  for (int count = 0; count < 2; ++count) {
    Connection connection = accept_after_failure();
    advance_time(120);
    ASSERT_TRUE(advance_until_shutdown(connection));
    read_and_close(std::move(connection));
  }
  advance_time(1);
  EXPECT_TRUE(is_settled());
  EXPECT_EQ(statistics_.sent_event_count, 2U);

  // After a prompt close, a connection lasts a minute again.
  queue_.append_batch({1, 2}, make_allocations(1), {});
  EXPECT_TRUE(advance_until_shutdown(accept_connection(), 63));
}

TEST_F(CollectorSenderTest, AfterALateCloseAConnectionOutlastsABacklogOfHours) {
  Connection connection = accept_connection();
  advance_time(70);
  read_and_close(std::move(connection));
  connection = accept_after_failure();
  send_time_ns_ = 1000 * kSecondNs;
  for (BatchIndex batch = 2; batch <= 20; ++batch) {
    queue_.append_batch({1, batch}, make_allocations(1), {});
    ASSERT_EQ(sender_.run_step(), CollectorSender::StepResult::kSent);
    ASSERT_FALSE(sender_.is_closing());
  }
  // The collector still has to read its buffer.
  advance_time(500);
  ASSERT_FALSE(sender_.is_closing());
  advance_time(60);
  ASSERT_TRUE(sender_.is_closing());
  read_and_close(std::move(connection));
  advance_time(1);
  EXPECT_TRUE(queue_.get_progress().settled.contains({1, 20}));
}

TEST_F(CollectorSenderTest, ACollectorThatAlwaysClosesLateGetsEverFewerRepetitions) {
  while (clock_.now_ns < 4 * 3600 * kSecondNs) {
    Connection connection = accept_after_failure();
    ASSERT_TRUE(advance_until_shutdown(connection));
    advance_time(10);
    read_and_close(std::move(connection));
  }
  EXPECT_EQ(statistics_.sent_event_count, 6U);
}

// A collector may read one connection at a time.
TEST_F(CollectorSenderTest, AFormerPrimarySettlesItsBatchesAndThenHoldsNoConnection) {
  Connection connection = accept_connection();
  sender_.set_primary(false);
  ASSERT_TRUE(advance_until_shutdown(connection, 2));
  read_and_close(std::move(connection));
  connection = accept_connection();
  advance_time(50);
  EXPECT_FALSE(is_settled());
  advance_time(12);
  EXPECT_TRUE(is_settled());
  pollfd descriptor{.fd = connection.socket.get(), .events = POLLRDHUP};
  EXPECT_TRUE(wait_for_events({&descriptor, 1}, 60 * kSecondNs));
  advance_time(200);
  EXPECT_FALSE(FileDescriptor(accept(listener_.get(), nullptr, nullptr)).is_open());
  EXPECT_EQ(statistics_.error_count, 0U);
}

// TCP does not show whether a peer that answers a FIN with a FIN has read the data.
TEST_F(CollectorSenderTest, ExpectedFailureAHangThatEndsRightAfterTheShutdownCountsAsRead) {
  Connection connection = accept_connection();
  ASSERT_TRUE(advance_until_shutdown(connection));
  shut_down_unread(std::move(connection));
  advance_time(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_settled()), "is_settled");
}

TEST_F(CollectorSenderTest, AUdpCollectorsErrorsEndWhenItReturns) {
  const auto create_encoder = [] { return std::make_unique<SyslogEncoder>(config::ExportTransport::kUdp); };
  CollectorSender sender(to_string(address_), {"syslog", config::ExportTransport::kUdp, create_encoder},
                         queue_, statistics_, clock_);
  sender.set_primary(true);
  BatchIndex batch = 1;
  const auto run_one_second = [&] {
    clock_.now_ns += kSecondNs;
    queue_.append_batch({1, ++batch}, make_allocations(1), {});
    return sender.run_step() == CollectorSender::StepResult::kFailed;
  };
  for (int outage_count = 0; outage_count < 2; ++outage_count) {
    {
      const FileDescriptor collector = create_bound_socket(SOCK_DGRAM, address_);
      for (int count = 0; count < 10; ++count) run_one_second();
    }
    ASSERT_TRUE(wait_until(run_one_second));
  }
  const FileDescriptor collector = create_bound_socket(SOCK_DGRAM, address_);
  for (int count = 0; count < 100; ++count) ASSERT_FALSE(run_one_second() || sender.is_closing());
}

TEST(ExportQueue, WithoutATrailItCopiesAsManyEventsAsItHolds) {
  ExportStatistics statistics;
  ExportQueue queue(statistics, false, 10);
  queue.append_batch({1, 1}, make_allocations(6), {});
  EXPECT_EQ(queue.get_free_event_count(), 4U);
}

TEST(ExportQueue, CountsWhatItDropsUnlessItIsAcknowledgedOrInTheTrail) {
  for (const bool has_trail : {false, true}) {
    ExportStatistics statistics;
    ExportQueue queue(statistics, has_trail, 10);
    std::vector<nat::NatEvent> events = make_allocations(5);
    events[0].kind = nat::NatEventKind::kTableFull;
    queue.append_batch({1, 1}, events, {});
    acknowledge_due_batches(queue);
    for (BatchIndex batch = 2; batch <= 5; ++batch) queue.append_batch({1, batch}, events, {});
    EXPECT_EQ(statistics.dropped_event_count, has_trail ? 2U : 10U);
    EXPECT_EQ(count_due_events(queue), 10U);
  }
}

TEST(ExportQueue, TheAllocationsOfARecoveryMayExceedTheCapacity) {
  ExportStatistics statistics;
  ExportQueue queue(statistics, false, 10);
  ExportQueue peer(statistics, false, 10);
  queue.append_batch({1, 1}, make_allocations(4), {});
  queue.append_batch({2, 0}, make_allocations(25), {});
  queue.append_batch({2, 1}, make_allocations(6), {});
  peer.merge_batches(queue.copy_batches({}, SIZE_MAX));
  EXPECT_EQ(count_due_events(queue), 35U);
  EXPECT_EQ(count_due_events(peer), 35U);
  EXPECT_EQ(statistics.dropped_event_count, 0U);
  queue.append_batch({2, 2}, make_allocations(5), {});
  EXPECT_EQ(count_due_events(queue), 5U);
  EXPECT_EQ(statistics.dropped_event_count, 35U);
}

TEST(ExportQueue, ALateBatchIsFollowedByTheNewerOnesAgain) {
  ExportStatistics statistics;
  ExportQueue queue(statistics, false);
  ExportQueue peer(statistics, false);
  for (BatchIndex batch = 1; batch <= 3; ++batch) {
    peer.append_batch({1, batch}, make_allocations(1), {});
    if (batch != 2) queue.append_batch({1, batch}, make_allocations(1), {});
  }
  acknowledge_due_batches(queue);
  queue.merge_batches(peer.copy_batches({}, SIZE_MAX));
  EXPECT_EQ(queue.copy_due_batches(SIZE_MAX).batches.list_ranges(), (std::vector<BatchRange>{{1, 2, 3}}));
  EXPECT_EQ(count_due_events(queue), 2U);
}

class ExportFromTrail : public AuditTest {
 protected:
  // The collector is configured from batch 21 on.
  ExportFromTrail() {
    add_random_batches(300);
    for (std::size_t first = 1; first <= 300; first += 10) record_batches("a", first, first + 9);
    for (const Batch& batch : std::span(log_).subspan(21)) {
      queue_.append_batch(batch.header.position, batch.events, {});
      expected_positions_.insert(expected_positions_.end(), batch.events.size(), batch.header.position);
    }
  }

  std::vector<LogPosition> drain_queue() {
    std::vector<LogPosition> positions;
    for (int pass = 0; pass < 50; ++pass) {
      for (const QueuedEvent& queued : acknowledge_due_batches(queue_)) positions.push_back(queued.position);
      for (int count = 0; count < 2; ++count)
        queue_.settle_batches((2 * pass + count) * ExportQueue::kRepetitionNs);
      fill_queue_from_trail(queue_, store_.list_groups());
    }
    std::ranges::sort(positions);
    return positions;
  }

  ExportStatistics statistics_;
  ExportQueue queue_{statistics_, true, 100};
  AuditStore store_{make_options("a").directory};
  std::vector<LogPosition> expected_positions_;
};

TEST_F(ExportFromTrail, AFullQueueLosesNothing) {
  ASSERT_GT(expected_positions_.size(), 400U);
  EXPECT_EQ(drain_queue(), expected_positions_);
  EXPECT_EQ(statistics_.dropped_event_count, 0U);
}

TEST_F(ExportFromTrail, AMigrationMakesTheLastHourDueAgain) {
  const Endpoint address = resolve_endpoint(find_free_address()).value();
  const FileDescriptor collector = create_bound_socket(SOCK_DGRAM, address);
  const config::TelemetryConfig config{.syslog_collectors = {to_string(address)},
                                       .syslog_transport = config::ExportTransport::kUdp};
  const TemporaryDirectory directory;
  const ExportOptions options{.state_path = directory.get_path() / kExportStateName, .has_trail = true};
  EventExporter(config, options).repeat_migrated_events(kStartMs + kDayMs);
  const std::vector<GroupFiles> groups = store_.list_groups();
  const WallTimeMs duration_ms = log_.back().header.wall_time_ms - log_[21].header.wall_time_ms;
  EXPECT_EQ(find_recent_position(groups.front(), kStartMs + kDayMs, duration_ms), log_[21].header.position);
  std::size_t event_count = 0;
  for (const Batch& batch : log_) event_count += batch.events.size();
  EventExporter exporter(config, options);
  exporter.load_from_trail(store_.list_groups());
  exporter.set_primary(true);
  EXPECT_TRUE(wait_until([&] { return exporter.get_syslog_statistics()->sent_event_count == event_count; }));
}

TEST_F(ExportFromTrail, WhatRetentionRemovesIsCounted) {
  for (int pass = 0; pass < 10; ++pass)
    apply_audit_retention(store_.list_groups(), epoch_, 150'000, kStartMs + kDayMs,
                          [&](const AuditFile& file) { fill_queue_from_expiring_file(queue_, file); });
  const std::size_t sent_count = drain_queue().size();
  EXPECT_GT(statistics_.dropped_event_count, 0U);
  EXPECT_EQ(sent_count + statistics_.dropped_event_count, expected_positions_.size());
}

// The collector accepts no connection, so its kernel acknowledges only as much as a small buffer takes.
class ExportDelivery : public testing::Test {
 protected:
  void start_collector() {
    set_socket_option(listener_, SOL_SOCKET, SO_RCVBUF, 4096);
    listen(listener_.get(), 8);
  }

  static bool wait_until_sent(EventExporter& exporter, std::uint64_t count) {
    exporter.set_primary(true);
    return wait_until([&] { return exporter.get_syslog_statistics()->sent_event_count == count; });
  }

  TemporaryDirectory directory_;
  Endpoint address_ = resolve_endpoint(find_free_address()).value();
  FileDescriptor listener_ = create_bound_socket(SOCK_STREAM, address_);
  config::TelemetryConfig config_{.syslog_collectors = {to_string(address_)},
                                  .syslog_transport = config::ExportTransport::kTcp};
  ExportOptions options_{.state_path = directory_.get_path() / kExportStateName};
};

TEST_F(ExportDelivery, EventsInTheSendBufferStayDueAcrossAStop) {
  start_collector();
  {
    EventExporter exporter(config_, options_);
    exporter.set_primary(true);
    exporter.append({1, 1}, make_allocations(80));
  }
  const std::string contents = read_input_file(options_.state_path, SIZE_MAX);
  const ExportState state = decode_export_state(std::vector<std::uint8_t>(contents.begin(), contents.end()));
  EXPECT_FALSE(state.at("syslog " + to_string(address_)).progress.acknowledged.contains({1, 1}));
  listener_ = {};
  listener_ = create_bound_socket(SOCK_STREAM, address_);
  listen(listener_.get(), 8);
  EventExporter exporter(config_, options_);
  EXPECT_TRUE(wait_until_sent(exporter, 80));
}

TEST_F(ExportDelivery, AStopSavesTheAllocationsOfARecoveryBehindALongBacklog) {
  options_.has_trail = true;
  {
    EventExporter exporter(config_, options_);
    exporter.append({1, 1}, make_allocations(300'000));
    exporter.append_recovered_allocations(2, make_allocations(1));
  }
  const std::string contents = read_input_file(options_.state_path, SIZE_MAX);
  const ExportState state = decode_export_state(std::vector<std::uint8_t>(contents.begin(), contents.end()));
  EXPECT_EQ(state.at("syslog " + to_string(address_)).queued.events.size(), 300'001U);
}

TEST_F(ExportDelivery, ANodeFetchesTheEventsThatItHasSkipped) {
  EventExporter peer(config_);
  peer.append({1, 1}, make_allocations(3));
  EventExporter exporter(config_, {.peers = {1}, .open_channel = [&](NodeIndex, const std::stop_token&) {
                                     return std::make_unique<DirectoryChannel>(
                                         std::bind_front(&EventExporter::serve_peer, &peer));
                                   }});
  start_collector();
  EXPECT_TRUE(wait_until_sent(exporter, 3));
}

TEST_F(ExportDelivery, ADamagedStateFileDoesNotPreventTheExport) {
  std::ofstream(options_.state_path) << "neither a checksum nor CBOR";
  start_collector();
  EventExporter exporter(config_, options_);
  exporter.append({1, 1}, make_allocations(2));
  EXPECT_TRUE(wait_until_sent(exporter, 2));
}

TEST_F(ExportDelivery, AFlushSavesAcknowledgedEventsUntilTheyAreSettled) {
  start_collector();
  options_.interval_ms = 3'600'000;
  EventExporter exporter(config_, options_);
  exporter.append({1, 1}, make_allocations(2));
  ASSERT_TRUE(wait_until_sent(exporter, 2));
  ASSERT_TRUE(wait_until([&, ticket = exporter.request_flush()] { return exporter.is_flushed(ticket); }));
  const std::string contents = read_input_file(options_.state_path, SIZE_MAX);
  const ExportState state = decode_export_state(std::vector<std::uint8_t>(contents.begin(), contents.end()));
  EXPECT_EQ(state.at("syslog " + to_string(address_)).queued.events.size(), 2U);
}

TEST_F(ExportDelivery, TheNextProcessCountsTheEventsThatCouldNotBeSaved) {
  options_.queue_capacity = 1000;  // The reserve is copied below.
  EventExporter(config_, options_).append({1, 1}, make_allocations(10));
  std::filesystem::create_directories(options_.state_path.string() + ".tmp/entry");
  EventExporter exporter(config_, options_);
  exporter.append({1, 2}, make_allocations(3));
  const std::uint64_t ticket = exporter.request_flush();
  ASSERT_TRUE(wait_until([&] { return exporter.get_write_error_count() == 1; }));
  EXPECT_FALSE(exporter.is_flushed(ticket));
  const TemporaryDirectory crash_image;
  std::filesystem::copy(directory_.get_path(), crash_image.get_path());
  const ExportOptions options{.state_path = crash_image.get_path() / kExportStateName};
  EXPECT_EQ(EventExporter(config_, options).get_syslog_statistics()->dropped_event_count, 3U);
  EXPECT_EQ(EventExporter(config_, options).get_syslog_statistics()->dropped_event_count, 0U);
}

// The disk fills after a first process has saved one event.
class ExportOnFullDisk : public ExportDelivery {
 protected:
  void SetUp() override {
    if (!test::can_mount_small_disk()) GTEST_SKIP() << "the thread of TSan prevents unshare()";
  }

  // `run` gets the options for that disk. directory_ then has a copy of the disk.
  void run_on_full_disk(const std::function<void(const ExportOptions&)>& run) {
    const auto run_child = [&] {
      test::mount_small_disk(disk_);
      const ExportOptions options{.state_path = disk_ / kExportStateName, .interval_ms = 3'600'000};
      EventExporter(config_, options).append({1, 1}, make_allocations(1));
      std::ofstream(disk_ / "filler") << std::string(40U << 20, 'x');
      run(options);
      exit_with_disk_copy();
    };
    ASSERT_EXIT(run_child(), testing::ExitedWithCode(0), "");
  }
  // For an exporter that still runs, this is a crash.
  [[noreturn]] void exit_with_disk_copy() {
    std::filesystem::remove(disk_ / "filler");
    std::filesystem::copy(disk_, directory_.get_path());
    std::_Exit(0);
  }
  static void flush_exporter(EventExporter& exporter) {
    const std::uint64_t ticket = exporter.request_flush();
    wait_until([&] { return exporter.is_flushed(ticket) || exporter.get_write_error_count() != 0; });
  }
  // Returns how many of the due_count events are dropped.
  std::uint64_t send_due_events(std::uint64_t due_count) {
    config_.syslog_transport = config::ExportTransport::kUdp;
    const FileDescriptor collector = create_bound_socket(SOCK_DGRAM, address_);
    EventExporter exporter(config_, options_);
    const std::uint64_t dropped_count = exporter.get_syslog_statistics()->dropped_event_count;
    EXPECT_TRUE(wait_until_sent(exporter, due_count - dropped_count));
    return dropped_count;
  }

  const std::filesystem::path disk_ = directory_.get_path() / "disk";
};

TEST_F(ExportOnFullDisk, WithoutATrailStopsKeepTheDueEvents) {
  run_on_full_disk([&](const ExportOptions& options) {
    for (BatchIndex batch = 2; batch <= 4; ++batch)
      EventExporter(config_, options).append({1, batch}, make_allocations(300));
  });
  EXPECT_EQ(send_due_events(901), 0U);
}

TEST_F(ExportOnFullDisk, WithoutATrailACrashKeepsTheFlushedEvents) {
  // More records than one generation of the reserve takes.
  run_on_full_disk([&](const ExportOptions& options) {
    EventExporter exporter(config_, options);
    for (BatchIndex batch = 2; batch <= 1101 && exporter.get_write_error_count() == 0; ++batch) {
      exporter.append({1, batch}, make_allocations(1));
      flush_exporter(exporter);
    }
    exit_with_disk_copy();
  });
  EXPECT_EQ(send_due_events(1101), 0U);
}

// The reserve of this disk takes 54,000 events.
TEST_F(ExportOnFullDisk, ExpectedFailureWithoutATrailAStopDropsTheEventsThatExceedTheReserve) {
  run_on_full_disk([&](const ExportOptions& options) {
    EventExporter(config_, options).append({1, 2}, make_allocations(300));
    EventExporter(config_, options).append({1, 3}, make_allocations(60'000));
  });
  const std::uint64_t dropped_count = send_due_events(60'301);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(dropped_count, 0U), "60000");
}

TEST_F(ExportDelivery, AnInterruptedWriteIntoTheReserveLosesNoEarlierRecord) {
  const auto make_state = [](const std::string& name) { return ExportState{{name, {}}}; };
  const auto load_names = [&] {
    std::string names;
    for (const ExportState& state : ExportReserve(options_.state_path).load_records())
      names += state.begin()->first;
    return names;
  };
  ExportReserve reserve(options_.state_path);
  reserve.allocate_files(4096);
  ASSERT_TRUE(reserve.replace_records(make_state("a")) && reserve.append_record(make_state("b")));
  ASSERT_TRUE(reserve.replace_records(make_state("c")));
  EXPECT_EQ(load_names(), "c");
  std::fstream(options_.state_path.string() + ".reserve0").seekp(40) << "torn";
  EXPECT_EQ(load_names(), "ab");
  // "b" still follows it in the file.
  ASSERT_TRUE(reserve.replace_records(make_state("d")));
  EXPECT_EQ(load_names(), "d");
  reserve.clear_records();
  EXPECT_EQ(load_names(), "");
}

TEST_F(ExportDelivery, AMigrationInMemoryWritesNoFile) {
  options_.state_path = directory_.get_path() / kExportStateName;
  EventExporter exporter(config_, options_);
  for (const bool is_disk_writable : {false, true}) {
    exporter.repeat_migrated_events(kStartMs, is_disk_writable);
    EXPECT_EQ(std::filesystem::exists(options_.state_path.string() + ".migrated"), is_disk_writable);
  }
}

TEST_F(ExportDelivery, AnUnwritableDiskDoesNotPreventAMigration) {
  options_.state_path = directory_.get_path() / "missing" / kExportStateName;
  EXPECT_NO_THROW(EventExporter(config_, options_).repeat_migrated_events(kStartMs));
}

}  // namespace
}  // namespace ftnat::audit
