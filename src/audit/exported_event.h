// An event as a collector receives it.
#pragma once

#include <functional>

#include "base/clock_error.h"
#include "nat/events.h"
#include "nat/policy/settings.h"

namespace ftnat::audit {

struct ExportedEvent : nat::NatEvent {
  std::uint32_t limit = 0;  // The value of the quota that was reached; 0 for other events.
  ClockError clock_error = ClockError::kUnmeasured;  // Of its time.
};

// The bound on a time's error that a collector gets with it. 0 if it is under a second, since a busy host
// causes such bounds too.
constexpr WallTimeMs get_exported_error_ms(ClockError error) {
  const WallTimeMs error_ms = get_max_error_ms(std::min(error, ClockError::kUnbounded));
  return error_ms < 1000 ? 0 : error_ms;
}

// The values of the [nat] keys with these names.
struct QuotaLimits {
  // The value of the quota that `event` reports, or 0.
  [[nodiscard]] std::uint32_t get_limit(const nat::NatEvent& event) const {
    if (const std::uint32_t limit = event.get_own_limit()) return limit;
    if (event.kind == nat::NatEventKind::kTableFull) return max_connections;
    const bool is_port_quota = event.kind == nat::NatEventKind::kPortQuotaExceeded;
    if (!is_port_quota && event.kind != nat::NatEventKind::kConnectionQuotaExceeded) return 0;
    const nat::Quota quota =
        (find_quota ? find_quota(event) : std::nullopt)
            .value_or(nat::Quota{max_ports_per_subscriber, max_connections_per_subscriber});
    return is_port_quota ? quota.max_ports : quota.max_connections;
  }

  std::uint32_t max_connections = 0;
  std::uint32_t max_ports_per_subscriber = 0;
  std::uint32_t max_connections_per_subscriber = 0;
  // Optional: the quota of an event's class and protocol, which takes the place of the two above.
  std::function<std::optional<nat::Quota>(const nat::NatEvent&)> find_quota;
};

}  // namespace ftnat::audit
