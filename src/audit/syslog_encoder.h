// Encodes each NAT event as one syslog message (RFC 5424), such as
//
//   <132>1 2027-01-06T07:48:18.503Z nat1 ftnat - PORT_QUOTA - subscriber=100.64.6.234 limit=4096
//
// The fields are in MSG, since structured data with them would need a private enterprise number.
#pragma once

#include "audit/event_encoder.h"
#include "config/config.h"

namespace ftnat::audit {

class SyslogEncoder : public EventEncoder {
 public:
  explicit SyslogEncoder(config::ExportTransport transport);

  void encode_events(std::span<const ExportedEvent> events, const MessageSink& send_message) override;
  void encode_connections(std::span<const nat::ConnectionEvent> events, ClockError clock_error,
                          const MessageSink& send_message) override;

 private:
  // Over TCP it only appends to frames_.
  void add_message(std::string_view message, const MessageSink& send_message);
  void send_frames(const MessageSink& send_message);

  const config::ExportTransport transport_;
  const std::string host_name_;
  std::string frames_;
};

}  // namespace ftnat::audit
