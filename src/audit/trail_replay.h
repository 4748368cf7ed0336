// Reads events from an audit directory for `ftnat export`, which repairs or fills a collector. They are the
// events that the nodes export, with the same times, so a collector that has one gets an exact duplicate.
#pragma once

#include "audit/audit_store.h"
#include "audit/event_buffer.h"

namespace ftnat::audit {

using EventRoundSink = std::function<void(std::span<const PositionedEvent>)>;

// The last span of the history that is in force. Nothing if `coverage` is empty.
std::optional<AuditSpan> find_trail_end(const AuditCoverage& coverage);

// `groups` is from AuditStore::list_groups(). These two return the reasons why events may be missing, and
// throw std::runtime_error if they need a file that is damaged or unreadable. Each allocation and release
// that may be from since_ms on, in the order of the log.
std::vector<std::string> replay_events_since(const std::vector<GroupFiles>& groups, WallTimeMs since_ms,
                                             const EventRoundSink& send_events);
// The allocation of each holding that is in force at the end of the current group's trail.
std::vector<std::string> replay_open_holdings(const std::vector<GroupFiles>& groups,
                                              const EventRoundSink& send_events);

}  // namespace ftnat::audit
