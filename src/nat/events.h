// Events for the audit trail and the export. They are derived from log batches, so every node sees the same.
#pragma once

#include <optional>

#include "base/address.h"
#include "packet/drop_reason.h"
#include "packet/flow.h"

namespace ftnat::nat {

enum class NatEventKind : std::uint8_t {
  kPortsAllocated = 1,  // A port block at its first mapping, or the ports of a static mapping.
  kPortsReleased = 2,   // For a block: at the end of its quarantine.
  kPoolExhausted = 3,   // This and the next four are rate-limited at their source.
  kAddressExhausted = 4,
  kPortQuotaExceeded = 5,
  kConnectionQuotaExceeded = 6,
  kTableFull = 7,
  kPortsReserved = 8,     // A spare block. Only a lost log tail can have used it without kPortsAllocated.
  kReservationEnded = 9,  // A spare block was returned without a mapping.
};

// How long after a recovery an absent node can still emit packets of the lost tail: two read leases and the
// hold limit.
constexpr std::uint32_t kRecoveryOverlapMs = 1750;

// The export omits these.
constexpr bool is_reservation_event(NatEventKind kind) {
  return kind == NatEventKind::kPortsReserved || kind == NatEventKind::kReservationEnded;
}

// The audit trail stores these.
constexpr bool is_port_event(NatEventKind kind) {
  return kind == NatEventKind::kPortsAllocated || kind == NatEventKind::kPortsReleased ||
         is_reservation_event(kind);
}

// The event of the limit that `reason` stands for. Empty if it is no limit.
constexpr std::optional<NatEventKind> get_limit_event(packet::DropReason reason) {
  switch (reason) {
    case packet::DropReason::kPortQuota:
      return NatEventKind::kPortQuotaExceeded;
    case packet::DropReason::kConnectionQuota:
    case packet::DropReason::kConnectionRate:
      return NatEventKind::kConnectionQuotaExceeded;
    case packet::DropReason::kAddressExhausted:
      return NatEventKind::kAddressExhausted;
    case packet::DropReason::kPoolExhausted:
      return NatEventKind::kPoolExhausted;
    case packet::DropReason::kTableFull:
      return NatEventKind::kTableFull;
    default:
      return std::nullopt;
  }
}

struct NatEvent {
  WallTimeMs wall_time_ms = 0;  // When the batch was sealed: before any packet that depends on it left.
  Ipv4Address inside_address;
  Ipv4Address external_address;
  std::uint16_t first_port = 0;
  std::uint16_t last_port = 0;
  NatEventKind kind = NatEventKind::kPortsAllocated;
  // kNone: every protocol. Set only for a static mapping, kAddressExhausted and a protocol's own quota.
  packet::Protocol protocol = packet::Protocol::kNone;
  std::uint16_t reserved = 0;
};
static_assert(sizeof(NatEvent) == 24);

}  // namespace ftnat::nat
