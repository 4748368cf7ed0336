// Gives each connection of a subscriber its own 5-tuple, as an injective function of its *serial*: the number
// of connections that the subscriber opened before it. So no tuple is used twice, while live or afterwards.
//
// The serial selects one port. Each time that port wraps, a new *round* begins. Round 0 uses the server that
// the workload drew, and each later round a spare server address of its own. For example, a subscriber's
// connection 64,512 has the source port of its connection 0, and goes to the first spare server.
#pragma once

#include "bench/traffic/frame_builder.h"

namespace ftnat::bench {

// 10.128.0.0/9: enough rounds for one subscriber to open 5 million connections a second for a day.
constexpr std::uint32_t kFirstSpareServer = 0x0A800000;
// The server port of a synthetic TCP or UDP connection from a fresh source port.
constexpr std::uint16_t kUsualServerPort = 443;
constexpr std::uint32_t kFirstSourcePort = 1024;
constexpr std::uint32_t kSourcePortCount = 65536 - kFirstSourcePort;

inline std::uint32_t choose_server_address(std::uint32_t drawn_address, std::uint64_t round) {
  return round == 0 ? drawn_address : kFirstSpareServer + static_cast<std::uint32_t>(round - 1);
}

// Sets the source port, or echo identifier, of `drawn`.
inline Tuple plan_fresh_tuple(Tuple drawn, std::uint64_t serial) {
  drawn.source_port = kFirstSourcePort + (serial + drawn.source_address * 7919ULL) % kSourcePortCount;
  drawn.destination_address = choose_server_address(drawn.destination_address, serial / kSourcePortCount);
  return drawn;
}

// Sets the server port of `drawn`, which has a live connection's source. No synthetic connection from a fresh
// source port has such a server port.
inline Tuple plan_reusing_tuple(Tuple drawn, std::uint64_t serial) {
  constexpr std::uint32_t kFirstPort = 4096;
  constexpr std::uint32_t kPortCount = 65536 - kFirstPort;
  static_assert(kUsualServerPort < kFirstPort);
  drawn.destination_port = kFirstPort + (serial + drawn.source_address * 7919ULL) % kPortCount;
  drawn.destination_address = choose_server_address(drawn.destination_address, serial / kPortCount);
  return drawn;
}

}  // namespace ftnat::bench
