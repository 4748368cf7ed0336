// Encodes NAT events as IPFIX messages with the events and elements of RFC 8158.
#pragma once

#include <memory>

#include "audit/exported_event.h"

namespace ftnat::audit {

// One transport session.
class IpfixEncoder {
 public:
  // A message of this many events fits into a datagram at MTU 1500.
  static constexpr std::size_t kMaxEventCount = 32;

  explicit IpfixEncoder(std::uint32_t observation_domain);
  ~IpfixEncoder();

  // Each returns one message, which is valid until the next call.
  Bytes encode_templates();
  Bytes encode_events(std::span<const ExportedEvent> events);

 private:
  struct Session;
  std::unique_ptr<Session> session_;
};

}  // namespace ftnat::audit
