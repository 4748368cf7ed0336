// One connection to an IPFIX or syslog collector. Its functions block, and throw std::runtime_error if the
// connection fails.
#pragma once

#include <memory>

#include "audit/event_buffer.h"
#include "audit/event_encoder.h"
#include "base/file_descriptor.h"
#include "config/config.h"

namespace ftnat::audit {

struct Collector {
  std::string format_name;  // "IPFIX" or "syslog".
  std::string address;      // "host:port".
  config::ExportTransport transport;
  std::function<std::unique_ptr<EventEncoder>()> create_encoder;  // Called for each connection.

  // Identifies it in the ExportState.
  [[nodiscard]] std::string get_name() const { return format_name + " " + address; }
  [[nodiscard]] bool uses_tcp() const { return transport == config::ExportTransport::kTcp; }
};

// Without duplicates.
std::vector<Collector> list_collectors(const config::TelemetryConfig& config);

class CollectorConnection {
 public:
  // A collector that acknowledges nothing for so long is unreachable. By default TCP retransmits for about 15
  // minutes, and never notices a dead peer while it is idle.
  static constexpr MonotonicNs kAcknowledgmentTimeoutNs = 30 * kSecondNs;
  static constexpr MonotonicNs kConnectTimeoutNs = 2 * kSecondNs;

  // The first send reports a refused connection. should_abandon() ends a wait for DNS or the handshake.
  explicit CollectorConnection(
      const Collector& collector, const std::function<bool()>& should_abandon = [] { return false; });

  // Over TCP, returns once the collector has acknowledged every byte. check_deadline() may throw to end a
  // wait.
  void send_events(
      std::span<const PositionedEvent> events, const std::function<void()>& check_deadline = [] {});
  void send_connections(std::span<const nat::ConnectionEvent> events, ClockError clock_error,
                        const std::function<void()>& check_deadline);
  void check_open() const;
  // Ends this side of a TCP connection. The collector answers with the end of its own.
  [[nodiscard]] FileDescriptor shut_down() &&;
  // Over TCP, also waits for that answer, up to kAcknowledgmentTimeoutNs.
  void close_after_reading() &&;

 private:
  void wait_for_acknowledgment(const std::function<void()>& check_deadline);
  void send_message(Bytes message, const std::function<void()>& check_deadline);

  bool uses_tcp_;
  FileDescriptor socket_;
  std::unique_ptr<EventEncoder> encoder_;
};

}  // namespace ftnat::audit
