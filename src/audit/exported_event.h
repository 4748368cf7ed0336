// An event as a collector receives it.
#pragma once

#include "nat/events.h"

namespace ftnat::audit {

struct ExportedEvent : nat::NatEvent {
  std::uint32_t limit = 0;  // The value of the quota that was reached; 0 for other events.
};

// The values of the [nat] keys with these names.
struct QuotaLimits {
  std::uint32_t max_connections = 0;
  std::uint32_t max_ports_per_subscriber = 0;
  std::uint32_t max_connections_per_subscriber = 0;

  [[nodiscard]] std::uint32_t get_limit(nat::NatEventKind kind) const {
    if (kind == nat::NatEventKind::kTableFull) return max_connections;
    if (kind == nat::NatEventKind::kPortQuotaExceeded) return max_ports_per_subscriber;
    return kind == nat::NatEventKind::kConnectionQuotaExceeded ? max_connections_per_subscriber : 0;
  }
};

}  // namespace ftnat::audit
