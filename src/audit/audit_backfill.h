// Copies the audit records that one node lacks from another, for the current group and for earlier ones.
//
// Each channel carries one request and one reply of bounded size. The requester uses its disk only between
// channels, and the peer sends keepalives while it waits for its own, so neither times out.
//
//   request: kAuditChannelTag | GroupId | LogPosition limit | a block with the requester's ranges
//   reply:   for each file with other spans up to the limit, blocks of records and then a block of spans;
//            an index block; a last message that says whether files or records were left out, and lists the
//            peer's groups
//
// A block with neither records nor spans is a keepalive.
#pragma once

#include <stop_token>

#include "audit/audit_store.h"
#include "peer/blocking_channel.h"

namespace ftnat::audit {

// The first byte of a bulk channel's first message.
constexpr std::uint8_t kAuditChannelTag = 2;
// In its place for an export spool, whose baselines would replace the records of an audit trail.
constexpr std::uint8_t kSpoolChannelTag = 5;

struct BackfillOptions {
  std::function<std::unique_ptr<peer::BlockingChannel>()> open_channel;
  GroupId group_id = 0;  // The current group.
  LogPosition limit;     // The batches of its branch after it and after the files are not copied.
  WallTimeMs retention_ms = 0;
  WallTimeMs now_wall_ms = 0;
  std::stop_token stop_token;
  std::uint8_t channel_tag = kAuditChannelTag;
};

// All throw std::runtime_error if the channel or the disk fails or a message is invalid.
// These two return the count of new files. The first also throws, after it has copied the files, if the peer
// has records that are only in memory.
std::size_t copy_current_group(AuditStore& store, const BackfillOptions& options);
// Leaves out the groups that retention would remove.
std::size_t copy_earlier_groups(AuditStore& store, const BackfillOptions& options);
void serve_audit_records(peer::BlockingChannel& channel, AuditStore& store, Bytes request,
                         bool has_unwritten_records = false);
// The reply of a node whose trail is disabled.
void serve_no_records(peer::BlockingChannel& channel);

}  // namespace ftnat::audit
