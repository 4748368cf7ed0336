// The releases that no batch has, because the log of their holdings ended.
//
// A history (audit_history.h) ends when a recovery abandons it, or when another group starts. Each holding
// that was in force at its end, and that its successor does not have, ends 1 ms before the successor starts.
// Example: branch A allocates block 7 in batch 110, and a recovery starts branch B after batch 100. Block 7
// is released just before B.
//
// The releases are a function of the trail, so every node derives the same events.
#pragma once

#include <stop_token>

#include "audit/audit_history.h"
#include "audit/audit_store.h"
#include "audit/batch_set.h"
#include "audit/exported_event.h"

namespace ftnat::audit {

struct EndedHistory {
  // Of its releases in a cursor. It follows every batch of the last branch, and changes if a peer supplies
  // more of that branch.
  LogPosition position;
  LogPosition next_position;  // The first batch of the history or group that follows.
  WallTimeMs release_ms = 0;
  ClockError clock_error = ClockError::kUnmeasured;  // Of that time.
  std::size_t group_index = 0;
  AuditHistory history;
  // These two only after a recovery: the history that goes on, and the last batch that both have, or 0 if
  // retention has folded it.
  std::optional<AuditHistory> successor;
  BatchIndex fork_batch = 0;
};

// `groups` is from AuditStore::list_groups(). It reads no file.
std::vector<EndedHistory> list_ended_histories(const std::vector<GroupFiles>& groups);
// Whether exported_batches have the releases of a longer part of that group, whose files are gone.
bool has_later_end(const EndedHistory& ended, const BatchSet& exported_batches);

// These three read one file at a time, and keep one entry for each block. They throw std::runtime_error if a
// file is damaged or gone, or at a stop. Reads the files after the fork, which for a new group are all those
// of the old one.
std::vector<nat::NatEvent> derive_implied_releases(const std::vector<GroupFiles>& groups,
                                                   const EndedHistory& ended,
                                                   const std::stop_token& stop_token = {});
// A recovery may undo releases, so its winner exports every holding again. These are those events, if
// `history` has the recovery that follows `ended`. It reads every file up to there.
std::vector<nat::NatEvent> derive_recovered_allocations(const GroupFiles& group, AuditHistory history,
                                                        const EndedHistory& ended);
// The allocations in force at the end of `history`, as they were recorded, in the order of their times.
// It omits those in the oldest files that it has not read by deadline_ns.
std::vector<ExportedEvent> list_open_holdings(const GroupFiles& group, const AuditHistory& history,
                                              MonotonicNs deadline_ns = MonotonicNs{INT64_MAX},
                                              bool includes_reservations = false,
                                              const std::stop_token& stop_token = {});

}  // namespace ftnat::audit
