// The openings of logged connections. They are derived from log batches alone, so every node sees the same.
#pragma once

#include "base/ipv6_address.h"
#include "nat/record_index.h"

namespace ftnat::nat {

struct ConnectionEvent {
  auto operator<=>(const ConnectionEvent&) const = default;
  [[nodiscard]] bool is_ipv6() const { return prefix_length != 0; }

  WallTimeMs wall_time_ms = 0;  // When the batch was sealed: before any packet of the connection left.
  Ipv6Address ipv6_host;        // With is_ipv6(), it replaces inside.address, which is 0.
  Endpoint inside;
  Endpoint external;
  Endpoint remote;
  packet::Protocol protocol = packet::Protocol::kNone;
  bool is_inbound = false;         // The remote host has opened it.
  std::uint8_t prefix_length = 0;  // Of an IPv6 subscriber.
};

// The subscriber's address or prefix, and the address of its host.
std::string format_event_subscriber(const ConnectionEvent& event);
std::string format_inside_address(const ConnectionEvent& event);

// Appends those of `batch`, which may be in its form on disk.
void extract_connection_events(log::BatchView batch, const RecordIndex& index,
                               std::vector<ConnectionEvent>& events);

}  // namespace ftnat::nat
