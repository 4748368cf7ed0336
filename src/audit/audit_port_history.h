// One port's records in the files of one group, and every reason to doubt them at the time of a query.
#pragma once

#include "audit/audit_group.h"
#include "audit/audit_lookup.h"
#include "audit/audit_timeline.h"

namespace ftnat::audit {

std::set<Ipv4Address> get_subscribers(const std::vector<Holding>& holdings);
// "A or B", or "no subscriber".
std::string format_subscribers(const std::vector<Holding>& holdings);

class PortHistory {
 public:
  // `files` has only the records of the query's port.
  PortHistory(const std::vector<AuditFile>& files, const AuditGroup& group, const LookupQuery& query);
  PortHistory(const PortHistory&) = delete;
  PortHistory& operator=(const PortHistory&) = delete;

  [[nodiscard]] bool is_empty() const { return coverage_.get_spans().empty(); }
  // The rest require that it is not empty.
  // From the earliest to the latest time that a batch can have.
  [[nodiscard]] WallTimeRange get_extent() const;
  // Whether the whole query lies between two batches whose clock error was measured.
  [[nodiscard]] bool has_measured_query() const;
  [[nodiscard]] LookupResult look_up() const;

 private:
  // The assumption that the clock of the segments from first_index to before end_index was ahead by error_ms.
  struct ClockAssumption {
    std::size_t first_index = 0;
    std::size_t end_index = 0;
    WallTimeMs error_ms = 0;
    bool includes_measured_segments = false;
  };

  [[nodiscard]] bool is_held_in_segment(const Holding& holding, const ClockSegment& segment,
                                        WallTimeMs shift_ms) const;
  [[nodiscard]] std::vector<Holding> find_holdings(const ClockAssumption& assumption) const;
  [[nodiscard]] bool is_settled_since(LogPosition position, const LookupResult& result) const;
  void check_ends(LookupResult& result) const;
  void check_baseline(LookupResult& result) const;
  void check_gaps(LookupResult& result) const;
  void check_recoveries(LookupResult& result) const;
  void check_reservations(const WallTimeRange& tail, LookupResult& result) const;
  void check_clock_errors(LookupResult& result) const;
  void check_clock_steps(LookupResult& result) const;

  const LookupQuery query_;
  const AuditCoverage coverage_;
  const AuditTimeline timeline_;
  std::vector<PositionedEvent> events_;
  std::vector<Holding> holdings_;  // Without reserved_holdings_.
  std::vector<Holding> reserved_holdings_;
  std::set<packet::Protocol>
      static_protocols_;  // Those of the query that have had a static mapping on the port.
};

}  // namespace ftnat::audit
