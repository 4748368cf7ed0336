#pragma once

#include <optional>

#include "nat/policy/ipv6_ids.h"
#include "nat/translate/decision.h"
#include "packet/pcp.h"

namespace ftnat::nat {

// What happens to one datagram, and so to each of its fragments. An outbound datagram has an outbound leg,
// an inbound datagram an inbound leg, and a hairpin both.
struct Route {
  struct Leg {
    Endpoint translated;
    std::uint32_t subscriber = 0;
  };
  struct PcpAnswer {
    std::uint32_t epoch_s = 0;
    std::uint16_t lifetime_s = 0;
    packet::PcpResult result = packet::PcpResult::kSuccess;
  };

  [[nodiscard]] Side get_egress() const { return inbound ? Side::kInside : Side::kOutside; }
  [[nodiscard]] bool leads_to_host() const { return inbound && is_host_id(inbound->translated.address); }

  std::optional<Leg> outbound;  // Replaces the source.
  std::optional<Leg> inbound;   // Replaces the destination.
  // Replaces the IP identification.
  std::optional<std::uint16_t> identification;
  // Replaces the IP identification in the quote of an ICMP error.
  std::optional<std::uint16_t> quoted_identification;
  packet::DropReason drop_reason = packet::DropReason::kNone;
  std::uint16_t rule = kNoRule;  // The firewall rule of drop_reason.
  // The datagram is a PCP request, and gets this response. `outbound` only has the external endpoint for it.
  std::optional<PcpAnswer> pcp;
  BatchIndex required_batch = 0;
  Ipv6Address host;  // With leads_to_host(), the destination. The leg's host ID only stands in for it.
};

}  // namespace ftnat::nat
