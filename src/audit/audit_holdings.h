// Turns allocation and release records into holdings: the periods in which one subscriber had some ports.
#pragma once

#include "audit/audit_file.h"
#include "audit/audit_history.h"

namespace ftnat::audit {

struct Holding {
  nat::NatEvent allocation;      // Its time is INT64_MIN if only the release is on record.
  WallTimeMs start_ms = 0;       // The time of `start`.
  WallTimeMs end_ms{INT64_MAX};  // INT64_MAX while it is in force.
  BatchIndex start = 0;          // Of the allocation, or else of the last gap before the release.
  BatchIndex end{UINT64_MAX};
  bool is_end_inexact = false;  // A gap may hide an earlier release, so end_ms is only an upper bound.

  // A spare block: no mapping on record used it in this period.
  [[nodiscard]] bool is_reserved() const { return allocation.kind == nat::NatEventKind::kPortsReserved; }
};

// Equal for the copies of a holding from several ports, histories or trails.
inline auto get_holding_key(const Holding& holding) {
  const nat::NatEvent& event = holding.allocation;
  return std::tuple(holding.start_ms, event.external_address, event.first_port, event.protocol,
                    event.get_subscriber(), event.remote_address);
}

// The records of `history` in `files`, without duplicates. They are grouped by port range and protocol, and
// each group is in log order.
std::vector<AuditRecord> collect_records(const std::vector<AuditFile>& files, const AuditHistory& history);

// `records` is in the order of collect_records().
std::vector<Holding> build_holdings(std::span<const AuditRecord> records, const AuditHistory& history);

}  // namespace ftnat::audit
