#include "group/messages.h"

#include <algorithm>

#include "base/tagged_parts.h"

namespace ftnat::group {
namespace {

// These bounds keep the protocol's arithmetic from overflowing.
constexpr Epoch kMaxEpoch{std::uint64_t{1} << 40};
constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 62;

// The greatest value of each one-byte field of an Announcement, in order.
constexpr std::array<std::uint8_t, 16> kMaxByteValues = {static_cast<std::uint8_t>(AdmissionState::kStopped),
                                                         static_cast<std::uint8_t>(ElectionState::kPrimary),
                                                         static_cast<std::uint8_t>(SessionState::kCaughtUp),
                                                         kNoNode,
                                                         1,
                                                         1,
                                                         static_cast<std::uint8_t>(Health::kHealthy),
                                                         1,
                                                         1,
                                                         1,
                                                         1,
                                                         1,
                                                         1,
                                                         kNoNode,
                                                         1,
                                                         UINT8_MAX};
static_assert(offsetof(Announcement, admission_state) + kMaxByteValues.size() == sizeof(Announcement));

bool is_in_range(const Heartbeat& heartbeat) {
  const Announcement& state = heartbeat.state;
  const auto counter = std::max<std::uint64_t>(
      {static_cast<std::uint64_t>(heartbeat.sent_ns.get_value()),
       static_cast<std::uint64_t>(heartbeat.echo_sent_ns.get_value()),
       static_cast<std::uint64_t>(heartbeat.group_clock_ns.get_value()), heartbeat.position.batch.get_value(),
       std::ranges::max(state.incarnations, {}, &Incarnation::number).number});
  return counter < kMaxCounter && heartbeat.election_timeout_ns > 0 &&
         std::max({state.adopted_epoch, state.recovery_epoch, state.claimed_epoch,
                   heartbeat.position.epoch}) < kMaxEpoch;
}

template <class Message>
std::optional<Message> parse_message(Bytes payload) {
  if (payload.size() < sizeof(Message)) return std::nullopt;
  const auto message = load_unaligned<Message>(payload.data());
  if (message.version != kGroupProtocolVersion || message.kind != Message().kind) return std::nullopt;
  return message;
}

constexpr std::size_t kSummaryBitmapBytes = sizeof(StateSummary) / 8;

bool are_tagged_parts(Bytes bytes) {
  return visit_tagged_parts<std::uint8_t>(bytes, [](std::uint8_t /*tag*/, Bytes /*value*/) { return true; });
}

// Removes it from the front of `bytes`.
std::optional<StateSummary> consume_summary(Bytes& bytes) {
  std::size_t offset = kSummaryBitmapBytes;
  if (bytes.size() < offset) return std::nullopt;
  std::array<std::uint8_t, sizeof(StateSummary)> summary_bytes{};
  for (std::size_t index = 0; index < summary_bytes.size(); ++index) {
    if ((bytes[index / 8] >> index % 8 & 1) == 0) continue;
    if (offset == bytes.size()) return std::nullopt;
    summary_bytes[index] = bytes[offset++];
  }
  bytes = bytes.subspan(offset);
  return load_unaligned<StateSummary>(summary_bytes.data());
}

// Returns false if the heartbeat is truncated, or what follows it is malformed.
bool read_heartbeat_parts(Bytes payload, std::optional<StateSummary>& summary) {
  if (payload.size() < sizeof(Heartbeat)) return false;
  const auto flags = load_unaligned<std::uint32_t>(&payload[offsetof(Heartbeat, state_flags)]);
  payload = payload.subspan(sizeof(Heartbeat));
  if ((flags & Heartbeat::kHasSummary) != 0) {
    summary = consume_summary(payload);
    if (!summary) return false;
  }
  return are_tagged_parts(payload);
}

}  // namespace

HeartbeatWithSummary::HeartbeatWithSummary(Heartbeat heartbeat, const StateSummary& summary)
    : bytes_(kMinBytes) {
  heartbeat.state_flags |= Heartbeat::kHasSummary;
  std::ranges::copy(get_object_bytes(heartbeat), bytes_.begin());
  const Bytes summary_bytes = get_object_bytes(summary);
  for (std::size_t index = 0; index < summary_bytes.size(); ++index) {
    if (summary_bytes[index] == 0) continue;
    bytes_[sizeof(Heartbeat) + index / 8] |= 1U << index % 8;
    bytes_.push_back(summary_bytes[index]);
  }
}

std::optional<Heartbeat> parse_heartbeat(Bytes payload) {
  if (std::optional<StateSummary> summary; !read_heartbeat_parts(payload, summary)) return std::nullopt;
  payload = payload.first(sizeof(Heartbeat));
  if (!std::ranges::equal(payload.last(kMaxByteValues.size()), kMaxByteValues, std::less_equal())) {
    return std::nullopt;
  }
  const auto heartbeat = load_unaligned<Heartbeat>(payload.data());
  if (heartbeat.version != kGroupProtocolVersion || !is_in_range(heartbeat)) return std::nullopt;
  return heartbeat;
}

std::optional<StateSummary> parse_state_summary(Bytes heartbeat_payload) {
  std::optional<StateSummary> summary;
  return read_heartbeat_parts(heartbeat_payload, summary) ? summary : std::nullopt;
}

std::optional<LoadingNotice> parse_loading_notice(Bytes payload) {
  return parse_message<LoadingNotice>(payload);
}

std::optional<BatchesHeader> parse_batches_header(Bytes payload) {
  return parse_message<BatchesHeader>(payload);
}

std::optional<Padding> parse_padding(Bytes payload) {
  return payload.size() == sizeof(Padding) ? parse_message<Padding>(payload) : std::nullopt;
}

std::optional<Ack> parse_ack(Bytes payload) {
  const auto ack = parse_message<Ack>(payload);
  return ack && are_tagged_parts(payload.subspan(sizeof(Ack))) ? ack : std::nullopt;
}

std::optional<RequestsHeader> parse_requests_header(Bytes payload) {
  return parse_message<RequestsHeader>(payload);
}

std::optional<FragmentsHeader> parse_fragments_header(Bytes payload) {
  return parse_message<FragmentsHeader>(payload);
}

}  // namespace ftnat::group
