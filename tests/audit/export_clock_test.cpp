// A collector gets the bound on a time's error with each event from while the nodes' clocks disagreed.
#include <regex>

#include "audit/connection_feed.h"
#include "audit/ipfix_encoder.h"
#include "audit/syslog_encoder.h"
#include "audit/trail_replay.h"
#include "base/child_process.h"
#include "base/files.h"
#include "tests/audit/export_fixture.h"
#include "tests/base/manual_clock.h"

namespace ftnat::audit {
namespace {

constexpr ClockError kHourClockError = encode_clock_error(3'600'000);  // 2^22 ms.

using ExportClock = AuditTest;

TEST_F(ExportClock, TheExporterMarksOnlyTheEventsWithAnErrorOfASecondOrMore) {
  const UdpSyslogCollector collector;
  EventExporter exporter(collector.get_config());
  exporter.set_primary(true);
  exporter.append({1, 1}, make_allocations(1), {}, encode_clock_error(500));
  exporter.append({1, 2}, make_allocations(1), {}, kHourClockError);
  EXPECT_THAT(collector.receive_messages(2),
              testing::ElementsAre(testing::EndsWith(" last_port=1087"),
                                   testing::EndsWith(" last_port=1087 time_error_ms=4194304")));
}

TEST_F(ExportClock, TheTrailAndTheSavedStateKeepTheError) {
  for (std::uint32_t block = 0; block < 3; ++block) {
    add_batch({{block, 7}});
    log_.back().header.clock_error = block == 1 ? kHourClockError : ClockError::kNegligible;
  }
  record_batches("a", 1, 3);
  ExportState state;
  const auto add_events = [&](std::span<const PositionedEvent> events) {
    state.buffers.unrecorded.events.assign(events.begin(), events.end());
  };
  const auto list_errors = [&] {
    std::vector<ClockError> errors;
    const ExportState decoded = decode_export_state(encode_export_state(state));
    for (const PositionedEvent& entry : decoded.buffers.unrecorded.events)
      errors.push_back(entry.event.clock_error);
    return errors;
  };
  const std::vector expected{ClockError::kNegligible, kHourClockError, ClockError::kNegligible};
  const std::vector<GroupFiles> groups = AuditStore(make_options("a").directory).list_groups();
  replay_events_since(groups, 0, add_events);
  EXPECT_EQ(list_errors(), expected);
  state = {};
  replay_open_holdings(groups, add_events);
  EXPECT_EQ(list_errors(), expected);
}

TEST_F(ExportClock, AConnectionRecordKeepsTheError) {
  ConnectionStore store({.directory = directory_.get_path() / "connections"});
  add_batch();
  log_.back().header.clock_error = kHourClockError;
  store.add_batch(log_.back().header, std::vector<nat::ConnectionEvent>(1));
  store.write_blocks();
  const SharedValue<std::optional<BatchSet>> primary_batches;
  std::atomic<std::uint64_t> dropped_count{0};
  ExportCursor cursor;
  cursor.merge_progress({.first = {}});
  ExportBatches round;
  ConnectionFeed(store, primary_batches, cursor, dropped_count)
      .add_due_batches(/*is_primary=*/true, SIZE_MAX, round);
  std::string text;
  SyslogEncoder(config::ExportTransport::kUdp)
      .encode_connections(round.connections, round.connection_clock_error,
                          [&](Bytes message) { text.append(message.begin(), message.end()); });
  EXPECT_THAT(text, testing::EndsWith(" time_error_ms=4194304"));
}

TEST_F(ExportClock, ARoundHasOnlyConnectionRecordsWithTheSameError) {
  ConnectionStore store({.directory = directory_.get_path() / "connections"});
  const std::vector errors{ClockError::kNegligible, kHourClockError, ClockError::kNegligible};
  for (const ClockError error : errors) {
    add_batch();
    log_.back().header.clock_error = error;
    store.add_batch(log_.back().header, std::vector<nat::ConnectionEvent>(1));
    store.write_blocks();  // A block has one error, the largest of its batches.
  }
  const SharedValue<std::optional<BatchSet>> primary_batches;
  std::atomic<std::uint64_t> dropped_count{0};
  ExportCursor cursor;
  cursor.merge_progress({.first = {}});
  ConnectionFeed feed(store, primary_batches, cursor, dropped_count);
  std::vector<WallTimeMs> bounds_ms;
  for (std::size_t index = 0; index <= errors.size(); ++index) {
    ExportBatches round;
    feed.add_due_batches(/*is_primary=*/true, SIZE_MAX, round);
    bounds_ms.insert(bounds_ms.end(), round.connections.size(),
                     get_exported_error_ms(round.connection_clock_error));
    cursor.mark_sent(round.batches);
  }
  EXPECT_EQ(bounds_ms, (std::vector{WallTimeMs{0}, WallTimeMs{4'194'304}, WallTimeMs{0}}));
}

// Full messages of every template, and then the periodic repetition of all templates.
TEST_F(ExportClock, IpfixDumpShowsTheErrorOfEveryTemplate) {
  std::vector<ExportedEvent> events;
  for (int kind = 1; kind <= 7; ++kind) {
    ExportedEvent event{make_allocations(1)[0]};
    event.kind = static_cast<nat::NatEventKind>(kind);
    events.push_back(event);
    event.set_subscriber(parse_ipv6_prefix("2001:db8:1:200::/56").value());
    events.push_back(event);
  }
  events.insert(events.end(), 4, events[0]);
  events.end()[-1].protocol = events.end()[-2].protocol = packet::Protocol::kTcp;
  events.end()[-2].last_port = events.end()[-2].first_port;
  events.end()[-3].assigned_block_size = 8;
  events.end()[-4].protocol = packet::Protocol::kEsp;
  events.end()[-4].remote_address = {0xC0000201};
  std::string data;
  const auto add_message = [&](Bytes message) { data.append(message.begin(), message.end()); };
  ManualClock clock;
  IpfixEncoder encoder(config::ExportTransport::kUdp, 1, clock);
  std::vector<nat::ConnectionEvent> connections(EventEncoder::kMaxEventCount, {.prefix_length = 64});
  connections[0].prefix_length = 0;
  for (const ClockError error : {kHourClockError, ClockError::kNegligible}) {
    for (ExportedEvent event : events) {
      event.clock_error = error;
      encoder.encode_events(std::vector(EventEncoder::kMaxEventCount, event), add_message);
    }
    encoder.encode_connections(connections, error, add_message);
    clock.now_ns += 60 * kSecondNs;
  }
  replace_file(directory_.get_path() / "input", data);
  ChildProcess decoder({"ipfixDump", "--data", "--in", directory_.get_path() / "input"},
                       directory_.get_path() / "output");
  EXPECT_EQ(decoder.wait_for_exit(kHangTimeoutS * 1000), 0);
  const std::string text = read_input_file(directory_.get_path() / "output", 1 << 24);
  const auto count_matches = [&](const std::regex& pattern) {
    return static_cast<std::size_t>(
        std::distance(std::sregex_iterator(text.begin(), text.end(), pattern), {}));
  };
  const std::size_t record_count = (events.size() + 1) * EventEncoder::kMaxEventCount;
  EXPECT_EQ(count_matches(std::regex("natEvent : ")), 2 * record_count);
  EXPECT_EQ(count_matches(std::regex("absoluteError : ")), record_count);
  EXPECT_EQ(count_matches(std::regex("absoluteError : 4194304")), record_count);
}

}  // namespace
}  // namespace ftnat::audit
