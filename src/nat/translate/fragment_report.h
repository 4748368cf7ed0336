// What a node tells its peers about a datagram whose fragments reach several nodes (fragment_cache.h).
#pragma once

#include <array>

#include "nat/translate/route.h"
#include "packet/flow.h"

namespace ftnat::nat {

// Also the format on the wire, so every bit pattern is a value. Repeating a report changes nothing.
struct FragmentReport {
  static constexpr std::uint16_t kHasOutboundLeg = 1;
  static constexpr std::uint16_t kHasInboundLeg = 2;
  static constexpr std::uint16_t kHasIdentification = 4;
  static constexpr std::uint16_t kHasSum = 8;
  static constexpr std::uint16_t kIsComplete = 16;      // Every fragment has reached some node.
  static constexpr std::uint16_t kHasHeavySender = 32;  // See FragmentUsage::is_heavy_sender().
  // From FragmentCache::Result::idle_reports, and never sent. sent_ms is when this node learned the route.
  static constexpr std::uint16_t kIsIdleRoute = 64;

  // A later fragment has no port to replace.
  struct Leg {
    Ipv4Address address;
    std::uint32_t subscriber = 0;
  };

  [[nodiscard]] bool has_flag(std::uint16_t flag) const { return (flags & flag) != 0; }
  [[nodiscard]] bool is_valid(std::uint32_t subscriber_count) const {
    return has_flag(key.side == Side::kInside ? kHasOutboundLeg : kHasInboundLeg) && first_bytes > 0 &&
           outbound.subscriber < subscriber_count && inbound.subscriber < subscriber_count;
  }
  void set_route(const Route& route) {
    if (route.outbound) outbound = {route.outbound->translated.address, route.outbound->subscriber};
    if (route.inbound) inbound = {route.inbound->translated.address, route.inbound->subscriber};
    identification = route.identification.value_or(0);
    if (route.outbound) external_port = route.outbound->translated.port;
    host = route.host;
    flags |= (route.outbound ? kHasOutboundLeg : 0) | (route.inbound ? kHasInboundLeg : 0) |
             (route.identification ? kHasIdentification : 0);
  }
  [[nodiscard]] Route get_route() const {
    Route route{.host = host};
    if (has_flag(kHasOutboundLeg))
      route.outbound = Route::Leg{{outbound.address, external_port}, outbound.subscriber};
    if (has_flag(kHasInboundLeg)) route.inbound = Route::Leg{{inbound.address}, inbound.subscriber};
    if (has_flag(kHasIdentification)) route.identification = identification;
    return route;
  }

  packet::FlowKey key;  // The original identification is its local port.
  GroupTimeMs sent_ms = 0;
  // These three describe the first fragment.
  std::uint32_t first_digest = 0;
  std::uint16_t first_bytes = 0;
  std::uint16_t first_sum = 0;
  Leg outbound;
  Leg inbound;
  std::uint16_t identification = 0;
  std::uint16_t later_bytes = 0;  // Of the later fragments that the reporting node has received.
  std::uint16_t later_sum = 0;    // Of the same fragments.
  std::uint16_t total_bytes = 0;  // 0 if the reporting node does not know.
  std::uint16_t flags = 0;
  // If the reporting node has verified the whole datagram: each peer's later_bytes and later_sum in it.
  std::array<std::uint16_t, kGroupSize> verified_bytes{};
  std::array<std::uint16_t, kGroupSize> verified_sums{};
  // These three are from the first fragment's transport header.
  std::uint16_t local_port = 0;
  std::uint16_t remote_port = 0;
  std::uint16_t min_total_bytes = 0;
  std::uint16_t external_port = 0;  // Of the outbound leg.
  std::uint16_t reserved = 0;
  Ipv6Address host;  // See Route::host.
};
static_assert(sizeof(FragmentReport) == 96);

}  // namespace ftnat::nat
