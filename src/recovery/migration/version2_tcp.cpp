#include "recovery/migration/version2_tcp.h"

namespace ftnat::recovery::version2 {

nat::TcpTracker convert_tcp_state(const TcpState& tcp) {
  struct Version3TcpState {
    std::array<std::uint32_t, 2> watermarks;
    std::uint32_t subscriber_isn;
    std::array<std::uint8_t, 2> quarter_window_shifts;
    std::uint16_t flags;
  };
  constexpr std::uint16_t kUnchangedFlags = 0x38FF;
  constexpr std::uint16_t kReused = 0x0100;
  constexpr std::uint16_t kMayHaveStaleFin = 0x0400;
  constexpr std::uint16_t kAlternateFlags = 3 * TcpState::kAlternate | TcpState::kTentative;
  constexpr std::uint16_t kBothAcknowledged = 3 * TcpState::kAcknowledged;

  const auto convert_window_scale = [](int scale) -> std::uint8_t { return 14 + std::clamp(scale, 4, 14); };
  const bool is_isn_alternate =
      (tcp.flags & (kAlternateFlags | TcpState::kAdvanced | TcpState::kOpenedFromOutside)) ==
      TcpState::kAdvanced;
  Version3TcpState converted{
      tcp.watermarks,
      is_isn_alternate ? tcp.alternate_sequence : tcp.watermarks[0],
      {convert_window_scale(tcp.window_scales >> 4), convert_window_scale(tcp.window_scales & 0xF)},
      static_cast<std::uint16_t>(tcp.flags & kUnchangedFlags)};
  // The watermarks may then belong to another handshake than the one that the endpoints complete.
  if ((tcp.flags & (kAlternateFlags | TcpState::kSeveralRemoteIsns | kBothAcknowledged)) != kBothAcknowledged)
    converted.flags |= kReused | ((tcp.flags & TcpState::kFin) != 0 ? kMayHaveStaleFin : 0);
  return std::bit_cast<nat::TcpTracker>(converted);
}

void convert_connections(nat::NatState& state) {
  for (std::uint32_t slot = 0; slot < state.get_connection_end_slot(); ++slot) {
    auto [connection, batch] = state.connections.load(slot);
    if (connection.protocol != packet::Protocol::kTcp) continue;
    connection.tcp = convert_tcp_state(std::bit_cast<TcpState>(connection.tcp));
    state.connections.restore(slot, connection, batch);
  }
}

}  // namespace ftnat::recovery::version2
