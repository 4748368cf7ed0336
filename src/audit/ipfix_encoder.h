// Encodes NAT events as IPFIX messages with the events and elements of RFC 8158.
#pragma once

#include <memory>

#include "audit/event_encoder.h"
#include "base/clock.h"
#include "config/config.h"

namespace ftnat::audit {

class IpfixEncoder : public EventEncoder {
 public:
  IpfixEncoder(config::ExportTransport transport, std::uint32_t observation_domain,
               const Clock& clock = kSystemClock);
  ~IpfixEncoder() override;

  // Sends the templates first: once over TCP, and periodically over UDP.
  void encode_events(std::span<const ExportedEvent> events, const MessageSink& send_message) override;
  void encode_connections(std::span<const nat::ConnectionEvent> events, ClockError clock_error,
                          const MessageSink& send_message) override;

 private:
  struct Session;

  void send_templates_if_due(const MessageSink& send_message);

  const config::ExportTransport transport_;
  const Clock& clock_;
  std::unique_ptr<Session> session_;
  MonotonicNs next_template_ns_ = 0;
  bool has_connection_templates_ = false;  // A collector gets them only with the first such record.
};

}  // namespace ftnat::audit
