// Events for the tests of the export, and a collector that records them.
#pragma once

#include <sys/socket.h>

#include "audit/event_exporter.h"
#include "tests/audit/audit_fixture.h"
#include "tests/base/free_port.h"

namespace ftnat::audit {

inline std::vector<nat::NatEvent> make_allocations(std::size_t count) {
  return {count, nat::NatEvent{kStartMs, {0x64400001}, {0xCB007101}, 1024, 1087}};
}

inline ExportBatches read_due_batches(ExportSource& source, ExportCursor& cursor) {
  EventBuffer backlog;
  return source.read_due_batches(cursor, backlog, SIZE_MAX);
}

inline std::size_t count_due_events(ExportSource& source, ExportCursor& cursor) {
  return read_due_batches(source, cursor).events.size();
}

class UdpSyslogCollector {
 public:
  [[nodiscard]] config::TelemetryConfig get_config() const {
    return {.syslog_collectors = {to_string(get_local_endpoint(socket_))},
            .syslog_transport = config::ExportTransport::kUdp};
  }

  // Each is "MSGID - FIELDS". Returns fewer after kHangTimeoutS without one.
  [[nodiscard]] std::vector<std::string> receive_messages(std::size_t count) const {
    constexpr std::string_view kApplicationName = " ftnat - ";
    std::vector<std::string> messages;
    pollfd descriptor{.fd = socket_.get(), .events = POLLIN};
    while (messages.size() < count && wait_for_events({&descriptor, 1}, kHangTimeoutS * kSecondNs)) {
      std::string message(2000, '\0');
      message.resize(std::max<ssize_t>(0, recv(socket_.get(), message.data(), message.size(), 0)));
      messages.push_back(message.substr(message.find(kApplicationName) + kApplicationName.size()));
    }
    return messages;
  }

 private:
  const FileDescriptor socket_ = create_bound_socket(SOCK_DGRAM, *parse_endpoint("127.0.0.1:0"));
};

}  // namespace ftnat::audit
