// An event stays due until the collector has read it.
#include <gtest/gtest-spi.h>

#include "audit/syslog_encoder.h"
#include "tests/audit/export_fixture.h"
#include "tests/base/manual_clock.h"

namespace ftnat::audit {
namespace {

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
    void encode_connections(std::span<const nat::ConnectionEvent> events, ClockError clock_error,
                            const MessageSink& send_message) override {
      encoder.encode_connections(events, clock_error, send_message);
    }

    CollectorSenderTest& test;
    SyslogEncoder encoder{config::ExportTransport::kTcp};
  };

  CollectorSenderTest() {
    listen(listener_.get(), 64);
    cursor_.merge_progress({.first = {1, 1}});
    source_.append_batch({1, 1}, make_allocations(1));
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
  [[nodiscard]] bool is_settled() const { return cursor_.get_progress().settled.contains({1, 1}); }

  Endpoint address_ = resolve_endpoint(find_free_address()).value();
  FileDescriptor listener_ = create_bound_socket(SOCK_STREAM, address_);
  ManualClock clock_;
  MonotonicNs send_time_ns_ = 0;
  ExportStatistics statistics_;
  ExportSource source_;
  ExportCursor cursor_;
  CollectorSender sender_{{"syslog", to_string(address_), config::ExportTransport::kTcp,
                           [this] { return std::make_unique<TimedEncoder>(*this); }},
                          source_,
                          cursor_,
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

  source_.append_batch({1, 2}, make_allocations(1));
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
    ASSERT_EQ(count_due_events(source_, cursor_), 1U) << "after " << sent_count << " hangs";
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
  source_.append_batch({1, 2}, make_allocations(1));
  EXPECT_TRUE(advance_until_shutdown(accept_connection(), 63));
}

TEST_F(CollectorSenderTest, AfterALateCloseAConnectionOutlastsABacklogOfHours) {
  Connection connection = accept_connection();
  advance_time(70);
  read_and_close(std::move(connection));
  connection = accept_after_failure();
  send_time_ns_ = 1000 * kSecondNs;
  for (BatchIndex batch = 2; batch <= 20; ++batch) {
    source_.append_batch({1, batch}, make_allocations(1));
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
  EXPECT_TRUE(cursor_.get_progress().settled.contains({1, 20}));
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

// The stop's timeout must leave a node the time to exit within 2 s. Each message takes 50 ms.
TEST_F(CollectorSenderTest, AStopWaitsOneSecondForACollector) {
  source_.append_batch({1, 2}, make_allocations(100 * EventEncoder::kMaxEventCount));
  send_time_ns_ = 50 * kMillisecondNs;
  const std::jthread collector([&] {
    FileDescriptor socket;
    wait_until(
        [&] { return (socket = FileDescriptor(accept(listener_.get(), nullptr, nullptr))).is_open(); });
    for (std::string data(1 << 16, '\0'); recv(socket.get(), data.data(), data.size(), 0) > 0;) continue;
  });
  const std::stop_source stop_source;
  stop_source.request_stop();
  const MonotonicNs start_ns = clock_.now_ns;
  EXPECT_EQ(sender_.run_step(stop_source.get_token()), CollectorSender::StepResult::kFailed);
  EXPECT_GE(clock_.now_ns - start_ns, kSecondNs);
  EXPECT_LE(clock_.now_ns - start_ns, kSecondNs + 2 * send_time_ns_);
  EXPECT_EQ(count_due_events(source_, cursor_), 100 * EventEncoder::kMaxEventCount + 1);
}

// A collector that hangs accepts nothing, and its kernel drops SYNs once the accept queue is full.
TEST_F(CollectorSenderTest, AStopEndsTheWaitForAHandshake) {
  listen(listener_.get(), 0);
  const Collector collector{"syslog", to_string(address_), config::ExportTransport::kTcp,
                            [this] { return std::make_unique<TimedEncoder>(*this); }};
  const CollectorConnection queued_connection(collector);
  pollfd descriptor{.fd = listener_.get(), .events = POLLIN};
  ASSERT_TRUE(wait_for_events({&descriptor, 1}, kHangTimeoutS * kSecondNs));
  EXPECT_THAT(
      [&] { const CollectorConnection connection(collector, /*should_abandon=*/[] { return true; }); },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("abandoned")));
}

TEST_F(CollectorSenderTest, AUdpCollectorsErrorsEndWhenItReturns) {
  const auto create_encoder = [] { return std::make_unique<SyslogEncoder>(config::ExportTransport::kUdp); };
  CollectorSender sender({"syslog", to_string(address_), config::ExportTransport::kUdp, create_encoder},
                         source_, cursor_, statistics_, clock_);
  sender.set_primary(true);
  BatchIndex batch = 1;
  const auto run_one_second = [&] {
    clock_.now_ns += kSecondNs;
    source_.append_batch({1, ++batch}, make_allocations(1));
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

}  // namespace
}  // namespace ftnat::audit
