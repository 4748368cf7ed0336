// The wire format of one connection to a collector.
#pragma once

#include <functional>

#include "audit/exported_event.h"
#include "nat/connection_events.h"

namespace ftnat::audit {

class EventEncoder {
 public:
  // An IPFIX message of this many events fits into a datagram at MTU 1500.
  static constexpr std::size_t kMaxEventCount = 32;
  // Receives one datagram, or the next bytes of a stream.
  using MessageSink = std::function<void(Bytes)>;

  virtual ~EventEncoder() = default;

  // `events` has at most kMaxEventCount elements, and no reservation event.
  virtual void encode_events(std::span<const ExportedEvent> events, const MessageSink& send_message) = 0;
  // Likewise at most kMaxEventCount.
  virtual void encode_connections(std::span<const nat::ConnectionEvent> events, ClockError clock_error,
                                  const MessageSink& send_message) = 0;
};

}  // namespace ftnat::audit
