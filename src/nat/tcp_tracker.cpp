#include "nat/tcp_tracker.h"

namespace ftnat {
namespace {

// Whether `segment` acknowledges the SYN with syn_sequence, which may have carried data (RFC 7413).
bool acknowledges_syn(const TcpSegment& segment, std::uint32_t syn_sequence) {
  return (segment.flags & kTcpAck) != 0 && segment.acknowledgment - syn_sequence - 1 <= UINT16_MAX;
}

}  // namespace

TcpTracker TcpTracker::open(Side side, const TcpSegment& syn) {
  TcpTracker tracker{};
  tracker.record_syn(side, syn);
  return tracker;
}

TcpPhase TcpTracker::get_phase() const {
  if ((flags_ & kReset) != 0 || (flags_ & kBothFins) == kBothFins) return TcpPhase::kClosed;
  return (flags_ & kBothSyns) == kBothSyns ? TcpPhase::kEstablished : TcpPhase::kOpening;
}

bool TcpTracker::is_in_window(Side sender, std::uint32_t sequence) const {
  const std::int64_t window = get_window(sender);
  const std::int64_t distance = static_cast<std::int32_t>(sequence - watermarks_[to_index(sender)]);
  return distance >= -2 * window && distance <= window + window / 2;
}

void TcpTracker::record_syn(Side side, const TcpSegment& segment) {
  watermarks_[to_index(side)] = segment.sequence;
  window_scales_[to_index(side)] = segment.window_scale == kNoWindowScale ? 0 : segment.window_scale;
  flags_ |= get_flag(kSyn, side);
}

void TcpTracker::track_syn(Side side, const TcpSegment& segment) {
  const Side other = get_opposite(side);
  const TcpPhase phase = get_phase();
  if (has_flag(kPendingSyn, other) && acknowledges_syn(segment, pending_sequence_)) {
    *this = open(other, {.sequence = pending_sequence_, .window_scale = pending_window_scale_});
    record_syn(side, segment);
  } else if ((segment.flags & kTcpAck) != 0) {
    // A server that has forgotten its first SYN-ACK, as with SYN cookies, answers with a new sequence number.
    // Once established that needs the exact acknowledgment and unmoved watermarks, or a forged or delayed
    // SYN-ACK would put the rest of the connection out of the window.
    const std::uint32_t syn_sequence = watermarks_[to_index(other)];
    const bool is_first =
        phase == TcpPhase::kOpening && has_flag(kSyn, other) && acknowledges_syn(segment, syn_sequence);
    const bool is_repeated = phase == TcpPhase::kEstablished && (flags_ & kAdvanced) == 0 &&
                             segment.acknowledgment == syn_sequence + 1;
    if (is_first || is_repeated) record_syn(side, segment);
  } else if (phase == TcpPhase::kOpening) {
    record_syn(side, segment);  // A retry, or a simultaneous open (RFC 5382 REQ-2).
  } else if (phase == TcpPhase::kClosed && side == Side::kInside) {
    *this = open(side, segment);
  } else if (phase == TcpPhase::kClosed || segment.sequence != watermarks_[to_index(side)]) {
    // The old connection stays intact unless the other side accepts this SYN, which may be forged or delayed.
    pending_sequence_ = segment.sequence;
    pending_window_scale_ = segment.window_scale;
    flags_ = (flags_ & ~get_flag(kPendingSyn, other)) | get_flag(kPendingSyn, side);
  }
}

// Before both SYNs, segments of an earlier connection pass, so that the endpoints can clear it.
void TcpTracker::track_opening(Side side, const TcpSegment& segment) {
  const Side other = get_opposite(side);
  const bool is_valid = has_flag(kSyn, side) ? segment.sequence - watermarks_[to_index(side)] <= UINT16_MAX
                                             : acknowledges_syn(segment, watermarks_[to_index(other)]);
  if ((segment.flags & kTcpRst) != 0 && is_valid) flags_ |= kReset;
}

DropReason TcpTracker::track(Side side, const TcpSegment& segment) {
  const bool is_reset = (segment.flags & kTcpRst) != 0;
  if ((segment.flags & kTcpSyn) != 0) {
    if (is_reset || (segment.flags & kTcpFin) != 0) return DropReason::kTcpInvalidFlags;
    track_syn(side, segment);
    return DropReason::kNone;
  }
  if (!is_reset && (segment.flags & kTcpAck) == 0) return DropReason::kTcpInvalidFlags;
  if ((flags_ & kBothSyns) != kBothSyns) {
    track_opening(side, segment);
    return DropReason::kNone;
  }
  const Side other = get_opposite(side);
  if (!is_in_window(side, segment.sequence)) {
    const bool refuses_syn =
        is_reset && has_flag(kPendingSyn, other) && acknowledges_syn(segment, pending_sequence_);
    return refuses_syn ? DropReason::kNone : DropReason::kTcpOutOfWindow;
  }
  if (is_reset) {
    flags_ |= kReset;  // RFC 7857 section 2.2: a RST counts only after the check above.
    return DropReason::kNone;
  }
  flags_ &= ~kReset;  // RFC 7857 section 2: later traffic revives the connection.
  // A blind attacker must guess both numbers to close a direction or to move its watermark.
  if (side == Side::kOutside && !is_in_window(other, segment.acknowledgment)) return DropReason::kNone;
  if ((segment.flags & kTcpFin) != 0) flags_ |= get_flag(kFin, side);
  std::uint32_t& watermark = watermarks_[to_index(side)];
  if (static_cast<std::int32_t>(segment.sequence - watermark) >
      static_cast<std::int32_t>(get_window(side) / 2)) {
    watermark = segment.sequence;
    flags_ |= kAdvanced;
  }
  return DropReason::kNone;
}

}  // namespace ftnat
