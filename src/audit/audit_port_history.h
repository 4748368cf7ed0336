// One port's records in one history, and every reason to doubt them at the time of a query.
#pragma once

#include "audit/audit_group.h"
#include "audit/audit_lookup.h"
#include "audit/audit_timeline.h"

namespace ftnat::audit {

std::set<nat::SubscriberName> get_subscribers(const std::vector<Holding>& holdings);
// "A or B", or "no subscriber".
std::string format_subscribers(const std::vector<Holding>& holdings);

class PortHistory {
 public:
  // `files` has only the records of the query's port.
  PortHistory(const std::vector<AuditFile>& files, AuditHistory history, const AuditGroup& group,
              const LookupQuery& query);
  PortHistory(const PortHistory&) = delete;
  PortHistory& operator=(const PortHistory&) = delete;

  // From the earliest to the latest time that a batch can have.
  [[nodiscard]] WallTimeRange get_extent() const;
  // Whether the whole query lies between two batches whose clock error was measured.
  [[nodiscard]] bool has_measured_query() const;
  // The end of the last span that starts before the query, or INT64_MIN.
  [[nodiscard]] WallTimeMs get_last_service_ms() const;
  // has_conflicts is the result of has_conflicting_spans() for the history's directory.
  [[nodiscard]] LookupResult look_up(bool has_conflicts = false) const;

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
  [[nodiscard]] bool may_have_ended_in_gap(const Holding& holding) const;
  [[nodiscard]] bool is_determined_after(BatchIndex batch, const LookupResult& result) const;
  void check_ends(LookupResult& result) const;
  void check_baseline(LookupResult& result) const;
  void check_gaps(LookupResult& result) const;
  void check_conflicts(LookupResult& result) const;
  void check_removed_mappings(LookupResult& result) const;
  void check_branches(LookupResult& result) const;
  void check_reservations(const WallTimeRange& tail, LookupResult& result) const;
  void check_clock_errors(LookupResult& result) const;
  void check_clock_steps(LookupResult& result) const;

  const LookupQuery query_;
  const AuditHistory history_;
  const AuditTimeline timeline_;
  std::vector<AuditRecord> records_;
  std::vector<Holding> holdings_;  // Without reserved_holdings_.
  std::vector<Holding> reserved_holdings_;
  std::set<packet::Protocol>
      static_protocols_;  // Those of the query that have had a static mapping on the port.
};

}  // namespace ftnat::audit
