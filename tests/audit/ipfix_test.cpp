#include <gmock/gmock.h>
#include <sys/socket.h>

#include <regex>

#include "audit/event_exporter.h"
#include "base/child_process.h"
#include "base/files.h"
#include "tests/base/free_port.h"
#include "tests/base/test_support.h"

namespace ftnat::audit {
namespace {

using testing::HasSubstr;

nat::NatEvent make_event(nat::NatEventKind kind, std::uint16_t first_port,
                         packet::Protocol protocol = packet::Protocol::kNone) {
  return {WallTimeMs{1'700'000'000'250}, {0x64400001}, {0xCB007101}, first_port, 65535, kind, protocol};
}

// Receives over TCP and decodes with libfixbuf's ipfixDump.
class IpfixTest : public testing::Test {
 protected:
  IpfixTest() { listen(listener_.get(), 1); }

  // The next connection's data up to its end, as text with single spaces.
  std::string decode_connection() {
    FileDescriptor connection;
    EXPECT_TRUE(wait_until(
        [&] { return (connection = FileDescriptor(accept(listener_.get(), nullptr, nullptr))).is_open(); }));
    std::string data(1 << 20, '\0');
    data.resize(std::max<ssize_t>(0, recv(connection.get(), data.data(), data.size(), MSG_WAITALL)));
    const TemporaryDirectory directory;
    replace_file(directory.get_path() / "input", data);
    ChildProcess decoder({"ipfixDump", "--data", "--in", directory.get_path() / "input"},
                         directory.get_path() / "output");
    EXPECT_EQ(decoder.wait_for_exit(30'000), 0);
    return std::regex_replace(read_input_file(directory.get_path() / "output", 1 << 24),
                              std::regex(R"((\s|\(\d+\))+)"), " ");
  }

  Endpoint address_ = resolve_endpoint(find_free_address()).value();
  FileDescriptor listener_ = create_bound_socket(SOCK_STREAM, address_);
  config::TelemetryConfig config_{.ipfix_collectors = {to_string(address_)}};
};

TEST_F(IpfixTest, EveryEventKindDecodes) {
  std::vector<nat::NatEvent> events(
      100, make_event(nat::NatEventKind::kPortsAllocated, 80, packet::Protocol::kUdp));
  for (nat::NatEvent& event : std::span(events).subspan(1)) event.last_port = 80;
  for (int kind = 1; kind <= 7; ++kind)
    events.push_back(make_event(static_cast<nat::NatEventKind>(kind), 1024));
  // A refusal has no ports, except that those of NAT64's limits hold that limit.
  for (nat::NatEvent& refusal : std::span(events).last(5)) refusal.first_port = refusal.last_port = 0;
  events.push_back(make_event(nat::NatEventKind::kTableFull, 1));
  events.push_back(make_event(nat::NatEventKind::kAddressExhausted, 0, packet::Protocol::kTcp));
  events.emplace_back(make_event(nat::NatEventKind::kPortsAllocated, 1024)).assigned_block_size = 1008;
  nat::NatEvent& portless =
      events.emplace_back(make_event(nat::NatEventKind::kPortsReleased, 0, packet::Protocol::kEsp));
  portless.last_port = 0;
  portless.remote_address = {0xC0000201};
  {
    EventExporter exporter(config_);
    exporter.set_primary(true);
    exporter.append(
        {1, 1}, events,
        {.max_connections = 900, .max_ports_per_subscriber = 80, .max_connections_per_subscriber = 7});
    ASSERT_TRUE(
        wait_until([&] { return exporter.get_ipfix_statistics()->sent_event_count == events.size(); }));
  }
  const std::string text = decode_connection();
  const std::string start =
      "observationTimeMilliseconds : 2023-11-14 22:13:20.250 sourceIPv4Address : 100.64.0.1 "
      "postNATSourceIPv4Address : 203.0.113.1 ";
  for (const std::string& expected : std::vector<std::string>{
           start + "portRangeStart : 1024 portRangeEnd : 65535 natEvent : 16",
           start + "portRangeStart : 1024 portRangeEnd : 65535 natEvent : 17",
           start + "portRangeStart : 80 portRangeEnd : 65535 natEvent : 16 protocolIdentifier : 17",
           start + "postNAPTSourceTransportPort : 80 natEvent : 8 protocolIdentifier : 17",
           "natPoolId : 0 natEvent : 3", "203.0.113.1 natEvent : 12 protocolIdentifier : 6",
           "natQuotaExceededEvent : 1 maxSessionEntries : 900 natEvent : 13",
           "natQuotaExceededEvent : 1 maxSessionEntries : 131071 natEvent : 13",
           "100.64.0.1 natQuotaExceededEvent : 3 maxEntriesPerUser : 80 natEvent : 13",
           "100.64.0.1 natQuotaExceededEvent : 3 maxEntriesPerUser : 7 natEvent : 13",
           ("sourceIPv4Prefix : 100.64.0.1 postNATSourceIPv4Address : 203.0.113.1 portRangeStart : 1024 "
            "portRangeEnd : 65535 portRangeNumPorts : 1008 natEvent : 14"),
           start + "destinationIPv4Address : 192.0.2.1 natEvent : 5 protocolIdentifier : 50",
           " 111 Data Records"}) {
    EXPECT_THAT(text, HasSubstr(expected));
  }
}

TEST_F(IpfixTest, Ipv6SubscriberIsItsPrefix) {
  std::vector<nat::NatEvent> events(40, make_event(nat::NatEventKind::kPortsAllocated, 1024));
  events.push_back(make_event(nat::NatEventKind::kPortQuotaExceeded, 0));
  events.push_back(make_event(nat::NatEventKind::kAddressExhausted, 0, packet::Protocol::kTcp));
  for (nat::NatEvent& event : events) event.set_subscriber(parse_ipv6_prefix("2001:db8:1:200::/56").value());
  {
    EventExporter exporter(config_);
    exporter.set_primary(true);
    exporter.append({1, 1}, events, {.max_ports_per_subscriber = 80});
    ASSERT_TRUE(
        wait_until([&] { return exporter.get_ipfix_statistics()->sent_event_count == events.size(); }));
  }
  const std::string text = decode_connection();
  for (const std::string fields :
       {"portRangeEnd : 65535 natEvent : 16", "maxEntriesPerUser : 80 natEvent : 13",
        "natEvent : 12 protocolIdentifier : 6"})
    EXPECT_THAT(text,
                HasSubstr(fields + " sourceIPv6Address : 2001:0db8:0001:0200:: sourceIPv6PrefixLength : 56"));
  EXPECT_THAT(text, testing::Not(HasSubstr("sourceIPv4Address")));
}

TEST_F(IpfixTest, NewPrimarySendsItsWindowAgainAfterLostConnection) {
  {
    EventExporter exporter(config_);
    exporter.append({1, 1}, std::array{make_event(nat::NatEventKind::kPortsAllocated, 1111)});
    exporter.append({1, 2}, std::array{make_event(nat::NatEventKind::kPortsAllocated, 2222)});
    exporter.set_primary(true);
    ASSERT_TRUE(wait_until([&] { return exporter.get_ipfix_statistics()->sent_event_count == 2; }));
    close(accept(listener_.get(), nullptr, nullptr));
    ASSERT_TRUE(wait_until([&] { return exporter.get_ipfix_statistics()->sent_event_count == 4; }));
  }
  EXPECT_THAT(decode_connection(),
              testing::AllOf(HasSubstr("portRangeStart : 1111"), HasSubstr("portRangeStart : 2222"),
                             HasSubstr(" 2 Data Records")));
}

TEST_F(IpfixTest, NewPrimaryOmitsEventsThatWereAcknowledgedLongAgo) {
  const TemporaryDirectory directory;
  const std::vector<std::uint8_t> state = encode_export_state(
      {.cursors = {{"IPFIX " + to_string(address_), {{1, 1}, BatchSet(LogPosition{1, 1})}}}});
  replace_file(directory.get_path() / kExportStateName, std::string(state.begin(), state.end()));
  {
    EventExporter exporter(config_, {.data_directory = directory.get_path()});
    exporter.append({1, 1}, std::array{make_event(nat::NatEventKind::kPortsAllocated, 1111)});
    exporter.append({1, 2}, std::array{make_event(nat::NatEventKind::kPortsAllocated, 2222)});
    exporter.set_primary(true);
    ASSERT_TRUE(wait_until([&] { return exporter.get_ipfix_statistics()->sent_event_count == 1; }));
    close(accept(listener_.get(), nullptr, nullptr));
    ASSERT_TRUE(wait_until([&] { return exporter.get_ipfix_statistics()->sent_event_count == 2; }));
  }
  EXPECT_THAT(decode_connection(),
              testing::AllOf(HasSubstr("portRangeStart : 2222"), HasSubstr(" 1 Data Records")));
}

TEST_F(IpfixTest, SpareBlocksAreNotExported) {
  {
    EventExporter exporter(config_);
    exporter.append({1, 1}, std::array{make_event(nat::NatEventKind::kPortsReserved, 1111),
                                       make_event(nat::NatEventKind::kReservationEnded, 1111),
                                       make_event(nat::NatEventKind::kPortsAllocated, 2222)});
    exporter.set_primary(true);
    ASSERT_TRUE(wait_until([&] { return exporter.get_ipfix_statistics()->sent_event_count != 0; }));
  }
  EXPECT_THAT(decode_connection(),
              testing::AllOf(HasSubstr("portRangeStart : 2222"), HasSubstr(" 1 Data Records")));
}

TEST_F(IpfixTest, BurstOfABootstrapIsSentWhole) {
  constexpr std::size_t kBatchCount = 400;
  const std::vector<nat::NatEvent> events(10'000, make_event(nat::NatEventKind::kPortsAllocated, 1024));
  const std::jthread collector([&] {
    FileDescriptor connection;
    wait_until(
        [&] { return (connection = FileDescriptor(accept(listener_.get(), nullptr, nullptr))).is_open(); });
    for (std::vector<char> buffer(1 << 16); recv(connection.get(), buffer.data(), buffer.size(), 0) > 0;) {
    }
  });
  EventExporter exporter(config_);
  exporter.set_primary(true);
  for (std::size_t batch = 0; batch < kBatchCount; ++batch)
    exporter.append({1, BatchIndex{batch + 1}}, events);
  const ExportStatistics& statistics = *exporter.get_ipfix_statistics();
  EXPECT_TRUE(wait_until([&] { return statistics.sent_event_count == kBatchCount * events.size(); }, 200));
  EXPECT_EQ(statistics.dropped_event_count, 0U);
}

}  // namespace
}  // namespace ftnat::audit
