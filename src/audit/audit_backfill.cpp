#include "audit/audit_backfill.h"

#include <algorithm>
#include <future>
#include <utility>

#include "audit/audit_history.h"
#include "audit/audit_retention.h"

namespace ftnat::audit {
namespace {

constexpr std::size_t kMessageRecordCount = 32768;
// A reply ends after the file that reaches one of these two.
constexpr std::size_t kReplyFileCount = 16384;
constexpr std::size_t kReplyRecordCount = std::size_t{1} << 22;
constexpr std::size_t kMaxReceivedRecordCount = std::size_t{1} << 28;
constexpr std::chrono::milliseconds kKeepaliveInterval(500);
// For one disk operation. The requester then times out, and asks its other peer.
constexpr int kMaxKeepaliveCount = 30;
constexpr LogPosition kNoLimit{Epoch{UINT64_MAX}, 0};

struct RequestHeader {
  GroupId group_id = 0;
  LogPosition limit;
};

struct GroupSummary {
  GroupId id = 0;
  AuditTime bootstrap_time;  // Zero if unknown. It identifies a group whose directories have different IDs.
  WallTimeMs end_ms = 0;
};

enum class ReplyStatus : std::uint8_t { kComplete, kTruncated, kHasUnwrittenRecords };

struct Reply {
  std::vector<AuditFile> files;
  ReplyStatus status = ReplyStatus::kComplete;
  std::vector<GroupSummary> groups;
};

void send_block(peer::BlockingChannel& channel, const AuditBlock& block,
                std::vector<std::uint8_t> message = {}) {
  encode_audit_block(block, message);
  channel.send(message);
}

AuditBlock decode_message(Bytes message) {
  std::optional<AuditBlock> block = decode_audit_block(message);
  if (!block) throw std::runtime_error("an audit backfill message is invalid or has another format version");
  return *std::move(block);
}

template <class Value>
void append_object(const Value& value, std::vector<std::uint8_t>& output) {
  std::ranges::copy(get_object_bytes(value), std::back_inserter(output));
}

template <class Function>
auto call_with_keepalives(peer::BlockingChannel& channel, Function function) {
  auto result = std::async(std::launch::async, function);
  for (int count = 0;
       count < kMaxKeepaliveCount && result.wait_for(kKeepaliveInterval) == std::future_status::timeout;
       ++count)
    send_block(channel, {});
  return result.get();
}

AuditTime get_bootstrap_time(const AuditCoverage& coverage) {
  const std::vector<AuditSpan>& spans = coverage.get_spans();
  return !spans.empty() && spans.front().predecessor.batch == 0 ? spans.front().first_time : AuditTime();
}

void send_file(peer::BlockingChannel& channel, const AuditFile& file, const AuditCoverage& coverage) {
  AuditBlock block;
  for (const AuditRecord& record : file.records) {
    if (coverage.contains(LogPosition{coverage.get_end().epoch, record.batch}))
      block.records.push_back(record);
    if (block.records.size() == kMessageRecordCount) send_block(channel, std::exchange(block, {}));
  }
  block.spans = coverage.get_spans();
  send_block(channel, block);
}

// Whether `baseline` is one, and would only replace records that a node with a longer retention still has.
bool has_records_of(const AuditCoverage& coverage, const AuditSpan& baseline) {
  const auto is_complete = [&](const AuditHistory& history) {
    const std::vector<AuditGap> gaps = history.find_gaps();
    return history.contains(baseline.last) && (gaps.empty() || gaps.front().start >= baseline.last.batch);
  };
  return baseline.has_flag(AuditSpan::kBaseline) &&
         std::ranges::any_of(list_histories(coverage), is_complete);
}

// Returns false if it left files out.
bool send_missing_files(peer::BlockingChannel& channel, const GroupFiles& group,
                        const AuditCoverage& coverage, LogPosition limit) {
  AuditCoverage last_sent({});
  std::size_t file_count = 0;
  std::size_t record_count = 0;
  for (const AuditFile& listed : group.files) {
    // The requester writes the batches after `limit` itself, also those of a branch that has just started.
    const auto is_unneeded = [&](AuditSpan span) {
      const bool is_same_branch = span.last.epoch == limit.epoch;
      if (span.get_first() > limit && (is_same_branch || !listed.is_sealed)) return true;
      if (is_same_branch && !span.has_flag(AuditSpan::kBaseline)) span.last = std::min(span.last, limit);
      return coverage.contains(span) || last_sent.contains(span) || has_records_of(coverage, span);
    };
    if (std::ranges::all_of(listed.spans, is_unneeded)) continue;
    if (file_count >= kReplyFileCount || record_count >= kReplyRecordCount) return false;
    AuditFile file =
        call_with_keepalives(channel, [&] { return read_audit_file(listed.path, kAllAddresses); });
    std::erase_if(file.spans, is_unneeded);
    last_sent = AuditCoverage(std::move(file.spans));
    send_file(channel, file, last_sent);
    file_count += last_sent.get_spans().empty() ? 0 : 1;
    record_count += file.records.size();
  }
  return true;
}

Reply request_files(const BackfillOptions& options, RequestHeader header, const AuditCoverage& coverage) {
  std::vector<std::uint8_t> request{options.channel_tag};
  append_object(header, request);
  const std::unique_ptr<peer::BlockingChannel> channel = options.open_channel();
  send_block(*channel, {.spans = coverage.get_ranges()}, request);
  Reply reply;
  std::vector<AuditRecord> records;
  std::size_t record_count = 0;
  for (AuditBlock block; !(block = decode_message(channel->receive())).is_index;) {
    if (options.stop_token.stop_requested()) throw std::runtime_error("the node is stopping");
    records.insert(records.end(), block.records.begin(), block.records.end());
    record_count += block.records.size();
    if (!block.spans.empty())
      reply.files.push_back({.spans = std::move(block.spans), .records = std::exchange(records, {})});
    if (record_count > kMaxReceivedRecordCount || reply.files.size() > kReplyFileCount)
      throw std::runtime_error("an audit backfill reply is too long");
  }
  const Bytes trailer = channel->receive();
  if (trailer.size() % sizeof(GroupSummary) != 1)
    throw std::runtime_error("an audit backfill reply has an invalid list of groups");
  reply.status = ReplyStatus{trailer[0]};
  for (std::size_t offset = 1; offset < trailer.size(); offset += sizeof(GroupSummary))
    reply.groups.push_back(load_unaligned<GroupSummary>(&trailer[offset]));
  return reply;
}

// Copies the peer's group header.group_id to this node's group local_id, whose files have `coverage`.
std::size_t copy_group(AuditStore& store, const BackfillOptions& options, RequestHeader header,
                       GroupId local_id, AuditCoverage coverage) {
  std::size_t file_count = 0;
  for (bool has_more = true; has_more;) {
    Reply reply = request_files(options, header, coverage);
    std::vector<AuditSpan> spans = compute_coverage(reply.files).get_spans();
    spans.insert(spans.end(), coverage.get_spans().begin(), coverage.get_spans().end());
    const AuditCoverage previous = std::exchange(coverage, AuditCoverage(std::move(spans)));
    has_more = reply.status == ReplyStatus::kTruncated && coverage.get_spans() != previous.get_spans();
    file_count += reply.files.size();
    store.add_files(local_id, std::move(reply.files), local_id == options.group_id);
    if (reply.status == ReplyStatus::kHasUnwrittenRecords && local_id == options.group_id)
      throw std::runtime_error("the peer has records that its disk has not stored");
  }
  return file_count;
}

}  // namespace

std::size_t copy_current_group(AuditStore& store, const BackfillOptions& options) {
  const GroupFiles group = std::move(store.list_groups().front());
  if (group.id != options.group_id) throw std::runtime_error("the audit directory has another group's files");
  const RequestHeader header{options.group_id,
                             std::max(options.limit, group.coverage.get_end(options.limit.epoch))};
  return copy_group(store, options, header, options.group_id, group.coverage);
}

std::size_t copy_earlier_groups(AuditStore& store, const BackfillOptions& options) {
  std::size_t file_count = 0;
  std::vector<GroupFiles> groups;
  // No group has the ID 0, so this reply has only the list.
  for (const GroupSummary& summary : request_files(options, {}, AuditCoverage({})).groups) {
    if (summary.id == options.group_id) continue;
    if (groups.empty()) groups = store.list_groups();
    if (summary.end_ms <
        get_archive_horizon_ms(groups[0].coverage, options.retention_ms, options.now_wall_ms))
      continue;
    const auto is_same_group = [&](const GroupFiles& group) {
      return group.id == summary.id || (summary.bootstrap_time != AuditTime() &&
                                        get_bootstrap_time(group.coverage) == summary.bootstrap_time);
    };
    const RequestHeader header{summary.id, kNoLimit};
    if (const auto local = std::find_if(groups.begin() + 1, groups.end(), is_same_group);
        local != groups.end()) {
      file_count += copy_group(store, options, header, local->id.value(), local->coverage);
    } else {
      // The audit directory matches an archive of the current group, which adds nothing. But restored from a
      // backup, it may also begin with a part of an earlier group's files.
      file_count += copy_group(store, options, header, summary.id,
                               is_same_group(groups[0]) ? groups[0].coverage : AuditCoverage({}));
    }
    groups.clear();
  }
  return file_count;
}

void serve_audit_records(peer::BlockingChannel& channel, AuditStore& store, Bytes request,
                         bool has_unwritten_records) {
  const AuditCoverage coverage(
      decode_message(request.subspan(std::min(request.size(), 1 + sizeof(RequestHeader)))).spans);
  const auto header = load_unaligned<RequestHeader>(&request[1]);
  const std::vector<GroupFiles> groups = call_with_keepalives(channel, [&] { return store.list_groups(); });
  const auto requested = std::ranges::find(groups, std::optional(header.group_id), &GroupFiles::id);
  const bool is_complete =
      requested == groups.end() || send_missing_files(channel, *requested, coverage, header.limit);
  ReplyStatus status = has_unwritten_records ? ReplyStatus::kHasUnwrittenRecords : ReplyStatus::kComplete;
  if (!is_complete) status = ReplyStatus::kTruncated;
  send_block(channel, {.is_index = true});
  std::vector<std::uint8_t> trailer{static_cast<std::uint8_t>(status)};
  for (const GroupFiles& group : groups) {
    if (!group.id || group.coverage.get_spans().empty()) continue;
    const AuditSpan& last = group.coverage.get_spans().back();
    append_object(GroupSummary{*group.id, get_bootstrap_time(group.coverage), last.last_time.wall_ms},
                  trailer);
  }
  channel.send(trailer);
}

void serve_no_records(peer::BlockingChannel& channel) {
  send_block(channel, {.is_index = true});
  channel.send(get_object_bytes(ReplyStatus::kComplete));
}

}  // namespace ftnat::audit
