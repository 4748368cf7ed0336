// Copies the audit records that one node lacks from another.
//
// The request is kAuditChannelTag, a LogPosition and a block with the requester's spans. For each file that
// has other spans up to that position, the reply has blocks of records and then a block of spans. A block
// with neither is a keepalive, and an index block ends the reply.
#pragma once

#include <stop_token>

#include "group/peer_network.h"
#include "telemetry/audit_file.h"

namespace ftnat {

// The first byte of a bulk channel's first message.
constexpr std::uint8_t kAuditChannelTag = 2;

// Both throw std::runtime_error if the channel or the disk fails or a message is invalid.
// Fetches what the directory lacks up to `limit` or the end of its coverage. Returns the count of new files.
std::size_t fetch_audit_records(BulkChannel& channel, const std::filesystem::path& directory,
                                LogPosition limit, const std::stop_token& stop_token = {});
void serve_audit_records(BulkChannel& channel, const std::filesystem::path& directory, Bytes request);

}  // namespace ftnat
