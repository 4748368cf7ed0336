// Format version 2 differs from version 3 only in the TCP state of a connection's row.
#pragma once

#include "nat/state/state.h"

namespace ftnat::recovery::version2 {

constexpr std::uint16_t kVersion = 2;

struct TcpState {
  // The first five have one bit for each side.
  static constexpr std::uint16_t kSyn = 0x0001;
  static constexpr std::uint16_t kAcknowledged = 0x0004;
  static constexpr std::uint16_t kFin = 0x0010;
  static constexpr std::uint16_t kReset = 0x0040;
  static constexpr std::uint16_t kAlternate = 0x0100;  // alternate_sequence is another ISN of this side.
  static constexpr std::uint16_t kTentative = 0x0400;
  static constexpr std::uint16_t kWasReset = 0x0800;
  // A watermark is past its ISN. Without kAlternate, alternate_sequence is then the opener's ISN.
  static constexpr std::uint16_t kAdvanced = 0x1000;
  static constexpr std::uint16_t kOpenedFromOutside = 0x2000;
  static constexpr std::uint16_t kSeveralRemoteIsns = 0x4000;

  std::array<std::uint32_t, 2> watermarks;
  std::uint32_t alternate_sequence;
  std::uint8_t window_scales;  // Four bits for each side.
  std::uint8_t alternate_window_scale;
  std::uint16_t flags;
};

nat::TcpTracker convert_tcp_state(const TcpState& tcp);
// Converts each TCP connection of a state that was loaded from files of version 2.
void convert_connections(nat::NatState& state);

}  // namespace ftnat::recovery::version2
