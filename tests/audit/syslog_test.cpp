#include <gmock/gmock.h>

#include "audit/event_exporter.h"
#include "tests/audit/rsyslog_collector.h"

namespace ftnat::audit {
namespace {

TEST(Syslog, RsyslogDecodesEveryEventKindOverTcpAndUdp) {
  using Kind = nat::NatEventKind;
  constexpr WallTimeMs kTimeMs{1'700'000'000'250};
  constexpr Ipv4Address kSubscriber{0x64400001};
  std::vector<nat::NatEvent> events;
  for (const Kind kind : {Kind::kPortsReserved, Kind::kPortsAllocated, Kind::kPortsReleased}) {
    events.push_back({kTimeMs, kSubscriber, {0xCB007101}, 1024, 1087, kind});
    events.push_back({kTimeMs, kSubscriber, {0xCB007101}, 80, 80, kind, packet::Protocol::kTcp});
  }
  for (const Kind kind : {Kind::kPoolExhausted, Kind::kAddressExhausted, Kind::kPortQuotaExceeded,
                          Kind::kConnectionQuotaExceeded, Kind::kTableFull})
    events.push_back({.wall_time_ms = kTimeMs, .inside_address = kSubscriber, .kind = kind});
  const auto format_record = [](const char* severity, const char* message_id, const char* fields) {
    return fmt::format("local0.{} 2023-11-14T22:13:20.250Z ftnat {} subscriber=100.64.0.1{}", severity,
                       message_id, fields);
  };
  const char* block = " external_address=203.0.113.1 first_port=1024 last_port=1087";
  const char* mapping = " external_address=203.0.113.1 first_port=80 last_port=80 protocol=tcp";
  const std::set<std::string> expected = {format_record("info", "BLOCK_ALLOCATED", block),
                                          format_record("info", "BLOCK_RELEASED", block),
                                          format_record("info", "MAPPING_ADDED", mapping),
                                          format_record("info", "MAPPING_REMOVED", mapping),
                                          format_record("warning", "POOL_EXHAUSTED", ""),
                                          format_record("warning", "ADDRESS_EXHAUSTED", ""),
                                          format_record("warning", "PORT_QUOTA", " limit=80"),
                                          format_record("warning", "CONNECTION_QUOTA", " limit=7"),
                                          format_record("warning", "TABLE_FULL", " limit=900")};
  for (const auto transport : {config::ExportTransport::kTcp, config::ExportTransport::kUdp}) {
    const RsyslogCollector collector;
    EventExporter exporter({.syslog_collectors = {collector.get_address()}, .syslog_transport = transport});
    exporter.set_primary(true);
    exporter.append(
        {1, 1}, events,
        {.max_connections = 900, .max_ports_per_subscriber = 80, .max_connections_per_subscriber = 7});
    wait_until([&] { return collector.read_records().size() >= expected.size(); });
    EXPECT_EQ(collector.read_records(), expected);
  }
}

}  // namespace
}  // namespace ftnat::audit
