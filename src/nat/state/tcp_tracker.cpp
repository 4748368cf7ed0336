#include "nat/state/tcp_tracker.h"

#include <utility>

namespace ftnat::nat {
namespace {

// The most that a side can send before it learns the other's scaled window, as with data in a SYN (RFC 7413).
constexpr std::uint32_t kMaxUnscaledWindow = UINT16_MAX;
// How far an acknowledgment may be past an ISN while a transfer runs and its handshake is not yet tracked.
constexpr std::uint32_t kMaxUntrackedBytes = 1U << 26;
constexpr int kMinWindowScale = 4;  // Of the smallest window that get_window() gives.
constexpr int kMaxWindowScale = 14;
constexpr unsigned kStepsPerDoubling = 16;
constexpr unsigned kWidestStepCost = 4;  // 63 steps of 512 MiB in a period are 260 Gbit/s.

bool acknowledges_syn(const packet::TcpSegment& segment, std::uint32_t syn_sequence) {
  return (segment.flags & packet::kTcpAck) != 0 &&
         segment.acknowledgment - syn_sequence - 1 <= kMaxUnscaledWindow;
}

std::uint8_t normalize_window_scale(std::uint8_t window_scale) {
  return window_scale == packet::kNoWindowScale ? 0 : std::min<int>(window_scale, kMaxWindowScale);
}

}  // namespace

TcpTracker TcpTracker::open(Side side, const packet::TcpSegment& syn) {
  TcpTracker tracker{};
  if (side == Side::kOutside) tracker.flags_ = kOpenedFromOutside;
  tracker.record_syn(side, syn);
  return tracker;
}

TcpTracker TcpTracker::restore(const TcpDescription& description) {
  TcpTracker tracker{};
  if (description.opener == Side::kOutside) tracker.flags_ = kOpenedFromOutside;
  for (const Side side : {Side::kInside, Side::kOutside}) {
    if (const auto watermark = description.watermarks[to_index(side)])
      tracker.record_syn(side,
                         {.sequence = *watermark, .window_scale = description.window_scales[to_index(side)]});
  }
  for (const Side side : {Side::kInside, Side::kOutside}) {
    if (description.has_sent_fin[to_index(side)]) tracker.flags_ |= get_flag(kFin, side);
  }
  if (tracker.has_both_syns()) tracker.flags_ |= kBothAcknowledged;
  if (description.is_reset) tracker.flags_ |= get_flag(kReset, Side::kOutside) | kWasReset;
  if (description.has_advanced) tracker.flags_ |= kAdvanced;
  tracker.alternate_sequence_ = tracker.watermarks_[to_index(description.opener)];
  if (const auto& syn = description.pending_syn)
    tracker.set_pending_syn(syn->side, syn->sequence, syn->window_scale);
  return tracker;
}

TcpPhase TcpTracker::get_phase() const {
  if (has_flag(kBothResets) || (flags_ & kBothFins) == kBothFins) return TcpPhase::kClosed;
  return has_completed_handshake() ? TcpPhase::kEstablished : TcpPhase::kOpening;
}

bool TcpTracker::is_in_window(Side sender, std::uint32_t sequence) const {
  const std::int64_t window = get_window(sender);
  const std::int64_t distance = static_cast<std::int32_t>(sequence - watermarks_[to_index(sender)]);
  return distance >= -2 * window && distance <= window + window / 2;
}

// Whether a SYN of `side` with `sequence` is a duplicate from the handshake of the tracked connection.
bool TcpTracker::is_own_isn(Side side, std::uint32_t sequence) const {
  const bool is_alternate_own =
      has_completed_handshake()
          ? side == get_opener() && (flags_ & (kAdvanced | kAlternateFlags)) == kAdvanced
          : has_alternate(side);
  return sequence == watermarks_[to_index(side)] || (is_alternate_own && sequence == alternate_sequence_);
}

bool TcpTracker::is_reopening(Side side, const packet::TcpSegment& segment) const {
  if (!is_opening_segment(segment)) return false;
  // After a FIN or a RST the receiver may have no connection, so it could accept even the old ISN.
  if (has_flag(kBothFins | kWasReset) || (has_completed_handshake() && side != get_opener())) return true;
  return has_flag(kSyn, side) && !is_own_isn(side, segment.sequence);  // Otherwise a simultaneous open.
}

// Such a change happens once for each handshake or RST, so it needs no budget of its own.
bool TcpTracker::is_progress_since(const TcpTracker& before) const {
  const Flags gained = flags_ & ~before.flags_;
  const Flags lost = before.flags_ & ~flags_;
  constexpr Flags kMilestones = kBothSyns | kBothAcknowledged | kBothFins;
  const bool has_answered_pending_syn = before.has_completed_handshake() && !has_completed_handshake();
  // An alternate ISN lets a SYN-ACK reopen the connection, after which all progress can repeat. So each one
  // costs budget: when it is first stored, and again if it outlasts a reopening.
  const bool has_reopened = has_answered_pending_syn || (lost & kWasReset) != 0;
  // The answer to the subscriber's SYN may displace a forged ISN, and must pass although forged segments have
  // used the budget.
  const bool is_first_answer = (gained & get_flag(kAcknowledged, Side::kInside)) != 0;
  if (has_any_alternate() && (has_reopened || (!before.has_any_alternate() && !is_first_answer)))
    return false;
  return has_answered_pending_syn || (lost & kBothResets) != 0 ||
         ((gained & kMilestones) != 0 && (lost & kMilestones) == 0);
}

// The receiver may have accepted any of a side's SYNs, so the largest scale counts.
void TcpTracker::raise_window_scale(Side side, std::uint8_t window_scale) {
  const int increase = normalize_window_scale(window_scale) - get_window_scale(side);
  if (increase > 0) window_scales_ += increase << (4 * to_index(side));
}

void TcpTracker::set_alternate(Side side, std::uint32_t sequence, Flags extra_flags) {
  alternate_sequence_ = sequence;
  flags_ = (flags_ & ~kAlternateFlags) | get_flag(kAlternate, side) | extra_flags;
}

// The old connection stays intact unless the other side accepts this SYN, which may be forged or delayed. A
// pending SYN from the inside is not replaced from the outside: track_syn_ack() needs no record of that one.
void TcpTracker::set_pending_syn(Side side, std::uint32_t sequence, std::uint8_t window_scale) {
  alternate_window_scale_ = std::max(alternate_window_scale_, normalize_window_scale(window_scale));
  if (!has_completed_handshake()) raise_window_scale(side, window_scale);
  if (side == Side::kInside || !has_alternate(Side::kInside) || !has_completed_handshake())
    set_alternate(side, sequence);
  flags_ &= ~kAnswered;
}

bool TcpTracker::select_isn(Side side, std::uint32_t sequence, std::uint32_t range) {
  std::uint32_t& watermark = watermarks_[to_index(side)];
  if (has_flag(kSyn, side) && sequence - watermark <= range) return true;
  if (!has_flag(kSyn, side) || !has_alternate(side) || sequence - alternate_sequence_ > range) return false;
  std::swap(watermark, alternate_sequence_);
  flags_ &= ~(get_flag(kAcknowledged, side) | kBothFins);
  return true;
}

void TcpTracker::record_syn(Side side, const packet::TcpSegment& segment) {
  raise_window_scale(side, segment.window_scale);
  if (select_isn(side, segment.sequence, 0)) return;
  if (has_flag(kSyn, side)) {
    // The client's ISN is worth more: its ACK reveals the server's.
    if ((segment.flags & packet::kTcpAck) == 0 || !has_alternate(get_opposite(side)))
      set_alternate(side, watermarks_[to_index(side)]);
    if (side == Side::kOutside) flags_ |= kSeveralRemoteIsns;
  }
  watermarks_[to_index(side)] = segment.sequence;
  flags_ = (flags_ & ~(get_flag(kAcknowledged, side) | kBothFins)) | get_flag(kSyn, side);
}

void TcpTracker::acknowledge_isn(Side side) {
  flags_ |= get_flag(kAcknowledged, side);
  if (!has_completed_handshake()) return;
  // A SYN that is still unanswered stays pending: these ACKs may be the delayed ones of an earlier attempt.
  if (has_flag(kAnswered | kTentative)) flags_ &= ~kAlternateFlags;
  if (has_any_alternate())
    alternate_window_scale_ = std::max(get_window_scale(side), get_window_scale(get_opposite(side)));
}

// RFC 7857 section 2: later traffic revives a connection, since its RST may be forged. The remote host alone
// cannot undo a RST of the subscriber, or it could keep the mapping open (section 7.1).
void TcpTracker::revive(Side sender) {
  flags_ &= ~(get_flag(kReset, sender) | get_flag(kReset, Side::kOutside));
}

// Returns the old state. The window scales stay: `syn` may be a duplicate, and the old connection still in
// use.
TcpTracker TcpTracker::reopen(Side side, const packet::TcpSegment& syn) {
  const TcpTracker before = std::exchange(*this, open(side, syn));
  for (const Side end : {Side::kInside, Side::kOutside})
    raise_window_scale(end, before.get_window_scale(end));
  return before;
}

void TcpTracker::track_syn(Side side, const packet::TcpSegment& segment) {
  const TcpPhase phase = get_phase();
  if (phase == TcpPhase::kOpening) {
    // A retry, or a simultaneous open (RFC 5382 REQ-2). A duplicate does not undo a later selection.
    if (has_flag(kSyn, side) && is_own_isn(side, segment.sequence))
      return raise_window_scale(side, segment.window_scale);
    record_syn(side, segment);
    flags_ &= ~(kBothAcknowledged | kAnswered);
  } else if (phase == TcpPhase::kClosed && side == Side::kInside) {
    const TcpTracker before = reopen(side, segment);
    // A simultaneous open, unless the other SYN was a duplicate from the closed connection.
    if (before.has_alternate(Side::kOutside) &&
        before.alternate_sequence_ != before.watermarks_[to_index(Side::kOutside)])
      record_syn(Side::kOutside, before.get_pending_syn());
  } else if (phase == TcpPhase::kClosed || !is_own_isn(side, segment.sequence)) {
    set_pending_syn(side, segment.sequence, segment.window_scale);
  }
}

void TcpTracker::track_syn_ack(Side side, const packet::TcpSegment& segment) {
  const Side other = get_opposite(side);
  const std::uint32_t acknowledged_isn = segment.acknowledgment - 1;
  // Only the opener's ISN is stored once a watermark has moved, so a delayed simultaneous open looks new,
  // unless its sender's watermark is still the ISN.
  const bool is_delayed = get_phase() == TcpPhase::kEstablished && has_flag(kAdvanced) &&
                          (segment.sequence == watermarks_[to_index(side)] ||
                           (is_recent(side, segment.sequence) && is_recent(other, acknowledged_isn)));
  if (get_phase() != TcpPhase::kOpening && has_any_alternate() && !is_delayed) {
    if (answers_pending_syn(side, segment)) {
      reopen(other, get_pending_syn());
    } else if (side == Side::kInside && !acknowledges_syn(segment, watermarks_[to_index(other)]) &&
               !is_own_isn(side, segment.sequence)) {
      // The subscriber answers a SYN whose record another SYN has replaced. Either may be the client's.
      const TcpTracker before =
          reopen(other, {.sequence = acknowledged_isn, .window_scale = alternate_window_scale_});
      if (before.has_alternate(other)) set_alternate(other, before.alternate_sequence_);
    }
  }
  // Even a SYN-ACK that is otherwise ignored may be the one that its receiver accepts.
  if (side == Side::kInside || !has_completed_handshake() || is_own_isn(side, segment.sequence))
    raise_window_scale(side, segment.window_scale);
  if (!has_completed_handshake()) {
    if (!select_isn(other, acknowledged_isn, kMaxUnscaledWindow)) {
      if (side == Side::kOutside) return;
      record_syn(other, {.sequence = acknowledged_isn});  // The subscriber answers a forgotten SYN.
    }
    record_syn(side, segment);
    flags_ |= kAnswered;
    acknowledge_isn(other);
    revive(side);
  } else if (get_phase() == TcpPhase::kEstablished && !has_flag(kAdvanced) && !has_any_alternate() &&
             acknowledged_isn == watermarks_[to_index(other)] && !is_own_isn(side, segment.sequence)) {
    // Usually a late answer that the client ignores. But a client that restarts with the same ISN accepts it.
    set_alternate(side, segment.sequence, kTentative);
    alternate_window_scale_ = normalize_window_scale(segment.window_scale);
  }
}

// If the sender has the sequence number that the other side acknowledged, both ends agree on it.
void TcpTracker::confirm_tentative_isn(Side side, const packet::TcpSegment& segment) {
  if (!has_flag(kTentative) || !has_flag(kAlternate, side)) return;
  const Side other = get_opposite(side);
  const std::uint32_t acknowledged_bytes = segment.acknowledgment - 1 - watermarks_[to_index(other)];
  // Up to a window may be in flight, but a host that forges its source address must gain no range to guess
  // in: its ACK must be exact, and the subscriber's segment must be more than a challenge ACK in
  // SYN-RECEIVED.
  const bool is_trusted = side == Side::kInside
                              ? segment.sequence - watermarks_[to_index(side)] > kMaxUnscaledWindow
                              : acknowledged_bytes == 0;
  if (segment.sequence - alternate_sequence_ > (is_trusted ? get_window(side) : kMaxUnscaledWindow)) return;
  // Two delayed ACKs of an earlier connection must not complete the handshake of this one.
  if (has_flag(kAcknowledged, other) && acknowledged_bytes > kMaxUntrackedBytes) return;
  const bool is_syn_forgotten = !has_flag(kSyn, side);
  if (is_syn_forgotten) raise_window_scale(side, kMaxWindowScale);
  std::swap(watermarks_[to_index(side)], alternate_sequence_);
  flags_ = (flags_ & ~(is_syn_forgotten ? kAlternateFlags : kTentative)) | get_flag(kSyn, side);
  acknowledge_isn(side);
}

void TcpTracker::track_opening_ack(Side side, const packet::TcpSegment& segment) {
  const Side other = get_opposite(side);
  const bool is_inside = side == Side::kInside;
  const std::uint32_t acknowledged = segment.acknowledgment - 1;
  if (is_inside) revive(side);
  confirm_tentative_isn(side, segment);
  if (!select_isn(side, segment.sequence, get_window(side))) {
    // The subscriber's own ISN was forgotten if its ACK fits the remote's. If neither number fits, the
    // segment is from an earlier connection. In case it is anyway, the displaced ISN stays pending.
    if (!is_inside || !select_isn(other, acknowledged, kMaxUntrackedBytes)) return;
    record_syn(side, {.sequence = segment.sequence - 1});
    watermarks_[to_index(other)] = acknowledged;
    flags_ &= ~kAnswered;
  }
  revive(side);
  if ((segment.flags & packet::kTcpFin) != 0) flags_ |= get_flag(kFin, side);
  if (has_completed_handshake()) return;
  // A host that forges its source address must guess the exact number. The subscriber is believed if the
  // number is plausible, or if an ISN may have been forgotten.
  if (select_isn(other, acknowledged, 0) ||
      (is_inside && select_isn(other, acknowledged, kMaxUnscaledWindow))) {
    acknowledge_isn(other);
  } else if (is_inside && has_flag(kSyn, other) &&
             (has_flag(kSeveralRemoteIsns) || segment.acknowledgment - watermarks_[to_index(other)] <=
                                                  std::max(get_window(other), kMaxUntrackedBytes))) {
    watermarks_[to_index(other)] = acknowledged;
    acknowledge_isn(other);
  } else if (!has_flag(kAcknowledged, other) &&
             (has_flag(kAnswered) || !has_alternate(side) || has_flag(kAcknowledged, side))) {
    set_alternate(other, acknowledged, kTentative);
  }
}

bool TcpTracker::answers_pending_syn(Side side, const packet::TcpSegment& segment) const {
  return has_alternate(get_opposite(side)) && acknowledges_syn(segment, alternate_sequence_);
}

// A subscriber with a pending SYN has left the tracked connection. A SYN from the outside may be forged, so
// it admits only its own RST. Once the tracked connection is abandoned, a RST may belong to a replaced SYN.
packet::DropReason TcpTracker::judge_out_of_window(Side side, const packet::TcpSegment& segment) const {
  const bool is_abandoned =
      has_alternate(Side::kInside) || has_flag(kWasReset) || get_phase() == TcpPhase::kClosed;
  const bool is_own_reset =
      has_alternate(side) && segment.sequence - alternate_sequence_ <= kMaxUnscaledWindow;
  const bool is_admitted_reset =
      (segment.flags & packet::kTcpRst) != 0 && has_any_alternate() && (is_abandoned || is_own_reset);
  const bool follows_syn = is_admitted_reset || (side == Side::kInside && has_alternate(side));
  return follows_syn || answers_pending_syn(side, segment) ? packet::DropReason::kNone
                                                           : packet::DropReason::kTcpOutOfWindow;
}

// RFC 7857 section 2.2: a RST counts only after its numbers are checked.
packet::DropReason TcpTracker::track_reset(Side side, const packet::TcpSegment& segment,
                                           ChangeBudget& budget) {
  const Side other = get_opposite(side);
  if (!has_completed_handshake()) {
    const bool is_valid =
        (has_flag(kSyn, side) && segment.sequence - watermarks_[to_index(side)] <= kMaxUnscaledWindow) ||
        (has_flag(kSyn, other) && acknowledges_syn(segment, watermarks_[to_index(other)]));
    if (!is_valid) return packet::DropReason::kNone;
  } else if (!is_in_window(side, segment.sequence)) {
    return judge_out_of_window(side, segment);
  }
  // Beyond the budget the RST passes, and the connection keeps its longer timeout.
  if (get_phase() != TcpPhase::kClosed && (!has_flag(kWasReset) || budget.try_charge_reset())) {
    flags_ |= get_flag(kReset, side) | kWasReset;
  }
  return packet::DropReason::kNone;
}

packet::DropReason TcpTracker::track_ack(Side side, const packet::TcpSegment& segment, ChangeBudget& budget) {
  const Side other = get_opposite(side);
  if (!is_in_window(side, segment.sequence)) {
    if (!answers_pending_syn(side, segment)) return judge_out_of_window(side, segment);
    // It has overtaken its SYN-ACK, or that was lost in a simultaneous open.
    track_syn_ack(side, {segment.sequence - 1, segment.acknowledgment, 0, packet::kTcpSyn | packet::kTcpAck,
                         alternate_window_scale_});
    return packet::DropReason::kNone;
  }
  revive(side);
  if (has_flag(kTentative) && has_flag(kAlternate, other) &&
      segment.acknowledgment == alternate_sequence_ + 1) {
    watermarks_[to_index(other)] = alternate_sequence_;
    raise_window_scale(other, alternate_window_scale_);
    flags_ &= ~(kAlternateFlags | kBothFins);
  }
  // A blind attacker must guess both numbers to close a direction or to move its watermark.
  if (side == Side::kOutside && !is_in_window(other, segment.acknowledgment))
    return packet::DropReason::kNone;
  if ((segment.flags & packet::kTcpFin) != 0) flags_ |= get_flag(kFin, side);
  if (static_cast<std::int32_t>(segment.sequence - watermarks_[to_index(side)]) >
      static_cast<std::int32_t>(get_window(side) / 2)) {
    step_watermark(side, segment.sequence, budget);
  }
  return packet::DropReason::kNone;
}

void TcpTracker::step_watermark(Side side, std::uint32_t sequence, ChangeBudget& budget) {
  const Side receiver = get_opposite(side);
  const int window_scale = std::max(get_window_scale(receiver), kMinWindowScale);
  if (!budget.try_charge_step(window_scale == kMaxWindowScale ? kWidestStepCost : 1)) return;
  if (budget.get_step_count() % kStepsPerDoubling == 0) raise_window_scale(receiver, window_scale + 1);
  if (!has_flag(kAdvanced) && !has_any_alternate()) {
    alternate_sequence_ = watermarks_[to_index(get_opener())];
    flags_ &= ~kAlternateFlags;
  }
  watermarks_[to_index(side)] = sequence;
  flags_ |= kAdvanced;
}

packet::DropReason TcpTracker::track(Side side, const packet::TcpSegment& segment, ChangeBudget& budget) {
  const bool is_syn = (segment.flags & packet::kTcpSyn) != 0;
  const bool is_ack = (segment.flags & packet::kTcpAck) != 0;
  if (is_syn && (segment.flags & (packet::kTcpRst | packet::kTcpFin)) != 0)
    return packet::DropReason::kTcpInvalidFlags;
  if ((segment.flags & packet::kTcpRst) != 0) return track_reset(side, segment, budget);
  if (!is_syn && !is_ack) return packet::DropReason::kTcpInvalidFlags;
  if (is_syn || !has_completed_handshake()) {
    TcpTracker next = *this;
    if (!is_syn) {
      next.track_opening_ack(side, segment);
    } else if (is_ack) {
      next.track_syn_ack(side, segment);
    } else {
      next.track_syn(side, segment);
    }
    const bool is_free = !is_reopening(side, segment) && (next == *this || next.is_progress_since(*this));
    // A SYN that passed without a record could start a connection that the tracker then breaks.
    if (!is_free && !budget.try_charge_handshake(side))
      return is_syn ? packet::DropReason::kTcpSynRate : packet::DropReason::kNone;
    *this = next;
    if (is_syn || !has_completed_handshake()) return packet::DropReason::kNone;
  }
  return track_ack(side, segment, budget);
}

}  // namespace ftnat::nat
