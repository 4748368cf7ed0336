// TCP connection tracking after RFC 7857 section 2, with coarse sequence checks.
//
// Each side has a watermark: a sequence number that it has sent. A segment passes if it is within about one
// receive window of the watermark, and the watermark moves only in steps of half a window, so almost every
// segment leaves the state unchanged. Example: with window scale 7 at the receiver the window is 8 MiB, the
// segments from 16 MiB before the watermark to 12 MiB after it pass, and one beyond 4 MiB becomes the
// watermark.
#pragma once

#include <algorithm>
#include <array>

#include "packet/drop_reason.h"
#include "packet/flow.h"

namespace ftnat {

enum class TcpPhase : std::uint8_t { kOpening, kEstablished, kClosed };

class TcpTracker {
 public:
  // The state after a connection's first SYN.
  static TcpTracker open(Side side, const TcpSegment& syn);
  static bool is_opening_segment(const TcpSegment& segment) {
    return (segment.flags & (kTcpSyn | kTcpAck | kTcpRst | kTcpFin)) == kTcpSyn;
  }

  // Whether track() would pass `segment` on an established connection and change nothing.
  [[nodiscard]] bool is_steady(Side side, const TcpSegment& segment) const {
    const std::uint32_t window = get_window(side);
    const bool is_near = segment.sequence - watermarks_[to_index(side)] + window <= window + window / 2;
    const bool is_plain = (segment.flags & (kTcpSyn | kTcpAck | kTcpRst | kTcpFin)) == kTcpAck;
    return is_near & is_plain & ((flags_ & (kBothSyns | kReset)) == kBothSyns);
  }
  // Judges `segment` and updates the state. A dropped segment changes nothing.
  DropReason track(Side side, const TcpSegment& segment);
  [[nodiscard]] TcpPhase get_phase() const;

  bool operator==(const TcpTracker&) const = default;

 private:
  // The first three have one bit for each side.
  static constexpr std::uint8_t kSyn = 0x01;
  static constexpr std::uint8_t kFin = 0x04;
  static constexpr std::uint8_t kPendingSyn = 0x10;
  static constexpr std::uint8_t kReset = 0x40;
  static constexpr std::uint8_t kAdvanced = 0x80;  // A watermark has moved past its SYN.
  static constexpr std::uint8_t kBothSyns = 3 * kSyn;
  static constexpr std::uint8_t kBothFins = 3 * kFin;

  static std::uint8_t get_flag(std::uint8_t flag, Side side) { return flag << to_index(side); }
  [[nodiscard]] bool has_flag(std::uint8_t flag, Side side) const {
    return (flags_ & get_flag(flag, side)) != 0;
  }
  // The largest window that the receiver can offer to `sender`, and at least 1 MiB.
  [[nodiscard]] std::uint32_t get_window(Side sender) const {
    return 1U << std::clamp(16 + window_scales_[to_index(get_opposite(sender))], 20, 30);
  }
  [[nodiscard]] bool is_in_window(Side sender, std::uint32_t sequence) const;
  void record_syn(Side side, const TcpSegment& segment);
  void track_syn(Side side, const TcpSegment& segment);
  void track_opening(Side side, const TcpSegment& segment);

  std::array<std::uint32_t, 2> watermarks_;
  std::uint32_t pending_sequence_;  // Of a SYN that starts a new connection if the other side answers it.
  std::array<std::uint8_t, 2> window_scales_;
  std::uint8_t pending_window_scale_;
  std::uint8_t flags_;
};
static_assert(sizeof(TcpTracker) == 16);

}  // namespace ftnat
