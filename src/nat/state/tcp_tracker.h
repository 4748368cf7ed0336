// TCP connection tracking after RFC 7857 section 2, with coarse sequence checks.
//
// A connection is established once each side has acknowledged a SYN of the other. Until then every segment
// passes, and a side may send several initial sequence numbers (ISNs), as a server with SYN cookies does.
// Example: after SYN, SYN, SYN-ACK with ISN A and SYN-ACK with ISN B, the client's ACK selects A or B.
//
// Each side has a watermark: a sequence number that it has sent, at first its ISN. A segment passes if it is
// within about one receive window of the watermark, and the watermark moves only in steps of half a window,
// so almost every segment leaves the state unchanged. Example: with window scale 7 at the receiver the window
// is 8 MiB, the segments from 16 MiB before the watermark to 12 MiB after it pass, and one beyond 4 MiB
// becomes the watermark. Every 16th step within a second doubles the window, so a fast connection needs few
// steps too.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "nat/state/change_budget.h"
#include "packet/drop_reason.h"
#include "packet/flow.h"

namespace ftnat::nat {

enum class TcpPhase : std::uint8_t { kOpening, kEstablished, kClosed };

// A connection's state in a form that does not depend on the tracker's bits. Arrays are indexed by Side.
struct TcpDescription {
  struct Syn {
    Side side;
    std::uint32_t sequence;
    std::uint8_t window_scale;
  };

  Side opener = Side::kInside;
  std::array<std::optional<std::uint32_t>, 2> watermarks;  // With both, the handshake is complete.
  std::array<std::uint8_t, 2> window_scales{};
  std::array<bool, 2> has_sent_fin{};
  bool is_reset = false;
  bool has_advanced = false;
  std::optional<Syn> pending_syn;
};

class TcpTracker {
 public:
  // The state after a connection's first SYN.
  static TcpTracker open(Side side, const packet::TcpSegment& syn);
  static TcpTracker restore(const TcpDescription& description);
  static bool is_opening_segment(const packet::TcpSegment& segment) {
    return (segment.flags & (packet::kTcpSyn | packet::kTcpAck | packet::kTcpRst | packet::kTcpFin)) ==
           packet::kTcpSyn;
  }

  // Whether track() would pass `segment` on an established connection and change nothing.
  [[nodiscard]] bool is_steady(Side side, const packet::TcpSegment& segment) const {
    const std::uint32_t window = get_window(side);
    const bool is_near = segment.sequence - watermarks_[to_index(side)] + window <= window + window / 2;
    const bool is_plain =
        (segment.flags & (packet::kTcpSyn | packet::kTcpAck | packet::kTcpRst | packet::kTcpFin)) ==
        packet::kTcpAck;
    return is_near & is_plain &
           ((flags_ & (kBothAcknowledged | kBothResets | kTentative)) == kBothAcknowledged);
  }
  // Whether `segment` is a SYN that can start another connection on this 5-tuple. track() charges each one.
  [[nodiscard]] bool is_reopening(Side side, const packet::TcpSegment& segment) const;
  // Judges `segment` and updates the state. A dropped segment changes nothing, not even `budget`.
  packet::DropReason track(Side side, const packet::TcpSegment& segment, ChangeBudget& budget);

  [[nodiscard]] TcpPhase get_phase() const;
  [[nodiscard]] bool has_both_syns() const { return (flags_ & kBothSyns) == kBothSyns; }
  [[nodiscard]] bool has_completed_handshake() const {
    return (flags_ & kBothAcknowledged) == kBothAcknowledged;
  }
  [[nodiscard]] Side get_opener() const {
    return has_flag(kOpenedFromOutside) ? Side::kOutside : Side::kInside;
  }

  bool operator==(const TcpTracker&) const = default;

 private:
  using Flags = std::uint16_t;
  // The first five have one bit for each side.
  static constexpr Flags kSyn = 0x0001;
  static constexpr Flags kAcknowledged = 0x0004;  // The other side has acknowledged this side's ISN.
  static constexpr Flags kFin = 0x0010;
  static constexpr Flags kReset = 0x0040;
  static constexpr Flags kAlternate = 0x0100;  // alternate_sequence_ is another ISN of this side.
  static constexpr Flags kTentative =
      0x0400;  // That ISN is from an ACK, or from a SYN-ACK after the handshake.
  static constexpr Flags kWasReset = 0x0800;  // Stays set when the connection is revived.
  static constexpr Flags kAdvanced = 0x1000;  // A watermark has moved past its ISN.
  static constexpr Flags kOpenedFromOutside = 0x2000;
  static constexpr Flags kSeveralRemoteIsns = 0x4000;
  static constexpr Flags kAnswered = 0x8000;  // A SYN-ACK has followed the last new SYN.
  static constexpr Flags kBothSyns = 3 * kSyn;
  static constexpr Flags kBothAcknowledged = 3 * kAcknowledged;
  static constexpr Flags kBothFins = 3 * kFin;
  static constexpr Flags kBothResets = 3 * kReset;
  static constexpr Flags kAlternateFlags = 3 * kAlternate | kTentative;

  static Flags get_flag(Flags flag, Side side) { return flag << to_index(side); }
  [[nodiscard]] bool has_flag(Flags flags) const { return (flags_ & flags) != 0; }
  [[nodiscard]] bool has_flag(Flags flag, Side side) const { return has_flag(get_flag(flag, side)); }
  [[nodiscard]] int get_window_scale(Side side) const { return window_scales_ >> (4 * to_index(side)) & 0xF; }
  // The largest window that the receiver can offer to `sender`, and at least 1 MiB.
  [[nodiscard]] std::uint32_t get_window(Side sender) const {
    return 1U << std::clamp(16 + get_window_scale(get_opposite(sender)), 20, 30);
  }
  [[nodiscard]] bool is_in_window(Side sender, std::uint32_t sequence) const;
  [[nodiscard]] bool is_recent(Side sender, std::uint32_t sequence) const {
    return watermarks_[to_index(sender)] - sequence <= 2 * get_window(sender);
  }
  [[nodiscard]] bool has_alternate(Side side) const {
    return has_flag(kAlternate, side) && !has_flag(kTentative);
  }
  [[nodiscard]] bool has_any_alternate() const { return has_flag(3 * kAlternate) && !has_flag(kTentative); }
  [[nodiscard]] bool is_own_isn(Side side, std::uint32_t sequence) const;
  [[nodiscard]] packet::TcpSegment get_pending_syn() const {
    return {.sequence = alternate_sequence_, .window_scale = alternate_window_scale_};
  }
  [[nodiscard]] bool is_progress_since(const TcpTracker& before) const;
  [[nodiscard]] bool answers_pending_syn(Side side, const packet::TcpSegment& segment) const;
  [[nodiscard]] packet::DropReason judge_out_of_window(Side side, const packet::TcpSegment& segment) const;

  void raise_window_scale(Side side, std::uint8_t window_scale);
  void set_alternate(Side side, std::uint32_t sequence, Flags extra_flags = 0);
  void set_pending_syn(Side side, std::uint32_t sequence, std::uint8_t window_scale);
  // If `sequence` is at most `range` past an ISN of `side`, makes that ISN the watermark and returns true.
  bool select_isn(Side side, std::uint32_t sequence, std::uint32_t range);
  void record_syn(Side side, const packet::TcpSegment& segment);
  void acknowledge_isn(Side side);
  void confirm_tentative_isn(Side side, const packet::TcpSegment& segment);
  TcpTracker reopen(Side side, const packet::TcpSegment& syn);
  void revive(Side sender);

  void track_syn(Side side, const packet::TcpSegment& segment);
  void track_syn_ack(Side side, const packet::TcpSegment& segment);
  void track_opening_ack(Side side, const packet::TcpSegment& segment);
  packet::DropReason track_reset(Side side, const packet::TcpSegment& segment, ChangeBudget& budget);
  packet::DropReason track_ack(Side side, const packet::TcpSegment& segment, ChangeBudget& budget);
  void step_watermark(Side side, std::uint32_t sequence, ChangeBudget& budget);

  std::array<std::uint32_t, 2> watermarks_;
  // During the handshake: the ISN that was last displaced from a watermark. After it: that of a pending SYN,
  // which starts a new connection if the other side answers it. With kAdvanced and no kAlternate: the
  // opener's ISN.
  std::uint32_t alternate_sequence_;
  std::uint8_t window_scales_;  // Four bits for each side.
  std::uint8_t alternate_window_scale_;
  Flags flags_;
};
static_assert(sizeof(TcpTracker) == 16);

}  // namespace ftnat::nat
