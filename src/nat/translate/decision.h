#pragma once

#include "base/address.h"
#include "packet/drop_reason.h"

namespace ftnat::nat {

constexpr std::uint16_t kNoRule = UINT16_MAX;

// The state machine's verdict on one packet.
struct Decision {
  packet::DropReason drop_reason = packet::DropReason::kNone;
  // Replaces the packet's local endpoint: the source of an outbound packet, the destination of an inbound
  // one.
  Endpoint translated;
  std::uint32_t subscriber = 0;  // Index for traffic counters. Set if the packet passes.
  // Output commit: the packet, or any reply to it, may leave once this batch is committed.
  BatchIndex required_batch = 0;
  std::uint16_t rule = kNoRule;  // The firewall rule that refused the packet.
};

}  // namespace ftnat::nat
