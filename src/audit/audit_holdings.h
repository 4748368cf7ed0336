// Turns allocation and release records into holdings: the periods in which one subscriber had some ports.
#pragma once

#include "audit/audit_file.h"

namespace ftnat::audit {

struct PositionedEvent {
  LogPosition position;
  nat::NatEvent event;
};

struct Holding {
  nat::NatEvent allocation;      // Its time is INT64_MIN if only the release is on record.
  WallTimeMs start_ms = 0;       // The time of `start`.
  WallTimeMs end_ms{INT64_MAX};  // INT64_MAX while it is in force.
  LogPosition start;             // Of the allocation, or else of the last gap before the release.
  LogPosition end{Epoch{UINT64_MAX}, 0};

  // A spare block: no mapping on record used it in this period.
  [[nodiscard]] bool is_reserved() const { return allocation.kind == nat::NatEventKind::kPortsReserved; }
};

// The records of `files` without duplicates and without those that the baseline replaces. They are grouped by
// port range and protocol, and each group is in log order.
std::vector<PositionedEvent> collect_events(const std::vector<AuditFile>& files,
                                            const AuditCoverage& coverage);

// `events` is in the order of collect_events(). An epoch that resumed from an earlier batch (`ftnat recover`)
// undoes the later events at the time of its own start.
std::vector<Holding> build_holdings(std::span<const PositionedEvent> events, const AuditCoverage& coverage);

}  // namespace ftnat::audit
